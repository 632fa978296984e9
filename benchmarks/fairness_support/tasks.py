"""Every task of the fairness benchmarks, by name. docs/fairness.md describes them."""

from dataclasses import replace

from fairness_support.federation import TorchFederation, TorchTask
from fairness_support.linear import LINEAR_TASKS, LinearTask
from fairness_support.models import LoraEncoder, Perceptron
from layerfair.simulation import SCENARIOS, build_federation
from layerfair.simulation.attacks import Attack
from layerfair.simulation.attendance import Attendance, Outage
from layerfair.simulation.scenarios import HELD_OUT_SCENARIOS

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
}
REPORTED_TASK_NAMES = [
    name for name in REAL_TASKS | SCENARIOS if name not in ("wabash-drift", "wabash-attack")
]
# No default was chosen with the results of these tasks.
HELD_OUT_TASKS = ("stops", "diamonds", *HELD_OUT_SCENARIOS)
ATTACKS = {
    "honest": Attack(source="own", scale=1, loss_scale=1),
    "negate": Attack(source="own", scale=-1, loss_scale=1),
    "negate-high-loss": Attack(source="own", scale=-1, loss_scale=3),
    "negate-mean-loss": Attack(source="own", scale=-1, loss_scale=1, loss_source="mean"),
    "negate-scaled": Attack(source="own", scale=-10, loss_scale=3),
    "negate-others": Attack(source="mean", scale=-1, loss_scale=1),
    "scale": Attack(source="own", scale=100, loss_scale=3),
    "extreme": Attack(),
}
ATTACKER_COUNTS = {"demo-long": 1, "demo-epochs": 1, "wabash-short": 12, "bookings": 1, "votes": 1}


def create_attack_tasks(name, task):
    """Return `task` under each attack. The suffix "-16x" gives attackers 16 times the rows."""
    attacker_count, variants = ATTACKER_COUNTS[name], {"": task}
    if not isinstance(task, TorchTask):
        variants["-16x"] = replace(task, data=replace(task.data, row_scales=(16,) * attacker_count))
    return {
        f"{name}{suffix}+{key}": replace(
            variant, attack=replace(attack, member_count=attacker_count)
        )
        for suffix, variant in variants.items()
        for key, attack in ATTACKS.items()
    }


TASKS = (
    REAL_TASKS
    | SCENARIOS
    | LINEAR_TASKS
    | {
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
        "wabash-short": replace(SCENARIOS["wabash"], round_count=200),
        "demo-long": replace(SCENARIOS["demo"], round_count=300),
        "demo-epochs": replace(
            SCENARIOS["demo"],
            round_count=100,
            local_step_count=None,
            batch_size=128,
            learning_rate=0.1,
        ),
    }
)
for task_name in ATTACKER_COUNTS:
    TASKS |= create_attack_tasks(task_name, TASKS[task_name])


def create_federation(task, seed):
    if isinstance(task, TorchTask):
        return TorchFederation(task, seed)
    if isinstance(task, LinearTask):
        return task.create_federation(seed)
    return build_federation(task, seed)
