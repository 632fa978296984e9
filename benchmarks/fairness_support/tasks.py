"""Every task of the fairness benchmarks, by name. journal/fairness-results.md describes them."""

from dataclasses import replace

from fairness_support.federation import TorchFederation, TorchTask
from fairness_support.linear import LINEAR_TASKS
from fairness_support.logistic import LogisticTask
from fairness_support.models import LoraEncoder, Perceptron, Transformer
from layerfair.simulation import SCENARIOS, build_federation
from layerfair.simulation.attacks import Attack
from layerfair.simulation.attendance import Attendance, Outage
from layerfair.simulation.datasets import DigitsData
from layerfair.simulation.scenarios import Scenario

FLIGHTS = TorchTask(
    "flights",
    optimizer="sgd",
    learning_rate=0.1,
    training_fraction=0.06,
    max_validation_row_count=200,
    max_test_row_count=1000,
)
REAL_TASKS = {
    "wages": TorchTask(
        "wages",
        Perceptron(normalization="batch", dropout=0.1),
        metric="auc",
        pooled_learning_rate=3e-4,
    ),
    "flights": FLIGHTS,
    "bookings": TorchTask("bookings", learning_rate=5e-3, batch_size=64, min_row_count=40),
    "votes": TorchTask(
        "votes",
        Perceptron((16,), residual_layer_count=38),
        training_fraction=0.12,
        round_count=80,
        max_validation_row_count=200,
        max_test_row_count=1000,
        pooled_step_count=30,
        pooled_learning_rate=3e-4,
    ),
    "ratings": TorchTask(
        "ratings",
        Perceptron((32,)),
        optimizer="sgd",
        learning_rate=0.1,
        batch_size=64,
        min_row_count=20,
        attendance=Attendance((2, 6), (2, 6), 0.35, 5, Outage(1 / 50, 1 / 20), Outage()),
    ),
    "strikes": TorchTask(
        "strikes",
        LoraEncoder(),
        metric="auc",
        batch_size=16,
        max_step_count=3,
        round_count=30,
        max_validation_row_count=64,
        max_test_row_count=300,
        attendance=Attendance((9, 1), (9, 1), 0, 1, Outage(), Outage()),
        pooled_step_count=9,
        pooled_learning_rate=1e-3,
    ),
    "stops": TorchTask("stops", learning_rate=3e-3, training_fraction=0.3),
    "diamonds": TorchTask("diamonds", optimizer="sgd", learning_rate=0.05, training_fraction=0.3),
    "rodents": TorchTask(
        "rodents", Perceptron(residual_layer_count=4), batch_size=32, max_step_count=4
    ),
    "clinics": TorchTask("clinics", optimizer="sgd", learning_rate=0.05, min_row_count=50),
    "lectures": TorchTask("lectures", Perceptron(dropout=0.1), learning_rate=2e-3, batch_size=64),
}
# No default was chosen with the results of these tasks.
HELD_OUT_TASKS = ("rodents", "clinics", "lectures")
BOOKINGS, DIAMONDS, DEMO = REAL_TASKS["bookings"], REAL_TASKS["diamonds"], SCENARIOS["demo"]
BOTH_DIRECTIONS = ("gradient", "weights")
# Members that differ in how they train, and a transformer.
VARIANT_TASKS = {
    "bookings-rates": replace(BOOKINGS, other_optimizers=(("adamw", 5e-4),)),
    "diamonds-rates": replace(DIAMONDS, learning_rate=0.1, other_optimizers=(("sgd", 0.01),)),
    "flights-optimizers": replace(FLIGHTS, other_optimizers=(("adamw", 3e-3),)),
    "bookings-kinds": replace(BOOKINGS, update_directions=BOTH_DIRECTIONS),
    "wabash-kinds": replace(SCENARIOS["wabash-adamw"], update_directions=BOTH_DIRECTIONS),
    "bookings-transformer": replace(
        BOOKINGS,
        model=Transformer(),
        learning_rate=2e-3,
        max_step_count=2,
        max_validation_row_count=100,
        max_test_row_count=300,
        pooled_step_count=30,
    ),
}
REPORTED_TASK_NAMES = [
    name
    for name in REAL_TASKS | SCENARIOS | VARIANT_TASKS
    if name not in ("wabash-drift", "wabash-attack")
]
# The number of rounds that a run continues for after a member joins, and after a shift.
ROUND_COUNT_AFTER_JOIN = 40
ROUND_COUNT_AFTER_SHIFT = 20


def add_late_member(scenario, join_round):
    """Return `scenario` with its last member absent before `join_round`."""
    return replace(
        scenario,
        attendance=replace(scenario.attendance, join_round=join_round),
        round_count=join_round + ROUND_COUNT_AFTER_JOIN,
    )


def add_shift(task, round_number):
    """Return `task` with a shift of every member's labels after `round_number`."""
    if isinstance(task, Scenario):
        task = replace(task, data=replace(task.data, shifts_majority=True))
    round_count = round_number + ROUND_COUNT_AFTER_SHIFT
    return replace(task, shift_rounds=(round_number,), round_count=round_count)


