"""The end of a run: finish the last round, then read every receipt and report once more."""

import itertools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from layerfair.verification.history import RELEASE_KINDS, Event
from layerfair.verification.http_session import HttpSession
from layerfair.verification.member import WorkloadMember, is_retryable

_POLL_INTERVAL_SECONDS = 0.1
_REVISION_TIMEOUT_SECONDS = 30.0


def audit_deployment(
    members: Sequence[WorkloadMember], session: HttpSession, timeout: float
) -> None:
    """Raise TimeoutError if a round or a request makes no progress for `timeout` seconds."""
    last_round_number = _finish_rounds(members, session, timeout)

    def read_receipts(member: WorkloadMember) -> None:
        for update_id in member.update_ids:
            repeat_request(partial(member.session.get_receipt, update_id), timeout)

    with ThreadPoolExecutor(len(members)) as pool:
        list(pool.map(read_receipts, members))
    # Late evaluations are added to a report in the background.
    deadline = time.monotonic() + _REVISION_TIMEOUT_SECONDS
    for round_number in range(1, last_round_number + 1):
        expected = [m.session.member_id for m in members if round_number in m.evaluated_versions]
        while True:
            report = repeat_request(partial(session.get_report, round_number), timeout).response
            entries = [report.get("members", {}).get(member_id, {}) for member_id in expected]
            if all("sample_count" in entry for entry in entries) or time.monotonic() > deadline:
                break
            time.sleep(_POLL_INTERVAL_SECONDS)
    for server_url in session.server_urls:
        session.fetch_model(server_url=server_url)
        session.fetch_release(server_url)
    _read_release_reports(session, timeout)


def _read_release_reports(session: HttpSession, timeout: float) -> None:
    """Read every report. Candidates come first, so that each winner's release is read."""
    for kind in reversed(RELEASE_KINDS):
        latest = repeat_request(partial(session.get_release_report, kind, None), timeout)
        for number in range(1, latest.response.get("number", 0)):
            repeat_request(partial(session.get_release_report, kind, number), timeout)


def repeat_request(send_request: Callable[[], Event], timeout: float) -> Event:
    deadline = time.monotonic() + timeout
    while is_retryable(event := send_request()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no answer for {timeout:g} s; the last was the {event.describe()}")
        time.sleep(_POLL_INTERVAL_SECONDS)
    return event


def _finish_rounds(members: Sequence[WorkloadMember], session: HttpSession, timeout: float) -> int:
    """Return the last round number, once no update is pending and that round is committed."""
    deadline = time.monotonic() + timeout
    member_cycle = itertools.cycle(members)
    while time.monotonic() < deadline:
        member = next(member_cycle)
        member.refresh_model()
        status = repeat_request(session.get_status, timeout).response
        is_committed = status["committed_version"] == status["open_round"] - 1
        if is_committed and status["update_count"] == 0:
            return int(status["committed_version"])
        if 0 < status["update_count"] < status["settings"]["min_updates"]:
            member.submit_new_update()
        time.sleep(_POLL_INTERVAL_SECONDS)
    raise TimeoutError(
        f"the last round did not commit within {timeout:g} s: {status['waiting_reason']}"
    )
