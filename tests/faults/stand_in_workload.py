"""A member that is absent until a stand-in has represented it, and a worker that computes it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import mock

import numpy as np
import torch
from faults.training_members import TrainingWorkload
from support.cluster import wait_until
from torch import nn

from layerfair.client import Client
from layerfair.errors import InvalidModelError
from layerfair.torch import run_worker
from layerfair.torch.worker.solver import TaskSolver
from layerfair.verification.content import decode_delta
from layerfair.verification.member import WorkloadMember

_TIMEOUT_SECONDS = 180


class _Network(nn.Module):
    """Has the tensors of `testbed.create_weights`, and a gradient for each trainable one."""

    def __init__(self, weights):
        super().__init__()
        for name, array in weights.items():
            module_name, tensor_name = name.split(".")
            if not hasattr(self, module_name):
                self.add_module(module_name, nn.Module())
            module, tensor = getattr(self, module_name), torch.tensor(array)
            if module_name == "norm":
                module.register_buffer(tensor_name, tensor)
            else:
                module.register_parameter(tensor_name, nn.Parameter(tensor))

    def forward(self, rows):
        hidden = (rows @ torch.cat([self.embedding.weight, self.hidden.weight]).T / 6).tanh()
        return hidden.mean(1, keepdim=True) * (self.head.weight.sum(1) + self.hidden.bias.sum()) / 8


class _AbsentMember(WorkloadMember):
    """Sends its reference and one update, and again after each round with a stand-in for it."""

    def __init__(self, kit, rows, member):
        super().__init__(
            member.session, member.admin_session, member._generator, member._stop_event
        )
        self._kit, self._rows = kit, rows
        self.stand_in_count = 0

    def run_random_actions(self, interval):
        directory = self.session._writer.directory / "absent" / self.session.member_id
        with Client(self._kit.directory, state_directory=directory) as client:
            is_absent, last_round_number = False, 0
            while not self._stop_event.wait(interval):
                if not is_absent:
                    client.submit_reference(self._rows, timeout=_TIMEOUT_SECONDS)
                    acknowledgement_count = self.acknowledgement_count
                    self.refresh_model()
                    if self._models:
                        self.submit_new_update()
                    is_absent = self.acknowledgement_count > acknowledgement_count
                    last_round_number = self.latest_version + 1
                    continue
                report = (self.admin_session or self.session).get_report(last_round_number + 1)
                if report.status == 200:
                    last_round_number += 1
                    stand_in = report.response["stand_in"] or {"member_ids": ()}
                    is_absent = self.session.member_id not in stand_in["member_ids"]
                    self.stand_in_count += not is_absent


class StandInWorkload(TrainingWorkload):
    """The last kit is mostly absent. The history gets each update that the worker sends."""

    def __init__(self, admin_kit, kits, training_count, *arguments):
        assert training_count == 0, "the topology scenarios use the last kits too"
        self._absent_index, self._worker_kit = len(kits) - 1, admin_kit
        super().__init__(kits, training_count, *arguments)

    def _create_member(self, kit, index, seed):
        member = super()._create_member(kit, index, seed)
        if index < self._absent_index:
            return member
        rows = np.random.default_rng(index).standard_normal((200, 40), np.float32)
        return _AbsentMember(kit, rows, member)

    def wait_for_stand_in(self):
        """Wait until the absent member has had one more."""
        member = self._members[-1]
        count = member.stand_in_count

        def has_stand_in():
            self.wait_for_rounds(1, _TIMEOUT_SECONDS)  # This raises the exception of any thread.
            return member.stand_in_count > count

        wait_until(has_stand_in, _TIMEOUT_SECONDS)

    def _run_worker(self):
        def solve_task(solver, task, model, *arguments):
            result, content = original(solver, task, model, *arguments)
            if content:
                self.writer.write_stand_in(model.version, decode_delta(content, model.weights))
            return result, content

        torch.set_num_threads(1)
        original, directory = TaskSolver.solve_task, self.writer.directory / "worker"
        kit, stop = self._worker_kit, self._stop_event
        with mock.patch.object(TaskSolver, "solve_task", solve_task):
            while not stop.is_set():
                with Client(kit, state_directory=directory) as client:
                    network = _Network(client.fetch_model().weights)
                # After a model replacement, an operator restarts the worker with the new class.
                with suppress(InvalidModelError):
                    run_worker(kit, network, stop=stop, state_directory=directory)

    def __enter__(self):
        self._pool = ThreadPoolExecutor(len(self._members) + 1)
        self._futures.append(self._pool.submit(self._run_worker))
        return super().__enter__()
