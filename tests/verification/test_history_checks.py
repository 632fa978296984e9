"""Each check fails on a real history into which one anomaly is written."""

import json
import shutil
import threading
from dataclasses import replace

import ml_dtypes
import numpy as np
import pytest
from faults.testbed import assert_compact_rounds, create_weights
from support.cluster import start_cluster, wait_until
from support.history_editor import OTHER_DIGEST, HistoryEditor, wait_for_events

from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import ConfigurationError
from layerfair.protocol.receipts import ABORTED_ROUND_REASON
from layerfair.tensors.model_file import FROZEN_METADATA_KEY, map_weights, write_model
from layerfair.verification import Event, Fault, Workload, check_history, load_history
from layerfair.verification.gaps import measure_gaps
from layerfair.verification.member import WorkloadMember

ROUND_COUNT = 12


@pytest.fixture(scope="module")
def recorded_history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("verification")
    settings = {"round_seconds": 0.3, "evaluation_timeout": 0.2, "min_updates": 3}
    with (
        start_cluster(directory, create_weights(), member_count=8, **settings) as cluster,
        Workload(cluster.member_kits.values(), directory / "history", interval=0.1) as workload,
    ):
        workload.wait_for_rounds(ROUND_COUNT)
        wait_for_events(directory / "history", "anonymous_report", "evaluation", "status")
    return load_history(directory / "history")


class Editor(HistoryEditor):
    """Round 5 and its first listed update are the usual subjects."""

    def __init__(self, history):
        super().__init__(history)
        self.reports = history.final_reports
        self.entry = self.reports[5]["updates"][0]
        self.upload = next(event for event in self.list_update_events() if event.kind == "update")
        self.receipt = self.list_update_events()[-1]

    def list_update_events(self):
        key = (self.entry["member_id"], self.entry["update_id"])
        events = [
            e for e in self.history.events if (e.member_id, e.request.get("update_id")) == key
        ]
        return [event for event in events if event.status == 200]

    def edit_reports(self, edit, round_number=5):
        for event in self.history.events:
            is_report = (event.kind, event.status) == ("report", 200)
            if is_report and event.response["round_number"] == round_number:
                edit(event.response)

    def edit_receipts(self, **values):
        for event in self.list_update_events():
            event.response.update(values)

    def append_new_update(self, round_number=1000, **request):
        request = {"update_id": "new", "base_version": max(self.reports)} | request
        self.append_event(self.upload, request=request, update_id="new", round_number=round_number)

    def append_report(self, status=None, code="", request=(), **response):
        event = self.find_event("report", round_number=5, revision=self.reports[5]["revision"])
        request = {"round_number": 5, "revision": None} | dict(request)
        self.append_event(event, status, code, request, **response)

    def append_evaluation(self, status, code="", **request):
        self.append_event(self.find_event("evaluation", 204), status, code, request)


def commit_unreceived_version(editor):
    editor.edit_reports(lambda report: report.update(digest=OTHER_DIGEST))
    editor.remove_events(lambda event: event.kind in ("resume", "status"))
    editor.remove_events(lambda event: event.kind == "model" and event.response.get("version") == 5)


def reject_sole_update(editor):
    editor.remove_events(
        lambda event: (
            event.member_id == editor.entry["member_id"]
            and event.request.get("update_id") not in (None, editor.entry["update_id"])
        )
    )
    editor.edit_receipts(state="rejected", reason="its fragments were lost")


def resume_superseded_download(editor):
    event = editor.find_event("model", version=2)
    editor.append_event(editor.find_event("model", version=max(editor.reports)))
    member_id = editor.history.events[-1].member_id
    request = {"digest": event.response["digest"], "first_server_url": event.server_url}
    resumed = replace(event, kind="resume", status=206, member_id=member_id, request=request)
    editor.append_event(resumed)


def answer_from_minority(editor):
    event = editor.find_event("model", version=3)
    interval = (event.start - 1e-6, event.end + 1e-6)
    editor.history.faults.append(Fault("partition", *interval, (), (event.server_url,), interval))


