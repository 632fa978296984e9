"""Each check of releases fails on a real history into which one anomaly is written."""

import pytest
from faults.testbed import create_weights
from support.cluster import start_cluster, wait_until
from support.history_editor import OTHER_DIGEST, HistoryEditor, wait_for_events

from layerfair import Client
from layerfair.verification import Fault, Workload, check_history, load_history


@pytest.fixture(scope="module")
def recorded_history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("releases")
    settings = {"round_seconds": 0.3, "evaluation_timeout": 0.2, "release_interval": 2}
    with (
        start_cluster(directory, create_weights(), member_count=6, **settings) as cluster,
        Client(cluster.admin_kit) as admin,
        Workload(cluster.member_kits.values(), directory / "history", interval=0.1) as workload,
    ):
        workload.wait_for_rounds(12)
        wait_until(lambda: admin.get_release_report(3))
        kinds = ("pair", "anonymous_release_report", "anonymous_candidate_report")
        wait_for_events(directory / "history", *kinds)
    return load_history(directory / "history")


def edit_reports(kind, edit):
    """Edit every whole report of release 2, or of the candidate that became it."""

    def write_anomaly(editor):
        release = editor.find_event("release_report", number=2).response
        number = release["number" if kind == "release" else "candidate_number"]
        for event in editor.history.events:
            if event.kind == f"{kind}_report" and event.response.get("number") == number:
                edit(event.response)

    return write_anomaly


def repeat_event(kind, status=None, code="", request=(), **response):
    """Repeat a response about release or candidate 1 at the end, with the given changes."""
    return lambda editor: editor.append_event(
        editor.find_event(kind, number=1), status, code, request, **response
    )


def edit_anonymous_report(kind, **fields):
    return lambda editor: editor.find_event(f"anonymous_{kind}_report").response.update(fields)


def report_another_release(editor):
    first = editor.find_event("release_report", number=1).response
    edit_reports("release", lambda report: report.update(members=first["members"]))(editor)


def accept_wrong_digest(editor):
    event = editor.find_event("pair", 204)
    notice = event.request["notice"] | {"number": 1000, "digest": OTHER_DIGEST}
    editor.append_event(event, request={"notice": notice})


def serve_release_without_majority(editor):
    repeat_event("release")(editor)
    interval, urls = (editor.time - 0.1, editor.time + 1), editor.history.header["server_urls"]
    editor.history.faults.append(Fault("partition", *interval, urls, urls, interval))


def remove_winner_release(editor):
    editor.remove_events(lambda e: e.kind == "release_report" and e.response.get("number") == 2)


TWO_MEMBER_IDS = ["member-001", "member-002"]
ANOMALIES = [
    ("P2.release_stale", repeat_event("release")),
    ("P2.release_stale", repeat_event("release", 404, "not_found")),
    ("P2.release_stale", repeat_event("release_report", request={"number": None})),
    (
        "P2.release_stale",
        lambda e: e.append_event(e.find_event("status"), releases={"current": None}),
    ),
    ("P2.release_content", repeat_event("release", sha256=OTHER_DIGEST)),
    ("P2.release_content", repeat_event("candidate", sha256=OTHER_DIGEST)),
    ("P3.release_lost", repeat_event("release_report", 404, "report_not_found", {"number": 1})),
    ("P3.release_lost", remove_winner_release),
    ("P3.release_report_changed", repeat_event("release_report", reason="another")),
    ("P3.release_report_changed", repeat_event("candidate_report", outcome="withdrawn")),
    ("P4.release_fork", repeat_event("release", digest=OTHER_DIGEST)),
    ("P4.release_fork", repeat_event("candidate", digest=OTHER_DIGEST)),
    (
        "P4.release_fork",
        edit_reports("candidate", lambda r: r["release"].update(digest=OTHER_DIGEST)),
    ),
    ("P4.minority_answered", serve_release_without_majority),
    ("P5.release_source", edit_reports("candidate", lambda r: r.update(outcome="lost"))),
    ("P5.release_source", edit_reports("release", lambda r: r.update(candidate_number=1))),
    ("P5.release_source", edit_reports("release", lambda r: r.update(origin="backup"))),
    (
        "P5.release_source",
        # Release 2 can be a single version, but not version 1.
        edit_reports(
            "release", lambda r: r.update(origin="rollback", candidate_number=None, version=1)
        ),
    ),
    ("P5.release_accuracy", report_another_release),
    (
        "P5.release_accuracy",
        edit_reports("candidate", lambda r: r.update(release_members=r["members"])),
    ),
    ("P5.release_evaluation_lost", edit_reports("candidate", lambda r: r["members"].popitem())),
    ("P5.release_score", edit_reports("release", lambda r: r.update(fairness_score=0.5))),
    (
        "P5.release_score",
        edit_reports("release", lambda r: r["headline"].update(metric="accuracy")),
    ),
    ("P5.wrong_digest", accept_wrong_digest),
    ("P5.anonymous_release_report", edit_anonymous_report("release", other_accuracies=[0.1])),
    ("P5.anonymous_release_report", edit_anonymous_report("candidate", own_result={})),
    ("privacy.release", edit_anonymous_report("release", missing_member_ids=TWO_MEMBER_IDS)),
    ("privacy.release", edit_anonymous_report("candidate", missing_member_ids=TWO_MEMBER_IDS)),
    (
        "privacy.release",
        lambda e: e.find_event("status").response["releases"].update(missing=TWO_MEMBER_IDS),
    ),
]


def test_recorded_history_has_no_violation(recorded_history):
    result = check_history(recorded_history)
    assert result.violations == []
    assert result.encoding_counts["release origin comparison"] >= 3
    assert result.encoding_counts["candidate download steps"]


@pytest.mark.parametrize(("check", "write_anomaly"), ANOMALIES, ids=[c for c, _ in ANOMALIES])
def test_anomaly_is_detected(recorded_history, check, write_anomaly):
    editor = HistoryEditor(recorded_history)
    write_anomaly(editor)
    assert check in editor.list_checks()


@pytest.mark.parametrize("has_restore", [False, True])
def test_only_a_restore_may_withdraw_a_released_candidate(recorded_history, has_restore):
    editor = HistoryEditor(recorded_history)
    if has_restore:
        editor.history.faults.append(Fault("backup_restore", 0, editor.time))
    else:
        editor.remove_events(lambda e: e.kind == "candidate_report")
    reports = recorded_history.select_events("candidate_report", 200)
    editor.append_event(next(e for e in reports if e.response["number"] == 1), outcome="withdrawn")
    assert ("P5.release_source" in editor.list_checks()) != has_restore


def test_release_of_a_losing_candidate_is_detected_during_a_restore(recorded_history):
    editor = HistoryEditor(recorded_history)
    editor.remove_events(lambda e: e.kind == "candidate_report")
    editor.history.faults.append(Fault("backup_restore", 0, editor.time))
    reports = recorded_history.select_events("candidate_report", 200)
    editor.append_event(next(e for e in reports if e.response["number"] == 1), outcome="lost")
    assert "P5.release_source" in editor.list_checks()
