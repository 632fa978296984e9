"""Of two transactions that were planned from one state of the releases, at most one applies."""

import pytest

from layerfair import Evaluation
from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation.paired_comparison import MemberFall
from layerfair.aggregation.releases import ReleaseState
from layerfair.errors import RequestError
from layerfair.metadata import Transaction
from layerfair.metadata.grouping import group_transactions
from layerfair.protocol.lineage import Lineage, LineageEntry
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation
from layerfair.rounds.members import list_member_records
from layerfair.rounds.records import Member, OpenRound, Published, RetainedVersion
from layerfair.rounds.releases import transitions
from layerfair.rounds.releases.evaluations import record_pair
from layerfair.rounds.releases.records import Releases
from layerfair.storage.layout import ObjectReference, StoredModel

MODEL = StoredModel(ObjectReference("model-1", 1), "digest")
VERSION = RetainedVersion(5, MODEL, 0)


@pytest.fixture(autouse=True)
async def _deployment(store):
    puts = list_member_records(Member("a", "a", 0)) | list_member_records(Member("b", "b", 0))
    puts[keys.PUBLISHED] = encode_json(Published(9, MODEL, 0))
    await store.commit(Transaction(puts=puts))


async def plan_change(store, name):
    snapshot = await store.read(*transitions.CHANGE_RANGES)
    change = transitions.ReleaseChange(snapshot, 0, {})
    if name == "open":
        arguments = {"version": 9, "published_version": 9, "now": 0}
        return transitions.open_candidate(
            snapshot, MODEL, None, None, Releases().schedule, **arguments
        )
    if name == "close":
        change.close_candidate("lost", "")
    elif name == "release":
        change.add_release(VERSION, (), "administrator", "")
    else:
        transitions.discard_later_versions(change, VERSION, (), is_automatic=True)
    return change.build_transaction()


async def send_evaluation(store, member_id):
    bound = BoundEvaluation(member_id, 1, MODEL.digest, Evaluation(0.5, 0.8, 10))
    await record_pair(store, 1, bound, None, keys.build_key(keys.CREDENTIALS, member_id))


@pytest.mark.parametrize("first", ["open", "release", "rollback"])
@pytest.mark.parametrize("second", ["open", "release", "rollback"])
async def test_second_of_two_concurrent_changes_fails(store, first, second):
    delayed = await plan_change(store, second)
    assert await store.commit(await plan_change(store, first))
    assert not await store.commit(delayed)


@pytest.mark.parametrize("name", ["close", "release", "rollback"])
async def test_change_does_not_undo_an_erasure_in_the_decision_state(store, name):
    await store.commit(await plan_change(store, "open"))
    delayed = await plan_change(store, name)
    await store.commit(Transaction(puts={keys.DECISION_STATE: b"{}"}))
    assert not await store.commit(delayed)


async def test_decision_omits_no_acknowledged_evaluation(store):
    await store.commit(await plan_change(store, "open"))
    delayed = await plan_change(store, "close")
    await send_evaluation(store, "a")
    assert not await store.commit(delayed)
    assert await store.commit(await plan_change(store, "close"))
    with pytest.raises(RequestError, match="has been closed"):
        await send_evaluation(store, "b")


async def test_evaluations_of_a_candidate_share_raft_entries(store, monkeypatch):
    async def record_transaction(transaction):
        transactions.append(transaction)
        return 1

    member_ids, transactions = [f"member-{index:03}" for index in range(200)], []
    for member_id in member_ids:
        await store.commit(Transaction(puts=list_member_records(Member(member_id, member_id, 0))))
    await store.commit(await plan_change(store, "open"))
    monkeypatch.setattr(store, "commit", record_transaction)
    for member_id in member_ids:
        await send_evaluation(store, member_id)
    assert len(transactions) == len(member_ids)
    assert len(group_transactions(transactions)) <= len(member_ids) / 8


async def test_restore_keeps_the_falls_on_lost_candidates(store):
    assert await store.commit(await plan_change(store, "release"))
    state = ReleaseState(refused_falls={"a": MemberFall("auc", 0.9, -6)})
    await store.commit(Transaction(puts={keys.DECISION_STATE: encode_json(state)}))
    backup = await store.read(keys.build_range(""))
    restore = transitions.renumber_releases(backup, transitions.SKIPPED_VERSION_COUNT, 0, {})
    assert decode_json(ReleaseState, restore.puts[keys.DECISION_STATE]) == state


@pytest.mark.parametrize(
    ("lineage_entries", "version", "expected_listed_ids", "expected_refused_ids"),
    [
        ((), 7, (), ("a",)),
        ((), 9, ("a",), ()),
        ([(10, 7, "restore")], 7, (), ("a",)),
        ([(10, 5, "restore")], 10, (), ()),
        ([(10, None, "replacement")], 10, (), ()),
    ],
)
async def test_administrators_release_lists_or_keeps_a_fall_unless_its_training_is_discarded(
    store, lineage_entries, version, expected_listed_ids, expected_refused_ids
):
    for name in ("release", "open", "close"):
        assert await store.commit(await plan_change(store, name))
    state = ReleaseState(refused_falls={"a": MemberFall("auc", 0.9, -6)})
    lineage = Lineage(tuple(LineageEntry(*entry) for entry in lineage_entries))
    records = {keys.DECISION_STATE: state, keys.PUBLISHED: Published(10, MODEL, 0, lineage=lineage)}
    await store.commit(Transaction(puts={k: encode_json(item) for k, item in records.items()}))
    change = transitions.ReleaseChange(await store.read(*transitions.CHANGE_RANGES), 0, {})
    change.add_release(RetainedVersion(version, MODEL, 0), (), "administrator", "")
    assert tuple(change.decision_state.falls) == expected_listed_ids
    assert tuple(change.decision_state.refused_falls) == expected_refused_ids


async def test_no_release_gets_a_number_that_a_restore_would_reuse(store):
    await store.commit(Transaction(puts={keys.OPEN_ROUND: encode_json(OpenRound(10, 0))}))
    backup = await store.read(keys.build_range(""))
    restore = transitions.renumber_releases(backup, transitions.SKIPPED_VERSION_COUNT, 0, {})
    first_number = decode_json(Releases, restore.puts[keys.RELEASES]).next_release_number
    releases = Releases(next_release_number=first_number - 2)
    await store.commit(Transaction(puts={keys.RELEASES: encode_json(releases)}))
    assert await store.commit(await plan_change(store, "release"))
    with pytest.raises(RequestError, match=f"could reuse release number {first_number - 1}"):
        await plan_change(store, "release")
    await store.commit(Transaction(puts={keys.PUBLISHED: encode_json(Published(10, MODEL, 0))}))
    assert await store.commit(await plan_change(store, "release"))