def report_second_evaluation(editor):
    member_id = next(k for k, v in editor.reports[5]["members"].items() if v["accuracy"])
    values = {"loss": 0.1, "accuracy": 0.25, "sample_count": 7}
    for _ in range(2):  # The first of these stands even if no earlier one was acknowledged.
        values = values | {"sample_count": values["sample_count"] + 1}
        request = {"version": 5, "evaluation": values | {"digest": editor.reports[5]["digest"]}}
        event = replace(editor.find_event("evaluation", 204), member_id=member_id)
        editor.append_event(event, request=request)
    editor.edit_reports(lambda report: report["members"][member_id].update(values))


def invent_last_known_accuracy(editor):
    entry = {"accuracy": None, "last_known_version": 4, "last_known_accuracy": 0.1}
    editor.edit_reports(lambda report: report["members"].update({"member-001": entry}))


def change_auc(editor, field="metrics"):
    def edit_report(report):
        entry = next(entry for entry in report["members"].values() if entry["accuracy"])
        entry[field] = entry["metrics"] | {"auc": 0.25}
        if field == "last_known_metrics":
            entry["last_known_version"] = 4

    editor.edit_reports(edit_report)


def lose_evaluation(editor):
    def remove_accuracies(report):
        for entry in report["members"].values():
            entry["accuracy"] = None
            entry.pop("sample_count", None)

    editor.edit_reports(remove_accuracies)


def reject_applied_updates(editor):
    def reject_updates(report):
        rejected = [entry | {"reason": ABORTED_ROUND_REASON} for entry in report["updates"]]
        report.update(updates=[], rejected_updates=rejected)

    editor.edit_reports(reject_updates)


def continue_aborted_round(editor):
    reject_applied_updates(editor)
    members = {member_id: {"accuracy": None} for member_id in editor.reports[5]["members"]}
    editor.edit_reports(lambda report: report.update(is_aborted=True, members=members))


def restore_version_within_chain(editor):
    version = editor.find_event("model", step_count=1).response["version"]
    editor.edit_reports(lambda report: report.update(restored_version=0), version)


def overstate_cosines(editor):
    for event in editor.history.events:
        for layer in event.response.get("layers", []):
            layer["min_cosine"] += 1e-4


def decode_update_with_other_encoding(editor):
    """The history says that the int4 updates were exact, as if the servers had rounded them."""
    for event in editor.history.events:
        if event.request.get("encoding") == "int4":
            event.request["encoding"] = "float32"


