"""Error responses are those that docs/http-api.md lists, and the run ended with its audit."""

from collections.abc import Iterator

from layerfair.verification.history import RELEASE_KINDS, History, Violation

_TRANSIENT_ERRORS = {
    (408, "request_timeout"),
    (429, "rate_limited"),
    (500, "internal_error"),
    (503, "unavailable"),
}
# The workload's requests are well-formed and authorized, so no other refusal is justified.
_ERRORS_BY_KIND = {
    "evaluation": {(410, "evaluation_window_closed"), (422, "invalid_update")},
    "candidate": {(410, "evaluation_window_closed")},
    "pair": {(410, "evaluation_window_closed"), (422, "invalid_update")},
    "release": {(404, "not_found")},
    **{
        f"{prefix}{kind}_report": {(404, "report_not_found")}
        for prefix in ("", "anonymous_")
        for kind in RELEASE_KINDS
    },
    "receipt": {(404, "update_not_found")},
    "report": {(404, "report_not_found")},
    "resume": {(412, "model_superseded")},
    "update": {
        (409, "update_id_conflict"),
        (409, "stale_update"),
        (409, "upload_offset_mismatch"),
        (422, "invalid_update"),
        (507, "insufficient_storage"),
    },
}


def check_errors(history: History) -> Iterator[Violation]:
    for event in history.events:
        if event.status < 400 or (event.server_url is None and event.status == 404):
            continue
        response = event.response
        expected_errors = _TRANSIENT_ERRORS | _ERRORS_BY_KIND.get(event.kind, set())
        is_valid_update = event.kind == "update" and event.request["is_valid"]
        if (event.status, event.code) not in expected_errors or (
            is_valid_update and event.status == 422
        ):
            yield Violation("api.unexpected_error", f"{event.describe()}: {response}")
        elif event.server_url and (
            response["content_type"] != "application/problem+json"
            or (event.status in (429, 503) and not response["retry_after"])
        ):
            yield Violation("api.error_format", f"{event.describe()}: {response}")


def check_completion(history: History) -> Iterator[Violation]:
    audits = history.select_events("audit")
    if not audits or audits[-1].status != 200:
        detail = audits[-1].response["detail"] if audits else "the run ended before its audit"
        yield Violation("run.incomplete", detail)
    elif not history.final_reports:
        yield Violation("run.incomplete", "no round was committed")
