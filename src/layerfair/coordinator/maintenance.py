"""The coordinator's background tasks. Each sleeps until one of its inputs changes."""

from functools import partial

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.task_failures import Step, TaskFailures
from layerfair.archive.index import ArchiveIndex
from layerfair.archive.lookup import RoundLookup
from layerfair.coordinator.archive_repair import ArchiveRepair
from layerfair.coordinator.archiving import archive_rounds
from layerfair.coordinator.candidates import follow_version
from layerfair.coordinator.decisions import CandidateDecider
from layerfair.coordinator.erasure import Eraser
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.release_archiving import archive_release_reports
from layerfair.coordinator.retention import (
    IntentCollector,
    expire_releases,
    expire_versions,
    get_intent_check_seconds,
    release_objects,
)
from layerfair.coordinator.version_average import VersionAverage
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds.state import RoundStateReader

_RETRY_SECONDS = 0.1
_MIN_INTERVAL_SECONDS = 1.0


def _is_any_model_publishing(term: Term) -> bool:
    report = term.network.table.get_health(term.network.server_index)
    return bool(report.named_models) and report.is_publishing


async def run_maintenance(
    term: Term, index: ArchiveIndex, average: VersionAverage, failures: TaskFailures
) -> None:
    reader = RoundStateReader(term.metadata)
    decider = CandidateDecider(term, reader, RoundLookup(term.metadata, index))
    tasks: dict[str, tuple[Step, float]] = {
        "retention": (partial(expire_versions, term), _MIN_INTERVAL_SECONDS),
        "expiring releases": (partial(expire_releases, term), _MIN_INTERVAL_SECONDS),
        "archiving": (partial(archive_rounds, term), _MIN_INTERVAL_SECONDS),
        "repairing the archive": (ArchiveRepair(term, index).repair_if_due, _MIN_INTERVAL_SECONDS),
        "archiving releases": (partial(archive_release_reports, term), _MIN_INTERVAL_SECONDS),
        "building candidates": (partial(follow_version, average, reader), _RETRY_SECONDS),
        "deciding candidates": (decider.decide_candidate, _RETRY_SECONDS),
    }
    if term.model_name == DEFAULT_MODEL:  # These cover all models, which share the catalog.
        collector = IntentCollector(term, partial(_is_any_model_publishing, term))
        tasks["releasing storage"] = partial(release_objects, term, {}), _MIN_INTERVAL_SECONDS
        tasks["erasing members"] = Eraser(term).advance_erasures, _MIN_INTERVAL_SECONDS
        tasks["aborting writes"] = collector.abort_abandoned_intents, get_intent_check_seconds()
    await gather_or_cancel(
        repeat_forever(failures.track_task(name, step), interval)
        for name, (step, interval) in tasks.items()
    )