ANOMALIES = [
    ("P1.lost", lambda e: e.append_event(e.receipt, 404, "update_not_found")),
    ("P1.lost", lambda e: e.edit_reports(lambda r: r["updates"].pop(0))),
    ("P1.lost", lambda e: e.append_new_update()),
    ("P1.applied_twice", lambda e: e.edit_reports(lambda r: r["updates"].append(e.entry), 6)),
    ("P1.once_per_round", lambda e: e.edit_reports(lambda r: r["updates"].append(e.entry))),
    ("P1.receipt_mismatch", lambda e: e.edit_receipts(round_number=6)),
    ("P1.receipt_mismatch", lambda e: e.edit_receipts(state="pending")),
    ("P1.receipt_changed", lambda e: e.append_event(e.receipt, state="pending")),
    ("P1.receipt_changed", lambda e: e.append_event(e.receipt, state="rejected")),
    ("P1.rejection", reject_sole_update),
    ("P1.replaced_model", lambda e: e.edit_reports(lambda r: r.update(is_replacement=True))),
    ("P1.phantom", lambda e: e.edit_reports(lambda r: r["updates"][0].update(update_id="x"))),
    ("P1.phantom", lambda e: e.append_event(e.receipt, request={"update_id": "x"})),
    ("P1.inputs", lambda e: e.edit_reports(lambda r: r["updates"][0].update(loss=9.0))),
    ("P1.inputs", lambda e: e.edit_reports(lambda r: r["updates"][0].update(encoding="int2"))),
    ("P1.deduplication", lambda e: e.append_event(e.upload, 409, "stale_update")),
    ("P1.conflict", lambda e: e.append_event(e.upload, request={"seed": -1})),
    ("P1.invalid_admitted", lambda e: e.append_new_update(is_valid=False)),
    ("P1.closed_round", lambda e: e.append_new_update(round_number=3)),
    ("P1.staleness", lambda e: e.append_new_update(base_version=1)),
    (
        "P1.staleness",
        lambda e: e.append_event(
            e.upload, 409, "stale_update", {"update_id": "x", "base_version": max(e.reports)}
        ),
    ),
    ("P2.stale_read", lambda e: e.append_event(e.find_event("model", version=3))),
    (
        "P2.stale_read",
        lambda e: e.append_event(e.find_event("model"), 204, "", {"after_version": 3}),
    ),
    ("P2.after_version", lambda e: e.find_event("model").request.update(after_version=99)),
    ("P2.content", lambda e: e.find_event("model").response.update(sha256=OTHER_DIGEST)),
    ("P2.step_chain", lambda e: e.find_event("model", step_count=1).response.update(model_size=1)),
    ("P2.step_chain", restore_version_within_chain),
    ("P2.rollback", lambda e: e.edit_reports(lambda r: r.update(restored_version=2))),
    ("P2.resume", resume_superseded_download),
    ("P3.report_lost", lambda e: e.append_report(404, "report_not_found")),
    ("P3.report_stale", lambda e: e.append_report(request={"round_number": None})),
    ("P3.report_stale", lambda e: e.append_report(revision=0)),
    ("P3.report_changed", lambda e: e.append_report(coverage=0.01)),
    ("P3.report_changed", lambda e: e.append_report(revision=99, evaluations={})),
    ("P3.report_changed", lambda e: e.append_report(revision=99)),
    ("P3.data_lost", lambda e: e.edit_reports(lambda r: r["removed_member_ids"].append("x"))),
    ("P4.fork", lambda e: e.edit_reports(lambda r: r.update(digest=OTHER_DIGEST))),
    ("P4.minority_answered", answer_from_minority),
    ("P5.wrong_report", lambda e: e.append_report(request={"round_number": 4})),
    ("P5.members", lambda e: e.edit_reports(lambda r: r["members"].popitem())),
    ("P5.score", lambda e: e.edit_reports(lambda r: r.update(fairness_score=0.5))),
    ("P5.accuracy", lambda e: e.edit_reports(lambda r: r.update(members=e.reports[4]["members"]))),
    ("P5.accuracy", report_second_evaluation),
    ("P5.accuracy", invent_last_known_accuracy),
    ("P5.accuracy", change_auc),
    ("P5.accuracy", lambda e: change_auc(e, "last_known_metrics")),
    ("P5.score", change_auc),
    ("P5.score", lambda e: e.edit_reports(lambda r: r["headline"].update(metric="accuracy"))),
    ("P5.score", lambda e: e.edit_reports(lambda r: r["headline"].update(fairness_score=0.5))),
    ("P5.score", lambda e: e.edit_reports(lambda r: r["headline"].update(last_known={}))),
    ("P5.evaluation_lost", lose_evaluation),
    ("P5.wrong_digest", lambda e: e.append_evaluation(204, evaluation={"digest": OTHER_DIGEST})),
    (
        "P5.window",
        lambda e: e.append_evaluation(
            410,
            "evaluation_window_closed",
            version=max(e.reports),
            evaluation={"digest": e.reports[max(e.reports)]["digest"]},
        ),
    ),
    ("P5.unevaluated", commit_unreceived_version),
    ("P5.unevaluated", lose_evaluation),
    ("P1.aborted", lambda e: e.edit_reports(lambda r: r.update(is_aborted=True))),
    ("P1.aborted", reject_applied_updates),
    ("P1.aborted", continue_aborted_round),
    (
        "P5.score",
        lambda e: e.edit_reports(lambda r: r["headline"]["all_members"].update(worst_decile=1)),
    ),
    (
        "P5.anonymous_report",
        lambda e: e.find_event("anonymous_report").response["other_accuracies"].append(1.0),
    ),
    (
        "privacy.report",
        lambda e: e.find_event("anonymous_report").response.update(x=[*e.reports[5]["members"]]),
    ),
    ("fairness.layer", lambda e: e.edit_reports(lambda r: r["layers"][0].update(min_cosine=-0.1))),
    (
        "fairness.layer",
        lambda e: e.edit_reports(lambda r: r["layers"][0].update(history_share=0.41)),
    ),
    (
        "fairness.layer",
        lambda e: e.edit_reports(lambda r: r["layers"][0].update(relaxed_member_ids=["a", "b"])),
    ),
    ("fairness.reported_cosine", overstate_cosines),
    ("replay.weights", decode_update_with_other_encoding),
    ("replay.weights", lambda e: e.edit_reports(lambda r: r["updates"].pop())),
    (
        "replay.rejections",
        lambda e: e.edit_reports(lambda r: r["rejected_updates"].append(r["updates"].pop())),
    ),
    ("api.unexpected_error", lambda e: e.append_event(e.receipt, 401, "unauthenticated")),
    ("api.error_format", lambda e: e.append_event(e.find_event("model"), 503, "unavailable")),
    ("run.incomplete", lambda e: e.remove_events(lambda event: event.kind == "audit")),
]


