"""Replacements that are prepared in advance, from older copies of the directory, or cancelled."""

from contextlib import ExitStack, closing

import pytest
from cryptography import x509
from support.cluster import copy_deployment, start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import read_value, start_servers, use_metadata_server

from layerfair.admin.health import _find_problem
from layerfair.admin.session import open_session
from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.protocol.kit import load_kit
from layerfair.tls.certificates import read_serial

UNUSED_HOST = "127.0.0.3"


async def test_replacement_that_knows_only_retired_machines_joins(
    start_metadata_cluster, tmp_path_factory
):
    """The directory that was prepared first starts last."""
    cluster = await start_metadata_cluster(3)
    deployment = copy_deployment(cluster, tmp_path_factory.mktemp("operator") / "deployment")
    with ExitStack() as stack:
        pairs = []
        for old, (port, reservation) in zip(
            cluster.servers, reserve_free_blocks(3).items(), strict=True
        ):
            stack.enter_context(reservation)
            config = replace_machine(deployment, old.config.address.name, f"127.0.0.1:{port}")
            pairs.append((old, LocalServer(config, config.directory / "server.log")))
        for old, new in reversed(pairs):
            old.kill()
            cluster.servers.append(new)
            use_metadata_server(new)
            await start_servers([new])
        assert await read_value(new) == b"1"


@pytest.mark.parametrize("server_count", [1, 3])
def test_cancelled_replacement_leaves_the_running_machine_in_every_file(tmp_path, server_count):
    def replace_server(*options, **expectations):
        arguments = ("server-1", "--directory", deployment.directory, "--timeout", 120)
        return run_command(None, "cluster", "replace", *arguments, *options, **expectations)

    def list_kit_urls():
        kits = (load_kit(deployment.admin_kit), *deployment.load_member_kits())
        return {kit.server_urls for kit in kits}

    def list_certificate_hosts():
        content = deployment.load_server_configs()[0].identity_path.read_bytes()
        extensions = x509.load_pem_x509_certificate(content).extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return [str(name.value) for name in names]

    ((port, reservation),) = reserve_free_blocks(1).items()
    with reservation, start_cluster(tmp_path / "running", server_count=server_count) as cluster:
        deployment = copy_deployment(cluster, tmp_path / "operator")
        addresses, urls = deployment.list_addresses(), list_kit_urls()
        assert "no replacement to cancel" in replace_server("--cancel", expected_code=1)
        if server_count == 1:  # The command refuses another address while the only server runs.
            cluster.servers[0].stop()
            replace_server("--host", f"{UNUSED_HOST}:{port}", "--timeout=0")
            cluster.servers[0].start()
            cluster.wait_until_ready()
        else:
            replace_server("--host", f"{UNUSED_HOST}:{port}")
        assert list_kit_urls() != urls
        assert UNUSED_HOST in list_certificate_hosts()
        for _ in range(2):
            replace_server("--cancel")
            assert (deployment.list_addresses(), list_kit_urls()) == (addresses, urls)
        assert UNUSED_HOST not in list_certificate_hosts()
        run_command(deployment.admin_kit, "cluster", "wait", "--timeout", 300)
        replace_server()
        address = deployment.list_addresses()[0]
        assert (address.url, address.generation) == (addresses[0].url, 2)


def test_wait_names_the_server_that_a_replacement_waits_for(tmp_path):
    with start_cluster(tmp_path / "running", server_count=3) as cluster:
        deployment = copy_deployment(cluster, tmp_path / "operator")
        cluster.servers[1].kill()
        replace_machine(deployment, "server-3", None)
        with open_session(deployment.admin_kit, 120) as session:
            url = cluster.servers[0].url
            wait_until(lambda: "server-2 is " in (_find_problem(session, url) or ""), 120)
            wait_until(lambda: "If it runs, its log" in (_find_problem(session, url) or ""), 120)


