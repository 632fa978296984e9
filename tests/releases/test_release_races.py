"""Administrative actions on releases, while evaluations and publications interleave with them."""

from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace

import pytest

from layerfair import Evaluation
from layerfair._support.serialization import encode_json
from layerfair.admin_actions.attachments import change_attachment, list_revisions
from layerfair.admin_actions.audit import Origin, apply_action
from layerfair.admin_actions.releases import release_version
from layerfair.admin_actions.round_control import request_rollback
from layerfair.aggregation.paired_comparison import MemberFall
from layerfair.aggregation.releases import ReleaseState
from layerfair.errors import RequestError
from layerfair.metadata import Transaction
from layerfair.protocol.lineage import Lineage, LineageEntry
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation
from layerfair.rounds.members import list_member_records
from layerfair.rounds.records import (
    LastKnownScores,
    Member,
    OpenRound,
    Published,
    RetainedVersion,
    get_record,
)
from layerfair.rounds.releases import transitions
from layerfair.rounds.releases.evaluations import record_pair
from layerfair.rounds.releases.records import CandidateResults, ReleaseResults, Releases
from layerfair.server.api import admin
from layerfair.storage.layout import ObjectReference, StoredModel

MODEL = StoredModel(ObjectReference("model-1", 1), "digest")
PUBLISHED = Published(9, MODEL, 0)
MEMBER_IDS = [f"member-{index}" for index in range(20)]
ORIGIN = Origin("request", None)


@pytest.fixture
async def context(store, monkeypatch):
    async def read_candidate_scores(*_):
        return {9: {}}

    puts = {
        keys.PUBLISHED: encode_json(PUBLISHED),
        keys.COMMITTED: encode_json(9),
        keys.OPEN_ROUND: encode_json(OpenRound(10, 0)),
        keys.build_key(keys.VERSIONS, 5): encode_json(RetainedVersion(5, MODEL, 0)),
    }
    for member_id in MEMBER_IDS:
        puts |= list_member_records(Member(member_id, member_id, 0))
    await store.commit(Transaction(puts=puts))
    monkeypatch.setattr(admin, "read_candidate_scores", read_candidate_scores)
    return SimpleNamespace(metadata=store, lookup=None, node=SimpleNamespace(network=None))


async def read_record(store, key, record_type):
    return get_record(await store.read(key), key, record_type)


async def test_evaluations_before_every_commit_do_not_starve_a_rollback(store, context):
    snapshot, acknowledged_ids = await store.read(keys.RELEASES), []
    arguments = {"version": 9, "published_version": 9, "now": 0}
    await store.commit(
        transitions.open_candidate(snapshot, MODEL, None, None, Releases().schedule, **arguments)
    )

    async def commit_after_evaluation(transaction):
        member_id = MEMBER_IDS[len(acknowledged_ids)]
        bound = BoundEvaluation(member_id, 1, MODEL.digest, Evaluation(0.5, 0.8, 10))
        with suppress(RequestError):
            await record_pair(store, 1, bound, None, keys.build_key(keys.CREDENTIALS, member_id))
            acknowledged_ids.append(member_id)
        return await store.commit(transaction)

    async def create_action(last_known):
        return request_rollback(5, last_known)

    context.metadata = SimpleNamespace(read=store.read, commit=commit_after_evaluation)
    await admin.apply_release_action(context, create_action, ORIGIN)
    assert await read_record(store, keys.ROLLBACK, int) == 5
    results = await read_record(store, keys.build_key(keys.CANDIDATE_RESULTS, 1), CandidateResults)
    assert [pair.candidate.member_id for pair in results.pairs] == acknowledged_ids
    assert len(acknowledged_ids) == 2


async def test_version_that_is_published_after_its_scores_were_read_keeps_them(store, context):
    last_known = {MEMBER_IDS[0]: LastKnownScores(1, 0.5, 100)}
    scores = iter([await admin._read_scores(context, 6), ((), last_known)])
    puts = {keys.build_key(keys.VERSIONS, 6): encode_json(RetainedVersion(6, MODEL, 0))}
    await store.commit(Transaction(puts=puts))

    async def create_action(candidate_scores):
        return release_version(6, next(scores), candidate_scores)

    await admin.apply_release_action(context, create_action, ORIGIN)
    results = await read_record(store, keys.build_key(keys.RELEASE_RESULTS, 1), ReleaseResults)
    assert results.last_known[MEMBER_IDS[0]].accuracy == 0.5


@pytest.mark.usefixtures("context")
@pytest.mark.parametrize(("backup_version", "first_version"), [(0, 500), (1, 501)])
async def test_untrained_version_gets_an_attachment_after_a_restore(
    store, backup_version, first_version
):
    lineage = Lineage((LineageEntry(500, backup_version, "backup"),))
    published = replace(PUBLISHED, version=500, lineage=lineage)
    await store.commit(Transaction(puts={keys.PUBLISHED: encode_json(published)}))
    await apply_action(store, change_attachment("preprocessing.json", b"{}"), ORIGIN)
    (revision,) = list_revisions(await store.read(keys.ATTACHMENTS))
    assert revision["first_version"] == first_version


@pytest.mark.usefixtures("context")
async def test_republished_weights_are_not_released_with_later_attachments(store):
    await apply_action(store, change_attachment("preprocessing.json", b"{}"), ORIGIN)
    published = replace(PUBLISHED, version=12, lineage=Lineage((LineageEntry(11, 5, "restore"),)))
    puts = {keys.PUBLISHED: encode_json(published)}
    for version in (11, 12):
        key = keys.build_key(keys.VERSIONS, version)
        puts[key] = encode_json(RetainedVersion(version, MODEL, 0))
    await store.commit(Transaction(puts=puts))

    async def request_release(version):
        await apply_action(
            store, release_version(version, ((), {}), {}), Origin(f"{version}", None)
        )

    with pytest.raises(RequestError, match="has the weights of version 5"):
        await request_release(11)
    for version in (5, 12):
        await request_release(version)


@pytest.mark.usefixtures("context")
@pytest.mark.parametrize(("earlier_version", "is_listed"), [(4, True), (5, False)])
async def test_only_a_version_from_before_a_fall_ends_it(store, earlier_version, is_listed):
    state = ReleaseState(falls={MEMBER_IDS[0]: MemberFall("auc", 0.9, -5, earlier_version)})
    await store.commit(Transaction(puts={keys.DECISION_STATE: encode_json(state)}))
    await apply_action(store, release_version(5, ((), {}), {}), ORIGIN)
    results = await read_record(store, keys.build_key(keys.RELEASE_RESULTS, 1), ReleaseResults)
    assert bool(results.harmed_member_ids) == is_listed
