"""The work of a report request must not grow with the number of requests or of revisions."""

import asyncio
import json
from dataclasses import replace
from types import SimpleNamespace

import pytest
from support.committed_rounds import create_round

from layerfair._support.serialization import encode_json
from layerfair.archive.index import ArchiveIndex
from layerfair.archive.lookup import RoundLookup
from layerfair.metadata import Transaction
from layerfair.metadata.sqlite import SqliteStore, create_database
from layerfair.rounds import keys, records, reports, visibility
from layerfair.server.api import report_cache
from layerfair.server.api.report_cache import ReportCache

MEMBER_COUNT, COMMITTED_COUNT, NUMBER = 60, 20, 5
ROUND = create_round([0.5 + index / 200 for index in range(MEMBER_COUNT)], COMMITTED_COUNT, NUMBER)


def get_key(evaluation):
    return keys.build_key(keys.EVALUATIONS, NUMBER, evaluation.member_id)


async def put_evaluations(store, evaluations):
    for evaluation in evaluations:
        await store.commit(Transaction(puts={get_key(evaluation): encode_json(evaluation)}))


def record_calls(monkeypatch, module, name):
    calls, function = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *values: calls.append(values) or function(*values))
    return calls


@pytest.fixture
async def context(tmp_path):
    async def read_schema(_):
        return SimpleNamespace(layers=[])

    create_database(path := tmp_path / "metadata.sqlite")
    store = SqliteStore(path)
    puts = {keys.build_key(keys.ROUNDS, NUMBER): ROUND.record, keys.COMMITTED: NUMBER}
    await store.commit(Transaction(puts={key: encode_json(v) for key, v in puts.items()}))
    await put_evaluations(store, ROUND.evaluations[:COMMITTED_COUNT])
    lookup = RoundLookup(store, ArchiveIndex(tmp_path))
    yield SimpleNamespace(metadata=store, lookup=lookup, read_schema=read_schema)
    await store.close()


async def request_report(cache, context, member_id=None):
    cached = await cache.get_report(context, NUMBER, None)
    return json.loads(await cached.build_body("json", member_id))


def convert_to_json(report):
    return json.loads(encode_json(report))


async def test_queued_requests_share_a_build_while_evaluations_arrive(context, monkeypatch):
    cache, requests = ReportCache(), []
    builds = record_calls(monkeypatch, report_cache, "build_report")
    async with cache.pace_build():
        for index in range(COMMITTED_COUNT, MEMBER_COUNT):
            await put_evaluations(context.metadata, [ROUND.evaluations[index]])
            cached = await cache.get_report(context, NUMBER, None)
            assert len(cached.committed.evaluations) == index + 1
            requests.append(asyncio.create_task(cached.build_body("json", None)))
    (body,) = set(await asyncio.gather(*requests))
    assert json.loads(body) == convert_to_json(reports.build_report(ROUND, {}))
    assert len(builds) == 1


async def test_concurrent_requests_share_one_metadata_read(context, monkeypatch):
    await (cache := ReportCache()).get_report(context, NUMBER, None)
    await put_evaluations(context.metadata, ROUND.evaluations[COMMITTED_COUNT:])
    reads = record_calls(monkeypatch, context.metadata, "read")
    results = await asyncio.gather(*(cache.get_report(context, NUMBER, None) for _ in range(9)))
    assert all(cached.committed == ROUND for cached in results)
    assert len(reads) == 1


async def test_next_revision_decodes_and_describes_only_the_new_member(context, monkeypatch):
    cache = ReportCache()
    descriptions = record_calls(monkeypatch, reports, "describe_member")
    decodings = record_calls(monkeypatch, records, "decode_json")
    await request_report(cache, context)
    await put_evaluations(context.metadata, [late := ROUND.evaluations[COMMITTED_COUNT]])
    del descriptions[:], decodings[:]
    body = await request_report(cache, context)
    assert [evaluation for evaluation, _ in descriptions] == [late]
    assert [kind for kind, _ in decodings if kind is not int] == [records.StoredEvaluation]
    assert body == convert_to_json(reports.build_report(ROUND, {}, 2))


async def test_next_anonymous_revision_merges_and_rounds_only_new_scores(context, monkeypatch):
    commitment = replace(ROUND.record.commitment, has_merged_scores=True)
    committed = replace(ROUND, record=replace(ROUND.record, commitment=commitment))
    puts = {keys.build_key(keys.ROUNDS, NUMBER): encode_json(committed.record)}
    await context.metadata.commit(Transaction(puts=puts))
    await request_report(cache := ReportCache(), context, "m0")
    await put_evaluations(context.metadata, [ROUND.evaluations[COMMITTED_COUNT]])
    member_ids = [evaluation.member_id for evaluation in ROUND.evaluations]
    report = reports.build_report(committed, {}, 2)
    views = [visibility.anonymize_report(report, member_id) for member_id in member_ids]
    roundings = record_calls(monkeypatch, visibility, "round_fraction")
    tables = record_calls(monkeypatch, reports, "build_score_table")
    bodies = [await request_report(cache, context, member_id) for member_id in member_ids]
    assert bodies == [*map(convert_to_json, views)]
    assert not tables
    assert len(roundings) <= 2 * (COMMITTED_COUNT + 2)


async def test_rewritten_and_deleted_values_are_read_again(context):
    store, (first, second, *others) = context.metadata, ROUND.evaluations[:COMMITTED_COUNT]
    await context.lookup.get_round(NUMBER)
    await put_evaluations(store, [rewritten := replace(first, accuracy=0.25)])
    assert (await context.lookup.get_round(NUMBER)).evaluations == (second, *others, rewritten)
    record = replace(ROUND.record, closed_at=1.5)
    puts = {keys.build_key(keys.ROUNDS, NUMBER): encode_json(record)}
    await store.commit(Transaction(puts=puts, deletes=[get_key(second)]))
    assert await context.lookup.get_round(NUMBER) == records.CommittedRound(
        record, (*others, rewritten)
    )