def test_recorded_history_has_no_violation(recorded_history):
    result = check_history(recorded_history)
    assert result.violations == []
    assert result.replayed_round_count == len(recorded_history.final_reports) >= ROUND_COUNT
    assert result.receipt_counts["committed"] >= 3 * ROUND_COUNT
    assert_compact_rounds(result)
    assert {r["fairness_metric"] for r in recorded_history.final_reports.values()} == {"auc"}
    assert Editor(recorded_history).list_checks() == set()


@pytest.mark.parametrize(("check", "write_anomaly"), ANOMALIES, ids=[c for c, _ in ANOMALIES])
def test_anomaly_is_detected(recorded_history, check, write_anomaly):
    editor = Editor(recorded_history)
    write_anomaly(editor)
    assert check in editor.list_checks()


@pytest.mark.parametrize(
    ("change_step", "expected_check"),
    [
        pytest.param(lambda step: 2 * step, "replay.weights", id="applied_twice"),
        pytest.param(lambda step: 1.003 * step, "replay.weights", id="longer"),
        pytest.param(lambda step: 0.997 * step, "replay.weights", id="shorter"),
        pytest.param(lambda step: np.nan * step, "replay.weights", id="nan"),
        pytest.param(lambda step: step * (step < step.max()), "replay.weights", id="lost_value"),
        pytest.param(lambda step: -step, "fairness.conflict", id="reversed"),
        pytest.param(lambda step: 1e4 * step, "fairness.step_length", id="unbounded"),
    ],
)
def test_wrong_step_is_detected(recorded_history, tmp_path, change_step, expected_check):
    """The weights are wrong, although every receipt and report is right."""
    directory = shutil.copytree(recorded_history.directory, tmp_path / "history")
    history, name = replace(recorded_history, directory=directory), "embedding.weight"
    base, model = history.load_model(4).weights[name], history.load_model(5)
    path = directory / "models" / f"{model.digest}.safetensors"
    weights = model.weights | {name: base + change_step(model.weights[name] - base)}
    write_model(weights, path, map_weights(path)[1].metadata)
    (directory / "steps" / "5.safetensors").unlink(missing_ok=True)
    violation = next(v for v in check_history(history).violations if v.check == expected_check)
    assert "round 5 " in violation.detail
    assert name in violation.detail


def test_frozen_tensors_and_narrow_dtypes_are_replayed(tmp_path):
    weights = create_weights() | {"attention.mask": np.full(2000, -np.inf, np.float32)}
    weights["head.weight"] = weights["head.weight"].astype(ml_dtypes.bfloat16)
    frozen_names = ["attention.mask", "hidden.bias"]
    write_model(weights, tmp_path / "model", {FROZEN_METADATA_KEY: json.dumps(frozen_names)})
    settings = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2)
    with (
        LocalCluster.create(
            tmp_path, tmp_path / "model", 1, list("abcd"), settings, cpu_count=2
        ) as cluster,
        Workload(cluster.member_kits.values(), tmp_path / "history", interval=0.1) as workload,
    ):
        workload.wait_for_rounds(5)
    history = load_history(tmp_path / "history")
    assert history.load_model(5).frozen_names == set(frozen_names)
    assert check_history(history).violations == []


