"""Resumable, verified downloads of versions, releases and candidates."""

import hashlib
import json
import logging
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from email.message import Message
from functools import cached_property
from itertools import compress
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import numpy as np
from numpy.typing import NDArray

from layerfair.client.buffers import allocate_buffer, copy_weights
from layerfair.client.call import Call
from layerfair.client.connection import Connection
from layerfair.client.errors import (
    ApiError,
    ServerFailedError,
    create_proxy_failure,
)
from layerfair.client.held_model import HeldModel
from layerfair.client.high_water_mark import HighWaterMark
from layerfair.client.progress import ModelKind, ProgressCallback, TransferProgress
from layerfair.client.subnormals import preserve_subnormals
from layerfair.protocol.encodings import QUANTIZED_HEADER, STEP_MEDIA_TYPE, decode_flags
from layerfair.protocol.primary_metric import DEFAULT_PRIMARY_METRIC, PRIMARY_METRIC_HEADER
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY
from layerfair.tensors import Weights
from layerfair.tensors.model_file import TIED_METADATA_KEY, get_frozen_names, view_weights
from layerfair.tensors.step_file import StepFileError, apply_step_files

logger = logging.getLogger("layerfair.client")

# Each block is hashed while it is still in the CPU cache.
_BLOCK_BYTES = 256 * 1024
# Below the 60 s idle timeout that is common in proxies.
_LONG_POLL_SECONDS = 30.0


@dataclass(frozen=True, eq=False)
class Model:
    """A published version. Updates are computed against the read-only `published_weights`."""

    version: int
    digest: str
    published_weights: Mapping[str, NDArray[Any]] = field(repr=False)
    frozen_names: frozenset[str] = field(default=frozenset(), repr=False, kw_only=True)
    quantized_names: frozenset[str] = field(default=frozenset(), repr=False, kw_only=True)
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


class PartialDownload:
    """The first `offset` bytes of one model or of its steps, and their running SHA-256."""

    def __init__(self, headers: Message, held_digests: list[str]) -> None:
        self.held_digests = held_digests
        self.base_digest = headers["Layerfair-Base-Digest"] or next(iter(held_digests), None)
        self.number = self.version = int(headers["Layerfair-Version"])
        self.digest = headers["Layerfair-Digest"]
        # A proxy that compresses the body marks the tag as weak.
        self.entity_tag = headers.get("ETag", f'"{self.digest}"').removeprefix("W/")
        self.has_steps = headers.get_content_type() == STEP_MEDIA_TYPE
        self.quantized_flags = headers[QUANTIZED_HEADER]
        self.content = allocate_buffer(int(headers["Layerfair-Size"] or headers["Content-Length"]))
        self.offset = 0
        self.hasher = hashlib.sha256()
        self.settings: dict[str, Any] = {}
        self.primary_metric: str = DEFAULT_PRIMARY_METRIC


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
        tied_groups=json.loads(header.metadata.get(TIED_METADATA_KEY, "[]")),
        program=header.metadata.get(PROGRAM_METADATA_KEY),
    )


def _create_model(partial: PartialDownload, content: NDArray[np.uint8]) -> Model:
    flags = decode_flags(partial.quantized_flags) if partial.quantized_flags else []
    model = view_model(partial.version, partial.digest, content, flags)
    return replace(model, settings=partial.settings, primary_metric=partial.primary_metric)


