"""Checks the history of each named model of a campaign, and that no model shows in another."""

import itertools
import json
import re
from collections import Counter
from dataclasses import replace

from faults.topology_scenarios import MAX_WAIT_SECONDS

from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.verification import check_history, load_history
from layerfair.verification.gaps import measure_gaps
from layerfair.verification.timeline import iterate_published_versions

FOREIGN_UPDATE_KIND = "foreign_update"
# A SHA-256 digest, or an update ID of the member loop, which includes a part of its base's digest.
_IDENTIFIER_PATTERN = re.compile(r"[0-9a-f]{64}|version-\d+-[0-9a-f]{12}")


def load_histories(directory):
    """Return each model's history by its name. Only the default model's records the faults."""
    default = load_history(directory / "history")
    return {DEFAULT_MODEL: default} | {
        path.name.removeprefix("history-"): replace(load_history(path), faults=default.faults)
        for path in sorted(directory.glob("history-*"))
    }


def list_stalls(fault_gaps):
    return [
        f"fault {index} ({gap.fault.kind}): {gap.stall_seconds:.1f} s without progress"
        for index, gap in enumerate(fault_gaps)
        if gap.stall_seconds > MAX_WAIT_SECONDS
    ]


def check_models(histories):
    """Print each named model's figures, and return the descriptions of all failures."""
    failures = list(check_isolation(histories))
    for name, history in histories.items():
        if name != DEFAULT_MODEL:
            failures += [f"model {name}: {failure}" for failure in check_model(name, history)]
    return failures


def check_model(name, history):
    probes = history.select_events(FOREIGN_UPDATE_KIND)
    events = [event for event in history.events if event.kind != FOREIGN_UPDATE_KIND]
    result = check_history(replace(history, events=events))
    if any("file_digest" in event.request for event in events):
        events = [event for event in events if not event.server_url or event.kind != "model"]
    _, gaps = measure_gaps(replace(history, events=events))  # A member loop's downloads count.
    longest = max(gaps, key=lambda gap: gap.stall_seconds, default=None)
    accuracies = [report["mean_accuracy"] or 0 for report in history.final_reports.values()] or [0]
    print(
        f"model {name}: {result.replayed_round_count} rounds replayed, "
        f"largest replay error {result.max_replay_error:.2g} of the tolerance, "
        f"{len(history.events)} requests, receipts {result.receipt_counts}, "
        f"other models' updates {dict(Counter(f'{e.status} {e.code}' for e in probes))}, "
        f"mean accuracy from {accuracies[0]:.2f} to {accuracies[-1]:.2f}, "
        f"longest stall {longest and f'{longest.stall_seconds:.1f} s ({longest.fault.kind})'}"
    )
    failures = [*map(str, result.violations), *list_stalls(gaps)]
    return failures if result.replayed_round_count else [*failures, "no round was replayed"]


def check_isolation(histories):
    """No model accepts another's update, and no successful response names what another has."""
    owned, shown = {}, {}
    for name, history in histories.items():
        for event in history.select_events(FOREIGN_UPDATE_KIND, 200):
            yield f"model {name} accepted the update {event.request} of another model"
        owned[name] = {digest for _, _, digest in iterate_published_versions(history)}
        owned[name] |= {event.request["update_id"] for event in history.select_events("update")}
        for kind in ("release", "candidate"):
            owned[name] |= {event.response["digest"] for event in history.select_events(kind, 200)}
        responses = (event.response for event in history.events if 200 <= event.status < 300)
        shown[name] = {
            match for item in responses for match in _IDENTIFIER_PATTERN.findall(json.dumps(item))
        }
    for name, other_name in itertools.permutations(histories, 2):
        if identifiers := shown[name] & owned[other_name]:
            yield f"model {name} showed {sorted(identifiers)[:3]} of model {other_name}"
