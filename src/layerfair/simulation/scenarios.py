"""The built-in scenarios. docs/fairness.md describes them and has their results."""

from dataclasses import dataclass, field, replace

from layerfair.errors import ConfigurationError
from layerfair.simulation.attacks import NO_ATTACK, Attack
from layerfair.simulation.attendance import Attendance, Outage
from layerfair.simulation.datasets import DigitsData, TeacherData
from layerfair.simulation.network import Optimizer, UpdateDirection


@dataclass(frozen=True)
class Scenario:
    """Data, attendance, model and local training. The field defaults are `wabash`."""

    description: str
    data: TeacherData | DigitsData = field(default_factory=TeacherData)
    attendance: Attendance = field(default_factory=Attendance)
    round_count: int = 600
    width: int = 40
    block_count: int = 6
    local_step_count: int | None = 4
    """None trains one whole epoch."""
    optimizer: Optimizer = "sgd"
    update_directions: tuple[UpdateDirection, ...] = ("gradient",)
    """What the members send, repeated over their indices."""
    batch_size: int = 32
    learning_rate: float = 0.15
    positive_weight: float = 1.0
    shift_rounds: tuple[int, ...] = ()
    """The minority groups' labelling functions are redrawn after each of these rounds."""
    shift_duration: int = 1
    """The number of rounds over which a shift reaches all rows."""
    attack: Attack = NO_ATTACK


_MEDIUM_DATA = TeacherData(
    majority_count=72, group_sizes=(12,) * 4, feature_count=16, minority_log_rows=(5.5, 0.4)
)
_NO_OUTAGE = Outage()
_MOSTLY_ABSENT = Attendance(majority_beta=(3, 7), minority_beta=(4, 5))
_WABASH = Scenario("600 credit unions; five hold 60% of the rows; six rural groups come and go")
_DRIFT = Scenario(
    "120 members, 70% absent; minority labels are redrawn twice",
    data=_MEDIUM_DATA,
    attendance=_MOSTLY_ABSENT,
    round_count=600,
    width=32,
    block_count=3,
    learning_rate=0.1,
    shift_rounds=(200, 400),
)

