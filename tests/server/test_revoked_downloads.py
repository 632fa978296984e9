"""A revocation ends the transfers that the credential has begun."""

import hashlib
import http.client
import os
import socket

import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer, TestClient
from support.cluster import start_cluster, wait_until
from support.commands import add_credential, run_command
from support.members import create_large_weights
from support.proxies import TcpProxy, copy_kit
from support.raw_api import RawApi, connect_members

from layerfair.client.attachments import fetch_attachments
from layerfair.protocol.kit import load_kit
from layerfair.server.api.large_bodies import send_if_large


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


def attach_file(cluster, size):
    (path := cluster.directory / "tokenizer.bin").write_bytes(content := os.urandom(size))
    run_command(cluster.admin_kit, "attachment", "add", path)
    return content


def test_unread_attachments_hold_their_slots_and_end_with_a_revocation(tmp_path):
    with start_cluster(tmp_path) as cluster:
        member = connect_members(cluster)[0]
        path = f"/v1/attachments/{hashlib.sha256(attach_file(cluster, 8 << 20)).hexdigest()}"
        downloads = [start_download(member, path) for _ in range(12)]
        endpoints = {(c.getpeername(), c.getsockname()) for c, _ in downloads[-4:]}
        assert sum(map(is_established, (c for c, _ in downloads))) <= 8
        run_command(cluster.admin_kit, "member", "revoke", member.member_id)
        wait_until(lambda: endpoints.isdisjoint(list_open_endpoints()), timeout=15)
        for connection, response in downloads:
            with connection, pytest.raises((http.client.IncompleteRead, OSError)):
                response.read()


def is_established(connection):
    return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == b"\x01"


def test_attachment_download_resumes(tmp_path):
    with start_cluster(tmp_path) as cluster:
        content, kit = attach_file(cluster, 3 << 20), cluster.member_kits["member-001"]
        with TcpProxy(load_kit(kit).server_urls[0], cut_after_bytes=1 << 20) as proxy:
            copy_kit(kit, tmp_path / "proxied", [proxy.url])
            assert fetch_attachments(tmp_path / "proxied") == {"tokenizer.bin": content}
            assert proxy.cut_count >= 3
            assert proxy.downloaded_bytes < 2 * len(content)


@pytest.mark.parametrize("is_compressed", [False, True])
async def test_any_large_body_is_sent_before_the_middleware_returns(is_compressed):
    content, sent_sizes = os.urandom(1 << 20), []

    async def send_response(request):
        response = web.Response(body=content, headers={"ETag": '"tag"'})
        if is_compressed:
            response.enable_compression()
        response = await send_if_large(request, response)
        sent_sizes.append(request.writer.output_size)
        return response

    async with TestClient(RawTestServer(send_response)) as client:
        response = await client.get("/")
        assert (await response.read(), response.headers["ETag"]) == (content, '"tag"')
        assert ("Content-Encoding" in response.headers) == is_compressed
    assert sent_sizes[0] > 0.9 * len(content)
