"""Counts the forms of upload, step, download and release that a history contains."""

from collections import Counter

from layerfair.verification.history import RELEASE_KINDS, History
from layerfair.verification.release_timeline import list_whole_reports


def count_encodings(history: History) -> dict[str, int]:
    """The keys are such as "update int4", "layer step of 7 bits" or "download whole"."""
    counts: Counter[str] = Counter()
    for number, report in history.final_reports.items():
        encodings = [entry["encoding"] for entry in report["updates"]]
        counts.update(f"update {encoding}" for encoding in encodings)
        counts["round of mixed encodings"] += len(set(encodings)) > 1
        counts["round with a received step"] += history.load_direction(number) is not None
        model = history.load_model(number)
        for layer in report["layers"]:
            if layer["status"] in ("solved", "fallback"):
                counts[f"layer step of {layer['step_bit_count']} bits"] += 1
            if model:
                counts["exact trainable tensor"] += len(
                    {*layer["tensor_names"]} - model.quantized_names
                )
    for event in history.select_events("model", 200) + history.select_events("resume", 206):
        if event.response.get("body_size"):
            form = {None: "whole", 1: "one step"}.get(event.response["step_count"], "several steps")
            if event.kind == "model":
                counts[f"download {form}"] += 1
            elif event.server_url != event.request["first_server_url"]:
                counts[f"download {form} resumed on another server"] += 1
    for kind in RELEASE_KINDS:
        for event in history.select_events(kind, 200):
            if event.response.get("body_size"):
                counts[
                    f"{kind} download {'steps' if event.response['step_count'] else 'whole'}"
                ] += 1
        field = "origin" if kind == "release" else "outcome"
        counts.update(
            f"{kind} {field} {e.response[field]}" for e in list_whole_reports(history, kind)
        )
    return dict(sorted(counts.items()))
