"""The requests that the coordinator sends to every server, in the order of a round's stages."""

from base64 import b64decode, b64encode
from dataclasses import dataclass, replace
from typing import Self

import zstandard

from layerfair._support.json_arrays import JsonFloat64Array
from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import Assessment, LayerSolution, RoundPlan
from layerfair.aggregation.passes.records import LayerSum
from layerfair.errors import UnavailableError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.storage.layout import ObjectReference, StoredModel

RESUME_PATH = "/compute/resume"
GRAM_PATH = "/compute/gram"
REDUCE_PATH = "/compute/reduce"
SOLVE_PATH = "/compute/solve"
ASSEMBLE_PATH = "/compute/assemble"
RELEASE_PATH = "/compute/release"
# Between servers, during the gram and assemble stages.
PARTIALS_PATH = "/compute/partials"
COPY_PATH = "/compute/copy"
PAYLOADS_PATH = "/compute/payloads"
# From the owner of a layer to every server, during the solve stage.
COMBINE_PATH = "/compute/combine"
# The body of a response with this status is the ID of an object that cannot be recovered.
OBJECT_LOST_STATUS = 410
# Requests to other servers failed. The body: their comma-separated indexes, a space and the error.
SOURCE_FAILED_STATUS = 424
# The same, for the servers that exceeded the hedge time.
SOURCE_TIMEOUT_STATUS = 504
# A stage that the server requested from the others failed. The body is a `StageFailure`.
STAGE_FAILED_STATUS = 502
STAGE_TIMEOUT_SECONDS = 3600.0


@dataclass(frozen=True)
class GramSession:
    """By layer, the server that keeps its Gram matrix from one pass to the next, and its sketch."""

    session_id: str
    layer_owners: tuple[int, ...]
    sketch_widths: tuple[int, ...]
    frozen_indexes: tuple[int, ...] = ()
    """The argument of `partition_layers`."""
    copy_holders: tuple[tuple[int, ...], ...] = ()
    """For each copy, its server by layer."""

    def has_copy(self, layer_index: int, server_index: int) -> bool:
        return any(holders[layer_index] == server_index for holders in self.copy_holders)


@dataclass(frozen=True)
class HeldLayers:
    """Matrices with the same rows, which a server has kept for a new session."""

    row_ids: tuple[str, ...]
    layer_indexes: tuple[int, ...]


@dataclass(frozen=True)
class GramRequest:
    """Starts a pass, which computes the rows that follow the kept ones."""

    session: GramSession
    row_ids: tuple[str, ...]
    kept_indexes: tuple[int, ...]
    """Where the first rows are in the coordinator's summary. Each layer's matrix has them too."""
    owner_indexes: tuple[int, ...]
    """The servers that read rows."""
    layer_indexes: tuple[int, ...]
    is_last: bool = False
    """Whether it completes the matrices of a closed round."""
    is_closed: bool = False
    pass_number: int = 0
    """Increases within a session."""
    dropped_indexes: tuple[int, ...] | None = None
    """If set, `row_ids` has only the new rows, and the previous pass's others are kept in order."""

    def omit_kept_rows(self, previous: Self | None) -> Self:
        """Return the shorter form if it can express this request. 5,000 row IDs take 300 KB."""
        kept_ids = self.row_ids[: len(self.kept_indexes)]
        if previous is None or not kept_ids:
            return self
        dropped = tuple(sorted(set(range(len(previous.row_ids))).difference(self.kept_indexes)))
        new_ids = self.row_ids[len(kept_ids) :]
        short = replace(self, row_ids=new_ids, kept_indexes=(), dropped_indexes=dropped)
        return short if short.restore_kept_rows(previous) == self else self

    def restore_kept_rows(self, previous: Self | None) -> Self:
        if self.dropped_indexes is None:
            return self
        if previous is None or previous.pass_number != self.pass_number - 1:
            raise UnavailableError(f"the server has missed Gram pass {self.pass_number - 1}")
        kept = tuple(sorted(set(range(len(previous.row_ids))).difference(self.dropped_indexes)))
        row_ids = (*(previous.row_ids[index] for index in kept), *self.row_ids)
        return replace(self, row_ids=row_ids, kept_indexes=kept, dropped_indexes=None)


@dataclass(frozen=True)
class PartialsRequest:
    session: GramSession
    pass_number: int
    layer_indexes: tuple[int, ...]


@dataclass(frozen=True)
class CopyRequest:
    session: GramSession
    row_ids: tuple[str, ...]
    """Those that the copies already have."""
    layer_indexes: tuple[int, ...]


@dataclass(frozen=True)
class JobRequest:
    """A job is one attempt to build the next model."""

    job_id: str


@dataclass(frozen=True)
class SolveInputs:
    plan: RoundPlan
    assessment: Assessment
    bit_counts: tuple[int, ...]

    def encode_compressed(self) -> str:
        return b64encode(zstandard.compress(encode_json(self), 1)).decode()

    @classmethod
    def decode_compressed(cls, text: str) -> Self:
        return decode_json(cls, zstandard.decompress(b64decode(text)))


@dataclass(frozen=True)
class SolveRequest(JobRequest):
    session: GramSession
    server_indexes: tuple[int, ...]
    owner_indexes: tuple[int, ...]
    epoch: tuple[int, int]
    timeout_factor: int
    row_ids: tuple[str, ...]
    """In the order of the plan's rows."""
    live_count: int
    max_history_share: float
    inputs: str
    """The compressed `SolveInputs`, which only the workers decode."""


@dataclass(frozen=True)
class CombineRequest(JobRequest):
    steps: dict[int, LayerSum]
    """The layers to sum in this pass."""
    owner_indexes: tuple[int, ...]
    """The receiver's `SolveRequest` may be an earlier one of the job, with fewer owners."""
    timeout_factor: int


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
    products: dict[int, JsonFloat64Array]
    """By measured layer, this server's part of the argument of `verify_steps`."""


@dataclass(frozen=True)
class SolveResult:
    """The outcome for one server's layers."""

    solutions: dict[int, LayerSolution]
    """By layer index, without their values for each row."""
    unsolved_indexes: tuple[int, ...]
    """The layers that need their exact Gram matrices."""
    payloads: dict[int, Payload]
    """By piece index, the nonzero pieces of the verified direction."""
    timings: dict[str, float]


@dataclass(frozen=True)
class StageFailure:
    """The attributes of a `StageError`."""

    message: str
    failed_links: set[tuple[int, int]]
    timed_out_links: set[tuple[int, int]]
    lost_object_ids: set[str]


@dataclass(frozen=True)
class PayloadsRequest(JobRequest):
    extents: tuple[tuple[int, int], ...]
    """(Offset, size) pairs in the job's file of payloads."""
    model_name: str = DEFAULT_MODEL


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
