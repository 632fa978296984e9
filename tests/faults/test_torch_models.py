"""Three models with PyTorch members pass the checks, and each alteration of their record fails."""

from dataclasses import replace

import pytest
from faults.model_checks import (
    FOREIGN_UPDATE_KIND,
    check_isolation,
    check_model,
    load_histories,
)
from faults.test_seeded_campaigns import run_campaign
from support.history_editor import HistoryEditor

from layerfair.verification import Fault
from layerfair.verification.updates import get_entry_key

NAME, OTHER_NAME = "torch-1000", "torch-20000"


def test_promises_hold_for_pytorch_members_and_each_altered_record_fails(tmp_path):
    """One test, so that parallel workers do not each run the campaign."""
    pytest.importorskip("torch")
    run_campaign(tmp_path, 3, 14, ["kill"], "--torch-models", 1_000, 20_000, 400_000)
    histories = load_histories(tmp_path / "campaign")
    assert len(histories) == 4
    for alter_record, expected_text in (
        (lose_update, "P1.lost"),
        (serve_older_version, "P2.stale_read"),
        (lose_report, "P3.report_lost"),
        (serve_foreign_version, "P4.fork"),
        (change_accuracy, "P5.accuracy"),
        (change_balanced_accuracy, "P5.accuracy"),
        (exchange_update_files, "replay.weights"),
        (add_stall, "16.0 s without progress"),
    ):
        alter_record(editor := HistoryEditor(histories[NAME]), histories[OTHER_NAME])
        assert expected_text in "\n".join(check_model(NAME, editor.history)), alter_record
    for alter_record, expected_text in (
        (accept_foreign_update, f"model {NAME} accepted the update"),
        (serve_foreign_version, f"of model {OTHER_NAME}"),
        (serve_foreign_receipt, f"of model {OTHER_NAME}"),
        (serve_foreign_report, f"of model {OTHER_NAME}"),
    ):
        alter_record(editor := HistoryEditor(histories[NAME]), histories[OTHER_NAME])
        failures = check_isolation(histories | {NAME: editor.history})
        assert expected_text in "\n".join(failures), alter_record


def list_reports(editor, round_number):
    reports = (e.response for e in editor.history.events if (e.kind, e.status) == ("report", 200))
    return [report for report in reports if report["round_number"] == round_number]


def list_events(history, kind):
    """Unlike `select_events`, this caches nothing that a later alteration would outdate."""
    return [event for event in history.events if (event.kind, event.status) == (kind, 200)]


def lose_update(editor, _):
    for report in list_reports(editor, 1):
        report["updates"].pop()


def serve_older_version(editor, _):
    editor.append_event(list_events(editor.history, "model")[0], request={"after_version": None})


def lose_report(editor, _):
    editor.append_event(editor.find_event("report"), 404, "report_not_found")


def change_accuracy(editor, _):
    for report in list_reports(editor, 1):
        next(iter(report["evaluations"].values()))["accuracy"] += 0.01


def change_balanced_accuracy(editor, _):
    for report in list_reports(editor, 1):
        next(iter(report["evaluations"].values()))["metrics"]["balanced_accuracy"] += 0.01


def exchange_update_files(editor, _):
    """Record that the first round's members sent the file of the last update."""
    uploads = list_events(editor.history, "update")
    keys = {get_entry_key(entry) for entry in list_reports(editor, 1)[0]["updates"]}
    for upload in uploads:
        if (upload.member_id, upload.request["update_id"]) in keys:
            upload.request["file_digest"] = uploads[-1].request["file_digest"]


def add_stall(editor, _):
    editor.history.faults.append(Fault("kill", editor.time + 1, editor.time + 17))


def accept_foreign_update(editor, other):
    upload = list_events(other, "update")[0]
    editor.append_event(replace(upload, kind=FOREIGN_UPDATE_KIND, response={}))


def serve_foreign_version(editor, other):
    editor.append_event(list_events(other, "model")[0])


def serve_foreign_receipt(editor, other):
    editor.append_event(replace(list_events(other, "update")[0], kind="receipt"))


def serve_foreign_report(editor, other):
    editor.append_event(list_events(other, "report")[0])