def test_versions_that_rollbacks_replace_unevaluated_are_no_violation(tmp_path, monkeypatch):
    download_slots, refresh_model = threading.Semaphore(4), WorkloadMember.refresh_model

    def refresh_model_in_slot(*arguments, **options):
        with download_slots:
            refresh_model(*arguments, **options)

    def roll_back(index, counter_name):
        query = {"request_id": str(index)}
        admin.request_json("POST", "/v1/admin/rollback", body={"version": 1}, query=query)
        status = admin.get_status()
        pending = status["pending_rollback"]
        number = pending["new_version"] if pending else status["published_version"]
        expected = number + (counter_name == "open_round")
        wait_until(lambda: admin.get_status()[counter_name] >= expected, interval=0)

    monkeypatch.setattr(WorkloadMember, "refresh_model", refresh_model_in_slot)
    with (
        start_cluster(tmp_path, create_weights(), member_count=4, round_seconds=0.2) as cluster,
        Transport(cluster.admin_kit) as admin,
        Workload(cluster.member_kits.values(), tmp_path / "history", interval=0.5) as workload,
    ):
        workload.wait_for_rounds(2)
        for index in range(12):
            roll_back(index, "open_round")
        # On a slow machine, the members may have evaluated each of those versions.
        for _ in range(4):
            download_slots.acquire()
        try:
            for index in range(12, 15):
                roll_back(index, "published_version")
        finally:
            download_slots.release(4)
        workload.wait_for_rounds(2)
    history = load_history(tmp_path / "history")
    assert any(report["is_aborted"] for report in history.final_reports.values())
    assert check_history(history).violations == []


def test_gaps_count_only_first_acknowledgements(recorded_history):
    def create_upload(update_id, server_url, end):
        return Event("update", "member", server_url, end - 0.1, end, {"update_id": update_id}, 200)

    uploads = [("a", "x", 1), ("b", "y", 4), ("a", "x", 6), ("c", "y", 9), ("d", "x", 11)]
    history = replace(
        recorded_history,
        header={"server_urls": ["x", "y", "z"]},
        events=[create_upload(*upload) for upload in uploads],
        faults=[Fault("kill", start=2, end=10, failed_urls=("z",))],
    )
    longest_gap, [gap] = measure_gaps(history)
    assert (longest_gap, gap.seconds, gap.survivor_seconds) == (5, 5, 8)


@pytest.mark.parametrize(("outage_interval", "expected_seconds"), [(None, 20), ((8, 18), 7)])
def test_stall_counts_only_versions_that_apply_updates(
    recorded_history, outage_interval, expected_seconds
):
    events = [Event("update", "m", "x", t, t, {"update_id": str(t)}, 200) for t in range(30)]
    for version, (time, updates) in enumerate([(5, ["a"]), (15, []), (25, ["b"])]):
        report = {"round_number": version, "revision": 1, "updates": updates}
        events.append(Event("model", "m", "x", time, time, {}, 200, "", {"version": version}))
        events.append(Event("report", "m", "x", time, time, {}, 200, "", report))
    fault = Fault("kill", start=0, end=30, outage_interval=outage_interval)
    _, [gap] = measure_gaps(replace(recorded_history, events=events, faults=[fault]))
    assert gap.stall_seconds == expected_seconds


def test_changed_setting_is_named_instead_of_violations(recorded_history):
    (editor := Editor(recorded_history)).edit_reports(lambda r: r["removed_member_ids"].append("x"))
    settings = recorded_history.header["settings"] | {"report_visibility": "named"}
    header = recorded_history.header | {"settings": settings}
    with pytest.raises(ConfigurationError, match="report_visibility changed from 'named'"):
        check_history(replace(editor.history, header=header))
