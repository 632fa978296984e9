"""A member's requests over plain HTTPS, with no retry and no high-water mark to hide a fault."""

import hashlib
import http.client
import json
import random
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from urllib.parse import quote, urlsplit

import numpy as np
import safetensors.numpy

from layerfair.protocol.kit import Kit
from layerfair.tensors.model_file import view_weights
from layerfair.verification.content import ReceivedModel, Update, subtract_weights
from layerfair.verification.history import UNKNOWN_OUTCOME, Document, Event, HistoryWriter

_CONNECT_TIMEOUT_SECONDS = 2.0
_READ_TIMEOUT_SECONDS = 10.0
_LONG_POLL_SECONDS = 0.5
_AVOID_FAILED_SERVER_SECONDS = 3.0


@dataclass(frozen=True)
class Reply:
    server_url: str
    start: float
    end: float
    status: int
    headers: http.client.HTTPMessage = field(default_factory=http.client.HTTPMessage)
    body: bytes = b""


class HttpSession:
    """Sends each request to a random server of `server_urls`. Not thread-safe."""

    def __init__(
        self, kit: Kit, writer: HistoryWriter, generator: random.Random, server_urls: Sequence[str]
    ) -> None:
        self.member_id = kit.member_id or "the administrator"
        self.server_urls = server_urls
        self._credential = kit.credential
        self._context = ssl.create_default_context(cafile=kit.ca_path)
        self._writer = writer
        self._generator = generator
        self._connections: dict[str, http.client.HTTPSConnection] = {}
        self._avoided_until: dict[str, float] = {}
        self._earlier_downloads: list[tuple[str, bytes]] = []

    def fetch_model(
        self, after_version: int | None = None, server_url: str | None = None
    ) -> ReceivedModel | None:
        query = f"?after_version={after_version}&wait={_LONG_POLL_SECONDS}"
        path = "/v1/model" + ("" if after_version is None else query)
        reply = self._send("GET", path, server_url=server_url)
        request = {"after_version": after_version}
        if reply.status != 200:
            self._record("model", request, reply)
            return None
        response = _describe_download(reply, reply.body)
        self._record("model", request, reply, response)
        if response["sha256"] != response["digest"]:
            return None
        if response["digest"] not in dict(self._earlier_downloads):
            download = (response["digest"], reply.body)
            self._earlier_downloads = [*self._earlier_downloads[-1:], download]
        weights = view_weights(np.frombuffer(reply.body, np.uint8))[0]
        self._writer.write_weights(response["digest"], weights)
        return ReceivedModel(response["version"], response["digest"], weights)

    def resume_download(self) -> None:
        """Request the remainder of the latest download, or of the superseded one before it."""
        if not self._earlier_downloads:
            return
        digest, content = self._generator.choice(self._earlier_downloads)
        offset = self._generator.randrange(1, len(content))
        headers = {"Range": f"bytes={offset}-", "If-Match": f'"{digest}"'}
        reply = self._send("GET", "/v1/model", headers)
        is_partial = reply.status == 206
        response = _describe_download(reply, content[:offset] + reply.body) if is_partial else None
        self._record("resume", {"digest": digest, "offset": offset}, reply, response)

    def submit_update(self, update: Update) -> Event:
        """Upload whole, or close the connection before the reply or in the middle of the body."""
        delta = subtract_weights(update.create_trained_weights(), update.base.weights)
        body = safetensors.numpy.save(delta)
        path = f"/v1/updates/{quote(update.update_id, safe='')}"
        headers = {
            "Layerfair-Base-Version": str(update.base.version),
            "Layerfair-Evaluation": json.dumps(update.evaluation),
        }
        mode = self._generator.choices(["whole", "lost_reply", "resumed"], [8, 1, 1])[0]
        request = update.describe() | {"mode": mode}
        url = self._choose_server()
        if mode == "lost_reply":
            return self._record("update", request, self._send("PUT", path, headers, body, url, 0))
        if mode == "resumed":
            upload_id = headers["Layerfair-Upload-Id"] = self._generator.randbytes(16).hex()
            self._send("PUT", path, headers, body, url, self._generator.randrange(1, len(body)))
            time.sleep(0.02)  # Lets the server store the first part, so that the offset is not 0.
            reply = self._send("GET", f"/v1/uploads/{upload_id}", server_url=url)
            offset = request["offset"] = self._record("upload", {}, reply).response.get("offset", 0)
            headers["Layerfair-Upload-Offset"], body = str(offset), body[offset:]
        return self._record("update", request, self._send("PUT", path, headers, body, url))

    def submit_evaluation(self, model: ReceivedModel, evaluation: Document) -> Event:
        headers = {"Content-Type": "application/json"}
        path = f"/v1/evaluations/{model.version}"
        reply = self._send("PUT", path, headers, json.dumps(evaluation).encode())
        request = {"version": model.version, "evaluation": evaluation}
        return self._record("evaluation", request, reply)

    def get_receipt(self, update_id: str) -> Event:
        reply = self._send("GET", f"/v1/updates/{quote(update_id, safe='')}")
        return self._record("receipt", {"update_id": update_id}, reply)

    def get_report(
        self, round_number: int | None, revision: int | None = None, kind: str = "report"
    ) -> Event:
        """`round_number=None` requests the latest report."""
        query = "" if revision is None else f"?revision={revision}"
        reply = self._send("GET", f"/v1/reports/{round_number or 'latest'}{query}")
        return self._record(kind, {"round_number": round_number, "revision": revision}, reply)

    def get_status(self) -> Event:
        return self._record("status", {}, self._send("GET", "/v1/status"))

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def _choose_server(self) -> str:
        now = time.monotonic()
        urls = [url for url in self.server_urls if self._avoided_until.get(url, 0) <= now]
        return self._generator.choice(urls or self.server_urls)

    def _send(
        self,
        method: str,
        path: str,
        headers: dict[str, str] | None = None,
        body: bytes = b"",
        server_url: str | None = None,
        withheld_byte_count: int | None = None,
    ) -> Reply:
        """With `withheld_byte_count`, omit that many final bytes and close without reading."""
        url = server_url or self._choose_server()
        headers = (headers or {}) | {
            "Authorization": f"Bearer {self._credential}",
            "Content-Length": str(len(body)),
        }
        connection = self._connections.pop(url, None) or http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=_CONNECT_TIMEOUT_SECONDS, context=self._context
        )
        start = self._writer.get_time()
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(_READ_TIMEOUT_SECONDS)
            connection.request(
                method, path, body[: len(body) - (withheld_byte_count or 0)], headers
            )
            if withheld_byte_count is None:
                response = connection.getresponse()
                content = response.read()
                self._connections[url] = connection
                end = self._writer.get_time()
                return Reply(url, start, end, response.status, response.headers, content)
            time.sleep(self._generator.uniform(0, 0.03))  # Varies the step that is interrupted.
        except (OSError, http.client.HTTPException):
            self._avoided_until[url] = time.monotonic() + _AVOID_FAILED_SERVER_SECONDS
        connection.close()
        return Reply(url, start, self._writer.get_time(), UNKNOWN_OUTCOME)

    def _record(
        self, kind: str, request: Document, reply: Reply, response: Document | None = None
    ) -> Event:
        if response is None:
            is_json = reply.headers.get_content_type().endswith("json")
            response = json.loads(reply.body) if is_json else {}
        if reply.status >= 400:
            response["content_type"] = reply.headers.get_content_type()
            response["retry_after"] = reply.headers["Retry-After"]
        code = response.get("code", "")
        url, start, end = reply.server_url, reply.start, reply.end
        event = Event(kind, self.member_id, url, start, end, request, reply.status, code, response)
        return self._writer.write_event(event)


def _describe_download(reply: Reply, content: bytes) -> Document:
    return {
        "version": int(reply.headers["Layerfair-Version"]),
        "digest": reply.headers["Layerfair-Digest"],
        "sha256": hashlib.sha256(content).hexdigest(),
    }
