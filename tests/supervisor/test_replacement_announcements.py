"""A machine is retired only by its own replacement, and only when the others can spare it."""

import asyncio
import ssl
from contextlib import closing
from http.client import HTTPException, HTTPSConnection

import pytest
from support.cluster import copy_deployment, edit_file, restart_server, start_cluster, wait_until
from support.commands import run_command
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    connect,
    read_value,
    retry_until,
    start_servers,
    use_metadata_server,
    wait_for_log,
    write_value,
)
from support.raw_api import RawApi, connect_members
from support.released import open_released_cluster

from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.config import CONFIG_FILE_NAME
from layerfair.errors import UnavailableError
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.server.heartbeats import list_machines
from layerfair.supervisor import etcd_cluster


@pytest.fixture
def create_replacement(tmp_path_factory):
    reservations, deployments = [], []

    def create(cluster, server_name):
        if not deployments:
            directory = tmp_path_factory.mktemp("operator") / "deployment"
            deployments.append(copy_deployment(cluster, directory))
        ((base_port, reservation),) = reserve_free_blocks(1).items()
        reservations.append(reservation)
        config = replace_machine(deployments[0], server_name, f"127.0.0.1:{base_port}")
        cluster.servers.append(LocalServer(config, config.directory / "server.log"))
        return cluster.servers[-1]

    yield create
    for reservation in reservations:
        reservation.close()


async def test_prepared_generation_retires_nobody(start_metadata_cluster, create_replacement):
    """An earlier release wrote each prepared generation into every server's configuration."""
    cluster = await start_metadata_cluster(3)
    a, b, c = cluster.servers
    new = create_replacement(cluster, "server-2")
    use_metadata_server(new)
    path = new.config.directory / CONFIG_FILE_NAME
    with edit_file(path, lambda document: document["servers"][2].update(generation=1)):
        new.start()
        await wait_for_log(new, "generation 1 of server-3, which has not joined")
        new.kill()
    assert [server.config.read_learned_addresses() for server in (a, b, c)] == [()] * 3
    await start_servers([new])
    await wait_for_log(b, "server-2 was replaced")
    await write_value(c, b"2")
    assert c.config.read_learned_addresses() == (new.config.address,)


def test_running_machine_is_retired_only_once_the_others_are_healthy(tmp_path, create_replacement):
    def get_third_server():
        server = RawApi(cluster.admin_kit).request("GET", "/v1/status").json.get("servers")
        return server and (server[2]["generation"], server[2]["state"])

    with start_cluster(tmp_path, server_count=3) as cluster:
        _, absent, old = cluster.servers
        absent.wipe()
        new = create_replacement(cluster, "server-3")
        new.start()
        wait_until(lambda: "only once server-2 is healthy" in new.log_path.read_text(), 120)
        wait_until(lambda: get_third_server() == (0, "healthy"), 120)
        absent.start()
        wait_until(lambda: get_third_server() == (1, "healthy"), 180)
        wait_until(lambda: not old.is_running())


@pytest.mark.parametrize("is_lost_for_good", [False, True])
def test_silent_machine_is_not_retired_while_another_needs_its_shards(
    tmp_path, create_replacement, is_lost_for_good
):
    def has_taken_over():
        return new.config.read_learned_addresses() == (new.config.address,)

    def set_repair_rate(document):
        document["limits"]["repair_bytes_per_second"] = 1

    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        _, repairing, old = cluster.servers
        for _ in range(2):
            connect_members(cluster)[0].complete_round()
        wait_until_healthy(cluster)
        new = create_replacement(cluster, "server-3")
        repairing.wipe()
        with edit_file(repairing.config.directory / CONFIG_FILE_NAME, set_repair_rate):
            repairing.start()
            repairing.wait_until_ready()
        old.kill()
        new.start()
        wait_until(lambda: has_taken_over() or "--give-up-shards" in new.log_path.read_text(), 120)
        assert not has_taken_over()
        if is_lost_for_good:
            run_command(None, "server", new.config.directory, "--give-up-shards")
        else:
            old.start()
            old.wait_until_ready()
            restart_server(repairing)
        wait_until(has_taken_over, 180)


