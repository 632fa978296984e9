"""What `layerfair status` and `layerfair report` say about members without a stand-in."""

from typing import get_args

import pytest

from layerfair.protocol.stand_in_coverage import MissingReason, StandInCoverage, describe_coverage


@pytest.mark.parametrize("reason", get_args(MissingReason))
def test_member_without_a_stand_in_is_called_unprotected(reason):
    coverage = StandInCoverage(
        overdue_member_count=5, represented_member_count=1, missing_counts={reason: 4}, step_share=0
    )
    _, line = describe_coverage(coverage).splitlines()
    assert line.startswith("  4 not protected by one: ")
    assert not line.endswith(f": {reason}.")  # It has a description.
    assert "none is needed" not in line
