"""Outcomes and reports that later requests must not change."""

import json
import random
from dataclasses import replace

import pytest
from support.commands import run_command
from support.raw_api import RawApi, connect_members

from layerfair import Evaluation
from layerfair._support.serialization import encode_json
from layerfair.admin_actions.round_control import reject_round
from layerfair.backup.manifest import FORMAT_VERSION, Manifest, build_snapshot
from layerfair.backup.restoration import load_metadata
from layerfair.errors import RequestError
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation, record_evaluation
from layerfair.rounds.members import list_member_records
from layerfair.rounds.receipts import derive_outcome
from layerfair.rounds.records import (
    Member,
    OpenRound,
    Published,
    StoredEvaluation,
    Update,
    list_evaluations,
)
from layerfair.rounds.transitions import list_version_records
from layerfair.storage.layout import ObjectReference, StoredModel


def test_retry_of_an_addition_keeps_its_first_outcome(cluster):
    def copy_version(version):
        source = {"model_name": "default", "version": version, "includes_history": True}
        path = f"/v1/admin/models/copy-{version}?request_id=request-{version}"
        headers = {"Layerfair-Model-Options": json.dumps({"source": source})}
        return RawApi(cluster.admin_kit).request("PUT", path, b"", headers).status

    member = connect_members(cluster)[0]
    for _ in range(2):
        member.wait_for_report(member.complete_round().version)
        assert [copy_version(1), copy_version(2)] == [200, 404]


@pytest.mark.parametrize("is_revoked_first", [False, True])
def test_receipt_keeps_its_first_reason(is_revoked_first):
    update = Update("north", "id", 0, 0.5, 1, 1, "digest", ObjectReference("update-1", 1))
    update = replace(update, is_revoked=is_revoked_first)
    snapshot = build_snapshot(
        {
            keys.OPEN_ROUND: encode_json(OpenRound(2, 0)),
            keys.PUBLISHED: encode_json(Published(0, StoredModel(update.reference, "digest"), 0)),
            keys.build_key(keys.ADMISSIONS, 1, "north"): encode_json(update),
        }
    )
    (reasons,) = map(json.loads, reject_round(1).plan(snapshot).transaction.puts.values())
    receipt = derive_outcome(replace(update, is_revoked=True), 0, reasons).receipt
    assert receipt.reason == reasons["north"]
    assert ("was removed" in receipt.reason) == is_revoked_first


def test_late_evaluation_keeps_the_last_evaluated_version(cluster):
    member, other, _ = connect_members(cluster)
    models = [member.complete_round() for _ in range(3)]
    other.put_evaluation(models[2])
    member.wait_for_report(member.complete_round().version)
    run_command(cluster.admin_kit, "model", "rollback", 2)
    restored = member.fetch_model(4)
    assert other.put_evaluation(models[0]).status < 300
    member.put_evaluation(restored)
    report = RawApi(cluster.admin_kit).wait_for_report(5)
    assert report["members"][other.member_id]["last_evaluated_version"] == 3


async def test_evaluation_is_not_saved_after_a_revocation(store, monkeypatch):
    model, commit = StoredModel(ObjectReference("model-1", 1), "digest"), store.commit
    puts = list_member_records(Member("north", "hash", 0)) | list_version_records(
        published := Published(0, model, 0)
    )
    await commit(Transaction(puts=puts | {keys.PUBLISHED: encode_json(published)}))
    credential_key = keys.build_key(keys.CREDENTIALS, "hash")

    async def revoke_and_commit(transaction):
        await commit(Transaction(deletes=[credential_key]))
        return await commit(transaction)

    monkeypatch.setattr(store, "commit", revoke_and_commit)
    evaluation = BoundEvaluation("north", 0, "digest", Evaluation(0.5, 0.5, 10))
    with pytest.raises(RequestError, match="revoked"):
        await record_evaluation(store, evaluation, credential_key)
    assert not (await store.read(keys.build_range(keys.EVALUATIONS))).list(keys.EVALUATIONS)


async def test_evaluations_are_loaded_in_few_transactions_and_keep_their_order(store):
    def create_entry(member_id, revision):
        value = encode_json(StoredEvaluation(member_id, 1, 0.5, 0.5, 10)).decode()
        return keys.build_key(keys.EVALUATIONS, 1, member_id), value, revision

    member_ids = [f"Cr\u00e9dit/{index}" for index in random.Random(0).sample(range(3000), 3000)]
    entries = tuple(map(create_entry, member_ids, range(1, 3001)))
    await load_metadata(Manifest(FORMAT_VERSION, 0, 1, "", "", {}, (), entries), store)
    key, value, _ = create_entry("A late member", 0)
    assert await store.commit(Transaction(puts={key: value.encode()})) < 10
    loaded = list_evaluations(await store.read(keys.build_range(keys.EVALUATIONS)), 1)
    assert [entry.member_id for entry in loaded] == [*member_ids, "A late member"]
