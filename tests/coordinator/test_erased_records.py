"""An erasure changes nothing in a final report or receipt except the member's ID."""

import json
import random
import zlib
from dataclasses import replace
from types import SimpleNamespace

import pytest
from support.committed_rounds import create_round

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import AggregatorState
from layerfair.aggregation.records import BufferState
from layerfair.archive.frames import ArchivedRound, decode_content, encode_frame, split_frames
from layerfair.archive.index import ArchiveIndex
from layerfair.backup.manifest import build_snapshot
from layerfair.config import RoundSettings
from layerfair.coordinator import erasure
from layerfair.coordinator.closed_round import _drop_unlisted_members
from layerfair.coordinator.erased_records import (
    MEMBER_KEY_PREFIXES,
    find_named_members,
    plan_rewrite,
    rewrite_segment,
)
from layerfair.metadata import Transaction
from layerfair.protocol.receipts import Receipt
from layerfair.rounds import keys
from layerfair.rounds.erasures import Erasure
from layerfair.rounds.pseudonyms import replace_member_ids
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import (
    Checkpoint,
    CommittedRound,
    OpenRound,
    Published,
    RoundRecord,
    Update,
    get_record,
    list_evaluations,
)
from layerfair.rounds.releases.records import (
    Candidate,
    CandidateResults,
    EvaluationPair,
    Release,
    ReleaseResults,
)
from layerfair.rounds.releases.reports import CandidateReporter, Reader, ReleaseReporter
from layerfair.rounds.reports import summarize_round
from layerfair.storage.layout import ObjectReference, StoredModel
from layerfair.storage.reader import ObjectLostError

MODEL = StoredModel(ObjectReference("model-1", 1), "digest")
ERASURES = [{"m1": "z-first"}, {"m7": "a-second"}, {"m0": "z-third", "m8": "a-fourth"}]


def create_tied_round(seed):
    generator = random.Random(seed)
    committed = create_round([generator.random() for _ in range(9)], 9)
    evaluations = [replace(entry, sample_count=1000) for entry in committed.evaluations]
    generator.shuffle(evaluations)
    return replace(committed, evaluations=tuple(evaluations))


@pytest.mark.parametrize("seed", range(3))
def test_archived_report_keeps_its_largest_members(seed):
    segment = encode_frame(ArchivedRound(committed := create_tied_round(seed), ()))
    for pseudonyms in ERASURES:
        segment = rewrite_segment(keys.ARCHIVE, segment, pseudonyms)
        assert rewrite_segment(keys.ARCHIVE, segment, pseudonyms) is None
        (frame,) = split_frames(segment, 0).values()
        assert not any(json.dumps(key).encode() in zlib.decompress(frame) for key in pseudonyms)
        assert summarize_round(decode_content(frame).committed) == summarize_round(committed)


async def test_report_of_a_retired_model_keeps_its_largest_members(store):
    committed, round_key = create_tied_round(0), keys.build_key(keys.ROUNDS, 5)
    await store.commit(Transaction(puts={round_key: encode_json(committed.record)}))
    for entry in committed.evaluations:
        key = keys.build_key(keys.EVALUATIONS, 5, entry.member_id)
        await store.commit(Transaction(puts={key: encode_json(entry)}))
    ranges = [keys.build_range(keys.ROUNDS), keys.build_range(keys.EVALUATIONS)]
    for pseudonyms in ERASURES:
        for prefix in (keys.ROUNDS, keys.EVALUATIONS):
            for transaction in plan_rewrite(await store.read(*ranges), prefix, pseudonyms):
                assert await store.commit(transaction)
                snapshot = await store.read(*ranges)
                record = get_record(snapshot, round_key, RoundRecord)
                rewritten = CommittedRound(record, list_evaluations(snapshot, 5))
                assert summarize_round(rewritten) == summarize_round(committed)
        assert set(pseudonyms.values()) < {entry.member_id for entry in rewritten.evaluations}


@pytest.mark.parametrize("prefix", [keys.RELEASE_RESULTS, keys.CANDIDATE_RESULTS])
def test_release_and_candidate_keep_their_largest_members(prefix):
    evaluations, release = (
        create_tied_round(0).evaluations,
        Release(1, MODEL, 1, 0, "comparison", ""),
    )
    results, reporter = ReleaseResults(release, evaluations, (), {}), ReleaseReporter
    if prefix == keys.CANDIDATE_RESULTS:
        pairs = tuple(EvaluationPair(entry, entry) for entry in evaluations)
        results = CandidateResults(Candidate(1, MODEL, 1, 0, 1, release), pairs, (), {})
        reporter = CandidateReporter
    values = {(key := keys.build_key(prefix, 1)): encode_json(results)}
    for pseudonyms in ERASURES:
        (transaction,) = plan_rewrite(build_snapshot(values), prefix, pseudonyms)
        rewritten = decode_json(type(results), (values := transaction.puts)[key])
        assert reporter(rewritten).summarize(Reader()) == reporter(results).summarize(Reader())


@pytest.mark.parametrize("update_id", ["17", "member '17'"])
def test_update_id_in_another_members_receipt_stays(update_id):
    reason = f"superseded by update {update_id!r} in the same round"
    outcome = UpdateOutcome("15", "digest", Receipt("16", "rejected", 1, reason))
    assert replace_member_ids(outcome, {"17": "erased"}) == outcome


def test_round_drops_the_state_of_members_that_are_no_longer_listed():
    state = AggregatorState(buffers={"norm": BufferState((("erased", 1.0), ("listed", 2.0)))})
    snapshot = build_snapshot({keys.build_key(keys.MEMBERS, "listed"): b"{}"})
    buffers = _drop_unlisted_members(Checkpoint(state), snapshot).state.buffers
    assert buffers["norm"].member_norms == (("listed", 2.0),)


