import subprocess
import sys

import absence
import numpy as np
import pytest
from absence_support.data import SyntheticRows
from absence_support.runs import score_members, summarize_scores
from absence_support.tasks import TASKS, AbsenceFederation


def test_figures_use_the_lowest_checkpoint_and_not_the_last():
    scores = np.full((3, 20), 90.0)
    scores[:, -1] = [85, 40, 88]
    scores[1, 0] = 52
    assert summarize_scores(scores, np.arange(20) == 19) == {
        "lowest_worst_decile": 46,
        "absent_at_departure": 85,
        "absent_loss": 45,
        "present_mean": 89,
    }


def test_group_attends_only_before_its_departure_and_after_its_return():
    task = TASKS["stationary-430"]
    federation = AbsenceFederation(task, 0)
    counts = [
        federation.is_in_absent_group[federation.get_present_indices(number)].sum()
        for number in range(1, task.scenario.round_count + 1)
    ]
    before, during, after = np.split(counts, [task.departure_round, task.return_round])
    assert (before.any(), during.any(), after.any(), len(during)) == (True, False, True, 430)


@pytest.mark.parametrize(
    ("change", "expected_groups"),
    [("none", []), ("drift", [0, 1, 2]), ("pattern", [0, 1, 2]), ("shared-pattern", [0, 1, 2, 3])],
)
def test_labels_change_only_in_the_expected_groups(change, expected_groups):
    dataset = SyntheticRows(change).generate_dataset(np.random.default_rng(0), phase_count=31)
    has_changed = (dataset.test_labels[0] != dataset.test_labels[-1]).any(axis=1)
    assert np.unique(dataset.groups[has_changed]).tolist() == expected_groups


def test_constant_prediction_scores_50_when_the_positive_class_is_rare():
    federation = AbsenceFederation(TASKS["pattern-430"], 0)
    weights = {name: np.zeros_like(array) for name, array in federation.initial_weights.items()}
    assert set(score_members(federation, weights, 300)) == {50}


def test_command_shows_that_only_pooled_training_retains_the_absent_group_under_drift():
    options = ["--tasks", "drift-150-adamw", "--strategies", "fair:max_history_age=0"]
    options += ["--seeds", "13000", "--processes", "1"]
    output = subprocess.check_output([sys.executable, absence.__file__, *options], text=True)
    no_history, fedavg, pooled = (
        dict(zip(absence.COLUMNS, map(float, line.split("|")[3:-1]), strict=True))
        for line in output.splitlines()[2:5]
    )
    assert no_history["Its largest loss"] > 10
    assert no_history["Against pooled"] < -10
    assert pooled["Its largest loss"] < 2
    assert pooled["Present members"] > fedavg["Present members"] > 80
