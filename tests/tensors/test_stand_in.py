from dataclasses import replace

import numpy as np
import pytest
from scipy.optimize import approx_fprime

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import build_reference
from layerfair.tensors.stand_in import compute_divergence, compute_stand_in
from layerfair.tensors.stand_in_selection import select_members

FEATURE_COUNT = 12
TEACHER = np.linspace(-1, 1, FEATURE_COUNT)
STUDENT = TEACHER + 0.5 * np.cos(np.arange(FEATURE_COUNT))
PRESENT_IDS = tuple(f"present-{index}" for index in range(6))


def create_reference(seed, mean=0.0, row_count=500):
    rows = {"x": np.random.default_rng(seed).normal(mean, 1, (row_count, FEATURE_COUNT))}
    return build_reference(rows, lambda x: x["x"] @ TEACHER, "values", 1, seed)


def create_references(absent_count=3):
    present = {key: create_reference(seed) for seed, key in enumerate(PRESENT_IDS)}
    return present | {f"absent-{i}": create_reference(10 + i, 1.0) for i in range(absent_count)}


def create_request(references, **weights):
    overdue_weights = {key: weights.get(key, 1.0) for key in references if key not in PRESENT_IDS}
    return StandInRequest(5, overdue_weights, PRESENT_IDS)


def compute_update(references, parameters=STUDENT, **weights):
    def run_forward(inputs):
        return inputs["x"] @ parameters, lambda gradient: {"weight": inputs["x"].T @ gradient}

    return compute_stand_in(create_request(references, **weights), references, run_forward)


@pytest.mark.parametrize("output_kind", ["logits", "values"])
@pytest.mark.parametrize("shape", [(4,), (4, 1), (4, 3), (4, 2, 3)])
def test_gradient_of_the_divergence_matches_finite_differences(output_kind, shape):
    outputs, targets = np.random.default_rng(0).standard_normal((2, *shape))
    divergence, gradient = compute_divergence(outputs, targets, output_kind)
    expected = approx_fprime(
        outputs.ravel(), lambda x: compute_divergence(x.reshape(shape), targets, output_kind)[0]
    )
    np.testing.assert_allclose(gradient.ravel(), expected, atol=1e-6)
    assert divergence > compute_divergence(targets, targets, output_kind)[0] == 0


def test_update_reduces_the_error_on_the_inputs_of_the_absent_members():
    stand_in = compute_update(create_references())
    rows = np.random.default_rng(1).normal(1, 1, (1000, FEATURE_COUNT))
    before, after = (
        np.mean((rows @ (STUDENT + step - TEACHER)) ** 2)
        for step in (0, stand_in.delta["weight"] / 4)
    )
    descent, delta = rows.T @ rows @ (TEACHER - STUDENT), stand_in.delta["weight"]
    assert after < before
    assert descent @ delta > 0.9 * np.linalg.norm(descent) * np.linalg.norm(delta)
    assert stand_in.summary.member_ids == ("absent-0", "absent-1", "absent-2")


def test_update_vanishes_at_the_release():
    assert np.linalg.norm(compute_update(create_references(), TEACHER).delta["weight"]) < 1e-5


@pytest.mark.parametrize("absent_count", [2, 5])
def test_influence_stops_growing_with_the_outputs_of_one_member(absent_count):
    references = create_references(absent_count)
    honest, deltas = compute_update(references).delta["weight"], []
    for factor in (-1e6, -1e18):
        outputs = references["absent-0"].outputs * factor
        altered = references | {"absent-0": replace(references["absent-0"], outputs=outputs)}
        deltas.append(compute_update(altered).delta["weight"])
    np.testing.assert_allclose(deltas[0], deltas[1], atol=1e-4)
    assert np.linalg.norm(deltas[0]) < 4 * np.linalg.norm(honest)
    assert deltas[0] @ honest > 0


def test_member_counts_with_its_weight():
    references = create_references(2)
    references["absent-1"] = replace(
        references["absent-1"], outputs=-references["absent-1"].outputs
    )
    faded = compute_update(references, **{"absent-1": 1e-6}).delta["weight"]
    del references["absent-1"]
    np.testing.assert_allclose(faded, compute_update(references).delta["weight"], atol=1e-4)


def test_members_whose_rows_fail_are_left_out():
    references = create_references(1)
    honest = references["absent-0"]
    references |= {
        "other-name": replace(honest, quantiles={"y": honest.quantiles["x"]}),
        "other-shape": replace(honest, outputs=honest.outputs[:, None]),
        "overflow": replace(honest, quantiles={"x": honest.quantiles["x"] * 1e30}),
    }
    stand_in = compute_update(references)
    assert stand_in.summary.member_ids == ("absent-0",)
    assert stand_in.failures.keys() == {"other-name", "other-shape", "overflow"}
    assert np.isfinite(stand_in.delta["weight"]).all()


def test_only_members_without_a_similar_present_member_are_selected():
    references = create_references(2) | {"like-present": create_reference(20)}
    assert select_members(create_request(references), references) == ["absent-0", "absent-1"]


def test_member_that_differs_only_by_its_sampling_error_is_not_selected():
    references = create_references(0) | {"small": create_reference(20, row_count=64)}
    assert select_members(create_request(references), references) == []


def test_group_is_selected_although_all_members_differ():
    offsets = np.random.default_rng(0).normal(0, 0.6, (10, FEATURE_COUNT))
    offsets[len(PRESENT_IDS) :] += 1.2
    member_ids = [*PRESENT_IDS, "a", "b", "c", "d"]
    references = {key: create_reference(i, offsets[i]) for i, key in enumerate(member_ids)}
    assert select_members(create_request(references), references) == ["a", "b", "c", "d"]


def test_release_number_gains_a_member_no_influence():
    references = create_references()
    forged = replace(references["absent-0"], outputs=-references["absent-0"].outputs)
    old, new = (
        compute_update(references | {"absent-0": replace(forged, release_number=number)})
        for number in (1, 10**6)
    )
    np.testing.assert_array_equal(old.delta["weight"], new.delta["weight"])


@pytest.mark.parametrize("value", [1e30, np.inf, np.nan])
def test_extreme_quantiles_of_a_present_member_do_not_change_the_selection(value):
    references = create_references(2) | {"like-present": create_reference(20)}
    quantiles = {"x": np.full((16, FEATURE_COUNT), value)}
    references["present-0"] = replace(references["present-0"], quantiles=quantiles)
    assert select_members(create_request(references), references) == ["absent-0", "absent-1"]


def test_column_that_is_constant_for_the_present_members_identifies_the_others():
    references = create_references(0) | {"absent": create_reference(20)}
    for member_id, reference in references.items():
        reference.quantiles["x"][:, 0] = member_id == "absent"
    assert select_members(create_request(references), references) == ["absent"]
