"""`fairness.step_length` accepts the policy's steps after norms change, and refuses longer ones."""

import numpy as np
import pytest

from layerfair.in_process import FairAggregator, MemberUpdate
from layerfair.verification.check_steps import check_step_lengths
from layerfair.verification.content import Update
from layerfair.verification.history import Event, HistoryWriter, ReceivedModel, load_history

NAME = "dense.weight"
SHORT, LONG = 1e-7, 1e6


def create_round(magnitude, member_ids="abcdefghi"):
    return dict.fromkeys(member_ids, magnitude)


def list_violations(directory, rounds, last_step_norm=None):
    """Record and check the `rounds` of a FairAggregator, optionally with a rescaled last step.

    A round is either a version to restore, or each live member's update magnitude. The model has
    one parameter, so an update's norm is its magnitude.
    """
    aggregator, writer = (
        FairAggregator({NAME: np.zeros(1)}, thread_count=1),
        HistoryWriter(directory),
    )
    writer.write_header({})

    def write_event(kind, member_id="a", request=None, response=None):
        writer.write_event(
            Event(kind, member_id, None, 0, 0, request or {}, 200, "", response or {})
        )

    def write_model(version, weights):
        model = ReceivedModel(version, str(version), dict(weights), frozenset(), frozenset())
        writer.write_model(model)
        write_event("model", response={"version": version, "digest": model.digest})
        return model

    base = write_model(0, aggregator.weights)
    for number, inputs in enumerate(rounds, 1):
        magnitudes, restore_version = ({}, inputs) if isinstance(inputs, int) else (inputs, None)
        updates = []
        for member_id, magnitude in magnitudes.items():
            update = Update(str(number), base, 1, {}, magnitude=magnitude)
            write_event("update", member_id, update.describe())
            updates.append(
                MemberUpdate(member_id, update.create_decoded_delta(), 1.0, 1, number - 1)
            )
        weights = aggregator.aggregate(updates, restore_version=restore_version).weights
        if last_step_norm and number == len(rounds):
            weights = {NAME: base.weights[NAME] + last_step_norm}
        base = write_model(number, weights)
        report = {
            "round_number": number,
            "revision": 1,
            "strategy": "projected",
            "policy_settings": {"max_step_ratio": aggregator.settings.max_step_ratio},
            "restored_version": restore_version,
            "layers": [{"tensor_names": [NAME]}],
            "updates": [
                {"member_id": key, "update_id": str(number), "base_version": number - 1}
                | {"loss": 1.0, "sample_count": 1}
                for key in magnitudes
            ],
        }
        write_event("report", response=report)
    writer.close()
    return [violation.detail for violation in check_step_lengths(load_history(directory))]


ORDINARY, SHORT_MAJORITY = create_round(1.0), create_round(SHORT, "abcde")

# The rounds, and the longest last step that the check must accept.
CASES = {
    "equal_norms": ([ORDINARY] * 2, 30),
    "one_long_update": ([ORDINARY, ORDINARY | {"a": LONG}], 30),
    "lone_member": ([ORDINARY] + [{"a": LONG}] * 8, 30),
    "long_majority": ([ORDINARY, create_round(LONG)], 300),
    "all_norms_fall": ([ORDINARY, create_round(SHORT)], 30 * SHORT),
    "ordinary_update_after_short_majority": ([ORDINARY, SHORT_MAJORITY, {"i": 1.0}], 3),
    "long_update_after_short_majority": ([ORDINARY, SHORT_MAJORITY, {"i": LONG}], 30),
    "minority_is_alone": ([ORDINARY] + [create_round(LONG, "abc")] * 8, 30),
    "minority_is_often_alone": ([ORDINARY] + [create_round(LONG, "abc"), ORDINARY] * 8, 30),
    "majority_left": ([ORDINARY] + [create_round(LONG, "abc")] * 20, 30),
    "half_left": ([create_round(1.0, "abcd")] + [create_round(LONG, "ab")] * 2, 3000),
    "long_updates_discarded": ([ORDINARY, *[create_round(LONG)] * 8, 1, {"i": LONG}], 30),
    "new_majority_with_an_ignored_first_norm": (
        [{"a": 1.0, "b": 1.0, "c": 10 * LONG}, create_round(10 * LONG, "cde")],
        300 * LONG,
    ),
    "short_updates_discarded": ([ORDINARY, create_round(SHORT), 1, {"i": 1.0}], 30),
    "all_updates_discarded": ([create_round(SHORT), 0, {"i": 1.0}], 30),
}


@pytest.mark.parametrize("case", CASES)
def test_steps_of_the_policy_are_accepted(tmp_path, case):
    assert list_violations(tmp_path, CASES[case][0]) == []


@pytest.mark.parametrize("case", CASES)
def test_only_a_step_above_the_bound_is_reported(tmp_path, case):
    rounds, max_step_norm = CASES[case]
    assert list_violations(tmp_path / "shorter", rounds, 0.99 * max_step_norm) == []
    (detail,) = list_violations(tmp_path / "longer", rounds, 1.01 * max_step_norm)
    assert detail.startswith(f"round {len(rounds)} changes {NAME} ")


@pytest.mark.parametrize(("step_norm", "violation_count"), [(0.03, 0), (1.0, 1)])
def test_long_step_of_one_member_on_a_converged_model_is_reported(
    tmp_path, step_norm, violation_count
):
    member_ids = [f"m{index}" for index in range(100)]
    rounds = [create_round(norm, member_ids) for norm in (1, 0.1, 0.01, 0.001)]
    assert len(list_violations(tmp_path, [*rounds, {"late": 1000}], step_norm)) == violation_count
