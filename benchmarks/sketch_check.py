"""Checks the steps of a sketched run of `round.py` for conflicts, and against the exact steps.

Usage: sketch_check.py MODEL_DIRECTORY RECORD_FILE...

Each exact step starts from the run's own previous direction, so that distances do not accumulate.
"""

import json
import sys
from pathlib import Path

import numpy as np
from round_support.checksums import compute_checksums, decode_checksums
from round_support.records import load_run
from round_support.verification import Replay, _check_records, check_conflicts
from safetensors.numpy import load_file
from threadpoolctl import threadpool_limits

from layerfair.aggregation import AggregationSettings


def check_run(model_directory: Path, record_paths: list[Path]) -> None:
    run = load_run(record_paths)
    workload, replay = run.workload, Replay(run.workload, AggregationSettings())
    base = workload.generate_initial_weights()
    for version in run.round_numbers:
        report = run.get_record("report", version)
        exact, _ = replay.compute_step(report, _check_records(run, report))
        weights = load_file(model_directory / f"{version}.safetensors")
        recorded = decode_checksums(run.get_record("model", version)["checksums"])
        np.testing.assert_allclose(compute_checksums(workload, weights), recorded, atol=1e-9)
        min_cosine = check_conflicts(workload, replay.constraints, base, weights)
        distances = []
        for name, direction in zip(workload.tensor_names, replay._direction, strict=True):
            step = weights[name].astype(np.float64) - base[name]
            distances.append(np.linalg.norm(step - exact[name]) / np.linalg.norm(exact[name]))
            direction[:] = step / report["step_size"]
        quantiles = np.quantile(distances, (0, 0.5, 1)).round(4).tolist()
        result = {"version": version, "min_cosine": min_cosine, "relative_distances": quantiles}
        print(json.dumps(result), flush=True)
        base = weights


if __name__ == "__main__":
    with threadpool_limits(1):
        check_run(Path(sys.argv[1]), [Path(name) for name in sys.argv[2:]])
