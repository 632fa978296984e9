"""Time a stand-in worker's task, and a member's reference, on the 100 MB model with 500 inputs.

    python benchmarks/stand_in_worker.py --members 600 --overdue 60 --threads 4

The overdue members form groups of ten with similar inputs. No server runs.
"""

import argparse
import resource
import tempfile
import time
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import numpy as np
import torch
from torch import nn

from layerfair.aggregation.ranks import compute_outlier_limit
from layerfair.client.download import view_model
from layerfair.protocol.stand_in import StandInRequest
from layerfair.protocol.stand_in_tasks import StandInTask
from layerfair.tensors.model_file import import_model
from layerfair.tensors.reference_file import build_reference, encode_reference
from layerfair.torch import save_initial_model
from layerfair.torch.worker.solver import TaskSolver

FEATURE_COUNT, WIDTH, BLOCK_COUNT, GROUP_SIZE = 500, 804, 38, 10


class Block(nn.Linear):
    def forward(self, hidden):
        return hidden + super().forward(hidden.relu()) / 4


@contextmanager
def print_duration(label):
    started_at, cpu_started_at = time.monotonic(), time.process_time()
    yield
    seconds, cpu_seconds = time.monotonic() - started_at, time.process_time() - cpu_started_at
    print(f"{label}: {seconds:.1f} s, with {cpu_seconds:.1f} s of CPU", flush=True)


def publish_model(module, directory):
    save_initial_model(module, directory / "initial")
    schema = import_model(directory / "initial", directory / "published")
    flags = [schema.is_quantized(tensor) for tensor in schema.tensors]
    return view_model(0, "", np.fromfile(directory / "published", np.uint8), flags)


def perturb_weights(model, generator):
    """Return a version that has left the release, or every member's step would be zero."""
    weights = {
        name: array + 1e-3 * generator.standard_normal(array.shape, np.float32)
        for name, array in model.published_weights.items()
    }
    return replace(model, published_weights=weights)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--overdue", type=int, default=60)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--width", type=int, default=WIDTH)
    parser.add_argument("--output", type=Path, help="write the update file, for a comparison")
    arguments = parser.parse_args()
    width = arguments.width
    torch.manual_seed(0)
    torch.set_num_threads(arguments.threads)
    blocks = (Block(width, width) for _ in range(BLOCK_COUNT))
    module = nn.Sequential(nn.Linear(FEATURE_COUNT, width), *blocks, nn.Linear(width, 2))
    with tempfile.TemporaryDirectory() as directory, print_duration("Saving the model"):
        model = publish_model(module, Path(directory))
    generator = np.random.default_rng(0)
    rows = {"0": generator.standard_normal((1000, FEATURE_COUNT), np.float32)}
    with print_duration("A member's reference"):
        reference = build_reference(rows, "logits")

    files, quantiles = {}, reference.quantiles["0"]
    for index in range(arguments.members):
        group = index // GROUP_SIZE if index < arguments.overdue else arguments.members
        shift = np.random.default_rng(group).normal(size=FEATURE_COUNT)
        shift += generator.normal(0, 0.05, FEATURE_COUNT)
        shifted = {"0": (quantiles + shift).astype(np.float32)}
        files[f"{index:04d}"] = encode_reference(replace(reference, quantiles=shifted))
    member_ids = list(files)
    weights = dict.fromkeys(member_ids[: arguments.overdue], 1.0)
    outlier_limit = compute_outlier_limit(arguments.members)
    request = StandInRequest(0, weights, tuple(member_ids[arguments.overdue :]), outlier_limit)
    task, solver = StandInTask(request, "", dict.fromkeys(files, "id"), {}, "", 0), TaskSolver()
    with print_duration("Reading the references, and selecting the members"):
        solver.add_files(task, files, {})
        solver.select_members(task)
    with print_duration("Their targets, once per absence"):
        solver.add_targets(model, lambda *_: True)
    version = perturb_weights(model, generator)
    with print_duration("The stand-in update"):
        result, content = solver.solve_task(task, version)
    print(f"Peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.2f} GB")
    if arguments.output:
        arguments.output.write_bytes(content)
    print(f"Represented members: {len(result.summary.member_ids)}")
    sizes = len(model.program), len(files[member_ids[0]]), len(content)
    print("Bytes: {:,} of program, {:,} in a reference, {:,} in the update".format(*sizes))


if __name__ == "__main__":
    main()