def test_replacement_from_an_older_copy_does_not_join_with_a_used_generation(tmp_path):
    with start_cluster(tmp_path / "running", server_count=3) as cluster, ExitStack() as stack:
        current, older = (copy_deployment(cluster, tmp_path / name) for name in ("new", "old"))
        reservations = reserve_free_blocks(2)
        for deployment, port in zip((current, older), reservations, strict=True):
            stack.enter_context(reservations[port])
            config = replace_machine(deployment, "server-3", f"127.0.0.1:{port}")
            cluster.servers.append(LocalServer(config, tmp_path / f"{port}.log"))
        original, first, second = cluster.servers[2:]
        original.kill()
        first.start()
        first.wait_until_ready(180)
        second.start()
        wait_until(lambda: not second.is_running(), 180)
        assert "Prepare this directory again" in second.log_path.read_text()

        arguments = ("server-3", "--directory", older.directory, "--timeout", 120)
        run_command(None, "cluster", "replace", *arguments)
        second.start()
        second.wait_until_ready(180)
        wait_until(lambda: not first.is_running(), 180)


def test_unused_replacement_with_the_running_generation_can_be_cancelled(tmp_path):
    ((port, reservation),) = reserve_free_blocks(1).items()
    with reservation, start_cluster(tmp_path / "running", server_count=3) as cluster:
        used, unused = (copy_deployment(cluster, tmp_path / name) for name in ("used", "unused"))
        replace_machine(unused, "server-3", UNUSED_HOST)
        config = replace_machine(used, "server-3", f"127.0.0.1:{port}")
        cluster.servers[2].kill()
        cluster.servers.append(new := LocalServer(config, tmp_path / "new.log"))
        new.start()
        run_command(used.admin_kit, "cluster", "wait", "--timeout", 300)
        arguments = ("server-3", "--cancel", "--directory", unused.directory, "--timeout", 120)
        run_command(None, "cluster", "replace", *arguments)
    assert unused.list_addresses()[2].url == new.url
    assert load_kit(unused.admin_kit).server_urls == load_kit(used.admin_kit).server_urls


def test_replacement_without_a_majority_changes_nothing(tmp_path):
    def read_files():
        paths = deployment.directory.rglob("[!.]*")
        return {path: path.read_bytes() for path in paths if path.is_file()}

    with closing(start_cluster(tmp_path / "stopped", server_count=3)) as cluster:
        deployment = copy_deployment(cluster, tmp_path / "operator")
        run_command(deployment.admin_kit, "cluster", "wait", "--timeout=0", expected_code=1)
        files = read_files()
        arguments = ("server-3", "--directory", deployment.directory, "--timeout", 0)
        error = run_command(None, "cluster", "replace", *arguments, expected_code=1)
    assert "needs a majority" in error
    assert read_files() == files


def test_replacement_from_an_older_copy_supersedes_every_earlier_one(tmp_path):
    def replace_server(deployment):
        arguments = ("server-3", "--directory", deployment.directory, "--timeout", 120)
        run_command(None, "cluster", "replace", *arguments)
        return deployment.load_server_configs()[2]

    with start_cluster(tmp_path / "running", server_count=3) as cluster:
        copies = [copy_deployment(cluster, tmp_path / name) for name in "abc"]
        started = replace_server(copies[0])
        cluster.servers[2].kill()
        cluster.servers.append(server := LocalServer(started, tmp_path / "new.log"))
        server.start()
        run_command(copies[0].admin_kit, "cluster", "wait", "--timeout", 300)
        unused, latest = map(replace_server, copies[1:])
        assert [config.address.generation for config in (started, unused, latest)] == [1, 2, 3]
        serials = {f"{read_serial(config.identity_path):x}" for config in (started, unused)}
        assert serials <= set(latest.address.revoked_serials)
        error = run_command(copies[2].admin_kit, "cluster", "wait", "--timeout=2", expected_code=1)
        assert "the new machine of server-3" in error
