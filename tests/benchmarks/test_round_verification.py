"""Verification accepts FairAggregator's models and refuses modified ones."""

from dataclasses import asdict

import numpy as np
import pytest
from round_support.checksums import compute_checksums, encode_checksums
from round_support.errors import BenchmarkError
from round_support.records import append_record, create_output, load_run
from round_support.verification import check_conflicts, verify_run
from round_support.workload import Workload

from layerfair import FairAggregator, MemberUpdate
from layerfair.tensors.model_file import write_model

WORKLOAD = Workload(
    member_count=18, live_count=12, round_count=3, parameter_count=60_000, layer_count=4
)
LARGEST_LAYER = WORKLOAD.tensor_names[0]


def record_run(directory, modify_model=None, omitted_index=None, strategy="projected"):
    """Write the records of a run. The modifications apply to the last round."""
    path = directory / "members.jsonl"
    create_output(path, WORKLOAD)
    aggregator = FairAggregator(WORKLOAD.generate_initial_weights(), strategy=strategy)
    for version in range(1, WORKLOAD.round_count + 1):
        is_last = version == WORKLOAD.round_count
        updates, listed, evaluations = [], [], {}
        for index in WORKLOAD.list_live_indices(version):
            member_id = f"member-{index:03d}"
            evaluation = evaluations[member_id] = WORKLOAD.generate_evaluation(index, version - 1)
            if not (is_last and index == omitted_index):
                delta = WORKLOAD.generate_delta(index, version)
                updates.append(MemberUpdate(member_id, delta, evaluation.loss, 500))
            identity = {"member_id": member_id, "update_id": f"round-{version}"}
            listed.append(identity | asdict(evaluation) | {"base_version": version - 1})
            append_record(path, "upload", round_number=version, member_index=index, **identity)
            append_record(path, "download", round_number=version, digest="digest")
        base = aggregator.weights
        weights = aggregator.aggregate(updates, evaluations).weights
        if is_last and modify_model:
            modify_model(weights[LARGEST_LAYER], base[LARGEST_LAYER])
        write_model(weights, directory / f"{version}.safetensors")
        checksums = encode_checksums(compute_checksums(WORKLOAD, weights))
        append_record(path, "model", round_number=version, checksums=checksums)
        append_record(
            path,
            "report",
            round_number=version,
            digest="digest",
            updates=listed,
            evaluations={member_id: asdict(value) for member_id, value in evaluations.items()},
        )
    return load_run([path])


@pytest.mark.parametrize("strategy", ["projected", "min-norm"])
def test_correct_models_pass(tmp_path, strategy):
    results = list(verify_run(record_run(tmp_path, strategy=strategy), strategy, tmp_path))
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
        list(verify_run(record_run(tmp_path, modify), "projected"))


def test_listed_update_that_was_not_applied_fails(tmp_path):
    run = record_run(tmp_path, omitted_index=WORKLOAD.list_live_indices(3)[0])
    with pytest.raises(BenchmarkError, match="version 3 differs"):
        list(verify_run(run, "projected"))


def test_acknowledged_update_missing_from_report_fails(tmp_path):
    run = record_run(tmp_path)
    run.get_record("report", 2)["updates"].pop()
    with pytest.raises(BenchmarkError, match="round 2 lists 11 updates and acknowledged 12"):
        list(verify_run(run, "projected"))


def test_download_with_another_digest_fails(tmp_path):
    run = record_run(tmp_path)
    run.select_records("download", 1)[3]["digest"] = "other"
    with pytest.raises(BenchmarkError, match="version 1: expected 12 downloads"):
        list(verify_run(run, "projected"))


def test_step_that_opposes_an_update_fails():
    base, delta = WORKLOAD.generate_initial_weights(), WORKLOAD.generate_delta(0, 1)
    published = {name: base[name] + delta[name] for name in base}
    updates = [WORKLOAD.build_update(0, 1)]
    assert check_conflicts(WORKLOAD, updates, base, published) == pytest.approx(1)
    published[LARGEST_LAYER] -= 2 * delta[LARGEST_LAYER]
    with pytest.raises(BenchmarkError, match=f"{LARGEST_LAYER} has cosine -1"):
        check_conflicts(WORKLOAD, updates, base, published)
