"""The text form of the list of retained versions."""

from collections.abc import Sequence
from typing import Any

import typer

from layerfair.cli.output import (
    format_percentage,
    format_score,
    format_size,
    format_time,
    print_table,
)
from layerfair.protocol.primary_metric import describe_metric


def _list_score_cells(version: dict[str, Any], metric_names: Sequence[str]) -> list[str | None]:
    cells: list[str | None] = [None] * 3
    if version["headline"]:
        figures = version["headline"]["all_members"]
        cells = [format_percentage(figures[name]) for name in ("worst_decile", "mean")]
        cells.append(f"{figures['gap_points']:z.1f}")
    means = {name: metric["all_members"]["mean"] for name, metric in version["metrics"].items()}
    return [*cells, *(format_score(means.get(name)) for name in metric_names)]


def _describe_evaluations(count: int | None, failed_count: int | None) -> object:
    return f"{count}, {failed_count} failed" if failed_count else count


def _describe_oldest_score(versions: Sequence[dict[str, Any]]) -> str:
    summaries = ((version["headline"] or {}).get("last_known") for version in versions)
    if not (oldest_versions := [summary["oldest_version"] for summary in summaries if summary]):
        return ""
    return (
        f" Their last known scores are as old as version {min(oldest_versions)}; "
        "see `layerfair report VERSION`."
    )


def print_versions(
    versions: Sequence[dict[str, Any]], discarded_ranges: Sequence[tuple[int, int]]
) -> None:
    def describe_rank(version: dict[str, Any]) -> str:
        if version.get("is_aborted"):  # Servers of release 0.5.0 omit it.
            return "aborted"
        if any(first <= version["version"] <= last for first, last in discarded_ranges):
            return "discarded"
        return "yes" if version["is_best"] else ""

    metric_names = sorted({name for version in versions for name in version["metrics"]})
    headers = [">Version", "Published", ">Size", "SHA-256", "Pinned", "Best", ">Evaluated"]
    names = {version["headline"]["metric"] for version in versions if version["headline"]}
    has_metric_column = len(names) > 1
    headers += ["Metric"] * has_metric_column
    headers += [">Worst 10%", ">Mean", ">Gap", *(f">Mean {name}" for name in metric_names)]
    rows = (
        [
            version["version"],
            format_time(version["published_at"]),
            format_size(version["size_bytes"]),
            version["digest"][:12],
            "yes" if version["is_pinned"] else "",
            describe_rank(version),
            _describe_evaluations(version["evaluation_count"], version["failed_evaluation_count"]),
            *[version["headline"] and version["headline"]["metric"]] * has_metric_column,
            *_list_score_cells(version, metric_names),
        ]
        for version in versions
    )
    print_table(headers, rows)
    if names:
        score_name = " or ".join(map(describe_metric, sorted(names)))
        note = _describe_oldest_score(versions)
        typer.echo(f"Percentages are {score_name}. All scores include absent members.{note}")
