"""Give up a record that is a large value, that too few servers can read, and that can be spared.

Until then, every read of all metadata fails, and with it archiving, backups and moves.
"""

import logging
from dataclasses import replace

from layerfair._support.ranges import join_ranges
from layerfair._support.serialization import encode_json
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Entry, MetadataStore, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.model_store import get_model_name
from layerfair.rounds.models import find_model_key
from layerfair.rounds.records import find_record, get_archive, get_revisions
from layerfair.rounds.releases.records import (
    CandidateResults,
    ReleaseResults,
    Releases,
    get_releases,
)
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.large_values import OWNER_PREFIX
from layerfair.storage.reader import ObjectLostError, open_reader

logger = logging.getLogger(__name__)

_RELEASE_PREFIXES = (
    keys.RELEASE_RESULTS,
    keys.CANDIDATE_RESULTS,
    keys.DECISION_STATE,
    keys.ATTACHMENT_CONTENTS,
)
_LOSS_NOTE = "; its evaluations were lost on too many servers"


async def _read_dispensable_records(metadata: MetadataStore) -> tuple[Snapshot, dict[str, Entry]]:
    """Return the owner entries of the records that no later round needs, by object ID."""
    snapshot = await metadata.read(
        keys.build_range(OWNER_PREFIX), keys.COMMITTED, keys.ARCHIVE, keys.RELEASES
    )
    stop_key = keys.build_key(keys.ROUNDS, find_record(snapshot, keys.COMMITTED, int) or 0)
    return snapshot, {
        owner.key.removeprefix(OWNER_PREFIX): replace(owner, value=key.encode())
        for owner in snapshot.list(OWNER_PREFIX)
        if (key := find_model_key(get_model_name(metadata), owner.value.decode()))
        and (keys.ROUNDS < key < stop_key or key.startswith(_RELEASE_PREFIXES))
    }


async def is_dispensable_record(metadata: MetadataStore, object_id: str) -> bool:
    """Return whether the coordinator drops the object if it is lost."""
    return object_id in (await _read_dispensable_records(metadata))[1]


def _list_empty_results(releases: Releases) -> dict[str, bytes]:
    """Return results without evaluations for the two records that must exist."""
    values = {}
    if release := releases.current:
        # The report of a released version has the evaluations of its round.
        results = ReleaseResults(release, (), (), source_version=release.version)
        if release.candidate_number is not None:
            results = ReleaseResults(replace(release, reason=release.reason + _LOSS_NOTE), (), ())
        values[keys.build_key(keys.RELEASE_RESULTS, release.number)] = encode_json(results)
    if candidate := releases.recommended_candidate:
        candidate = replace(candidate, reason=candidate.reason + _LOSS_NOTE)
        key = keys.build_key(keys.CANDIDATE_RESULTS, candidate.number)
        values[key] = encode_json(CandidateResults(candidate, (), ()))
    return values


async def drop_lost_records(term: Term) -> None:
    snapshot, owners = await _read_dispensable_records(term.metadata)
    if not owners:
        return
    reader = await open_reader(term.network, owners, is_intact_required=True)
    revisions = {}
    for object_id, owner in () if reader.unresponsive_servers else owners.items():
        shard_indexes = {shard for _, shard in reader.holders.get(object_id, ())}
        if len(shard_indexes) < term.network.table.majority_count:
            try:
                await term.metadata.read(key := owner.value.decode())
            except ObjectLostError as error:
                if error.object_id == object_id:
                    revisions[key] = owner.revision
    if not revisions:
        return
    await confirm_snapshot(term.network, snapshot)
    empty_results = _list_empty_results(get_releases(snapshot))
    puts = {key: empty_results[key] for key in revisions if key in empty_results}
    if numbers := [int(keys.parse_last_part(k)) for k in revisions if k.startswith(keys.ROUNDS)]:
        archive = get_archive(snapshot)
        lost_rounds = join_ranges([*archive.lost_rounds, *((n, n) for n in numbers)])
        puts[keys.ARCHIVE] = encode_json(replace(archive, lost_rounds=lost_rounds))
    expected_revisions = revisions | get_revisions(snapshot, keys.ARCHIVE, keys.RELEASES)
    if await term.commit(Transaction(expected_revisions, puts, list(revisions.keys() - puts))):
        logger.error(
            "the records %s are lost: they were damaged on too many servers", sorted(revisions)
        )
