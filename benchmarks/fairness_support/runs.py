"""Runs one strategy on one task and seed, and caches the result."""

import hashlib
import sys
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import torch
from pydantic import TypeAdapter
from threadpoolctl import threadpool_limits

import layerfair
from fairness_support.federation import TorchTask
from fairness_support.released import RELEASED_COMMITS, load_released_strategy
from fairness_support.tasks import SHIFT_TASKS, TASKS, create_federation
from layerfair._support.files import stage_file
from layerfair.simulation import SimulationResult, run_simulation
from layerfair.simulation.comparison import parse_label
from layerfair.simulation.runner import (
    generate_versions,
    get_checkpoint_interval,
    record_checkpoints,
)

RESULT_ADAPTER = TypeAdapter(SimulationResult)
TORCH_CHECKPOINT_INTERVAL = 5
# With this suffix on a label, members send their weight changes instead of gradients.
WEIGHTS_SUFFIX = "@weights"
# Lower seeds are for tuning and diagnosis.
FIRST_REPORTED_SEED = 3000
POLICY_SOURCE = b"".join(
    path.read_bytes()
    for pattern in ("aggregation/**/*.py", "in_process/*.py", "simulation/fair.py")
    for path in sorted(Path(layerfair.__file__).parent.glob(pattern))
)


def get_task_interval(task):
    """Return the number of rounds between two checkpoints."""
    if isinstance(task, TorchTask) or task in SHIFT_TASKS.values():
        return TORCH_CHECKPOINT_INTERVAL
    return get_checkpoint_interval(task.round_count)


def run_task(task, label, seed, cache_directory=None):
    """Train with `label`: `strategy`, `strategy:option=value,...` or a released commit."""
    interval = get_task_interval(task)
    if label.endswith(WEIGHTS_SUFFIX):
        task = replace(task, update_directions=("weights",))
        label = label.removesuffix(WEIGHTS_SUFFIX)
    strategy, options = (label, {}) if label in RELEASED_COMMITS else parse_label(label)
    torch.set_num_threads(1)
    with threadpool_limits(1), np.errstate(all="ignore"):
        federation = create_federation(task, seed)
        if strategy == "pooled" and isinstance(task, TorchTask):
            versions = federation.generate_pooled_versions(**options)
        elif strategy in RELEASED_COMMITS:
            strategy_class = load_released_strategy(cache_directory, strategy)
            versions = generate_versions(federation, strategy_class(federation))
        else:
            return run_simulation(
                federation,
                strategy,
                task.round_count,
                options=options,
                checkpoint_interval=interval,
            )
        checkpoints = record_checkpoints(federation, versions, task.round_count, interval)
        return SimulationResult(tuple(checkpoints))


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
    run = partial(run_task, TASKS[task_name], label, seed, cache_directory)
    return load_or_compute(path, RESULT_ADAPTER, run)


def run_all(executor, cache_directory, keys, seeds):
    """Return one result per seed for each (task name, label) in `keys`."""
    futures = {
        key: [executor.submit(run_cached, cache_directory, *key, seed) for seed in seeds]
        for key in dict.fromkeys(keys)
    }
    return {key: [future.result() for future in group] for key, group in futures.items()}
