"""Acknowledged data survives the destruction of any minority of servers."""

import pytest
from faults.injectors import kill_running_server, list_shards, wipe_server
from faults.testbed import Testbed, create_weights
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, perturb_weights
from support.steps import assert_same_round

from layerfair import Client, FairAggregator, MemberUpdate
from layerfair.in_process import Encodings

SETTINGS = {"min_updates": 2, "report_visibility": "named"}


def submit_update(client, model, seed):
    """Return the acknowledged update as an input of FairAggregator."""
    trained = perturb_weights(model, seed)
    trained["norm.num_batches_tracked"] = model.published_weights["norm.num_batches_tracked"]
    receipt = client.submit_update(model, trained, EVALUATION, f"update-{seed}", timeout=120)
    assert receipt.state == "pending"
    delta = {name: trained[name] - model.published_weights[name] for name in trained}
    return MemberUpdate(client.member_id, delta, EVALUATION.loss, EVALUATION.sample_count)


def assert_round_completes(client, initial_model, updates):
    model = client.fetch_model(after_version=0, timeout=120)
    initial = initial_model.published_weights
    expected = FairAggregator(initial, encodings=Encodings()).aggregate(updates)
    for layer in expected.layers:
        assert set(layer.tensor_names) <= model.quantized_names
    assert_same_round(model.published_weights, expected, initial)
    client.submit_evaluation(model, EVALUATION)
    report = wait_until(lambda: client.get_report(1))
    assert sorted(entry["update_id"] for entry in report["updates"]) == ["update-1", "update-2"]


def destroy_servers(servers):
    for server in servers:
        server.pause()  # None may outlive another and repair it.
    for server in servers:
        wipe_server(server)


@pytest.mark.parametrize(("down_indices", "destroyed_indices"), [([0], [2]), ([1, 3], [0, 4])])
def test_degraded_write_survives_the_loss_of_other_servers(
    tmp_path, down_indices, destroyed_indices
):
    """Only one of the servers that took the write is left, and min_updates holds the round open."""
    server_count = 2 * len(down_indices) + 1
    with (
        start_cluster(tmp_path, create_weights(400_000), server_count, **SETTINGS) as cluster,
        Client(cluster.member_kits["member-001"]) as first,
        Client(cluster.member_kits["member-002"]) as second,
    ):
        model = first.fetch_model()
        for index in down_indices:
            kill_running_server(cluster.servers[index])
        updates = [submit_update(first, model, seed=1)]
        destroy_servers([cluster.servers[index] for index in destroyed_indices])
        for index in down_indices:
            shard_names = list_shards(cluster.servers[index].data_directory)
            assert not any(name.startswith("update") for name in shard_names)
            cluster.servers[index].start()
        assert first.get_receipt("update-1", timeout=120).state == "pending"
        updates.append(submit_update(second, model, seed=2))
        assert_round_completes(first, model, updates)


def test_wiped_servers_return_to_full_redundancy(tmp_path):
    """Every server is wiped in turn, so in the end the update exists only as rebuilt fragments."""
    with (
        start_cluster(tmp_path, create_weights(400_000), server_count=3, **SETTINGS) as cluster,
        Client(cluster.member_kits["member-001"]) as first,
        Client(cluster.member_kits["member-002"]) as second,
    ):
        model = first.fetch_model()
        updates = [submit_update(first, model, seed=1)]
        *repaired_servers, last_server = cluster.servers
        for server in repaired_servers:
            wipe_server(server)
            server.start()
            Testbed(tmp_path, cluster).wait_until_healthy()
        wipe_server(last_server)
        updates.append(submit_update(second, model, seed=2))
        assert_round_completes(first, model, updates)
