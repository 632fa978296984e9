"""Retries, refusals and failover, against scripted HTTPS servers."""

import json
import socket
import ssl
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from support.cluster import create_small_weights, start_cluster
from support.members import EVALUATION
from support.proxies import TcpProxy, copy_kit

from layerfair import Client, InvalidUpdateError
from layerfair.client import AuthenticationError, Model, ProxyError
from layerfair.errors import ConfigurationError

MODEL = Model(0, "0" * 64, create_small_weights())
RECEIPT = 200, {}, {"update_id": "a", "state": "pending", "round_number": 4, "reason": None}
UNAUTHENTICATED = 401, {}, {"code": "unauthenticated", "detail": "rotated"}


class Handler(BaseHTTPRequestHandler):
    def send_next_response(self):
        """The last response repeats. None closes the connection, and an event stalls it."""
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        server = self.server
        if self.path == "/readyz":
            response = 200, server.ready_headers, {}
        elif self.path.startswith("/v1/uploads/"):
            response = 200, {}, {"offset": 0}
        else:
            response = server.responses[min(server.request_count, len(server.responses) - 1)]
            server.request_count += 1
        if isinstance(response, threading.Event):
            response.wait(120)
        elif response:
            status, headers, document = response
            body = b"" if status == 204 else json.dumps(document).encode()
            self.send_response_only(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_PUT = send_next_response  # noqa: N815


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = start_cluster(tmp_path_factory.mktemp("cluster"))
    cluster.close()
    return cluster


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def start_server(cluster, stack):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.servers[0].config.directory / "server.pem")

    def start_server(*responses):
        """Without `responses`, the server refuses connections."""
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler, False))
        server.server_bind()
        server.url = f"https://127.0.0.1:{server.server_port}"
        server.responses, server.request_count, server.ready_headers = responses, 0, {}
        if responses:
            server.server_activate()
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
            stack.callback(server.shutdown)
        return server

    return start_server


@pytest.fixture
def create_client(cluster, stack, tmp_path):
    def create_client(*servers, **options):
        """The client prefers the servers in this order."""
        urls = [server.url for server in servers]
        kit = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", urls)
        client = stack.enter_context(Client(kit, **options))
        if set(client.transport.pool.urls) == set(urls):
            client.transport.pool.urls = urls
        return client

    return create_client


def submit_update(client, timeout=30):
    return client.submit_update(MODEL, MODEL.weights, EVALUATION, "a", timeout)


def create_status(*servers):
    return 200, {}, {"servers": [{"url": server.url} for server in servers]}


def test_a_refusal_after_a_lost_response_leaves_the_outcome_unknown(start_server, create_client):
    client = create_client(start_server(None, UNAUTHENTICATED))
    for _ in range(2):
        with pytest.raises(AuthenticationError) as raised:
            submit_update(client)
        assert not isinstance(raised.value, InvalidUpdateError)
        assert raised.value.update_id == "a"
    with pytest.raises(AuthenticationError) as raised:
        create_client(start_server(None, UNAUTHENTICATED)).submit_evaluation(MODEL, EVALUATION)
    assert not isinstance(raised.value, InvalidUpdateError)


@pytest.mark.parametrize("response", [(200, {}, {"error": "sign in"}), (200, {}, []), (204, {}, 0)])
def test_a_successful_response_of_a_proxy_is_no_result(start_server, create_client, response):
    client = create_client(start_server(response))
    calls = [client.get_status, client.get_report, client.get_release_report]
    calls += [client.get_candidate_report, lambda timeout: client.get_receipt("a", timeout)]
    calls += [client.fetch_model, client.fetch_release]
    if response[0] != 204:
        calls += [lambda timeout: client.submit_evaluation(MODEL, EVALUATION, timeout)]
        calls += [client.fetch_candidate]
    for call in calls:
        with pytest.raises(ProxyError):
            call(timeout=30)
    with pytest.raises(ProxyError) as raised:
        submit_update(client)
    assert raised.value.update_id == "a"


@pytest.mark.parametrize("retry_after", [1, 3600])
def test_a_rate_limited_request_moves_to_another_server(start_server, create_client, retry_after):
    limited = start_server((429, {"Retry-After": retry_after}, {}))
    assert submit_update(create_client(limited, start_server(RECEIPT))).round_number == 4
    assert limited.request_count == (3 if retry_after == 1 else 1)


