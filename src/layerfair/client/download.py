"""Resumable, verified downloads of versions, releases and candidates."""

import hashlib
import json
import logging
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from email.message import Message
from functools import cached_property
from itertools import compress
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import numpy as np
from numpy.typing import NDArray

from layerfair.client.buffers import copy_weights
from layerfair.client.call import Call
from layerfair.client.connection import Connection
from layerfair.client.errors import (
    ApiError,
    PersistentFailureError,
    ServerFailedError,
    create_proxy_failure,
)
from layerfair.client.held_model import HeldModel
from layerfair.client.high_water_mark import HighWaterMark
from layerfair.client.partial_download import (
    PartialDownload,
    Representation,
    delete_partial_file,
    load_partial_download,
)
from layerfair.client.progress import ModelKind, ProgressCallback, TransferProgress
from layerfair.client.subnormals import preserve_subnormals
from layerfair.protocol.encodings import QUANTIZED_HEADER, decode_flags
from layerfair.protocol.primary_metric import DEFAULT_PRIMARY_METRIC, PRIMARY_METRIC_HEADER
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY
from layerfair.tensors import Weights
from layerfair.tensors.model_file import (
    BUFFERS_METADATA_KEY,
    TIED_METADATA_KEY,
    get_frozen_names,
    view_weights,
)
from layerfair.tensors.step_file import StepFileError, apply_step_files

logger = logging.getLogger("layerfair.client")

# Each block is hashed while it is still in the CPU cache.
_BLOCK_BYTES = 256 * 1024
# Below the 60 s idle timeout that is common in proxies.
_LONG_POLL_SECONDS = 30.0
# The refusals after which a partial download can never be completed.
_DISCARDING_CODES = ("model_superseded", "not_found", "evaluation_window_closed", "invalid_range")


@dataclass(frozen=True, eq=False)
class Model:
    """A published version. Updates are computed against the read-only `published_weights`."""

    version: int
    digest: str
    published_weights: Mapping[str, NDArray[Any]] = field(repr=False)
    frozen_names: frozenset[str] = field(default=frozenset(), repr=False, kw_only=True)
    quantized_names: frozenset[str] = field(default=frozenset(), repr=False, kw_only=True)
    buffer_names: frozenset[str] = field(default=frozenset(), repr=False, kw_only=True)
    """Those that the file lists. It may omit integer tensors and BatchNorm's statistics."""
    tied_groups: Sequence[Sequence[str]] = field(default=(), repr=False, kw_only=True)
    program: str | None = field(default=None, repr=False, kw_only=True)
    """What a stand-in worker runs. A member never does."""
    settings: Mapping[str, Any] = field(default_factory=dict, kw_only=True)
    """The operator's settings for members at the time of the download."""
    primary_metric: str = field(default=DEFAULT_PRIMARY_METRIC, kw_only=True)
    """The score that reports and releases use. `Evaluation.metrics` takes it by this name."""

    @cached_property
    def weights(self) -> Weights:
        """A writable copy, made on first access, which may be trained in place."""
        return copy_weights(self.published_weights)


# By kind: the downloads that one Client's calls left unfinished. They need no writable disk.
PartialDownloads = dict[ModelKind, PartialDownload]


def view_model(
    version: int, digest: str, content: NDArray[np.uint8], flags: Sequence[bool]
) -> Model:
    """`flags` says, in the order of their names, which tensors compact encodings round."""
    content.flags.writeable = False
    weights, header = view_weights(content)
    return Model(
        version,
        digest,
        weights,
        frozen_names=get_frozen_names(header),
        quantized_names=frozenset(compress(sorted(weights), flags)),
        buffer_names=frozenset(json.loads(header.metadata.get(BUFFERS_METADATA_KEY, "[]"))),
        tied_groups=json.loads(header.metadata.get(TIED_METADATA_KEY, "[]")),
        program=header.metadata.get(PROGRAM_METADATA_KEY),
    )


def _create_model(digest: str, headers: Message, content: NDArray[np.uint8]) -> Model:
    flags = decode_flags(headers[QUANTIZED_HEADER]) if headers[QUANTIZED_HEADER] else []
    return replace(
        view_model(int(headers["Layerfair-Version"]), digest, content, flags),
        settings=json.loads(headers.get("Layerfair-Settings", "{}")),
        primary_metric=headers.get(PRIMARY_METRIC_HEADER, DEFAULT_PRIMARY_METRIC),
    )


