"""Store members' contributions to statistics as objects, and pool them into one result."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.text import format_count
from layerfair.admin_actions.audit import Origin, apply_action
from layerfair.admin_actions.statistics import (
    InputsChangedError,
    list_published_requests,
    publish_statistics,
)
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot, Transaction
from layerfair.pooling.columns import StatisticsPool
from layerfair.pooling.differencing import (
    ROW_COUNT_COLUMN,
    can_isolate_members,
    compute_fingerprint,
    list_term_fingerprints,
)
from layerfair.protocol.statistics import (
    Contribution,
    RequestState,
    StatisticsResult,
    normalize_column_name,
)
from layerfair.rounds import keys
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import find_record, get_record, get_revisions
from layerfair.rounds.statistics import (
    REQUEST_RANGE,
    Fingerprints,
    StoredContribution,
    StoredRequest,
    build_contribution_range,
    get_contribution_key,
    get_contributions,
    get_request,
    get_request_key,
)
from layerfair.server.ingest import ensure_disk_space
from layerfair.server.node import Node
from layerfair.storage.catalog import declare_intent
from layerfair.storage.layout import create_reference
from layerfair.storage.reader import ObjectLostError, open_reader
from layerfair.storage.writer import create_memory_source, write_object

_READ_BATCH_SIZE = 32


async def _read_fingerprints(node: Node, name: str) -> Fingerprints:
    key = keys.build_key(keys.STATISTICS_FINGERPRINTS, name)
    return await asyncio.to_thread(get_record, await node.metadata.read(key), key, Fingerprints)


async def store_contribution(
    node: Node,
    name: str,
    member_id: str,
    credential_key: str,
    contribution: Contribution,
    number: int,
) -> None:
    """Return once `contribution` is durable as the member's only one, or is in the result.

    It replaces only that with the preceding `number`, so a delayed request undoes no replacement.
    """
    key = get_contribution_key(name, member_id)
    compared_keys = (key, credential_key, get_request_key(name))
    snapshot = await node.metadata.read(*compared_keys)
    confirm_member(snapshot, credential_key, member_id)
    stored, previous = get_request(snapshot, name), find_record(snapshot, key, StoredContribution)
    contribution.check_against(stored.request)
    fingerprint = compute_fingerprint(member_id, contribution.model_dump())
    if previous and previous.fingerprint == fingerprint and number <= previous.number:
        return
    if stored.state == "published":
        if fingerprint in (await _read_fingerprints(node, name)).contributions:
            return
        raise RequestError(
            "conflict", f"statistics {name!r} were published without this contribution"
        )
    if stored.state != "open":
        raise RequestError("conflict", f"statistics {name!r} are {stored.state}")
    if number != (expected_number := previous.number + 1 if previous else 1):
        raise RequestError(
            "conflict",
            f"this member has contributed other values to {name!r}; to replace them, use "
            f"--replace, replace=True or number={expected_number}"
            if previous
            else f"number is {number}; expected 1 for this member's first contribution",
        )
    content = encode_json(contribution)
    await ensure_disk_space(node, len(content))
    file = create_reference("statistics", len(content))
    puts = {key: encode_json(StoredContribution(number, fingerprint, file))}
    async with declare_intent(node.metadata, file) as intent:
        await write_object(node.network, file, create_memory_source(content), node.reserved_bytes)
        transaction = Transaction(get_revisions(snapshot, *compared_keys), puts)
        if not await intent.commit(node.metadata, transaction):
            raise UnavailableError("the request or the member's records changed during the upload")


async def _pool_contributions(
    node: Node,
    stored: StoredRequest,
    contributions: Mapping[str, StoredContribution],
    extreme_columns: Collection[str],
) -> tuple[StatisticsResult, Fingerprints]:
    pool, terms = StatisticsPool(stored.request), defaultdict(list)
    reader = await open_reader(node.network, [c.file.object_id for c in contributions.values()])

    async def read_contribution(member_id: str) -> tuple[str, bytes]:
        parts = reader.stream_object(contributions[member_id].file)
        try:
            return member_id, b"".join([part async for part in parts])
        except ObjectLostError as error:
            raise RequestError(
                "conflict",
                f"the contribution of {member_id!r} is lost; it must contribute again with "
                f"--replace ({error})",
            ) from None

    def add_contributions(contents: Iterable[tuple[str, bytes]]) -> None:
        for member_id, content in contents:
            pool.add_contribution(member_id, contribution := decode_json(Contribution, content))
            for column, fingerprint in list_term_fingerprints(member_id, contribution).items():
                terms[column].append(fingerprint)

    member_ids = list(contributions)
    for start in range(0, len(member_ids), _READ_BATCH_SIZE):
        batch = member_ids[start : start + _READ_BATCH_SIZE]
        contents = await gather_or_cancel(map(read_contribution, batch))
        await asyncio.to_thread(add_contributions, contents)
    result = await asyncio.to_thread(pool.compute_result, extreme_columns)
    withheld_columns = set(map(normalize_column_name, result.withheld_columns))
    return result, Fingerprints(
        sorted(contribution.fingerprint for contribution in contributions.values()),
        {name: sorted(items) for name, items in terms.items() if name not in withheld_columns},
    )


async def _check_differences(
    node: Node, snapshot: Snapshot, stored: StoredRequest, fingerprints: Fingerprints
) -> None:
    """Refuse a result that, combined with the earlier ones, isolates too few members."""
    published = list_published_requests(snapshot)
    # Joined, a column's fingerprints take a sixth of the memory.
    earlier_terms: dict[str, list[tuple[StoredRequest, str]]] = defaultdict(list)
    for earlier in published:
        terms = (await _read_fingerprints(node, earlier.name)).terms
        for column in terms.keys() & fingerprints.terms.keys():
            earlier_terms[column].append((earlier, " ".join(terms[column])))
    for column, items in sorted(earlier_terms.items(), reverse=True):
        results = [fingerprints.terms[column], *(joined.split() for _, joined in items)]
        requests = [earlier for earlier, _ in items]
        min_count = min(item.request.min_member_count for item in (stored, *requests))
        if await asyncio.to_thread(can_isolate_members, results, min_count):
            subject = "the row count" if column == ROW_COUNT_COLUMN else f"column {column!r}"
            raise RequestError(
                "conflict",
                f"in {subject}, the difference between this result and "
                f"{', '.join(repr(item.name) for item in requests):.400} would disclose the values "
                f"of fewer than {min_count} members. Publish once the contributors and their "
                f"tables are the same as before, or at least {min_count} of them differ",
            )


async def _change_state(
    node: Node, snapshot: Snapshot, stored: StoredRequest, state: RequestState
) -> bool:
    puts = {stored.key: encode_json(replace(stored, state=state))}
    return bool(await node.metadata.commit(Transaction(get_revisions(snapshot, stored.key), puts)))


async def publish_result(
    node: Node, name: str, origin: Origin, extreme_columns: Collection[str]
) -> None:
    """Close the request and publish its result, unless it has one. A refusal opens it again."""
    while True:
        snapshot = await node.metadata.read(REQUEST_RANGE, build_contribution_range(name))
        stored, contributions = get_request(snapshot, name), get_contributions(snapshot, name)
        if stored.state == "published":
            return None
        if stored.state == "cancelled":
            raise RequestError("conflict", f"statistics {name!r} are cancelled")
        try:
            if len(contributions) < (min_count := stored.request.min_member_count):
                raise RequestError(
                    "conflict",
                    f"statistics {name!r} have the contributions of "
                    f"{format_count(len(contributions), 'member')}, and need {min_count}",
                )
            if stored.state == "open":
                await _change_state(node, snapshot, stored, "closed")
                continue
            result, fingerprints = await _pool_contributions(
                node, stored, contributions, extreme_columns
            )
            await _check_differences(node, snapshot, stored, fingerprints)
        except RequestError:
            if stored.state == "open" or await _change_state(node, snapshot, stored, "open"):
                raise
            continue
        with suppress(InputsChangedError):
            action = publish_statistics(name, snapshot, result, fingerprints)
            return await apply_action(node.metadata, action, origin)
