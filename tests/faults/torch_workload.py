"""Members that train a network with `layerfair.torch.iterate_rounds`, in a recorded history."""

import copy
import math
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from unittest import mock

import torch
from faults.model_checks import FOREIGN_UPDATE_KIND
from faults.recording_client import RecordingClient
from torch import nn

import layerfair.torch
from layerfair.client import Client
from layerfair.errors import LayerfairError
from layerfair.verification import Workload
from layerfair.verification.client_session import classify_error
from layerfair.verification.history import Event
from layerfair.verification.http_session import HttpSession
from layerfair.verification.member import WorkloadMember

_FEATURE_COUNT = 16
_ROW_COUNT = 256
_BATCH_SIZE = 32
_PROBE_TIMEOUT_SECONDS = 10
_thread_state = threading.local()


def create_network(parameter_count):
    """Return a classifier with about `parameter_count` parameters, and with BatchNorm buffers."""
    width = max(4, round(math.sqrt(parameter_count + 121) - 11))
    torch.manual_seed(parameter_count)
    return nn.Sequential(
        nn.Linear(_FEATURE_COUNT, width),
        nn.BatchNorm1d(width),
        nn.ReLU(),
        nn.Linear(width, width),
        nn.ReLU(),
        nn.Linear(width, 2),
    )


@contextmanager
def record_member_loops():
    """The member loop accepts no client, so the class that it instantiates is replaced."""

    def create_client(*arguments, **options):
        return _thread_state.member.create_client(*arguments, **options)

    torch.set_num_threads(1)
    with mock.patch("layerfair.client.member.Client", create_client):
        yield


class _TorchMember(WorkloadMember):
    """Only the member loop writes to the model. The raw HTTP session reads beside it."""

    def __init__(self, workload, kit, index, member):
        session = HttpSession(
            kit, workload.writer, member._generator, kit.server_urls, workload.model_name
        )
        super().__init__(session, member.admin_session, member._generator, member._stop_event)
        self._workload, self._kit, self._index = workload, kit, index
        self._network = copy.deepcopy(workload.network)
        self._torch_generator = torch.Generator().manual_seed(index)
        rows = torch.randn(2 * _ROW_COUNT, _FEATURE_COUNT, generator=self._torch_generator)
        self._rows = rows + 0.3 * index
        self._labels = (self._rows[:, 0] + self._rows[:, 1] * rows[:, 2] > 0.3 * index).long()
        self._trained_version = 0
        self.last_upload = None

    @property
    def latest_version(self):
        return self._trained_version

    def create_client(self, kit_directory, **options):
        def remember_upload(model, file, evaluation, update_id):
            self.update_ids.append(update_id)
            self.last_upload = (model, file, evaluation, update_id)

        return RecordingClient(kit_directory, self._workload.writer, remember_upload, **options)

    def run_random_actions(self, interval):
        with ThreadPoolExecutor(1) as pool:
            reads = pool.submit(self._repeat_reads, interval)
            with closing(self._iterate_rounds()) as versions:
                for self._trained_version in versions:
                    if self._stop_event.is_set() or reads.done():
                        break
                    self._train_network()
            reads.result()

    def refresh_model(self, after_version=None):
        """The audit calls this, so that the last version is evaluated. It uploads nothing."""
        with closing(self._iterate_rounds(once=True)) as versions:
            next(versions, None)

    def _iterate_rounds(self, once=False):
        def evaluate_network(network):
            batch = (self._rows[_ROW_COUNT:], self._labels[_ROW_COUNT:])
            return layerfair.torch.evaluate_classifier(network, [batch])

        _thread_state.member = self
        options = {"model_name": self._workload.model_name, "show_progress": False, "once": once}
        return layerfair.torch.iterate_rounds(
            self._kit.directory, self._network, evaluate_network, **options
        )

    def _train_network(self):
        optimizer = torch.optim.SGD(self._network.parameters(), lr=0.02)
        indexes = torch.randperm(_ROW_COUNT, generator=self._torch_generator)
        for batch in indexes.split(_BATCH_SIZE)[:4]:
            optimizer.zero_grad()
            outputs = self._network(self._rows[batch])
            nn.functional.cross_entropy(outputs, self._labels[batch]).backward()
            optimizer.step()

    def _repeat_reads(self, interval):
        choose, session = self._generator.choice, self.session
        actions = [
            lambda: session.get_receipt(choose(self.update_ids[-3:] or ["unused"])),
            lambda: session.get_receipt(choose(self.update_ids or ["unused"])),
            self._read_report,
            self._read_report,
            session.fetch_release,
            session.resume_download,
            self._send_foreign_update,
        ]
        while not self._stop_event.wait(self._generator.uniform(0, interval)):
            session.fetch_model()  # It records the steps, which the replay needs as momentum.
            choose(actions)()

    def _send_foreign_update(self):
        """Send this member's last update of another model to this one, and request its receipt."""
        others = [other for other in self._workload.all_workloads if other is not self._workload]
        uploads = [other._members[self._index].last_upload for other in others]
        if not (upload := self._generator.choice(uploads or [None])):
            return
        writer, update_id = self._workload.writer, upload[-1]
        options = {"model_name": self._workload.model_name}
        directory = writer.directory / "clients" / str(self._index)
        start, status, code = writer.get_time(), 200, ""
        with Client(self._kit.directory, state_directory=directory, **options) as client:
            try:
                client.submit_file(*upload, _PROBE_TIMEOUT_SECONDS)
            except LayerfairError as error:
                status, code = classify_error(error)
        fields = (start, writer.get_time(), {"update_id": update_id}, status, code)
        writer.write_event(Event(FOREIGN_UPDATE_KIND, self._kit.member_id, None, *fields))
        self.session.get_receipt(update_id)


class TorchWorkload(Workload):
    """Runs inside `record_member_loops`. All of `all_workloads` must have the same kits."""

    def __init__(self, network, all_workloads, *arguments, **options):
        self.network, self.all_workloads = network, all_workloads
        super().__init__(*arguments, **options)
        self._pinned_count = 0
        all_workloads.append(self)

    def _create_member(self, kit, index, seed):
        member = super()._create_member(kit, index, seed)
        member.session.close()
        return _TorchMember(self, kit, index, member)
