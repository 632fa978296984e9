"""Further models that train during the fault campaign, each with its own history."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field

from faults.scenarios import PROGRESS_TIMEOUT_SECONDS
from faults.testbed import create_weights
from support.commands import run_command
from support.models import add_model

from layerfair.verification import Workload

_MEMBER_COUNT = 4
_TORCH_MEMBER_COUNT = 3
# With the default model's pace for each, the campaign would need several times as many cores.
_OPTIONS = ("--set", "round_seconds=2")
_INTERVAL_SECONDS = 1.0


@dataclass
class NamedModels:
    pool: ThreadPoolExecutor
    workloads: list = field(default_factory=list)
    stacks: list = field(default_factory=list)
    audits: list = field(default_factory=list)

    def wait_for_rounds(self):
        """Wait until every model has published another version."""
        waits = [
            self.pool.submit(workload.wait_for_rounds, 1, PROGRESS_TIMEOUT_SECONDS)
            for workload in self.workloads
        ]
        for wait in waits:
            wait.result()

    def start_audits(self):
        """End the workloads. Their audits run beside that of the default model."""
        self.audits = [self.pool.submit(stack.pop_all().close) for stack in self.stacks]


def _add_synthetic_models(testbed, parameter_counts, seed):
    kits = list(testbed.cluster.member_kits.values())[:_MEMBER_COUNT]
    for count in parameter_counts:
        name = f"size-{count}"
        add_model(testbed.cluster, name, *_OPTIONS, weights=create_weights(count))
        directory = testbed.directory / f"history-{name}"
        yield Workload(kits, directory, seed, _INTERVAL_SECONDS, model_name=name)


def _add_torch_models(testbed, parameter_counts, seed, stack):
    """The same members train every model. Only they are eligible for the first."""
    from faults.torch_workload import TorchWorkload, create_network, record_member_loops

    from layerfair.torch import save_initial_model

    stack.enter_context(record_member_loops())
    kits, workloads = dict(list(testbed.cluster.member_kits.items())[:_TORCH_MEMBER_COUNT]), []
    for count in parameter_counts:
        name, network = f"torch-{count}", create_network(count)
        save_initial_model(network, path := testbed.directory / f"{name}.safetensors")
        eligibility = [] if workloads else [f"--member={member_id}" for member_id in kits]
        run_command(testbed.cluster.admin_kit, "models", "add", name, path, *_OPTIONS, *eligibility)
        arguments = (kits.values(), testbed.directory / f"history-{name}", seed, _INTERVAL_SECONDS)
        TorchWorkload(network, workloads, *arguments, model_name=name)
    return workloads


@contextmanager
def train_named_models(testbed, parameter_counts, torch_parameter_counts, seed):
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        models = NamedModels(pool, list(_add_synthetic_models(testbed, parameter_counts, seed)))
        if torch_parameter_counts:
            models.workloads += _add_torch_models(testbed, torch_parameter_counts, seed, stack)
        for workload in models.workloads:
            models.stacks.append(stack.enter_context(ExitStack()))
            models.stacks[-1].enter_context(workload)
        models.wait_for_rounds()
        yield models
        for audit in models.audits:
            audit.result()
