"""Join a federation with a PyTorch module. See docs/members.md."""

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
]
