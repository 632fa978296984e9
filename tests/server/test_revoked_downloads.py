"""A revocation ends the transfers that the credential has begun."""

import http.client
import socket

import psutil
import pytest
from support.cluster import start_cluster, wait_until
from support.commands import add_credential, run_command
from support.members import create_large_weights
from support.raw_api import RawApi, connect_members


def start_download(api, path):
    connection = api.start_request("GET", path)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
    response = http.client.HTTPResponse(connection)
    response.begin()
    assert response.status == 200
    return connection, response


def list_open_endpoints():
    """Both addresses are needed, since connections to different servers can share a source port."""
    return {(c.laddr, c.raddr) for c in psutil.net_connections() if c.status == "ESTABLISHED"}


def test_only_the_downloads_of_revoked_credentials_end(tmp_path):
    with start_cluster(tmp_path, create_large_weights(10_000_000)) as cluster:
        revoked, other, _ = connect_members(cluster)
        administrator = RawApi(add_credential(cluster.admin_kit, "second", "administrator"))
        downloads = [
            start_download(revoked, "/v1/model"),
            start_download(administrator, "/v1/admin/versions/0/model"),
        ]
        server_endpoints = {(c.getpeername(), c.getsockname()) for c, _ in downloads}
        wait_until(lambda: server_endpoints <= list_open_endpoints())
        run_command(cluster.admin_kit, "member", "revoke", revoked.member_id)
        run_command(cluster.admin_kit, "credential", "revoke", "second")
        connection, response = start_download(other, "/v1/model")
        wait_until(lambda: server_endpoints.isdisjoint(list_open_endpoints()), timeout=15)
        with connection:
            assert len(response.read()) > 40_000_000
        for connection, response in downloads:
            with connection, pytest.raises((http.client.IncompleteRead, OSError)):
                response.read()
