"""A short absence under fast drift, through real servers that lose their coordinator."""

import pytest
from absence_support.data import SyntheticRows
from absence_support.runs import run_task
from absence_support.tasks import create_task

pytest.importorskip("torch")
absence_cluster = pytest.importorskip("absence_support.cluster")

SEED = 13001
# The present members' labelling function turns by 90 degrees while the others are absent.
TASK = create_task(
    SyntheticRows("drift", group_sizes=(6, 4)),
    absent_round_count=45,
    departure_round=35,
    round_count=76,
    shift_rounds=tuple(range(46, 76)),
    optimizer="adamw",
    learning_rate=5e-3,
)


@pytest.mark.timeout(1200)
def test_servers_protect_the_absent_group_as_fair_aggregator_does():
    """The servers decide candidates in the background, and so can release other versions.

    In one process, another `release_interval` moves both figures by up to 4 points. The equality of
    single rounds is tested in tests/stand_ins.
    """
    expected = run_task(TASK, "fair", SEED)
    unprotected = run_task(TASK, "fair:send_references=false", SEED)
    actual = absence_cluster.run_task(TASK, SEED)
    gain = expected["lowest_worst_decile"] - unprotected["lowest_worst_decile"]
    assert gain > 12
    assert actual["represented_round_count"] >= 28
    assert abs(actual["lowest_worst_decile"] - expected["lowest_worst_decile"]) < gain / 2
    assert abs(actual["present_mean"] - expected["present_mean"]) < 7
