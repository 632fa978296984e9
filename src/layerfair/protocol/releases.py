"""Releases and candidates in the HTTP API. See docs/releases.md.

These types also generate the OpenAPI schemas.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from typing_extensions import TypedDict  # pydantic needs this one before Python 3.12.

from layerfair.protocol.report import (
    Count,
    Fraction,
    Headline,
    MemberResult,
    Metric,
    Score,
    ScoreName,
    Timestamp,
    Visibility,
)

RELEASE_HEADER = "Layerfair-Release"
RELEASE_DIGEST_HEADER = "Layerfair-Release-Digest"
CANDIDATE_HEADER = "Layerfair-Candidate"
CANDIDATE_DIGEST_HEADER = "Layerfair-Candidate-Digest"

ReleaseApproval = Literal["automatic", "manual"]
ReleaseOrigin = Literal["comparison", "administrator", "rollback", "backup"]
# "undecided": too few members evaluated it. "withdrawn": the release or the model changed first.
CandidateOutcome = Literal["open", "won", "lost", "undecided", "withdrawn"]


@dataclass(frozen=True)
class CandidateNotice:
    """A candidate that awaits the caller's evaluation, and the release to compare it with."""

    number: int
    digest: str
    release_number: int | None = None
    """None if there is no release with the candidate's tensors."""
    release_digest: str | None = None

    def encode_headers(self) -> dict[str, str]:
        values = {
            CANDIDATE_HEADER: self.number,
            CANDIDATE_DIGEST_HEADER: self.digest,
            RELEASE_HEADER: self.release_number,
            RELEASE_DIGEST_HEADER: self.release_digest,
        }
        return {name: str(value) for name, value in values.items() if value is not None}


def parse_candidate_notice(get_header: Callable[[str], str | None]) -> CandidateNotice | None:
    """Return the notice in the headers of a response to `GET /v1/model`, if there is one."""
    number, digest = get_header(CANDIDATE_HEADER), get_header(CANDIDATE_DIGEST_HEADER)
    if number is None or digest is None:
        return None
    release_number = get_header(RELEASE_HEADER)
    return CandidateNotice(
        int(number),
        digest,
        None if release_number is None else int(release_number),
        get_header(RELEASE_DIGEST_HEADER),
    )


class ScoreSummary(TypedDict):
    """Statistics of the members' evaluations of the weights with `digest`."""

    digest: str
    evaluation_count: Count
    failed_evaluation_count: Count
    headline: Headline | None
    scores: dict[ScoreName, Score]
    metrics: dict[str, Metric]
    loss_summary: Metric | None
    fairness_score: Fraction | None
    own_result: MemberResult | None


class ReleaseSummary(ScoreSummary):
    """`version` is the newest version that the weights include."""

    number: Count
    version: Count
    candidate_number: Count | None
    origin: ReleaseOrigin
    reason: str
    released_at: Timestamp


class CandidateSummary(ScoreSummary):
    """`release` summarizes the same members' evaluations of release `release_number`."""

    number: Count
    version: Count
    outcome: CandidateOutcome
    reason: str
    opened_at: Timestamp
    decided_at: Timestamp | None
    missing_count: Count
    release_number: Count | None
    release: ScoreSummary | None


class MemberResults(TypedDict):
    """If `visibility` is "anonymous", every list and map of members holds only the caller."""

    visibility: Visibility
    members: dict[str, MemberResult]
    other_accuracies: list[Fraction]
    missing_member_ids: list[str]


class ReleaseReport(ReleaseSummary, MemberResults):
    """The response of `GET /v1/releases/{number}`."""


class CandidateReport(CandidateSummary, MemberResults):
    """The response of `GET /v1/candidates/{number}`."""

    release_members: dict[str, MemberResult]