@pytest.mark.timeout(50)  # Below the longest wait for a Retry-After.
def test_retry_after_obeys_retry_timeout_and_warns(
    start_server, create_client, caplog, monkeypatch
):
    monkeypatch.setattr("layerfair.client.call._FIRST_WARNING_SECONDS", 0)
    server = start_server((429, {"Retry-After": 3600}, {}))
    with pytest.raises(TimeoutError, match="429"):
        create_client(server, retry_timeout=2).get_status()
    assert server.request_count == 1
    assert "still retrying" in caplog.text


def test_only_the_refusal_of_a_majority_ends_a_call(start_server, create_client):
    refusing = [start_server((413, {}, {})) for _ in range(2)]
    with pytest.raises(ProxyError, match="413"):
        submit_update(create_client(*refusing, start_server()))
    assert submit_update(create_client(*refusing, start_server(RECEIPT))).round_number == 4
    with pytest.raises(TimeoutError):
        submit_update(create_client(refusing[0], start_server(), start_server()), timeout=2)


class RedirectingProxy(TcpProxy):
    def connect_to_target(self, downstream):
        with downstream.makefile("rb") as request:
            while request.readline().strip():
                pass
        downstream.sendall(b"HTTP/1.1 302 Found\r\nLocation: /sign-in\r\n\r\n")
        downstream.shutdown(socket.SHUT_WR)
        raise ConnectionRefusedError


def test_a_redirect_of_connect_is_reported(start_server, create_client, monkeypatch):
    for name in ("NO_PROXY", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
    with RedirectingProxy() as proxy:
        monkeypatch.setenv("https_proxy", proxy.url.replace("https", "http") + " ")
        with pytest.raises(ProxyError, match="302"):
            create_client(start_server()).get_status(30)
    monkeypatch.setenv("https_proxy", "http://127.0.0.1:80800")
    with pytest.raises(ConfigurationError, match="HTTPS_PROXY"):
        create_client(start_server()).get_status(30)


@pytest.mark.timeout(100)  # Below the default retry_timeout.
def test_a_zero_timeout_fails_over_but_awaits_no_recovery(start_server, create_client):
    client = create_client(start_server(), start_server((503, {}, {})))
    for call in (client.fetch_model, client.fetch_release, client.fetch_candidate):
        with pytest.raises(TimeoutError, match="refused"):
            call(timeout=0)
    with pytest.raises(TimeoutError, match="no version after 3"):
        create_client(start_server(), start_server((204, {}, None))).fetch_model(3, timeout=0)


def test_the_urls_of_the_kit_are_tried_when_no_learned_one_answers(start_server, create_client):
    unreachable, direct, proxy = start_server(), start_server(None), start_server(None)
    direct.responses = proxy.responses = [create_status(direct, unreachable)]
    create_client(direct, proxy).get_status()
    direct.shutdown()
    direct.server_close()
    client = create_client(direct, proxy)
    assert proxy.url not in client.transport.pool.urls
    client.get_status(30)
    assert proxy.url in create_client(direct, proxy).transport.pool.urls


def test_a_member_returns_to_the_addresses_before_a_move(start_server, create_client):
    original, moved = start_server(None), start_server(None)
    status = create_status(original)
    original.responses = [create_status(original, moved), create_status(moved), status]
    moved.responses = [create_status(moved)]
    client = create_client(original)
    client.get_status()
    client.transport.get_status(30, original.url)
    moved.shutdown()
    moved.server_close()
    client = create_client(original)
    assert client.transport.pool.urls == [moved.url]
    assert client.get_status(30) == status[2]
    assert create_client(original).transport.pool.urls == [original.url]


def test_a_stalled_upload_leaves_a_server_whose_disk_is_failing(start_server, create_client, stack):
    stalled = start_server(is_released := threading.Event())
    stack.callback(is_released.set)
    stalled.ready_headers = {"Layerfair-Disk-Failing": "true"}
    assert submit_update(create_client(stalled, start_server(RECEIPT)), 60).round_number == 4
    assert stalled.request_count == 1
