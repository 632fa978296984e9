from dataclasses import replace

import numpy as np
import pytest
from scipy.optimize import approx_fprime

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import build_reference
from layerfair.tensors.stand_in import compute_divergence, compute_missing_targets, compute_stand_in
from layerfair.tensors.stand_in_selection import select_members

FEATURE_COUNT = 12
TEACHER = np.linspace(-1, 1, FEATURE_COUNT)
STUDENT = TEACHER + 0.5 * np.cos(np.arange(FEATURE_COUNT))
PRESENT_IDS = tuple(f"present-{index}" for index in range(6))


def create_reference(seed, mean=0.0, row_count=500):
    rows = {"x": np.random.default_rng(seed).normal(mean, 1, (row_count, FEATURE_COUNT))}
    return build_reference(rows, "values")


def create_references(absent_count=3):
    present = {key: create_reference(seed) for seed, key in enumerate(PRESENT_IDS)}
    return present | {f"absent-{i}": create_reference(10 + i, 1.0) for i in range(absent_count)}


def create_request(references, **weights):
    overdue_weights = {key: weights.get(key, 1.0) for key in references if key not in PRESENT_IDS}
    return StandInRequest(5, overdue_weights, PRESENT_IDS)


def create_forward(parameters):
    def run_forward(inputs):
        return inputs["x"] @ parameters, lambda gradient: {"weight": inputs["x"].T @ gradient}

    return run_forward


def compute_update(references, parameters=STUDENT, target_factors=(), **weights):
    request = create_request(references, **weights)
    selected = {key: references[key] for key in select_members(request, references)}
    targets, failures = compute_missing_targets(selected, create_forward(TEACHER))
    targets |= {key: targets[key] * factor for key, factor in dict(target_factors).items()}
    stand_in = compute_stand_in(request, references, targets, create_forward(parameters))
    return replace(stand_in, failures=failures | stand_in.failures)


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
def test_influence_stops_growing_with_the_divergence_of_one_member(absent_count):
    references = create_references(absent_count)
    honest, deltas = compute_update(references).delta["weight"], []
    for factor in (-1e6, -1e18):
        stand_in = compute_update(references, target_factors={"absent-0": factor})
        deltas.append(stand_in.delta["weight"])
    np.testing.assert_allclose(deltas[0], deltas[1], atol=1e-4)
    assert np.linalg.norm(deltas[0]) < 4 * np.linalg.norm(honest)
    assert deltas[0] @ honest > 0


def test_majority_with_extreme_inputs_does_not_displace_the_others():
    """As in a classifier, their divergence is small for the size of its gradient."""
    honest = create_references(2)
    offset = 1e3 * np.sin(np.arange(FEATURE_COUNT))
    offset -= (error := STUDENT - TEACHER) * (0.99 * offset @ error / (error @ error))
    references = honest | {f"extreme-{i}": create_reference(30 + i, offset) for i in range(6)}
    expected, actual = (compute_update(item).delta["weight"] for item in (honest, references))
    assert expected @ actual > 0.5 * expected @ expected


def test_member_counts_with_its_weight():
    references = create_references(2)
    faded = compute_update(references, STUDENT, {"absent-1": -1}, **{"absent-1": 1e-6})
    del references["absent-1"]
    np.testing.assert_allclose(
        faded.delta["weight"], compute_update(references).delta["weight"], atol=1e-4
    )


def test_members_whose_rows_fail_are_left_out():
    references = create_references(1)
    honest = references["absent-0"]
    references |= {
        "other-name": replace(honest, quantiles={"y": honest.quantiles["x"]}),
        "other-shape": replace(honest, quantiles={"x": honest.quantiles["x"][:, 1:]}),
        "overflow": replace(honest, quantiles={"x": honest.quantiles["x"] * 1e30}),
    }
    stand_in = compute_update(references)
    assert stand_in.summary.member_ids == ("absent-0",)
    assert stand_in.failures.keys() == {"other-name", "other-shape", "overflow"}
    assert np.isfinite(stand_in.delta["weight"]).all()


def test_member_whose_targets_have_another_shape_is_left_out():
    stand_in = compute_update(create_references(2), target_factors={"absent-1": np.ones((1, 1))})
    assert stand_in.summary.member_ids == ("absent-0",)
    assert stand_in.failures.keys() == {"absent-1"}


def test_only_members_without_similar_present_members_are_selected():
    references = create_references(2) | {"like-present": create_reference(20)}
    assert select_members(create_request(references), references) == ["absent-0", "absent-1"]


@pytest.mark.parametrize(("similar_count", "expected"), [(1, ["absent-0", "absent-1"]), (2, [])])
def test_group_is_selected_until_two_similar_members_attend(similar_count, expected):
    references = create_references(2)
    references |= dict.fromkeys(PRESENT_IDS[:similar_count], references["absent-0"])
    assert select_members(create_request(references), references) == expected


def test_member_that_differs_only_by_its_sampling_error_is_not_selected():
    references = create_references(0) | {"small": create_reference(20, row_count=64)}
    assert select_members(create_request(references), references) == []


def test_group_is_selected_although_all_members_differ():
    offsets = np.random.default_rng(0).normal(0, 0.6, (10, FEATURE_COUNT))
    offsets[len(PRESENT_IDS) :] += 1.2
    member_ids = [*PRESENT_IDS, "a", "b", "c", "d"]
    references = {key: create_reference(i, offsets[i]) for i, key in enumerate(member_ids)}
    assert select_members(create_request(references), references) == ["a", "b", "c", "d"]


def test_no_reference_moves_the_model_away_from_the_release():
    """The member's file has only inputs, whatever it would like the outputs on them to be."""
    references = create_references(0) | {"a": create_reference(20, 8.0)}
    delta = compute_update(references).delta["weight"]
    assert delta @ (TEACHER - STUDENT) > 0
    assert np.linalg.norm(compute_update(references, TEACHER).delta["weight"]) < 1e-5


def test_probabilities_are_compared_as_values():
    def run_forward(inputs):
        return np.full((128, 2), 0.75), lambda gradient: {"weight": gradient.sum(axis=0)}

    references = {"a": replace(create_reference(0), output_kind="logits")}
    request = create_request(references)
    probabilities, logits = (
        compute_stand_in(request, references, {"a": np.full((128, 2), value)}, run_forward)
        for value in (0.5, 1.5)
    )
    assert (probabilities.delta["weight"] < 0).all()
    assert not logits.delta["weight"].any()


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


@pytest.mark.parametrize(
    ("parameters", "is_diverged"),
    [
        (TEACHER, False),
        (5 * TEACHER, False),
        (STUDENT, False),
        (np.roll(TEACHER, 3), True),
        (0 * TEACHER, True),
    ],
    ids=["equal", "confident", "near", "other", "constant"],
)
def test_members_diverge_if_the_model_orders_their_rows_differently(parameters, is_diverged):
    stand_in = compute_update(create_references(2), parameters)
    assert stand_in.diverged_member_ids == ("absent-0", "absent-1") * is_diverged
