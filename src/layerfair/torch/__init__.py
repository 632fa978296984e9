"""Join a federation with a PyTorch module. See docs/members.md."""

from typing import TYPE_CHECKING, Any

from layerfair.torch.evaluation import evaluate_classifier
from layerfair.torch.initial_model import save_initial_model
from layerfair.torch.member import (
    iterate_rounds,
    load_best_model,
    load_latest_model,
    load_released_model,
    run_member,
)
from layerfair.torch.recorded_update import record_update
from layerfair.torch.worker.remote import run_worker

if TYPE_CHECKING:
    from layerfair.torch.scorer import update_scorer

__all__ = [
    "evaluate_classifier",
    "iterate_rounds",
    "load_best_model",
    "load_latest_model",
    "load_released_model",
    "record_update",
    "run_member",
    "run_worker",
    "save_initial_model",
    "update_scorer",
]


def __getattr__(name: str) -> Any:
    if name != "update_scorer":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from layerfair.torch.scorer import update_scorer  # Training does not wait for SciPy's import.

    return update_scorer
