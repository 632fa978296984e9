"""The work of a report request must not grow with the number of requests or of revisions."""

import asyncio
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


async def test_queued_requests_share_a_build_while_evaluations_arrive(context, monkeypatch):
    cache, requests = ReportCache(), []
    builds = record_calls(monkeypatch, report_cache, "build_report")
    counts, count_evaluations = asyncio.Queue(), context.lookup.count_evaluations

    async def count_and_report(number):
        counts.put_nowait(count := await count_evaluations(number))
        return count

    context.lookup.count_evaluations = count_and_report
    async with cache.pace_build():
        for index in range(COMMITTED_COUNT, MEMBER_COUNT):
            await put_evaluations(context.metadata, [ROUND.evaluations[index]])
            requests.append(asyncio.create_task(cache.get_report(context, NUMBER, None)))
            assert await counts.get() == index + 1
    expected = reports.build_report(ROUND, {})
    assert all(cached.report == expected for cached in await asyncio.gather(*requests))
    assert len(builds) == 1


async def test_next_revision_decodes_and_describes_only_the_new_member(context, monkeypatch):
    cache = ReportCache()
    descriptions = record_calls(monkeypatch, reports, "describe_member")
    decodings = record_calls(monkeypatch, records, "decode_json")
    await cache.get_report(context, NUMBER, None)
    await put_evaluations(context.metadata, [late := ROUND.evaluations[COMMITTED_COUNT]])
    del descriptions[:], decodings[:]
    report = (await cache.get_report(context, NUMBER, None)).report
    assert [evaluation for evaluation, _ in descriptions] == [late]
    assert [kind for kind, _ in decodings if kind is not int] == [records.StoredEvaluation]
    assert report == reports.build_report(ROUND, {}, 2)


async def test_anonymous_readers_share_the_rounded_scores(context, monkeypatch):
    cached = await ReportCache().get_report(context, NUMBER, None)
    member_ids = [evaluation.member_id for evaluation in ROUND.evaluations]
    views = [visibility.anonymize_report(cached.report, member_id) for member_id in member_ids]
    roundings = record_calls(monkeypatch, visibility, "round_fraction")
    assert [cached.get_body("json", key) for key in member_ids] == [*map(encode_json, views)]
    assert len(roundings) <= 3 * COMMITTED_COUNT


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
