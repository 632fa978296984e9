"""Unfenced coordinators and members act on old snapshots, and transactions arrive late or twice."""

import random
from collections import Counter
from contextlib import suppress
from copy import copy

import pytest

from layerfair._support.serialization import encode_json
from layerfair.archive.lookup import RoundLookup
from layerfair.config import RoundSettings
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.metadata.etcd import is_small_read
from layerfair.metadata.store import normalize_ranges
from layerfair.protocol.evaluation import Evaluation
from layerfair.rounds import keys, transitions
from layerfair.rounds.evaluations import BoundEvaluation, plan_evaluation
from layerfair.rounds.last_known import EarlierScores
from layerfair.rounds.members import list_member_records
from layerfair.rounds.records import (
    Member,
    OpenRound,
    Publication,
    Published,
    RoundRecord,
    Update,
    UpdateInput,
    get_record,
    list_records,
)
from layerfair.rounds.reports import build_report
from layerfair.rounds.schedule import decide_action
from layerfair.rounds.state import RoundStateReader
from layerfair.server.admission import Submission, plan_admission
from layerfair.storage.layout import ObjectReference, StoredModel

MEMBER_IDS = ("a", "b", "c/d")
SETTINGS = RoundSettings(max_staleness=2)
REFERENCE = ObjectReference("update-1", 1)
STEP_COUNT = 1500


async def initialize_deployment(store):
    published = Published(0, StoredModel(REFERENCE, "initial"), 0)
    puts = transitions.list_version_records(published) | {
        keys.PUBLISHED: encode_json(published),
        keys.COMMITTED: b"0",
        keys.CONFIGURED_SETTINGS: encode_json(SETTINGS),
        keys.OPEN_ROUND: encode_json(OpenRound(1, 0)),
    }
    for member_id in MEMBER_IDS:
        puts |= list_member_records(Member(member_id, member_id, 0))
    await store.commit(Transaction(puts=puts))


