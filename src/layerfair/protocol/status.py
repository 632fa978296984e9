"""The response of `GET /v1/status`. The docstrings become the OpenAPI descriptions."""

from typing import Any, Literal

from pydantic import BaseModel, ConfigDict

from layerfair.protocol.credentials import CredentialRole
from layerfair.protocol.moves import Move
from layerfair.protocol.release_headers import CandidateNotice
from layerfair.protocol.releases import CandidateOutcome, ReleaseOrigin
from layerfair.protocol.report import Headline, MemberResult
from layerfair.protocol.stand_in_coverage import StandInCoverage

ProblemCode = Literal[
    "unreachable",
    "no_majority",
    "slow_network",
    "slow_link",
    "slow_cpu",
    "slow_disk",
    "identity_mismatch",
    "settings_mismatch",
    "control_unresponsive",
    "http_worker_unavailable",
    "compute_worker_unavailable",
    "metadata_unavailable",
    "metadata_alarm",
    "disk_failing",
    "disk_full",
    "maintenance_failing",
    "excluded",
]
ServerState = Literal["healthy", "repairing", "degraded", "down", "unknown"]


class _Document(BaseModel):
    model_config = ConfigDict(frozen=True, use_attribute_docstrings=True)


class ServerProblem(_Document):
    """One reason why a server is degraded or down. Only `settings_mismatch` leaves it healthy."""

    code: ProblemCode
    detail: str


class ServerStatus(_Document):
    """One server, as seen by the server that answers."""

    name: str
    url: str
    site: str | None = None
    """Its data center or zone, if its configuration names one."""
    generation: int = 0
    """How often the server had been replaced when the machine in this `state` was set up."""
    state: ServerState
    problems: tuple[ServerProblem, ...] = ()
    free_disk_bytes: int | None = None
    """For administrators only. Like the next two, it is from the server's last heartbeat."""
    missing_shard_count: int | None = None
    metadata_bytes: int | None = None

    def has_problem(self, code: ProblemCode) -> bool:
        return any(problem.code == code for problem in self.problems)


class PendingRollback(_Document):
    """A rollback that is acknowledged and not yet published."""

    version: int
    """The version whose weights are restored."""
    new_version: int
    """The version that will have those weights."""


class CurrentRelease(_Document):
    """The model that members deploy."""

    number: int
    version: int
    """The newest version that its weights include."""
    digest: str
    size_bytes: int
    released_at: float
    age_seconds: float
    origin: ReleaseOrigin
    reason: str
    headline: Headline | None
    own_result: MemberResult | None
    """The caller's latest evaluation of this release."""
    harmed_member_ids: list[str] = []
    """As in the release's report."""


class CandidateStatus(_Document):
    """A model that members compare with the current release."""

    number: int
    version: int
    digest: str
    outcome: CandidateOutcome
    reason: str
    opened_at: float
    decided_at: float | None


class ReleaseStatus(_Document):
    """The state of the releases."""

    current: CurrentRelease | None
    open_candidate: CandidateStatus | None
    open_evaluation_count: int
    """Members that have evaluated the open candidate."""
    last_candidate: CandidateStatus | None
    """The latest candidate that is no longer open."""
    recommended_candidate: int | None
    """With manual approval, the latest winner against the current release."""
    pending_candidate: CandidateNotice | None
    """The open candidate, if it awaits the caller's evaluation."""
    is_candidate_due: bool = False
    """Whether the coordinator is about to open a candidate."""
    is_stalled: bool
    """Whether several intervals have passed without a candidate that won or lost."""


class Status(_Document):
    """The state of the rounds and of the servers."""

    model_name: str | None = None
    """Absent for the default model."""
    published_version: int
    digest: str
    """The SHA-256 of the published version's safetensors file."""
    replacement_version: int | None = None
    """The latest version, published or pending, with which an administrator replaced the model."""
    published_replacement_version: int | None = None
    """The latest such version that is published. Absent from servers before 0.4."""
    committed_version: int
    open_round: int
    update_count: int
    """Members with an update in the open round."""
    waiting_reason: str
    """Everything that the next version waits for, separated by semicolons."""
    pending_rollback: PendingRollback | None = None
    discarded_versions: tuple[tuple[int, int], ...] = ()
    """Inclusive ranges of the current model's versions that restores and rollbacks discarded."""
    restores: tuple[tuple[int, int], ...] = ()
    """(version, restored version) of the restores and rollbacks, oldest first."""
    skipped_versions: tuple[tuple[int, int], ...] = ()
    """Inclusive ranges of the numbers that restores from backups have skipped, since 0.5."""
    move: Move | None = None
    """A move in progress. Its state is "activated" if an old server forwarded this request."""
    lost_rounds: tuple[tuple[int, int], ...] = ()
    """Inclusive ranges of rounds whose reports and receipts were lost to damaged disks."""
    releases: ReleaseStatus | None = None
    """Absent from servers before 0.3."""
    is_accepting_updates: bool = True
    """False during a move's seal, without enough disk space, or while etcd refuses writes."""
    failed_attempt_count: int = 0
    """The coordinator's consecutive failures to compute the closed round."""
    blocked_layer_count: int = 0
    """Layers that the last round left unchanged, because every step conflicts with an update."""
    stand_in_coverage: StandInCoverage | None = None
    """Of the last round. Null if no member was overdue in it."""
    member_id: str | None
    """The caller's ID, or null if it has a named credential."""
    credential_name: str | None = None
    credential_role: CredentialRole | None = None
    member_count: int
    refused_member_count: int | None = None
    """Members with a refused upload since their last acknowledged one. Null for a member."""
    settings: dict[str, Any]
    deployment_id: str | None = None
    """Changes with each restore and move. Absent from servers before 0.4."""
    coordinator: str | None
    servers: tuple[ServerStatus, ...]
    revoked_serials: tuple[str, ...] = ()
    """Hexadecimal serial numbers of replaced machines' certificates, which clients must refuse."""
    used_serials: dict[str, tuple[str, ...]] = {}
    """For administrators only: by server name, those of all certificates that it has used."""
