import asyncio
import itertools
import time
from contextlib import ExitStack

from support.cluster import start_cluster, wait_until
from support.raw_api import connect_members, encode_delta, read_response

from layerfair.config import Limits
from layerfair.server.admission import MAX_UPDATES_PER_ROUND
from layerfair.server.api.report_cache import ReportCache

RATE_LIMITED = (429, "rate_limited")


def get_status_code(member):
    return member.request("GET", "/v1/status").status


def test_concurrency_is_limited_per_member_and_freed_by_a_disconnect(tmp_path):
    limits = Limits(member_concurrency=2)
    with start_cluster(tmp_path, limits=limits, http_worker_count=4) as cluster:
        noisy, quiet, _ = connect_members(cluster)
        model = quiet.fetch_model()
        content = encode_delta(model.create_delta())
        for start_request in (
            lambda: noisy.start_update("stalled", model, content, 100),
            lambda: noisy.start_request("GET", "/v1/model?after_version=9&wait=60"),
        ):
            with ExitStack() as connections:
                for _ in range(20):
                    connections.enter_context(start_request())
                wait_until(lambda: get_status_code(noisy) == 429)
                assert noisy.request("GET", "/v1/status").headers["Retry-After"] == "1"
                assert quiet.put_update("quiet", model).status == 200
            wait_until(lambda: get_status_code(noisy) == 200, timeout=30)


def test_concurrency_is_counted_over_all_http_workers(tmp_path):
    limits = Limits(member_concurrency=2)
    with start_cluster(tmp_path, limits=limits, http_worker_count=4) as cluster:
        member, path = connect_members(cluster)[0], "/v1/model?after_version=9&wait=5"
        with ExitStack() as stack:
            connections = [
                stack.enter_context(member.start_request("GET", path)) for _ in range(24)
            ]
            statuses = [read_response(connection).status for connection in connections]
        assert sorted(statuses) == [204] * 2 + [429] * 22


def test_request_rate_is_limited_per_member(tmp_path):
    limits = Limits(member_requests_per_second=0.5)
    with start_cluster(tmp_path, limits=limits, http_worker_count=4) as cluster:
        noisy, quiet, _ = connect_members(cluster)
        codes = [get_status_code(noisy) for _ in range(20)]
        assert codes[0] == 200
        assert codes.count(429) > 10
        assert codes[1:4] == [429] * 3
        assert get_status_code(quiet) == 200
        wait_until(lambda: get_status_code(noisy) == 200)


def test_superseding_updates_are_limited_in_each_round(tmp_path):
    limits = Limits(member_requests_per_second=1e6)
    with start_cluster(
        tmp_path, limits=limits, round_seconds=0.01, min_updates=2, report_visibility="named"
    ) as cluster:
        noisy, quiet, _ = connect_members(cluster)
        model = noisy.fetch_model()
        for index in range(MAX_UPDATES_PER_ROUND):
            assert noisy.put_update(f"u{index}", model).status == 200
        assert noisy.put_update("excess", model).problem == RATE_LIMITED
        assert "'u1'" in noisy.put_update("u0", model).json["reason"]
        quiet.complete_round()
        update_ids = {update["update_id"] for update in quiet.wait_for_report(1)["updates"]}
        assert update_ids == {f"u{MAX_UPDATES_PER_ROUND - 1}", "based-on-0"}
        assert noisy.put_update("excess", model).json["round_number"] == 2


async def test_each_report_build_is_followed_by_a_pause_for_the_transfers():
    cache, intervals = ReportCache(), []

    async def build_report():
        async with cache.pace_build():
            started_at, cpu_deadline = time.monotonic(), time.thread_time() + 0.03
            await asyncio.sleep(0)
            while time.thread_time() < cpu_deadline:
                pass
            intervals.append((started_at, time.monotonic()))

    await asyncio.gather(*(build_report() for _ in range(4)))
    assert min(later[0] - earlier[1] for earlier, later in itertools.pairwise(intervals)) > 0.025
