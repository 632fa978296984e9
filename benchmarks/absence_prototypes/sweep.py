"""Compare designs on the tasks of benchmarks/absence.py, with cd14299's `src` on PYTHONPATH.

python -m absence_prototypes.sweep CACHE TASK,TASK FIRST_SEED SEED_COUNT LABEL...
A label is one of benchmarks/absence.py, `x:field=value,...` with the fields of `Design`, or
`d:field=value,...` with those of `DistillationDesign`.
JOB_COUNT sets the number of processes. With JOB_COUNT=0, only cached results are printed.
"""

import json
import os
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from absence_support.runs import generate_deployed_models, record_scores, summarize_scores
from absence_support.tasks import TASKS, AbsenceFederation, AbsenceTask

from absence_prototypes import designs, distillation
from layerfair.simulation import SCENARIOS


def get_task(name):
    """Return a task of the benchmark, or a built-in scenario scored over its last 30 rounds."""
    if scenario := SCENARIOS.get(name):
        return AbsenceTask(scenario, scenario.round_count - 30, scenario.round_count - 30)
    return TASKS[name]


def run_design(path, task_name, label, seed):
    if path.exists():
        return
    try:
        start_time, audit = time.process_time(), {}
        federation = AbsenceFederation(get_task(task_name), seed)
        if module := {"x:": designs, "d:": distillation}.get(label[:2]):
            models = module.generate_releases(federation, label[2:], audit)
        else:
            models = generate_deployed_models(federation, label)
        scores = record_scores(federation, models)
        is_absent = federation.is_in_absent_group
        result = summarize_scores(scores, is_absent) | audit
        result["absent_curve"] = scores[:, is_absent].mean(axis=1).round(1).tolist()
        result["present_curve"] = scores[:, ~is_absent].mean(axis=1).round(1).tolist()
        path.write_text(json.dumps(result | {"seconds": time.process_time() - start_time}))
    except Exception:
        print(path.name, traceback.format_exc(-2), file=sys.stderr)


def main():
    cache, task_names, first_seed, seed_count, *labels = sys.argv[1:]
    task_names = task_names.split(",")
    seeds = range(int(first_seed), int(first_seed) + int(seed_count))
    paths = {
        (task, label, seed): Path(cache, f"{task}_{label}_{seed}.json")
        for label in labels
        for seed in seeds
        for task in task_names
    }
    if job_count := int(os.environ.get("JOB_COUNT", 10)):
        with ProcessPoolExecutor(job_count) as executor:
            for key, path in paths.items():
                executor.submit(run_design, path, *key)
    print("lowest worst 10%, absent loss ± standard error, present mean:", *task_names)
    for label in labels:
        cells, seconds = [], []
        for task in task_names:
            files = [paths[task, label, seed] for seed in seeds]
            results = [json.loads(path.read_text()) for path in files if path.exists()]
            if len(results) < len(seeds):
                cells.append(" " * 19)
                continue
            worst, loss, present, seconds = (
                np.array([result[key] for result in results])
                for key in ("lowest_worst_decile", "absent_loss", "present_mean", "seconds")
            )
            error = loss.std() / max(1, len(loss) - 1) ** 0.5
            cells.append(
                f"{worst.mean():4.1f} {loss.mean():4.1f}±{error:<4.1f} {present.mean():4.1f}"
            )
        print(*cells, f"{max(seconds, default=0):3.0f}s {label}", sep=" | ")


if __name__ == "__main__":
    main()