async def test_eraser_tells_a_replaced_checkpoint_from_a_lost_one(monkeypatch):
    object_ids = ["replaced", "current", "lost", "lost"]

    async def read_model(name, *ranges):
        published = Published(1, MODEL, 0, checkpoint=ObjectReference(object_ids.pop(0), 1))
        return build_snapshot({keys.PUBLISHED: encode_json(published)})

    async def read_checkpoint(network, published):
        if published.checkpoint.object_id != "current":
            raise ObjectLostError(published.checkpoint.object_id)
        return Checkpoint()

    eraser = erasure.Eraser(SimpleNamespace(network=None))
    monkeypatch.setattr(eraser, "_read_model", read_model)
    monkeypatch.setattr(erasure, "read_checkpoint", read_checkpoint)
    assert await eraser._read_latest_checkpoint("default") == Checkpoint()
    with pytest.raises(ObjectLostError, match="object lost "):
        await eraser._read_latest_checkpoint("default")


def test_cache_key_of_the_index_changes_with_an_erasure_although_its_inode_does_not(tmp_path):
    (index := ArchiveIndex(tmp_path)).create_tables()
    generation = index.get_generation()
    with index._open_transaction("IMMEDIATE") as connection:
        connection.execute("PRAGMA application_id = 2")
    assert index.get_generation() != generation


def test_escaped_spelling_of_an_id_is_rewritten():
    entry = replace(create_tied_round(0).evaluations[0], member_id="Cr\u00e9dit Nord")
    key = keys.build_key(keys.EVALUATIONS, 5, entry.member_id)
    snapshot = build_snapshot({key: json.dumps(json.loads(encode_json(entry))).encode()})
    (transaction,) = plan_rewrite(snapshot, keys.EVALUATIONS, {entry.member_id: "erased"})
    assert list(transaction.puts) == [keys.build_key(keys.EVALUATIONS, 5, "erased")]


@pytest.mark.parametrize("other_count", [0, 5000])
def test_one_search_finds_every_member_that_the_rounds_name(other_count):
    record = create_round([0.5, 0.6], 1).record  # It names m0, m1 and absent.
    snapshot = build_snapshot(
        {
            keys.build_key(keys.ROUNDS, 5): encode_json(record),
            keys.build_key(keys.REJECTIONS, 5): encode_json({"rejected": "member 'quoted' left"}),
            keys.build_key(keys.UPDATES, "a/b", "unnamed"): b"",
            keys.build_key(keys.ADMISSIONS, 6, "admitted"): b"",
            keys.build_key(keys.EVALUATIONS, 5, "evaluating"): b"",
            keys.build_key(keys.EVALUATIONS, 0, "initial"): b"",
        }
    )
    expected_ids = {"m1", "absent", "rejected", "quoted", "a/b", "admitted", "evaluating"}
    other_ids = {"initial", "unnamed", "auc", *map(str, range(other_count))}
    assert find_named_members(snapshot, expected_ids | other_ids) == expected_ids


async def test_keys_of_five_thousand_erased_members_are_deleted(store, monkeypatch):
    async def commit(transaction):
        return await store.commit(transaction) is not None

    pseudonyms = {f"member-{index}": f"erased-{index}" for index in range(5000)}
    for prefix in MEMBER_KEY_PREFIXES:
        puts = {keys.build_key(prefix, member_id): b"1" for member_id in (*pseudonyms, "stayer")}
        await store.commit(Transaction(puts=puts))
    eraser = erasure.Eraser(SimpleNamespace(commit=commit))
    monkeypatch.setattr(eraser, "_read_model", lambda name, *ranges: store.read(*ranges))
    assert await eraser._rewrite_model("default", True, pseudonyms)
    snapshot = await store.read(*map(keys.build_range, MEMBER_KEY_PREFIXES))
    remaining_ids = [keys.parse_last_part(entry.key) for entry in snapshot.list("")]
    assert remaining_ids == ["stayer"] * len(MEMBER_KEY_PREFIXES)


async def test_paused_round_with_more_updates_than_one_transaction_holds(store, monkeypatch):
    """Renaming 8,400 keys takes 16,800 operations, and a transaction has at most 16,384."""

    async def commit(transaction):
        return await store.commit(transaction) is not None

    async def read_checkpoint(name):
        return Checkpoint()

    erasures = [Erasure(f"erased-{index}", f"member-{index}", 0.0) for index in range(1050)]
    records = {item.key: item for item in erasures} | {
        keys.CONFIGURED_SETTINGS: RoundSettings(),
        keys.SETTINGS: {"paused": True},
        keys.OPEN_ROUND: OpenRound(2, 0.0),
        keys.PUBLISHED: Published(1, MODEL, 0),
        keys.COMMITTED: 1,
    }
    for item in erasures:
        for update_id in "abcdefgh":
            update = Update(item.member_id, update_id, 0, 1.0, 100, 1, "digest", MODEL.reference)
            records[keys.build_key(keys.UPDATES, item.member_id, update_id)] = update
    await commit(Transaction(puts={key: encode_json(value) for key, value in records.items()}))
    eraser = erasure.Eraser(SimpleNamespace(commit=commit, metadata=store))
    monkeypatch.setattr(eraser, "_read_model", lambda name, *ranges: store.read(*ranges))
    monkeypatch.setattr(eraser, "_read_latest_checkpoint", read_checkpoint)
    assert await eraser.advance_erasures() is None
    entries = (await store.read(keys.build_range(keys.UPDATES))).list(keys.UPDATES)
    assert len(entries) == 8400
    assert {entry.key.split("/")[1] for entry in entries} == {item.pseudonym for item in erasures}
