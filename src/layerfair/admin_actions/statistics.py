"""The administrator's actions on requests for statistics."""

import time
from collections.abc import Mapping
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.statistics import StatisticsRequest, StatisticsResult
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revisions
from layerfair.rounds.statistics import (
    REQUEST_RANGE,
    Fingerprints,
    StoredContribution,
    StoredPublication,
    StoredRequest,
    build_contribution_range,
    get_contributions,
    get_request,
    get_request_key,
    list_requests,
)

MAX_REQUEST_COUNT = 500


class InputsChangedError(Exception):
    """The result was pooled from other contributions, or checked against other results."""


def _plan_end(snapshot: Snapshot, ended: StoredRequest) -> Transaction:
    return Transaction(
        get_revisions(snapshot, ended.key),
        {ended.key: encode_json(ended)},
        delete_prefixes=[build_contribution_range(ended.name).key],
    )


def plan_publication(snapshot: Snapshot, publication: StoredPublication) -> Transaction:
    name = publication.request.name
    puts = {
        keys.build_key(keys.STATISTICS_RESULTS, name): encode_json(publication.result),
        keys.build_key(keys.STATISTICS_FINGERPRINTS, name): encode_json(publication.fingerprints),
    }
    return _plan_end(snapshot, publication.request).merge(Transaction(puts=puts))


def request_statistics(name: str, request: StatisticsRequest) -> Action:
    """A name is never reused, so a delayed contribution cannot enter another request."""

    def plan_change(snapshot: Snapshot) -> Change | None:
        if existing := find_record(snapshot, get_request_key(name), StoredRequest):
            if existing.request == request and existing.state != "cancelled":
                return None
            raise RequestError(
                "conflict", f"statistics named {name!r} are {existing.state}; choose another name"
            )
        if snapshot.count(keys.STATISTICS_REQUESTS) >= MAX_REQUEST_COUNT:
            raise RequestError("conflict", f"the limit is {MAX_REQUEST_COUNT} statistics requests")
        stored = StoredRequest(name, request, time.time())
        details = {
            "name": name,
            "columns": request.columns,
            "min_member_count": request.min_member_count,
        }
        return Change(Transaction(puts={stored.key: encode_json(stored)}), details)

    ranges = (get_request_key(name), replace(REQUEST_RANGE, count_only=True))
    return Action("statistics.request", [name, request.model_dump()], ranges, plan_change)


def cancel_statistics(name: str) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        stored = get_request(snapshot, name)
        if stored.state == "published":
            raise RequestError("conflict", f"statistics {name!r} are published, which is final")
        if stored.state == "cancelled":
            return None
        return Change(_plan_end(snapshot, replace(stored, state="cancelled")), {"name": name})

    return Action("statistics.cancel", name, [get_request_key(name)], plan_change)


def list_published_requests(snapshot: Snapshot) -> list[StoredRequest]:
    return [stored for stored in list_requests(snapshot) if stored.state == "published"]


def publish_statistics(
    name: str, pooled: Snapshot, result: StatisticsResult, fingerprints: Fingerprints
) -> Action:
    """Publish what was computed from `pooled`, and delete the contributions.

    The plan raises InputsChangedError unless `pooled` is still current. Revocations and other
    publications are audited, so the audit log's comparison covers them.
    """

    def get_inputs(snapshot: Snapshot) -> tuple[object, object, Mapping[str, StoredContribution]]:
        revisions = get_revisions(snapshot, get_request_key(name))
        return revisions, list_published_requests(snapshot), get_contributions(snapshot, name)

    def plan_change(snapshot: Snapshot) -> Change:
        if get_inputs(snapshot) != get_inputs(pooled):
            raise InputsChangedError
        published = replace(
            get_request(snapshot, name),
            state="published",
            published_at=time.time(),
            member_count=result.member_count,
        )
        transaction = plan_publication(snapshot, StoredPublication(published, result, fingerprints))
        return Change(transaction, {"name": name, "member_count": result.member_count})

    ranges = (REQUEST_RANGE, build_contribution_range(name))
    return Action("statistics.publish", name, ranges, plan_change)
