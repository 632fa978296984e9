"""The status says whom a release's figures omit."""

import pytest

from layerfair.cli.release_status import format_release_status
from layerfair.protocol.status import CurrentRelease, ReleaseStatus


@pytest.mark.parametrize(
    ("member_count", "omitted_count", "expected_remark"),
    [
        (10, 0, "; 2 of 10 members have no such score of this model"),
        (10, 2, ""),
        (8, 0, ""),
        (7, 0, ""),
    ],
)
def test_status_counts_the_members_without_a_score(member_count, omitted_count, expected_remark):
    headline = {
        "metric": "auc",
        "all_members": {"member_count": 8, "worst_decile": 0.9, "mean": 0.9},
    }
    if omitted_count:
        headline["omitted"] = {"member_count": omitted_count, "worst_decile_auc": 0.6}
    fields = {"number": 1, "version": 1, "digest": "", "age_seconds": 1, "reason": ""}
    release = CurrentRelease.model_construct(**fields, headline=headline, own_result=None)
    others = ("last_candidate", "open_candidate", "recommended_candidate", "is_stalled")
    status = ReleaseStatus.model_construct(current=release, **dict.fromkeys(others))
    assert f"mean 90.0% (AUC){expected_remark}\n" in format_release_status(status, member_count)
