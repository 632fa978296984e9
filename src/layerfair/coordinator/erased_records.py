"""Find and replace erased members' IDs in a model's records and archives, with no I/O."""

import json
import re
import uuid
import zlib
from collections.abc import Collection, Iterator, Mapping, Set
from dataclasses import replace
from itertools import chain
from typing import Any
from urllib.parse import unquote

from pydantic_core import from_json, to_json

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation.releases import ReleaseState
from layerfair.archive.frames import ArchivedRound, join_frames, split_frames
from layerfair.archive.release_lookup import ArchivedRelease
from layerfair.metadata import Entry, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.pseudonyms import replace_member_ids, replace_quoted_ids
from layerfair.rounds.records import (
    Published,
    RoundRecord,
    StoredEvaluation,
    Update,
    get_record,
    list_evaluations,
)
from layerfair.rounds.releases.records import CandidateResults, ReleaseResults
from layerfair.rounds.tie_order import fix_candidate_order, fix_release_order, fix_round_order

INITIAL_EVALUATIONS = keys.build_prefix(keys.EVALUATIONS, 0)
# By key prefix: the type of a record, and the field name that describes its content.
ROUND_RECORD_TYPES: dict[str, tuple[Any, str]] = {
    keys.ROUNDS: (RoundRecord, ""),
    keys.REJECTIONS: (dict[str, str], "rejections"),
    keys.ADMISSIONS: (Update, ""),
    keys.UPDATES: (Update, ""),
    keys.EVALUATIONS: (StoredEvaluation, ""),
}
"""New rounds take IDs from these, so a training model's are rewritten only in its archive."""
_SHARED_RECORD_PREFIXES = (keys.ROUNDS, keys.REJECTIONS)  # The others have their member in the key.
NAMING_RANGES = tuple(
    keys.build_range(prefix, keys_only=prefix not in _SHARED_RECORD_PREFIXES)
    for prefix in ROUND_RECORD_TYPES
)
OTHER_RECORD_TYPES: dict[str, tuple[Any, str]] = {
    keys.REVOCATIONS: (list[str], "member_ids"),
    keys.DECISION_STATE: (ReleaseState, ""),
    keys.CANDIDATE_RESULTS: (CandidateResults, ""),
    keys.RELEASE_RESULTS: (ReleaseResults, ""),
    INITIAL_EVALUATIONS: (StoredEvaluation, ""),
}
MEMBER_KEY_PREFIXES = (
    keys.CANDIDATE_EVALUATIONS,
    keys.COMPARISONS,
    keys.LATEST_EVALUATIONS,
    keys.LATEST_FAILURES,
    keys.REFUSALS,
    keys.RELEASE_EVALUATIONS,
    keys.SERVED_VERSIONS,
)
"""Each has one key per member, which an erasure deletes."""
FRAME_TYPES = {keys.ARCHIVE: ArchivedRound, keys.RELEASE_ARCHIVE: ArchivedRelease}
# For more members, searching a record for each ID takes longer than decoding it.
_MAX_SEARCHED_ID_COUNT = 16


def _may_name_members(content: bytes, member_ids: Collection[str]) -> bool:
    if len(member_ids) > _MAX_SEARCHED_ID_COUNT:
        return True
    texts = [text for key in member_ids for text in (key, repr(key))]
    # A restore writes some records with escapes for the characters outside ASCII.
    spellings = {*map(to_json, texts), *(json.dumps(text).encode() for text in texts)}
    return any(spelling[1:-1] in content for spelling in spellings)


def _rewrite_record(
    content: bytes, record_type: Any, pseudonyms: Mapping[str, str], field_name: str = ""
) -> Any:
    """Return the changed record, or None if `content` names none of the members."""
    if not _may_name_members(content, pseudonyms):
        return None
    record = decode_json(record_type, content)
    rewritten = replace_member_ids(_fix_tie_order(record, pseudonyms), pseudonyms, field_name)
    return None if rewritten == record else rewritten


