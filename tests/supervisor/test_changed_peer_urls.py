"""A replacement removes only its predecessor's etcd member, whatever the members' URLs are."""

import asyncio
import shutil
from contextlib import suppress

import psutil
import pytest
from support.cluster import copy_deployment, wait_until
from support.etcd_versions import parametrize_etcd
from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import (
    TIMEOUT_SECONDS,
    connect,
    create_metadata_cluster,
    create_snapshots,
    destroy_cluster,
    read_membership,
    read_record,
    read_value,
    retry_until,
    start_servers,
    use_metadata_server,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from tomlkit import dumps, parse

from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_free_blocks
from layerfair.config import CONFIG_FILE_NAME, load_server_config


@pytest.fixture
def unused_hosts():
    reservations = reserve_free_blocks(2)
    yield [f"{LOOPBACK_HOST}:{base_port}" for base_port in reservations]
    for reservation in reservations.values():
        reservation.close()


def sort_by_member_id(servers):
    """etcd lists its members in this order."""
    return sorted(servers, key=lambda server: read_record(server).member_id)


def add_replacement(cluster, deployment, server, host):
    config = replace_machine(deployment, server.config.address.name, host)
    cluster.servers.append(replacement := LocalServer(config, deployment.directory / "new.log"))
    use_metadata_server(replacement)
    return replacement


def change_address(deployment, server, host):
    config = replace_machine(deployment, server.config.address.name, host)
    for path in (config.directory / CONFIG_FILE_NAME, config.identity_path):
        shutil.copy(path, server.config.directory)
    server.config = load_server_config(server.config.directory)


def customize_peer_ports(server):
    path = server.config.directory / CONFIG_FILE_NAME
    document = parse(path.read_text())
    for entry in document["servers"]:
        entry["etcd_peer_port"] = entry["base_port"] + 6  # Unused, and inside the reserved block.
    path.write_text(dumps(document))
    server.config = load_server_config(server.config.directory)


async def read_member_ids(server):
    return {member.member_id for member in (await read_membership(server)).members}


async def check_replacement(replacement, survivors, member_ids):
    assert await read_value(replacement) == b"1"
    members = (await read_membership(replacement)).members
    assert sorted(member.name for member in members) == ["server-1", "server-2", "server-3"]
    kept_names = {member.name for member in members if member.member_id in member_ids}
    assert kept_names == {server.config.address.name for server in survivors}
    survivors[-1].kill()
    await write_value(replacement, b"2")


@parametrize_etcd
async def test_server_that_changed_its_address_with_its_disk_keeps_its_member(
    start_metadata_cluster, tmp_path_factory, unused_hosts, etcd_executable
):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    deployment = copy_deployment(cluster, tmp_path_factory.mktemp("operator") / "deployment")
    moved, intact, lost = sort_by_member_id(cluster.servers)
    lost.stop(), moved.stop()
    change_address(deployment, moved, unused_hosts[0])
    await start_servers([moved])
    await start_servers([lost])

    async def has_new_url():
        return (await read_membership(intact)).find_member(moved.config.address.etcd_peer_url)

    assert (await retry_until(has_new_url)).member_id == read_record(moved).member_id
    member_ids = await read_member_ids(intact)
    lost.wipe()
    replacement = add_replacement(cluster, deployment, lost, unused_hosts[1])
    replacement.start()
    await check_replacement(replacement, [moved, intact], member_ids)


async def test_replacement_with_wrong_peer_ports_removes_no_member(
    tmp_path, tmp_path_factory, unused_hosts
):
    cluster = create_metadata_cluster(tmp_path, 3)
    try:
        deployment = copy_deployment(cluster, tmp_path_factory.mktemp("operator") / "deployment")
        for server in cluster.servers:
            customize_peer_ports(server)
        await start_servers(cluster.servers)
        await write_value(cluster.servers[0], b"1")
        for server in cluster.servers:
            await wait_until_recorded(server, [server])
        *survivors, lost = sort_by_member_id(cluster.servers)
        member_ids = await read_member_ids(lost)
        lost.wipe()
        replacement = add_replacement(cluster, deployment, lost, unused_hosts[0])
        replacement.start()
        await wait_for_log(replacement, "RemoveMember|Correct its host and etcd_peer_port")
        assert await read_member_ids(survivors[0]) == member_ids

        replacement.kill()
        customize_peer_ports(replacement)
        replacement.start()
        await check_replacement(replacement, survivors, member_ids)
    finally:
        destroy_cluster(cluster)


async def start_lagging_server_at_new_address(cluster, directory, host):
    """Return once the first server runs etcd and needs a snapshot, while the third is stopped."""
    deployment = copy_deployment(cluster, directory / "deployment")
    moved, intact, absent = cluster.servers
    moved.stop()
    await create_snapshots([intact, absent], snapshot_count=2)
    absent.stop()
    change_address(deployment, moved, host)
    moved.start()

    def is_etcd_running():
        with suppress(psutil.NoSuchProcess):
            commands = [child.cmdline() for child in psutil.Process(moved.pid).children()]
            return any(
                "--pre-vote=true" in command and "--version" not in command for command in commands
            )

    await asyncio.to_thread(wait_until, is_etcd_running, TIMEOUT_SECONDS)


@parametrize_etcd
async def test_server_at_a_new_address_gets_a_snapshot_once_the_others_have_a_quorum(
    start_metadata_cluster, tmp_path_factory, unused_hosts, etcd_executable
):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    directory = tmp_path_factory.mktemp("operator")
    await start_lagging_server_at_new_address(cluster, directory, unused_hosts[0])
    moved, intact, absent = cluster.servers
    absent.start()
    assert await read_value(moved) == b"1"
    await read_value(absent)
    intact.kill()
    await write_value(moved, b"2")


@mark_known_issue("etcd sends a snapshot to the old URL, and changing the URL needs a quorum")
async def test_lagging_server_at_a_new_address_completes_a_majority(
    start_metadata_cluster, tmp_path_factory, unused_hosts
):
    cluster = await start_metadata_cluster(3)
    directory = tmp_path_factory.mktemp("operator")
    await start_lagging_server_at_new_address(cluster, directory, unused_hosts[0])
    snapshot = None
    with suppress(TimeoutError):
        async with connect(cluster.servers[1]) as store:
            snapshot = await retry_until(store.read, timeout=30)
    check_promise(snapshot is not None, "two of three servers had no quorum for 30 s")
