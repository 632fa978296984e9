"""No interleaving within the failure model lets `decide_start` lose an acknowledged write."""

import os

import pytest
from support import start_model
from support.start_model import Bounds, StartModel

from layerfair.supervisor import clean_stop, start_decision
from layerfair.supervisor.disk import DiskRecord
from layerfair.supervisor.start_decision import Start

BOUNDS = [
    Bounds(3, "write outage confirm partition"),
    Bounds(3, "outage stall write outage"),
    Bounds(3, "write outage confirm outage", is_symmetry_assumed=True),
    Bounds(5, "write outage", is_symmetry_assumed=True),
    Bounds(3, "stop partition write outage partition", is_symmetry_assumed=True),
    Bounds(3, "stop loss partition write loss partition"),
    Bounds(3, "stop partition stop partition write loss"),
    Bounds(3, "write outage withdraw"),
    Bounds(3, "promote write outage withdraw"),
    Bounds(5, "stop loss partition write loss", is_symmetry_assumed=True),
]
if os.environ.get("LAYERFAIR_DEEP_ENUMERATION"):  # journal/start-decisions.md has their durations.
    BOUNDS += [
        Bounds(3, "write outage confirm outage"),
        Bounds(3, "write outage partition confirm partition"),
        Bounds(3, "write outage stall confirm partition"),
        Bounds(3, "outage write read outage confirm partition", is_symmetry_assumed=True),
        Bounds(3, "any any any any", is_symmetry_assumed=True),
        Bounds(3, "write stop outage partition"),
        Bounds(3, "write outage withdraw outage", is_symmetry_assumed=True),
        Bounds(3, "write outage withdraw confirm partition", is_symmetry_assumed=True),
        Bounds(3, "outage withdraw stall write outage", is_symmetry_assumed=True),
        Bounds(3, "promote withdraw write outage withdraw partition", is_symmetry_assumed=True),
        Bounds(5, "write outage withdraw", is_symmetry_assumed=True),
        Bounds(3, "write outage confirm stop partition"),
        Bounds(3, "write stop outage stop partition", is_symmetry_assumed=True),
        Bounds(3, "stop partition stop partition write outage", is_symmetry_assumed=True),
        Bounds(3, "stop partition write outage partition"),
        Bounds(3, "stop outage confirm partition write outage", is_symmetry_assumed=True),
        Bounds(5, "stop loss partition write loss partition", is_symmetry_assumed=True),
        Bounds(5, "write outage confirm", is_symmetry_assumed=True),
        Bounds(5, "write outage partition", is_symmetry_assumed=True),
    ]


def find_lost_write(*arguments, **options):
    return StartModel(Bounds(*arguments, **options)).find_lost_write().lost_write_trace


@pytest.mark.parametrize("bounds", BOUNDS, ids=lambda item: f"{item.server_count} {item.schedule}")
def test_no_acknowledged_write_is_lost(bounds):
    result = StartModel(bounds).find_lost_write()
    assert result.lost_write_trace is None
    assert result.state_count > 10_000


@pytest.mark.parametrize(
    ("function_name", "planted_result", "server_count", "schedule"),
    [
        ("_is_outranked", False, 3, "write outage"),
        ("_list_voter_entries", [(9, 9)], 3, "write outage withdraw"),
        ("_has_latest_log", True, 3, "write outage"),
        ("_describe_missing_disks", None, 3, "write outage partition"),
        ("_describe_unproven_voters", None, 3, "write outage confirm"),
        ("_describe_marked_peers", None, 3, "write outage confirm partition"),
        ("_describe_unaware_peers", None, 3, "write outage partition confirm partition"),
        ("_describe_absent_witnesses", None, 3, "stop partition write outage"),
        ("_needs_announcement", False, 3, "outage stall write outage"),
        ("_get_rank", (True, (0, 0), ""), 5, "write outage"),
    ],
)
def test_planted_bug_is_found(monkeypatch, function_name, planted_result, server_count, schedule):
    monkeypatch.setattr(start_decision, function_name, lambda *arguments: planted_result)
    assert find_lost_write(server_count, schedule, is_symmetry_assumed=True)


