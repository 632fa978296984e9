"""Counts the metadata work of a local cluster, which varies less than its CPU time."""

import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import psutil
from prometheus_client.parser import text_string_to_metric_families

from layerfair.cluster.local import LocalServer
from layerfair.config import format_url
from layerfair.tls.contexts import create_peer_client_context
from round_support.records import Record, Run, append_record

_TIMEOUT_SECONDS = 10


def _read_etcd_counts(server: LocalServer) -> tuple[int, int]:
    """Return the number of requests that the member has received, and its Raft index."""
    address = server.config.address
    context = create_peer_client_context(server.config)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    url = format_url(address.host, address.etcd_client_port) + "/metrics"
    with opener.open(url, timeout=_TIMEOUT_SECONDS) as response:
        families = text_string_to_metric_families(response.read().decode())
    samples = [sample for family in families for sample in family.samples]

    def sum_samples(name: str) -> int:
        return round(sum(sample.value for sample in samples if sample.name == name))

    names = ("grpc_server_started_total", "etcd_server_proposals_committed_total")
    return sum_samples(names[0]), sum_samples(names[1])


def _iterate_connections(servers: Sequence[LocalServer]) -> Iterator[tuple[int, int]]:
    """Yield the local and remote port of each open connection that carries metadata requests."""
    addresses = [server.config.address for server in servers]
    ports = {p for a in addresses for p in (a.etcd_client_port, a.supervisor_port, a.control_port)}
    for connection in psutil.net_connections("tcp"):
        if connection.status == psutil.CONN_ESTABLISHED and connection.raddr.port in ports:
            yield connection.laddr.port, connection.raddr.port


def record_counts(servers: Sequence[LocalServer], output_path: Path, round_number: int) -> None:
    """Call this after each round, and with 0 before the first. Needs every etcd member."""
    connections = list(_iterate_connections(servers))
    with suppress(OSError):
        request_counts, raft_indexes = zip(*map(_read_etcd_counts, servers), strict=True)
        append_record(
            output_path,
            "counts",
            round_number=round_number,
            request_count=sum(request_counts),
            raft_index=max(raft_indexes),
            connections=connections,
        )


def summarize_counts(run: Run, round_number: int) -> Record:
    """A connection that was opened and closed within the round is not counted."""
    records = [r for n in (round_number - 1, round_number) for r in run.select_records("counts", n)]
    if len(records) != 2 or run.select_records("kill", round_number):
        return {}
    before, after = records
    request_count = after["request_count"] - before["request_count"]
    new_connections = {*map(tuple, after["connections"])} - {*map(tuple, before["connections"])}
    return {
        "etcd_requests_per_update": request_count / run.workload.live_count,
        "raft_entry_count": after["raft_index"] - before["raft_index"],
        "new_connection_count": len(new_connections),
    }