@dataclass
class Download:
    """One call's download of `path`. `partial` survives failed attempts.

    Steps may start from the held copy of any of `held_kinds`, of which the first is downloaded.
    """

    path: str
    state_directory: Path
    held_kinds: tuple[ModelKind, ...]
    high_water_mark: HighWaterMark | None
    on_progress: ProgressCallback | None
    after_version: int | None = None
    should_wait: bool = False
    partial: PartialDownload | None = None
    _is_held_model_usable: bool = True

    @property
    def kind(self) -> ModelKind:
        return self.held_kinds[0]

    def resume_if_latest(self, call: Call, partial: PartialDownload) -> None:
        """Continue an earlier call's download, unless a newer version has been published."""
        with call.open_response("GET", "/v1/status") as connection:
            if connection.read_json("published_version")["published_version"] == partial.version:
                self.partial = partial

    def receive_model(self, call: Call) -> tuple[int, Model] | None:
        """Return the number and the model, or None if none is newer and `should_wait` is false."""
        while True:
            try:
                partial = self._receive_body(call)
            except ApiError as error:
                if error.code != "model_superseded":
                    raise
                self.partial = None
                continue
            if partial is None:
                if not self.should_wait:
                    return None
                call.record_progress()
                continue
            self.partial = None
            if (
                content := self._apply_steps(partial) if partial.has_steps else partial.content
            ) is None:
                continue
            if not partial.has_steps and partial.hasher.hexdigest() != partial.digest:
                raise ServerFailedError(
                    f"{self.kind} {partial.number}: expected SHA-256 {partial.digest}, "
                    f"received {partial.hasher.hexdigest()}"
                )
            held_model = HeldModel(self.state_directory, self.kind)
            if len(partial.content) or held_model.read_digest() != partial.digest:
                held_model.save_content(partial.digest, content)
            model, mark = _create_model(partial, content), self.high_water_mark
            # Last, because another user of this kit can receive a newer one during any step.
            if not mark or mark.record_number(
                partial.number, model.digest, call.get_lock_timeout()
            ):
                return partial.number, model

    def _find_held_models(self) -> dict[str, HeldModel]:
        """Return the held copies by digest. Of equal ones, the first of `held_kinds` is used."""
        models = [HeldModel(self.state_directory, kind) for kind in reversed(self.held_kinds)]
        return {digest: model for model in models if (digest := model.read_digest())}

    def _apply_steps(self, partial: PartialDownload) -> NDArray[np.uint8] | None:
        """Return the verified model, or None if it has to be downloaded whole."""
        reason = "the held copy has been replaced"
        try:
            if held_model := self._find_held_models().get(partial.base_digest or ""):
                content = held_model.read_content()
                with preserve_subnormals():
                    apply_step_files(partial.content.data, content)
                if hashlib.sha256(content.data).hexdigest() == partial.digest:
                    return content
                reason = "the SHA-256 differs"
        except (OSError, StepFileError) as error:
            reason = str(error)
        logger.info("%s %d is downloaded whole: %s", self.kind, partial.number, reason)
        self._is_held_model_usable = False
        return None

    def _receive_body(self, call: Call) -> PartialDownload | None:
        """Send one request, and return the complete download, or None after status 204."""
        headers, wait = {}, 0.0
        query: dict[str, object] = {}
        if self.partial:
            if self.partial.offset == len(self.partial.content):
                return self.partial
            headers["Range"] = f"bytes={self.partial.offset}-"
            headers["If-Match"] = self.partial.entity_tag
            held_digests = self.partial.held_digests if self.partial.has_steps else []
        else:
            held_digests = list(self._find_held_models()) if self._is_held_model_usable else []
            if self.after_version is not None:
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
            response = connection.response
            if response.status == 204 and "after_version" in query:
                connection.read_body()
                return None
            if "Layerfair-Version" not in response.headers:
                raise create_proxy_failure(response.status, connection.read_body())
            number = int(response.headers[f"Layerfair-{self.kind.capitalize()}"])
            if response.status != 206 or self.partial is None:
                partial = PartialDownload(response.headers, held_digests)
                if self.high_water_mark:
                    self.high_water_mark.check_number(state, number, partial.digest)
                self.partial = partial
            # A resumed download may have a later number, since equal weights share an entity tag.
            self.partial.version = int(response.headers["Layerfair-Version"])
            self.partial.number = number
            self.partial.settings = json.loads(response.headers.get("Layerfair-Settings", "{}"))
            self.partial.primary_metric = response.headers.get(
                PRIMARY_METRIC_HEADER, DEFAULT_PRIMARY_METRIC
            )
            self._read_content(call, connection, self.partial)
        return self.partial

    def _read_content(self, call: Call, connection: Connection, partial: PartialDownload) -> None:
        content = partial.content.data
        while partial.offset < len(content):
            call.check_deadline()
            block = content[partial.offset : partial.offset + _BLOCK_BYTES]
            count = connection.read_into(block)
            if not partial.has_steps:
                partial.hasher.update(block[:count])
            partial.offset += count
            call.record_offset(partial.offset)
            if connection.response.status == 206:  # Also below the offset of an earlier download.
                call.reset_stall_timeout()
            if self.on_progress:
                self.on_progress(
                    TransferProgress(
                        "download", partial.number, partial.offset, len(content), self.kind
                    )
                )
