"""Print the tables of journal/compact-encodings.md: encodings against float32, paired by seed.

    python benchmarks/encoding_accuracy.py --cache /tmp/fairness

A variant is UPLOAD_DTYPE/STEP_ENCODING. Every trainable tensor is quantized, however small. The
layers of these tasks are small, so their steps get more bits than STEP_ENCODING. The suffix
"/forced" rounds them like the layers of a 100 MB model, and accepts the conflicts that result.
The suffix "/sketched" solves every layer from a sketch, unless it falls back to its exact matrix.
The control "float32/float32/perturbed" changes every update value by one unit in the last place.
Float32 runs are shared with benchmarks/fairness.py.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from fairness_support.figures import get_finals, print_table
from fairness_support.linear import LINEAR_TASKS
from fairness_support.rounding_audit import Audit, run_audited
from fairness_support.runs import (
    POLICY_SOURCE,
    get_cache_path,
    get_reported_seeds,
    load_or_compute,
    run_cached,
)
from fairness_support.tasks import REAL_TASKS, REPORTED_TASK_NAMES, TASKS
from pydantic import TypeAdapter
from scipy import stats

from layerfair.simulation import SimulationResult
from layerfair.tensors import quantization

RUN_ADAPTER = TypeAdapter(tuple[SimulationResult, Audit])
SOURCE = POLICY_SOURCE + Path(quantization.__file__).read_bytes()
# Tasks that are cheap and vary most between seeds get more of them.
SEED_COUNTS = {
    **dict.fromkeys([*REPORTED_TASK_NAMES, *LINEAR_TASKS], 10),
    **dict.fromkeys(["stops", "fraud", "wrong-labels", "digits", "small", "multiclass"], 20),
    **dict.fromkeys(["wages", "flights", "bookings"], 60),
}


def run_variant(cache_directory, task_name, variant, seed):
    """Return the result and audit of one run, from the cache if possible."""
    upload_dtype, step_encoding, *flags = variant.split("/")
    label = f"fair:upload_dtype={upload_dtype},step_encoding={step_encoding},min_quantized_size=0"
    path = get_cache_path(cache_directory, task_name, variant.replace("/", "-"), seed, SOURCE)
    run = partial(run_audited, TASKS[task_name], label, seed, flags)
    return load_or_compute(path, RUN_ADAPTER, run)


def format_interval(samples):
    """Return the mean of the tasks' mean differences, and the half-width of its 95% interval."""
    counts = np.array([len(sample) for sample in samples])
    variances = np.array([np.var(sample, ddof=1) for sample in samples]) / counts
    # Welch-Satterthwaite.
    degrees_of_freedom = (
        variances.sum() ** 2 / (variances**2 / (counts - 1)).sum() if variances.any() else 1
    )
    half_width = stats.t.ppf(0.975, degrees_of_freedom) * variances.sum() ** 0.5 / len(samples)
    return f"{np.mean([sample.mean() for sample in samples]):+.2f} ± {half_width:.2f}"


def summarize_tasks(tasks):
    """Return a table row's figures. Each task is a list of (reference, result, audit) by seed."""
    columns = [list(zip(*task, strict=True)) for task in tasks]
    audits = [audit for task in tasks for _, _, audit in task]
    value_counts = sum((audit.value_counts for audit in audits), Counter())
    return [
        np.mean([get_finals(references).mean() for references, _, _ in columns]),
        *(
            format_interval([get_finals(b, name) - get_finals(a, name) for a, b, _ in columns])
            for name in ("worst_decile", "mean")
        ),
        np.average(list(value_counts), weights=list(value_counts.values())),
        f"{value_counts[32] / value_counts.total():.1%}",
        f"{sum(audit.sketched_value_count for audit in audits) / value_counts.total():.0%}",
        f"{min(audit.min_decoded_cosine for audit in audits):.0e}",
        f"{min(audit.min_unrounded_cosine for audit in audits):.2f}",
    ]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--tasks", nargs="+", choices=SEED_COUNTS, default=list(SEED_COUNTS))
    parser.add_argument("--variants", nargs="+", default=["int4/int4"])
    parser.add_argument("--seeds", nargs="+", type=int, help="default: the reported seeds")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    cache, variants = arguments.cache, arguments.variants
    seeds_by_task = {
        name: arguments.seeds or get_reported_seeds(SEED_COUNTS[name]) for name in arguments.tasks
    }
    cache.mkdir(parents=True, exist_ok=True)
    references, runs = {}, {}
    with ProcessPoolExecutor(arguments.processes) as executor:
        for name, seeds in seeds_by_task.items():
            for seed in seeds:
                references[name, seed] = executor.submit(run_cached, cache, name, "fair", seed)
                for key in ((name, variant, seed) for variant in variants):
                    runs[key] = executor.submit(run_variant, cache, *key)
    for variant in variants:
        tasks = {
            name: [(references[name, s].result(), *runs[name, variant, s].result()) for s in seeds]
            for name, seeds in seeds_by_task.items()
        }
        groups = {f"`{name}`": [task] for name, task in tasks.items()} | {
            "Average of real tasks": [tasks[name] for name in tasks if name in REAL_TASKS],
            "Average of the others": [tasks[name] for name in tasks if name not in REAL_TASKS],
            "Average": list(tasks.values()),
        }
        headers = ["Worst 10%, float32", "Change", "Change of the mean", "Step bits", "Exact"]
        print_table(
            [variant, "Pairs", *headers, "Sketched", "Lowest cosine", "With unrounded updates"],
            [
                [title, sum(map(len, group)), *summarize_tasks(group)]
                for title, group in groups.items()
                if group
            ],
        )


if __name__ == "__main__":
    main()
