"""Counters stay linearizable while a minority of servers suffers random faults under load."""

import asyncio
import os
import random
import shutil
from collections import Counter
from contextlib import suppress

import pytest
from support.metadata_cluster import connect, copy_disk, read_membership, read_value, restore_disk

from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction

FAULT_COUNT = int(os.environ.get("LAYERFAIR_FAULT_COUNT", "10"))
FAULT_KINDS = ["kill", "pause", "empty disk", "old disk", "interrupted rejoin"]


class CounterHistory:
    """What all clients have observed of one counter, in real-time order."""

    def __init__(self):
        self.highest_value = 1
        self.values_by_revision = {}
        self.acknowledged_values = set()

    def record_value(self, value, revision):
        assert self.values_by_revision.setdefault(revision, value) == value, "histories forked"
        self.highest_value = max(self.highest_value, value)


async def increment_counter(server, history):
    async with connect(server) as store:
        while True:
            with suppress(UnavailableError):
                min_value = history.highest_value
                entry = (await store.read("version")).get("version")
                value = int(entry.value)
                assert value >= min_value, "a read went back in time"
                history.record_value(value, entry.revision)
                puts = {"version": b"%d" % (value + 1)}
                if revision := await store.commit(Transaction({"version": entry.revision}, puts)):
                    assert value + 1 not in history.acknowledged_values, "two writers won"
                    history.acknowledged_values.add(value + 1)
                    history.record_value(value + 1, revision)
            await asyncio.sleep(0.01)


async def inject_fault(server, kind, delay):
    """Return once the server is a voter again; until then it counts as failed."""
    if kind == "pause":
        server.pause()
    elif kind == "kill":
        await asyncio.to_thread(server.kill)
    elif kind == "old disk":
        copy_directory = await asyncio.to_thread(copy_disk, server)
        await asyncio.sleep(delay / 2)
        await asyncio.to_thread(restore_disk, server, copy_directory)
        shutil.rmtree(copy_directory)
    else:
        await asyncio.to_thread(server.wipe)
    if kind == "interrupted rejoin":
        server.start()
    await asyncio.sleep(delay)
    if kind == "interrupted rejoin":
        await asyncio.to_thread(server.kill)
    server.resume()
    server.start()
    await read_value(server)


@pytest.mark.timeout(600 + 30 * FAULT_COUNT)
@pytest.mark.parametrize("server_count", [3, 5])
async def test_counter_is_linearizable_under_random_faults(start_metadata_cluster, server_count):
    cluster = await start_metadata_cluster(server_count)
    generator, history, fault_counts = random.Random(server_count), CounterHistory(), Counter()
    async with asyncio.TaskGroup() as group:
        clients = [group.create_task(increment_counter(s, history)) for s in cluster.servers]
        while fault_counts.total() < FAULT_COUNT:
            faults, value_before = [], history.highest_value
            for server in generator.sample(cluster.servers, (server_count - 1) // 2):
                kind = min(
                    generator.sample(FAULT_KINDS, len(FAULT_KINDS)), key=fault_counts.__getitem__
                )
                fault_counts[kind] += 1
                faults.append(inject_fault(server, kind, generator.uniform(0, 2.5)))
            await asyncio.gather(*faults)
            while history.highest_value == value_before:
                await asyncio.sleep(0.05)
        for client in clients:
            client.cancel()
    assert set(fault_counts) == set(FAULT_KINDS)
    for server in cluster.servers:
        assert int(await read_value(server)) >= history.highest_value
    assert (await read_membership(cluster.servers[0])).count_voters() == server_count
    print(f"{dict(fault_counts)}, {len(history.acknowledged_values)} acknowledged writes")
