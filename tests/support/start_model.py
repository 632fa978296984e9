"""A model of disks and Raft logs, whose servers start etcd when the real `decide_start` says so.

A log is the tuple of its entries' terms. Each commit is a new term: any majority of running members
elects its latest log, and all of them store one more entry. A server that is down, paused or cut
off needs no state, since it is one that takes no step and whose report a poll omits. Positions
never advance and every timeout has expired, which leaves the decision with the least evidence.
journal/start-decisions.md lists what the model omits.
"""

from dataclasses import dataclass, replace
from functools import cache
from itertools import chain, combinations
from pathlib import Path
from typing import NamedTuple

from layerfair._support.quorum import get_majority_count, get_minority_count
from layerfair.supervisor import clean_stop, start_decision
from layerfair.supervisor.disk import CleanStop, DiskRecord, Position
from layerfair.supervisor.membership import EtcdMember
from layerfair.supervisor.peers import PeerReport
from layerfair.supervisor.session_tokens import SessionTokens
from layerfair.supervisor.start_decision import (
    DiskState,
    Probe,
    ProbeResults,
    QuorumView,
    Rejoin,
    Start,
    Timeouts,
    Wait,
)
from layerfair.supervisor.unproven_peers import select_unproven_peers

POSITION = Position(0, 1)
TOKEN = "token"
LOSS_EVENTS = ("outage", "loss", "any")
QUORUM_VIEW = QuorumView(POSITION, EtcdMember(1, "", is_learner=False, has_started=True))


@dataclass(frozen=True, eq=False)
class Server:
    """Equal servers are one object, since hashing by identity makes the search much faster."""

    # On the disk:
    log: tuple[int, ...] = (1,)
    """Empty after the loss of the disk."""
    has_fault: bool = False
    marked_names: frozenset[str] = frozenset()
    is_confirmed: bool = False
    is_withdrawn: bool = False
    has_learner_record: bool = False
    """It has the intent of a promotion. That is committed, so the member votes."""
    witness_names: frozenset[str] = frozenset()
    """Those of a clean stop, until the next record."""
    # In /dev/shm:
    memory_entry: tuple[int, int] | None = None
    start_entry: tuple[int, int] = (0, 0)
    is_stop_recorded: bool = False
    """The position of a clean stop, which exposes each copy without `witness_names`."""
    # In the process:
    is_proven: bool | None = None
    reported_entry: tuple[int, int] = (0, 0)
    is_announced: bool = False
    is_running: bool = False
    has_reached_quorum: bool = False
    stalled_result: "Server | None" = None
    """The outcome of a poll, which takes effect once the process resumes."""
    # In the witnesses' processes, which hold the token of this server's latest clean stop:
    uncontacted_names: frozenset[str] = frozenset()
    contacted_names: frozenset[str] = frozenset()
    """Those that this server has contacted since, but only in its current session."""
    # Unknown to the servers:
    has_lost_data: bool = False
    stopped_copy: "Server | None" = None
    """A snapshot of the disk after that stop."""

    @cache  # noqa: B019
    def update(self, **changes):
        return intern_server(*(vars(self) | changes).values())


intern_server = cache(Server)
REBOOTED_SERVER = Server().update()
MEMORY_FIELDS = {"memory_entry": None, "start_entry": (0, 0), "is_stop_recorded": False}
"""Those in /dev/shm, with their values after a reboot."""


class State(NamedTuple):
    servers: tuple[Server, ...]
    term: int = 1
    acknowledged_term: int = 1

    def replace_server(self, index, server):
        return State((*self.servers[:index], server, *self.servers[index + 1 :]), *self[1:])

    def restart_server(self, index, server):
        """The tokens that its process has issued end with it."""
        names = {str(index)}
        servers = tuple(
            item.update(
                uncontacted_names=item.uncontacted_names - names,
                contacted_names=item.contacted_names - names,
            )
            if item.stopped_copy
            else item
            for item in self.servers
        )
        return State(servers, *self[1:]).replace_server(index, server)


