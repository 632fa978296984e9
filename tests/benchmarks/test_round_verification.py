"""Verification accepts FairAggregator's models and refuses modified ones."""

import hashlib
from dataclasses import asdict

import numpy as np
import pytest
from round_support.errors import BenchmarkError
from round_support.records import append_record, create_output, load_run
from round_support.summary import summarize_round
from round_support.verification import verify_run
from round_support.workload import Workload

from layerfair import Encodings, FairAggregator, MemberUpdate
from layerfair.tensors.model_file import write_model

EXACT, COMPACT = Encodings("float32", "float32"), Encodings("int4", "int8")
WORKLOAD = Workload(
    member_count=18, live_count=12, round_count=3, parameter_count=60_000, layer_count=4
)
LARGEST_LAYER = WORKLOAD.tensor_names[0]


def record_run(
    directory, modify_model=None, omitted_index=None, strategy="projected", encodings=EXACT
):
    """Write the records of a run. The modifications apply to the last round."""
    path = directory / "members.jsonl"
    create_output(path, WORKLOAD)
    aggregator = FairAggregator(
        WORKLOAD.generate_initial_weights(), strategy=strategy, encodings=encodings
    )
    for version in range(1, WORKLOAD.round_count + 1):
        is_last = version == WORKLOAD.round_count
        updates, listed, evaluations = [], [], {}
        for index in WORKLOAD.list_live_indices(version):
            member_id = f"member-{index + 1:03d}"
            evaluation = evaluations[member_id] = WORKLOAD.generate_evaluation(index, version - 1)
            if not (is_last and index == omitted_index):
                delta = WORKLOAD.generate_delta(index, version)
                updates.append(MemberUpdate(member_id, delta, evaluation.loss, 500))
            identity = {"member_id": member_id, "update_id": f"round-{version}"}
            listed.append(
                identity
                | asdict(evaluation)
                | {"base_version": version - 1, "encoding": encodings.upload_dtype}
            )
            append_record(path, "upload", round_number=version, member_index=index, **identity)
        base = aggregator.weights
        result = aggregator.aggregate(updates, evaluations)
        weights = result.weights
        if is_last and modify_model:
            modify_model(weights[LARGEST_LAYER], base[LARGEST_LAYER])
        write_model(weights, directory / f"{version}.safetensors")
        digest = hashlib.sha256((directory / f"{version}.safetensors").read_bytes()).hexdigest()
        for _ in listed:
            append_record(path, "download", round_number=version, digest=digest)
        append_record(
            path,
            "report",
            round_number=version,
            digest=digest,
            step_encoding=encodings.step_encoding,
            layers=list(map(asdict, result.layers)),
            updates=listed,
            evaluations={member_id: asdict(value) for member_id, value in evaluations.items()},
        )
    return load_run([path])


@pytest.mark.parametrize("strategy", ["projected", "min-norm"])
@pytest.mark.parametrize("encodings", [EXACT, COMPACT, Encodings("int8", "int5")])
def test_correct_models_pass(tmp_path, strategy, encodings):
    run = record_run(tmp_path, strategy=strategy, encodings=encodings)
    results = list(verify_run(run, strategy, tmp_path))
    assert [result["history_count"] for result in results] == [0, 6, 6]


def change_one_value(weights, base):
    weights[12_345] += 1e-4


def swap_two_ranges(weights, base):
    weights[:64] = np.roll(weights[:64], 32)


def lengthen_step(weights, base):
    weights += 1e-3 * (weights - base)


def insert_nan(weights, base):
    weights[7] = np.nan


@pytest.mark.parametrize("modify", [change_one_value, swap_two_ranges, lengthen_step, insert_nan])
def test_wrong_model_fails(tmp_path, modify):
    with pytest.raises(BenchmarkError, match=f"version 3 differs .*{LARGEST_LAYER}"):
        list(verify_run(record_run(tmp_path, modify), "projected", tmp_path))


@pytest.mark.parametrize("encodings", [EXACT, COMPACT])
def test_listed_update_that_was_not_applied_fails(tmp_path, encodings):
    run = record_run(tmp_path, omitted_index=WORKLOAD.list_live_indices(3)[0], encodings=encodings)
    with pytest.raises(BenchmarkError, match="version 3 differs"):
        list(verify_run(run, "projected", tmp_path))


def test_acknowledged_update_missing_from_report_fails(tmp_path):
    run = record_run(tmp_path)
    run.get_record("report", 2)["updates"].pop()
    with pytest.raises(BenchmarkError, match="round 2 lists 11 updates and acknowledged 12"):
        summarize_round(run, 2)


def test_download_with_another_digest_fails(tmp_path):
    run = record_run(tmp_path)
    run.select_records("download", 1)[3]["digest"] = "other"
    with pytest.raises(BenchmarkError, match="version 1: expected 12 downloads"):
        summarize_round(run, 1)


def test_rounded_step_that_conflicts_with_an_update_fails(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.aggregation.passes.verification._MIN_MEASURED_COSINE", -1)
    monkeypatch.setattr("layerfair.aggregation.passes.rounding._MARGIN_DEVIATIONS", 1e-3)
    run = record_run(tmp_path, encodings=Encodings("int4", "int4"))
    with pytest.raises(BenchmarkError, match="has cosine -"):
        list(verify_run(run, "projected", tmp_path))