def test_empty_machine_does_not_retire_one_of_two_servers(tmp_path, create_replacement):
    with start_cluster(tmp_path, server_count=2, round_seconds=0.05) as cluster:
        _, old = cluster.servers
        wait_until_healthy(cluster)
        member = connect_members(cluster)[0]
        new = create_replacement(cluster, "server-2")
        new.start()
        wait_until(lambda: not (old.is_running() and new.is_running()), 180)
        assert old.is_running()
        assert "cluster replace server-2 --cancel" in new.log_path.read_text()
        member.complete_round()


def test_empty_disk_of_the_first_release_learns_the_addresses_of_replaced_peers(
    tmp_path, create_replacement
):
    """That release wrote no identity into the server directory."""
    cluster, _ = open_released_cluster("0.1.0", tmp_path, 3)
    with cluster:
        emptied, *replaced = cluster.servers
        for old in replaced:
            new = create_replacement(cluster, old.config.address.name)
            new.start()
            wait_until(lambda old=old: not old.is_running(), 180)
            wait_until(lambda new=new: "promoted to voter" in new.log_path.read_text(), 180)
        emptied.wipe()
        emptied.start()
        emptied.wait_until_ready()


@pytest.mark.parametrize(("code", "is_complete"), [("disk_full", True), ("disk_failing", False)])
def test_only_a_problem_with_stored_shards_delays_a_replacement(tmp_path, code, is_complete):
    cluster, table = start_cluster(tmp_path), PeerTable(1)
    cluster.close()
    problems = (ServerProblem(code=code, detail=""),)
    table.set_health(0, ServerHealth(is_ready=True, is_complete=True, problems=problems))
    assert list_machines(cluster.servers[0].config, table)["server-1"].is_complete == is_complete


async def test_two_machines_are_not_retired_on_the_same_observation(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    servers = cluster.servers[0].config.servers
    names = [server.name for server in servers]
    async with connect(cluster.servers[0]) as store:
        state = await retry_until(lambda: etcd_cluster.read_cluster_state(store))
        await write_value(
            cluster.servers[0],
            servers[1].model_dump_json().encode(),
            etcd_cluster.ADDRESSES_PREFIX + names[1],
        )
        with pytest.raises(UnavailableError):
            await etcd_cluster.publish_address(store, state, servers[2], names, True)
        state = await retry_until(lambda: etcd_cluster.read_cluster_state(store))
    assert state.addresses == [servers[1]]


async def test_empty_disk_learns_the_addresses_of_replaced_peers(
    start_metadata_cluster, create_replacement
):
    cluster = await start_metadata_cluster(3)
    a, *replaced = cluster.servers
    for old in replaced:
        old.kill()
        new = create_replacement(cluster, old.config.address.name)
        use_metadata_server(new)
        await start_servers([new])
    await asyncio.to_thread(a.wipe)
    await write_value(new, b"2")
    a.start()
    assert await read_value(a) == b"2"


async def test_open_etcd_connection_of_a_replaced_machine_is_ended(
    start_metadata_cluster, create_replacement
):
    cluster = await start_metadata_cluster(3)
    a, _, old = cluster.servers
    old.kill()
    context = ssl.create_default_context(cafile=old.config.ca_path)
    context.load_cert_chain(old.config.identity_path)
    address = a.config.address
    connection = HTTPSConnection(address.host, address.etcd_client_port, context=context)

    def is_key_readable():
        try:
            connection.request("POST", "/v3/kv/range", b'{"key":"AA==","serializable":true}')
            return b"revision" in connection.getresponse().read()
        except (OSError, HTTPException):
            return False

    with closing(connection):
        assert is_key_readable()
        new = create_replacement(cluster, "server-3")
        use_metadata_server(new)
        await start_servers([new])
        wait_until(lambda: not is_key_readable())


def test_unverified_shards_delay_a_replacement(tmp_path):
    cluster, table = start_cluster(tmp_path), PeerTable(1)
    cluster.close()
    table.set_health(0, ServerHealth(is_ready=True, is_complete=True, has_unverified_shards=True))
    assert not list_machines(cluster.servers[0].config, table)["server-1"].is_complete
