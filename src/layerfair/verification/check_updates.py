"""P1: an acknowledged update is in exactly one committed round, or is explicitly rejected."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from layerfair.verification.history import History, Violation
from layerfair.verification.timeline import (
    Watermark,
    bound_newest_version,
    build_published_watermark,
)
from layerfair.verification.updates import UpdateTrace, build_update_traces, get_entry_key

_REPORTED_FIELDS = ("base_version", "encoding", "loss", "sample_count")


def check_receipts(history: History) -> Iterator[Violation]:
    published = build_published_watermark(history)
    for trace in build_update_traces(history).values():
        if trace.receipts and not trace.uploads:
            yield Violation("P1.phantom", f"{trace.describe()} has a receipt but was never sent")
        elif trace.receipts:
            yield from _check_receipt_sequence(trace)
            yield from _check_repetitions(trace)
            yield from _check_admission(trace, published, history)


def check_stale_refusals(history: History) -> Iterator[Violation]:
    published = build_published_watermark(history)
    max_staleness = history.header["settings"]["max_staleness"]
    for event in history.select_events("update", 409):
        newest_possible = bound_newest_version(history, published.get_value_before(event.end))
        base_version = event.request["base_version"]
        is_recent = newest_possible - base_version <= max_staleness
        # Refusals start when the replacement's round closes, up to two versions before it.
        is_replaced = any(
            base_version < v <= newest_possible + 2 for v in history.replacement_versions
        )
        if event.code == "stale_update" and is_recent and not is_replaced:
            yield Violation("P1.staleness", f"a recent base was refused: {event.describe()}")


def check_round_membership(history: History) -> Iterator[Violation]:
    """Compare each update's final receipt with the reports that list it."""
    traces = build_update_traces(history)
    applied_rounds, rejected_rounds = defaultdict(list), defaultdict(list)
    for round_number, report in history.final_reports.items():
        counts = Counter(entry["member_id"] for entry in report["updates"])
        if repeated_ids := [member_id for member_id, count in counts.items() if count > 1]:
            yield Violation("P1.once_per_round", f"round {round_number} repeats {repeated_ids}")
        for entry in report["rejected_updates"]:
            rejected_rounds[get_entry_key(entry)].append(round_number)
        for entry in report["updates"]:
            applied_rounds[get_entry_key(entry)].append(round_number)
            trace = traces.get(get_entry_key(entry))
            if not (trace and trace.uploads):
                yield Violation("P1.phantom", f"round {round_number} lists the unsent {entry}")
                continue
            sent = trace.content | trace.content["evaluation"]
            if any(entry[name] != sent[name] for name in _REPORTED_FIELDS):
                yield Violation("P1.inputs", f"round {round_number} lists {entry}; sent {sent}")
    for key, round_numbers in applied_rounds.items():
        if len(round_numbers) > 1:
            yield Violation("P1.applied_twice", f"update {key} is in rounds {round_numbers}")
    if not history.select_events("audit", 200):
        return  # Without the audit, the last receipts and reports received are not final.

    traces_by_round = defaultdict(list)
    for key, trace in traces.items():
        receipt = trace.final_receipt
        if receipt and trace.uploads:
            traces_by_round[trace.member_id, receipt["round_number"]].append(trace)
        is_committed = receipt is not None and receipt["state"] == "committed"
        expected_rounds = {receipt["round_number"]} if receipt and is_committed else set()
        if set(applied_rounds[key]) != expected_rounds or (receipt or {}).get("state") == "pending":
            yield Violation(
                "P1.lost" if not applied_rounds[key] else "P1.receipt_mismatch",
                f"{trace.describe()} has the final receipt {receipt}, "
                f"and is listed in rounds {applied_rounds[key]}",
            )
    for (_, round_number), round_traces in traces_by_round.items():
        for trace in round_traces:
            is_listed = rejected_rounds[trace.member_id, trace.update_id] == [round_number]
            yield from _check_rejection(trace, round_traces, is_listed)


def _check_rejection(
    trace: UpdateTrace, round_traces: list[UpdateTrace], is_listed: bool
) -> Iterator[Violation]:
    """A rejection needs a reason, and a cause: the aggregator's refusal or a later update."""
    receipt = trace.receipts[-1].response
    if receipt["state"] != "rejected":
        return
    may_be_superseded = any(
        other is not trace and other.receipts[0].end > trace.uploads[0].start
        for other in round_traces
    )
    if not receipt["reason"] or not (is_listed or may_be_superseded):
        yield Violation("P1.rejection", f"{trace.describe()} is rejected without cause: {receipt}")


def _check_receipt_sequence(trace: UpdateTrace) -> Iterator[Violation]:
    first = trace.receipts[0]
    first_final = next((e for e in trace.receipts if e.response["state"] != "pending"), None)
    for event in trace.events:
        if event.status == 404 and event.start > first.end:
            yield Violation("P1.lost", f"{trace.describe()} vanished: {event.describe()}")
    for event in trace.receipts:
        receipt, earlier = event.response, first_final or first
        is_final = receipt["state"] != "pending"
        if (
            receipt["update_id"] != trace.update_id
            or receipt["round_number"] != first.response["round_number"]
            or ((is_final or event.start > earlier.end) and receipt != earlier.response)
        ):
            yield Violation(
                "P1.receipt_changed",
                f"{trace.describe()} had the receipts {first.response} and {earlier.response}, "
                f"then {receipt} in the {event.describe()}",
            )


def _check_repetitions(trace: UpdateTrace) -> Iterator[Violation]:
    for upload in trace.uploads:
        is_refused = upload.code in ("update_id_conflict", "stale_update", "invalid_update")
        if trace.has_original_content(upload):
            if is_refused:
                yield Violation(
                    "P1.deduplication", f"{trace.describe()} is admitted: {upload.describe()}"
                )
        elif upload.status == 200 or (is_refused and upload.code != "update_id_conflict"):
            yield Violation(
                "P1.conflict", f"{trace.describe()} had other content in the {upload.describe()}"
            )


def _check_admission(
    trace: UpdateTrace, published: Watermark, history: History
) -> Iterator[Violation]:
    known_version = published.get_value_before(trace.uploads[0].start)
    round_number = trace.receipts[0].response["round_number"]
    base_version = trace.content["base_version"]
    if not trace.content["is_valid"]:
        yield Violation("P1.invalid_admitted", f"{trace.describe()} contains NaN")
    for version in history.replacement_versions:
        is_committed = trace.receipts[-1].response["state"] == "committed"
        if base_version < version and (
            version < round_number or (version == round_number and is_committed)
        ):
            yield Violation(
                "P1.replaced_model",
                f"{trace.describe()} has {base_version=}, and was accepted by round {round_number} "
                f"although version {version} replaced the model",
            )
    if round_number <= known_version:
        yield Violation(
            "P1.closed_round",
            f"{trace.describe()} joined round {round_number} after version {known_version}",
        )
    if known_version - base_version > history.header["settings"]["max_staleness"]:
        yield Violation(
            "P1.staleness",
            f"{trace.describe()} has base_version={base_version} after version {known_version}",
        )
