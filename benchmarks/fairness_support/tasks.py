"""Every task of the fairness benchmarks, by name. docs/fairness.md describes them."""

from dataclasses import replace

from fairness_support.federation import TorchFederation, TorchTask
from fairness_support.models import LoraEncoder, Perceptron
from layerfair.simulation import SCENARIOS, build_federation
from layerfair.simulation.attendance import Attendance, Outage

FLIGHTS = TorchTask(
    "flights",
    optimizer="sgd",
    learning_rate=0.1,
    training_fraction=0.06,
    max_validation_row_count=200,
    max_test_row_count=1000,
)
REAL_TASKS = {
    "wages": TorchTask("wages", Perceptron(normalization="batch", dropout=0.1), metric="auc"),
    "flights": FLIGHTS,
    "bookings": TorchTask("bookings", batch_size=64, min_row_count=40),
    "votes": TorchTask(
        "votes",
        Perceptron((16,), residual_layer_count=38),
        training_fraction=0.12,
        round_count=80,
        max_validation_row_count=200,
        max_test_row_count=1000,
        pooled_step_count=30,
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
        batch_size=16,
        max_step_count=3,
        round_count=30,
        max_validation_row_count=64,
        max_test_row_count=300,
        attendance=Attendance((9, 1), (9, 1), 0, 1, Outage(), Outage()),
        pooled_step_count=9,
    ),
    "stops": TorchTask("stops", Perceptron(normalization="batch"), training_fraction=0.3),
    "diamonds": TorchTask("diamonds", optimizer="sgd", learning_rate=0.05, training_fraction=0.3),
}
# No default was chosen with the results of these tasks.
HELD_OUT_TASKS = ("stops", "diamonds")
TASKS = {
    **REAL_TASKS,
    **SCENARIOS,
    "flights-adamw": replace(FLIGHTS, optimizer="adamw", learning_rate=1e-3),
}


def create_federation(task, seed):
    if isinstance(task, TorchTask):
        return TorchFederation(task, seed)
    return build_federation(task, seed)
