"""All servers use the same `[rounds]` settings, whatever their own files contain."""

import json
from contextlib import ExitStack
from itertools import permutations

import pytest
from support.cluster import edit_file, restart_server, start_cluster
from support.commands import run_command
from support.raw_api import RawApi, connect_members

from layerfair.config import RoundSettings
from layerfair.metadata import Entry, Range, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.rounds.settings_agreement import plan_file_record


def edit_settings(server, **values):
    path = server.config.directory / "layerfair.toml"
    return edit_file(path, lambda document: document["rounds"].update(values))


def list_agreed_settings(files):
    """Record each (server name, settings) in turn, and return the agreed settings after each."""
    entries, agreed = {}, []
    snapshot = Snapshot(0, {})
    for server_name, values in files:
        transaction = plan_file_record(snapshot, "abc", server_name, RoundSettings(**values))
        entries |= {key: Entry(key, value, 1) for key, value in transaction.puts.items()}
        snapshot = Snapshot(0, {Range("", is_prefix=True): list(entries.values())})
        agreed.append(find_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings))
    return agreed


@pytest.mark.parametrize("order", list(permutations("abc")), ids="".join)
def test_differing_files_give_the_safe_or_the_most_common_value_in_any_order(order):
    files = {
        "a": {"report_visibility": "named", "retained_versions": 5, "min_updates": 9},
        "b": {"report_visibility": "named", "retained_versions": 5, "min_updates": 2},
        "c": {"report_visibility": "anonymous", "retained_versions": 50, "min_updates": 2},
    }
    files["b"]["release_approval"] = "manual"
    first, second, last = list_agreed_settings((name, files[name]) for name in order)
    assert first is None
    assert second.report_visibility == last.report_visibility == "anonymous"
    assert (last.retained_versions, last.min_updates, last.release_approval) == (50, 2, "manual")


def test_edited_value_is_reported_and_applies_only_once_every_file_has_it(tmp_path):
    def list_visibilities():
        members = (RawApi(cluster.member_kits["member-002"], index) for index in range(3))
        return [member.wait_for_report(1)["visibility"] for member in members]

    def list_problems():
        servers = RawApi(cluster.admin_kit).get_json("/v1/status")["servers"]
        return [[problem["code"] for problem in server["problems"]] for server in servers]

    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path, server_count=3, round_seconds=0.05))
        connect_members(cluster)[0].complete_round()
        for edited_count, server in enumerate(cluster.servers, 1):
            stack.enter_context(edit_settings(server, report_visibility="named"))
            restart_server(server)
            run_command(cluster.admin_kit, "cluster", "wait", "--timeout=60")
            if edited_count < 3:
                assert list_visibilities() == ["anonymous"] * 3
                expected = [["settings_mismatch"]] * edited_count + [[]] * (3 - edited_count)
                assert list_problems() == expected
                difference = 'report_visibility = "named" (agreed: "anonymous")'
                assert difference in run_command(cluster.admin_kit, "status")
                assert json.dumps(difference)[1:-1] in server.log_path.read_text()
        assert list_visibilities() == ["named"] * 3
        assert list_problems() == [[]] * 3
