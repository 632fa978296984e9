import pytest

from layerfair import LayerfairError, Receipt
from layerfair.demo.audit import audit_updates

COMMITTED = Receipt("u", "committed", 1, None)
REJECTED = Receipt("u", "rejected", 1, "superseded")


def build_reports(*round_numbers):
    updates = [{"member_id": "a", "update_id": "u"}]
    return [{"round_number": number, "updates": updates} for number in round_numbers]


def test_committed_and_rejected_updates_are_counted():
    states = audit_updates({("a", "u"): COMMITTED, ("b", "u"): REJECTED}, build_reports(1))
    assert states == {"committed": 1, "rejected": 1}


@pytest.mark.parametrize(
    ("receipt", "round_numbers"),
    [
        pytest.param(COMMITTED, (), id="lost"),
        pytest.param(COMMITTED, (1, 2), id="applied-twice"),
        pytest.param(COMMITTED, (2,), id="other-round"),
        pytest.param(REJECTED, (1,), id="rejected-but-applied"),
        pytest.param(Receipt("u", "pending", 1, None), (), id="pending"),
        pytest.param(None, (), id="no-receipt"),
    ],
)
def test_contradiction_fails(receipt, round_numbers):
    with pytest.raises(LayerfairError, match="update 'u' of a is in rounds"):
        audit_updates({("a", "u"): receipt}, build_reports(*round_numbers))


def test_unacknowledged_update_in_a_report_fails():
    with pytest.raises(LayerfairError, match="with receipt None"):
        audit_updates({}, build_reports(1))
