"""Drive the rounds during one term. Clocks decide when a transition is tried, never its safety."""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager

from layerfair._support.concurrency import (
    gather_or_cancel,
    get_first_result,
    get_seconds_until_tick,
    repeat_forever,
    sleep_until_tick,
)
from layerfair._support.task_failures import TaskFailures
from layerfair.archive.lookup import RoundLookup
from layerfair.compute.driver import RoundJob, StageError, create_job
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.round_servers import RoundServers
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.attempts import AttemptHistory
from layerfair.coordinator.bootstrap import bootstrap_deployment
from layerfair.coordinator.closed_round import list_round_ranges
from layerfair.coordinator.commit import commit_published_round
from layerfair.coordinator.erasure_deadline import ErasureDeadline
from layerfair.coordinator.event_ages import EventAges
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.guard_check import GuardCheck
from layerfair.coordinator.maintenance import run_maintenance
from layerfair.coordinator.migration import is_metadata_current, migrate_metadata
from layerfair.coordinator.precomputation import Precomputer
from layerfair.coordinator.publication import publish_closed_round
from layerfair.coordinator.replacement import publish_replacement
from layerfair.coordinator.round_reader import RoundReader
from layerfair.coordinator.version_average import VersionAverage
from layerfair.errors import LayerfairError, UnavailableError
from layerfair.metadata import Snapshot
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys, transitions
from layerfair.rounds.records import OpenRound, Published, find_record, get_record
from layerfair.rounds.schedule import RoundState, decide_action
from layerfair.rpc.succession import ConditionTimer
from layerfair.rpc.timing import HEARTBEAT_SECONDS, SETTLING_SECONDS
from layerfair.storage.scratch import Scratch

logger = logging.getLogger(__name__)

_MIN_WAIT_SECONDS = 0.01
_MAX_WAIT_SECONDS = 0.5
# The state is read again at this age, in case a watch has stalled.
_MAX_STATE_AGE_SECONDS = 10.0
# The state is also read again once this share of the round's update count has been written.
_COUNT_TOLERANCE = 0.05
_STATE_KEYS = (*transitions.STATE_KEYS, keys.SEAL, keys.SUSPENSION)
_RETRY_SECONDS = 0.1
# After a failed stage, the reports that show its cause precede the next attempt.
_FAILURE_DETECTION_SECONDS = 1.2 * HEARTBEAT_SECONDS
# Any faulty minority is found in fewer attempts, so further ones can be less frequent.
_MAX_FAST_ATTEMPT_COUNT = 30
_SLOW_RETRY_SECONDS = 3.0


def _get_counted_prefixes(state: RoundState) -> tuple[str, str]:
    return (
        keys.build_prefix(keys.ADMISSIONS, state.open_round.number),
        keys.build_prefix(keys.EVALUATIONS, state.published.version),
    )


