"""Build and open candidates in the background. No round waits for them."""

import asyncio
import time
from dataclasses import replace

from layerfair._support.task_failures import NextWork
from layerfair.aggregation import AggregatorState
from layerfair.aggregation.candidate_schedule import choose_candidate_version
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.compute.row_objects import get_row_size
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.version_average import VersionAverage
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import Published, RetainedVersion, StoredStep, find_record, get_record
from layerfair.rounds.releases import transitions
from layerfair.rounds.releases.records import Release, get_releases
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.schemas import find_schema_version, read_schema
from layerfair.rounds.state import RoundStateReader
from layerfair.rounds.transitions import STATE_KEYS
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import StoredModel
from layerfair.storage.writer import write_object
from layerfair.tensors import ModelSchema

_RETRY_SECONDS = 10.0


def _get_shapes(schema: ModelSchema) -> dict[str, tuple[int, ...]]:
    return {tensor.name: tensor.shape for tensor in schema.tensors}


async def plan_version_candidate(
    term: Term, state: RoundState, published: Published, aggregator_state: AggregatorState
) -> Transaction:
    """Return the writes that make a version a candidate, if `choose_candidate_version` names one.

    As part of the publication of `published`, they let members evaluate that version as a
    candidate without another download.
    """
    release, has_release = state.releases.current, state.base_release is not None
    choice = transitions.can_open_candidate(state, published.version) and choose_candidate_version(
        transitions.get_schedule(state),
        aggregator_state,
        state.settings.release_interval,
        has_release,
    )
    if not choice:
        return Transaction()
    version, schedule = choice
    version_key = keys.build_key(keys.VERSIONS, version)
    # Both requests rewrite the key of `Releases`, which the transaction compares.
    request_keys = (keys.ROLLBACK, keys.REPLACEMENT)
    snapshot = await term.metadata.read(keys.RELEASES, version_key, *request_keys)
    if get_releases(snapshot) != state.releases or any(map(snapshot.get, request_keys)):
        return Transaction()
    source = find_record(snapshot, version_key, RetainedVersion) or published
    if release and not has_release:
        schema_version = await find_schema_version(term.metadata, release.version)
        if _get_shapes(await read_schema(term.metadata, schema_version)) != _get_shapes(
            term.schema
        ):
            release = None
    return transitions.open_candidate(
        snapshot,
        source.model,
        None,
        release,
        schedule,
        version=source.version,
        published_version=published.version,
        now=time.time(),
    )


async def wait_for_release_change(term: Term, snapshot: Snapshot, *other_keys: str) -> None:
    watched_keys = (*STATE_KEYS, keys.SEAL, *other_keys)
    await term.metadata.wait_for_change(watched_keys, snapshot.revision)


async def follow_version(average: VersionAverage, reader: RoundStateReader) -> NextWork:
    """Average the published version, open a candidate if one is due, and wait for a change."""
    state, snapshot = await reader.read_state()
    term, release = average.term, state.base_release
    if release and term.schema_version == state.open_round.schema_version and not state.is_sealed:
        try:
            _check_disk_space(term, release)
            version, interval = state.published.version, state.settings.release_interval
            await average.add_version(state.published, interval)
            is_due = transitions.get_schedule(state).is_due(version, interval)
            if is_due and transitions.can_open_candidate(state, version):
                await _open_candidate(average, state, snapshot, release)
        except Exception:
            # An attempt writes several copies of the model, so the next one is delayed.
            await term.metadata.wait_for_change(STATE_KEYS, snapshot.revision, _RETRY_SECONDS)
            raise
    return wait_for_release_change(term, snapshot)


def _check_disk_space(term: Term, release: Release) -> None:
    """Require space for the average, the release, a candidate and its step, beside a round's."""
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
        latest = get_record(await term.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
        transaction = transitions.open_candidate(
            snapshot,
            model,
            StoredStep(release.model.digest, model.digest, step),
            release,
            replace(state.releases.schedule, start_version=state.published.version),
            version=state.published.version,
            published_version=latest.version,
            now=time.time(),
        )
        await intent.commit(term.metadata, term.fence_transaction(transaction))


async def _store_file(average: VersionAverage, file: StoredModel) -> None:
    term = average.term
    with average.cache.open(file.reference) as cached:

        async def read_range(start: int, stop: int) -> memoryview:
            await average.wait_for_publication()
            return await asyncio.to_thread(cached.read, start, stop)

        reserved_bytes = get_reserved_bytes(term.config, term.schema)
        await write_object(term.network, file.reference, read_range, reserved_bytes)
