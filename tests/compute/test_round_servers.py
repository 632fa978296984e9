"""A large round keeps its servers, unless one of them fails."""

from types import SimpleNamespace

import numpy as np
import pytest

from layerfair.compute import messages
from layerfair.compute.driver import StageError, create_job
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.round_servers import RoundServers
from layerfair.compute.row_objects import create_row_reference
from layerfair.errors import UnavailableError
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.tensors import build_schema

SCHEMA = build_schema({"layer.weight": np.zeros(5_000_000, np.float32)})
ROW_ID = create_row_reference("update", SCHEMA, "int4").object_id
ALL_INDEXES, OTHER_INDEXES = (0, 1, 2, 3, 4), (0, 1, 2, 3)
LARGE_ROW_COUNT = 600
STALLED_DISK = {"problems": (ServerProblem(code="disk_failing", detail=""),)}
STALLED_WORKERS = {"has_stalled_workers": True}
SLOW_FIELDS = [
    *({"slow_resources": (resource,)} for resource in ("cpu", "timer", "disk")),
    STALLED_DISK,
    STALLED_WORKERS,
]


class Coordinator:
    """Server 0 of five."""

    def __init__(self):
        self.table, self.server_index, self.round_servers = PeerTable(5), 0, RoundServers()
        for index in ALL_INDEXES:
            self.set_health(index)

    def set_health(self, index, **fields):
        self.table.set_health(index, ServerHealth(**{"is_complete": True} | fields))

    def get_roles(self):
        return self.table.get_roles(0)

    async def request(self, *arguments):
        raise UnavailableError("the request failed")

    async def run_pass(self, row_count=LARGE_ROW_COUNT):
        async def update_rows(*arguments):
            pass

        grams = SimpleNamespace(schema=SCHEMA, update_rows=update_rows)
        job = create_job(self, grams, self.round_servers, 1, 1)
        await job.update_grams([ROW_ID] * row_count, [4], row_count)
        return job


async def test_returned_server_builds_the_model_and_computes_from_the_next_round():
    (coordinator := Coordinator()).table.mark_down(4)
    await coordinator.run_pass()
    coordinator.set_health(4)
    job = await coordinator.run_pass()
    assert job.server_indexes == job.owner_indexes == OTHER_INDEXES
    assert job.list_assemblers() == ALL_INDEXES
    coordinator.round_servers.clear_record()
    assert (await coordinator.run_pass()).owner_indexes == ALL_INDEXES


@pytest.mark.parametrize(
    ("remaining_seconds", "expected"), [(500, (0, 1, 2, 4)), (60, OTHER_INDEXES)]
)
async def test_servers_change_only_while_the_close_is_distant(remaining_seconds, expected):
    (coordinator := Coordinator()).table.mark_down(4)
    await coordinator.run_pass()
    coordinator.set_health(4)
    coordinator.set_health(3, slow_resources=("cpu",))
    coordinator.round_servers.schedule_close(remaining_seconds)
    assert (await coordinator.run_pass()).owner_indexes == expected


async def test_server_of_the_round_reads_its_rows_as_soon_as_it_has_repaired_them():
    (coordinator := Coordinator()).set_health(4, is_complete=False)
    job = await coordinator.run_pass()
    assert (job.server_indexes, job.owner_indexes) == (ALL_INDEXES, OTHER_INDEXES)
    coordinator.set_health(4)
    assert (await coordinator.run_pass()).owner_indexes == ALL_INDEXES


async def test_repaired_server_reads_its_rows_from_the_next_pass_of_a_running_job():
    (coordinator := Coordinator()).set_health(4, is_complete=False)
    job, owners = create_job(coordinator, GramMemory(SCHEMA), coordinator.round_servers, 1, 1), []

    async def run_stage(path, request):
        if path == messages.GRAM_PATH:
            owners.append(request.owner_indexes)
            coordinator.set_health(4)
            if len(owners) == 2:
                raise UnavailableError("two passes suffice")
        return []

    job.run_stage = run_stage
    with pytest.raises(UnavailableError, match="two passes"):
        await job.update_grams([f"{ROW_ID}-{index}" for index in range(2100)], [4], 2100)
    assert owners == [OTHER_INDEXES, ALL_INDEXES]


async def test_returned_server_computes_at_once_if_a_majority_needs_it():
    coordinator = Coordinator()
    for index in (3, 4):
        coordinator.table.mark_down(index)
    await coordinator.run_pass()
    coordinator.set_health(4)
    coordinator.table.mark_down(2)
    assert (await coordinator.run_pass()).owner_indexes == (0, 1, 4)


@pytest.mark.parametrize("fields", SLOW_FIELDS)
async def test_slow_server_delays_a_closed_round_for_at_most_a_takeover(fields):
    """The solve has no hedge time. Taking over these 300 MB counts as 2 s."""
    job = await (coordinator := Coordinator()).run_pass()
    coordinator.round_servers.record_delay(coordinator.get_roles(), 1000)
    coordinator.set_health(4, **fields)
    coordinator.round_servers.record_delay(coordinator.get_roles(), 1.5)
    assert job.list_ineligible() == []
    coordinator.round_servers.record_delay(coordinator.get_roles(), 1.5)
    assert job.list_ineligible() == [4]
    coordinator.set_health(4)
    assert job.list_ineligible() == []


@pytest.mark.parametrize("fields", SLOW_FIELDS)
async def test_slow_server_finishes_a_large_round_until_a_stage_fails(fields):
    running_job = await (coordinator := Coordinator()).run_pass()
    coordinator.set_health(4, **fields)
    assert running_job.list_ineligible() == []
    job = await coordinator.run_pass()
    assert (job.owner_indexes, job.list_assemblers()) == (ALL_INDEXES, OTHER_INDEXES)
    with pytest.raises(StageError):
        await job.run_stage(messages.GRAM_PATH, None)
    assert (await coordinator.run_pass()).server_indexes == OTHER_INDEXES


@pytest.mark.parametrize(
    ("row_count", "fields"),
    [
        (10, {}),
        (LARGE_ROW_COUNT, {"is_complete": False}),
        (LARGE_ROW_COUNT, {"slow_indexes": OTHER_INDEXES}),
        (LARGE_ROW_COUNT, {"blocked_indexes": OTHER_INDEXES}),
        (10, STALLED_WORKERS),
        (10, STALLED_DISK),
    ],
)
async def test_slow_server_is_omitted_from_a_small_round_or_with_another_defect(row_count, fields):
    running_job = await (coordinator := Coordinator()).run_pass(row_count)
    coordinator.set_health(4, slow_resources=("cpu",), **fields)
    assert running_job.list_ineligible() == [4]
    assert (await coordinator.run_pass(row_count)).server_indexes == OTHER_INDEXES