NEW_DIGITS = replace(
    SCENARIOS["digits"],
    data=DigitsData(5, exclusive_classes=(8, 9)),
    attendance=Attendance(always_present_count=40),
    local_step_count=10,
    learning_rate=0.05,
)
JOIN_TASKS = {
    f"{name}-join-{join_round}": add_late_member(scenario, join_round)
    for name, scenario in {
        "digits-5": NEW_DIGITS,
        "digits-40": replace(NEW_DIGITS, data=replace(NEW_DIGITS.data, member_count=40)),
        "demo": replace(DEMO, data=replace(DEMO.data, group_sizes=(4, 4, 3, 1))),
    }.items()
    for join_round in (300, 3000)
}
SHIFT_TASKS = {
    "demo-shift": add_shift(DEMO, 100),
    "small-shift": add_shift(SCENARIOS["small"], 40),
    "drift-shift": add_shift(SCENARIOS["drift"], 200),
    "wabash-adamw-shift": add_shift(SCENARIOS["wabash-adamw"], 60),
    "diamonds-shift": add_shift(DIAMONDS, 60),
    "bookings-shift": add_shift(BOOKINGS, 60),
}
TINY = replace(
    DEMO,
    data=replace(
        DEMO.data,
        majority_count=32,
        group_sizes=(8,),
        feature_count=6,
        class_count=3,
        largest_row_share=0.13,
        validation_row_count=200,
    ),
    attendance=NEW_DIGITS.attendance,
    width=4,
    block_count=0,
    local_step_count=None,
    learning_rate=0.05,
)
HONEST = Attack(source="own", scale=1, loss_scale=1)
ATTACKS = {
    "honest": HONEST,
    "invert": replace(HONEST, inverts_labels=True),
    "negate": replace(HONEST, scale=-1),
    "negate-high-loss": replace(HONEST, scale=-1, loss_scale=3),
    "negate-mean-loss": replace(HONEST, scale=-1, loss_source="mean"),
    "negate-scaled": replace(HONEST, scale=-10, loss_scale=3),
    "negate-others": replace(HONEST, source="mean", scale=-1),
    "scale": replace(HONEST, scale=100, loss_scale=3),
    "inflate-negate": replace(HONEST, scale=-10, inflated_round_count=10, inflation=-1e3),
    "extreme": Attack(),
}
# These also have a variant whose attackers join after half of the rounds.
LATE_ATTACK_NAMES = ("invert", "negate", "negate-scaled", "scale")
ATTACKER_COUNTS = {
    **dict.fromkeys(("demo-long", "demo-epochs", "logistic-20", "logistic-100"), 1),
    **dict.fromkeys(("tiny", "shallow", "bookings", "votes"), 1),
    **dict.fromkeys(("demo-join-300", "digits-40-join-300"), 1),
    **dict.fromkeys(("wabash-short", "wabash-adamw"), 12),
}


def create_attack_tasks(name, task):
    """Return `task` under each attack. The suffix "-16x" gives attackers 16 times the rows."""
    attacker_count, variants = ATTACKER_COUNTS[name], {"": task}
    if isinstance(task, Scenario) and not isinstance(task.data, DigitsData):
        variants["-16x"] = replace(task, data=replace(task.data, row_scales=(16,) * attacker_count))
    attacks = ATTACKS | {
        f"late-{key}": replace(ATTACKS[key], first_round=task.round_count // 2)
        for key in LATE_ATTACK_NAMES
    }
    return {
        f"{name}{suffix}+{key}": replace(
            variant, attack=replace(attack, member_count=attacker_count)
        )
        for suffix, variant in variants.items()
        for key, attack in attacks.items()
    }


TASKS = {
    **REAL_TASKS,
    **SCENARIOS,
    **LINEAR_TASKS,
    **VARIANT_TASKS,
    **JOIN_TASKS,
    **SHIFT_TASKS,
    "large": TorchTask(
        "bookings",
        Perceptron((812,), residual_layer_count=38),
        learning_rate=1e-4,
        batch_size=64,
        max_step_count=2,
        round_count=50,
        max_member_count=12,
        max_validation_row_count=64,
        max_test_row_count=300,
    ),
    "logistic-20": LogisticTask(20),
    "logistic-100": LogisticTask(100),
    "tiny": TINY,
    "shallow": replace(
        TINY,
        data=replace(TINY.data, majority_count=40, group_sizes=(), feature_count=12, class_count=5),
        width=16,
        optimizer="adamw",
        learning_rate=3e-3,
    ),
    "wabash-short": replace(SCENARIOS["wabash"], round_count=200),
    "demo-long": replace(DEMO, round_count=300),
    "demo-epochs": replace(
        DEMO, round_count=100, local_step_count=None, batch_size=128, learning_rate=0.1
    ),
}
for task_name in ATTACKER_COUNTS:
    TASKS |= create_attack_tasks(task_name, TASKS[task_name])


def create_federation(task, seed):
    if isinstance(task, TorchTask):
        return TorchFederation(task, seed)
    if isinstance(task, Scenario):
        federation = build_federation(task, seed)
        if task.attendance.join_round:
            # A checkpoint's `minority_mean` is then the late member's score.
            federation.is_minority[:-1] = False
        return federation
    return task.create_federation(seed)
