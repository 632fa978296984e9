"""A member's requests over plain HTTPS, with no retry and no high-water mark to hide a fault."""

import hashlib
import http.client
import json
import random
import ssl
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from urllib.parse import quote, urlencode, urlsplit

from layerfair.protocol.kit import Kit
from layerfair.protocol.models import DEFAULT_MODEL, add_model_prefix
from layerfair.protocol.release_headers import CandidateNotice
from layerfair.protocol.uploads import build_resumption_headers
from layerfair.verification.content import Update
from layerfair.verification.downloads import Download
from layerfair.verification.history import (
    UNKNOWN_OUTCOME,
    Document,
    Event,
    HistoryWriter,
    ReceivedModel,
    ReleaseKind,
)

_CONNECT_TIMEOUT_SECONDS = 2.0
_READ_TIMEOUT_SECONDS = 10.0
_LONG_POLL_SECONDS = 0.5
_AVOID_FAILED_SERVER_SECONDS = 3.0
_RETAINED_DOWNLOAD_COUNT = 6
_JSON_HEADERS = {"Content-Type": "application/json"}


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
        self,
        kit: Kit,
        writer: HistoryWriter,
        generator: random.Random,
        server_urls: Sequence[str],
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        self._model_name = model_name
        self.member_id = kit.member_id or "the administrator"
        self.server_urls = server_urls
        self._credential = kit.credential
        self._context = ssl.create_default_context(cafile=kit.ca_path)
        self._writer = writer
        self._generator = generator
        self._connections: dict[str, http.client.HTTPSConnection] = {}
        self._avoided_until: dict[str, float] = {}
        self._downloads: deque[Download] = deque(maxlen=_RETAINED_DOWNLOAD_COUNT)
        self._held_contents: dict[ReleaseKind, bytes] = {}

    def fetch_model(
        self, after_version: int | None = None, server_url: str | None = None
    ) -> ReceivedModel | None:
        """Usually request the steps from the last model, else from an older one or from none."""
        contents = [download.content for download in self._downloads] or [b""]
        choices = [contents[-1], self._generator.choice(contents), b""]
        held_content = self._generator.choices(choices, [15, 3, 2])[0]
        request = {"after_version": after_version}
        query = {} if after_version is None else request | {"wait": _LONG_POLL_SECONDS}
        reply = self._send("GET", _build_model_path(held_content, query), server_url=server_url)
        if reply.status != 200:
            self._record("model", request, reply)
            return None
        download = Download(reply.server_url, reply.headers, reply.body, held_content)
        response = self._record("model", request, reply, download.describe()).response
        if response["sha256"] != response["digest"]:
            return None
        if download.body:
            self._downloads.append(download)
        self._writer.write_model(model := download.decode_model())
        for age, step_file in enumerate(reversed(download.step_files)):
            self._writer.write_direction(model.version - age, download.decode_direction(step_file))
        return model

    def resume_download(self) -> None:
        """Request the remainder of the latest download, or of an earlier one, from any server."""
        if not self._downloads:
            return
        first = self._generator.choice(
            [self._downloads[-1], self._generator.choice(self._downloads)]
        )
        offset = self._generator.randrange(1, len(first.body))
        headers = {"Range": f"bytes={offset}-", "If-Match": first.headers["ETag"]}
        reply = self._send("GET", _build_model_path(first.held_content, {}), headers)
        body = first.body[:offset] + reply.body
        joined = Download(reply.server_url, reply.headers, body, first.held_content)
        request = first.describe() | {"offset": offset, "first_server_url": first.server_url}
        self._record("resume", request, reply, joined.describe() if reply.status == 206 else None)

    def submit_update(self, update: Update) -> Event:
        """Upload whole, or close the connection before the reply or in the middle of the body."""
        body = update.encode_delta()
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
            headers, body = headers | build_resumption_headers([body], offset), body[offset:]
        return self._record("update", request, self._send("PUT", path, headers, body, url))

    def submit_evaluation(self, model: ReceivedModel, evaluation: Document) -> Event:
        path = f"/v1/evaluations/{model.version}"
        reply = self._send("PUT", path, _JSON_HEADERS, json.dumps(evaluation).encode())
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

    def fetch_release(self, server_url: str | None = None) -> Event:
        return self._fetch_weights("release", "/v1/release", {}, server_url)

    def fetch_candidate(self) -> CandidateNotice | None:
        """Download the candidate that awaits this member, after its release."""
        if not (pending := self.get_status().response.get("releases", {}).get("pending_candidate")):
            return None
        notice = CandidateNotice(**pending)
        if notice.release_digest:
            self.fetch_release()
        path = f"/v1/candidates/{notice.number}/model"
        event = self._fetch_weights("candidate", path, {"digest": notice.digest})
        return notice if event.status == 200 else None

    def submit_pair(self, notice: CandidateNotice, pair: Document) -> Event:
        path = f"/v1/candidates/{notice.number}/evaluation"
        reply = self._send("PUT", path, _JSON_HEADERS, json.dumps(pair).encode())
        return self._record("pair", {"notice": vars(notice), "pair": pair}, reply)

    def get_release_report(self, kind: ReleaseKind, number: int | None, prefix: str = "") -> Event:
        """`number=None` requests the latest report. `prefix` begins the event's kind."""
        reply = self._send("GET", f"/v1/{kind}s/{number or 'latest'}")
        return self._record(f"{prefix}{kind}_report", {"number": number}, reply)

    def get_status(self) -> Event:
        return self._record("status", {}, self._send("GET", "/v1/status"))

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def _fetch_weights(
        self, kind: ReleaseKind, path: str, request: Document, server_url: str | None = None
    ) -> Event:
        """Usually request the steps from the held release, candidate or version."""
        contents = [*self._held_contents.values(), *[d.content for d in self._downloads][-1:]]
        held = {hashlib.sha256(content).hexdigest(): content for content in contents}
        if held and self._generator.random() < 0.9:
            path += f"?{urlencode({'held_digest': ','.join(held)})}"
        reply = self._send("GET", path, server_url=server_url)
        if reply.status != 200:
            return self._record(kind, request, reply)
        base = held.get(reply.headers.get("Layerfair-Base-Digest", ""), b"")
        download = Download(reply.server_url, reply.headers, reply.body, base)
        response = download.describe() | {"number": int(reply.headers[f"Layerfair-{kind}"])}
        if response["sha256"] == response["digest"]:
            self._held_contents[kind] = download.content
            self._writer.write_model(download.decode_model())
        return self._record(kind, request, reply, response)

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
        url, path = server_url or self._choose_server(), add_model_prefix(path, self._model_name)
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


def _build_model_path(held_content: bytes, query: Document) -> str:
    if held_content:
        query = query | {"held_digest": hashlib.sha256(held_content).hexdigest()}
    return f"/v1/model?{urlencode(query)}".removesuffix("?")
