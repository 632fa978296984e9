"""Releases and candidates in the HTTP API. See docs/releases.md.

These types also generate the OpenAPI schemas.
"""

from typing import Literal

from typing_extensions import TypedDict

from layerfair.protocol.report import (
    Count,
    MemberResult,
    MetricName,
    OtherScores,
    Statistics,
    Timestamp,
    Visibility,
)

ReleaseApproval = Literal["automatic", "manual"]
ReleaseOrigin = Literal["comparison", "administrator", "rollback", "backup"]
# "undecided": too few members evaluated it. "withdrawn": the release or the model changed first.
CandidateOutcome = Literal["open", "won", "lost", "undecided", "withdrawn"]


class ScoreSummary(Statistics):
    """Statistics of the members' evaluations of the weights with `digest`."""

    digest: str
    evaluation_count: Count
    failed_evaluation_count: Count
    primary_metric: MetricName | None
    own_result: MemberResult | None


class Harm(TypedDict, total=False):
    """Members whose own evaluations show that a winner is clearly worse than an earlier release.

    The field is omitted if it is empty. If reports are anonymous, a member sees only itself.
    """

    harmed_member_ids: list[str]


class ReleaseSummary(ScoreSummary, Harm):
    """`version` is the newest version that the weights include."""

    number: Count
    version: Count
    candidate_number: Count | None
    origin: ReleaseOrigin
    reason: str
    released_at: Timestamp


class CandidateSummary(ScoreSummary, Harm):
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


class MemberResults(OtherScores):
    """If `visibility` is "anonymous", every list and map of members holds only the caller."""

    visibility: Visibility
    members: dict[str, MemberResult]
    last_known_members: dict[str, MemberResult]
    missing_member_ids: list[str]


class ReleaseReport(ReleaseSummary, MemberResults):
    """The response of `GET /v1/releases/{number}`."""


class CandidateReport(CandidateSummary, MemberResults):
    """The response of `GET /v1/candidates/{number}`."""

    release_members: dict[str, MemberResult]


class RetainedRelease(TypedDict):
    """A release whose weights are stored."""

    number: Count
    version: Count
    digest: str
    size_bytes: Count
    released_at: Timestamp
