import asyncio
import itertools
import time
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from support.cluster import start_cluster, wait_until
from support.members import create_large_weights
from support.raw_api import connect_members, encode_delta

from layerfair.config import Limits
from layerfair.server.admission import MAX_UPDATES_PER_ROUND
from layerfair.server.api.report_cache import ReportCache

RATE_LIMITED = (429, "rate_limited")


def get_status_code(member):
    return member.request("GET", "/v1/status").status


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Two slots for each member, and a model that exceeds the socket buffers."""
    directory, weights = tmp_path_factory.mktemp("limits"), create_large_weights(6_000_000)
    settings = {"limits": Limits(member_concurrency=2), "http_worker_count": 4}
    with start_cluster(
        directory, weights, member_count=16, round_seconds=1e6, **settings
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def unused_members(cluster):
    return iter(connect_members(cluster))


def test_concurrency_is_limited_per_member_and_freed_by_a_disconnect(cluster, unused_members):
    directory = cluster.servers[0].data_directory / "scratch" / "uploads"
    noisy, quiet = next(unused_members), next(unused_members)
    model = quiet.fetch_model()
    content, offsets = encode_delta(model.create_delta()), itertools.count(10_000)
    with ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        uploads = []
        for upload_id in ("a" * 16, "b" * 16):
            headers = {"Layerfair-Upload-Id": upload_id}
            connection = noisy.start_update("slow", model, content, 10_000, headers)
            uploads.append(stack.enter_context(connection))
            wait_until(lambda i=upload_id: any(directory.glob(f"*.{i}")))
        responses = [executor.submit(noisy.request, "GET", "/v1/status") for _ in range(8)]
        while futures.wait(responses, 0.2).not_done:  # A slow transfer keeps its slot.
            offset = next(offsets)
            for upload in uploads:
                upload.sendall(content[offset : offset + 1])
        for response in responses:
            assert response.result().problem == RATE_LIMITED
            assert response.result().headers["Retry-After"] == "1"
        assert quiet.put_update("quiet", model).status == 200
    assert get_status_code(noisy) == 200


def test_long_polls_are_limited_separately_over_all_http_workers(unused_members):
    member, path = next(unused_members), "/v1/model?after_version=9&wait=8"
    model = member.fetch_model()
    with ThreadPoolExecutor(24) as executor:
        responses = [executor.submit(member.request, "GET", path) for _ in range(24)]
        wait_until(lambda: sum(response.done() for response in responses) >= 20)
        assert member.put_update("beside-long-polls", model).status == 200
    # Two are admitted, and two wait in the queue until they replace those.
    assert sorted(response.result().status for response in responses) == [204] * 4 + [429] * 20


@pytest.mark.parametrize("kind", ["download", "upload", "evaluation", "long_poll"])
def test_retry_replaces_a_silently_dropped_request(unused_members, kind):
    member, poll_path = next(unused_members), "/v1/model?after_version=9&wait="
    model = member.fetch_model()
    content = encode_delta(model.create_delta())
    start_request, send_retry = {
        "download": (
            lambda: member.start_request("GET", "/v1/model"),
            lambda: member.request("GET", "/v1/model"),
        ),
        "upload": (
            lambda: member.start_update("dropped", model, content, 1_000_000),
            lambda: member.put_update("dropped", model, content),
        ),
        "evaluation": (
            lambda: member.start_request("PUT", "/v1/evaluations/0", b"{", {"Content-Length": 99}),
            lambda: member.put_evaluation(model),
        ),
        "long_poll": (
            lambda: member.start_request("GET", f"{poll_path}60"),
            lambda: member.request("GET", f"{poll_path}0.1"),
        ),
    }[kind]
    with start_request(), start_request():
        time.sleep(1)  # A client waits longer than this before it retries.
        assert send_retry().status in (200, 204)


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