@dataclass(frozen=True)
class Bounds:
    server_count: int
    schedule: str
    """Events in their order, each of which may be skipped: `write`, `read`, `outage`, `confirm`,
    `partition` (polls that miss peers), `stall` (a poll that takes effect later), `any` of these,
    `stop` (a clean stop with witnesses, with or without a reboot), or `loss` (of one disk's data).
    With `withdraw`, servers whose etcd has exited or was stopped give up their proof and rank.
    With `promote`, one has just rejoined, and has recorded neither its promotion nor an entry.
    Complete polls, the end of a stall and the saving of records occur anywhere, without a limit."""
    is_symmetry_assumed: bool = False
    """Visit only one of the states that differ in the servers' order, although names break ties."""
    may_revert_memory: bool = False
    may_confirm_reverted_disk: bool = False


@dataclass(frozen=True)
class Result:
    state_count: int
    lost_write_trace: list[tuple] | None


def get_last_entry(log):
    return (log[-1], len(log)) if log else (0, 0)


@cache
def list_subsets(items, min_size):
    return [s for size in range(min_size, len(items) + 1) for s in combinations(items, size)]


def create_running_server(log):
    entry = get_last_entry(log)
    return REBOOTED_SERVER.update(
        log=log,
        memory_entry=entry,
        is_proven=True,
        reported_entry=entry,
        is_announced=True,
        is_running=True,
        has_reached_quorum=True,
    )


def keep_tokens(server, source):
    """Return `server` with the state of `source` that is not on its machine."""
    if not (source.stopped_copy and (source.uncontacted_names or source.contacted_names)):
        return server
    return server.update(
        stopped_copy=source.stopped_copy, uncontacted_names=source.uncontacted_names
    )


def contact_witnesses(server, names):
    """The counterpart of `TokenIssuer.issue_tokens`."""
    return server.update(
        uncontacted_names=server.uncontacted_names - names,
        contacted_names=server.contacted_names | (server.uncontacted_names & names),
    )


@cache
def build_record(index, server):
    fault = "the disk is an old copy" if server.has_fault else None
    tokens = dict.fromkeys(server.witness_names, TOKEN)
    stop = CleanStop(position=POSITION, last_entry=(0, 0), tokens=tokens) if tokens else None
    record = DiskRecord(
        server_name=str(index),
        position=POSITION,
        member_id=1,
        is_voter=not server.has_learner_record,
        fault=fault,
        clean_stop=stop,
    )
    return record if server.log else None


@cache
def build_report(index, server, has_previous_token=False):
    return PeerReport(
        server_name=str(index),
        record=build_record(index, server),
        is_etcd_running=server.is_running,
        is_disk_proven=server.is_proven,
        last_entry=server.reported_entry,
        database_state="unverified",
        is_start_announced=server.is_announced,
        is_withdrawn=server.is_withdrawn and server.is_proven is not None,
        marked_peer_names=() if server.is_proven is None else tuple(server.marked_names),
        has_reached_quorum=server.has_reached_quorum,
        session_tokens=SessionTokens(TOKEN, TOKEN if has_previous_token else None),
    )


def check_disk(server, reports):
    """The counterpart of `disk_check._update_disk_state`. Also returns `is_confirmed`."""
    entry, memory_entry = get_last_entry(server.log), server.memory_entry
    is_old = any(map(int.__lt__, entry, memory_entry or ()))
    is_old |= server.is_stop_recorded and not server.witness_names
    if server.has_fault or not server.log or is_old:
        return server.update(has_fault=True, reported_entry=entry), False
    is_confirmed = server.is_confirmed
    is_current = bool(memory_entry) and entry >= server.start_entry and not server.is_withdrawn
    if not (is_proven := is_current or is_confirmed):
        record = build_record(0, server)
        is_proven = is_confirmed = clean_stop.is_confirmed_by_witnesses(record, entry, reports)
    marked_names = server.marked_names
    if is_confirmed or not is_proven:
        reports_by_name = {report.server_name: report for report in reports}
        marked_names = frozenset(select_unproven_peers(marked_names, reports_by_name))
    server = server.update(is_proven=is_proven, reported_entry=entry, marked_names=marked_names)
    return server, is_confirmed


