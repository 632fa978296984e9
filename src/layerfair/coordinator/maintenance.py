"""The coordinator's tasks beside the rounds. Each sleeps until one of its inputs changes."""

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.task_failures import NextWork, TaskFailures
from layerfair.archive.index import ArchiveIndex
from layerfair.coordinator.archive_repair import repair_archive
from layerfair.coordinator.archiving import archive_rounds
from layerfair.coordinator.candidates import CandidateBuilder
from layerfair.coordinator.decisions import CandidateDecider
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.release_archiving import archive_release_reports
from layerfair.coordinator.retention import (
    IntentCollector,
    expire_versions,
    get_intent_check_seconds,
    release_objects,
)
from layerfair.coordinator.version_average import VersionAverage

_RETRY_SECONDS = 0.1
_MIN_INTERVAL_SECONDS = 1.0


async def run_maintenance(
    term: Term, index: ArchiveIndex, average: VersionAverage, failures: TaskFailures
) -> None:
    async def expire_old_versions() -> NextWork:
        return await expire_versions(term)

    async def release_storage() -> NextWork:
        return await release_objects(term)

    async def archive_old_rounds() -> NextWork:
        return await archive_rounds(term)

    async def archive_releases() -> NextWork:
        return await archive_release_reports(term)

    async def repair_archive_if_damaged() -> None:
        table = term.network.table
        if any(table.get_health(server).missing_shard_count for server in table.list_up()):
            await repair_archive(term, index)

    collector = IntentCollector(term)
    tasks = {
        "retention": (expire_old_versions, _MIN_INTERVAL_SECONDS),
        "releasing storage": (release_storage, _MIN_INTERVAL_SECONDS),
        "aborting writes": (collector.abort_abandoned_intents, get_intent_check_seconds()),
        "archiving": (archive_old_rounds, _MIN_INTERVAL_SECONDS),
        "repairing the archive": (repair_archive_if_damaged, _MIN_INTERVAL_SECONDS),
        "archiving releases": (archive_releases, _MIN_INTERVAL_SECONDS),
        "building candidates": (CandidateBuilder(average).follow_version, _RETRY_SECONDS),
        "deciding candidates": (CandidateDecider(term).decide_candidate, _RETRY_SECONDS),
    }
    await gather_or_cancel(
        repeat_forever(failures.track_task(name, step), interval)
        for name, (step, interval) in tasks.items()
    )
