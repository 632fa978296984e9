"""A `Client` that writes the calls of a member loop into a history."""

from contextlib import contextmanager
from dataclasses import asdict

from layerfair.client import Client
from layerfair.client.api import encode_evaluation_fields
from layerfair.errors import LayerfairError
from layerfair.protocol.encodings import ENCODING_METADATA_KEY
from layerfair.protocol.release_headers import CandidateNotice
from layerfair.verification.client_session import classify_error, convert_model
from layerfair.verification.history import Event

# A member loop waits for ever, so a campaign whose cluster does not recover would not end.
_TIMEOUT_SECONDS = 300


class RecordingClient(Client):
    """`on_upload` receives the arguments of each `submit_file` before the request is sent."""

    def __init__(self, kit_directory, writer, on_upload, **options):
        super().__init__(kit_directory, **options | {"retry_timeout": _TIMEOUT_SECONDS})
        self._writer, self._on_upload = writer, on_upload

    def fetch_model(self, after_version=None, timeout=None):
        with self._record("model", {"after_version": after_version}) as response:
            model = super().fetch_model(after_version, timeout or _TIMEOUT_SECONDS)
            response.update(version=model.version, digest=model.digest)
        self._writer.write_model(convert_model(model))
        return model

    def submit_evaluation(self, model, evaluation, timeout=None):
        fields = encode_evaluation_fields(model.digest, evaluation)
        with self._record("evaluation", {"version": model.version, "evaluation": fields}, 204):
            super().submit_evaluation(model, evaluation, timeout)

    def submit_file(self, model, file, evaluation, update_id, timeout=None):
        request = {
            "update_id": update_id,
            "base_version": model.version,
            "file_digest": self._writer.write_update(b"".join(file.iterate_blocks())),
            "encoding": file.header.metadata.get(ENCODING_METADATA_KEY, "float32"),
            "evaluation": encode_evaluation_fields(model.digest, evaluation),
            "is_valid": True,
        }
        self._on_upload(model, file, evaluation, update_id)
        with self._record("update", request) as response:
            receipt = super().submit_file(model, file, evaluation, update_id, timeout)
            response.update(asdict(receipt))
        return receipt

    def fetch_candidate(self, timeout=None):
        with self._record("candidate", {}) as response:
            if candidate := super().fetch_candidate(timeout):
                response.update(number=candidate.number, digest=candidate.digest)
        return candidate

    def submit_candidate_evaluation(self, candidate, evaluation, release_evaluation, timeout=None):
        pair = {"candidate": encode_evaluation_fields(candidate.digest, evaluation)}
        if release := candidate.release:
            pair["release"] = encode_evaluation_fields(release.digest, release_evaluation)
        fields = (release.number, release.digest) if release else (None, None)
        notice = CandidateNotice(candidate.number, candidate.digest, *fields)
        with self._record("pair", {"notice": vars(notice), "pair": pair}, 204):
            super().submit_candidate_evaluation(candidate, evaluation, release_evaluation, timeout)

    def get_status(self, timeout=None):
        with self._record("status", {}) as response:
            response.update(super().get_status(timeout))
        return response

    @contextmanager
    def _record(self, kind, request, status=200):
        """The block fills in the yielded response. An empty one with `status=200` counts as 404."""
        start, response, code, failure = self._writer.get_time(), {}, "", None
        try:
            yield response
            status = 404 if status == 200 and not response else status
        except LayerfairError as error:
            response, (status, code), failure = {"detail": str(error)}, classify_error(error), error
        end = self._writer.get_time()
        self._writer.write_event(
            Event(kind, self.member_id, None, start, end, request, status, code, response)
        )
        if failure:
            raise failure