def resume_recording(server):
    """The counterpart of `PositionCopies.resume_recording`."""
    memory_entry, entry = server.memory_entry or (0, 0), get_last_entry(server.log)
    start_entry = entry if entry > memory_entry else (0, 0)  # This merges equivalent states.
    return server.update(is_proven=True, memory_entry=memory_entry, start_entry=start_entry)


def apply_decision(server, decision):
    """Return None for a rejoin."""
    match decision:
        case Wait():
            return server.update(is_announced=decision.is_start_announced)
        case Start():
            if server.is_proven or decision.has_barrier:
                server = resume_recording(server)
            if decision.has_barrier:
                server = server.update(is_withdrawn=False)
            return server.update(is_running=True, is_announced=True, contacted_names=frozenset())
    assert isinstance(decision, Rejoin)
    return None


class StartModel:
    def __init__(self, bounds):
        self.bounds = bounds
        # Under assumed symmetry, this order keeps the states in which a reverted disk wins a tie.
        self.indexes = tuple(reversed(range(bounds.server_count)))
        self.majority_count = get_majority_count(bounds.server_count)
        self.list_poll_results = cache(self.list_poll_results)
        self.list_restarts = cache(self.list_restarts)

    def list_poll_results(self, index, server, visible_peers):
        """Return (whether the peers committed a barrier, the server) for each outcome of probes."""
        server = contact_witnesses(server, {str(peer_index) for peer_index, _ in visible_peers})
        reports = [
            build_report(peer_index, peer, str(peer_index) in server.contacted_names)
            for peer_index, peer in visible_peers
        ]
        server, is_confirmed = check_disk(server, reports)
        disk = DiskState(
            server_name=str(index),
            server_names=tuple(map(str, self.indexes)),
            server_directory=Path(),
            record=build_record(index, server),
            is_proven=bool(server.is_proven),
            is_confirmed=is_confirmed,
            last_entry=server.reported_entry,
            is_start_announced=server.is_announced,
            is_withdrawn=server.is_withdrawn,
            marker_paths=dict.fromkeys(server.marked_names, Path()),
            witness_waiver_path=Path(),
        )
        entries = {
            str(peer_index): get_last_entry(peer.log) if peer.has_reached_quorum else None
            for peer_index, peer in visible_peers
        }
        results = ProbeResults(committed_entries=entries)

        def decide_with(**changes):
            changed = replace(results, **changes)
            return start_decision.decide_start(disk, reports, changed, 0, Timeouts(0, 0))

        decision, later_decisions = decide_with(), []
        if start_decision.is_quorum_view_needed(disk, reports):
            later_decisions.append(decide_with(quorum=QUORUM_VIEW))
        if isinstance(decision, Wait) and Probe.BARRIER in decision.probes:
            later_decisions.append(decide_with(has_barrier=True))
        # The logs omit a barrier that ends in a wait, since it can be repeated for ever.
        outcomes = [(not isinstance(item, Wait), item) for item in later_decisions]
        return [
            (flag, apply_decision(server, item)) for flag, item in [(False, decision), *outcomes]
        ]

    def list_quorums(self, state):
        running = [index for index in self.indexes if state.servers[index].is_running]
        return list_subsets(tuple(running), self.majority_count)

    def elect_log(self, state, quorum):
        return max((state.servers[index].log for index in quorum), key=get_last_entry)

    def commit_entry(self, state, quorum, is_acknowledged):
        log = (*self.elect_log(state, quorum), term := state.term + 1)
        servers, entry = list(state.servers), get_last_entry(log)
        for index in quorum:
            server = servers[index].update(log=log, has_reached_quorum=True)
            if is_acknowledged:  # A disk that is still unproven has no file in /dev/shm.
                memory_entry = server.memory_entry and entry
                server = server.update(reported_entry=entry, memory_entry=memory_entry)
            servers[index] = server
        return State(tuple(servers), term, term if is_acknowledged else state.acknowledged_term)

    def iterate_polls(self, state, index, visible_indexes):
        peers = tuple((peer_index, state.servers[peer_index]) for peer_index in visible_indexes)
        for needs_barrier, server in self.list_poll_results(index, state.servers[index], peers):
            if not needs_barrier:
                if server != state.servers[index]:
                    yield state.replace_server(index, server)
                continue
            for quorum in self.list_quorums(state):
                if not set(quorum).isdisjoint(visible_indexes):
                    committed = self.commit_entry(state, quorum, is_acknowledged=False)
                    rejoined = create_running_server(committed.servers[quorum[0]].log)
                    yield committed.replace_server(index, server or rejoined)

    def iterate_free_steps(self, state):
        for index, server in enumerate(state.servers):
            if server.stalled_result:
                yield ("resume", index), state.replace_server(index, server.stalled_result)
            elif not server.is_running:
                for successor in self.iterate_polls(state, index, self.list_peer_indexes(index)):
                    yield ("poll", index), successor
            elif server.has_reached_quorum:
                # The new position exposes every earlier copy, as the last entry would.
                recorded = keep_tokens(create_running_server(server.log), server)
                recorded = recorded.update(reported_entry=server.reported_entry)
                yield ("save record", index), state.replace_server(index, recorded)

    def list_restarts(self, server):
        """Return (the kind of outage, the server before its disk check) for each outage."""
        kept_names = (
            "log",
            "has_fault",
            "marked_names",
            "is_confirmed",
            "is_withdrawn",
            "has_learner_record",
            "witness_names",
            *MEMORY_FIELDS,
            "has_lost_data",
        )
        killed = REBOOTED_SERVER.update(**{name: getattr(server, name) for name in kept_names})
        rebooted = killed.update(**MEMORY_FIELDS, is_confirmed=False)
        emptied = REBOOTED_SERVER.update(log=(), has_fault=True, has_lost_data=True)
        kinds = {rebooted: "reboot", killed: "kill", emptied: "empty disk"}
        has_later_files = bool(server.marked_names or server.has_fault or server.witness_names)
        has_later_files |= server.is_withdrawn
        copies = {
            length: REBOOTED_SERVER.update(log=server.log[:length])
            for length in range(1, len(server.log) + has_later_files)
        }
        if server.stopped_copy:
            copies["the stop"] = server.stopped_copy
        for name, copy in copies.items():
            reverted = copy.update(has_lost_data=True)
            without_reboot = reverted.update(**{key: getattr(server, key) for key in MEMORY_FIELDS})
            kinds[without_reboot] = f"revert to {name}"
            kinds[reverted] = f"revert to {name} and reboot"
            if self.bounds.may_revert_memory:
                kinds[reverted.update(memory_entry=(0, 0))] = f"revert to {name} with memory"
        restarts = ((kind, keep_tokens(item, server)) for item, kind in kinds.items())
        return [(kind, item) for kind, item in restarts if item != server]

    def iterate_data_losses(self, state):
        lost_count = sum(server.has_lost_data for server in state.servers)
        may_lose_data = lost_count < get_minority_count(self.bounds.server_count)
        for index, server in enumerate(state.servers):
            for kind, restarted in self.list_restarts(server):
                if restarted.has_lost_data and (may_lose_data or server.has_lost_data):
                    yield (kind, index), state.restart_server(index, restarted)

    def iterate_restarts(self, state):
        for index, server in enumerate(state.servers):
            for kind, restarted in self.list_restarts(server):
                if kind in ("kill", "reboot"):
                    yield (kind, index), state.restart_server(index, restarted)

    def iterate_stops(self, state):
        for index, server in enumerate(state.servers):
            if server.has_fault or server.stalled_result:
                continue
            # Without the file in /dev/shm, only a confirmation can have proven a waiting disk.
            is_confirmed = server.is_confirmed or server.is_withdrawn or not server.memory_entry
            is_proven, has_witnesses = bool(server.is_proven), bool(server.witness_names)
            if not clean_stop.may_record_stop(
                server.is_running, is_proven, is_confirmed, has_witnesses
            ):
                yield from self.iterate_renewals(state, index)
                continue
            # With cut links, even a majority of visible peers may commit nothing.
            for visible_indexes in list_subsets(self.list_peer_indexes(index), 0):
                reports = [build_report(other, state.servers[other]) for other in visible_indexes]
                if names := frozenset(clean_stop.select_witness_tokens(len(self.indexes), reports)):
                    copy = REBOOTED_SERVER.update(log=server.log, witness_names=names)
                    rebooted = copy.update(stopped_copy=copy, uncontacted_names=names)
                    entry = get_last_entry(server.log)
                    stopped = rebooted.update(memory_entry=entry, is_stop_recorded=True)
                    for kind, item in (("stop", stopped), ("stop and reboot", rebooted)):
                        yield (kind, index, visible_indexes), state.restart_server(index, item)

    def iterate_renewals(self, state, index):
        """The counterpart of `clean_stop._renew_tokens`, followed by a restart or a reboot."""
        server = state.servers[index]
        names = server.witness_names
        if names and server.contacted_names == names and not server.is_running:
            copy = REBOOTED_SERVER.update(log=server.log, witness_names=names)
            renewed = server.update(stopped_copy=copy, uncontacted_names=names)
            for kind, item in self.list_restarts(renewed):
                if kind in ("kill", "reboot"):
                    yield (f"renew and {kind}", index), state.restart_server(index, item)

    def list_peer_indexes(self, index):
        return tuple(other for other in self.indexes if other != index)

    def iterate_partial_polls(self, state):
        for index, server in enumerate(state.servers):
            if not (server.is_running or server.stalled_result):
                for visible_indexes in list_subsets(self.list_peer_indexes(index), 0):
                    for polled in self.iterate_polls(state, index, visible_indexes):
                        yield index, visible_indexes, polled

    def iterate_partitions(self, state):
        for index, visible_indexes, polled in self.iterate_partial_polls(state):
            yield ("poll", index, visible_indexes), polled

    def iterate_stalls(self, state):
        for index, visible_indexes, polled in self.iterate_partial_polls(state):
            if (result := polled.servers[index]).is_announced:
                stalled = check_disk(state.servers[index], [])[0].update(stalled_result=result)
                yield ("stall", index, visible_indexes), polled.replace_server(index, stalled)

    def iterate_writes(self, state):
        for quorum in self.list_quorums(state):
            yield ("write", quorum), self.commit_entry(state, quorum, is_acknowledged=True)

    def iterate_reads(self, state):
        for quorum in self.list_quorums(state):
            yield ("read", quorum), self.commit_entry(state, quorum, is_acknowledged=False)

    def iterate_confirmations(self, state):
        for index, server in enumerate(state.servers):
            is_allowed = self.bounds.may_confirm_reverted_disk or not server.has_lost_data
            if is_allowed and not (server.memory_entry or server.stalled_result):
                is_proven = server.is_running or server.is_proven
                confirmed = server.update(is_confirmed=True, is_proven=is_proven)
                yield ("confirm", index), state.replace_server(index, confirmed)

    def iterate_withdrawals(self, state):
        """Any server's etcd can exit, whatever `should_withdraw` would say."""
        for index, server in enumerate(state.servers):
            if not (server.has_fault or server.is_withdrawn or server.stalled_result):
                fields = dict.fromkeys(["is_running", "is_announced", "has_reached_quorum"], False)
                fields["reported_entry"] = get_last_entry(server.log)
                exited = server.update(is_withdrawn=True, is_proven=None, **fields)
                yield ("withdraw", index), state.replace_server(index, exited)

    def iterate_promotions(self, state):
        for index, server in enumerate(state.servers):
            if server == create_running_server(server.log):
                fields = dict.fromkeys(["memory_entry", "reported_entry"], (0, 0))
                learner = server.update(has_learner_record=True, has_reached_quorum=False, **fields)
                yield ("promote", index), state.replace_server(index, learner)

    def can_lose_write(self, state):
        logs = (self.elect_log(state, quorum) for quorum in self.list_quorums(state))
        return any(state.acknowledged_term not in log for log in logs)

    def may_lead_to_loss(self, state, later_events):
        """A loss needs a write after the first entry, and then a majority of logs without it."""
        if state.acknowledged_term == 1:
            return not later_events.isdisjoint(["write", "any"])
        count = sum(bool(s.log) and state.acknowledged_term not in s.log for s in state.servers)
        return count >= self.majority_count or not later_events.isdisjoint(LOSS_EVENTS)

    def get_key(self, state):
        if not self.bounds.is_symmetry_assumed:
            return state
        return (*sorted(map(get_anonymous_key, state.servers)), *state[1:])

    def find_lost_write(self):
        initial = State((create_running_server((1,)),) * self.bounds.server_count)
        visited, states = {self.get_key(initial)}, [(initial, None)]

        def list_new_states(sources, iterate_steps, is_repeated=True):
            added = []
            for state, trace in chain(sources, added if is_repeated else ()):
                for step, successor in iterate_steps(state):
                    if (key := self.get_key(successor)) not in visited:
                        visited.add(key)
                        added.append((successor, (trace, step)))
            return added

        def omit_safe_states(items):
            return [item for item in items if self.may_lead_to_loss(item[0], later_events)]

        steps_by_event = {  # A repeated step lets one event affect any set of servers.
            "confirm": (self.iterate_confirmations, True),
            "partition": (self.iterate_partitions, True),
            "withdraw": (self.iterate_withdrawals, True),
            "promote": (self.iterate_promotions, False),
            "stall": (self.iterate_stalls, False),
            "write": (self.iterate_writes, False),
            "read": (self.iterate_reads, False),
        }
        for index, event in enumerate(events := self.bounds.schedule.split()):
            later_events, added = set(events[index + 1 :]), []
            if event in ("outage", "any"):
                added = omit_safe_states(list_new_states(states, self.iterate_data_losses))
                added += list_new_states(omit_safe_states(states) + added, self.iterate_restarts)
            if steps := {"stop": self.iterate_stops, "loss": self.iterate_data_losses}.get(event):
                added = list_new_states(states, steps, is_repeated=False)
            for name, steps in steps_by_event.items():
                if event == name or (event == "any" and name != "promote"):
                    added += list_new_states(states, *steps)
            added = omit_safe_states(added)
            added += omit_safe_states(list_new_states(added, self.iterate_free_steps))
            for state, trace in added:
                if self.can_lose_write(state):
                    return Result(len(visited), flatten_trace(trace))
            states = omit_safe_states(states) + added
        return Result(len(visited), None)


@cache
def get_anonymous_key(server):
    def anonymize_value(value):
        if isinstance(value, Server):
            return get_anonymous_key(value)
        return len(value) if isinstance(value, frozenset) else value

    return repr(list(map(anonymize_value, vars(server).values())))


def flatten_trace(trace):
    return [*flatten_trace(trace[0]), trace[1]] if trace else []
