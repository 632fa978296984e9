"""The calls that a member makes."""

import math
import operator
import secrets
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import asdict
from os import PathLike
from typing import Any, Literal, Self, get_args

from numpy.typing import NDArray

from layerfair.client.call import Call
from layerfair.client.delta_file import DeltaFile, UploadDtype, create_delta_file
from layerfair.client.download import Download, Model, PartialDownloads
from layerfair.client.errors import (
    ApiError,
    AuthenticationError,
    RequestTimeoutError,
    UnauthorizedUpdateError,
    UpdateIdConflictError,
    UpdateRefusedError,
)
from layerfair.client.high_water_mark import HighWaterMark
from layerfair.client.progress import ProgressCallback, TransferProgress
from layerfair.client.releases import Candidate, Release, ReleaseDownloads
from layerfair.client.transfer_totals import add_transfer
from layerfair.client.transport import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    Result,
    Transport,
    quote_path_segment,
)
from layerfair.client.upload import RECEIPT_KEYS, Upload, get_update_target
from layerfair.errors import InvalidUpdateError, LayerfairError
from layerfair.protocol.encodings import DEFAULT_UPLOAD_ENCODING, ENCODING_METADATA_KEY
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.protocol.models import DEFAULT_MODEL, MODELS_PATH
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.update_direction import UpdateDirection, parse_update_direction
from layerfair.protocol.update_ids import UPDATE_ID_RULE, is_valid_update_id
from layerfair.tensors.gradients import Delta
from layerfair.tensors.reference_file import (
    OutputKind,
    Reference,
    build_reference,
    encode_reference,
    name_rows,
)

_URL_REFRESH_SECONDS = 600.0
_URL_REFRESH_AFTER_FAILURE_SECONDS = 10.0


def _parse_receipt(document: Mapping[str, Any]) -> Receipt:
    return Receipt(
        document["update_id"], document["state"], document["round_number"], document["reason"]
    )


def _encode_evaluation(model: Model, evaluation: Evaluation) -> dict[str, Any]:
    if not isinstance(model, Model):
        raise InvalidUpdateError(
            f"model must be the result of fetch_model(), received {type(model).__name__}"
        )
    return encode_evaluation_fields(model.digest, evaluation)


def encode_evaluation_fields(digest: str, evaluation: Evaluation) -> dict[str, Any]:
    fields = asdict(validate_evaluation(evaluation))
    # A null loss reports a failed evaluation. Fields at their defaults are omitted.
    return {"digest": digest, "loss": None} | {
        name: value for name, value in fields.items() if value is not None and value is not False
    }


@contextmanager
def _translate_refusals(is_unresolved: bool = False) -> Iterator[None]:
    """Raise InvalidUpdateError for the refusals that are not specific to updates.

    After an attempt or a call with an unknown outcome, they do not prove that nothing was saved.
    """
    try:
        yield
    except ApiError as error:
        if (is_unresolved or error.follows_unanswered_write) and error.code != "body_too_large":
            raise
        if isinstance(error, AuthenticationError):
            raise UnauthorizedUpdateError(str(error), error.status, error.code) from None
        if type(error) is not ApiError:
            raise
        raise UpdateRefusedError(str(error), error.status, error.code) from None


