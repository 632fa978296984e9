"""Which slow reads count as a slow link to etcd's leader, and how that leader yields."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest
from support.cluster import start_cluster
from support.metadata_cluster import create_metadata_cluster

from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable
from layerfair.rpc.timing import SETTLING_SECONDS, SLOW_REQUEST_SECONDS
from layerfair.server import metadata_monitor
from layerfair.server.metadata_monitor import MetadataMonitor
from layerfair.supervisor.leadership import EtcdLeadership, RaftStatus
from layerfair.supervisor.stores import open_local_etcd


async def elect_another_leader(members):
    old = await members[0].read_status()
    while (status := await members[0].read_status()).term == old.term:
        if status.leader_index is not None:
            with suppress(UnavailableError):
                successor_index = (status.leader_index + 1) % len(members)
                await members[status.leader_index].transfer_leadership(successor_index)
        await asyncio.sleep(0.05)


async def test_reads_that_waited_for_an_election_are_no_slow_link(tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        configs = [server.config for server in cluster.servers]
        names = [server.name for server in configs[0].servers]
        members = [EtcdLeadership(open_local_etcd(config).gateway, names) for config in configs]
        elections = []

        async def read_metadata():
            await asyncio.sleep(2 * SLOW_REQUEST_SECONDS)
            if monitor.is_slow():
                elections.append(asyncio.create_task(elect_another_leader(members)))
                await asyncio.shield(elections[-1])

        monitor = MetadataMonitor(configs[0], PeerTable(3), read_metadata)
        # A busy machine would explain the delay of a read, which then would never count as slow.
        monitor._estimate_load_delay = lambda: 0.0
        try:
            async with asyncio.timeout(60):
                while not (elections and monitor.has_contact):
                    await monitor._probe_contact()
                assert not monitor.is_slow()
                await asyncio.gather(*elections)
        finally:
            for member in (*members, monitor._etcd):
                await member.gateway.close()


async def test_probe_that_fails_after_a_computation_is_repeated_once(tmp_path):
    async def compute_and_fail():
        deadline = time.thread_time() + SETTLING_SECONDS
        while time.thread_time() < deadline:
            pass
        raise UnavailableError("timeout")

    config = create_metadata_cluster(tmp_path, 1).servers[0].config
    monitor = MetadataMonitor(config, PeerTable(1), compute_and_fail)
    monitor.has_contact = True
    for expected in (True, False):
        await monitor._probe_contact()
        assert monitor.has_contact == expected


class DelayedLeadership:
    """Server 0 leads. A transfer ends only after a timeout of 0 s has expired."""

    def __init__(self, is_election_won):
        self.calls, self.leader_index = [], int(is_election_won)

    async def transfer_leadership(self, _):
        await asyncio.sleep(0.01)
        self.calls.append("transfer")

    async def read_status(self):
        return RaftStatus(self.leader_index, 1, 1)

    async def force_election(self, _):
        self.calls.append("pause")


@pytest.mark.parametrize(
    ("is_cut_off", "is_election_won", "expected_calls"),
    [(True, False, ["pause"]), (True, True, []), (False, False, ["transfer"])],
)
async def test_only_a_leader_with_stalled_links_abandons_its_transfer(
    tmp_path, monkeypatch, is_cut_off, is_election_won, expected_calls
):
    monkeypatch.setattr(metadata_monitor, "SLOW_REQUEST_SECONDS", 0)
    table = SimpleNamespace(get_roles=lambda _: SimpleNamespace(is_leader_cut_off=is_cut_off))
    monitor = MetadataMonitor(create_metadata_cluster(tmp_path, 1).servers[0].config, table, None)
    monitor._etcd = leadership = DelayedLeadership(is_election_won)
    monitor._succession = SimpleNamespace(choose_successor=lambda *_: 1)
    await monitor._transfer_leadership_if_due()
    assert leadership.calls == expected_calls
