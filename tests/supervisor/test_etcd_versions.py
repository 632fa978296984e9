"""Unsupported, incompatible and failing etcd executables."""

import asyncio
import io
import shutil
from contextlib import nullcontext
from pathlib import Path

import psutil
import pytest
from support.cluster import wait_until
from support.etcd_versions import (
    LATEST_ETCD,
    NEWER_ETCD,
    OLDER_ETCD,
    requires_newer_etcd,
    requires_older_etcd,
)
from support.metadata_cluster import (
    create_metadata_cluster,
    read_member_id,
    read_membership,
    read_value,
    retry_until,
    start_servers,
)
from typer.testing import CliRunner

from layerfair.cli.main import app
from layerfair.errors import ConfigurationError
from layerfair.supervisor import etcd_process
from layerfair.supervisor.etcd_versions import (
    _UPGRADE_PREREQUISITES,
    PeerVersions,
    check_cluster_version,
    parse_version,
    save_disk_version,
)
from layerfair.supervisor.file_scrub import find_damaged_file
from layerfair.supervisor.peers import Peers

RUN_ETCD = f'exec "{shutil.which("etcd")}" "$@"'
RUN_OLDER_ETCD = f'exec "{shutil.which(OLDER_ETCD)}" "$@"'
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
        ("echo etcd Version: 3.7.3", r"is etcd 3\.7\.3; expected"),
        ("echo etcd Version: 4.0.0", r"is etcd 4\.0\.0; expected"),
        ("echo GLIBC_2.38 not found; exit 1", "GLIBC_2.38 not found"),
        ("kill -9 $$", "terminated by signal 9"),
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
        script_path, 'case "$*" in *--experimental-*) exit 2; esac; echo etcd Version: 3.7.4'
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


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("kill -9 $$", "terminated by signal 9"),
        ("kill -15 $$", "terminated by signal 15"),
        ("sh -c 'kill -9 $$'; exit $?", "instead of its version"),
        ("echo fatal error: out of memory; exit 2", "out of memory"),
    ],
)
async def test_server_survives_a_killed_version_query(
    start_metadata_cluster, script_path, commands, message
):
    *_, server = (await start_metadata_cluster(3, etcd_executable=str(script_path))).servers
    write_script(script_path, commands)
    (etcd,) = psutil.Process(server.pid).children()
    etcd.kill()
    await asyncio.to_thread(
        wait_until, lambda: not server.is_running() or message in server.log_path.read_text()
    )
    write_script(script_path, RUN_ETCD)
    assert server.is_running()
    assert await read_value(server) == b"1"


async def wait_for_cluster_version(server, version):
    async def has_version():
        return version in [peer.cluster for peer in (await peers.fetch_etcd_versions()).values()]

    peers = Peers(server.config)
    await retry_until(has_version)
    await peers.close()


async def assert_refused(server, commands, message):
    write_script(Path(server.config.etcd_executable), commands)
    with pytest.raises(ConfigurationError, match=message):
        await asyncio.to_thread(run_check, server)
    server.start()
    await asyncio.to_thread(wait_until, lambda: not server.is_running())
    assert message in server.log_path.read_text().splitlines()[-1]


@requires_older_etcd
@requires_newer_etcd
async def test_rolling_upgrade_works_and_an_older_version_is_then_refused(
    start_metadata_cluster, script_path
):
    write_script(script_path, RUN_OLDER_ETCD)
    servers = (await start_metadata_cluster(3, etcd_executable=str(script_path))).servers
    a, _, c = servers
    members = (await read_membership(a)).members

    await wait_for_cluster_version(c, (3, 4, 0))
    c.kill()
    await assert_refused(c, "echo etcd Version: 3.6.9", "cluster runs etcd 3.4")
    write_script(script_path, RUN_NEWER_ETCD)
    for server in reversed(servers):
        server.stop()
        await start_servers([server])
    await wait_for_cluster_version(c, (3, 5, 0))
    for stop_server in (c.kill, c.wipe):
        stop_server()
        await assert_refused(c, RUN_OLDER_ETCD, "cluster runs etcd 3.5")
    assert (await read_membership(a)).members == members
    assert await read_value(a) == b"1"