def _fix_tie_order(record: Any, pseudonyms: Mapping[str, str]) -> Any:
    match record:
        case ArchivedRound(committed=committed):
            member_ids = (entry.member_id for entry in committed.evaluations)
            fixed = fix_round_order(committed.record, member_ids, pseudonyms)
            return replace(record, committed=replace(committed, record=fixed))
        case ArchivedRelease():
            return replace(record, results=fix_release_order(record.results, pseudonyms))
        case ReleaseResults():
            return fix_release_order(record, pseudonyms)
        case CandidateResults():
            return fix_candidate_order(record, pseudonyms)
    return record


def _iterate_round_rewrites(
    snapshot: Snapshot, pseudonyms: Mapping[str, str]
) -> Iterator[tuple[Entry, RoundRecord]]:
    """A round's order also covers its evaluations, which `snapshot` must have unchanged."""
    for entry in snapshot.list(keys.ROUNDS):
        record = decode_json(RoundRecord, entry.value)
        evaluations = snapshot.list(keys.build_prefix(keys.EVALUATIONS, record.number))
        member_ids = (keys.parse_last_part(evaluation.key) for evaluation in evaluations)
        fixed = fix_round_order(record, member_ids, pseudonyms)
        if (rewritten := replace_member_ids(fixed, pseudonyms)) != record:
            yield entry, rewritten


def _iterate_rewrites(
    snapshot: Snapshot, prefix: str, pseudonyms: Mapping[str, str]
) -> Iterator[tuple[Entry, Any]]:
    record_type, field_name = (ROUND_RECORD_TYPES | OTHER_RECORD_TYPES)[prefix]
    for entry in snapshot.list(prefix):
        if record := _rewrite_record(entry.value, record_type, pseudonyms, field_name):
            yield entry, record


def find_named_members(snapshot: Snapshot, member_ids: Set[str]) -> set[str]:
    """Return those that a snapshot of `NAMING_RANGES` names, apart from the initial evaluations."""
    entries = chain(snapshot.list(keys.ADMISSIONS), snapshot.list(keys.EVALUATIONS))
    named_ids = {
        keys.parse_last_part(e.key) for e in entries if not e.key.startswith(INITIAL_EVALUATIONS)
    }
    named_ids.update(unquote(entry.key.split("/")[1]) for entry in snapshot.list(keys.UPDATES))
    # One rewrite of each record finds all members, by the markers that replace their IDs.
    marker, remaining_ids = uuid.uuid4().hex, sorted(member_ids - named_ids)
    markers = {member_id: f"{marker}-{index}-" for index, member_id in enumerate(remaining_ids)}
    for prefix in _SHARED_RECORD_PREFIXES:
        for _, record in _iterate_rewrites(snapshot, prefix, markers):
            indexes = re.findall(rf"{marker}-(\d+)-", encode_json(record).decode())
            named_ids.update(remaining_ids[int(index)] for index in indexes)
    return named_ids & member_ids


def plan_rewrite(
    snapshot: Snapshot, prefix: str, pseudonyms: Mapping[str, str]
) -> list[Transaction]:
    """Return a transaction for each record under `prefix` that names one of the members."""
    transactions = []
    rewrites: Iterator[tuple[Entry, Any]] = (
        _iterate_round_rewrites(snapshot, pseudonyms)
        if prefix == keys.ROUNDS
        else _iterate_rewrites(snapshot, prefix, pseudonyms)
    )
    for entry, record in rewrites:
        key = entry.key
        if prefix == keys.UPDATES:
            key = keys.build_key(keys.UPDATES, record.member_id, record.update_id)
        elif isinstance(record, Update | StoredEvaluation):
            key = keys.build_key(f"{key.rpartition('/')[0]}/", record.member_id)
        if isinstance(record, StoredEvaluation):
            version = int(entry.key.split("/")[1])
            member_ids = [item.member_id for item in list_evaluations(snapshot, version)]
            record = replace(
                record, arrival_index=member_ids.index(keys.parse_last_part(entry.key))
            )
        deletes = [] if key == entry.key else [entry.key]
        transactions.append(
            Transaction({entry.key: entry.revision}, {key: encode_json(record)}, deletes)
        )
    if prefix == keys.ROUNDS:
        return _add_evaluation_rewrites(snapshot, transactions, pseudonyms)
    return transactions