@dataclass
class Download:
    """One call's download of `path`.

    Steps may start from the held copy of any of `held_kinds`, of which the first is downloaded.
    """

    path: str
    state_directory: Path
    held_kinds: tuple[ModelKind, ...]
    high_water_mark: HighWaterMark | None
    on_progress: ProgressCallback | None
    partial_downloads: PartialDownloads
    after_version: int = -1
    should_wait: bool = False
    _partial: PartialDownload | None = None
    _is_resumption_decided: bool = False
    _is_partial_outdated: bool = False
    _is_held_model_usable: bool = True

    @property
    def kind(self) -> ModelKind:
        return self.held_kinds[0]

    @property
    def _partial_path(self) -> Path:
        return self.state_directory / f"{self.kind}.partial"

    def keep_partial(self) -> None:
        """Leave an unfinished download to the next call."""
        # A complete one would be returned without asking whether it is still current.
        if self._partial and self._partial.remaining_size:
            self.partial_downloads[self.kind] = self._partial

    def receive_model(self, call: Call) -> tuple[int, Model] | None:
        """Return the number and the model, or None if none is newer and `should_wait` is false."""
        if not self._is_resumption_decided:
            self._resume_earlier_download(call)
            self._is_resumption_decided = True
        while True:
            try:
                partial = self._receive_body(call)
            except ApiError as error:
                if error.code in _DISCARDING_CODES:
                    self._discard_partial()
                if error.code != "model_superseded":
                    raise
                continue
            if partial is None:
                if not self.should_wait:
                    return None
                call.record_progress()
                continue
            is_outdated = self._is_partial_outdated
            self._discard_partial()
            if (content := self._build_content(partial)) is None:
                continue
            digest = partial.representation.digest
            held_model = HeldModel(self.state_directory, self.kind)
            if len(partial.content) or held_model.read_digest() != digest:
                held_model.save_content(digest, content)
            model, mark = _create_model(digest, partial.headers, content), self.high_water_mark
            if is_outdated or model.version <= self.after_version:
                continue  # The steps from the held copy follow.
            number = self._get_number(partial.headers)
            # Last, because another user of this kit can receive a newer one during any step.
            if not mark or mark.record_number(number, digest, call.get_lock_timeout()):
                return number, model

    def _get_number(self, headers: Message) -> int:
        return int(headers[f"Layerfair-{self.kind.capitalize()}"])

    def _discard_partial(self) -> None:
        self._partial, self._is_partial_outdated = None, False
        delete_partial_file(self._partial_path)

    def _resume_earlier_download(self, call: Call) -> None:
        """Continue that of an earlier call or process, unless a new one needs fewer bytes."""
        self._partial = partial = (
            self._partial
            or self.partial_downloads.pop(self.kind, None)
            or load_partial_download(self._partial_path)
        )
        if partial is None:
            return
        earlier = partial.representation
        if earlier.path != self.path or (
            partial.has_steps and earlier.base_digest not in self._find_held_models()
        ):
            self._discard_partial()
        elif self.kind == "version":  # Servers refuse to resume an older release or candidate.
            self._is_partial_outdated = True
            with suppress(ApiError, PersistentFailureError):  # Only a GET's refusal has a cause.
                version, steps = self._request_latest(call, [earlier.digest])
                self._is_partial_outdated = steps.digest != earlier.digest
                if version <= self.after_version or (
                    self._is_partial_outdated
                    and partial.remaining_size + steps.size
                    >= self._request_latest(call, earlier.held_digests)[1].size
                ):
                    self._discard_partial()

    def _request_latest(self, call: Call, held_digests: list[str]) -> tuple[int, Representation]:
        """Unlike GET, HEAD does not prevent the member from resuming an older version."""
        target = f"{self.path}?held_digest={','.join(held_digests)}"
        with call.open_response("HEAD", target) as connection:
            headers = self._get_headers(connection)
        return self._get_number(headers), Representation.from_headers(
            self.path, held_digests, headers
        )

    @staticmethod
    def _get_headers(connection: Connection) -> Message:
        if "Layerfair-Version" not in connection.response.headers:
            raise create_proxy_failure(connection.response.status, connection.read_body())
        return connection.response.headers

    def _find_held_models(self) -> dict[str, HeldModel]:
        """Return the held copies by digest. Of equal ones, the first of `held_kinds` is used."""
        models = [HeldModel(self.state_directory, kind) for kind in reversed(self.held_kinds)]
        return {digest: model for model in models if (digest := model.read_digest())}

    def _build_content(self, partial: PartialDownload) -> NDArray[np.uint8] | None:
        """Return the verified model, or None if it has to be downloaded whole."""
        if partial.has_steps:
            return self._apply_steps(partial)
        expected_digest, digest = partial.representation.digest, partial.hasher.hexdigest()
        if digest == expected_digest:
            return partial.content
        subject = f"{self.kind} {self._get_number(partial.headers)}"
        if partial.is_from_file:
            logger.warning("%s is downloaded again: %s was damaged", subject, self._partial_path)
            return None
        raise ServerFailedError(f"{subject}: expected SHA-256 {expected_digest}, received {digest}")

    def _apply_steps(self, partial: PartialDownload) -> NDArray[np.uint8] | None:
        reason, steps = "the held copy has been replaced", partial.representation
        try:
            if held_model := self._find_held_models().get(steps.base_digest or ""):
                content = held_model.read_content()
                with preserve_subnormals():
                    apply_step_files(partial.content.data, content)
                if hashlib.sha256(content.data).hexdigest() == steps.digest:
                    return content
                reason = "the SHA-256 differs"
        except (OSError, StepFileError) as error:
            reason = str(error)
        number = self._get_number(partial.headers)
        logger.info("%s %d is downloaded whole: %s", self.kind, number, reason)
        self._is_held_model_usable = False
        return None

    def _receive_body(self, call: Call) -> PartialDownload | None:
        """Send one request, and return the complete download, or None after status 204."""
        headers, wait = {}, 0.0
        query: dict[str, object] = {}
        if partial := self._partial:
            if not partial.remaining_size:
                return partial
            headers["Range"] = f"bytes={partial.offset}-"
            headers["If-Match"] = partial.representation.entity_tag
            held_digests = partial.representation.held_digests if partial.has_steps else []
        else:
            held_digests = list(self._find_held_models()) if self._is_held_model_usable else []
            if self.after_version >= 0:
                if self.should_wait:
                    wait = min(_LONG_POLL_SECONDS, call.get_remaining_seconds())
                query = {"after_version": self.after_version, "wait": f"{wait:.3f}"}
        if held_digests:
            query["held_digest"] = ",".join(held_digests)
        target = f"{self.path}?{urlencode(query)}".removesuffix("?")
        # Read before the request, whose response may be older than what others record meanwhile.
        mark = self.high_water_mark
        state = mark.state_file.read(call.get_lock_timeout()) if mark else {}
        with call.open_response(
            "GET", target, headers, stall_timeout=wait + 10, is_long_poll=wait > 1
        ) as connection:
            if connection.response.status == 204 and "after_version" in query:
                connection.read_body()
                return None
            response_headers = self._get_headers(connection)
            if connection.response.status != 206 or partial is None:
                body = Representation.from_headers(self.path, held_digests, response_headers)
                if mark:
                    mark.check_number(state, self._get_number(response_headers), body.digest)
                self._partial = partial = PartialDownload(body, self._partial_path)
            # A resumed download may have a later number, since equal weights share an entity tag.
            partial.headers = response_headers
            self._read_content(call, connection, partial)
        return partial

    def _read_content(self, call: Call, connection: Connection, partial: PartialDownload) -> None:
        content, number = partial.content.data, self._get_number(partial.headers)
        with partial.save_progress() as save_if_slow:
            while partial.remaining_size:
                call.check_deadline()
                block = content[partial.offset : partial.offset + _BLOCK_BYTES]
                partial.advance_offset(connection.read_into(block))
                save_if_slow()
                call.record_offset(partial.offset)
                if connection.response.status == 206:  # Also below an earlier download's offset.
                    call.reset_stall_timeout()
                if self.on_progress:
                    self.on_progress(
                        TransferProgress(
                            "download", number, partial.offset, len(content), self.kind
                        )
                    )
