"""Prometheus gauges of the last committed round's scores."""

from collections.abc import Iterable, Iterator, Mapping
from typing import cast

from prometheus_client.core import GaugeMetricFamily

from layerfair.protocol.report import Metric, Score, Summary


def _create_statistics_gauge(
    name: str, description: str, scores: Iterable[tuple[str, Score | Metric]]
) -> GaugeMetricFamily:
    gauge = GaugeMetricFamily(name, description, labels=["score", "members", "statistic"])
    for score_name, score in scores:
        for group, statistics in (("all", score["all_members"]), ("evaluated", score["evaluated"])):
            for statistic, value in cast(Mapping[str, float], statistics or {}).items():
                gauge.add_metric([score_name, group, statistic], value)
    return gauge


def create_name_gauge(name: str, metric: str) -> GaugeMetricFamily:
    """Name the metric of other gauges. As their label, it would break existing queries."""
    gauge = GaugeMetricFamily(name, "1, labelled with the name of the metric.", labels=["metric"])
    gauge.add_metric([metric], 1)
    return gauge


def list_score_metrics(summary: Summary) -> Iterator[GaugeMetricFamily]:
    if metric := summary["fairness_metric"]:
        yield create_name_gauge("layerfair_fairness_metric", metric)
    if headline := summary["headline"]:
        yield create_name_gauge("layerfair_headline_metric", headline["metric"])
        figures = headline["all_members"]
        for name, description, value in (
            ("worst_decile", "Mean of the worst 10%", figures["worst_decile"]),
            ("mean", "Mean", figures["mean"]),
            ("gap_points", "The five largest minus the worst 10%", figures["gap_points"]),
            ("fairness_score", "Jain's index", headline["fairness_score"]),
        ):
            yield GaugeMetricFamily(
                f"layerfair_headline_{name}",
                f"{description}, absent members included, in layerfair_headline_metric.",
                value=value,
            )
        known = headline.get("last_known")
        yield GaugeMetricFamily(
            "layerfair_headline_last_known_members",
            "Members whose score in the headline gauges is of an earlier version.",
            value=known["member_count"] if known else 0,
        )
        yield GaugeMetricFamily(
            "layerfair_headline_oldest_score_version",
            "The version of the oldest score in the headline gauges.",
            value=known["oldest_version"] if known else summary["version"],
        )
    yield _create_statistics_gauge(
        "layerfair_score",
        "Statistics of accuracy, balanced accuracy, recall and precision.",
        summary["scores"].items(),
    )
    yield _create_statistics_gauge(
        "layerfair_named_score",
        "Statistics of the scores that members name.",
        summary["metrics"].items(),
    )