def _add_evaluation_rewrites(
    snapshot: Snapshot, round_rewrites: list[Transaction], pseudonyms: Mapping[str, str]
) -> list[Transaction]:
    """A report that saw only one of the two rewrites would count the member twice."""
    by_key = {key: rewrite for rewrite in round_rewrites for key in rewrite.puts}
    for rewrite in plan_rewrite(snapshot, keys.EVALUATIONS, pseudonyms):
        (evaluation_key,) = rewrite.puts
        if (key := keys.build_key(keys.ROUNDS, int(evaluation_key.split("/")[1]))) in by_key:
            by_key[key] = by_key[key].merge(rewrite)
    return list(by_key.values())


def _get_round_number(snapshot: Snapshot, key: str) -> int:
    if key.startswith(keys.UPDATES):
        return get_record(snapshot, key, Update).round_number
    if key == keys.REVOCATIONS:  # It keeps that version's evaluations out of the next round.
        return get_record(snapshot, keys.PUBLISHED, Published).version
    return int(key.split("/")[1])


def plan_paused_rewrite(snapshot: Snapshot, pseudonyms: Mapping[str, str]) -> list[Transaction]:
    """Return one transaction for each round's records, since training can resume after any.

    The members must have no admission. A receipt follows from its update and its round together.
    """
    by_key: dict[str, Transaction] = {}
    for prefix in (keys.REVOCATIONS, keys.REJECTIONS, keys.UPDATES, keys.EVALUATIONS):
        for rewrite in plan_rewrite(snapshot, prefix, pseudonyms):
            by_key |= dict.fromkeys(rewrite.expected_revisions, rewrite)
    for entry, record in _iterate_round_rewrites(snapshot, pseudonyms):
        by_key[entry.key] = Transaction(
            {entry.key: entry.revision}, {entry.key: encode_json(record)}
        )
    by_number: dict[int, Transaction] = {}
    for key, rewrite in by_key.items():
        if (number := _get_round_number(snapshot, key)) not in by_number:
            by_number[number] = Transaction()
            # The archiver compares only this key, so it is written even if it stays the same.
            if round_entry := snapshot.get(round_key := keys.build_key(keys.ROUNDS, number)):
                revisions = {round_key: round_entry.revision}
                by_number[number] = Transaction(revisions, {round_key: round_entry.value})
        by_number[number] = by_number[number].merge(rewrite)
    return [by_number[number] for number in sorted(by_number)]


def plan_audit_rewrite(snapshot: Snapshot, pseudonyms: Mapping[str, str]) -> list[Transaction]:
    """Rewrite the details of the audit entries, and the refusals that are stored for retries."""
    transactions = []
    for entry in (*snapshot.list(keys.AUDIT_ENTRIES), *snapshot.list(keys.AUDIT_REQUESTS)):
        rewritten = dict(record := from_json(entry.value))
        if details := record.get("details"):
            rewritten["details"] = {
                # The keys of a nested object are the names of settings.
                name: item if isinstance(item, dict) else replace_member_ids(item, pseudonyms, name)
                for name, item in details.items()
            }
        if refusal := record.get("refusal"):
            rewritten["refusal"] = [refusal[0], replace_quoted_ids(refusal[1], pseudonyms)]
        if rewritten != record:
            puts = {entry.key: to_json(rewritten)}
            transactions.append(Transaction({entry.key: entry.revision}, puts))
    return transactions


def rewrite_segment(
    archive_key: str, segment: bytes, pseudonyms: Mapping[str, str]
) -> bytes | None:
    """Return the segment with the pseudonyms, or None if it names none of the members."""
    frames, rewritten = split_frames(segment, 0), {}
    for number, frame in frames.items():
        if record := _rewrite_record(zlib.decompress(frame), FRAME_TYPES[archive_key], pseudonyms):
            rewritten[number] = zlib.compress(encode_json(record))
    return join_frames(frames | rewritten) if rewritten else None