class Coordinator:
    def __init__(
        self,
        term: Term,
        lookup: RoundLookup,
        pool: WorkerPool,
        attempts: AttemptHistory,
        ages: EventAges,
    ) -> None:
        self.term = term
        self._lookup = lookup
        self._is_loaded = asyncio.Event()
        self._pool = pool
        self._attempts = attempts
        # A coordinator whose attempts fail resigns, so its successor continues the count.
        reports = term.control.table.get_reports(term.control.server_index).values()
        progress = (report.get_progress(term.model_name) for report in reports)
        predecessor = max(progress, key=lambda item: item.failed_attempt_count)
        self.failed_attempt_count = predecessor.failed_attempt_count
        self.last_attempt_error = predecessor.last_attempt_error
        self._abort_count = 0
        self._has_transition_failed = False
        self._idle_seconds = 0.0
        self._excluded_indexes: set[int] = set()
        self._ages = ages
        self._grams = GramMemory(term.schema)
        self._reader = RoundReader(term.metadata)
        self._guard_check = GuardCheck(term, self._reader)
        self._erasure_deadline = ErasureDeadline(term)
        self._precomputer = Precomputer(term, self._reader.metadata, self._create_job)
        self._round_servers = RoundServers()
        self._grams.wait_for_precomputation = self._precomputer.wait_for_pass

    async def run(self, failures: TaskFailures) -> None:
        scratch = Scratch(self.term.config.data_directory, self.term.model_name)
        average = VersionAverage(self.term, self._pool, scratch.models)

        async def run_tasks() -> None:
            # They need the whole metadata, in the current format.
            await self._is_loaded.wait()
            await run_maintenance(self.term, self._lookup.index, average, failures)

        try:
            await gather_or_cancel(
                [repeat_forever(self._advance_rounds, _RETRY_SECONDS), run_tasks()]
            )
        finally:
            average.delete_files()
            self._precomputer.cancel_pass()
            self._attempts.end_series(time.monotonic())

    async def _advance_rounds(self) -> None:
        if not self._is_loaded.is_set():
            await self._load_metadata()
            self._is_loaded.set()
        await get_first_result([self._follow_schedule(), self._detect_hang()])

    async def _load_metadata(self) -> None:
        """Bootstrap or migrate it if that is due. A failover waits for only one read."""
        term = self.term
        snapshot = await term.metadata.read(keys.PUBLISHED, keys.OPEN_ROUND, keys.DEPLOYMENT)
        if term.model_name == DEFAULT_MODEL and not is_metadata_current(term, snapshot):
            await bootstrap_deployment(term)
            await migrate_metadata(term)
        elif published := find_record(snapshot, keys.PUBLISHED, Published):
            open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
            self._reader.expect_transition(open_round.number, published.version)

    async def _detect_hang(self) -> None:
        """Raise UnavailableError if a step awaits something that has no timeout and never ends.

        Counting wake-ups omits the time during which the whole process does not run.
        """
        self._idle_seconds = 0.0
        while self._idle_seconds < self._attempts.hang_timeout:
            await sleep_until_tick(HEARTBEAT_SECONDS)
            is_idle = not self.term.control.pending_request_count
            self._idle_seconds = self._idle_seconds + HEARTBEAT_SECONDS if is_idle else 0.0
        logger.error("the coordinator made no progress for %g s", self._idle_seconds)
        self._attempts.record_hang()
        self._precomputer.cancel_pass()
        raise UnavailableError("the coordinator's step was cancelled")

    async def _follow_schedule(self) -> None:
        term, reader = self.term, self._reader
        while True:
            self._idle_seconds = 0.0
            state, state_snapshot = await reader.read_state()
            if term.schema_version != state.open_round.schema_version <= state.published.version:
                return  # This server is about to load the new schema.
            number, version = state.open_round.number, state.published.version
            open_seconds, published_seconds = self._measure_ages(state)
            match decide_action(state, open_seconds, published_seconds).action:
                case "close":
                    if await self._erasure_deadline.delay_close(
                        state, state_snapshot, open_seconds
                    ):
                        continue
                    ranges = transitions.list_close_ranges(state)
                    details = await reader.read_inputs(state_snapshot, ranges)
                    is_committed = state.committed_version == version
                    if is_committed and reader.has_inputs(list_round_ranges(number)):
                        self._precomputer.start_final_pass(state, state_snapshot)
                    with self._track_transition():
                        await term.commit(
                            transitions.close_round(state, state_snapshot, details, time.time())
                        )
                    reader.expect_transition(number + 1, version)
                case "commit":
                    with self._track_transition():
                        await commit_published_round(term, self._lookup, state, state_snapshot)
                    reader.expect_transition(number, version)
                case "publish" if state.replacement_version == state.published.version + 1:
                    with self._track_transition():
                        await publish_replacement(term, state_snapshot)
                case "publish":
                    await self._publish_round(state, state_snapshot)
                    age = self._ages.open_round.measure_age(number, state.open_round.opened_at)
                    if age >= state.settings.round_seconds:
                        reader.expect_transition(number, version + 1)
                    else:
                        reader.expect_no_transition()
                case "wait":
                    await self._wait_for_progress(state, state_snapshot)

    @contextmanager
    def _track_transition(self) -> Iterator[None]:
        """Count a failure as an attempt, unless it is an outage, which the roles cover."""
        try:
            yield
        except UnavailableError:
            raise
        except Exception as error:
            self._has_transition_failed = True
            self._record_failure(error)
            raise
        if self._has_transition_failed:
            self._has_transition_failed = False
            self._attempts.end_series(time.monotonic())
            self.failed_attempt_count, self.last_attempt_error = 0, ""

    def _measure_ages(self, state: RoundState) -> tuple[float, float]:
        """Return the seconds since the round opened, and since the version was published."""
        return (
            self._ages.open_round.measure_age(state.open_round.number, state.open_round.opened_at),
            self._ages.published.measure_age(state.published.version, state.published.published_at),
        )

    async def _wait_for_progress(self, state: RoundState, state_snapshot: Snapshot) -> None:
        """Return when `state` has changed, or when a transition from it has become due."""
        metadata, revision, read_at = self.term.metadata, state_snapshot.revision, time.monotonic()
        prefixes = _get_counted_prefixes(state)
        key_count = 1 + int(_COUNT_TOLERANCE * state.update_count)
        while time.monotonic() - read_at < _MAX_STATE_AGE_SECONDS:
            self._idle_seconds = 0.0
            open_seconds, published_seconds = self._measure_ages(state)
            if decide_action(state, open_seconds, published_seconds).action != "wait":
                return
            await self._guard_check.close_round_if_regressed(state, state_snapshot, open_seconds)
            if not state.has_closed_round:
                self._round_servers.schedule_close(state.settings.round_seconds - open_seconds)
            await self._precomputer.start_pass_if_due(state, open_seconds)
            if await self._wait_for_trigger(
                state, revision, open_seconds, published_seconds
            ) or await metadata.wait_for_change(prefixes, revision, 0, key_count):
                break
        await asyncio.sleep(read_at + _MIN_WAIT_SECONDS - time.monotonic())

    async def _wait_for_trigger(
        self, state: RoundState, revision: int, open_seconds: float, published_seconds: float
    ) -> bool:
        """Wait briefly, and return whether the changes after `revision` may allow a transition."""
        wait_for_change, settings = self.term.metadata.wait_for_change, state.settings
        timers = [get_seconds_until_tick(_MAX_WAIT_SECONDS), settings.round_seconds - open_seconds]
        admissions, evaluations = _get_counted_prefixes(state)
        # Every read is a Raft entry, so none is made before the awaited count can be complete.
        awaited_counts: dict[str | tuple[str, ...], int] = {_STATE_KEYS: 1}
        if open_seconds >= settings.round_seconds and state.update_count < settings.min_updates:
            awaited_counts[admissions] = settings.min_updates - state.update_count
        if state.committed_version < state.published.version:
            timers.append(remaining_seconds := settings.evaluation_timeout - published_seconds)
            missing_count = state.published.participant_count - state.evaluation_count
            awaited_counts[evaluations] = max(1, missing_count) if remaining_seconds > 0 else 1
        timeout = min(seconds for seconds in timers if seconds > 0)
        return await get_first_result(
            wait_for_change(prefixes, revision, timeout, count)
            for prefixes, count in awaited_counts.items()
        )

    def _create_job(self) -> RoundJob:
        timeout_factor = self._attempts.timeout_factor
        job = create_job(
            self.term.control, self._grams, self._round_servers, self.term.revision, timeout_factor
        )
        excluded = set(job.control.table.list_up()).difference(
            job.server_indexes, job.returned_indexes
        )
        for index in sorted(excluded - self._excluded_indexes):
            logger.warning("%s is excluded from rounds", self.term.config.servers[index].name)
        for index in sorted(
            self._excluded_indexes.intersection(job.server_indexes + job.returned_indexes)
        ):
            logger.info("%s is readmitted to rounds", self.term.config.servers[index].name)
        self._excluded_indexes = excluded
        return job

    async def _publish_round(self, state: RoundState, state_snapshot: Snapshot) -> None:
        self._precomputer.stop_passes()
        job = self._create_job()
        self.term.is_publishing = True
        try:
            ranges = list_round_ranges(state.published.version + 1)
            inputs = await self._reader.read_inputs(state_snapshot, ranges)
            publication = publish_closed_round(
                self.term, self._lookup, job, state, state_snapshot, inputs
            )
            await get_first_result([publication, self._watch_servers(job)])
            self._attempts.end_series(time.monotonic(), job.server_indexes)
            self.term.loss_counts.clear()
            self.failed_attempt_count, self.last_attempt_error, self._abort_count = 0, "", 0
        except Exception as error:
            self.term.is_publishing = False
            self._record_failure(error)
            is_persistent = self.failed_attempt_count > _MAX_FAST_ATTEMPT_COUNT
            await asyncio.sleep(
                _SLOW_RETRY_SECONDS if is_persistent else _FAILURE_DETECTION_SECONDS
            )
            raise
        finally:
            self.term.is_publishing = False
            self._round_servers.clear_record()
            job.release()

    async def _watch_servers(self, job: RoundJob) -> None:
        """Raise UnavailableError once a server of `job` stays ineligible past a timeout.

        It doubles with each abort, so that alternating problems cannot abort every attempt.
        """
        timer, min_seconds = ConditionTimer(), SETTLING_SECONDS * 2**self._abort_count
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            self._round_servers.record_delay(job.control.get_roles(), HEARTBEAT_SECONDS)
            indexes = job.list_ineligible()
            if timer.measure_duration(bool(indexes), time.monotonic()) >= min_seconds:
                self._abort_count += 1
                name = self.term.config.servers[indexes[0]].name
                raise UnavailableError(f"{name} became degraded during the attempt")

    def _record_failure(self, error: Exception) -> None:
        self.failed_attempt_count += 1
        self.last_attempt_error = str(error) if isinstance(error, LayerfairError) else repr(error)
        self._attempts.record_failure(error, time.monotonic())
        if isinstance(error, StageError):
            self.term.loss_counts.update(error.lost_object_ids)