@requires_newer_etcd
@pytest.mark.skipif(not shutil.which(LATEST_ETCD), reason=f"{LATEST_ETCD} is not on PATH")
async def test_etcd_3_6_is_refused_until_every_server_runs_3_5_32(
    start_metadata_cluster, script_path, monkeypatch
):
    """The 3.5 releases are real. Debian has no 3.6, so a script reports that version."""
    write_script(script_path, RUN_NEWER_ETCD)
    a, b, c = (await start_metadata_cluster(3, etcd_executable=str(script_path))).servers
    report_3_6, run_latest = "echo etcd Version: 3.6.18", f'exec {LATEST_ETCD} "$@"'
    members = (await read_membership(a)).members
    await wait_for_cluster_version(c, (3, 5, 0))
    c.kill()
    await assert_refused(c, report_3_6, "this server last ran 3.5.16")
    c.wipe()
    await assert_refused(c, report_3_6, "later: server-1 runs 3.5.16, server-2 runs 3.5.16")
    assert (await read_membership(a)).members == members

    write_script(script_path, run_latest)
    if (latest_version := etcd_process.check_etcd(c.config)) >= (3, 6):
        pytest.skip(f"{LATEST_ETCD} is no longer a 3.5 release")
    for server in (c, b, a):
        server.stop()
        await start_servers([server])
    write_script(script_path, report_3_6)
    if latest_version < (3, 5, 32):
        with pytest.raises(ConfigurationError, match=f"last ran {latest_version}"):
            await asyncio.to_thread(run_check, c)
        # Test the acceptance with the installed release as the prerequisite.
        monkeypatch.setitem(_UPGRADE_PREREQUISITES, (3, 6), latest_version)
    assert "valid" in await asyncio.to_thread(run_check, c)


@pytest.mark.parametrize(
    ("version", "disk_version", "cluster_version", "peer_versions", "message"),
    [
        ("3.6.18", "3.5.32", "3.5.0", ["3.5.32", "3.5.37"], None),
        ("3.6.18", "3.5.32", "3.5.0", ["3.5.31", "3.6.18"], "a runs 3.5.31"),
        ("3.6.18", "3.5.32", "3.5.0", ["3.5.32", ""], "b does not answer"),
        ("3.6.18", "3.5.32", "3.5.0", ["3.6.18", ""], None),
        ("3.6.18", "3.6.17", "3.5.0", ["3.5.30", ""], None),
        ("3.6.18", "3.5.16", "", ["", ""], "this server last ran 3.5.16"),
        ("3.6.18", "", "", ["", ""], None),
        ("3.6.18", "", "3.0.0", ["3.6.18", ""], None),
        ("3.7.4", "3.6.18", "3.6.0", ["3.6.18", "3.6.10"], "b runs 3.6.10"),
    ],
)
def test_upgrade_prerequisites(version, disk_version, cluster_version, peer_versions, message):
    peers = {
        name: PeerVersions(parse_version(text), parse_version(text and cluster_version))
        for name, text in zip("ab", peer_versions, strict=True)
    }
    with pytest.raises(ConfigurationError, match=message) if message else nullcontext():
        check_cluster_version(parse_version(version), parse_version(disk_version), peers)


@pytest.mark.parametrize(
    ("function_name", "is_damage"), [("etcdserver.bootstrap", True), ("embed.StartEtcd", False)]
)
async def test_crash_while_loading_the_raft_log_rejoins(
    start_metadata_cluster, script_path, function_name, is_damage
):
    """A script prints the trace that etcd 3.7's source implies for a log with no snapshot."""
    a, _, c = (await start_metadata_cluster(3, etcd_executable=str(script_path))).servers
    member_id = await read_member_id(c)
    c.kill()
    trace_path = c.config.metadata_directory / "trace"  # A rejoin discards it with the disk.
    trace_path.write_text(
        "panic: runtime error: invalid memory address or nil pointer dereference\n\n"
        f"goroutine 1 [running]:\ngo.etcd.io/etcd/server/v3/{function_name}({{0xc0, 0x8}})\n"
    )
    crash = f'cat "{trace_path}" 2>/dev/null && exit 2'
    write_script(script_path, f'case "$*" in *--version) ;; *) {crash};; esac; {RUN_ETCD}')
    c.start()
    if is_damage:
        assert await read_value(c) == b"1"
    else:
        await asyncio.to_thread(wait_until, lambda: c.log_path.read_text().count("etcd exited") > 3)
    assert (await read_member_id(c, through=a) != member_id) == is_damage


@pytest.mark.parametrize(
    ("error", "is_damage"),
    [
        ("proto: cannot parse invalid wire-format data", True),
        ("proto:\N{NO-BREAK SPACE}cannot parse invalid wire-format data", True),
        ("wal: max entry size limit exceeded", True),
        ("unexpected EOF: [wal] max entry size limit exceeded when reading", True),
        ("bind: address already in use", False),
    ],
)
def test_classification_of_fatal_errors(error, is_damage):
    line = f'{{"level":"fatal","msg":"discovery failed","error":"{error}"}}\n'
    etcd_process._forward_output(io.BytesIO(line.encode()), etcd := etcd_process.EtcdProcess(None))
    assert etcd.has_reported_damage == is_damage


async def test_damaged_snapshot_file_matters_only_before_3_7(start_metadata_cluster):
    config = (await start_metadata_cluster(2)).servers[0].config
    etcd_process.get_database_path(config).with_name("1-1.snap").write_bytes(b"damaged")
    assert await find_damaged_file(config, 0) == "1-1.snap is damaged"
    save_disk_version(config, parse_version("3.7.4"))
    assert await find_damaged_file(config, 0) is None
