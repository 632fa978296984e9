"""Eligible members in revocations, long lists, copies of the history and `verify`."""

import json

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.injection import Injector
from support.models import add_model, connect_to_model
from support.nginx import run_nginx
from support.proxies import copy_kit
from support.raw_api import RawApi, connect_members, read_response

from layerfair.admin_actions.audit import Action, Change, Origin, apply_action
from layerfair.errors import RequestError
from layerfair.metadata import Transaction
from layerfair.metadata.store import MAX_TRANSACTION_OPERATIONS
from layerfair.protocol.kit import load_kit


def test_revocation_is_not_named_in_a_model_that_excludes_the_member(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.05) as cluster:
        add_model(cluster, "ach", "--member", "member-001")
        run_command(cluster.admin_kit, "member", "revoke", "member-002")
        member = connect_to_model(cluster, "ach")[0]
        member.wait_for_report(member.complete_round().version)
        report = RawApi(cluster.admin_kit).get_json("/v1/models/ach/reports/1")
        assert "member-002" not in json.dumps(report)


def test_verify_uses_only_the_eligible_members(tmp_path):
    with start_cluster(tmp_path / "cluster", round_seconds=0.2) as cluster:
        add_model(cluster, "ach", "--member", "member-001", "--member", "member-003")
        options = ("--model", "ach", "--seconds", 3, "--history", tmp_path / "history")
        assert "No violation" in run_command(None, "verify", cluster.directory, *options)


def test_long_member_list_passes_a_proxy(tmp_path):
    member_ids = [f"credit-union-with-a-long-name-{index:03}" for index in range(300)]
    (list_path := tmp_path / "members.csv").write_text("\n".join(["member_id", *member_ids]))
    with start_cluster(tmp_path / "cluster") as cluster:
        run_command(cluster.admin_kit, "member", "add", *member_ids)
        upstream_url, directory = load_kit(cluster.admin_kit).server_urls[0], tmp_path / "nginx"
        directory.mkdir()
        certificate_path = cluster.servers[0].config.directory / "server.pem"
        with run_nginx(directory, certificate_path, upstream_url, {"proxy": ""}) as url:
            copy_kit(cluster.admin_kit, kit := tmp_path / "proxied", [f"{url}/proxy"])
            run_command(kit, "models", "add", "ach", "--from", "default", "--members", list_path)
        models = RawApi(cluster.admin_kit).get_json("/v1/admin/members")["models"]
        assert models[0]["member_ids"] == member_ids


async def test_change_beyond_the_transaction_limit_is_refused_with_its_cause(store):
    deletes = [f"key/{index}" for index in range(MAX_TRANSACTION_OPERATIONS)]
    action = Action("model.members", None, [], lambda _: Change(Transaction(deletes=deletes), {}))
    with pytest.raises(RequestError, match="split it into 2 or more requests"):
        await apply_action(store, action, Origin("request", None))


def test_history_is_copied_while_its_source_trains(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, round_seconds=0.05, retained_versions=1) as cluster:
        member, administrator = connect_members(cluster)[0], RawApi(cluster.admin_kit)
        member.wait_for_report(member.complete_round().version)
        options = {"source": {"model_name": "default", "includes_history": True}}
        headers = {"Layerfair-Model-Options": json.dumps(options)}
        injector.arm("before_declare_update", "delay")
        with administrator.start_request("PUT", "/v1/admin/models/copy", b"", headers) as request:
            injector.wait_for_fault(cluster, "before_declare_update", "delay")

            def list_update_files():
                return set(cluster.servers[0].data_directory.glob("shards-v1/**/update-*"))

            held_paths = list_update_files()
            member.complete_round()
            later_paths = list_update_files() - held_paths
            member.complete_round()
            wait_until(lambda: later_paths.isdisjoint(list_update_files()), timeout=180)
            injector.resume()
            assert read_response(request).json["copied_update_count"] == 1
        assert len(read_json(cluster.admin_kit, "models", "list")) == 2