class Client:
    """A member's thread-safe connection to the servers listed in its kit.

    Every call retries across servers. Its `timeout` limits the total duration, transfers
    included, and raises TimeoutError. With `timeout=None`, a call fails only after
    `retry_timeout` seconds of failed attempts without progress.
    """

    def __init__(
        self,
        kit_directory: str | PathLike[str],
        *,
        model_name: str = DEFAULT_MODEL,
        on_progress: ProgressCallback | None = None,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        state_directory: str | PathLike[str] | None = None,
        # "float32" sends exact values in 7.5 times the bytes, for no measured gain in accuracy.
        # Use it to replay rounds from unrounded updates. See journal/compact-encodings.md.
        upload_dtype: UploadDtype = DEFAULT_UPLOAD_ENCODING,
    ) -> None:
        if upload_dtype not in get_args(UploadDtype):
            raise ValueError(
                f"upload_dtype must be one of {get_args(UploadDtype)}, received {upload_dtype!r}"
            )
        self.upload_dtype = upload_dtype
        self.transport = Transport(
            kit_directory,
            retry_timeout=retry_timeout,
            state_directory=state_directory,
            model_name=model_name,
        )
        self.member_id = self.transport.kit.member_id
        self.on_progress = on_progress
        self._partial_downloads: PartialDownloads = {}
        self._unresolved_update_ids: set[str] = set()
        self._urls_refreshed_at = time.monotonic()

    def list_models(self, timeout: float | None = None) -> list[dict[str, Any]]:
        """Return the name and state of each model for which this member is eligible."""
        return list(self.transport.request_json("GET", MODELS_PATH, timeout=timeout)["models"])

    def fetch_model(self, after_version: int | None = None, timeout: float | None = None) -> Model:
        """Download the latest published version, after waiting for one above `after_version`.

        With `timeout=None` that wait is unlimited. `timeout=0` waits neither for a version nor
        for a server's recovery, and does not limit the download. An unfinished download is resumed
        by the next call, also in another process.
        """
        if after_version is not None:
            after_version = operator.index(after_version)
            after_version = None if after_version < 0 else after_version
        download = Download(
            "/v1/model",
            self.transport.state_directory,
            ("version",),
            HighWaterMark(self.transport.state_file, "version"),
            self._report_progress,
            self._partial_downloads,
            -1 if after_version is None else after_version,
            should_wait=timeout != 0,
        )
        description = "fetch_model" + ("()" if after_version is None else f"({after_version=})")
        is_waiting = after_version is not None and timeout is None
        try:
            received = self._execute_download(
                description, download.receive_model, timeout, is_waiting
            )
        finally:
            download.keep_partial()
        if received is None:
            raise RequestTimeoutError(f"no version after {after_version} is published")
        self._refresh_urls_if_due()
        return received[1]

    def submit_evaluation(
        self, model: Model, evaluation: Evaluation, timeout: float | None = None
    ) -> None:
        """Report how `model` performs on held-out rows. The first report of a version stands."""
        body = _encode_evaluation(model, evaluation)
        with _translate_refusals():
            path = f"/v1/evaluations/{model.version}"
            self.transport.put_evaluation(path, body, timeout)

    def submit_update(
        self,
        model: Model,
        trained_weights: Mapping[str, Any],
        evaluation: Evaluation,
        update_id: str | None = None,
        timeout: float | None = None,
    ) -> Receipt:
        """Send `trained_weights` minus the published weights, and return once it is saved.

        `evaluation` is that of `model`, before training. After TimeoutError the outcome is
        unknown: repeat the call with the error's `update_id`.
        """
        _encode_evaluation(model, evaluation)  # Reports a bad argument before the costlier work.
        if update_id is None:
            update_id = uuid.uuid4().hex
        elif not is_valid_update_id(update_id):
            raise InvalidUpdateError(
                f"update_id must be {UPDATE_ID_RULE}, received {update_id!r:.200}"
            )
        file = create_delta_file(model, trained_weights, self.upload_dtype)
        started_at = time.monotonic()
        try:
            return self.submit_file(model, file, evaluation, update_id, timeout)
        except UpdateIdConflictError:
            if ENCODING_METADATA_KEY not in file.header.metadata:
                raise
        # The call may repeat one of layerfair 0.1.0, which sent the same weights as float32.
        file = create_delta_file(model, trained_weights, "float32")
        if timeout:
            timeout = max(math.ulp(0), started_at + timeout - time.monotonic())
        return self.submit_file(model, file, evaluation, update_id, timeout)

    def submit_delta(
        self,
        model: Model,
        delta: Mapping[str, Any],
        evaluation: Evaluation,
        update_id: str | None = None,
        timeout: float | None = None,
        *,
        update_direction: UpdateDirection | None = None,
    ) -> Receipt:
        """Like `submit_update`, for a `delta` that is sent as it is, such as `record_update`'s.

        Reports show `update_direction`. It defaults to that of a recorded delta, else "weights".
        """
        if not isinstance(delta, Mapping):
            raise InvalidUpdateError(
                f"delta must map names to arrays, received {type(delta).__name__}"
            )
        delta = delta if isinstance(delta, Delta) else Delta(delta)
        if update_direction is not None:
            delta = Delta(delta, parse_update_direction(update_direction), delta.local_names)
        return self.submit_update(model, delta, evaluation, update_id, timeout)

    def submit_file(
        self,
        model: Model,
        file: DeltaFile,
        evaluation: Evaluation,
        update_id: str,
        timeout: float | None = None,
    ) -> Receipt:
        """Like `submit_update`, for an update that is already encoded."""
        encoded_evaluation = _encode_evaluation(model, evaluation)
        directory = self.transport.state_directory
        upload = Upload(
            update_id, model.version, encoded_evaluation, file, directory, self._report_progress
        )
        try:
            with _translate_refusals(update_id in self._unresolved_update_ids):
                description = f"submit_update({update_id=})"
                receipt = self.transport.execute(description, upload.attempt, timeout)
        except (RequestTimeoutError, ApiError) as error:
            error.update_id = update_id
            if not isinstance(error, InvalidUpdateError):
                self._unresolved_update_ids.add(update_id)
            raise
        self._unresolved_update_ids.discard(update_id)
        return _parse_receipt(receipt)

    def fetch_release(self, timeout: float | None = None) -> Release | None:
        """Download the current release, which is the model to deploy. None before the first."""
        # These bytes are not added to the totals, which limit only the downloads for comparisons.
        attempt = self._create_release_downloads(self.on_progress).receive_release
        return self._execute_download("fetch_release()", attempt, timeout)

    def fetch_candidate(self, timeout: float | None = None) -> Candidate | None:
        """Download the candidate that awaits this member's evaluation, if any, and its release.

        Also returns None while catching up would add over 20% to this member's transferred bytes.
        """
        attempt = self._create_release_downloads(self._report_progress).receive_candidate
        return self._execute_download("fetch_candidate()", attempt, timeout)

    def submit_candidate_evaluation(
        self,
        candidate: Candidate,
        evaluation: Evaluation,
        release_evaluation: Evaluation | None,
        timeout: float | None = None,
    ) -> None:
        """Report how `candidate` and `candidate.release` perform today, on the same rows.

        Only the first counts. Raises EvaluationWindowClosedError if the candidate is decided.
        """
        if not isinstance(candidate, Candidate):
            raise InvalidUpdateError(
                "candidate must be the result of fetch_candidate(), "
                f"received {type(candidate).__name__}"
            )
        if (candidate.release is None) != (release_evaluation is None):
            raise InvalidUpdateError(
                "release_evaluation must be None if and only if candidate.release is None, "
                f"received {release_evaluation!r:.80} for {candidate.release}"
            )
        body = {"candidate": encode_evaluation_fields(candidate.digest, evaluation)}
        if candidate.release is not None and release_evaluation is not None:
            body["release"] = encode_evaluation_fields(candidate.release.digest, release_evaluation)
        with _translate_refusals():
            path = f"/v1/candidates/{candidate.number}/evaluation"
            self.transport.put_evaluation(path, body, timeout)

    def submit_reference(
        self,
        rows: NDArray[Any] | Sequence[NDArray[Any]],
        output_kind: OutputKind = "logits",
        timeout: float | None = None,
    ) -> bool:
        """Send what a stand-in needs during this member's absences. See docs/stand-ins.md.

        `rows` are training inputs without labels: an array, or one for each input of the model.
        Returns False, and sends nothing, if no reference can represent the rows.
        """
        reference = build_reference(name_rows(rows), output_kind)
        if reference is not None:
            self.upload_reference(reference, timeout)
        return reference is not None

    def upload_reference(self, reference: Reference, timeout: float | None = None) -> None:
        """Like `submit_reference`, for a reference that is already built."""
        content = encode_reference(reference)
        self.transport.send_change("PUT", "/v1/reference", content, timeout=timeout)

    def delete_reference(self, timeout: float | None = None) -> None:
        """Delete this member's reference from the servers. Backups keep their copies."""
        self.transport.send_change("DELETE", "/v1/reference", timeout=timeout)

    def get_release_report(
        self, number: int | Literal["latest"] = "latest", timeout: float | None = None
    ) -> dict[str, Any] | None:
        """Return the members' scores of a release, or None if there is no such release."""
        path = f"/v1/releases/{quote_path_segment(str(number))}"
        return self._get_optional(path, ["digest"], timeout)

    def get_candidate_report(
        self, number: int | Literal["latest"] = "latest", timeout: float | None = None
    ) -> dict[str, Any] | None:
        """Return why a recent candidate won or lost, or None until it is decided."""
        path = f"/v1/candidates/{quote_path_segment(str(number))}"
        return self._get_optional(path, ["outcome"], timeout)

    def get_receipt(self, update_id: str, timeout: float | None = None) -> Receipt | None:
        """Return the update's current receipt, or None if it was never admitted."""
        if isinstance(update_id, str) and not is_valid_update_id(update_id):
            return None
        document = self._get_optional(get_update_target(update_id), RECEIPT_KEYS, timeout)
        return None if document is None else _parse_receipt(document)

    def get_report(
        self,
        round_number: int | Literal["latest"] = "latest",
        timeout: float | None = None,
        *,
        revision: int | None = None,
    ) -> dict[str, Any] | None:
        """Return the round's report, or None until the round is committed."""
        path = f"/v1/reports/{quote_path_segment(str(round_number))}"
        return self._get_optional(path, ["round_number"], timeout, {"revision": revision})

    def get_status(self, timeout: float | None = None) -> dict[str, Any]:
        """Return the published version, the open round and the state of the servers."""
        return self.transport.get_status(timeout)

    def _execute_download(
        self,
        description: str,
        attempt: Callable[[Call], Result],
        timeout: float | None,
        is_waiting: bool = False,
    ) -> Result:
        retry_timeout = 0 if timeout == 0 else math.inf if is_waiting else None
        return self.transport.execute(description, attempt, timeout or None, retry_timeout)

    def _report_progress(self, progress: TransferProgress) -> None:
        if progress.transferred_bytes == progress.total_bytes:
            add_transfer(self.transport.state_directory, progress)
        if self.on_progress:
            self.on_progress(progress)

    def _create_release_downloads(self, on_progress: ProgressCallback | None) -> ReleaseDownloads:
        self._refresh_urls_if_due()
        directory = self.transport.state_directory
        return ReleaseDownloads(directory, on_progress, self._partial_downloads)

    def _get_optional(
        self,
        path: str,
        required_keys: Sequence[str],
        timeout: float | None,
        query: Mapping[str, Any] | None = None,
    ) -> dict[str, Any] | None:
        try:
            document: dict[str, Any] = self.transport.request_json(
                "GET", path, query=query, timeout=timeout, required_keys=required_keys
            )
        except ApiError as error:
            if error.code in ("update_not_found", "report_not_found"):
                return None
            raise
        return document

    def _refresh_urls_if_due(self) -> None:
        """Learn of added and replaced servers, on a thread so that no call is delayed.

        A random server is asked, because the preferred one could conceal its own replacement.
        """

        def refresh_urls() -> None:
            with suppress(LayerfairError):
                url = secrets.choice(self.transport.pool.urls)
                self.transport.get_status(_URL_REFRESH_AFTER_FAILURE_SECONDS, url)

        has_failed = self.transport.failure_count > 0
        interval = _URL_REFRESH_AFTER_FAILURE_SECONDS if has_failed else _URL_REFRESH_SECONDS
        if time.monotonic() - self._urls_refreshed_at > interval:
            self._urls_refreshed_at, self.transport.failure_count = time.monotonic(), 0
            threading.Thread(target=refresh_urls, daemon=True).start()

    def close(self) -> None:
        self.transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
