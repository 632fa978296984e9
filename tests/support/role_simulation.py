"""Runs the servers' own decisions about roles on a topology, with a simulated clock and etcd."""

from dataclasses import dataclass, field, replace
from functools import lru_cache

from faults.topologies import ROUND_PORT_NAMES

from layerfair.rpc import ServerHealth
from layerfair.rpc.roles import assign_roles, find_live_term
from layerfair.rpc.succession import CoordinatorSuccession, LeaderSuccession
from layerfair.rpc.timing import FAILURE_SECONDS, HEARTBEAT_SECONDS, NO_PROGRESS_SECONDS

STEP_SECONDS = 2 * HEARTBEAT_SECONDS
# Longer than any timer that can still move a role.
_STABLE_SECONDS = NO_PROGRESS_SECONDS + STEP_SECONDS
_ETCD_ELECTION_SECONDS = 1.5
_FIELD_BY_PORT = {
    "control_port": "down_indexes",
    "peer_port": "blocked_indexes",
    "etcd_peer_port": "etcd_blocked_indexes",
}


@lru_cache
def _create_healthy_report(server_count):
    reports = dict.fromkeys(range(server_count), ServerHealth(is_ready=True))
    return replace(reports[0], ranks=assign_roles(0, server_count, reports).ranks)


@dataclass
class _Server:
    report: ServerHealth
    pending_faults: list  # (time of detection, field of the report, other server), latest first
    term: int
    inputs: object = None
    roles: object = None
    coordinator: CoordinatorSuccession = field(default_factory=CoordinatorSuccession)
    leader: LeaderSuccession = field(default_factory=LeaderSuccession)


class RoleSimulation:
    """A healthy cluster gets `topology` at time 0. Each probe finds its fault at a random time."""

    def __init__(self, topology, coordinator_index, leader_index, generator):
        self.topology, self._generator = topology, generator
        self.coordinator_index, self.leader_index = coordinator_index, leader_index
        self.move_count, self.moved_at = 0, 0.0
        self._term, self._now, self._changed_at, self._quorum_at = 1, 0.0, 0.0, 0.0
        self._indexes = indexes = range(topology.server_count)
        self._targets = {
            (source, port): {i for i in indexes if topology.can_connect(source, i, port)}
            for source in indexes
            for port in ROUND_PORT_NAMES
        }
        self._etcd_peers = [
            {
                j
                for j in self._targets[i, "etcd_peer_port"]
                if i in self._targets[j, "etcd_peer_port"]
            }
            for i in indexes
        ]
        self._electable = [i for i in indexes if 2 * len(self._etcd_peers[i]) > len(indexes)]
        self.servers = [self._create_server(index) for index in indexes]

    def run_until_stable(self, max_seconds):
        """Return whether the reports and the roles stopped changing within `max_seconds`."""
        while self._now - self._changed_at < _STABLE_SECONDS and self._changed_at <= max_seconds:
            self._now += STEP_SECONDS
            self._elect_etcd_leader()
            for index in self._generator.sample(self._indexes, len(self._indexes)):
                self._run_server(index)
        return self._changed_at <= max_seconds

    def has_metadata_contact(self, index):
        return self.leader_index in self._electable and index in self._etcd_peers[self.leader_index]

    def _create_server(self, index):
        faults = [
            (name, other)
            for port, name in _FIELD_BY_PORT.items()
            for other in self._indexes
            if other not in self._targets[index, port]
        ] + [("stalled_indexes", i) for i in self._indexes if self.topology.is_throttled(index, i)]
        pending = [(self._generator.uniform(0, 2 * FAILURE_SECONDS), *fault) for fault in faults]
        term = int(index == self.coordinator_index)
        report = replace(
            _create_healthy_report(len(self._indexes)),
            claimed_term=term,
            observed_term=1 - term,
            leader_index=self.leader_index,
        )
        return _Server(report, sorted(pending, reverse=True), term)

    def _record_move(self):
        self.move_count += 1
        self.moved_at = self._changed_at = self._now

    def _elect_etcd_leader(self):
        """With pre-vote and check-quorum, any server that is linked to a majority can win."""
        if self.leader_index in self._electable:
            self._quorum_at = self._now
        elif self._electable and self._now - self._quorum_at >= _ETCD_ELECTION_SECONDS:
            self.leader_index = self._generator.choice(self._electable)
            self._record_move()

    def _measure_report(self, index):
        server, has_contact = self.servers[index], self.has_metadata_contact(index)
        report, leader_index = server.report, self.leader_index if has_contact else None
        while server.pending_faults and server.pending_faults[-1][0] <= self._now:
            _, name, other = server.pending_faults.pop()
            report = replace(report, **{name: (*getattr(report, name), other)})
            report = replace(report, slow_indexes=report.stalled_indexes)
        if leader_index == report.leader_index:
            return report
        return replace(report, has_metadata_contact=has_contact, leader_index=leader_index)

    def _run_server(self, index):
        server, now, previous = self.servers[index], self._now, self.servers[index].report
        own = self._measure_report(index)
        # Until a heartbeat times out, a server keeps the last report that it received.
        reports = {
            other: self.servers[other].report
            if other in self._targets[index, "control_port"] or not server.inputs
            else server.inputs[other]
            for other in self._indexes
            if other not in own.down_indexes
        } | {index: own}
        if reports != server.inputs:
            server.inputs, server.roles = reports, assign_roles(index, len(self.servers), reports)
        roles = server.roles
        if own.has_metadata_contact:
            self._run_election(index, find_live_term(reports))
        report = server.coordinator.add_claim(index, reports, roles, server.term, now)
        is_ready = own.has_metadata_contact and roles.can_serve_members
        if (report.ranks, report.is_ready) != (roles.ranks, is_ready):
            report = replace(report, ranks=roles.ranks, is_ready=is_ready)
        if report != previous:
            server.report, self._changed_at = report, now
        elif server.pending_faults:
            self._changed_at = now
        successor_index = server.leader.choose_successor(index, own.leader_index, roles, now)
        if successor_index in self._etcd_peers[index]:
            self.leader_index = successor_index
            self._record_move()

    def _run_election(self, index, live_term):
        server = self.servers[index]
        server.coordinator.record_stored_term(
            self._term, index == self.coordinator_index, self._now
        )
        server.term = server.term if server.term == self._term else 0
        if not server.term and server.coordinator.decide_takeover(
            server.roles, live_term, self._now
        ):
            server.term = self._term = self._term + 1
            self.coordinator_index = index
            self._record_move()
