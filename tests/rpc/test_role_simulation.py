"""Whenever a majority is fully connected, the roles settle on servers that can finish a round."""

import itertools
import random

import pytest
from faults.topologies import FAMILIES, Cut, Throttle, Topology, cut_both_ways, draw_topology
from support.role_simulation import RoleSimulation

PLACEMENTS = list(itertools.product(range(5), repeat=2))
STAGE_PORT_NAMES = ("control_port", "peer_port")
MAX_SECONDS = 15


def check_roles(topology, coordinator_index, leader_index, generator):
    simulation = RoleSimulation(topology, coordinator_index, leader_index, generator)
    case = f"coordinator {coordinator_index + 1}, leader {leader_index + 1}: {topology}"
    assert simulation.run_until_stable(MAX_SECONDS), case
    majority_count = topology.server_count // 2 + 1

    def has_fast_metadata(index):
        is_throttled = topology.is_throttled(index, simulation.leader_index)
        return simulation.has_metadata_contact(index) and not is_throttled

    coordinator = simulation.servers[simulation.coordinator_index].report
    assert coordinator.claimed_term, case
    assert has_fast_metadata(simulation.coordinator_index), case
    assert simulation.coordinator_index in coordinator.participant_indexes, case
    assert len(coordinator.participant_indexes) >= majority_count, case
    assert topology.is_connected(coordinator.participant_indexes, STAGE_PORT_NAMES), case
    ready = {i: server for i, server in enumerate(simulation.servers) if server.report.is_ready}
    majorities = itertools.combinations(ready, majority_count)
    assert any(topology.is_connected(indexes, STAGE_PORT_NAMES) for indexes in majorities), case
    for index, server in ready.items():
        assert has_fast_metadata(index), case
        assert len(server.roles.storage_indexes) >= majority_count, case
        for target in server.roles.storage_indexes:
            assert topology.can_connect(index, target, "peer_port"), case
            assert not topology.is_throttled(index, target), case
    return simulation


@pytest.fixture(scope="module")
def symmetric_topologies():
    pairs = list(itertools.combinations(range(5), 2))
    topologies = [
        Topology(5, cut_both_ways(*itertools.compress(pairs, mask)))
        for mask in itertools.product((False, True), repeat=len(pairs))
    ]
    return [topology for topology in topologies if topology.has_connected_majority()]


@pytest.mark.parametrize("placement", PLACEMENTS, ids=str)
def test_every_symmetric_graph_of_five_servers(symmetric_topologies, placement):
    generator = random.Random(str(placement))
    assert len(symmetric_topologies) == 1024 - 388  # Those without a triangle have no majority.
    for topology in symmetric_topologies:
        check_roles(topology, *placement, generator)


@pytest.mark.parametrize("family", FAMILIES[1:])
@pytest.mark.parametrize(("server_count", "topology_count"), [(3, 20), (5, 20), (7, 2)])
def test_random_topologies(family, server_count, topology_count):
    generator, indexes = random.Random(f"{family} {server_count}"), range(server_count)
    faulty_counts = itertools.cycle([server_count // 2, server_count])
    topologies = (
        draw_topology(generator, server_count, family, generator.sample(indexes, count))
        for count in faulty_counts
    )
    connected = filter(Topology.has_connected_majority, topologies)
    for topology in itertools.islice(connected, topology_count):
        for placement in itertools.product(indexes, repeat=2):
            check_roles(topology, *placement, generator)


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5, 9])
def test_no_role_moves_in_a_healthy_cluster(server_count):
    for placement in itertools.product(range(server_count), repeat=2):
        simulation = check_roles(Topology(server_count), *placement, random.Random(0))
        assert simulation.move_count == 0
        assert all(server.report.is_ready for server in simulation.servers)
        assert len(simulation.servers[placement[0]].report.participant_indexes) == server_count


def test_no_role_moves_when_other_servers_are_cut_off():
    topology = Topology(5, cut_both_ways(*itertools.product((0, 1, 2), (3, 4))))
    for seed, placement in itertools.product(range(10), itertools.product(range(3), repeat=2)):
        assert check_roles(topology, *placement, random.Random(seed)).move_count == 0


def test_leader_that_receives_no_reports_finds_a_successor():
    cuts = [Cut(i, other, ("control_port",)) for i in (0, 1) for other in range(5) if other != i]
    topology = Topology(5, (*cuts, *cut_both_ways(*itertools.product((0, 1), (3, 4)))))
    for seed, placement in enumerate(PLACEMENTS):
        assert check_roles(topology, *placement, random.Random(seed)).leader_index in (2, 3, 4)


def test_all_servers_keep_working_when_all_links_are_slow():
    topology = Topology(5, throttles=tuple(Throttle(index, None) for index in range(5)))
    for seed, placement in enumerate(PLACEMENTS):
        simulation = RoleSimulation(topology, *placement, random.Random(seed))
        assert simulation.run_until_stable(MAX_SECONDS)
        assert all(server.report.is_ready for server in simulation.servers)
        coordinator = simulation.servers[simulation.coordinator_index].report
        assert coordinator.participant_indexes == (0, 1, 2, 3, 4)
