"""Tasks in which one group of members is absent for days. See journal/long-absence-designs.md."""

from dataclasses import dataclass, replace

from absence_support.data import DRIFT_PHASE_COUNT, SyntheticRows, TableRows, TokenRows
from layerfair.simulation.attendance import Attendance, Outage
from layerfair.simulation.datasets import DigitsData
from layerfair.simulation.federation import ScenarioFederation
from layerfair.simulation.scenarios import Scenario

PHASE_ROUND_COUNT = 10
ROUND_COUNT_AFTER_RETURN = 25


@dataclass(frozen=True)
class AbsenceTask:
    """The last group attends no round after `departure_round` and up to `return_round`."""

    scenario: Scenario
    departure_round: int
    return_round: int


class AbsenceFederation(ScenarioFederation):
    def __init__(self, task, seed):
        super().__init__(task.scenario, seed)
        self.task = task
        self.is_in_absent_group = self.dataset.groups == self.dataset.groups.max()

    def get_present_indices(self, round_number):
        indices = super().get_present_indices(round_number)
        if self.task.departure_round < round_number <= self.task.return_round:
            return indices[~self.is_in_absent_group[indices]]
        return indices


def create_task(data, absent_round_count, departure_round=155, **options):
    """Return a task whose labels change during the absence. `options` are `Scenario` fields."""
    return_round = departure_round + absent_round_count
    has_shifts = getattr(data, "change", "none") != "none"
    shift_rounds = range(departure_round, return_round, PHASE_ROUND_COUNT)
    scenario = Scenario(
        "the last group is absent",
        data,
        Attendance((4, 4), (4, 4), member_outage=Outage(), group_outage=Outage()),
        round_count=return_round + ROUND_COUNT_AFTER_RETURN,
        width=32,
        block_count=2,
        learning_rate=0.1,
        shift_rounds=tuple(shift_rounds) if has_shifts else (),
    )
    return AbsenceTask(replace(scenario, **options), departure_round, return_round)


ADAMW = {"optimizer": "adamw", "learning_rate": 3e-3}
RARE_CLASS = {"positive_weight": 8, "batch_size": 64, "learning_rate": 0.04}
# Members of the other minority groups have outages of their own, while their labels drift.
OUTAGES = Attendance((4, 4), (4, 4), member_outage=Outage(1 / 100, 1 / 100), group_outage=Outage())
STATIONARY, DRIFT = SyntheticRows(), SyntheticRows("drift")
PATTERN = SyntheticRows(
    "pattern",
    positive_rate=0.05,
    training_row_count=2000,
    validation_row_count=300,
    test_row_count=1500,
)
FIVE_PERCENT = SyntheticRows(group_sizes=(42, 5, 5, 5, 3), feature_count=24)
MULTICLASS = SyntheticRows(class_count=5, feature_count=20)
FLIGHTS = TableRows("flights", 0, (11, 3, 4, 1, 14), feature_count=24, class_count=104)
DIAMONDS = TableRows("diamonds", 2, (2, 3, 4, 5, 6), feature_count=26, class_count=5)

TUNING_TASKS = {
    "stationary-430": create_task(STATIONARY, 430),
    "drift-150-adamw": create_task(DRIFT, 150, **ADAMW),
    "drift-430": create_task(DRIFT, 430),
    "pattern-430": create_task(PATTERN, 430, **RARE_CLASS),
    "flights-430-adamw": create_task(FLIGHTS, 430, **ADAMW),
    "outages-drift-430": create_task(
        replace(DRIFT, group_sizes=(16, 10, 10, 4)), 430, attendance=OUTAGES
    ),
    "varied-drift-150": create_task(replace(DRIFT, member_deviation=0.6), 150),
    # The present members' labels change at once as far as 300 rounds of drift change them.
    "abrupt-60": create_task(DRIFT, 60, shift_rounds=(175,) * DRIFT_PHASE_COUNT),
}
# Rows with independent columns are a poor model of these inputs.
DEPENDENT_COLUMN_TASKS = {
    "images-150": create_task(DigitsData(10, exclusive_classes=(7, 8, 9)), 150),
    "tokens-150": create_task(TokenRows(), 150),
    "mixed-drift-150": create_task(replace(DRIFT, feature_count=64, rank=16), 150),
}
# Choose no design and no constant with the results of these tasks.
HELD_OUT_TASKS = {
    "five-percent-1150-adamw": create_task(FIVE_PERCENT, 1150, **ADAMW),
    "five-percent-drift-430": create_task(replace(FIVE_PERCENT, change="drift"), 430),
    "multiclass-430": create_task(MULTICLASS, 430, block_count=6),
    "multiclass-drift-150": create_task(replace(MULTICLASS, change="drift"), 150, block_count=6),
    "drift-1150-adamw": create_task(DRIFT, 1150, **ADAMW),
    "shared-pattern-430-adamw": create_task(
        replace(PATTERN, change="shared-pattern"), 430, **RARE_CLASS | ADAMW
    ),
    "diamonds-1150": create_task(DIAMONDS, 1150),
    "diamonds-drift-430-adamw": create_task(replace(DIAMONDS, change="drift"), 430, **ADAMW),
}
# With 136,000 parameters instead of 2,700, or with 40 layers. A run takes minutes.
LARGE_MODEL_TASKS = {
    "wide-drift-430": create_task(DRIFT, 430, width=256),
    "deep-drift-430": create_task(DRIFT, 430, block_count=38, learning_rate=0.02),
}
TASKS = TUNING_TASKS | DEPENDENT_COLUMN_TASKS | HELD_OUT_TASKS | LARGE_MODEL_TASKS
