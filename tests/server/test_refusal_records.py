"""The operator sees why a member's uploads are refused, and no member does."""

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.raw_api import RawApi, assert_no_unexpected_errors, connect_members


@pytest.fixture
def cluster(tmp_path):
    settings = {"round_seconds": 0.1, "max_staleness": 1, "http_worker_count": 1}
    with start_cluster(tmp_path / "cluster", server_count=3, **settings) as cluster:
        yield cluster
        assert_no_unexpected_errors(cluster)


def count_refusals(cluster, server_index=0):
    response = RawApi(cluster.admin_kit, server_index).request("GET", "/v1/admin/members")
    return response.status == 200 and {
        (member["member_id"], refusal["code"]): refusal["count"]
        for member in response.json["members"]
        for refusal in member["refusals"]
    }


def test_every_server_shows_the_causes_until_an_update_is_acknowledged(cluster):
    fast, slow, _ = connect_members(cluster)
    old_model = slow.fetch_model()
    model = [fast.complete_round() for _ in range(3)][-1]
    for index in range(3):
        assert connect_members(cluster, index)[1].put_update("late", old_model).status == 409
    assert slow.put_update("bad", model, {"\x1b[2J" * 99: np.ones(1, np.float32)}).status == 422
    assert slow.put_update("x" * 200, model).status == 400
    expected = {
        (slow.member_id, code): count
        for code, count in {"stale_update": 3, "invalid_update": 1, "invalid_request": 1}.items()
    }
    wait_until(lambda: all(count_refusals(cluster, index) == expected for index in range(3)))
    output = run_command(cluster.admin_kit, "member", "list")
    assert "stale_update: base version 0 is 3 versions old" in output
    assert "upload of 1 member was refused" in run_command(cluster.admin_kit, "status")
    assert fast.get_json("/v1/status")["refused_member_count"] is None
    assert slow.put_update("current", model).status == 200
    assert count_refusals(cluster) == {}


def test_refusals_of_an_outage_are_saved_later_unless_the_retry_succeeded(cluster):
    first, second, _ = connect_members(cluster)
    model = first.fetch_model()
    assert first.put_update("update", model).status == 200
    for server in cluster.servers[1:]:
        server.kill()
    assert [member.put_update("update", model).status for member in (first, second)] == [503, 503]
    cluster.servers[1].start()
    assert wait_until(lambda: count_refusals(cluster)) == {(second.member_id, "unavailable"): 1}


def test_rotated_credential_is_attributed_until_the_member_is_revoked(cluster):
    member, other, _ = connect_members(cluster)
    model = member.fetch_model()
    run_command(cluster.admin_kit, "member", "rotate", member.member_id)
    assert member.put_update("update", model).status == 401
    wait_until(lambda: count_refusals(cluster) == {(member.member_id, "unauthenticated"): 1})
    run_command(cluster.admin_kit, "member", "revoke", member.member_id)
    assert member.put_update("update", model).status == 401
    assert other.put_update("update", model, b"invalid").status == 422
    assert wait_until(lambda: count_refusals(cluster)) == {(other.member_id, "invalid_update"): 1}
