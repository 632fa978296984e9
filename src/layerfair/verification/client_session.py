"""A member's calls through `Client`, recorded with the statuses of the equivalent requests."""

from collections.abc import Callable
from dataclasses import asdict

from layerfair.client import Candidate, Client, Model, Release
from layerfair.client.errors import ApiError
from layerfair.errors import InvalidUpdateError, LayerfairError
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.kit import Kit, derive_directory_name
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.release_headers import CandidateNotice
from layerfair.verification.content import Update
from layerfair.verification.history import (
    UNKNOWN_OUTCOME,
    Document,
    Event,
    HistoryWriter,
    ReceivedModel,
    ReleaseKind,
)

_TIMEOUT_SECONDS = 10.0
_LONG_POLL_SECONDS = 0.5


class ClientSession:
    def __init__(self, kit: Kit, writer: HistoryWriter, model_name: str = DEFAULT_MODEL) -> None:
        self.member_id = str(kit.member_id)
        self._writer = writer
        state_directory = writer.directory / "clients" / derive_directory_name(self.member_id)
        self._client = Client(kit.directory, state_directory=state_directory, model_name=model_name)
        self._candidates: dict[CandidateNotice, Candidate] = {}

    def fetch_model(self, after_version: int | None = None) -> ReceivedModel | None:
        received: ReceivedModel | None = None

        def call() -> Document:
            nonlocal received
            timeout = _TIMEOUT_SECONDS if after_version is None else _LONG_POLL_SECONDS
            model = self._client.fetch_model(after_version, timeout)
            received = convert_model(model)
            return {"version": model.version, "digest": model.digest}

        self._record("model", {"after_version": after_version}, call)
        if received:
            self._writer.write_model(received)
        return received

    def submit_update(self, update: Update) -> Event:
        model, evaluation = _convert_arguments(update.base, update.evaluation)
        trained = update.create_trained_weights()
        self._client.upload_dtype = update.encoding

        def call() -> Document:
            submit = self._client.submit_update
            return asdict(submit(model, trained, evaluation, update.update_id, _TIMEOUT_SECONDS))

        return self._record("update", update.describe(), call)

    def submit_evaluation(self, model: ReceivedModel, evaluation: Document) -> Event:
        def call() -> Document:
            self._client.submit_evaluation(*_convert_arguments(model, evaluation), _TIMEOUT_SECONDS)
            return {}

        request = {"version": model.version, "evaluation": evaluation}
        return self._record("evaluation", request, call, success_status=204)

    def get_receipt(self, update_id: str) -> Event:
        def call() -> Document | None:
            receipt = self._client.get_receipt(update_id, _TIMEOUT_SECONDS)
            return asdict(receipt) if receipt else None

        return self._record("receipt", {"update_id": update_id}, call)

    def get_report(
        self, round_number: int | None, revision: int | None = None, kind: str = "report"
    ) -> Event:
        def call() -> Document | None:
            get_report = self._client.get_report
            return get_report(round_number or "latest", _TIMEOUT_SECONDS, revision=revision)

        return self._record(kind, {"round_number": round_number, "revision": revision}, call)

    def fetch_release(self) -> Event:
        return self._record(
            "release", {}, lambda: _describe_weights(self._client.fetch_release(_TIMEOUT_SECONDS))
        )

    def fetch_candidate(self) -> CandidateNotice | None:
        notice: CandidateNotice | None = None

        def call() -> Document | None:
            nonlocal notice
            if candidate := self._client.fetch_candidate(_TIMEOUT_SECONDS):
                release = candidate.release
                fields = (release.number, release.digest) if release else (None, None)
                notice = CandidateNotice(candidate.number, candidate.digest, *fields)
                self._candidates = {notice: candidate}
            return _describe_weights(candidate)

        self._record("candidate", {}, call)
        return notice

    def submit_pair(self, notice: CandidateNotice, pair: Document) -> Event:
        """`notice` is that of the last candidate that was fetched."""
        values = {name: _convert_evaluation(evaluation) for name, evaluation in pair.items()}

        def call() -> Document:
            self._client.submit_candidate_evaluation(
                self._candidates[notice],
                values["candidate"],
                values.get("release"),
                _TIMEOUT_SECONDS,
            )
            return {}

        request = {"notice": vars(notice), "pair": pair}
        return self._record("pair", request, call, success_status=204)

    def get_release_report(self, kind: ReleaseKind, number: int | None, prefix: str = "") -> Event:
        client = self._client
        get_report = client.get_release_report if kind == "release" else client.get_candidate_report
        return self._record(
            f"{prefix}{kind}_report",
            {"number": number},
            lambda: get_report(number or "latest", _TIMEOUT_SECONDS),
        )

    def get_status(self) -> Event:
        return self._record("status", {}, lambda: self._client.get_status(_TIMEOUT_SECONDS))

    def close(self) -> None:
        self._client.close()

    def _record(
        self,
        kind: str,
        request: Document,
        call: Callable[[], Document | None],
        success_status: int = 200,
    ) -> Event:
        start, code = self._writer.get_time(), ""
        try:
            response = call()
            status = 404 if response is None else success_status
        except LayerfairError as error:
            response, (status, code) = {"detail": str(error)}, classify_error(error)
        end = self._writer.get_time()
        event = Event(kind, self.member_id, None, start, end, request, status, code, response or {})
        return self._writer.write_event(event)


def classify_error(error: LayerfairError) -> tuple[int, str]:
    """Return the `status` and the `code` of the event of a call that raised `error`."""
    if isinstance(error, ApiError):
        return error.status, error.code
    if isinstance(error, InvalidUpdateError):
        return 422, "invalid_update"
    return UNKNOWN_OUTCOME, type(error).__name__


def convert_model(model: Model) -> ReceivedModel:
    weights, names = dict(model.published_weights), (model.frozen_names, model.quantized_names)
    return ReceivedModel(model.version, model.digest, weights, *names, model)


def _convert_arguments(model: ReceivedModel, evaluation: Document) -> tuple[Model, Evaluation]:
    if model.client_model is None:
        raise TypeError(f"version {model.version} was not fetched through Client")
    return model.client_model, _convert_evaluation(evaluation)


def _convert_evaluation(evaluation: Document) -> Evaluation:
    return Evaluation(**{name: value for name, value in evaluation.items() if name != "digest"})


def _describe_weights(weights: Candidate | Release | None) -> Document | None:
    return {"number": weights.number, "digest": weights.digest} if weights else None
