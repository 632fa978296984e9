"""Resumable uploads of updates."""

import json
import secrets
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

from layerfair.client.call import Call
from layerfair.client.connection import Buffer
from layerfair.client.delta_file import DeltaFile
from layerfair.client.errors import EvaluationWindowClosedError, RetryableError
from layerfair.client.progress import ProgressCallback, TransferProgress
from layerfair.client.transport import quote_path_segment
from layerfair.protocol.uploads import build_resumption_headers

RECEIPT_KEYS = ("update_id", "state", "round_number", "reason")
# A busy server stops reading an upload until older ones have finished.
_STALL_TIMEOUT_SECONDS = 120.0
# A server loses what arrives before it starts reading the body if the connection is then cut. A
# retry waits this long after its header, so that it advances however early each connection ends.
_RETRY_BODY_DELAY_SECONDS = 0.2
# Proxies commonly limit one header, or all of a request's headers, to 8 KiB.
_MAX_EVALUATION_HEADER_BYTES = 4096


def get_update_target(update_id: str) -> str:
    """A reverse proxy may decode the slashes of a path and normalize it, but keeps the query."""
    segment = quote_path_segment(update_id)
    return f"/v1/updates/{segment}" + (f"?update_id={segment}" if "/" in update_id else "")


def _split_evaluation(evaluation: Mapping[str, Any]) -> tuple[str, bytes | None]:
    """Return the upload's header, and the whole evaluation if only its scalars fit in that."""
    encoded = json.dumps(evaluation, separators=(",", ":"))
    if len(encoded) <= _MAX_EVALUATION_HEADER_BYTES:
        return encoded, None
    scalars = {
        name: value
        for name, value in evaluation.items()
        if isinstance(value, str | int | float | None)
    }
    return json.dumps(scalars), encoded.encode()


class Upload:
    """One `submit_update` call."""

    def __init__(
        self,
        update_id: str,
        base_version: int,
        evaluation: Mapping[str, Any],
        file: DeltaFile,
        on_progress: ProgressCallback | None,
    ) -> None:
        self._target = get_update_target(update_id)
        self._base_version = base_version
        self._file = file
        self._on_progress = on_progress
        self._upload_id = secrets.token_hex(16)
        self._confirmed_offsets: dict[str, int] = {}
        header, self._unsent_evaluation = _split_evaluation(evaluation)
        self._headers = {
            "Content-Type": "application/octet-stream",
            "Layerfair-Base-Version": str(base_version),
            "Layerfair-Evaluation": header,
            "Layerfair-Upload-Id": self._upload_id,
        }

    def attempt(self, call: Call) -> dict[str, Any]:
        """Send the bytes that the call's server lacks, and return the receipt."""
        is_first_attempt = not self._confirmed_offsets
        try:
            return self._send(call)
        except RetryableError:
            if is_first_attempt:
                self._file.validate()  # A bad value is reported at once, also during an outage.
            raise

    def _send_evaluation(self, call: Call, content: bytes) -> None:
        """Save the whole evaluation. It precedes the header's, and the first one stands."""
        with suppress(EvaluationWindowClosedError):  # A duplicate update still gets its receipt.
            call.put_evaluation(f"/v1/evaluations/{self._base_version}", content)

    def _send(self, call: Call) -> dict[str, Any]:
        if self._unsent_evaluation:
            self._send_evaluation(call, self._unsent_evaluation)
            self._unsent_evaluation = None
        offset, is_retry = 0, call.url in self._confirmed_offsets
        if is_retry:
            with call.open_response("GET", f"/v1/uploads/{self._upload_id}") as connection:
                offset = connection.read_json("offset")["offset"]
            # Socket buffers accept megabytes that never arrive, so the sent offset can stop
            # growing while the server's still does.
            if offset > self._confirmed_offsets[call.url]:
                call.record_progress()
        self._confirmed_offsets[call.url] = max(offset, self._confirmed_offsets.get(call.url, 0))
        headers = self._headers | {"Content-Length": str(self._file.header.file_size - offset)}
        if offset:
            headers |= build_resumption_headers(self._file.iterate_blocks(), offset)
        body = self._iterate_body(call, offset, is_retry)
        with call.open_response(
            "PUT", self._target, headers, body, _STALL_TIMEOUT_SECONDS
        ) as connection:
            receipt: dict[str, Any] = connection.read_json(*RECEIPT_KEYS)
        return receipt

    def _iterate_body(self, call: Call, offset: int, is_retry: bool) -> Iterator[Buffer]:
        if is_retry:
            call.sleep(_RETRY_BODY_DELAY_SECONDS)
        file_size = self._file.header.file_size
        for block in self._file.iterate_blocks(offset):
            call.check_deadline()
            yield block
            offset += len(block)
            call.record_offset(offset)
            if self._on_progress:
                self._on_progress(TransferProgress("upload", self._base_version, offset, file_size))
