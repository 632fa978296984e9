"""Print the accuracy tables of docs/encodings.md: encodings against float32, paired by seed.

    python benchmarks/encoding_accuracy.py --cache /tmp/fairness

A variant is UPLOAD_DTYPE/STEP_ENCODING. Every trainable tensor is quantized, however small. The
layers of these tasks are small, so their steps get more bits than STEP_ENCODING. The suffix
"/forced" rounds them like the layers of a 100 MB model, and accepts the conflicts that result.
The control "float32/float32/perturbed" changes every update value by one unit in the last place.
Float32 runs are shared with benchmarks/fairness.py.
"""

import argparse
import hashlib
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from fairness_support.figures import get_finals, print_table
from fairness_support.rounding_audit import Audit, run_audited
from fairness_support.runs import POLICY_SOURCE, run_cached
from fairness_support.tasks import TASKS
from pydantic import TypeAdapter
from scipy import stats

from layerfair._support.files import stage_file
from layerfair.simulation import SimulationResult
from layerfair.tensors import quantization

RUN_ADAPTER = TypeAdapter(tuple[SimulationResult, Audit])
SOURCE = POLICY_SOURCE + Path(quantization.__file__).read_bytes()


def run_variant(cache_directory, task_name, variant, seed):
    """Return the result and audit of one run, from the cache if possible."""
    upload_dtype, step_encoding, *flags = variant.split("/")
    label = f"fair:upload_dtype={upload_dtype},step_encoding={step_encoding},min_quantized_size=0"
    digest = hashlib.sha256(repr(TASKS[task_name]).encode() + SOURCE).hexdigest()[:8]
    path = cache_directory / f"{task_name}_{variant.replace('/', '-')}_{seed}_{digest}.audit"
    if not path.exists():
        start_time = time.process_time()
        run = run_audited(TASKS[task_name], label, seed, flags)
        with stage_file(path) as temporary_path:
            temporary_path.write_bytes(RUN_ADAPTER.dump_json(run))
        print(f"{path.stem}: {time.process_time() - start_time:.0f} s of CPU", file=sys.stderr)
    return RUN_ADAPTER.validate_json(path.read_bytes())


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
        f"{min(audit.min_decoded_cosine for audit in audits):.0e}",
        f"{min(audit.min_unrounded_cosine for audit in audits):.2f}",
    ]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--tasks", nargs="+", choices=TASKS, required=True)
    parser.add_argument("--variants", nargs="+", default=["int4/int4", "int4/int4/forced"])
    parser.add_argument("--seeds", nargs="+", type=int, default=range(100, 110))
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    cache, variants, seeds = arguments.cache, arguments.variants, arguments.seeds
    cache.mkdir(parents=True, exist_ok=True)
    references, runs = {}, {}
    with ProcessPoolExecutor(arguments.processes) as executor:
        for name in arguments.tasks:
            for seed in seeds:
                references[name, seed] = executor.submit(run_cached, cache, name, "fair", seed)
                for key in ((name, variant, seed) for variant in variants):
                    runs[key] = executor.submit(run_variant, cache, *key)
    for variant in variants:
        tasks = {
            name: [(references[name, s].result(), *runs[name, variant, s].result()) for s in seeds]
            for name in arguments.tasks
        }
        rows = [[f"`{name}`", *summarize_tasks([task])] for name, task in tasks.items()]
        headers = ["Worst 10%, float32", "Change", "Change of the mean", "Step bits", "Exact"]
        print_table(
            [variant, *headers, "Lowest cosine", "With unrounded updates"],
            [*rows, ["Average", *summarize_tasks(tasks.values())]],
        )


if __name__ == "__main__":
    main()
