"""Releases and candidates, as a member receives them. Neither can be the base of an update."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, get_args

from numpy.typing import NDArray

from layerfair.client.buffers import copy_weights
from layerfair.client.call import Call
from layerfair.client.download import Download, Model, PartialDownloads
from layerfair.client.errors import ApiError
from layerfair.client.held_model import HeldModel
from layerfair.client.high_water_mark import HighWaterMark
from layerfair.client.progress import ModelKind, ProgressCallback
from layerfair.client.state import StateFile
from layerfair.client.transfer_totals import read_totals
from layerfair.protocol.encodings import BASE_DIGEST_HEADER
from layerfair.protocol.release_headers import CandidateNotice, parse_candidate_notice
from layerfair.tensors import Weights

logger = logging.getLogger("layerfair.client")

# What releases may add to a member's bytes, with this `release_interval` or a longer one. A shorter
# one raises the share in proportion. See journal/serving-releases.md.
_MAX_ADDED_SHARE, _REFERENCE_INTERVAL = 0.2, 10
_NEGLIGIBLE_BYTES = 1 << 19
# No version is this high, so the response has only headers, and costs less than the status. Those
# of the version's download are too early: a candidate is built after its version is published.
_NOTICE_TARGET = f"/v1/model?after_version={10**12 - 1}"


@dataclass(frozen=True, eq=False)
class NumberedWeights:
    number: int
    digest: str
    version: int
    """The newest version that the weights include."""
    published_weights: Mapping[str, NDArray[Any]] = field(repr=False)
    program: str | None = field(default=None, repr=False, kw_only=True)
    """As in `Model`, for a release."""

    @cached_property
    def weights(self) -> Weights:
        """A writable copy of the read-only `published_weights`, made on first access."""
        return copy_weights(self.published_weights)


@dataclass(frozen=True, eq=False)
class Release(NumberedWeights):
    """The model that members deploy."""


@dataclass(frozen=True, eq=False)
class Candidate(NumberedWeights):
    """A proposed release."""

    release: Release | None
    """The release to compare it with, or None if there is none with the same tensors."""


def _request_size(call: Call, path: str, held_digests: list[str]) -> tuple[int, str | None]:
    """Return the size of a download, and the digest to which its steps apply, if it has steps."""
    # Unlike the response to HEAD, this one has a body that identifies a refusal.
    target = f"{path}?held_digest={','.join(held_digests)}"
    with call.open_response("GET", target, {"Range": "bytes=0-0", "If-Match": "*"}) as connection:
        if connection.response.status == 206:  # A proxy may ignore the range.
            connection.read_body()
        headers = connection.response.headers
    return int(headers["Layerfair-Size"]), headers[BASE_DIGEST_HEADER]


@dataclass(frozen=True)
class ReleaseDownloads:
    """The attempts of `fetch_release` and `fetch_candidate`, which resume `partial_downloads`."""

    state_directory: Path
    on_progress: ProgressCallback | None
    partial_downloads: PartialDownloads

    def receive_release(self, call: Call) -> Release | None:
        mark = HighWaterMark(StateFile(self.state_directory, "release.json"), "release")
        received = self._receive_model(call, "/v1/release", ("release", "candidate"), mark)
        if received is None:
            return None
        number, model = received
        return Release(
            number, model.digest, model.version, model.published_weights, program=model.program
        )

    def receive_candidate(self, call: Call) -> Candidate | None:
        with call.open_response("GET", _NOTICE_TARGET) as connection:
            connection.read_no_content()
            notice = parse_candidate_notice(connection.response.headers.get)
        if notice is None:
            return None
        path = f"/v1/candidates/{notice.number}/model"
        if self._should_skip_candidate(call, path, notice):
            logger.info("skipping candidate %d, to limit this member's downloads", notice.number)
            return None
        # The release comes first, because the candidate is one step from it.
        release = self.receive_release(call) if notice.release_digest else None
        if notice.release_digest != (release and release.digest):
            return None  # A new release has closed the candidate.
        if (received := self._receive_model(call, path, ("candidate", "release"), None)) is None:
            return None
        number, model = received
        return Candidate(number, model.digest, model.version, model.published_weights, release)

    def _should_skip_candidate(self, call: Call, path: str, notice: CandidateNotice) -> bool:
        """Apply `_MAX_ADDED_SHARE`, except to a first comparison and to one that costs one step."""
        totals, release_digest = read_totals(self.state_directory), notice.release_digest
        if not totals.release_bytes or not release_digest:
            return False
        models = (HeldModel(self.state_directory, kind) for kind in get_args(ModelKind))
        held_digests = [digest for model in models if (digest := model.read_digest())]
        size, base_digest = 0, None
        try:
            if notice.digest not in (base_digests := [release_digest, *held_digests]):
                size, base_digest = _request_size(call, path, base_digests)
            if release_digest not in held_digests:
                size += _request_size(call, "/v1/release", held_digests)[0]
            elif base_digest == release_digest:
                return False
        except ApiError:
            return False  # The download handles the same refusal.
        share = (totals.release_bytes + size) / max(1, totals.training_bytes)
        if size <= _NEGLIGIBLE_BYTES or share <= _MAX_ADDED_SHARE:
            return False
        with call.open_response("GET", "/v1/status") as connection:
            status = connection.read_json("releases", "settings")
        # If all members attend rarely, no candidate could be decided within the limit.
        is_needed = (status["releases"]["last_candidate"] or {}).get("outcome") == "undecided"
        interval: int = status["settings"]["release_interval"]
        return not is_needed and share * interval > _MAX_ADDED_SHARE * _REFERENCE_INTERVAL

    def _receive_model(
        self, call: Call, path: str, kinds: tuple[ModelKind, ...], mark: HighWaterMark | None
    ) -> tuple[int, Model] | None:
        download = Download(
            path,
            self.state_directory,
            (*kinds, "version"),
            mark,
            self.on_progress,
            self.partial_downloads,
        )
        try:
            return download.receive_model(call)
        except ApiError as error:
            if error.code in ("not_found", "evaluation_window_closed"):
                return None
            raise
        finally:
            download.keep_partial()
