"""Scenarios that hold a network topology, and limit how long each training member waits."""

import asyncio
import time
from contextlib import contextmanager
from functools import partial

from faults.throttling_proxy import inject_throttling_proxy
from faults.topologies import FAMILIES, Cut, Throttle, Topology, cut_both_ways, draw_topology
from support.cluster import wait_until

from layerfair.errors import UnavailableError

MAX_WAIT_SECONDS = 15


def call_etcd(testbed, index, path, body):
    """Return the reply of a server's etcd member, or an empty one."""

    async def send_request():
        store = testbed.open_etcd(testbed.servers[index])
        try:
            return await store.gateway.call(path, body)
        except UnavailableError:
            return {}
        finally:
            await store.close()

    return asyncio.run(send_request())


def find_leader(testbed):
    """Return the index of etcd's leader, and every server's member ID."""

    def read_statuses():
        indexes = range(len(testbed.servers))
        statuses = [call_etcd(testbed, index, "maintenance/status", {}) for index in indexes]
        return all("leader" in status for status in statuses) and statuses

    statuses = wait_until(read_statuses)
    member_ids = [status["header"]["member_id"] for status in statuses]
    return member_ids.index(statuses[0]["leader"]), member_ids


def find_coordinator_index(testbed):
    return testbed.servers.index(testbed.get_coordinator(testbed.servers[0]))


def separate_roles(trial):
    """Return all server indexes: the coordinator's, then etcd's leader's, which may be moved."""
    testbed, coordinator_index = trial.testbed, find_coordinator_index(trial.testbed)
    indexes = trial.generator.sample(range(len(testbed.servers)), len(testbed.servers))
    indexes.sort(key=lambda index: index != coordinator_index)

    def transfer_leadership():
        leader_index, member_ids = find_leader(testbed)
        body = {"targetID": member_ids[indexes[1]]}
        call_etcd(testbed, leader_index, "maintenance/transfer-leadership", body)
        return leader_index == indexes[1]

    wait_until(transfer_leadership)
    return indexes


@contextmanager
def inject_topology(testbed, topology):
    networks = [testbed.networks[server] for server in testbed.servers]
    address = testbed.servers[0].config.address  # All servers have the same ports.
    for cut in topology.cuts:
        match = f"ip daddr {networks[cut.target].address}"
        if cut.port_names:
            ports = ", ".join(str(getattr(address, name)) for name in cut.port_names)
            match += f" tcp dport {{ {ports} }}"
        action = "reject with tcp reset" if cut.is_rejected else "drop"
        networks[cut.source].drop_packets(outgoing=match, action=action)
    for throttle in topology.throttles:
        is_incoming = throttle.source is None
        networks[throttle.target if is_incoming else throttle.source].limit_rate(
            throttle.rate_kbit,
            throttle.queue_milliseconds,
            is_incoming,
            None if throttle.target is None else networks[throttle.target].address,
            throttle.port_name and getattr(address, throttle.port_name),
        )
    yield
    assert any(n.count_dropped_packets() or n.count_throttled_packets() for n in networks)
    for network in networks:
        network.heal()


def hold_topology(trial, topology, injection=None):
    """Without a connected majority, only the checker's promises apply."""
    testbed, writer = trial.testbed, trial.workload.writer
    roles = find_coordinator_index(testbed) + 1, find_leader(testbed)[0] + 1
    trial.notes.append("coordinator {}, leader {}: {}".format(*roles, topology))
    ends = {i for fault in topology.cuts + topology.throttles for i in (fault.source, fault.target)}
    trial.failed_servers = [testbed.servers[index] for index in sorted(ends - {None})]
    start = writer.get_time()
    with injection or inject_topology(testbed, topology):
        time.sleep(trial.hold_seconds)
    if not topology.has_connected_majority():
        trial.outage_interval = (start, writer.get_time())
        trial.notes.append("no connected majority")
        return
    testbed.wait_until_healthy()
    trial.member_waits = trial.workload.measure_longest_waits(start, writer.get_time())
    trial.notes.append(trial.member_waits)
    trial.stalls += [
        f"a member had no {event} for {seconds} s"
        for event, seconds in trial.member_waits.items()
        if seconds > MAX_WAIT_SECONDS
    ]


def hold_random_topology(family, trial):
    """In half of the cases the holders of the roles are faulty, and in a tenth any server is."""
    testbed, generator, count = trial.testbed, trial.generator, len(trial.testbed.servers)
    indexes, variant = generator.sample(range(count), count), generator.random()
    if variant < 0.5:
        holders = (find_coordinator_index(testbed), find_leader(testbed)[0])
        indexes.sort(key=lambda index: index not in holders)
    faulty_indexes = indexes if variant > 0.9 else indexes[: testbed.minority_count]
    hold_topology(trial, draw_topology(generator, count, family, faulty_indexes))


def block_outgoing_peer_port(role_index, trial):
    indexes = separate_roles(trial)
    source = indexes[role_index]
    cuts = tuple(Cut(source, target, ("peer_port",)) for target in indexes if target != source)
    hold_topology(trial, Topology(len(indexes), cuts))


def isolate_coordinator_from_majority(trial):
    """The coordinator reaches a majority, but belongs to none that is fully connected."""
    coordinator, leader, *others = separate_roles(trial)
    split = len(others) - trial.testbed.minority_count
    pairs = [(leader, i) for i in others[:split]] + [(coordinator, i) for i in others[split:]]
    hold_topology(trial, Topology(len(others) + 2, cut_both_ways(*pairs)))


def throttle_server(role_index, trial, has_proxy=False):
    indexes = separate_roles(trial)
    throttles = Throttle(indexes[role_index], None), Throttle(None, indexes[role_index])
    server = trial.testbed.servers[indexes[role_index]]
    injection = inject_throttling_proxy(trial.testbed, server) if has_proxy else None
    hold_topology(trial, Topology(len(indexes), throttles=throttles), injection)


TOPOLOGY_SCENARIOS = {
    "coordinator_cannot_store": partial(block_outgoing_peer_port, 0),
    "follower_cannot_store": partial(block_outgoing_peer_port, 2),
    "coordinator_outside_majority": isolate_coordinator_from_majority,
    "throttled_coordinator": partial(throttle_server, 0),
    "throttled_etcd_leader": partial(throttle_server, 1),
    "proxied_coordinator": partial(throttle_server, 0, has_proxy=True),
    "proxied_etcd_leader": partial(throttle_server, 1, has_proxy=True),
    "proxied_follower": partial(throttle_server, 2, has_proxy=True),
} | {f"topology_{family}": partial(hold_random_topology, family) for family in FAMILIES}
