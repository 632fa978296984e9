"""Resumable uploads of updates."""

import json
import secrets
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

from layerfair.client import partial_download, upload_record
from layerfair.client.call import Call, DeadlineExceededError
from layerfair.client.connection import Buffer
from layerfair.client.delta_file import DeltaFile
from layerfair.client.errors import EvaluationWindowClosedError, RetryableError
from layerfair.client.progress import ProgressCallback, TransferProgress
from layerfair.client.receipt_monitor import ReceiptMonitor
from layerfair.client.transport import quote_path_segment
from layerfair.protocol.uploads import build_resumption_headers

RECEIPT_KEYS = ("update_id", "state", "round_number", "reason")
# A busy server stops reading an upload until older ones have finished.
_STALL_TIMEOUT_SECONDS = 120.0
_POLL_TIMEOUT_SECONDS = 10.0
# A server extends the offset at least twice a second while bytes arrive.
_DRAIN_POLL_SECONDS = 1.0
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
        state_directory: Path,
        on_progress: ProgressCallback | None,
    ) -> None:
        self._update_id = update_id
        self._target = get_update_target(update_id)
        self._base_version = base_version
        self._file = file
        self._on_progress = on_progress
        self._upload_id = secrets.token_hex(16)
        self._confirmed_offsets: dict[str, int] = {}
        self._record_path = state_directory / upload_record.FILE_NAME
        self._recorded_at = time.monotonic()
        header, self._unsent_evaluation = _split_evaluation(evaluation)
        self._headers = {
            "Content-Type": "application/octet-stream",
            "Layerfair-Base-Version": str(base_version),
            "Layerfair-Evaluation": header,
        }

    def attempt(self, call: Call) -> dict[str, Any]:
        """Send the bytes that the call's server lacks, and return the receipt."""
        is_first_attempt = not self._confirmed_offsets
        try:
            if is_first_attempt:
                self._resume_earlier_upload(call)
            receipt = self._send(call)
        except DeadlineExceededError:
            self._record_progress(call)
            raise
        except RetryableError:
            if is_first_attempt:
                self._file.validate()  # A bad value is reported at once, also during an outage.
            self._record_progress(call)
            raise
        upload_record.delete_record(self._record_path, self._update_id)
        return receipt

    @cached_property
    def _request_digest(self) -> str:
        return upload_record.compute_request_digest(self._headers, self._file.iterate_blocks())

    def _resume_earlier_upload(self, call: Call) -> None:
        """Continue on the server to which an earlier call or process sent the same request."""
        record = upload_record.read_record(self._record_path)
        if (
            record
            and record.update_id == self._update_id
            and record.request_digest == self._request_digest
            and call.resume_upload(record.url, record.offset, record.sending_seconds)
        ):
            self._upload_id, self._confirmed_offsets[record.url] = record.upload_id, 0
            self._wait_for_buffered_bytes(call)

    def _wait_for_buffered_bytes(self, call: Call) -> None:
        """The kernel still sends what a process wrote before it ended, for seconds at 1 Mbit/s."""
        previous_offset = 0
        while call.get_remaining_seconds() > _POLL_TIMEOUT_SECONDS:
            offset = self._request_state(call)["offset"]
            if not previous_offset < offset < self._file.header.file_size:
                return
            previous_offset = offset
            call.sleep(_DRAIN_POLL_SECONDS)

    def _record_progress(self, call: Call) -> None:
        self._recorded_at = time.monotonic()
        if offset := call.get_offset():
            seconds = call.sending_seconds.get(call.url, 0)
            record = upload_record.UploadRecord(
                self._update_id, self._request_digest, self._upload_id, call.url, offset, seconds
            )
            upload_record.write_record(self._record_path, record)

    def _request_state(self, call: Call) -> dict[str, Any]:
        """Return the server's `offset`, and the `receipt` if it has finished this upload."""
        with call.open_response("GET", f"/v1/uploads/{self._upload_id}") as connection:
            state: dict[str, Any] = connection.read_json("offset")
        if state.get("receipt", {}).get("update_id") != self._update_id:
            state.pop("receipt", None)
        return state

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
            if "receipt" in (state := self._request_state(call)):
                return dict(state["receipt"])
            offset = state["offset"]
            # Socket buffers accept megabytes that never arrive, so the sent offset can stop
            # growing while the server's still does.
            if offset > self._confirmed_offsets[call.url]:
                call.record_progress()
        self._confirmed_offsets[call.url] = max(offset, self._confirmed_offsets.get(call.url, 0))
        file_size, url = self._file.header.file_size, call.url
        headers = self._headers | {
            "Layerfair-Upload-Id": self._upload_id,
            "Content-Length": str(file_size - offset),
        }
        if offset:
            headers |= build_resumption_headers(self._file.iterate_blocks(), offset)
        body = self._iterate_body(call, offset, is_retry)
        monitor = ReceiptMonitor(
            lambda: self._request_state(call.create_parallel_call(url, _POLL_TIMEOUT_SECONDS)),
            file_size,
        )
        with call.open_response(
            "PUT",
            self._target,
            headers,
            body,
            _STALL_TIMEOUT_SECONDS,
            on_response_stall=monitor.check_connection,
        ) as connection:
            receipt: dict[str, Any] = connection.read_json(*RECEIPT_KEYS)
        return receipt

    def _iterate_body(self, call: Call, offset: int, is_retry: bool) -> Iterator[Buffer]:
        if is_retry:
            call.sleep(_RETRY_BODY_DELAY_SECONDS)
        file_size, sent_at = self._file.header.file_size, time.monotonic()
        for block in self._file.iterate_blocks(offset):
            call.check_deadline()
            yield block
            offset += len(block)
            call.record_offset(offset)
            call.sending_seconds[call.url] += (now := time.monotonic()) - sent_at
            sent_at = now
            if now - self._recorded_at >= partial_download.SAVE_DELAY_SECONDS:
                self._record_progress(call)
            if self._on_progress:
                self._on_progress(TransferProgress("upload", self._base_version, offset, file_size))
