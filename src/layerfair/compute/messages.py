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


@dataclass(frozen=True)
class GramRequest:
    """Starts a job. Without `job_id`, it only fills the Gram cache for a round that is open."""

    job_id: str | None
    row_ids: tuple[str, ...]
    server_indexes: tuple[int, ...]
    owner_indexes: tuple[int, ...]
    """The subset of `server_indexes` that reads rows."""


@dataclass(frozen=True)
class JobRequest:
    job_id: str


@dataclass(frozen=True)
class PartialsRequest(JobRequest):
    layer_indexes: tuple[int, ...]


@dataclass(frozen=True)
class SolveRequest(JobRequest):
    plan: RoundPlan
    assessment: Assessment


@dataclass(frozen=True)
class CombineRequest(JobRequest):
    coefficients: tuple[tuple[float, ...], ...]
    """By layer, then by row."""


@dataclass(frozen=True)
class DirectionRequest(JobRequest):
    chunk_indexes: tuple[int, ...]


@dataclass(frozen=True)
class AssembleRequest(JobRequest):
    base: StoredModel
    steps: tuple[float, ...]
    model: ObjectReference
    direction: ObjectReference
    placement: dict[int, frozenset[int]]
