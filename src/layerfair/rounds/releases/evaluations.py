"""Announce the open candidate to a member, and record its evaluations of it and of the release."""

import zlib
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.protocol.release_headers import CandidateNotice
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation, reduce_evaluation
from layerfair.rounds.members import create_authentication_error
from layerfair.rounds.records import (
    Published,
    StoredEvaluation,
    find_record,
    get_record,
    get_revisions,
)
from layerfair.rounds.releases.records import (
    Candidate,
    CandidateResults,
    EvaluationPair,
    Release,
    ReleaseEvaluation,
    Releases,
    get_releases,
)

FENCE_KEYS = tuple(f"{keys.CANDIDATE_EVALUATED}/{index}" for index in range(256))
"""Each evaluation rewrites one. Transactions that write the same key cannot share a Raft entry."""


def _get_pair_key(member_id: str | None) -> str:
    return keys.build_key(keys.CANDIDATE_EVALUATIONS, member_id or "")


def list_notice_keys(member_id: str | None) -> list[str]:
    return [keys.RELEASES, keys.PUBLISHED, _get_pair_key(member_id)]


def find_notice(snapshot: Snapshot, member_id: str | None) -> CandidateNotice | None:
    """Return the candidate that awaits this member, from a snapshot of `list_notice_keys`."""
    candidate = get_releases(snapshot).open_candidate
    if (
        candidate is None
        or candidate.is_closing
        or member_id is None
        or snapshot.get(_get_pair_key(member_id))
        or candidate.is_discarded(get_record(snapshot, keys.PUBLISHED, Published))
    ):
        return None
    if (release := candidate.release) is None:
        return CandidateNotice(candidate.number, candidate.model.digest)
    return CandidateNotice(
        candidate.number, candidate.model.digest, release.number, release.model.digest
    )


def get_open_candidate(releases: Releases, number: int) -> Candidate:
    """Return candidate `number`, or raise RequestError if it is not open."""
    if releases.open_candidate and releases.open_candidate.number == number:
        return releases.open_candidate
    if not 1 <= number < releases.next_candidate_number:
        raise RequestError("not_found", f"candidate {number} does not exist")
    raise RequestError("evaluation_window_closed", f"candidate {number} has been closed")


async def stop_evaluations(metadata: MetadataStore) -> None:
    """Refuse further evaluations of the open candidate, after one has prevented its closure.

    With thousands of members, planning the closure takes longer than the gaps between evaluations.
    If the caller then fails, the candidate is decided as usual, with the evaluations that it has.
    """
    snapshot = await metadata.read(keys.RELEASES)
    releases = get_releases(snapshot)
    if (candidate := releases.open_candidate) and not candidate.is_closing:
        releases = replace(releases, open_candidate=replace(candidate, is_closing=True))
        puts = {keys.RELEASES: encode_json(releases)}
        await metadata.commit(Transaction(get_revisions(snapshot, keys.RELEASES), puts))


def _check_and_reduce(
    name: str, bound: BoundEvaluation, model: Candidate | Release
) -> StoredEvaluation:
    if bound.digest != model.model.digest:
        raise InvalidUpdateError(
            f"{name} {model.number}: expected digest {model.model.digest}, received {bound.digest}"
        )
    return reduce_evaluation(bound.member_id, model.version, bound.evaluation)


async def record_pair(
    metadata: MetadataStore,
    number: int,
    of_candidate: BoundEvaluation,
    of_release: BoundEvaluation | None,
    credential_key: str,
) -> None:
    """Save a member's first evaluations for candidate `number`. A repetition changes nothing."""
    member_id = of_candidate.member_id
    pair_key = _get_pair_key(member_id)
    results_key = keys.build_key(keys.CANDIDATE_RESULTS, number)
    while True:
        snapshot = await metadata.read(keys.RELEASES, pair_key, results_key, credential_key)
        if snapshot.get(credential_key) is None:  # Revoked while the body was arriving.
            raise create_authentication_error()
        results = find_record(snapshot, results_key, CandidateResults)
        if results and any(pair.candidate.member_id == member_id for pair in results.pairs):
            return
        candidate = get_open_candidate(get_releases(snapshot), number)
        if candidate.is_closing and not snapshot.get(pair_key):
            raise RequestError("evaluation_window_closed", f"candidate {number} has been closed")
        pair, puts = (
            EvaluationPair(_check_and_reduce("candidate", of_candidate, candidate), None),
            {},
        )
        if (release := candidate.release) and of_release:
            evaluation = _check_and_reduce("release", of_release, release)
            pair = EvaluationPair(pair.candidate, evaluation)
            release_key = keys.build_key(keys.RELEASE_EVALUATIONS, member_id)
            puts[release_key] = encode_json(ReleaseEvaluation(release.number, evaluation))
        elif release or of_release:
            expected = f"an evaluation of release {release.number}" if release else "null"
            raise InvalidUpdateError(f"for candidate {number}, release must be {expected}")
        puts[pair_key] = encode_json(pair)
        puts[FENCE_KEYS[zlib.crc32(member_id.encode()) % len(FENCE_KEYS)]] = encode_json(number)
        revisions = get_revisions(snapshot, keys.RELEASES, pair_key, credential_key)
        transaction = Transaction(revisions, puts)
        if snapshot.get(pair_key) or await metadata.commit(transaction):
            return
