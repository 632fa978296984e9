import numpy as np
from support.cluster import start_cluster

from layerfair import Client, Evaluation, FairAggregator, MemberUpdate


def test_update_survives_a_server_killed_mid_upload_and_then_another_destroyed(tmp_path):
    initial = {"layer.weight": np.zeros(16_000_000, np.float32)}
    delta = {"layer.weight": np.random.default_rng(0).standard_normal(16_000_000, np.float32)}
    evaluation = Evaluation(0.5, 0.5, 10)
    with start_cluster(tmp_path, initial, 3, min_updates=2) as cluster:
        killed_when_stored = []

        def kill_server(progress):
            is_late = progress.transferred_bytes > 0.8 * progress.total_bytes
            if progress.direction == "upload" and is_late and not killed_when_stored:
                (idle, *_) = [
                    s
                    for s in cluster.servers
                    if not any(s.data_directory.glob("scratch/uploads/*"))
                ]
                killed_when_stored.append(
                    (idle, list(idle.data_directory.glob("*/incoming/update-*")))
                )
                idle.kill()

        first, second, _ = cluster.member_kits.values()
        with Client(first, on_progress=kill_server) as client:
            client.submit_update(client.fetch_model(), delta, evaluation)
        ((killed, partial_shards),) = killed_when_stored
        assert partial_shards

        destroyed = next(server for server in cluster.servers if server is not killed)
        destroyed.wipe()
        killed.start()
        with Client(second) as client:
            client.submit_update(client.fetch_model(timeout=120), delta, evaluation, timeout=120)
            actual = client.fetch_model(after_version=0, timeout=120).weights
    updates = [MemberUpdate(member_id, delta, 0.5, 10) for member_id in ("a", "b")]
    expected = FairAggregator(initial).aggregate(updates).weights
    np.testing.assert_allclose(actual["layer.weight"], expected["layer.weight"], 1e-5, 1e-6)
