"""The requests that the coordinator sends to every server, in the order of a round's stages."""

from dataclasses import dataclass

from layerfair.aggregation import Assessment, RoundPlan
from layerfair.storage.layout import ObjectReference
from layerfair.storage.model_cache import StoredModel

GRAM_PATH = "/compute/gram"
REDUCE_PATH = "/compute/reduce"
SOLVE_PATH = "/compute/solve"
COMBINE_PATH = "/compute/combine"
ASSEMBLE_PATH = "/compute/assemble"
RELEASE_PATH = "/compute/release"
# Between servers, during the reduce and assemble stages.
PARTIALS_PATH = "/compute/partials"
DIRECTION_PATH = "/compute/direction"
# The body of a response with this status is the ID of an object that cannot be recovered.
OBJECT_LOST_STATUS = 410
# A request to another server failed. The body is that server's index, a space and the error.
SOURCE_FAILED_STATUS = 424
STAGE_TIMEOUT_SECONDS = 3600.0


@dataclass(frozen=True)
class Session:
    """Servers that keep Gram matrices from one pass to the next, each for its own layers."""

    session_id: str
    server_indexes: tuple[int, ...]
    max_row_count: int


@dataclass(frozen=True)
class GramRequest:
    """Starts a pass, which computes the rows that follow the kept ones."""

    session: Session
    row_ids: tuple[str, ...]
    kept_positions: tuple[int, ...]
    """Where the first rows were in the previous pass."""
    owner_indexes: tuple[int, ...]
    """The servers that read rows."""


@dataclass(frozen=True)
class ReduceRequest:
    session: Session
    final_order: tuple[int, ...] | None
    """The positions of the plan's rows, or None while the round is open."""


@dataclass(frozen=True)
class PartialsRequest:
    session: Session
    layer_indexes: tuple[int, ...]


@dataclass(frozen=True)
class SolveRequest:
    session: Session
    plan: RoundPlan
    assessment: Assessment


@dataclass(frozen=True)
class JobRequest:
    """A job is one attempt to build the next model."""

    job_id: str


@dataclass(frozen=True)
class CombineRequest(JobRequest):
    owner_indexes: tuple[int, ...]
    row_ids: tuple[str, ...]
    coefficients: tuple[tuple[float, ...], ...]
    """By layer, then by row."""


@dataclass(frozen=True)
class DirectionRequest(JobRequest):
    chunk_indexes: tuple[int, ...]


@dataclass(frozen=True)
class AssembleRequest(JobRequest):
    owner_indexes: tuple[int, ...]
    base: StoredModel
    steps: tuple[float, ...]
    model: ObjectReference
    direction: ObjectReference
    placement: dict[int, frozenset[int]]
