"""Open and decide candidates beside the rounds, none of which waits for them."""

import asyncio
import logging
import tempfile
import time
from pathlib import Path

from layerfair._support.concurrency import repeat_forever, wait_for_first
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.compute.row_objects import get_row_size
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.release_archiving import archive_release_reports
from layerfair.coordinator.term import Term
from layerfair.coordinator.version_average import VersionAverage
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import Published, StoredStep, get_revision, get_revisions
from layerfair.rounds.releases import transitions
from layerfair.rounds.releases.records import Release
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.schemas import find_schema_version, read_schema
from layerfair.rounds.state import read_round_state
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import StoredModel
from layerfair.storage.scratch import Scratch
from layerfair.storage.writer import write_object
from layerfair.tensors import ModelSchema

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.5
_MAX_WAIT_SECONDS = 10.0
# Every read is a Raft entry, so a burst of evaluations is not followed one by one.
_MIN_WAIT_SECONDS = 0.05
_DECISION_GUARDS = (keys.OPEN_ROUND, keys.RELEASES, *keys.SETTINGS_KEYS)


def _get_shapes(schema: ModelSchema) -> dict[str, tuple[int, ...]]:
    return {tensor.name: tensor.shape for tensor in schema.tensors}


async def plan_first_candidate(
    term: Term, state: RoundState, guard_snapshot: Snapshot, published: Published
) -> Transaction:
    """Return the writes that make `published` a candidate, if the model has no release yet.

    As part of its publication, they let members evaluate the candidate without another download.
    """
    version, release = published.version, state.releases.current
    if state.base_release or not transitions.should_open_candidate(state, version):
        return Transaction()
    if release:
        schema_version = await find_schema_version(term.metadata, release.version)
        if _get_shapes(await read_schema(term.metadata, schema_version)) != _get_shapes(
            term.schema
        ):
            release = None
    return transitions.open_candidate(
        guard_snapshot,
        published.model,
        None,
        release,
        version=version,
        published_version=version,
        now=time.time(),
    )


async def _wait_for_change(term: Term, snapshot: Snapshot, *watched_keys: str) -> None:
    await wait_for_first(
        term.metadata.wait_for_change(key, snapshot.revision, _MAX_WAIT_SECONDS)
        for key in (keys.PUBLISHED, keys.RELEASES, *watched_keys)
    )


async def decide_candidates(term: Term) -> None:
    """Try to decide the open candidate after each publication, and once all have evaluated it."""
    pairs, credentials = (
        keys.build_range(prefix, count_only=True)
        for prefix in (keys.CANDIDATE_EVALUATIONS, keys.CREDENTIALS)
    )
    state, checked_version, archived_revision = None, None, 0
    while True:
        state, snapshot = await read_round_state(term.metadata, state, pairs, credentials)
        # Every credential but the administrator's belongs to one enrolled member.
        is_complete = snapshot.count(pairs.key) >= snapshot.count(credentials.key) - 1
        is_due = is_complete or state.published.version != checked_version
        if state.releases.open_candidate and is_due and await _try_decision(term, state, snapshot):
            checked_version = state.published.version
        if archived_revision != (revision := get_revision(snapshot, keys.RELEASES)):
            await archive_release_reports(term)
            archived_revision = revision
        watched_keys = (keys.CANDIDATE_EVALUATED, keys.OPEN_ROUND)
        await asyncio.gather(
            _wait_for_change(term, snapshot, *watched_keys), asyncio.sleep(_MIN_WAIT_SECONDS)
        )


async def _try_decision(term: Term, state: RoundState, guard_snapshot: Snapshot) -> bool:
    """Return False if a concurrent change prevented the decision."""
    latest_evaluations = keys.build_range(keys.LATEST_EVALUATIONS)
    details = await term.metadata.read(*transitions.CHANGE_RANGES, latest_evaluations)
    change = transitions.ReleaseChange(details, time.time())
    if (transaction := await asyncio.to_thread(transitions.plan_decision, state, change)) is None:
        return True
    guards = Transaction(get_revisions(guard_snapshot, *_DECISION_GUARDS))
    if not await term.commit(transaction.merge(guards)):
        return False
    if closed := change.releases.last_candidate:
        logger.info("candidate %d: %s, as %s", closed.number, closed.outcome, closed.reason)
    return True


async def build_candidates(term: Term, pool: WorkerPool) -> None:
    """Average each version, and open a candidate whenever one is due."""
    scratch = Scratch(term.config.data_directory)
    attempted_version = None

    async def follow_versions() -> None:
        nonlocal attempted_version
        state = None
        while True:
            state, snapshot = await read_round_state(term.metadata, state)
            release, version = state.base_release, state.published.version
            if release and term.schema_version == state.open_round.schema_version:
                _check_disk_space(term, release)
                await average.add_version(state.published, state.settings.release_interval)
                # After a failure, the next attempt waits for the next version.
                if version != attempted_version and transitions.should_open_candidate(
                    state, version
                ):
                    attempted_version = version
                    await _open_candidate(average, state, snapshot, release)
            await _wait_for_change(term, snapshot)

    with tempfile.TemporaryDirectory(dir=scratch.root, ignore_cleanup_errors=True) as directory:
        average = VersionAverage(term, pool, scratch.models, Path(directory))
        await repeat_forever(follow_versions, _RETRY_SECONDS)


def _check_disk_space(term: Term, release: Release) -> None:
    """Require room for the average, the release, a candidate and its step, beside a round's."""
    size = 2 * (get_row_size(term.schema, "float32") + release.model.reference.size)
    if term.network.local.get_free_bytes() < get_reserved_bytes(term.config, term.schema) + size:
        raise UnavailableError(f"a candidate needs {size} bytes of disk space above the reserve")


async def _open_candidate(
    average: VersionAverage, state: RoundState, snapshot: Snapshot, release: Release
) -> None:
    """Build and store a candidate. It opens unless the releases have changed since `snapshot`."""
    term = average.term
    model, step = await average.build_candidate(release.model, state.settings.step_encoding)
    async with declare_intent(term.metadata, model.reference, step.reference) as intent:
        for file in (model, step):
            await _store_file(average, file)
        latest, _ = await read_round_state(term.metadata, state)
        transaction = transitions.open_candidate(
            snapshot,
            model,
            StoredStep(release.model.digest, model.digest, step),
            release,
            version=state.published.version,
            published_version=latest.published.version,
            now=time.time(),
        )
        await intent.commit(term.metadata, term.fence(transaction))


async def _store_file(average: VersionAverage, file: StoredModel) -> None:
    term = average.term
    with average.cache.open(file.reference) as cached:

        async def read_range(start: int, stop: int) -> memoryview:
            await average.wait_for_publication()
            return await asyncio.to_thread(cached.read, start, stop)

        reserved_bytes = get_reserved_bytes(term.config, term.schema)
        await write_object(term.network, file.reference, read_range, reserved_bytes)
