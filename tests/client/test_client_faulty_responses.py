"""Responses that a correct server does not produce on demand, from scripted HTTPS servers."""

import hashlib
import json
import ssl
import threading
import time
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from safetensors.numpy import save
from support.cluster import create_small_weights, start_cluster
from support.members import EVALUATION
from support.proxies import copy_kit

from layerfair import Client, InvalidUpdateError
from layerfair.client import AuthenticationError, call

CONTENT = save(create_small_weights())
DIGEST = hashlib.sha256(CONTENT).hexdigest()
RECEIPT = {"update_id": "a", "state": "pending", "round_number": 4, "reason": None}


def create_model_response(version=3, content=CONTENT):
    return 200, {"Layerfair-Version": version, "Layerfair-Digest": DIGEST}, content


def create_problem_response(status, code, headers=None):
    return status, headers or {}, json.dumps({"code": code, "detail": code}).encode()


class ScriptedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_next_response(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/readyz" or self.path.startswith("/v1/uploads/"):
            status, headers, body = 200, {}, b'{"offset": 0}'
        else:
            self.server.requests.append((self.server.server_port, time.monotonic()))
            status, headers, body = self.server.responses.pop(0)
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = send_next_response  # noqa: N815


@contextmanager
def serve_responses(directory, *responses):
    """Yield a client of two servers that share the script, and the (port, time) of each request."""
    cluster = start_cluster(directory)
    cluster.close()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.servers[0].config.directory / "server.pem")
    responses, requests, urls = list(responses), [], []
    with ExitStack() as stack:
        for _ in range(2):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler))
            server.socket = context.wrap_socket(server.socket, server_side=True)
            server.responses, server.requests = responses, requests
            threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
            stack.callback(server.shutdown)
            urls.append(f"https://127.0.0.1:{server.server_port}")
        with Client(copy_kit(cluster.member_kits["member-001"], directory / "kit", urls)) as client:
            yield client, requests
    assert not responses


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
    script = [create_model_response(), response, create_model_response()]
    with serve_responses(tmp_path, *script) as (client, requests):
        client.fetch_model()
        model = client.fetch_model()
    assert (model.version, save(model.weights)) == (3, CONTENT)
    assert requests[1][0] != requests[2][0]


def test_a_rate_limit_delays_the_retry_on_the_same_server(tmp_path):
    limited = create_problem_response(429, "rate_limited", {"Retry-After": 1})
    with serve_responses(tmp_path, limited, create_model_response()) as (client, requests):
        client.fetch_model()
    assert requests[0][0] == requests[1][0]
    assert requests[1][1] - requests[0][1] >= 1


@pytest.mark.parametrize(("long_transfer_seconds", "server_count"), [(0, 1), (600, 2)])
def test_only_a_long_upload_stays_on_its_server_after_a_503(
    tmp_path, monkeypatch, long_transfer_seconds, server_count
):
    monkeypatch.setattr(call, "_LONG_TRANSFER_SECONDS", long_transfer_seconds)
    script = [create_model_response(), create_problem_response(503, "unavailable")]
    script.append((200, {}, json.dumps(RECEIPT).encode()))
    with serve_responses(tmp_path, *script) as (client, requests):
        model = client.fetch_model()
        assert client.submit_update(model, model.weights, EVALUATION).round_number == 4
    assert len({port for port, _ in requests[1:]}) == server_count


@pytest.mark.parametrize(("status", "code"), [(413, "body_too_large"), (401, "unauthenticated")])
def test_every_refusal_of_an_update_is_an_invalid_update_error(tmp_path, status, code):
    script = [create_model_response(), create_problem_response(status, code)]
    with serve_responses(tmp_path, *script) as (client, _):
        model = client.fetch_model()
        with pytest.raises(InvalidUpdateError, match=code) as raised:
            client.submit_update(model, model.weights, EVALUATION)
    assert isinstance(raised.value, AuthenticationError) == (status == 401)
