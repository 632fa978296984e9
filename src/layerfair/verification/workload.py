"""Runs simulated members against a test deployment and records their history."""

import random
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Self

from layerfair.client import Client
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit, load_kit
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.verification.audit import audit_deployment
from layerfair.verification.client_session import ClientSession
from layerfair.verification.history import UNKNOWN_OUTCOME, Document, Event, HistoryWriter
from layerfair.verification.http_session import HttpSession
from layerfair.verification.member import WorkloadMember

MIN_MEMBER_COUNT = 2


class Workload:
    """Members run inside the `with` block. Leaving it normally audits the deployment.

    Up to half of the members are each pinned to one server, which they upload to every
    `interval` seconds. The others alternate between raw HTTP to random servers and `Client`.
    The audit needs a majority of servers, and fails after `audit_timeout` s without progress.
    Unless reports are named, they are read with `admin_kit`, by default `admin` in the directory
    of the deployment.
    """

    def __init__(
        self,
        member_kits: Iterable[Path],
        history_directory: Path,
        seed: int = 0,
        interval: float = 0.25,
        audit_timeout: float = 120.0,
        admin_kit: Path | None = None,
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        kits = [load_kit(directory) for directory in member_kits]
        status = _get_initial_status(kits, history_directory, audit_timeout, model_name)
        self.model_name = model_name
        self._admin_kit = None
        if status["settings"]["report_visibility"] != "named":
            self._admin_kit = load_kit(admin_kit or kits[0].directory.parents[1] / "admin")
        self.server_urls = kits[0].server_urls
        self.writer = HistoryWriter(history_directory)
        self.writer.write_header(
            {"seed": seed, "server_urls": self.server_urls}
            | {name: status[name] for name in ("settings", "member_count")}
        )
        self._interval = interval
        self._audit_timeout = audit_timeout + 2 * status["settings"]["round_seconds"]
        self._stop_event = threading.Event()
        self._pinned_count = min(len(self.server_urls), len(kits) // 2)
        self._members = [self._create_member(kit, index, seed) for index, kit in enumerate(kits)]
        self._audit_session = HttpSession(
            self._admin_kit or kits[0],
            self.writer,
            random.Random(seed),
            self.server_urls,
            model_name,
        )
        self._pool = ThreadPoolExecutor(len(kits))
        self._futures: list[Future[None]] = []

    @property
    def latest_version(self) -> int:
        """The highest version that a member has received."""
        return max(member.latest_version for member in self._members)

    @property
    def acknowledgement_count(self) -> int:
        return sum(member.acknowledgement_count for member in self._members)

    def wait_for_rounds(self, round_count: int, timeout: float = 120.0) -> None:
        """Wait for `round_count` more versions. Raise TimeoutError after `timeout` seconds."""
        expected_version = self.latest_version + round_count
        deadline = time.monotonic() + timeout
        while self.latest_version < expected_version:
            for future in self._futures:
                if future.done():
                    future.result()
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"the latest version is {self.latest_version} after {timeout:g} s; "
                    f"expected {expected_version}"
                )
            time.sleep(0.05)

    @contextmanager
    def send_extreme_values(self, member_count: int | None = None) -> Iterator[None]:
        """Have this many of the raw HTTP members, or all, send legal but extreme values."""
        members = [m for m in self._members if isinstance(m.session, HttpSession)][:member_count]
        for member in members:
            member.sends_extreme_values = True
        try:
            yield
        finally:
            for member in members:
                member.sends_extreme_values = False

    def __enter__(self) -> Self:
        for index, member in enumerate(self._members):
            run = (
                member.run_steady_uploads
                if index < self._pinned_count
                else member.run_random_actions
            )
            self._futures.append(self._pool.submit(run, self._interval))
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        self._stop_event.set()
        self._pool.shutdown()
        try:
            for future in self._futures:
                future.result()
            if exception_type is None:
                self._record_audit()
        finally:
            self._audit_session.close()
            for member in self._members:
                member.close()
            self.writer.close()

    def _create_member(self, kit: Kit, index: int, seed: int) -> WorkloadMember:
        generator = random.Random(f"{seed} {index}")
        session: HttpSession | ClientSession
        if index < self._pinned_count:
            session = HttpSession(
                kit, self.writer, generator, [self.server_urls[index]], self.model_name
            )
        elif (index - self._pinned_count) % 2 == 0:
            session = HttpSession(kit, self.writer, generator, self.server_urls, self.model_name)
        else:
            session = ClientSession(kit, self.writer, self.model_name)
        admin_session = None
        if self._admin_kit:
            admin_session = HttpSession(
                self._admin_kit, self.writer, generator, self.server_urls, self.model_name
            )
        return WorkloadMember(session, admin_session, generator, self._stop_event)

    def _record_audit(self) -> None:
        for member in self._members[: self._pinned_count]:
            if isinstance(member.session, HttpSession):
                member.session.server_urls = self.server_urls  # Its own server may be down.
        start, status, response = self.writer.get_time(), 200, {}
        try:
            audit_deployment(self._members, self._audit_session, self._audit_timeout)
        except TimeoutError as error:
            status, response = UNKNOWN_OUTCOME, {"detail": str(error)}
        end = self.writer.get_time()
        self.writer.write_event(Event("audit", "", None, start, end, {}, status, "", response))


def _get_initial_status(
    kits: list[Kit], history_directory: Path, timeout: float, model_name: str
) -> Document:
    if len(kits) < MIN_MEMBER_COUNT or any(kit.member_id is None for kit in kits):
        raise ConfigurationError(
            f"verification needs at least {MIN_MEMBER_COUNT} member kits, "
            f"received {[str(kit.directory) for kit in kits]}"
        )
    with Client(
        kits[0].directory, state_directory=history_directory / "clients", model_name=model_name
    ) as client:
        status = client.get_status(timeout)
    if status["open_round"] != 1 or status["update_count"] != 0:
        raise ConfigurationError(
            f"the deployment has already received updates (open_round={status['open_round']}, "
            f"update_count={status['update_count']}); verification submits random updates and "
            "replays every round, so it needs a new test deployment"
        )
    if status["settings"]["min_updates"] > len(kits):
        raise ConfigurationError(
            f"min_updates={status['settings']['min_updates']} exceeds the {len(kits)} member kits"
        )
    return status
