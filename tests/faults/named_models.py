"""Further models that train during the fault campaign, each with its own checked history."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from faults.scenarios import PROGRESS_TIMEOUT_SECONDS
from faults.testbed import create_weights
from support.cluster import wait_until
from support.commands import read_json, run_command
from support.models import add_model

from layerfair.verification import Workload, check_history, load_history

_MEMBER_COUNT = 4
# With the default model's pace for each, the campaign would need several times as many cores.
_OPTIONS = ("--set", "round_seconds=2")
_UPLOAD_INTERVAL_SECONDS = 1.0
# The checker replays only updates that it has sent, so the PyTorch members have their own model.
_TORCH_PROGRAM = """
import sys, torch, layerfair.torch
from support import torch_models as task

torch.set_num_threads(1)
model = task.Network()
if sys.argv[1].endswith(".safetensors"):
    layerfair.torch.save_initial_model(model, sys.argv[1])
else:
    layerfair.torch.run_member(
        sys.argv[1], model, task.train, task.evaluate, model_name="torch", show_progress=False
    )
"""


@dataclass
class NamedModels:
    admin_kit: Path
    pool: ThreadPoolExecutor
    workloads: list = field(default_factory=list)
    torch_members: list = field(default_factory=list)
    stacks: list = field(default_factory=list)
    audits: list = field(default_factory=list)

    def wait_for_rounds(self):
        """Wait until every model has published another version."""
        for workload in self.workloads:
            workload.wait_for_rounds(1, PROGRESS_TIMEOUT_SECONDS)
        if self.torch_members:
            number = self._get_torch_round()
            wait_until(lambda: self._get_torch_round() > number, PROGRESS_TIMEOUT_SECONDS, 0.5)

    def _get_torch_round(self):
        assert [process.poll() for process in self.torch_members] == [None, None]
        status = read_json(self.admin_kit, "status", "--model", "torch", "--timeout", 60)
        return status["committed_version"]

    def start_audits(self):
        """End the workloads. Their audits run beside that of the default model."""
        self.audits = [self.pool.submit(stack.pop_all().close) for stack in self.stacks]

    def list_failures(self):
        """Check the histories, once the workloads have ended."""
        failures = []
        for workload in self.workloads:
            result = check_history(load_history(workload.writer.directory))
            failures += [f"model {workload.model_name}: {item}" for item in result.violations]
            if not result.replayed_round_count:
                failures.append(f"model {workload.model_name}: no round was replayed")
        return failures


@contextmanager
def train_named_models(testbed, parameter_counts, seed):
    cluster, kits = testbed.cluster, list(testbed.cluster.member_kits.values())[:_MEMBER_COUNT]
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        models = NamedModels(cluster.admin_kit, pool)
        for count in parameter_counts:
            add_model(cluster, name := f"size-{count}", *_OPTIONS, weights=create_weights(count))
            workload = Workload(
                kits,
                testbed.directory / f"history-{name}",
                seed,
                _UPLOAD_INTERVAL_SECONDS,
                model_name=name,
            )
            models.stacks.append(stack.enter_context(ExitStack()))
            models.workloads.append(models.stacks[-1].enter_context(workload))
        if parameter_counts:
            command, path = [sys.executable, "-c", _TORCH_PROGRAM], "torch.safetensors"
            subprocess.run([*command, testbed.directory / path], check=True)
            run_command(
                cluster.admin_kit, "models", "add", "torch", testbed.directory / path, *_OPTIONS
            )
            for kit in kits[:2]:
                models.torch_members.append(stack.enter_context(subprocess.Popen([*command, kit])))
                stack.callback(models.torch_members[-1].kill)
        models.wait_for_rounds()
        yield models
        for audit in models.audits:
            audit.result()
