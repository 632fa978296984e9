"""Read the members' scores of recent versions and of the release, and rank them."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from layerfair.protocol.report import Summary
from layerfair.rounds import keys
from layerfair.rounds.ranking import find_best_version, has_better_scores
from layerfair.rounds.records import get_primary_metric
from layerfair.rounds.releases.records import Release
from layerfair.rounds.releases.reports import ReleaseReporter
from layerfair.rounds.reports import build_round_table
from layerfair.server.model_context import ModelContext


class BestVersion(NamedTuple):
    version: int | None
    is_better_than_release: bool = False


async def read_best_version(
    context: ModelContext, summaries: Sequence[Summary], release: Release | None
) -> BestVersion:
    metric = get_primary_metric(await context.metadata.read(*keys.SETTINGS_KEYS))
    tables = {
        committed.record.number: await asyncio.to_thread(build_round_table, committed)
        async for committed in context.lookup.iterate_rounds([s["round_number"] for s in summaries])
    }
    version = await asyncio.to_thread(find_best_version, summaries, tables, metric)
    if version is None or release is None:
        return BestVersion(version)
    reporter = await context.releases.get_reporter("releases", release.number)
    assert isinstance(reporter, ReleaseReporter)  # For the type checker.
    return BestVersion(
        version, await asyncio.to_thread(has_better_scores, tables[version], reporter.table, metric)
    )
