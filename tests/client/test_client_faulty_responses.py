"""Responses that a correct server does not produce on demand, from scripted HTTPS servers."""

import hashlib
import json
import ssl
import threading
import time
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from safetensors.numpy import save
from support.cluster import create_small_weights, start_cluster
from support.members import EVALUATION
from support.proxies import copy_kit

from layerfair import Client, InvalidUpdateError
from layerfair.client import AuthenticationError, call
from layerfair.client.errors import ServerFailedError

CONTENT = save(create_small_weights())
DIGEST = hashlib.sha256(CONTENT).hexdigest()
RECEIPT = {"update_id": "a", "state": "pending", "round_number": 4, "reason": None}


def create_model_response(version=3, content=CONTENT):
    return 200, {"Layerfair-Version": version, "Layerfair-Digest": DIGEST}, content


def create_problem_response(status, code, headers=None):
    return status, headers or {}, json.dumps({"code": code, "detail": code}).encode()


@dataclass
class Script:
    """Shared by two servers. `requests` holds the (port, time) of each scripted request."""

    responses: list
    requests: list = field(default_factory=list)
    reachable_urls: str = ""
    first_server_delay: float = 0


class ScriptedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_next_response(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        script, port = self.server.script, self.server.server_port
        if self.path == "/readyz":
            status, headers, body = 200, {"Layerfair-Reachable-Servers": script.reachable_urls}, b""
        elif self.path.startswith("/v1/uploads/"):
            status, headers, body = 200, {}, b'{"offset": 0}'
        else:
            script.requests.append((port, time.monotonic()))
            status, headers, body = script.responses.pop(0)
        if script.requests and port == script.requests[0][0]:
            time.sleep(script.first_server_delay)
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = send_next_response  # noqa: N815


@contextmanager
def serve_responses(directory, *responses):
    cluster = start_cluster(directory)
    cluster.close()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.servers[0].config.directory / "server.pem")
    script, urls = Script(list(responses)), []
    with ExitStack() as stack:
        for _ in range(2):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler))
            server.socket = context.wrap_socket(server.socket, server_side=True)
            server.script = script
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
            stack.callback(server.shutdown)
            urls.append(f"https://127.0.0.1:{server.server_port}")
        with Client(copy_kit(cluster.member_kits["member-001"], directory / "kit", urls)) as client:
            yield client, script
    assert not script.responses


@pytest.mark.parametrize(
    "response",
    [
        create_model_response(content=CONTENT[:-1] + b"\xff"),
        create_model_response(version=2),
        create_problem_response(503, "unavailable"),
        (502, {}, b"<html>Bad Gateway</html>"),
    ],
    ids=["corrupt", "older", "unavailable", "gateway"],
)
def test_a_bad_download_is_replaced_from_another_server(tmp_path, response):
    responses = [create_model_response(), response, create_model_response()]
    with serve_responses(tmp_path, *responses) as (client, script):
        client.fetch_model()
        model = client.fetch_model()
    assert (model.version, save(model.weights)) == (3, CONTENT)
    assert script.requests[1][0] != script.requests[2][0]


def test_refusal_of_a_head_request_is_attributed_to_its_sender(tmp_path):
    def request_head(attempt):
        try:
            with attempt.open_response("HEAD", "/v1/model"):
                return None
        except (ServerFailedError, AuthenticationError) as error:
            return type(error), str(error)

    headers = {"Content-Type": "application/problem+json; charset=utf-8"}
    responses = [(503, headers, b""), (401, headers, b""), (503, {}, b"")]
    with serve_responses(tmp_path, *responses) as (client, _):
        assert [client.transport.execute("HEAD", request_head, None) for _ in responses] == [
            (ServerFailedError, "the server responded with HTTP 503 Service Unavailable"),
            (AuthenticationError, "the server responded with HTTP 401 Unauthorized"),
            (ServerFailedError, "a proxy responded in place of layerfair with HTTP 503: ''"),
        ]


def test_a_rate_limit_delays_the_retry_on_the_same_server(tmp_path):
    limited = create_problem_response(429, "rate_limited", {"Retry-After": 1})
    with serve_responses(tmp_path, limited, create_model_response()) as (client, script):
        client.fetch_model()
    assert script.requests[0][0] == script.requests[1][0]
    assert script.requests[1][1] - script.requests[0][1] >= 1


@pytest.mark.parametrize(("long_transfer_seconds", "server_count"), [(0, 1), (600, 2)])
def test_only_a_long_upload_stays_on_its_server_after_a_503(
    tmp_path, monkeypatch, long_transfer_seconds, server_count
):
    monkeypatch.setattr(call, "_LONG_TRANSFER_SECONDS", long_transfer_seconds)
    responses = [create_model_response(), create_problem_response(503, "unavailable")]
    responses.append((200, {}, json.dumps(RECEIPT).encode()))
    with serve_responses(tmp_path, *responses) as (client, script):
        model = client.fetch_model()
        assert client.submit_update(model, model.weights, EVALUATION).round_number == 4
    assert len({port for port, _ in script.requests[1:]}) == server_count


@pytest.mark.parametrize(("status", "code"), [(413, "body_too_large"), (401, "unauthenticated")])
def test_every_refusal_of_an_update_is_an_invalid_update_error(tmp_path, status, code):
    responses = [create_model_response(), create_problem_response(status, code)]
    with serve_responses(tmp_path, *responses) as (client, _):
        model = client.fetch_model()
        with pytest.raises(InvalidUpdateError, match=code) as raised:
            client.submit_update(model, model.weights, EVALUATION)
    assert isinstance(raised.value, AuthenticationError) == (status == 401)


@pytest.mark.parametrize(("is_reachable", "request_count"), [(True, 1), (False, 2)])
def test_a_silent_server_is_abandoned_unless_a_peer_reaches_it(
    tmp_path, is_reachable, request_count
):
    with serve_responses(tmp_path, *[create_model_response()] * request_count) as (client, script):
        script.first_server_delay = 8
        script.reachable_urls = " ".join(client.transport.pool.urls) if is_reachable else ""
        assert client.fetch_model().version == 3
    assert len({port for port, _ in script.requests}) == request_count
