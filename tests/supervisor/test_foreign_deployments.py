"""A server uses neither the disks nor the servers of a deployment that it succeeds."""

import asyncio
import json
import shutil
import sqlite3
from contextlib import closing
from dataclasses import replace

import pytest
from support.backups import restore_cluster
from support.cluster import copy_deployment, edit_file, start_cluster, wait_until
from support.commands import run_command
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    connect,
    read_member_id,
    read_value,
    retry_until,
    start_servers,
    use_metadata_server,
    wait_until_recorded,
    write_value,
)
from support.released import extract_fixture

from layerfair.cluster.local import LocalServer
from layerfair.config import load_server_config
from layerfair.supervisor.activation import create_metadata
from layerfair.supervisor.peers import Peers


def read_files(directory):
    """Return the rows of the SQLite database, whose files any reader may checkpoint."""
    paths = (path for path in directory.rglob("*") if "metadata.sqlite" not in path.name)
    contents = {path: path.read_bytes() for path in paths if path.is_file()}
    for path in directory.glob("metadata/metadata.sqlite"):
        with closing(sqlite3.connect(path)) as database:
            contents[path] = list(database.iterdump())
    return contents


def assert_data_is_refused(server):
    files = read_files(server.data_directory)
    for options in (["--check"], []):
        error = run_command(None, "server", server.config.directory, *options, expected_code=1)
        assert "holds the data of another deployment" in error
    assert read_files(server.data_directory) == files


@pytest.mark.parametrize("server_count", [1, 3])
def test_restored_server_refuses_the_old_data_directory(tmp_path, server_count):
    with start_cluster(tmp_path / "source", server_count=server_count) as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
    with closing(restore_cluster(source, tmp_path / "backup", tmp_path / "restored")) as restored:
        server = restored.servers[0]
        shutil.move(source.servers[0].data_directory, server.data_directory)
        assert_data_is_refused(server)
        (server.data_directory / "deployment.json").unlink()
        assert_data_is_refused(server)


@pytest.mark.parametrize("server_count", [1, 3])
@pytest.mark.parametrize("release", ["0.1.0", "0.3.0"])
def test_new_server_refuses_the_data_of_an_earlier_release(tmp_path, release, server_count):
    extract_fixture(release, f"servers-{server_count}", tmp_path)
    with closing(start_cluster(tmp_path / "new", server_count=server_count)) as cluster:
        server = cluster.servers[0]
        shutil.move(tmp_path / "deployment/servers/server-1/data", server.data_directory)
        assert_data_is_refused(server)


def test_two_restores_have_different_etcd_clusters(tmp_path):
    """At equal addresses, equal IDs would let a survivor of the first vote in the second."""

    async def read_cluster_id(server):
        async with connect(server) as store:
            return (await retry_until(store.gateway.read_status))["header"]["cluster_id"]

    with start_cluster(tmp_path / "source", server_count=2) as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
    cluster_ids = set()
    for name in ("first", "second"):
        with restore_cluster(source, tmp_path / "backup", tmp_path / name) as restored:
            cluster_ids.add(asyncio.run(read_cluster_id(restored.servers[0])))
    assert len(cluster_ids) == 2


async def test_data_directory_is_bound_before_it_holds_a_version(start_metadata_cluster, tmp_path):
    """An abandoned move leaves such a directory."""
    (old,) = (await start_metadata_cluster(1)).servers
    old.kill()
    with closing(start_cluster(tmp_path / "new")) as cluster:
        shutil.copytree(old.data_directory, cluster.servers[0].data_directory)
        assert_data_is_refused(cluster.servers[0])


async def test_predecessor_with_a_valid_certificate_is_no_peer(
    start_metadata_cluster, tmp_path_factory
):
    cluster = await start_metadata_cluster(3)
    *lost, survivor = cluster.servers
    for _ in range(5):  # The survivor records positions that the new servers have not reached.
        await asyncio.gather(*(wait_until_recorded(server, [survivor]) for server in lost))
    for server in lost:
        server.kill()
    successor = copy_deployment(cluster, tmp_path_factory.mktemp("successor") / "deployment")
    servers = []
    for config in successor.load_server_configs()[:2]:
        bootstrap = json.loads(config.bootstrap_path.read_bytes())
        config.bootstrap_path.write_text(json.dumps(bootstrap | {"nonce": "successor"}))
        create_metadata(config)
        servers.append(LocalServer(config, config.directory / "server.log"))
        use_metadata_server(servers[-1])
    cluster.servers += servers

    await start_servers(servers)
    assert await read_value(servers[0]) is None
    await write_value(servers[0], b"new")
    member_ids = [await read_member_id(server) for server in servers]
    for server in (*servers, survivor):
        server.kill()
    survivor.start()
    await start_servers(servers)
    assert await read_value(servers[1]) == b"new"
    assert [await read_member_id(server) for server in servers] == member_ids
    assert not any("rejoining" in s.log_path.read_text() for s in (*servers, survivor))


async def test_report_from_the_address_of_another_server_is_ignored(start_metadata_cluster):
    a, _, c = (await start_metadata_cluster(3)).servers
    first, second, third = a.config.configured_servers
    c.kill()
    swapped = (
        third.model_copy(update={"name": second.name}),
        second.model_copy(update={"name": third.name}),
    )
    config = replace(load_server_config(a.config.directory), configured_servers=(first, *swapped))
    correct_peers, peers = Peers(a.config), Peers(config)
    try:
        assert list(await retry_until(correct_peers.fetch_reports)) == ["server-2"]
        assert await peers.fetch_reports() == {}
    finally:
        await asyncio.gather(correct_peers.close(), peers.close())


def test_servers_with_different_deployment_ids_refuse_each_other(tmp_path):
    cluster = start_cluster(tmp_path, server_count=3)
    *others, foreign = cluster.servers
    path = foreign.config.bootstrap_path
    with closing(cluster), edit_file(path, lambda document: document.update(nonce="other")):
        for server in cluster.servers:
            server.start()
        for server in others:
            server.wait_until_ready()
        wait_until(lambda: "the deployment ID is" in others[0].log_path.read_text())
        assert not foreign.is_ready()
        assert "valid" in run_command(None, "server", foreign.config.directory, "--check")


def test_damaged_copy_of_the_identity_is_rebuilt(tmp_path):
    with start_cluster(tmp_path) as cluster:
        (server,) = cluster.servers
        path = server.data_directory / "deployment.json"
        original = path.read_bytes()
        for old, new in [
            (original, b""),
            (b"protocol_version", b"protobol_version"),
            (b"server-1", b"server-3"),
            (b'"format_version":6', b'"format_version":7'),
            (b"checksum", b"checksun"),
        ]:
            server.stop()
            assert old in original
            path.write_bytes(original.replace(old, new))
            server.start()
            wait_until_healthy(cluster)
            assert path.read_bytes() == original
