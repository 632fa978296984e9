"""The documents that the servers exchange with a stand-in worker."""

import base64
import json
import zlib
from dataclasses import dataclass
from typing import Any

from layerfair.protocol.stand_in import StandInRequest, StandInSummary

TASK_PATH = "/v1/admin/stand-in/task"
REFERENCES_PATH = "/v1/admin/stand-in/references"
TARGETS_PATH = "/v1/admin/stand-in/targets"
RESULT_PATH = "/v1/admin/stand-in/result"
UPDATE_PATH = "/v1/admin/stand-in/updates/{version}"
# The body of a result starts with a `StandInResult` of this many bytes. An update file follows.
RESULT_SIZE_HEADER = "Layerfair-Result-Size"
MAX_REFERENCE_COUNT = 64
# For the gradients and activations of the members that a worker computes at once, if several.
MAX_CONCURRENT_MEMBER_BYTES = 2**30
# In the header of the initial model and of every version: the text of `torch.program.Program`.
PROGRAM_METADATA_KEY = "layerfair.program"
_MAX_PROGRAM_JSON_BYTES = 64 << 20


@dataclass(frozen=True)
class StandInTask:
    """The stand-in update that the latest version lacks."""

    request: StandInRequest
    digest: str
    """Of the version of `request`."""
    reference_ids: dict[str, str]
    """By member that has a reference, a value that changes whenever the reference does."""
    target_ids: dict[str, str]
    """Likewise, by member that has targets."""
    release_digest: str | None
    """Of the release from which missing targets are computed, or None if there is none."""
    revocation_token: int
    """Changes whenever a member is revoked or the model is replaced, which invalidates the task."""
    replacement_version: int | None = None
    """If set, `release_digest` is that of this version, the first of a replacement."""


@dataclass(frozen=True)
class StandInResult:
    """The answer to a task. An update file accompanies it if `summary` lists a member."""

    summary: StandInSummary
    digest: str
    revocation_token: int
    similar_member_ids: tuple[str, ...] = ()
    """The overdue members that get no stand-in, because similar members attend."""
    failed_member_ids: tuple[str, ...] = ()
    """The overdue members whose reference the worker could not read or run the model on."""
    diverged_member_ids: tuple[str, ...] = ()
    """The members of `summary` for which the version's outputs no longer follow the targets."""


def decode_program_fields(text: str) -> Any:
    """Return the JSON value of a program's `text`, without PyTorch, or raise ValueError."""
    try:
        content = zlib.decompressobj().decompress(base64.b64decode(text), _MAX_PROGRAM_JSON_BYTES)
    except zlib.error as error:
        raise ValueError(error) from error
    return json.loads(content)
