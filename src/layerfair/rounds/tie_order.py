"""Keep the order of members with equal row counts when an erasure renames one.

Reports are computed at each read, and their largest members depend on that order.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import TypeVar

from layerfair.rounds.records import Commitment, RoundRecord
from layerfair.rounds.releases.records import CandidateResults, ReleaseResults

_Scores = TypeVar("_Scores", Commitment, CandidateResults, ReleaseResults)


def _fix_order(
    scores: _Scores, member_ids: Iterable[str], pseudonyms: Mapping[str, str]
) -> _Scores:
    ordered = sorted({*member_ids, *(scores.last_known or ())})
    renamed = [pseudonyms.get(member_id, member_id) for member_id in ordered]
    if scores.ordered_member_ids or renamed == sorted(renamed):
        return scores
    return replace(scores, ordered_member_ids=tuple(ordered))


def fix_round_order(
    record: RoundRecord, evaluated_ids: Iterable[str], pseudonyms: Mapping[str, str]
) -> RoundRecord:
    """Return `record` with the present order of its IDs, if `pseudonyms` would change that."""
    if record.commitment is None:
        return record
    member_ids = (*evaluated_ids, *record.commitment.revoked_scores)
    return replace(record, commitment=_fix_order(record.commitment, member_ids, pseudonyms))


def fix_candidate_order(
    results: CandidateResults, pseudonyms: Mapping[str, str]
) -> CandidateResults:
    member_ids = (
        *(pair.candidate.member_id for pair in results.pairs),
        *results.release_last_known,
    )
    return _fix_order(results, member_ids, pseudonyms)


def fix_release_order(results: ReleaseResults, pseudonyms: Mapping[str, str]) -> ReleaseResults:
    member_ids = (*(entry.member_id for entry in results.evaluations), *results.missing_member_ids)
    return _fix_order(results, member_ids, pseudonyms)
