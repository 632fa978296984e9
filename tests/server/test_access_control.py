"""What a member's kit can reach on a cluster of three servers."""

import http.client
import json
import re
import socket
import ssl
from contextlib import suppress

import psutil
import pytest
from support.cluster import start_cluster, wait_until
from support.raw_api import RawApi, connect_members, encode_delta, read_response

from layerfair._support.serialization import decode_json
from layerfair.config import PORT_NAMES
from layerfair.protocol.kit import hash_credential
from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.uploads import build_resumption_headers
from layerfair.rpc import PeerTable
from layerfair.server.http_worker import SharedMemory, create_api_application
from layerfair.server.model_context import open_model_context
from layerfair.server.node import open_node
from layerfair.tensors import ModelSchema

MEMBER_ROUTES = {
    "/v1/model",
    "/v1/status",
    "/v1/updates/{update_id}",
    "/v1/uploads/{upload_id}",
    "/v1/evaluations/{version}",
    "/v1/reports/{round_number}",
    "/v1/report-summaries",
    "/v1/reference",
    "/v1/models",
    "/v1/statistics",
    "/v1/statistics/{statistics_name}",
    "/v1/statistics/{statistics_name}/contribution",
    "/v1/comparison",
    "/v1/release",
    "/v1/releases",
    "/v1/releases/{number}",
    "/v1/releases/{release}/model",
    "/v1/retained-releases",
    "/v1/attachments",
    "/v1/attachments/{digest}",
    "/v1/candidates",
    "/v1/candidates/{number}",
    "/v1/candidates/{candidate}/model",
    "/v1/candidates/{candidate}/evaluation",
}
PROBES = {
    "peer_port": "/shards/list",
    "control_port": "/heartbeat",
    "supervisor_port": "/",
    "etcd_client_port": "/v3/kv/range",
    "etcd_peer_port": "/members",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("access")
    with start_cluster(directory, server_count=3, round_seconds=1e6) as cluster:
        yield cluster


async def list_routes(config):
    """Return the method, path and name of every route that a server registers."""
    schema = decode_json(ModelSchema, config.schema_path.read_bytes())
    node = open_node(config, PeerTable(len(config.servers)), reserved_bytes=0)
    context = open_model_context(node, schema, schema_version=0)
    routes = create_api_application(context, SharedMemory(1), 0).router.routes()
    await node.network.peers.close()
    await node.metadata.close()
    return [(r.method, r.resource.canonical, r.name or "") for r in routes if r.method != "HEAD"]


async def test_every_route_is_public_or_for_members_or_refuses_them(cluster):
    member, refused_paths = connect_members(cluster)[0], set()
    for method, path, name in await list_routes(cluster.servers[0].config):
        if name.startswith("public-"):
            assert not path.startswith(("/v1/admin", "/metrics", *MEMBER_ROUTES))
            continue
        target, path = re.sub(r"{\w+}", "0", path), remove_model_prefix(path)
        response = member.request(method, target, b"{}", {"Authorization": None})
        assert response.problem == (401, "unauthenticated"), path
        if path not in MEMBER_ROUTES:
            assert member.request(method, target, b"{}").problem == (403, "forbidden"), path
            refused_paths.add(path)
    assert "/v1/admin/members" in refused_paths


@pytest.mark.parametrize(
    "target",
    [
        "/v1/%61dmin/members",
        "//v1/admin/members",
        "/v1//admin/members",
        "/v1/status/../admin/members",
        "/healthz/../v1/admin/members",
        "/healthz/%2e%2e/v1/admin/members",
        "/v1/admin%2fmembers",
        "/V1/ADMIN/members",
        "/v1/admin/members/",
        "/v1/admin/members?x=/healthz",
        "https://127.0.0.1/v1/admin/members",
        "/shards/list",
        "/compute/gram",
    ],
)
def test_no_spelling_of_a_path_reaches_an_administrator_route(cluster, target):
    assert RawApi(cluster.admin_kit).request("GET", "/v1/admin/members").status == 200
    for method in ("GET", "POST"):
        assert connect_members(cluster)[0].request(method, target).status in (403, 404)


def test_no_response_may_be_stored_by_a_shared_cache(cluster):
    member = connect_members(cluster)[0]
    paths = ["/readyz", "/v1/model", "/v1/status", "/v1/updates/absent", "/v1/releases", "/metrics"]
    for api in (member, RawApi(cluster.admin_kit)):
        for path in paths:
            assert api.request("GET", path).headers["Cache-Control"] == "no-store", path


def test_identity_comes_from_the_credential_alone(cluster):
    member, other, _ = connect_members(cluster)
    model = member.fetch_model()
    claims = dict.fromkeys(
        ("Layerfair-Member-Id", "X-Forwarded-User", "X-Forwarded-For", "From"), other.member_id
    )
    status = member.request("GET", f"/v1/status?member_id={other.member_id}", b"", claims).json
    assert status["member_id"] == member.member_id
    assert "free_disk_bytes" not in status["servers"][0]
    assert member.put_evaluation(model, member_id=other.member_id).problem[0] == 422

    assert other.put_update("shared", model).status == 200
    for update_id in ("shared", f"../{other.member_id}/shared", f"{other.member_id}/shared"):
        assert member.get_receipt(update_id) is None
        assert member.put_update(update_id, model, model.create_delta(1), claims).status == 200
    assert other.get_receipt("shared")["state"] == "pending"


def test_members_that_share_a_proxy_connection_keep_their_identities(cluster):
    members = connect_members(cluster)
    with members[0].connect() as connection:
        for member in [*members, None]:
            header = f"Authorization: Bearer {member.kit.credential}\r\n" if member else ""
            connection.sendall(f"GET /v1/status HTTP/1.1\r\nHost: proxy\r\n{header}\r\n".encode())
            response = read_response(connection)
            assert response.json.get("member_id") == (member and member.member_id)
    assert response.problem == (401, "unauthenticated")


def test_partial_upload_belongs_to_its_member(cluster):
    member, other, _ = connect_members(cluster)
    model, upload_id = member.fetch_model(), "a" * 16
    content, headers = encode_delta(model.create_delta()), {"Layerfair-Upload-Id": upload_id}
    with other.start_update("partial", model, content, 1000, headers):
        offset = wait_until(lambda: other.get_json(f"/v1/uploads/{upload_id}")["offset"])
        assert member.get_json(f"/v1/uploads/{upload_id}") == {"offset": 0}
        headers |= build_resumption_headers([content], offset)
        response = member.put_update("partial", model, content[offset:], headers)
        assert response.problem == (409, "upload_offset_mismatch")


def test_stored_hash_and_altered_credentials_are_refused(cluster):
    member = connect_members(cluster)[0]
    credential = member.kit.credential
    for value in ("", hash_credential(credential), credential[:-1], credential.upper()):
        response = member.request("GET", "/v1/model", b"", {"Authorization": f"Bearer {value}"})
        assert response.problem == (401, "unauthenticated")


def test_revocation_also_stops_requests_that_are_in_progress(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, http_worker_count=1) as cluster:
        revoked, other, _ = connect_members(cluster)
        model = revoked.fetch_model()
        content = encode_delta(model.create_delta())
        body = json.dumps(model.create_evaluation()).encode()
        headers = {"Content-Length": len(body)}
        with (
            revoked.start_request("GET", "/v1/model?after_version=0&wait=60") as download,
            revoked.start_request("PUT", "/v1/evaluations/0", body[:-1], headers) as evaluation,
            revoked.start_update("u", model, content, len(content) - 1) as upload,
        ):
            revoked.get_json("/v1/status")  # The earlier requests are authenticated before this.
            revocation = json.dumps({"member_id": revoked.member_id}).encode()
            RawApi(cluster.admin_kit).request("POST", "/v1/admin/members/revoke", revocation)
            evaluation.sendall(body[-1:])
            upload.sendall(content[-1:])
            other.complete_round()
            for connection in (download, evaluation, upload):
                assert read_response(connection).problem == (401, "unauthenticated")


def test_administrator_cannot_act_as_a_member(cluster):
    administrator = RawApi(cluster.admin_kit)
    model = administrator.fetch_model()
    assert administrator.put_update("a", model).problem == (403, "forbidden")
    assert administrator.put_evaluation(model).problem == (403, "forbidden")


def test_kits_hold_no_key_and_servers_hold_no_credential(cluster):
    kits = [RawApi(kit).kit for kit in (*cluster.member_kits.values(), cluster.admin_kit)]
    for path in (path for kit in kits for path in kit.directory.rglob("*") if path.is_file()):
        assert b"PRIVATE KEY" not in path.read_bytes()
    server = cluster.servers[0]
    for path in (server.log_path, *server.config.directory.rglob("*")):
        with suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            assert not any(kit.credential.encode() in content for kit in kits), path


def test_server_listens_only_on_its_configured_ports(cluster):
    server = cluster.servers[0]
    leader, ports = psutil.Process(server.pid), set()
    for process in (leader, *leader.children(recursive=True)):
        ports |= {c.laddr.port for c in process.net_connections() if c.status == "LISTEN"}
    assert ports == {getattr(server.config.address, name) for name in ("api_port", *PROBES)}
    assert {"api_port", *PROBES} == set(PORT_NAMES)


@pytest.mark.parametrize("port_name", PROBES)
def test_internal_port_needs_a_server_certificate(cluster, tmp_path, port_name):
    config = cluster.servers[0].config
    port, member = getattr(config.address, port_name), connect_members(cluster)[0]
    with pytest.raises((ssl.SSLError, ConnectionError)):
        member.request("POST", PROBES[port_name], b"{}", port=port)

    foreign = start_cluster(tmp_path)
    foreign.close()
    member.tls.load_cert_chain(foreign.servers[0].config.identity_path)
    with pytest.raises((ssl.SSLError, ConnectionError)):
        member.request("POST", PROBES[port_name], b"{}", port=port)

    with socket.create_connection((config.address.host, port), 60) as plain:
        plain.sendall(f"GET {PROBES[port_name]} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        with pytest.raises((ConnectionError, http.client.BadStatusLine)):
            read_response(plain)

    # The same request gets a response with a server's certificate, so the refusals are the guard's.
    member.tls.load_cert_chain(config.identity_path)
    assert member.request("POST", PROBES[port_name], b"{}", port=port).status