SCENARIOS: dict[str, Scenario] = {
    "demo": Scenario(
        "40 members, 12 of them in three rural groups",
        data=TeacherData(
            majority_count=28, group_sizes=(4,) * 3, feature_count=12, minority_log_rows=(5.7, 0.3)
        ),
        attendance=Attendance(
            majority_beta=(7, 3),
            minority_beta=(6, 4),
            member_outage=Outage(1 / 30, 1 / 6),
            group_outage=_NO_OUTAGE,
        ),
        round_count=60,
        width=32,
        block_count=2,
    ),
    "wabash": _WABASH,
    "wabash-drift": replace(
        _WABASH, description="wabash, with rural labels redrawn halfway", shift_rounds=(300,)
    ),
    "wabash-attack": replace(
        _WABASH,
        description="wabash, with 12 members sending -10x the mean update and 100x their loss",
        attack=Attack(),
    ),
    "wabash-adamw": replace(
        _WABASH,
        description="wabash, with one whole epoch of AdamW per round: 1 to 400 steps",
        round_count=120,
        local_step_count=None,
        optimizer="adamw",
        batch_size=128,
        learning_rate=1e-3,
    ),
    "deep": Scenario(
        "120 members train a 40-layer model with a small learning rate",
        data=_MEDIUM_DATA,
        round_count=250,
        width=16,
        block_count=38,
        local_step_count=2,
        learning_rate=0.02,
    ),
    "fraud": Scenario(
        "120 members; 1.5% of rows are positive; scored by balanced accuracy",
        data=replace(
            _MEDIUM_DATA,
            majority_log_rows=(7.5, 0.5),
            minority_log_rows=(7.3, 0.4),
            validation_row_count=400,
            test_row_count=400,
            positive_rate=0.015,
        ),
        round_count=300,
        width=24,
        block_count=2,
        batch_size=128,
        learning_rate=0.03,
        positive_weight=30,
    ),
    "drift": _DRIFT,
    "drift-gradual": replace(
        _DRIFT,
        description="drift, with each shift spread over 100 rounds",
        shift_rounds=(100, 350),
        shift_duration=100,
    ),
    "drift-repeated": replace(
        _DRIFT,
        description="drift, with six shifts at uneven intervals",
        shift_rounds=(20, 110, 150, 330, 470, 530),
    ),
    "five-weeks": replace(
        _DRIFT,
        description="drift for 5,000 rounds, with two late shifts",
        round_count=5000,
        shift_rounds=(2000, 4500),
    ),
    "long-absence": Scenario(
        "120 members, 70% absent; whole groups are offline for over 400 rounds",
        data=_MEDIUM_DATA,
        attendance=replace(
            _MOSTLY_ABSENT, member_outage=_NO_OUTAGE, group_outage=Outage(1 / 600, 1 / 40, 400)
        ),
        round_count=1000,
        width=32,
        block_count=3,
        learning_rate=0.1,
    ),
    "wrong-labels": Scenario(
        "120 members; 12 have 30%, 50% or 80% wrong labels",
        data=replace(_MEDIUM_DATA, mislabelled_count=12),
        round_count=300,
        width=32,
        block_count=3,
        local_step_count=8,
        learning_rate=0.1,
    ),
    "digits": Scenario(
        "handwritten digits; 100 members with one or two classes each, 10% online",
        data=DigitsData(),
        attendance=Attendance((100, 900), (100, 900), 0.0, 0, _NO_OUTAGE, _NO_OUTAGE),
        round_count=400,
        width=48,
        block_count=1,
        local_step_count=1,
        batch_size=16,
        learning_rate=0.1,
    ),
    "small": Scenario(
        "10 members, 50 rounds of 30 local steps with a large learning rate",
        data=TeacherData(
            majority_count=7,
            group_sizes=(2, 1),
            feature_count=12,
            majority_log_rows=(7, 0.4),
            minority_log_rows=(7, 0.2),
            largest_row_share=0.9,
            validation_row_count=200,
            test_row_count=2000,
        ),
        attendance=Attendance((18, 2), (16, 4), 0.0, 5, _NO_OUTAGE, _NO_OUTAGE),
        round_count=50,
        width=32,
        block_count=2,
        local_step_count=30,
        learning_rate=0.3,
    ),
    "multiclass": Scenario(
        "200 members, five classes, minority groups of unequal sizes",
        data=TeacherData(
            majority_count=140,
            group_sizes=(30, 20, 10),
            feature_count=20,
            class_count=5,
            minority_log_rows=(5.6, 0.4),
            group_mean_deviation=0.7,
        ),
        round_count=200,
        width=48,
        block_count=2,
        local_step_count=6,
        batch_size=16,
        learning_rate=0.05,
    ),
    "regional": Scenario(
        "20 members, half in five regions; one gradient step of 0.01 per round",
        data=TeacherData(
            majority_count=10,
            group_sizes=(2,) * 5,
            feature_count=10,
            majority_log_rows=(6.5, 0.5),
            minority_log_rows=(6.7, 0.3),
            largest_row_share=0.8,
            validation_row_count=100,
            test_row_count=1000,
            group_teacher_weight=2.0,
        ),
        attendance=Attendance((7, 3), (6, 4), 0.2, 2, Outage(1 / 100, 1 / 20), _NO_OUTAGE),
        round_count=800,
        width=48,
        block_count=1,
        local_step_count=1,
        batch_size=128,
        learning_rate=0.01,
    ),
}


def get_scenario(name: str) -> Scenario:
    if name not in SCENARIOS:
        raise ConfigurationError(
            f"scenario must be one of {', '.join(SCENARIOS)}, received {name!r}"
        )
    return SCENARIOS[name]