async def act_as_member(store, generator):
    """Like every actor, yields None between reads and then its transaction."""
    member_id = generator.choice(MEMBER_IDS)
    published = get_record(await store.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    evaluation = Evaluation(1, generator.random(), 10)
    bound = BoundEvaluation(member_id, published.version, published.model.digest, evaluation)
    yield None
    if generator.random() < 0.4:
        yield plan_evaluation(await store.read(*bound.list_keys()), bound)
        return
    # Few IDs, so that attempts at the same one overlap.
    update_id = f"u{published.version // 2}-{generator.randrange(3)}"
    submission = Submission(update_id, bound, keys.build_key(keys.CREDENTIALS, member_id))
    snapshot = await store.read(*submission.list_keys(), keys.build_range(keys.ADMISSIONS))
    if snapshot.get(keys.build_key(keys.UPDATES, member_id, update_id)) is None:
        yield plan_admission(snapshot, submission, "content", REFERENCE)


async def act_as_coordinator(store, generator):
    state, state_snapshot = await RoundStateReader(store).read_state()
    yield None
    match decide_action(state, 1e9, 1e9).action:
        case "close":
            details = await store.read(*transitions.list_close_ranges(state))
            yield transitions.close_round(state, state_snapshot, details, generator.random())
        case "commit":
            details = await store.read(*transitions.list_commit_ranges(state))
            earlier, now = EarlierScores({}, {}), generator.random()
            yield transitions.commit_round(state, state_snapshot, details, now, earlier)
        case "publish":
            number, digest = state.published.version + 1, str(generator.random())
            round_key = keys.build_key(keys.ROUNDS, number)
            admissions = keys.build_range(keys.ADMISSIONS, number)
            snapshot = await store.read(round_key, admissions)
            updates = tuple(list_records(snapshot, admissions.key, Update))
            rejections = {u.member_id: "refused" for u in updates if generator.random() < 0.2}
            publication = Publication(digest, 0, updates, rejections, (), 1, (), None, None, {})
            published = Published(number, StoredModel(REFERENCE, digest), 0)
            record = get_record(snapshot, round_key, RoundRecord)
            yield transitions.publish_round(state_snapshot, record, publication, published)


async def read_facts(store):
    """Return everything that must never change once a client has seen it."""
    snapshot, lookup = await store.read(Range("", True)), RoundLookup(store, index=None)
    published = get_record(snapshot, keys.PUBLISHED, Published)
    committed_version = get_record(snapshot, keys.COMMITTED, int)
    assert published.version - committed_version in (0, 1)
    assert get_record(snapshot, keys.OPEN_ROUND, OpenRound).number - published.version in (1, 2)
    facts = {("digest", published.version): published.model.digest}
    for update in list_records(snapshot, keys.UPDATES, Update):
        facts["round", update.member_id, update.update_id] = update.round_number
        if update.round_number >= committed_version - 1:
            receipt = (await lookup.find_outcome(update.member_id, update.update_id)).receipt
            if receipt.state != "pending":
                facts["receipt", update.member_id, update.update_id] = receipt
    for number in range(max(1, committed_version - 1), committed_version + 1):
        facts["report", number] = build_report(await lookup.get_round(number), {}, revision=1)
    return facts


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.slow
async def test_facts_never_change_and_receipts_match_reports(store, seed):
    await initialize_deployment(store)
    generator, actors, in_flight, facts = random.Random(seed), [], [], {}
    outcome_counts = Counter()
    for _ in range(STEP_COUNT):
        while len(actors) < 6:
            actors.append(generator.choice([act_as_member, act_as_coordinator])(store, generator))
        if len(in_flight) < 3 or generator.random() < 0.6:
            actor, transaction = actors.pop(generator.randrange(len(actors))), None
            with suppress(RequestError, UnavailableError, StopAsyncIteration):
                transaction = await anext(actor)
                actors.append(actor)
            in_flight += [transaction] * generator.choice([1, 1, 2]) if transaction else []
            continue
        revision = await store.commit(in_flight.pop(generator.randrange(len(in_flight))))
        outcome_counts["refused" if revision is None else "applied"] += 1
        if revision is not None:
            for key, value in (await read_facts(store)).items():
                assert facts.setdefault(key, value) == value, key

    reports = [value for key, value in facts.items() if key[0] == "report"]
    assert len(reports) >= 3
    assert outcome_counts["refused"] > 50
    listed = [
        (update["member_id"], update["update_id"], report["round_number"])
        for report in reports
        for update in report["updates"]
    ]
    committed = [
        (*identity, round_number)
        for (kind, *identity), round_number in facts.items()
        if kind == "round"
        and round_number <= len(reports)
        and facts["receipt", *identity].state == "committed"
    ]
    assert sorted(listed) == sorted(committed)
    assert all(report["digest"] == facts["digest", report["version"]] for report in reports)


async def test_the_state_is_independent_of_the_previous_state_passed(store):
    await initialize_deployment(store)
    generator, readers = random.Random(0), {}
    for _ in range(60):
        async for transaction in generator.choice([act_as_member, act_as_coordinator])(
            store, generator
        ):
            if transaction:
                await store.commit(transaction)
        expected, _ = await (reader := RoundStateReader(store)).read_state()
        readers[expected.open_round.number, expected.published.version] = reader
        for previous in readers.values():
            assert (await copy(previous).read_state())[0] == expected
    assert expected.published.version >= 3


async def test_waiting_for_a_participant_reads_no_list_of_evaluations(store, monkeypatch):
    await initialize_deployment(store)
    updates = (UpdateInput("a", "update", 0, 1.0, 10),)
    publication = Publication("digest", 0, updates, {}, (), 1, (), None, None, {})
    record = RoundRecord(1, 0, 0, "projected", {}, None, (), publication)
    published = Published(1, StoredModel(REFERENCE, "digest"), 0, participant_count=1)
    puts = {keys.PUBLISHED: published, keys.build_key(keys.ROUNDS, 1): record}
    puts |= {keys.OPEN_ROUND: OpenRound(2, 0), keys.build_key(keys.EVALUATIONS, 1, "b"): 0}
    await store.commit(Transaction(puts={key: encode_json(value) for key, value in puts.items()}))
    reader, reads, read = RoundStateReader(store), [], store.read
    assert not (await reader.read_state())[0].have_participants_evaluated
    monkeypatch.setattr(store, "read", lambda *ranges: reads.append(ranges) or read(*ranges))
    assert not (await reader.read_state())[0].have_participants_evaluated
    assert all(is_small_read(normalize_ranges(ranges)) for ranges in reads)
    await store.commit(Transaction(puts={keys.build_key(keys.EVALUATIONS, 1, "a"): b"0"}))
    assert (await reader.read_state())[0].have_participants_evaluated
