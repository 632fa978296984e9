"""The HTTP API without the client's validation, retries or version high-water mark."""

import http.client
import json
import socket
import ssl
from contextlib import closing
from dataclasses import dataclass
from urllib.parse import quote, urlsplit

import numpy as np
import safetensors.numpy
from support.cluster import wait_until

from layerfair.protocol.kit import load_kit
from layerfair.tensors.model_file import view_weights

TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)

    @property
    def problem(self):
        assert self.headers.get_content_type() == "application/problem+json", self
        return self.status, self.json["code"]


@dataclass(frozen=True)
class RawModel:
    version: int
    digest: str
    content: bytes

    @property
    def weights(self):
        return view_weights(np.frombuffer(self.content, np.uint8))[0]

    def create_delta(self, seed=0):
        generator = np.random.default_rng(seed)
        return {
            name: np.array(0.01 * generator.standard_normal(array.shape), np.float32)
            for name, array in sorted(self.weights.items())
        }

    def create_evaluation(self, **fields):
        return {"digest": self.digest, "loss": 0.5, "accuracy": 0.8, "sample_count": 100} | fields

    def create_headers(self, **fields):
        return {
            "Layerfair-Base-Version": str(self.version),
            "Layerfair-Evaluation": json.dumps(self.create_evaluation(**fields)),
        }


def read_response(connection):
    with closing(http.client.HTTPResponse(connection)) as response:
        response.begin()
        return Response(response.status, response.headers, response.read())


def encode_delta(delta):
    return delta if isinstance(delta, bytes) else safetensors.numpy.save(delta)


def get_update_path(update_id):
    return f"/v1/updates/{quote(update_id, safe='')}"


class RawApi:
    """Sends each request to one server, on a new connection."""

    def __init__(self, kit_directory, server_index=0):
        self.kit = load_kit(kit_directory)
        self.member_id = self.kit.member_id
        self.url = urlsplit(self.kit.server_urls[server_index])
        self.tls = ssl.create_default_context(cafile=self.kit.ca_path)

    def connect(self, port=None):
        connection = socket.create_connection(
            (self.url.hostname, port or self.url.port), TIMEOUT_SECONDS
        )
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.tls.wrap_socket(connection, server_hostname=self.url.hostname)

    def start_request(self, method, path, body=b"", headers=None, port=None):
        """Return the connection. A header whose value is None is left out."""
        headers = {
            "Host": self.url.netloc,
            "Authorization": f"Bearer {self.kit.credential}",
            "Content-Length": len(body),
        } | (headers or {})
        lines = [f"{method} {path} HTTP/1.1"]
        lines += [f"{name}: {value}" for name, value in headers.items() if value is not None]
        connection = self.connect(port)
        try:
            connection.sendall(
                "\r\n".join([*lines, "", ""]).encode(errors="surrogateescape") + body
            )
        except OSError:
            connection.close()
            raise
        return connection

    def request(self, method, path, body=b"", headers=None, port=None):
        with self.start_request(method, path, body, headers, port) as connection:
            return read_response(connection)

    def get_json(self, path):
        response = self.request("GET", path)
        assert response.status == 200, response
        return response.json

    def fetch_model(self, after_version=None):
        query = "" if after_version is None else f"?after_version={after_version}&wait=50"
        response = self.request("GET", f"/v1/model{query}")
        assert response.status == 200, self.get_json("/v1/status")
        version, digest = (response.headers[f"Layerfair-{name}"] for name in ("Version", "Digest"))
        return RawModel(int(version), digest, response.body)

    def put_update(self, update_id, model, delta=None, headers=None, **evaluation):
        body = encode_delta(model.create_delta() if delta is None else delta)
        headers = model.create_headers(**evaluation) | (headers or {})
        return self.request("PUT", get_update_path(update_id), body, headers)

    def start_update(self, update_id, model, content, sent_size, headers=None):
        """Send only the first `sent_size` bytes of `content`, and return the connection."""
        headers = model.create_headers() | {"Content-Length": len(content)} | (headers or {})
        return self.start_request("PUT", get_update_path(update_id), content[:sent_size], headers)

    def put_evaluation(self, model, **fields):
        body = json.dumps(model.create_evaluation(**fields)).encode()
        return self.request("PUT", f"/v1/evaluations/{model.version}", body)

    def get_receipt(self, update_id):
        response = self.request("GET", get_update_path(update_id))
        if response.status == 200:
            return response.json
        assert response.problem == (404, "update_not_found")
        return None

    def wait_for_report(self, round_number):
        path = f"/v1/reports/{round_number}"
        wait_until(lambda: self.request("GET", path).status == 200, interval=0.01)
        return self.get_json(path)

    def complete_round(self, update_id=None, delta=None):
        """Submit one update, and evaluate and return the version that includes it."""
        model = self.fetch_model()
        delta = model.create_delta(model.version) if delta is None else delta
        response = self.put_update(update_id or f"based-on-{model.version}", model, delta)
        assert response.status == 200, response
        model = self.fetch_model(response.json["round_number"] - 1)
        assert self.put_evaluation(model).status == 204
        return model


def connect_members(cluster, server_index=0):
    return [RawApi(kit, server_index) for kit in cluster.member_kits.values()]


def assert_no_unexpected_errors(cluster):
    for server in cluster.servers:
        lines = server.log_path.read_text(errors="replace").splitlines()
        assert [line for line in lines if "unexpected" in line and "Traceback" in line] == []
