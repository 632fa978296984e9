"""The routes through which members compare a challenger with its champion."""

from dataclasses import dataclass
from itertools import chain

from aiohttp import web

from layerfair._support.serialization import encode_json
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.models import COMPARISON_PATH
from layerfair.rounds import comparisons, keys
from layerfair.rounds.evaluations import BoundEvaluation
from layerfair.rounds.members import confirm_member
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.records import (
    Member,
    get_primary_metric,
    get_revisions,
    get_settings,
    list_records,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.server.api.access import CALLER, get_member_id
from layerfair.server.api.admin_documents import Comparison
from layerfair.server.api.model_documents import ComparisonTask
from layerfair.server.api.parsing import parse_evaluation, read_json_object
from layerfair.server.api.served_model import SERVED_MODELS, get_model_context

routes = web.RouteTableDef()


@dataclass(frozen=True)
class _Models:
    champion_name: str
    challenger: Snapshot
    champion: Snapshot

    @property
    def releases(self) -> comparisons.ReleasePair | None:
        challenger, champion = (get_releases(s).current for s in (self.challenger, self.champion))
        if challenger is None or champion is None:
            return None
        return comparisons.ReleasePair(challenger, champion, get_primary_metric(self.champion))


async def _read_models(request: web.Request, *ranges: Range | str) -> _Models:
    """Read `ranges` of both models. The caller must be eligible for both."""
    context, caller = get_model_context(request), request[CALLER]
    ranges = (*ranges, keys.RELEASES, *keys.SETTINGS_KEYS, caller.credential_key)
    challenger, store = await context.metadata.read(*ranges), context.metadata
    confirm_member(challenger, caller.credential_key, caller.member_id)
    state = store.last_seen_state if isinstance(store, ModelStore) else None
    if not (state and (name := state.record.champion_name)):
        raise RequestError("not_found", f"model {context.name!r} is not a challenger")
    champion = await (await request.app[SERVED_MODELS].read_model(name)).context.metadata.read(
        *ranges
    )
    if not champion.get(caller.credential_key):
        raise RequestError("forbidden", "this member is not eligible for the champion")
    return _Models(name, challenger, champion)


@routes.get(COMPARISON_PATH)
async def get_task(request: web.Request) -> web.Response:
    member_id = get_member_id(request)
    models = await _read_models(request, comparisons.get_comparison_key(member_id))
    releases = models.releases
    task = ComparisonTask(
        champion_name=models.champion_name,
        primary_metric=get_primary_metric(models.champion),
        is_due=bool(
            releases and not comparisons.has_compared(models.challenger, member_id, releases)
        ),
    )
    return web.json_response(task.model_dump())


@routes.put(COMPARISON_PATH)
async def put_evaluations(request: web.Request) -> web.Response:
    """A member's first evaluations of a pair of releases stand."""
    member_id, document = get_member_id(request), await read_json_object(request)
    if document.keys() != {"challenger", "champion"}:
        raise InvalidUpdateError("the body must have exactly the fields challenger and champion")

    def parse_field(name: str) -> BoundEvaluation:
        if not isinstance(value := document[name], dict):
            raise InvalidUpdateError(f"{name} must be an evaluation, received {value!r:.80}")
        return parse_evaluation(member_id, 0, value)

    evaluations = parse_field("challenger"), parse_field("champion")
    key = comparisons.get_comparison_key(member_id)
    while True:
        # A change of the eligible members rewrites the open round.
        models = await _read_models(request, key, keys.OPEN_ROUND)
        releases, snapshot = models.releases, models.challenger
        writes = comparisons.plan_comparison(snapshot, releases, *evaluations)
        revisions = get_revisions(snapshot, key, keys.OPEN_ROUND, request[CALLER].credential_key)
        if (
            releases and comparisons.has_compared(snapshot, member_id, releases)
        ) or await get_model_context(request).metadata.commit(writes.merge(Transaction(revisions))):
            return web.Response(status=204, headers={SAVED_HEADER: "true"})


@routes.get("/v1/admin/comparison")
async def get_comparison(request: web.Request) -> web.Response:
    prefixes = (keys.COMPARISONS, keys.MEMBERS, keys.STAND_IN_TARGETS)
    models = await _read_models(request, keys.PUBLISHED, *map(keys.build_range, prefixes))
    challenger_ids, champion_ids = (
        {m.member_id for m in list_records(snapshot, keys.MEMBERS, Member) if m.revoked_at is None}
        for snapshot in (models.challenger, models.champion)
    )
    member_ids, releases = challenger_ids & champion_ids, models.releases
    stored = list_records(models.challenger, keys.COMPARISONS, comparisons.StoredComparison)
    stored = [item for item in stored if item.challenger.member_id in member_ids]
    current = [item for item in stored if releases and item.is_current(releases)]
    challenger, champion = (get_releases(s).current for s in (models.challenger, models.champion))
    metric = get_primary_metric(models.champion)
    compared_ids = {item.challenger.member_id for item in current if item.challenger.sample_count}
    outdated = [item for item in stored if not (releases and item.is_current(releases))]
    harmed_ids = (comparisons.list_harmed_ids(items, metric) for items in (current, outdated))
    if (result := comparisons.summarize_comparisons(current, metric)) and releases:
        interval = get_settings(models.challenger).release_interval
        result = comparisons.check_earlier_falls(result, stored, releases, interval)
        result = comparisons.check_stand_ins(
            result,
            models.challenger,
            models.champion,
            champion_ids - compared_ids,
            len(champion_ids),
        )
    comparison = Comparison(
        champion_name=models.champion_name,
        challenger_release=challenger.number if challenger else None,
        champion_release=champion.number if champion else None,
        eligible_member_count=len(champion_ids),
        compared_member_count=len(compared_ids),
        result=result,
        harmed_member_ids=sorted(chain(*harmed_ids)),
    )
    return web.json_response(body=encode_json(comparison))
