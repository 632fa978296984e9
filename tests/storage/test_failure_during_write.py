import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.steps import assert_same_round

from layerfair import Client, Evaluation, FairAggregator, MemberUpdate
from layerfair.in_process.encodings import EXACT_ENCODINGS, Encodings


@pytest.mark.parametrize("encodings", [EXACT_ENCODINGS, Encodings()], ids=["exact", "default"])
def test_update_survives_a_server_killed_mid_upload_and_then_another_destroyed(tmp_path, encodings):
    initial = {"layer.weight": np.zeros(16_000_000, np.float32)}
    delta = {"layer.weight": np.random.default_rng(0).standard_normal(16_000_000, np.float32)}
    evaluation = Evaluation(0.5, 0.5, 10)
    with start_cluster(
        tmp_path, initial, 3, min_updates=2, step_encoding=encodings.step_encoding
    ) as cluster:
        killed_when_stored = []

        def kill_server(progress):
            is_late = progress.transferred_bytes > 0.8 * progress.total_bytes
            if progress.direction == "upload" and is_late and not killed_when_stored:
                wait_until(lambda: any(cluster.directory.glob("**/scratch/uploads/*")))
                (idle, *_) = [
                    s
                    for s in cluster.servers
                    if not any(s.data_directory.glob("scratch/uploads/*"))
                ]
                paths = wait_until(lambda: list(idle.data_directory.glob("*/incoming/update-*")))
                killed_when_stored.append((idle, paths))
                idle.kill()

        first, second, _ = cluster.member_kits.values()
        with Client(first, on_progress=kill_server, upload_dtype=encodings.upload_dtype) as client:
            client.submit_update(client.fetch_model(), delta, evaluation)
        ((killed, partial_shards),) = killed_when_stored
        assert partial_shards

        destroyed = next(server for server in cluster.servers if server is not killed)
        destroyed.wipe()
        killed.start()
        with Client(second, upload_dtype=encodings.upload_dtype) as client:
            client.submit_update(client.fetch_model(timeout=120), delta, evaluation, timeout=120)
            actual = client.fetch_model(after_version=0, timeout=120).weights
    updates = [MemberUpdate(member_id, delta, 0.5, 10) for member_id in ("a", "b")]
    expected = FairAggregator(initial, encodings=encodings).aggregate(updates)
    assert_same_round(actual, expected, initial)
