"""Waiting adds few Raft entries, and the shortcuts that achieve this change no answer."""

import asyncio
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import start_cluster, wait_until
from support.metadata_cluster import connect
from support.raw_api import RawApi, connect_members

from layerfair import Client, Evaluation
from layerfair.config import Limits
from layerfair.server.api.version_watcher import align_timeout

SERVER_COUNT = 3
POLLER_COUNT = 12


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(
        tmp_path_factory.mktemp("idle"),
        server_count=SERVER_COUNT,
        member_count=POLLER_COUNT + 10,
        round_seconds=0.01,
        limits=Limits(member_requests_per_second=1e6),
    ) as cluster:
        connect_members(cluster)[0].complete_round()
        yield cluster


async def read_raft_index(server):
    async with connect(server) as store:
        return int((await store.gateway.call("maintenance/status", {}, 60))["raftIndex"])


def test_idle_cluster_adds_under_four_raft_entries_a_second(cluster):
    def count_entries(seconds):
        first_index = asyncio.run(read_raft_index(cluster.servers[0]))
        time.sleep(seconds)
        return asyncio.run(read_raft_index(cluster.servers[0])) - first_index

    wait_until(lambda: count_entries(4) < 16)


def test_waiting_client_probes_only_once_its_server_falls_silent(tmp_path, monkeypatch):
    with (
        start_cluster(tmp_path, round_seconds=0.01) as cluster,
        Client(cluster.member_kits["member-001"]) as client,
    ):
        server, pool, probe_times = cluster.servers[0], client.transport.pool, []
        start_probe = pool.start_probe

        def record_probe(url):
            probe_times.append(time.monotonic())
            return start_probe(url)

        monkeypatch.setattr(pool, "start_probe", record_probe)
        version = client.fetch_model().version
        with ThreadPoolExecutor(1) as executor:
            probe_times.clear()
            download = executor.submit(client.fetch_model, version, 60)
            time.sleep(7)
            early_count = len(probe_times)
            server.pause()
            try:
                wait_until(lambda: probe_times, timeout=8)
            finally:
                server.resume()
            model = client.fetch_model()
            client.submit_update(model, model.weights, Evaluation(1.0, sample_count=1))
            assert download.result().version == version + 1
    assert early_count == 0


REQUESTS = {
    "status": lambda member, _: member.request("GET", "/v1/status"),
    "download": lambda member, _: member.request("GET", "/v1/model"),
    "long-poll": lambda member, _: member.request("GET", "/v1/model?after_version=999&wait=0.1"),
    "duplicate-update": lambda member, model: member.put_update("u", model),
    "evaluation": lambda member, model: member.put_evaluation(model),
    "malformed": lambda member, _: member.request("PUT", "/v1/evaluations/0", b"{"),
}


@pytest.mark.parametrize(("index", "name"), list(enumerate(REQUESTS, POLLER_COUNT)))
def test_revocation_applies_to_the_next_request_of_a_known_member(cluster, index, name):
    members = [connect_members(cluster, server)[index] for server in range(SERVER_COUNT)]
    model, send_request = members[0].fetch_model(), REQUESTS[name]
    for member in members:
        assert send_request(member, model).status in (200, 204, 400)
    body = json.dumps({"member_id": members[0].member_id}).encode()
    assert RawApi(cluster.admin_kit).request("POST", "/v1/admin/members/revoke", body).status == 204
    for member in members:
        assert send_request(member, model).problem == (401, "unauthenticated")


def test_status_of_many_pollers_is_never_older_than_an_earlier_response(cluster):
    trainer = connect_members(cluster, 1)[-1]
    seen_versions = [trainer.fetch_model().version]
    last_version = seen_versions[0] + 4

    def poll_status(member):
        while (min_version := max(seen_versions)) < last_version:
            status = member.get_json("/v1/status")
            assert status["member_id"] == member.member_id
            assert status["published_version"] >= min_version
            seen_versions.append(status["published_version"])

    with ThreadPoolExecutor(POLLER_COUNT) as executor:
        results = executor.map(poll_status, connect_members(cluster)[:POLLER_COUNT])
        try:
            while max(seen_versions) < last_version:
                seen_versions.append(trainer.complete_round().version)
        finally:
            seen_versions.append(last_version)
        list(results)


@pytest.mark.parametrize("now", [1000.01, 1002.5, 1004.99])
def test_only_long_waits_end_early_and_together(now):
    assert now + align_timeout(30, now) == pytest.approx(1030)
    assert align_timeout(19, now) == 19
