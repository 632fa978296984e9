"""Prometheus metrics. No label grows with the members, the rounds or the requests."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, get_args

from aiohttp import web
from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.utils import floatToGoString

from layerfair._support.concurrency import gather_or_cancel
from layerfair.errors import UnavailableError
from layerfair.protocol.stand_in_coverage import MISSING_REASON_DESCRIPTIONS
from layerfair.protocol.status import ProblemCode, Status
from layerfair.rounds import keys
from layerfair.rounds.members import Caller
from layerfair.rounds.models import MODEL_RANGE, list_model_names
from layerfair.rounds.records import Published, get_record
from layerfair.server.api.access import CALLER
from layerfair.server.api.release_status import list_release_metrics
from layerfair.server.api.request_counters import CODES, COUNTERS, LATENCY_BOUNDS, RequestCounters
from layerfair.server.api.score_metrics import list_score_metrics
from layerfair.server.api.served_model import SERVED_MODELS, ServedModel
from layerfair.server.node import Node
from layerfair.tls.contexts import get_loaded_expiry_time

_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_STATUS_GAUGES = {
    "published_version": ("published_version", "The latest published version."),
    "committed_version": ("committed_version", "The last committed round."),
    "open_round_updates": ("update_count", "Members with an update in the open round."),
    "members": ("member_count", "Enrolled members."),
    "refused_members": ("refused_member_count", "Members whose latest upload was refused."),
    "accepting_updates": ("is_accepting_updates", "0 while no update can be stored."),
    "blocked_layers": ("blocked_layer_count", "Layers that had no step without a conflict."),
    "round_failed_attempts": ("failed_attempt_count", "Failures to compute the closed round."),
}
_REPORT_GAUGES = {
    "fairness_score": ("fairness_score", "Jain's index in layerfair_fairness_metric."),
    "worst_decile_accuracy": ("worst_decile_accuracy", "Mean accuracy of the worst 10%."),
    "mean_accuracy": ("mean_accuracy", "Mean accuracy of the members."),
    "largest_members_accuracy": ("largest_members_accuracy", "Mean accuracy of the five largest."),
    "coverage_ratio": ("coverage", "Share of the members that evaluated the version."),
    "failed_evaluations": ("failed_evaluation_count", "Evaluations with a NaN or infinite loss."),
    "round_updates": ("update_count", "Updates in the last committed round."),
    "step_size": ("step_size", "Step size of the last committed round."),
    "committed_timestamp_seconds": ("committed_at", "When the last round was committed."),
}
routes = web.RouteTableDef()


@dataclass(frozen=True)
class _Scrape:
    metrics: list[Metric]

    def collect(self) -> list[Metric]:
        return self.metrics


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"layerfair_{name}", description, value=value)


def _create_labelled_gauge(
    name: str, description: str, label: str, values: Mapping[str, float]
) -> Metric:
    gauge = GaugeMetricFamily(f"layerfair_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge


def _list_round_metrics(status: Status, published: Published) -> Iterator[Metric]:
    for name, (field, description) in _STATUS_GAUGES.items():
        yield _create_gauge(name, description, getattr(status, field))
    settings = status.settings
    yield _create_gauge("paused", "1 while training is paused.", settings["paused"])
    has_rollback = status.pending_rollback is not None
    yield _create_gauge("rollback_pending", "1 until a rollback is published.", has_rollback)
    missing_counts = status.stand_in_coverage["missing_counts"] if status.stand_in_coverage else {}
    yield _create_labelled_gauge(
        "members_without_stand_in",
        "Overdue members that had no stand-in in the last round.",
        "reason",
        {reason: missing_counts.get(reason, 0) for reason in MISSING_REASON_DESCRIPTIONS},
    )
    yield _create_gauge("round_seconds", "The round_seconds setting.", settings["round_seconds"])
    yield _create_gauge(
        "published_timestamp_seconds",
        "When the latest version was published.",
        published.published_at,
    )


def _list_report_metrics(summary: Mapping[str, Any]) -> Iterator[Metric]:
    for name, (field, description) in _REPORT_GAUGES.items():
        if summary[field] is not None:
            yield _create_gauge(name, description, summary[field])
    is_restore = summary["restored_version"] is not None
    yield _create_gauge("round_restored", "1 if that round restored earlier weights.", is_restore)
    yield _create_gauge(
        "close_to_publish_seconds",
        "Time from the close of the last committed round until its version was published.",
        summary["published_at"] - summary["closed_at"],
    )
    yield _create_labelled_gauge(
        "stage_seconds", "Duration of each stage of that round.", "stage", summary["timings"]
    )


def _list_server_metrics(node: Node, status: Status) -> Iterator[Metric]:
    servers, config = status.servers, node.config
    own, health = servers[config.server_index], node.table.get_health(config.server_index)
    yield _create_labelled_gauge(
        "peer_up",
        "1 if the server answers this server's heartbeats.",
        "peer",
        {server.name: server.state not in ("down", "unknown") for server in servers},
    )
    yield _create_labelled_gauge(
        "server_problem",
        "1 while this server has the problem.",
        "code",
        {code: own.has_problem(code) for code in get_args(ProblemCode)},
    )
    yield _create_labelled_gauge(
        "peer_refused",
        "1 if the server is refused, because its configuration or version differs.",
        "peer",
        {server.name: server.has_problem("identity_mismatch") for server in servers},
    )
    yield CounterMetricFamily(
        "layerfair_worker_restarts",
        "HTTP and compute workers that exited or hung.",
        health.worker_restart_count,
    )
    healthy_count = sum(server.state == "healthy" for server in servers)
    for name, description, value in (
        ("servers", "Configured servers.", len(servers)),
        ("healthy_servers", "Servers that are up, repaired and have no problem.", healthy_count),
        ("coordinator", "1 if this server coordinates.", status.coordinator == own.name),
        ("free_disk_bytes", "Free space for this server's data.", health.free_disk_bytes),
        ("reserved_disk_bytes", "Free space below which uploads fail.", node.reserved_bytes),
        ("missing_shards", "Shards that this server must rebuild.", health.missing_shard_count),
        ("metadata_bytes", "Space in use in the metadata database.", health.metadata_bytes),
        (
            "certificate_expiry_timestamp_seconds",
            "When this server's certificate expires.",
            get_loaded_expiry_time(config).timestamp(),
        ),
    ):
        yield _create_gauge(name, description, value)


def _list_request_metrics(counters: RequestCounters) -> Iterator[Metric]:
    totals = counters.sum_workers()
    requests = CounterMetricFamily(
        "layerfair_requests", "API requests by error code, or ok.", labels=["code"]
    )
    for code, count in zip(CODES, totals["requests"], strict=True):
        requests.add_metric([code], count)
    yield requests
    yield CounterMetricFamily(
        "layerfair_update_bytes", "Bytes of acknowledged uploads.", totals["update_bytes"][0]
    )
    bounds = map(floatToGoString, LATENCY_BOUNDS)
    yield HistogramMetricFamily(
        "layerfair_acknowledgement_seconds",
        "Time from reading an update's last byte until its acknowledgement.",
        buckets=list(zip(bounds, totals["latency_buckets"].cumsum(), strict=True)),
        sum_value=totals["latency_sum"][0],
    )


async def _read_model_metrics(model: ServedModel, caller: Caller) -> tuple[Status, list[Metric]]:
    context, status = model.context, await model.status_reader.read_status(caller)
    published = get_record(await context.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    metrics = [
        *_list_round_metrics(status, published),
        *(list_release_metrics(status.releases) if status.releases else ()),
    ]
    if number := status.committed_version:
        for summary, _ in await context.lookup.list_summaries(range(number, number + 1)):
            metrics += [*list_score_metrics(summary), *_list_report_metrics(summary)]
    return status, metrics


async def _add_named_models(request: web.Request, families: dict[str, Metric]) -> None:
    """Add their samples with the label `model`. An unreadable model does not fail the scrape."""
    models, is_readable = request.app[SERVED_MODELS], {}
    snapshot = await models.default.context.metadata.read(MODEL_RANGE)

    async def read_metrics(name: str) -> list[Metric] | None:
        with suppress(UnavailableError):
            return (await _read_model_metrics(await models.read_model(name), request[CALLER]))[1]
        return None

    names = list_model_names(snapshot, includes_retired=False)[1:]
    for name, metrics in zip(names, await gather_or_cancel(map(read_metrics, names)), strict=True):
        is_readable[name] = metrics is not None
        for metric in metrics or ():
            empty = Metric(metric.name, metric.documentation, metric.type)
            families.setdefault(metric.name, empty).samples += [
                sample._replace(labels={**sample.labels, "model": name})
                for sample in metric.samples
            ]
    if is_readable:
        description = "1 if the metrics of this named model could be read."
        families["model_up"] = _create_labelled_gauge("model_up", description, "model", is_readable)


@routes.get("/metrics")
async def get_metrics(request: web.Request) -> web.Response:
    model = request.app[SERVED_MODELS].default
    status, metrics = await _read_model_metrics(model, request[CALLER])
    metrics += _list_server_metrics(model.context.node, status)
    metrics += _list_request_metrics(request.app[COUNTERS])
    await _add_named_models(request, families := {metric.name: metric for metric in metrics})
    body = generate_latest(_Scrape(list(families.values())))
    return web.Response(body=body, headers={"Content-Type": _CONTENT_TYPE})
