"""Live settings, status, reports and the audit log."""

import csv
import io
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.members import EVALUATION, perturb_weights, publish_next_version

from layerfair import Client
from layerfair.client import ApiError, Transport

SETTINGS = "/v1/admin/settings"


def test_pause_keeps_the_round_open_until_resume(cluster):
    run_command(cluster.admin_kit, "cluster", "pause")
    with Client(cluster.member_kits["member-001"]) as client:
        model = client.fetch_model()
        client.submit_update(model, perturb_weights(model), EVALUATION)
        first_line = run_command(cluster.admin_kit, "status").splitlines()[0]
        assert first_line == "Round 1 stays open: an administrator paused training."
        assert "paused" in run_command(cluster.admin_kit, "report", expected_code=1)
        run_command(cluster.admin_kit, "cluster", "resume")
        assert client.fetch_model(after_version=0, timeout=60).version == 1
    assert [entry["details"]["after"] for entry in read_json(cluster.admin_kit, "audit")] == [
        {"paused": True},
        {"paused": False},
    ]


def test_override_applies_and_can_be_dropped(cluster):
    result = read_json(cluster.admin_kit, "cluster", "set", "min-updates=3", "strategy=min-norm")
    assert result["overrides"] == {"min_updates": 3, "strategy": "min-norm"}
    assert "0 of the 3 updates" in run_command(cluster.member_kits["member-001"], "status")
    result = read_json(cluster.admin_kit, "cluster", "set", "min_updates=default")
    assert result["overrides"] == {"strategy": "min-norm"}
    assert result["settings"]["min_updates"] == 1


def test_invalid_setting_is_named_and_changes_nothing(admin):
    for name, value in [
        ("round_seconds", 0),
        ("round_seconds", float("nan")),
        ("min_updates", True),
        ("min_updates", 1.5),
        ("strategy", "best"),
        ("paused", "maybe"),
        ("round_second", None),
    ]:
        with pytest.raises(ApiError, match=name) as raised:
            admin.request_json("PATCH", SETTINGS, body={"max_staleness": 2, name: value})
        assert raised.value.status == 400
    assert admin.request_json("GET", SETTINGS)["overrides"] == {}
    assert admin.request_json("GET", "/v1/admin/audit")["entries"] == []


def test_delayed_retry_does_not_undo_a_later_action(admin):
    def set_paused(request_id, is_paused):
        query = {"request_id": request_id}
        return admin.request_json("PATCH", SETTINGS, body={"paused": is_paused}, query=query)

    set_paused("first", True)
    set_paused("second", False)
    assert set_paused("first", True)["settings"]["paused"] is False
    assert len(admin.request_json("GET", "/v1/admin/audit")["entries"]) == 2
    with pytest.raises(ApiError, match="another request"):
        set_paused("first", False)


def test_concurrent_actions_and_retries_get_one_entry_each(cluster, admin):
    def set_min_updates(count):
        query = {"request_id": f"request-{count}"}
        admin.request_json("PATCH", SETTINGS, body={"min_updates": count}, query=query)

    counts = range(2, 112)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(set_min_updates, sorted([*counts, *counts])))
    entries = read_json(cluster.admin_kit, "audit")
    assert [entry["number"] for entry in entries] == list(range(1, len(counts) + 1))
    after = [entry["details"]["after"]["min_updates"] for entry in entries]
    assert sorted(after) == list(counts)
    assert [entry["details"]["before"]["min_updates"] for entry in entries] == [1, *after[:-1]]
    assert read_json(cluster.admin_kit, "audit", "--last", 15) == entries[-15:]


def test_report_as_table_json_and_csv(cluster):
    with Client(cluster.member_kits["member-002"]) as client:
        publish_next_version(client)
        report = wait_until(lambda: client.get_report(1))
    assert read_json(cluster.member_kits["member-002"], "report") == report
    lines = run_command(cluster.admin_kit, "report", 1).splitlines()
    assert lines[-3].split()[:2] == ["member-002", "80.0%"]
    text = run_command(cluster.admin_kit, "report", "--csv").removeprefix("\ufeff")
    assert [row["accuracy"] for row in csv.DictReader(io.StringIO(text))] == ["", "0.8", ""]
    message = run_command(cluster.admin_kit, "report", 9, expected_code=1)
    assert "last committed round is 1" in message


def test_member_cannot_administer(cluster):
    kit = cluster.member_kits["member-001"]
    assert "administrator kit" in run_command(kit, "cluster", "pause", expected_code=1)
    with Transport(kit) as transport, pytest.raises(ApiError) as raised:
        transport.request_json("PATCH", SETTINGS, body={"paused": True})
    assert raised.value.code == "forbidden"


def test_missing_kit_is_explained(tmp_path):
    assert "LAYERFAIR_KIT" in run_command(None, "status", expected_code=1, cwd=tmp_path)


def test_status_names_every_server_without_a_majority(tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        for server in cluster.servers[1:]:
            server.kill()
        wait_until(lambda: not cluster.servers[0].is_ready())
        message = run_command(cluster.admin_kit, "status", expected_code=1)
    assert f"{cluster.servers[0].url} answers: no majority" in message
    assert all(f"{server.url} does not answer" in message for server in cluster.servers[1:])
