"""Unsupported, incompatible and failing etcd executables."""

import asyncio
import shutil

import pytest
from support.cluster import wait_until
from support.etcd_versions import NEWER_ETCD, requires_newer_etcd
from support.metadata_cluster import (
    create_metadata_cluster,
    read_membership,
    read_value,
    retry_until,
    start_servers,
)
from typer.testing import CliRunner

from layerfair.cli.main import app
from layerfair.errors import ConfigurationError
from layerfair.supervisor import etcd_process
from layerfair.supervisor.peers import Peers

RUN_ETCD = f'exec "{shutil.which("etcd")}" "$@"'
RUN_NEWER_ETCD = f'exec "{shutil.which(NEWER_ETCD)}" "$@"'


def write_script(path, commands):
    path.write_text(f"#!/bin/sh\n{commands}\n")
    path.chmod(0o755)
    return path


@pytest.fixture
def script_path(tmp_path_factory):
    return write_script(tmp_path_factory.mktemp("bin") / "etcd", RUN_ETCD)


def run_check(server):
    arguments = ["server", str(server.config.directory), "--check"]
    return CliRunner().invoke(app, arguments, catch_exceptions=False).output


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("echo etcd Version: 3.3.25", r"is etcd 3\.3\.25; expected"),
        ("echo etcd Version: 3.5.5", r"is etcd 3\.5\.5; expected"),
        ("echo etcd Version: 4.0.0", r"is etcd 4\.0\.0; expected"),
        ("echo GLIBC_2.38 not found; exit 1", "GLIBC_2.38 not found"),
        (
            f'[ "$1" = --version ] || set -- --removed "$@"; {RUN_ETCD}',
            "flag provided but not defined: -removed",
        ),
    ],
)
def test_check_refuses_an_unusable_executable(tmp_path, script_path, commands, message):
    cluster = create_metadata_cluster(tmp_path, 3, etcd_executable=str(script_path))
    cluster.close()
    assert "valid" in run_check(cluster.servers[0])
    write_script(script_path, commands)
    with pytest.raises(ConfigurationError, match=message):
        run_check(cluster.servers[0])


def test_etcd_3_7_gets_no_experimental_flag(tmp_path, script_path):
    write_script(
        script_path, 'case "$*" in *--experimental-*) exit 2; esac; echo etcd Version: 3.7.0'
    )
    cluster = create_metadata_cluster(tmp_path, 3, etcd_executable=str(script_path))
    cluster.close()
    assert "valid" in run_check(cluster.servers[0])


async def test_failure_to_start_keeps_the_disk_and_the_voter(start_metadata_cluster, script_path):
    a, _, c = (await start_metadata_cluster(3, etcd_executable=str(script_path))).servers
    members = (await read_membership(a)).members
    for flag in (
        "--peer-key-file=absent.pem",
        f"--listen-peer-urls={a.config.address.etcd_peer_url}",
    ):
        c.kill()
        c.log_path.write_text("")
        write_script(script_path, f"{RUN_ETCD} {flag}")
        c.start()
        await asyncio.to_thread(wait_until, lambda: c.log_path.read_text().count("etcd exited") > 3)
        assert "rejoining" not in c.log_path.read_text()
    c.kill()
    write_script(script_path, RUN_ETCD)
    c.start()
    assert await read_value(c) == b"1"
    assert (await read_membership(a)).members == members


async def wait_for_cluster_version(server, version):
    async def has_version():
        return await peers.fetch_cluster_version() == version

    peers = Peers(server.config)
    await retry_until(has_version)
    await peers.close()


@requires_newer_etcd
async def test_rolling_upgrade_works_and_an_older_version_is_then_refused(
    start_metadata_cluster, script_path
):
    servers = (await start_metadata_cluster(3, etcd_executable=str(script_path))).servers
    a, _, c = servers
    if etcd_process.check_etcd(a.config) >= (3, 5):
        pytest.skip("etcd on PATH is not 3.4")
    members = (await read_membership(a)).members

    def assert_refused(commands, message):
        write_script(script_path, commands)
        with pytest.raises(ConfigurationError, match=message):
            run_check(c)
        c.start()
        wait_until(lambda: not c.is_running())
        assert message in c.log_path.read_text().splitlines()[-1]

    await wait_for_cluster_version(c, (3, 4, 0))
    c.kill()
    await asyncio.to_thread(assert_refused, "echo etcd Version: 3.6.9", "cluster runs etcd 3.4")
    write_script(script_path, RUN_NEWER_ETCD)
    for server in reversed(servers):
        server.stop()
        await start_servers([server])
    await wait_for_cluster_version(c, (3, 5, 0))
    for stop_server in (c.kill, c.wipe):
        stop_server()
        await asyncio.to_thread(assert_refused, RUN_ETCD, "cluster runs etcd 3.5")
    assert (await read_membership(a)).members == members
    assert await read_value(a) == b"1"
