"""The stored erasures of members."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from operator import not_
from typing import Annotated

from pydantic import Field
from pydantic.json_schema import SkipJsonSchema

from layerfair.errors import RequestError
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.models import list_model_names, scope_key
from layerfair.rounds.records import OpenRound, find_record, list_records

ERASURE_RANGE = keys.build_range(keys.ERASURES)
ERASED_HASH_RANGE = keys.build_range(keys.ERASED_HASHES)


@dataclass(frozen=True)
class Erasure:
    pseudonym: str
    member_id: str | None
    """None once the erasure is finished."""
    requested_at: float
    finished_at: float | None = None
    pending_reasons: tuple[str, ...] = ()
    """What the coordinator last found it waiting for."""
    open_round_numbers: Annotated[SkipJsonSchema[dict[str, int]], Field(exclude_if=not_)] = field(
        default_factory=dict
    )
    """Each active model's when the erasure started, or was restored."""

    @property
    def key(self) -> str:
        return keys.build_key(keys.ERASURES, self.pseudonym)

    def is_awaiting_model(self, model_name: str) -> bool:
        prefix = format_pending_reason(model_name, "")
        return any(reason.startswith(prefix) for reason in self.pending_reasons)


def format_pending_reason(model_name: str, step: str) -> str:
    return f"model {model_name!r} must {step}"


def get_open_round_numbers(snapshot: Snapshot) -> dict[str, int]:
    """Return those of the active models whose open round `snapshot` has."""
    names = list_model_names(snapshot, includes_retired=False)
    rounds = {n: find_record(snapshot, scope_key(n, keys.OPEN_ROUND), OpenRound) for n in names}
    return {name: open_round.number for name, open_round in rounds.items() if open_round}


def list_unfinished_erasures(snapshot: Snapshot) -> dict[str, Erasure]:
    erasures = list_records(snapshot, keys.ERASURES, Erasure)
    return {erasure.member_id: erasure for erasure in erasures if erasure.member_id is not None}


def check_not_being_erased(snapshot: Snapshot, member_ids: Iterable[str]) -> None:
    if erased_ids := list_unfinished_erasures(snapshot).keys() & set(member_ids):
        raise RequestError(
            "conflict",
            f"the erasure of {min(erased_ids)!r} is not finished, and would also erase a new "
            "member with that ID; `layerfair member erasures` shows what it waits for",
        )


def encode_erased_hashes(
    credential_hashes: Iterable[str], pseudonyms: Mapping[str, str]
) -> dict[str, bytes]:
    """Return the records by which a restore recognizes an erased member in an earlier backup."""
    return {
        keys.build_key(keys.ERASED_HASHES, digest): pseudonyms.get(digest, "").encode()
        for digest in credential_hashes
    }


def list_erased_hashes(snapshot: Snapshot) -> frozenset[str]:
    return frozenset(keys.parse_last_part(e.key) for e in snapshot.list(keys.ERASED_HASHES))


def get_pseudonyms(snapshot: Snapshot) -> dict[str, str]:
    """Return them by erased hash. The erasures of 0.5.0 recorded none."""
    entries = snapshot.list(keys.ERASED_HASHES)
    return {keys.parse_last_part(e.key): e.value.decode() for e in entries if e.value}
