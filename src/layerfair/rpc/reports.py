"""What each server reports about itself and its links, in its heartbeats."""

from dataclasses import dataclass, field

from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.status import ProblemCode, ServerProblem
from layerfair.rpc.lag import Resource, Traffic

Link = tuple[int, int]
"""The indexes of the source and the target of requests. (i, i) is server i itself."""
Rank = tuple[bool, ...]
"""Which defects a server has for a role, the most severe first. A lower rank is better."""


@dataclass(frozen=True)
class Ranks:
    """Reported because a server may not receive the reports from which a peer computed them."""

    coordinator: Rank
    leader: Rank
    member_traffic: Rank


@dataclass(frozen=True)
class ModelProgress:
    """The fields of `ServerHealth` that describe the default model, for another model."""

    round_age: tuple[int, float] = (-1, 0.0)
    version_age: tuple[int, float] = (-1, 0.0)
    failed_attempt_count: int = 0
    last_attempt_error: str = ""


@dataclass(frozen=True)
class ServerHealth:
    """The content of a server's heartbeat."""

    generation: int = 0
    """Of the machine that sends it."""
    is_ready: bool = False
    is_complete: bool = False
    """It holds nearly all of its shards, so it can compute its own coordinate ranges."""
    missing_shard_count: int = 0
    has_unverified_shards: bool = False
    """It has not verified every shard since its start, or since it last found damage."""
    free_disk_bytes: int = 0
    reserved_disk_bytes: int = 0
    """Its own setting, which can differ between servers."""
    memory_bytes: int = 0
    metadata_bytes: int = 0
    problems: tuple[ServerProblem, ...] = ()
    disk_latency_seconds: float = 0.0
    """The median duration of the latest synced probe writes."""
    is_too_full_to_coordinate: bool = False
    """Its disk has no room for building a candidate."""
    worker_restart_count: int = 0
    has_stalled_workers: bool = False
    """A worker does not respond, or all workers of one kind have stayed down past a timeout."""

    down_indexes: tuple[int, ...] = ()
    """The servers that do not answer its heartbeats."""
    blocked_indexes: tuple[int, ...] = ()
    """The servers to whose `peer_port` it cannot connect."""
    etcd_blocked_indexes: tuple[int, ...] = ()
    """The servers to whose `etcd_peer_port` it cannot connect."""
    slow_indexes: tuple[int, ...] = ()
    """The servers to which its links are slow, as judged by `lag.judge_probe`."""
    stalled_indexes: tuple[int, ...] = ()
    """The servers to which its latest bandwidth probe timed out."""
    is_responsive: bool = False
    """It has just answered its own bandwidth probe quickly, so its load delays no other one."""
    lagging_indexes: tuple[int, ...] = ()
    """The servers that are in backoff, after exceeding the hedge time of one of its requests."""
    failed_links: tuple[Link, ...] = ()
    """The links that are in backoff, after a stage that it coordinated failed on them."""

    probe_ranges: dict[Resource, tuple[float, float]] = field(default_factory=dict)
    """The seconds of its shortest and longest recent probes. For links, those to a majority."""
    round_trip_seconds: float = 0.0
    """To the most distant server that is up."""
    slow_resources: tuple[Resource, ...] = ()
    """Which of its own resources are slow. Links are in `slow_indexes`."""
    is_cpu_undecided: bool = False
    traffic: Traffic = "low"
    """In the last second. Saturation counts for longer, since its losses delay later packets."""

    running_stage_ids: tuple[str, ...] = ()
    """The stages of rounds that it has been computing for a second or longer."""

    has_metadata_contact: bool = True
    is_metadata_slow: bool = False
    """It has had a slow read from the metadata store, and no recent fast one."""
    metadata_read_seconds: float = 0.0
    """Of its latest read or, while reads are slow, of the shortest recent one. It is rounded."""
    leader_index: int | None = None
    """The leader that its etcd member follows."""

    round_age: tuple[int, float] = (-1, 0.0)
    """The latest round that it knows to have opened, and the seconds since, rounded down."""
    version_age: tuple[int, float] = (-1, 0.0)
    """The same for the latest version's publication."""

    ranks: Ranks | None = None
    claimed_term: int = 0
    """The revision of the term that it coordinates, or 0 if it has none or resigns."""
    observed_term: int = 0
    """The highest `claimed_term` among the reports that it receives."""
    participant_indexes: tuple[int, ...] = ()
    """The servers that compute the next attempt. Only a coordinator sets this and the rest."""
    is_publishing: bool = False
    failed_attempt_count: int = 0
    last_attempt_error: str = ""

    named_models: dict[str, ModelProgress] = field(default_factory=dict)

    def get_progress(self, model_name: str = DEFAULT_MODEL) -> ModelProgress:
        if model_name == DEFAULT_MODEL:
            return ModelProgress(
                self.round_age, self.version_age, self.failed_attempt_count, self.last_attempt_error
            )
        return self.named_models.get(model_name, ModelProgress())

    @property
    def has_all_shards(self) -> bool:
        return self.is_complete and not (self.missing_shard_count or self.has_unverified_shards)

    def has_problem(self, code: ProblemCode) -> bool:
        return any(problem.code == code for problem in self.problems)
