"""The permanent seal of a deployment that must never serve again, such as a superseded one."""

from dataclasses import dataclass

from layerfair._support.serialization import encode_json
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.records import find_record


@dataclass(frozen=True)
class FinalSeal:
    reason: str
    """The detail of the 503 response to every credential."""
    successor_id: str | None = None
    """The ID of the restored deployment whose order caused the seal."""


class FinalSealError(UnavailableError):
    pass


def encode_final_seal(seal: FinalSeal) -> dict[str, bytes]:
    """Return the puts that seal a deployment. Its data stays, and can be backed up."""
    return {keys.SEAL: b"", keys.FINAL_SEAL: encode_json(seal)}


def check_unsealed(snapshot: Snapshot) -> None:
    if seal := find_record(snapshot, keys.FINAL_SEAL, FinalSeal):
        raise FinalSealError(seal.reason)
