"""The stored requests for statistics and the members' contributions, with no I/O."""

from dataclasses import dataclass

from layerfair._support.serialization import decode_json
from layerfair.errors import RequestError
from layerfair.metadata import Range, Snapshot
from layerfair.protocol.statistics import RequestState, StatisticsRequest, StatisticsResult
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, list_records
from layerfair.storage.layout import ObjectReference

REQUEST_RANGE = keys.build_range(keys.STATISTICS_REQUESTS)
CONTRIBUTION_RANGE = keys.build_range(keys.STATISTICS_CONTRIBUTIONS)


@dataclass(frozen=True)
class StoredRequest:
    """A publication first closes the request, so that no contribution arrives while it pools."""

    name: str
    request: StatisticsRequest
    requested_at: float
    state: RequestState = "open"
    published_at: float | None = None
    member_count: int | None = None
    """Set at the publication, which deletes the contributions."""

    @property
    def key(self) -> str:
        return get_request_key(self.name)


@dataclass(frozen=True)
class StoredContribution:
    number: int
    """One more than that of the contribution which it replaced."""
    fingerprint: str
    file: ObjectReference


@dataclass(frozen=True)
class Fingerprints:
    """What remains of the contributions to a published result. Each list is sorted."""

    contributions: list[str]
    terms: dict[str, list[str]]
    """By column, as in `pooling.differencing`."""


@dataclass(frozen=True)
class StoredPublication:
    """All records of a published result."""

    request: StoredRequest
    result: StatisticsResult
    fingerprints: Fingerprints


def get_request_key(name: str) -> str:
    return keys.build_key(keys.STATISTICS_REQUESTS, name)


def get_request(snapshot: Snapshot, name: str) -> StoredRequest:
    if (stored := find_record(snapshot, get_request_key(name), StoredRequest)) is None:
        raise RequestError(
            "not_found",
            f"there are no statistics named {name!r}; `layerfair statistics list` shows the names",
        )
    return stored


def list_requests(snapshot: Snapshot) -> list[StoredRequest]:
    return list_records(snapshot, keys.STATISTICS_REQUESTS, StoredRequest)


def get_contribution_key(name: str, member_id: str) -> str:
    return keys.build_key(keys.STATISTICS_CONTRIBUTIONS, name, member_id)


def build_contribution_range(name: str, count_only: bool = False) -> Range:
    return keys.build_range(get_contribution_key(name, ""), count_only=count_only)


def get_contributions(snapshot: Snapshot, name: str) -> dict[str, StoredContribution]:
    return {
        keys.parse_last_part(entry.key): decode_json(StoredContribution, entry.value)
        for entry in snapshot.list(get_contribution_key(name, ""))
    }


def list_contribution_objects(snapshot: Snapshot) -> list[ObjectReference]:
    records = list_records(snapshot, keys.STATISTICS_CONTRIBUTIONS, StoredContribution)
    return [record.file for record in records]


def list_contribution_keys(snapshot: Snapshot, member_id: str) -> list[str]:
    """Return the keys that the member can have, from a snapshot of `REQUEST_RANGE`."""
    requests = (item for item in list_requests(snapshot) if item.state in ("open", "closed"))
    return [get_contribution_key(item.name, member_id) for item in requests]
