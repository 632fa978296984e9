"""The model card of an exported release, from what the exporting kit may read."""

from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from typing import Any

from layerfair.protocol.attachments import CHECKSUMS_NAME, DECISION_NAME, MODEL_NAME, REPORT_NAME
from layerfair.protocol.primary_metric import describe_metric, select_score
from layerfair.protocol.report_columns import describe_last_known_scores, describe_omitted_members

_LIMITS = """\
- Members measured the scores on their own held-out rows, and the servers cannot verify them. The
  same scores selected this release, so they are slightly optimistic.
- The outputs are not calibrated for any one member. A member's local tensors, refit and alert
  threshold are not part of this export."""


def _format_fraction(value: float | None) -> str:
    return "none" if value is None else f"{value:.1%}"


def _format_scores(label: str, summary: Mapping[str, Any], group_name: str = "all_members") -> str:
    headline = summary["headline"]
    if not (group := headline and headline[group_name]):
        return f"| {label} | none | 0 | none | none | none |"
    own = summary["own_result"] or {}
    own_score = select_score(
        headline["metric"], own.get("accuracy"), own.get("balanced_accuracy"), own.get("metrics")
    )
    scores = map(_format_fraction, (group["mean"], group["worst_decile"], own_score))
    cells = [label, describe_metric(headline["metric"]), str(group["member_count"]), *scores]
    return f"| {' | '.join(cells)} |"


def render_model_card(
    report: Mapping[str, Any],
    comparison: Mapping[str, Any] | None,
    tensor_sizes: list[int],
    attachment_names: Iterable[str],
) -> str:
    rows = [_format_scores(f"Release {report['number']}", report)]
    if comparison and comparison["release"]:
        # Last known scores are of other weights, which also differ between the two releases.
        label = f"Release {report['number']}, for the members that compared"
        rows.append(_format_scores(label, comparison, "evaluated"))
        label = f"Release {comparison['release_number']}, on the same rows"
        rows.append(_format_scores(label, comparison["release"], "evaluated"))
    last_known = describe_last_known_scores(report["headline"])
    last_known_note = f"The first row includes {last_known}.\n" if last_known else ""
    if omitted := describe_omitted_members(report["headline"]):
        last_known_note += f"The first row omits {omitted}.\n"
    decision = f"Origin: {report['origin']}. Reason: {report['reason']}."
    if harmed_ids := report.get("harmed_member_ids"):
        names = ", ".join(f"`{member_id}`" for member_id in harmed_ids)
        decision += f" **It is clearly worse than an earlier release** for {names}."
    score_rows = "\n".join(rows)
    attachments = ", ".join(f"`{name}`" for name in sorted(attachment_names)) or "none"
    return f"""\
---
tags: [layerfair, federated-learning]
---

# Release {report["number"]}

| Property | Value |
|---|---|
| Released | {datetime.fromtimestamp(report["released_at"], UTC):%Y-%m-%d %H:%M:%S} UTC |
| Includes training up to | version {report["version"]} |
| SHA-256 of the published weights | `{report["digest"]}` |
| Size | {sum(tensor_sizes):,} values in {len(tensor_sizes):,} tensors |
| Attachments | {attachments} |

## Decision

{decision} `{DECISION_NAME}` has the details.

## Scores

| Weights | Metric | Members | Mean | Worst 10% | This member |
|---|---|---|---|---|---|
{score_rows}

Evaluations: {report["evaluation_count"]}, of which {report["failed_evaluation_count"]} failed.
{last_known_note}`{REPORT_NAME}` has the whole report.
Members without a score are in no row. A promotion or a replacement drops absent members' scores.

## Use

```python
from safetensors.torch import load_file

model.load_state_dict(load_file("{MODEL_NAME}"))
```

Prepare the inputs with the attachments in this directory. `sha256sum --check {CHECKSUMS_NAME}`
verifies every file.

## Limits

{_LIMITS}
"""
