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


def is_open_on_server(connection):
    address = connection.getsockname()
    return any(c.raddr == address and c.status == "ESTABLISHED" for c in psutil.net_connections())


def test_only_the_downloads_of_revoked_credentials_end(tmp_path):
    with start_cluster(tmp_path, create_large_weights(10_000_000)) as cluster:
        revoked, other, _ = connect_members(cluster)
        administrator = RawApi(add_credential(cluster.admin_kit, "second", "administrator"))
        downloads = [
            start_download(revoked, "/v1/model"),
            start_download(administrator, "/v1/admin/versions/0/model"),
        ]
        run_command(cluster.admin_kit, "member", "revoke", revoked.member_id)
        run_command(cluster.admin_kit, "credential", "revoke", "second")
        connection, response = start_download(other, "/v1/model")
        wait_until(lambda: not any(is_open_on_server(pair[0]) for pair in downloads), timeout=15)
        with connection:
            assert len(response.read()) > 40_000_000
        for connection, response in downloads:
            with connection, pytest.raises((http.client.IncompleteRead, OSError)):
                response.read()
