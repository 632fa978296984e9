"""Runs one strategy on one task and seed, and caches the result."""

import hashlib
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import torch
from pydantic import TypeAdapter
from threadpoolctl import threadpool_limits

import layerfair
from fairness_support.federation import TorchTask
from fairness_support.tasks import TASKS, create_federation
from layerfair._support.files import stage_file
from layerfair.simulation import SimulationResult, run_simulation
from layerfair.simulation.comparison import parse_label
from layerfair.simulation.runner import get_checkpoint_interval, record_checkpoints

RESULT_ADAPTER = TypeAdapter(SimulationResult)
TORCH_CHECKPOINT_INTERVAL = 5
# Lower seeds are for tuning and diagnosis.
FIRST_REPORTED_SEED = 200
POLICY_SOURCE = b"".join(
    path.read_bytes()
    for pattern in ("aggregation/**/*.py", "in_process/*.py", "simulation/fair.py")
    for path in sorted(Path(layerfair.__file__).parent.glob(pattern))
)


def get_task_interval(task):
    """Return the number of rounds between two checkpoints."""
    if isinstance(task, TorchTask):
        return TORCH_CHECKPOINT_INTERVAL
    return get_checkpoint_interval(task.round_count)


def run_task(task, label, seed):
    """Train with `label`, which is `strategy` or `strategy:option=value,option=value`."""
    strategy, options = parse_label(label)
    torch.set_num_threads(1)
    with threadpool_limits(1), np.errstate(all="ignore"):
        federation = create_federation(task, seed)
        interval = get_task_interval(task)
        if strategy == "pooled" and isinstance(task, TorchTask):
            versions = federation.generate_pooled_versions(**options)
            checkpoints = record_checkpoints(federation, versions, task.round_count, interval)
            return SimulationResult(tuple(checkpoints))
        return run_simulation(
            federation, strategy, task.round_count, options=options, checkpoint_interval=interval
        )


def get_reported_seeds(seed_count):
    return range(FIRST_REPORTED_SEED, FIRST_REPORTED_SEED + seed_count)


def get_cache_path(cache_directory, task_name, label, seed, source):
    """Return a path that changes with the task's fields and with the bytes of `source`."""
    digest = hashlib.sha256(repr(TASKS[task_name]).encode() + source).hexdigest()[:8]
    return cache_directory / f"{task_name}_{label}_{seed}_{digest}.json".replace(":", "_")


def load_or_compute(path, adapter, compute_value):
    """Return the value stored at `path`, after storing `compute_value()` if there is none."""
    if not path.exists():
        start_time = time.process_time()
        content = adapter.dump_json(compute_value())
        with stage_file(path) as temporary_path:
            temporary_path.write_bytes(content)
        print(f"{path.stem}: {time.process_time() - start_time:.0f} s of CPU", file=sys.stderr)
    return adapter.validate_json(path.read_bytes())


def run_cached(cache_directory, task_name, label, seed):
    """Return `run_task`'s result, cached by the task's fields and, for `fair`, by its source."""
    source = POLICY_SOURCE if label.startswith("fair") else b""
    path = get_cache_path(cache_directory, task_name, label, seed, source)
    return load_or_compute(path, RESULT_ADAPTER, partial(run_task, TASKS[task_name], label, seed))


def run_all(executor, cache_directory, keys, seeds, seeds_by_task=None):
    """Return one result per seed for each (task name, label) in `keys`.

    `seeds_by_task` overrides `seeds` for the tasks that it names.
    """
    futures = {
        key: [
            executor.submit(run_cached, cache_directory, *key, seed)
            for seed in (seeds_by_task or {}).get(key[0], seeds)
        ]
        for key in dict.fromkeys(keys)
    }
    return {key: [future.result() for future in group] for key, group in futures.items()}
