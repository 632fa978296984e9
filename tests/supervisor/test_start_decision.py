"""The cases of `decide_start`, for server a of three."""

from dataclasses import replace
from pathlib import Path

import pytest

from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.membership import EtcdMember
from layerfair.supervisor.peers import PeerReport
from layerfair.supervisor.start_decision import (
    DiskState,
    Exit,
    Probe,
    ProbeResults,
    QuorumView,
    Rejoin,
    Start,
    Timeouts,
    Wait,
    decide_start,
    is_quorum_view_needed,
)

RECORD = DiskRecord(server_name="a", position=Position(0, 5), member_id=1)
ACCEPTED = RECORD.model_copy(update={"is_rollback_accepted": True})
FAULTY = RECORD.model_copy(update={"fault": "the Raft log is missing"})
WITH_LATER_POSITION = RECORD.model_copy(update={"observed_positions": {"a": Position(0, 6)}})
REBOOTED = DiskState("a", ("a", "b", "c"), Path("/a"), RECORD, last_entry=(2, 10))
ANNOUNCED = replace(REBOOTED, is_start_announced=True)
PROVEN = replace(REBOOTED, is_proven=True)
CONFIRMED = replace(ANNOUNCED, is_proven=True, is_confirmed=True)
MEMBER = EtcdMember(1, "", is_learner=False, has_started=True)
QUORUM = QuorumView(RECORD.position, MEMBER)
LATER_ENTRY = (2, 11)


def create_reports(names, **fields):
    defaults = {
        "record": RECORD,
        "is_etcd_running": False,
        "last_entry": (2, 10),
        "marked_peer_names": ("a",),
    }
    return [PeerReport(server_name=name, **defaults | fields) for name in names]


RUNNING = create_reports("bc", is_etcd_running=True)


def get_decision(disk, reports, elapsed_seconds=6, **results):
    return decide_start(disk, reports, ProbeResults(**results), elapsed_seconds, Timeouts(2, 6))


def create_lagging_reports(**fields):
    return create_reports("bc", is_disk_proven=False, last_entry=(1, 1), **fields)


@pytest.mark.parametrize(
    ("disk", "reports", "expected_text"),
    [
        (PROVEN, [], "1 of the 2 needed servers"),
        (PROVEN, create_reports("bc", record=FAULTY), "1 of the 2 needed servers"),
        (PROVEN, create_reports("b", record=WITH_LATER_POSITION), "b has recorded"),
        (replace(PROVEN, record=FAULTY), RUNNING, "a rejoin needs a majority"),
        (replace(PROVEN, database_damage="malformed"), create_reports("b"), "malformed; start"),
        (ANNOUNCED, RUNNING[:1], "while c cannot be reached"),
        (replace(ANNOUNCED, record=ACCEPTED), create_reports("b"), "may hold the later writes"),
        (ANNOUNCED, create_reports("bc", last_entry=LATER_ENTRY), "must form a majority first"),
        (ANNOUNCED, create_lagging_reports(marked_peer_names=()), "b, c has not stored"),
        (ANNOUNCED, create_lagging_reports(unreachable_names=("a",)), "b does not reach"),
        (
            ANNOUNCED,
            create_lagging_reports(unreachable_names=("a",), marked_peer_names=()),
            "b does not reach",
        ),
        (
            CONFIRMED,
            create_reports("b", is_disk_proven=False, is_start_announced=True),
            "Confirm that disk too",
        ),
        (replace(CONFIRMED, marker_paths={"c": Path("/a b")}), create_reports("b"), "rm '/a b'"),
    ],
)
def test_unsafe_start_waits_and_withdraws_its_announcement(disk, reports, expected_text):
    decision = get_decision(disk, reports)
    assert expected_text in decision.reason
    assert not decision.is_start_announced


@pytest.mark.parametrize(
    ("disk", "reports", "timeout"),
    [
        (PROVEN, create_reports("bc"), 0),
        (PROVEN, create_reports("b"), 2),
        (PROVEN, RUNNING, 6),
        (replace(PROVEN, defect="etcd keeps failing on it"), create_reports("bc"), 0),
        (replace(PROVEN, database_damage="malformed"), create_reports("bc"), 6),
        (ANNOUNCED, create_lagging_reports(), 0),
        (CONFIRMED, create_reports("b"), 2),
        (replace(ANNOUNCED, record=ACCEPTED), create_reports("b", record=ACCEPTED), 2),
    ],
)
def test_safe_start_follows_its_timeout(disk, reports, timeout):
    assert get_decision(disk, reports, timeout - 0.1) == Wait()
    assert get_decision(disk, reports, timeout) == Start()


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        ({"quorum": QUORUM}, Start(has_barrier=True)),
        ({"has_barrier": True}, Start(has_barrier=True)),
        ({"committed_entries": {"b": (2, 10), "c": (1, 99)}}, Start()),
    ],
)
def test_probe_starts_a_rebooted_disk_only_after_its_announcement(results, expected):
    assert get_decision(REBOOTED, RUNNING).probes == (Probe.BARRIER, Probe.COMMITTED_ENTRIES)
    assert get_decision(REBOOTED, RUNNING, **results) == Wait(is_start_announced=True)
    assert get_decision(ANNOUNCED, RUNNING, **results) == expected


@pytest.mark.parametrize("entry", [LATER_ENTRY, None])
def test_voter_that_may_have_a_later_entry_stops_a_rebooted_disk(entry):
    assert get_decision(ANNOUNCED, RUNNING, committed_entries={"b": (2, 10), "c": entry}).reason


@pytest.mark.parametrize(
    ("disk", "quorum", "expected_text"),
    [
        (replace(REBOOTED, record=None), QUORUM, "no usable etcd member"),
        (replace(PROVEN, record=FAULTY, defect="corrupt"), QUORUM, "is missing; corrupt"),
        (replace(PROVEN, database_damage="malformed"), QUORUM, "malformed"),
        (replace(PROVEN, has_raft_log=False), QUORUM, "has run before"),
        (PROVEN, QuorumView(Position(0, 6), MEMBER), "old copy"),
        (PROVEN, QuorumView(RECORD.position, None), "was removed"),
        (PROVEN, QuorumView(RECORD.position, replace(MEMBER, member_id=2)), "was removed"),
    ],
)
def test_faulty_disk_rejoins_after_a_barrier(disk, quorum, expected_text):
    assert is_quorum_view_needed(disk, RUNNING)
    assert isinstance(decision := get_decision(disk, RUNNING, quorum=quorum), Rejoin)
    assert expected_text in decision.reason
    assert not isinstance(get_decision(disk, RUNNING), Rejoin)


def test_disk_with_writes_that_the_quorum_has_lost_is_kept():
    disk = replace(PROVEN, record=WITH_LATER_POSITION, defect="corrupt")
    assert get_decision(disk, RUNNING, quorum=QUORUM) == Exit()


@pytest.mark.parametrize(("peer_record", "is_cancelled"), [(RECORD, True), (ACCEPTED, False)])
def test_only_a_quorum_of_current_disks_cancels_a_rollback(peer_record, is_cancelled):
    reports = create_reports("b") + create_reports("c", record=peer_record)
    decision = get_decision(replace(ANNOUNCED, record=ACCEPTED), reports, quorum=QUORUM)
    assert decision == Start(has_barrier=True, is_rollback_cancelled=is_cancelled)
