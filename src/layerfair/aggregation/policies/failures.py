"""Failed evaluations, which the regression guard counts without a reference loss.

A member whose evaluation fails on any weights is exempt: its failures alone cause no restore.
"""

from dataclasses import dataclass, replace
from typing import Self

from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT, Reports
from layerfair.aggregation.ranks import compute_outlier_limit, compute_quorum
from layerfair.aggregation.records import AggregatorState, MemberFailure


@dataclass(frozen=True)
class FailureCounts:
    """Of the reports after the good version: those of the latest version, or up to a quorum."""

    report_count: int = 0
    failed_count: int = 0
    exempt_count: int = 0
    outlier_limit: int = 0
    has_new_failure: bool = False
    """Whether one began after the good version or on a discarded one, so a restore may cure it."""

    @classmethod
    def from_state(cls, state: AggregatorState) -> Self:
        """All counts are 0 without a quorum of the members that reported recently."""
        versions = {key: loss.version for key, loss in state.losses.items() if not loss.has_failed}
        versions |= {key: failure.version for key, failure in state.guard.failures.items()}
        exempt_ids = {key for key, failure in state.guard.failures.items() if failure.is_exempt}
        active = [
            version
            for member_id, version in versions.items()
            if member_id not in exempt_ids and version > state.version - RECENT_ROUND_COUNT
        ]
        later = sorted(
            (item for item in active if item > state.guard.last_good_version), reverse=True
        )
        if len(later) < (quorum := compute_quorum(len(active))):
            return cls()
        member_ids = {key for key, version in versions.items() if version >= later[quorum - 1]}
        failures = [state.guard.failures[key] for key in member_ids & state.guard.failures.keys()]
        return cls(
            len(member_ids),
            len(failures),
            len(member_ids & exempt_ids),
            compute_outlier_limit(len(versions)),
            any(
                version > state.guard.last_good_version or state.lineage.is_discarded(version)
                for version in (failure.first_version for failure in failures)
            ),
        )

    @property
    def are_significant(self) -> bool:
        """Whether the members that fail and are not exempt exceed the outliers, or are most."""
        limit = min(self.outlier_limit, (self.report_count - self.exempt_count) // 2)
        return self.failed_count - self.exempt_count > limit

    @property
    def have_most_failed(self) -> bool:
        is_majority = self.failed_count > self.report_count // 2
        return self.are_significant and is_majority and self.has_new_failure


def record_failures(state: AggregatorState, reports: Reports) -> AggregatorState:
    """Return `state` with the failures in `reports`. Call this before recording their losses."""
    failures = dict(state.guard.failures)
    for member_id, (version, loss) in reports.items():
        failure = failures.get(member_id)
        if (previous := failure or state.losses.get(member_id)) and version <= previous.version:
            continue
        if loss is None:
            failure = failure or MemberFailure(version, version)
            is_exempt = failure.is_exempt or version == state.guard.last_good_version
            failures[member_id] = replace(failure, version=version, is_exempt=is_exempt)
        elif failure:
            del failures[member_id]
    return replace(state, guard=replace(state.guard, failures=failures))


def exempt_lasting_failures(state: AggregatorState) -> AggregatorState:
    """Exempt the members that have failed for long. They may never evaluate a good version.

    Absence after a failure on a discarded version does not count: that version can be the cause.
    """

    def count_failed_versions(failure: MemberFailure) -> int:
        last_version = (
            failure.version if state.lineage.is_discarded(failure.version) else state.version
        )
        return last_version - failure.first_version

    failures = {
        member_id: replace(failure, is_exempt=True)
        for member_id, failure in state.guard.failures.items()
        if count_failed_versions(failure) >= RECENT_ROUND_COUNT
    }
    return replace(state, guard=replace(state.guard, failures=state.guard.failures | failures))
