"""Replacing machines and renewing certificates on a running cluster."""

import asyncio
import socket
import ssl

import pytest
from support.cluster import copy_deployment, start_cluster, wait_until
from support.metadata_cluster import (
    read_membership,
    read_value,
    start_servers,
    use_metadata_server,
    write_value,
)

from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import renew_identities, replace_machine
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.config import CONFIG_FILE_NAME, load_server_config
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit
from layerfair.tls.contexts import create_peer_client_context


@pytest.mark.parametrize("is_old_machine_running", [False, True])
async def test_replacement_at_a_new_address_retires_the_old_machine(
    start_metadata_cluster, tmp_path_factory, is_old_machine_running
):
    cluster = await start_metadata_cluster(3)
    a, b, old = cluster.servers
    deployment = copy_deployment(cluster, tmp_path_factory.mktemp("operator") / "deployment")
    ((base_port, reservation),) = reserve_free_blocks(1).items()
    if not is_old_machine_running:
        old.kill()
    with reservation:
        config = replace_machine(deployment, "server-3", f"localhost:{base_port}")
        new = LocalServer(config, deployment.directory / "new.log")
        use_metadata_server(new)
        cluster.servers.append(new)
        await start_servers([new])
        assert await read_value(new) == b"1"
        wait_until(lambda: a.config.servers[2] == b.config.servers[2] == config.address)
        assert config.address.url in load_kit(deployment.admin_kit).server_urls

        if not is_old_machine_running:
            old.start()
        wait_until(lambda: not old.is_running())
        assert "server-3 was replaced" in old.log_path.read_text()

        a.wipe()  # Its configuration file still lists the old address.
        await write_value(new, b"2")
        a.start()
        assert await read_value(a) == b"2"
        peer_urls = {member.peer_url for member in (await read_membership(a)).members}
        assert peer_urls == {server.config.address.etcd_peer_url for server in (a, b, new)}


def test_replacement_keeps_settings_and_refuses_a_used_address(tmp_path):
    cluster = start_cluster(tmp_path, server_count=3, min_updates=7)
    cluster.close()
    deployment, first = Deployment(tmp_path), cluster.servers[0].config
    config_path = first.directory / CONFIG_FILE_NAME
    config_path.write_text("# Rack 12\n" + config_path.read_text())
    original_text = config_path.read_text()
    with pytest.raises(ConfigurationError, match="server-1 and api_port of server-2"):
        replace_machine(deployment, "server-2", f"127.0.0.1:{first.address.base_port}")
    with pytest.raises(ConfigurationError, match="no server named 'server-9'"):
        replace_machine(deployment, "server-9", None)
    assert config_path.read_text() == original_text

    replace_machine(deployment, "server-1", "new.example")
    config = replace_machine(deployment, "server-1", None)
    assert (config.address.host, config.address.generation) == ("new.example", 2)
    assert config.rounds.min_updates == 7
    assert config_path.read_text().startswith("# Rack 12")
    assert load_server_config(cluster.servers[2].config.directory).servers[0] == first.address
    assert deployment.list_addresses()[0] == config.address
    assert load_kit(cluster.member_kits["member-001"]).server_urls[0] == config.address.url


def request_over_tls(port, context):
    """Return the server's certificate and the first bytes of its reply."""
    with (
        socket.create_connection(("127.0.0.1", port), timeout=30) as plain,
        context.wrap_socket(plain, server_hostname="127.0.0.1") as connection,
    ):
        certificate = connection.getpeercert(binary_form=True)
        connection.sendall(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
        if not (reply := connection.recv(4)):
            raise ConnectionResetError
        return certificate, reply


def list_metadata_ports(config):
    address = config.address
    return [address.supervisor_port, address.etcd_client_port, address.etcd_peer_port]


async def test_renewed_certificate_is_served_without_a_restart(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    config = cluster.servers[0].config
    context = create_peer_client_context(config)
    old_certificate, _ = request_over_tls(config.address.supervisor_port, context)

    config.identity_path.write_bytes(config.identity_path.read_bytes()[:-100])  # A partial copy.
    wait_until(lambda: "cannot reload" in cluster.servers[0].log_path.read_text())
    assert request_over_tls(config.address.supervisor_port, context)[0] == old_certificate

    renew_identities(Deployment(cluster.directory), [])
    for port in list_metadata_ports(config):
        wait_until(lambda port=port: request_over_tls(port, context)[0] != old_certificate)
    cluster.servers[1].wipe()
    await start_servers(cluster.servers)
    assert await asyncio.gather(*map(read_value, cluster.servers)) == [b"1"] * 3


async def test_metadata_ports_refuse_a_client_without_a_certificate(start_metadata_cluster):
    config = (await start_metadata_cluster(3)).servers[0].config
    member_context = ssl.create_default_context(cafile=config.ca_path)
    member_context.verify_flags |= ssl.VERIFY_X509_STRICT
    for port in list_metadata_ports(config):
        assert request_over_tls(port, create_peer_client_context(config))[1] == b"HTTP"
        with pytest.raises((ssl.SSLError, ConnectionError)) as raised:
            request_over_tls(port, member_context)
        assert not isinstance(raised.value, ssl.SSLCertVerificationError)