def test_start_that_records_no_log_end_loses_a_write(monkeypatch):
    resume_recording = start_model.resume_recording
    monkeypatch.setattr(
        start_model,
        "resume_recording",
        lambda item: resume_recording(item).update(start_entry=(0, 0)),
    )
    assert find_lost_write(3, "write outage confirm outage", is_symmetry_assumed=True)


def test_learner_that_never_counts_as_a_voter_loses_a_write(monkeypatch):
    monkeypatch.setattr(DiskRecord, "may_be_voter", property(lambda record: record.is_voter))
    assert find_lost_write(3, "promote write outage")


def test_witness_that_keeps_its_token_loses_a_write(monkeypatch):
    monkeypatch.setattr(
        start_model,
        "contact_witnesses",
        lambda server, names: server.update(contacted_names=server.uncontacted_names & names),
    )
    assert find_lost_write(3, "stop write outage", is_symmetry_assumed=True)


def select_any_voters(server_count, reports):
    return {report.server_name: start_model.TOKEN for report in reports if report.is_voting}


def is_confirmed_by_one_witness(record, last_entry, reports):
    return bool(record.latest_stop) and any(report.session_tokens.previous for report in reports)


@pytest.mark.parametrize(
    ("function_name", "planted_function"),
    [
        ("select_witness_tokens", select_any_voters),
        ("is_confirmed_by_witnesses", is_confirmed_by_one_witness),
    ],
)
def test_too_few_witnesses_lose_a_write(monkeypatch, function_name, planted_function):
    monkeypatch.setattr(clean_stop, function_name, planted_function)
    assert find_lost_write(5, "stop partition write loss", is_symmetry_assumed=True)


def test_witnessed_disk_that_skips_the_waits_of_a_confirmed_one_loses_a_write(monkeypatch):
    check_disk = start_model.check_disk
    monkeypatch.setattr(
        start_model, "check_disk", lambda *arguments: (check_disk(*arguments)[0], False)
    )
    assert find_lost_write(3, "write stop outage partition", is_symmetry_assumed=True)


@pytest.mark.parametrize(
    ("may_record_stop", "schedule"),
    [
        (lambda *arguments: True, "write outage stop partition"),
        (lambda has_started, is_proven, *_: is_proven, "write outage confirm stop"),
    ],
    ids=["unproven", "confirmed"],
)
def test_stop_that_proves_a_waiting_disk_loses_a_write(monkeypatch, may_record_stop, schedule):
    monkeypatch.setattr(clean_stop, "may_record_stop", may_record_stop)
    assert find_lost_write(3, schedule, is_symmetry_assumed=True)


@pytest.mark.parametrize("server_count", [3, 4, 5])
def test_witnessed_reboot_restores_a_bare_majority(server_count):
    model = StartModel(Bounds(server_count, "stop"))
    running = start_model.create_running_server((1,))
    state = start_model.State((running,) * server_count)
    witness_indexes = model.list_peer_indexes(0)[: server_count // 2]
    state = dict(model.iterate_stops(state))["stop and reboot", 0, witness_indexes]
    for _ in range(2):  # The announcement, and the start.
        (state,) = model.iterate_polls(state, 0, witness_indexes)
    assert state.servers[0].is_running


def test_running_peer_with_every_write_cannot_prove_a_rebooted_disk(monkeypatch):
    def decide_or_trust_peer(disk, reports, *arguments):
        entries = [r.last_entry for r in reports if r.is_voting and r.is_disk_proven]
        is_trusted = not disk.fault and (2, 2) in entries  # The entry of the only write.
        return Start() if is_trusted else decide_start(disk, reports, *arguments)

    decide_start = start_decision.decide_start
    monkeypatch.setattr(start_decision, "decide_start", decide_or_trust_peer)
    assert find_lost_write(3, "write outage")


@pytest.mark.parametrize("fault", ["may_revert_memory", "may_confirm_reverted_disk"])
def test_fault_outside_the_failure_model_loses_a_write(fault):
    assert find_lost_write(3, "write outage confirm", **{fault: True})
