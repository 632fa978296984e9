import numpy as np
import pytest
from support.cluster import start_cluster, wait_until

from layerfair import Client, Evaluation
from layerfair.config import Limits

EVALUATION = Evaluation(0.5, 0.5, 10)


@pytest.fixture
def cluster(tmp_path):
    weights = {"layer.weight": np.zeros(1_300_000, np.float32)}
    limits = Limits(scrub_interval_seconds=1)
    with start_cluster(tmp_path, weights, 3, min_updates=3, limits=limits) as cluster:
        yield cluster


def submit_update(cluster, seed):
    with Client(cluster.member_kits["member-001"]) as client:
        model = client.fetch_model()
        values = np.random.default_rng(seed).standard_normal(1_300_000, np.float32)
        client.submit_update(model, {"layer.weight": values}, EVALUATION)


def list_update_shards(server):
    return sorted((server.data_directory / "shards-v1" / "sealed").glob("update-*"))


def list_shard_indexes(cluster):
    return [[int(path.suffix[1:]) for path in list_update_shards(s)] for s in cluster.servers]


def test_scrub_rebuilds_a_corrupt_shard_byte_for_byte(cluster):
    submit_update(cluster, 0)
    wait_until(lambda: list_shard_indexes(cluster) == [[0], [1], [2]])
    (path,) = list_update_shards(cluster.servers[1])
    content = path.read_bytes()
    with path.open("r+b") as file:
        file.seek(len(content) - 1000)
        file.write(bytes(8))
    assert path.read_bytes() != content
    wait_until(lambda: path.read_bytes() == content)


def test_degraded_write_has_extra_shards_until_the_absent_server_is_repaired(cluster):
    cluster.servers[2].kill()
    submit_update(cluster, 0)
    assert list_shard_indexes(cluster) == [[0, 2], [1, 2], []]
    expected = list_update_shards(cluster.servers[0])[1].read_bytes()
    cluster.servers[2].start()
    wait_until(lambda: list_shard_indexes(cluster) == [[0], [1], [2]])
    assert list_update_shards(cluster.servers[2])[0].read_bytes() == expected


def test_superseded_update_is_collected_and_its_successor_is_kept(cluster):
    submit_update(cluster, 0)
    superseded_id = list_update_shards(cluster.servers[0])[0].stem
    submit_update(cluster, 1)
    wait_until(lambda: list_shard_indexes(cluster) == [[0], [1], [2]])
    assert all(list_update_shards(server)[0].stem != superseded_id for server in cluster.servers)
