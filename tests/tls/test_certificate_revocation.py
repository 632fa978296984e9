"""The certificates of a replaced machine, presented to whole servers."""

import shutil
import ssl
from contextlib import ExitStack, closing
from http.client import HTTPSConnection

import pytest
from support.backups import restore_cluster
from support.cluster import copy_deployment, edit_file, start_cluster, wait_until
from support.commands import run_command
from support.etcd_versions import parametrize_etcd
from support.metadata_cluster import read_metadata
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi, connect_members

from layerfair import Client
from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import renew_identities, replace_machine
from layerfair.cluster.provisioning import Deployment
from layerfair.config import PORT_NAMES
from layerfair.rounds import keys
from layerfair.tls.certificates import read_serial

INTERNAL_PORT_NAMES = [name for name in PORT_NAMES if name != "api_port"]


def create_connection(server, port_name, identity_path):
    context = ssl.create_default_context(cafile=server.config.ca_path)
    context.load_cert_chain(identity_path)
    port = getattr(server.config.address, port_name)
    return closing(HTTPSConnection(server.config.address.host, port, timeout=30, context=context))


def is_accepted(connection):
    try:
        connection.request("GET", "/version")
        with connection.getresponse() as response:
            response.read()
            return response.status != 403
    except (ssl.SSLError, ConnectionError):
        return False


def list_accepting_ports(server, identity_path):
    port_names = []
    for port_name in INTERNAL_PORT_NAMES:
        with create_connection(server, port_name, identity_path) as connection:
            if is_accepted(connection):
                port_names.append(port_name)
    return port_names


@parametrize_etcd
def test_every_certificate_of_a_replaced_machine_is_refused(tmp_path, etcd_executable):
    directory = tmp_path / "running"
    with start_cluster(directory, server_count=3, etcd_executable=etcd_executable) as cluster:
        a, b, old = cluster.servers
        first_identity_path = shutil.copy(old.config.identity_path, tmp_path)
        renew_identities(Deployment(directory), ["server-3"])
        old_identity_paths = [first_identity_path, old.config.identity_path]
        for path in old_identity_paths:
            assert list_accepting_ports(a, path) == INTERNAL_PORT_NAMES

        old.wipe()
        config = replace_machine(copy_deployment(cluster, tmp_path / "operator"), "server-3", None)
        new = cluster.servers[2] = LocalServer(config, tmp_path / "new.log")
        with create_connection(a, "peer_port", first_identity_path) as established:
            assert is_accepted(established)
            established.auto_open = False
            new.start()
            wait_until(lambda: not is_accepted(established))
        new.wait_until_ready()

        b.wipe()  # Its configuration file lists no revocation.
        b.start()
        b.wait_until_ready()
        wait_until(lambda: not list_accepting_ports(b, first_identity_path), timeout=20)
        for server in (a, b, new):
            assert list_accepting_ports(server, config.identity_path) == INTERNAL_PORT_NAMES
            for path in old_identity_paths:
                assert list_accepting_ports(server, path) == []


