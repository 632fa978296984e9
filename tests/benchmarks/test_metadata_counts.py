"""The metadata work that members cause, as `benchmarks/round.py` counts it."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from round_support.counts import iterate_connections, read_etcd_counts
from support.cluster import start_cluster, wait_until
from support.injection import wait_until_healthy
from support.raw_api import RawApi

from layerfair.server.metadata_forwarding import MIN_MEMBER_COUNT

MAX_REQUESTS_PER_MEMBER = 6


def test_burst_needs_few_metadata_requests_per_member_and_no_new_connection(tmp_path):
    """Background requests grow with the duration, so a busy machine needs several attempts."""
    with start_cluster(
        tmp_path, server_count=3, member_count=MIN_MEMBER_COUNT, round_seconds=3600
    ) as cluster:
        wait_until_healthy(cluster)
        members = [RawApi(kit, i % 3) for i, kit in enumerate(cluster.member_kits.values())]
        model, update_ids = members[0].fetch_model(), map(str, itertools.count())
        met_limits = set()

        def count_requests():
            return sum(read_etcd_counts(server)[0] for server in cluster.servers)

        def run_burst():
            def run_member(member):
                status = member.request("GET", "/v1/status").status
                return status, member.put_update(update_id, model).status

            update_id, request_count = next(update_ids), count_requests()
            connections = set(iterate_connections(cluster.servers))
            with ThreadPoolExecutor(len(members)) as executor:
                if set(executor.map(run_member, members)) != {(200, 200)}:
                    return False
            if connections.issuperset(iterate_connections(cluster.servers)):
                met_limits.add("connections")
            if count_requests() - request_count <= MAX_REQUESTS_PER_MEMBER * len(members):
                met_limits.add("requests")
            return len(met_limits) == 2

        wait_until(run_burst, timeout=180, interval=2)
