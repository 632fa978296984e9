"""A worker keeps what it has finished, and is never too late however many members are overdue."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from support.stand_ins import create_rows, write_initial_model

from layerfair.client.download import view_model
from layerfair.errors import UnavailableError
from layerfair.protocol.stand_in import StandInRequest
from layerfair.protocol.stand_in_tasks import StandInTask
from layerfair.server import stand_in_worker
from layerfair.tensors.model_file import view_weights
from layerfair.tensors.reference_file import build_reference, encode_reference
from layerfair.torch.worker import task_runner
from layerfair.torch.worker.task_runner import TaskRunner

MEMBER_IDS = [f"member-{index}" for index in range(40)]


class MemoryStore:
    """Time passes only with the worker's polls, of which it makes one for each member."""

    def __init__(self, path, polls_per_round):
        self.content, self.polls_per_round = np.fromfile(path, np.uint8), polls_per_round
        self.reference = encode_reference(build_reference({"0": create_rows("a")}, "logits"))
        self.poll_count, self.targets, self.stored_ids, self.results = 0, {}, [], []
        self.max_target_count = len(MEMBER_IDS)

    @property
    def version(self):
        return self.poll_count // self.polls_per_round

    def run_task(self, runner):
        request = StandInRequest(self.version, dict.fromkeys(MEMBER_IDS, 1.0), ())
        reference_ids, target_ids = (dict.fromkeys(ids, "id") for ids in (MEMBER_IDS, self.targets))
        runner.complete_task(StandInTask(request, "", reference_ids, target_ids, "", 0), self)

    def read_files(self, member_ids):
        return dict.fromkeys(member_ids, self.reference), self.targets

    def fetch_model(self):
        flags = [False] * len(view_weights(self.content)[0])
        return view_model(self.version, "", self.content, flags)

    def fetch_release(self, model):
        return model

    def read_latest_version(self):
        self.poll_count += 1
        return self.version

    def store_targets(self, member_id, content):
        if len(self.targets) == self.max_target_count:
            raise UnavailableError("the coordinator has stopped")
        self.targets[member_id] = content
        self.stored_ids.append(member_id)
        return True

    def store_result(self, result, content):
        self.poll_count += len(result.summary.member_ids)  # A second pass would make no polls.
        self.results.append((result.summary, self.version - result.summary.base_version))


@pytest.fixture
def model_path(tmp_path, monkeypatch):
    monkeypatch.setattr(task_runner, "POLL_SECONDS", 0)
    return write_initial_model(tmp_path / "model", has_program=True)


def test_next_worker_continues_with_the_targets_of_one_that_was_stopped(model_path):
    store = MemoryStore(model_path, polls_per_round=1000)
    store.max_target_count = 25
    with pytest.raises(UnavailableError):
        store.run_task(TaskRunner())
    assert len(store.targets) == 25
    store.max_target_count = len(MEMBER_IDS)
    store.run_task(TaskRunner())
    assert sorted(store.stored_ids) == sorted(MEMBER_IDS)
    assert store.results[0][0].member_ids == tuple(sorted(MEMBER_IDS))


@pytest.mark.parametrize("polls_per_round", [5, 8])
def test_every_result_counts_and_members_take_turns_if_all_would_take_ten_rounds(
    model_path, polls_per_round
):
    store, runner = MemoryStore(model_path, polls_per_round), TaskRunner()
    for _ in range(40):
        store.run_task(runner)
    assert sorted(store.stored_ids) == sorted(MEMBER_IDS)
    assert all(summary.member_ids and age <= 3 for summary, age in store.results)
    recent_ids = {key for summary, _ in store.results[-20:] for key in summary.member_ids}
    assert recent_ids == set(MEMBER_IDS)


async def test_coordinator_worker_repeats_writes_that_found_the_cluster_unavailable(monkeypatch):
    contents = []

    async def store_file(*arguments):
        contents.append(arguments[-1])
        if contents.count(arguments[-1]) < 3:
            raise UnavailableError("etcd has no leader")

    monkeypatch.setattr(stand_in_worker, "store_targets", store_file)
    monkeypatch.setattr(stand_in_worker.stand_in_store, "store_result", store_file)
    task = SimpleNamespace(reference_ids={"a": "id"}, release_digest="digest")
    store = stand_in_worker._ServerTaskStore(asyncio.get_running_loop(), None, task, None, None)
    assert await asyncio.to_thread(store.store_targets, "a", b"targets")
    await asyncio.to_thread(store.store_result, None, b"update")
    assert contents == [b"targets"] * 3 + [b"update"] * 3
