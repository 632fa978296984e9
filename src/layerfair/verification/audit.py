"""The end of a run: finish the last round, then read every receipt and report once more."""

import itertools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from layerfair.verification.history import Event, ReleaseKind
from layerfair.verification.http_session import HttpSession
from layerfair.verification.member import WorkloadMember, is_retryable

_POLL_INTERVAL_SECONDS = 0.1
_RELEASE_NUMBERS_PER_VERSION = 10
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
    restores = repeat_request(session.get_status, timeout).response.get("restores", ())
    restore_versions, round_numbers = [version for version, _ in restores], [0]

    def read_report(round_number: int) -> bool:
        round_numbers.append(round_number)
        expected = [m.session.member_id for m in members if round_number in m.evaluated_versions]
        while True:
            report = repeat_request(partial(session.get_report, round_number), timeout).response
            entries = [report.get("members", {}).get(member_id, {}) for member_id in expected]
            if all("sample_count" in entry for entry in entries) or time.monotonic() > deadline:
                return "round_number" in report
            time.sleep(_POLL_INTERVAL_SECONDS)

    _read_each_number(read_report, last_round_number, restore_versions)
    for server_url in session.server_urls:
        session.fetch_model(server_url=server_url)
        session.fetch_release(server_url)
    _read_release_reports(session, timeout, round_numbers, restore_versions)


def _read_each_number(
    read_report: Callable[[int], bool], last_number: int, restore_numbers: Sequence[int]
) -> None:
    """Read the reports up to `last_number`. After a missing one, continue at the next restore."""
    number = 1
    while number <= last_number:
        later_numbers = [] if read_report(number) else [n for n in restore_numbers if n > number]
        number = min(later_numbers, default=number + 1)


def _read_release_reports(
    session: HttpSession, timeout: float, round_numbers: list[int], restore_versions: list[int]
) -> None:
    """Read every report. Candidates come first, so that each winner's release is read."""

    def read_report(kind: ReleaseKind, number: int | None) -> Event:
        return repeat_request(partial(session.get_release_report, kind, number), timeout)

    latest_number = read_report("candidate", None).response.get("number", 0)
    for round_number in round_numbers:  # Each version allows one more candidate number.
        if round_number + 1 < latest_number:
            read_report("candidate", round_number + 1)
    _read_each_number(
        lambda number: read_report("release", number).status == 200,
        read_report("release", None).response.get("number", 0) - 1,
        [_RELEASE_NUMBERS_PER_VERSION * version + 1 for version in restore_versions],
    )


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
