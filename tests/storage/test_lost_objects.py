import numpy as np
import pytest
from support.cluster import start_cluster, wait_until

from layerfair import Client, Evaluation


def submit_update(client):
    model = client.fetch_model()
    generator = np.random.default_rng(model.version)
    trained = {name: w + generator.random(w.shape, np.float32) for name, w in model.weights.items()}
    return client.submit_update(model, trained, Evaluation(0.5, 0.5, 10))


def corrupt_shards(cluster, kind):
    paths = [
        p for s in cluster.servers for p in s.data_directory.glob(f"shards-v1/sealed/{kind}-*")
    ]
    assert paths
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("server_count", [1, 3])
def test_training_continues_without_rows_that_no_server_can_read(tmp_path, server_count):
    with start_cluster(
        tmp_path, None, server_count, 4, min_updates=2, report_visibility="named"
    ) as cluster:
        clients = [Client(kit) for kit in cluster.member_kits.values()]
        for client in clients[:2]:
            submit_update(client)
        clients[0].fetch_model(after_version=0, timeout=60)
        lost = submit_update(clients[2])
        corrupt_shards(cluster, "update")
        corrupt_shards(cluster, "direction")
        intact = submit_update(clients[3])

        model = clients[3].fetch_model(after_version=1, timeout=120)
        clients[3].submit_evaluation(model, Evaluation(0.4, 0.6, 10))
        report = wait_until(lambda: clients[3].get_report(2))
        assert report["removed_member_ids"] == ["member-001", "member-002", "member-003"]
        assert clients[3].get_receipt(intact.update_id).state == "committed"
        receipt = clients[2].get_receipt(lost.update_id)
        assert receipt.state == "rejected"
        assert "damaged" in receipt.reason
