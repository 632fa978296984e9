"""Decide when the holder of a role resigns. `now` is a monotonic time, and nothing does I/O."""

from dataclasses import dataclass, field, replace

from layerfair._support.timeouts import extend_timeout
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.reports import ServerHealth
from layerfair.rpc.roles import Reports, Roles
from layerfair.rpc.timing import FAILURE_SECONDS, NO_PROGRESS_SECONDS, SETTLING_SECONDS

# A coordinator whose transient defects cover more than about this share of the time resigns.
_MAX_INELIGIBLE_SHARE = 0.1


@dataclass
class ConditionTimer:
    _true_since: float | None = None

    def measure_duration(self, is_true: bool, now: float) -> float:
        """Return for how long `is_true` has held in every call."""
        if not is_true or self._true_since is None:
            self._true_since = now if is_true else None
            return 0.0
        return now - self._true_since


@dataclass
class CoordinatorSuccession:
    """One server's view of the coordinator's lease, which heartbeats renew without any write."""

    stored_term: int | None = None
    """The revision of the term key at the latest read, or 0 if the key was absent."""
    _claim_deadline: float = 0.0
    _max_live_term: int = 0
    _ineligibility: ConditionTimer = field(default_factory=ConditionTimer)
    _last_duration: float = 0.0
    _decayed_at: float = 0.0
    """When the result of `_sum_earlier_durations` reaches 0."""

    def record_stored_term(self, term: int, is_own: bool, now: float) -> None:
        if self.stored_term is None or term > self.stored_term:
            # A server's first read finds a term that is probably not new.
            seconds = FAILURE_SECONDS / 2 if self.stored_term is None else FAILURE_SECONDS
            self.stored_term = term
            self._claim_deadline = now if is_own else now + extend_timeout(seconds)

    def add_claim(
        self, own_index: int, reports: Reports, roles: Roles, own_term: int, now: float
    ) -> ServerHealth:
        """Return the report of `own_index`, which coordinates `own_term` unless that is 0."""
        duration = self._ineligibility.measure_duration(not roles.can_coordinate, now)
        peer_terms = [reports[index].claimed_term for index in reports if index != own_index]
        own = reports[own_index]
        # The servers' probes notice the start and the end of a common metadata outage seconds
        # apart, and bulk writes can stall a healthy disk for as long.
        may_be_transient = (
            (
                own.is_metadata_slow
                or not own.has_metadata_contact
                or own.has_problem("disk_failing")
            )
            and roles.participant_indexes
            and not roles.has_stalled_links
            and set(own.etcd_blocked_indexes) <= set(own.down_indexes)
        ) or (roles.is_leader_cut_off and own.leader_index != own_index)
        earlier_seconds = self._sum_earlier_durations(duration, own_term, now)
        tolerated_seconds = NO_PROGRESS_SECONDS - earlier_seconds if may_be_transient else 0
        timeout = extend_timeout(max(SETTLING_SECONDS, tolerated_seconds))
        return replace(
            own,
            claimed_term=own_term if duration < timeout else 0,
            observed_term=max(peer_terms, default=0),
            participant_indexes=roles.participant_indexes if own_term else (),
        )

    def _sum_earlier_durations(self, duration: float, own_term: int, now: float) -> float:
        """Return the seconds of ineligibility before the current `duration`. The sum decays."""
        self._decayed_at = max(self._decayed_at, now) if own_term else now
        if duration < self._last_duration:
            self._decayed_at += self._last_duration / _MAX_INELIGIBLE_SHARE
        self._last_duration = duration if own_term else 0.0
        return (self._decayed_at - now) * _MAX_INELIGIBLE_SHARE

    def decide_takeover(self, roles: Roles, live_term: int, now: float) -> bool:
        """Return whether to replace `stored_term`. A new term first has time to be claimed."""
        self._max_live_term = max(self._max_live_term, live_term)
        term = self.stored_term
        if term is None or not roles.can_coordinate or live_term >= max(term, 1):
            return False
        return self._max_live_term >= term or now >= self._claim_deadline


@dataclass
class LeaderSuccession:
    """One server's decisions to transfer etcd's leadership. Every server updates its own."""

    _leader_index: int | None = None
    _tried_at: dict[int | None, float] = field(default_factory=dict)
    """By server index, when it last was the leader or the target of a transfer."""
    _ineligibility: ConditionTimer = field(default_factory=ConditionTimer)
    _stall: ConditionTimer = field(default_factory=ConditionTimer)
    _stall_backoff: Backoff = field(default_factory=Backoff)

    def choose_successor(
        self, own_index: int, leader_index: int | None, roles: Roles, now: float
    ) -> int | None:
        """Return the server to which `own_index` should transfer the leadership now, if any."""
        is_same_leader, self._leader_index = leader_index == self._leader_index, leader_index
        self._tried_at[leader_index] = now
        is_ineligible = leader_index == own_index and own_index not in roles.leader_indexes
        is_due = self._ineligibility.measure_duration(is_ineligible, now) >= SETTLING_SECONDS
        duration = self._stall.measure_duration(is_same_leader and roles.is_leader_stalled, now)
        # Followers back off too, since under overload every leader stalls.
        if duration >= FAILURE_SECONDS and not self._stall_backoff.is_active(now):
            self._stall_backoff.record_failure(now)
            is_due = leader_index == own_index
        candidates = [index for index in roles.leader_indexes if index != own_index]
        if not is_due or not candidates:
            return None
        successor_index = min(candidates, key=lambda index: self._tried_at.get(index, -1.0))
        # etcd drops proposals during a transfer, so one that fails must not be repeated at once.
        self._tried_at[successor_index], self._ineligibility = now, ConditionTimer()
        return successor_index
