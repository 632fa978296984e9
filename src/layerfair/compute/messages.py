"""The requests that the coordinator sends to every server, in the order of a round's stages."""

from base64 import b64decode, b64encode
from dataclasses import dataclass
from typing import Annotated

import numpy as np
from numpy.typing import NDArray
from pydantic import PlainSerializer, PlainValidator

from layerfair.aggregation import Assessment, RoundPlan, Row
from layerfair.aggregation.step_rounding import LayerStep
from layerfair.compute.triangles import get_triangle_size
from layerfair.storage.layout import ObjectReference, StoredModel

RESUME_PATH = "/compute/resume"
GRAM_PATH = "/compute/gram"
REDUCE_PATH = "/compute/reduce"
SOLVE_PATH = "/compute/solve"
COMBINE_PATH = "/compute/combine"
REPLAN_PATH = "/compute/replan"
ASSEMBLE_PATH = "/compute/assemble"
RELEASE_PATH = "/compute/release"
# Between servers, during the reduce and assemble stages.
PARTIALS_PATH = "/compute/partials"
PAYLOADS_PATH = "/compute/payloads"
# The body of a response with this status is the ID of an object that cannot be recovered.
OBJECT_LOST_STATUS = 410
# Requests to other servers failed. The body: their comma-separated indexes, a space and the error.
SOURCE_FAILED_STATUS = 424
# The same, for the servers that exceeded the hedge time.
SOURCE_TIMEOUT_STATUS = 504
STAGE_TIMEOUT_SECONDS = 3600.0

# Vectors travel as base64, which is 2 to 4 times smaller than decimal text.
_AS_BASE64 = PlainSerializer(lambda vector: b64encode(vector.tobytes()).decode(), str)
_Float32Vector = Annotated[
    NDArray[np.float32],
    PlainValidator(lambda text: np.frombuffer(b64decode(text), np.float32)),
    _AS_BASE64,
]
_Float64Vector = Annotated[
    NDArray[np.float64],
    PlainValidator(lambda text: np.frombuffer(b64decode(text), np.float64)),
    _AS_BASE64,
]


@dataclass(frozen=True)
class GramSession:
    """Servers that keep Gram matrices from one pass to the next, each for its own layers."""

    session_id: str
    server_indexes: tuple[int, ...]
    max_row_count: int

    def is_usable(self, server_indexes: tuple[int, ...], coordinator_index: int) -> bool:
        """Return whether `server_indexes` are this session's servers, plus the coordinator."""
        own = set(self.server_indexes)
        return own <= set(server_indexes) <= own | {coordinator_index}


@dataclass(frozen=True)
class ResumeRequest:
    """Gives the session that the servers hold a new ID, so that its earlier requests fail."""

    session_id: str
    server_indexes: tuple[int, ...]
    coordinator_index: int


@dataclass(frozen=True)
class GramRequest:
    """Starts a pass, which computes the rows that follow the kept ones."""

    session: GramSession
    row_ids: tuple[str, ...]
    kept_indexes: tuple[int, ...]
    """Where the first rows were in the previous pass."""
    owner_indexes: tuple[int, ...]
    """The servers that read rows."""

    @property
    def new_entry_count(self) -> int:
        return get_triangle_size(len(self.row_ids)) - get_triangle_size(len(self.kept_indexes))


@dataclass(frozen=True)
class ReduceRequest:
    session: GramSession


@dataclass(frozen=True)
class PartialsRequest:
    session: GramSession
    layer_indexes: tuple[int, ...]


@dataclass(frozen=True)
class SolveRequest:
    session: GramSession
    row_order: tuple[int, ...]
    """The index of each of the plan's rows in the latest pass."""
    plan: RoundPlan
    assessment: Assessment
    bit_counts: tuple[int, ...]


@dataclass(frozen=True)
class JobRequest:
    """A job is one attempt to build the next model."""

    job_id: str


@dataclass(frozen=True)
class LayerSum:
    """The part of a `LayerStep` that the weighted sum reads."""

    coefficients: _Float32Vector
    bit_count: int
    max_scale: float
    is_verified: bool


@dataclass(frozen=True)
class CombineRequest(JobRequest):
    owner_indexes: tuple[int, ...]
    row_ids: tuple[str, ...]
    steps: dict[int, LayerSum]
    """The layers to sum in this pass."""


@dataclass(frozen=True)
class Payload:
    """One piece of the quantized direction, and the server that holds it."""

    server_index: int
    bit_count: int
    size: int
    digest: str


@dataclass(frozen=True)
class CombineResult:
    payloads: dict[int, Payload | None]
    """By piece index. None if the piece is zero."""
    products: dict[int, _Float64Vector]
    """By unverified layer, this server's part of the argument of `verify_steps`."""


@dataclass(frozen=True)
class ReplanRequest:
    session: GramSession
    row_order: tuple[int, ...]
    rows: tuple[Row, ...]
    steps: dict[int, LayerStep]
    """The steps that failed verification."""


@dataclass(frozen=True)
class PayloadsRequest(JobRequest):
    extents: tuple[tuple[int, int], ...]
    """(Offset, size) pairs in the job's file of payloads."""


@dataclass(frozen=True)
class StepDescription:
    payloads: dict[int, Payload]
    """By piece index."""
    step_sizes: tuple[float, ...]
    """By layer index."""
    version: int


@dataclass(frozen=True)
class RoundObjects:
    model: ObjectReference
    step: ObjectReference
    direction: ObjectReference


@dataclass(frozen=True)
class AssembleRequest(JobRequest):
    base: StoredModel
    step: StepDescription
    objects: RoundObjects
    placement: dict[int, frozenset[int]]


@dataclass(frozen=True)
class AssembleResult:
    model: StoredModel
    step: StoredModel