def test_servers_and_members_refuse_a_machine_from_before_a_restore(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
    old_identity_path = source.servers[0].config.identity_path
    with restore_cluster(source, tmp_path / "backup", tmp_path / "restored") as restored:
        server, kit = restored.servers[0], source.member_kits["member-001"]
        assert list_accepting_ports(server, server.config.identity_path)
        assert list_accepting_ports(server, old_identity_path) == []
        with Client(kit) as client:
            client.get_status()

        address = (server.config.address.host, server.config.address.api_port)
        identity = server.config.identity_path.read_text()
        shutil.copy(old_identity_path, server.config.identity_path)
        error = run_command(None, "server", server.config.directory, "--check", expected_code=1)
        assert "is revoked" in error
        wait_until(lambda: "is revoked" in server.log_path.read_text())
        assert ssl.get_server_certificate(address) in identity

        server.stop()
        source.servers[0].start()  # It has the same address.
        try:
            source.servers[0].wait_until_ready()
            with Client(kit) as client, pytest.raises(TimeoutError, match="replaced machine"):
                client.fetch_model(timeout=10)
        finally:
            source.close()


def test_member_learns_revocations_from_every_server(tmp_path, monkeypatch):
    """A replaced machine could conceal its revocation from the members that prefer it."""
    monkeypatch.setattr("layerfair.client.api._URL_REFRESH_SECONDS", 0)
    cluster = start_cluster(tmp_path, server_count=3)
    with Client(cluster.member_kits["member-001"]) as client:
        pool = client.transport.pool
        informed = next(server for server in cluster.servers if server.url != pool.urls[0])

        def add_serial(document):
            document["servers"][0]["revoked_serials"] = ["abc"]

        with edit_file(informed.config.directory / "layerfair.toml", add_serial), cluster:
            wait_until(lambda: client.fetch_model() and "abc" in pool.revoked_serials, timeout=20)


def test_certificates_that_another_directory_issued_are_revoked(tmp_path):
    def renew_certificate():
        run_command(None, "cluster", "renew-certificates", "--directory", other.directory)
        path = other.servers_directory / "server-1" / "server.pem"
        return f"{read_serial(path):x}", path

    def is_recorded():
        return read_metadata(cluster).get(keys.CERTIFICATES + serial)

    with start_cluster(tmp_path / "running") as cluster:
        other, operator = (copy_deployment(cluster, tmp_path / name) for name in ("a", "b"))
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        serials = set()
        for _ in range(2):
            serial, path = renew_certificate()
            shutil.copy(path, cluster.servers[0].config.identity_path)
            wait_until(is_recorded)
            serials.add(serial)
        arguments = ("server-1", "--directory", operator.directory, "--timeout", 120)
        run_command(None, "cluster", "replace", *arguments)
        assert serials <= set(operator.list_addresses()[0].revoked_serials)
    serials.add(renew_certificate()[0])
    with closing(
        restore_cluster(cluster, tmp_path / "backup", tmp_path / "new", server_count=1)
    ) as restored:
        assert serials <= set(restored.servers[0].config.address.revoked_serials)


def test_certificates_of_an_abandoned_move_are_refused(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path / "source", server_count=3))
        abandoned = prepare_move(stack, cluster, tmp_path / "abandoned", 1)
        path, (first, *others) = abandoned.servers[0].config.identity_path, cluster.servers
        assert list_accepting_ports(first, path) == INTERNAL_PORT_NAMES
        first.wipe()
        run_command(cluster.admin_kit, "move", "abandon", "--timeout", 120)
        first.start()
        cluster.wait_until_ready()
        for server in cluster.servers:
            wait_until(lambda server=server: not list_accepting_ports(server, path))
        assert list_accepting_ports(first, others[0].config.identity_path) == INTERNAL_PORT_NAMES
        with Client(cluster.member_kits["member-001"]) as client:
            assert client.get_status()["revoked_serials"] == [f"{read_serial(path):x}"]
        finish_move(prepare_move(stack, cluster, tmp_path / "moved", 1))


def test_replacement_keeps_the_certificate_of_another_server_valid(tmp_path):
    def get_user_name():
        status = RawApi(cluster.admin_kit).request("GET", "/v1/status").json
        items = status.get("used_serials", {}).items()
        return next((name for name, serials in items if serial in serials), None)

    with start_cluster(tmp_path / "running", server_count=3) as cluster:
        operator, (first, _, third) = copy_deployment(cluster, tmp_path / "a"), cluster.servers
        serial = f"{read_serial(first.config.identity_path):x}"
        wait_until(lambda: get_user_name() == "server-1")
        shutil.copy(first.config.identity_path, third.config.identity_path)  # They share a host.
        wait_until(lambda: get_user_name() == "server-3")
        arguments = ("server-3", "--directory", operator.directory, "--timeout", 120)
        run_command(None, "cluster", "replace", *arguments)
    assert serial not in operator.list_addresses()[2].revoked_serials


def test_refused_certificate_is_not_recorded_as_used(tmp_path):
    foreign = start_cluster(tmp_path / "foreign")
    foreign.close()
    with start_cluster(tmp_path / "running") as cluster:
        (server,), admin = cluster.servers, RawApi(cluster.admin_kit)
        path = server.config.identity_path
        wait_until(lambda: admin.get_json("/v1/status")["used_serials"])
        serials = {f"{read_serial(path):x}"}
        shutil.copy(foreign.servers[0].config.identity_path, path)
        wait_until(lambda: "cannot reload" in server.log_path.read_text())
        for _ in range(2):  # The server checks its certificate after each publication.
            connect_members(cluster)[0].complete_round()
        assert set(admin.get_json("/v1/status")["used_serials"]["server-1"]) == serials
