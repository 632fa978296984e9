"""The record of an old round is a large value, and no server can read it."""

from support.backups import restore_cluster
from support.cluster import restart_server, start_cluster, wait_until
from support.commands import run_command
from support.injection import Injector, wait_until_healthy
from support.metadata_cluster import read_metadata
from support.raw_api import connect_members

from layerfair.rounds import keys
from layerfair.rounds.records import get_archive


def test_backups_and_archiving_continue_and_the_receipts_stay(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"storage.large_values.MAX_VALUE_BYTES": 1000})
    settings = {"round_seconds": 0.05, "evaluation_timeout": 0}
    with start_cluster(tmp_path / "source", **settings) as cluster:
        member, (server,) = connect_members(cluster)[0], cluster.servers
        for _ in range(4):
            member.complete_round()
        member.wait_for_report(4)

        def find_object_id():
            owners = read_metadata(cluster).list("value-owner/")
            key = keys.build_key(keys.ROUNDS, 2).encode()
            object_ids = [keys.parse_last_part(owner.key) for owner in owners if owner.value == key]
            return len(object_ids) == 1 and object_ids[0]

        (path,) = server.data_directory.glob(f"shards-v1/sealed/{wait_until(find_object_id)}.*")
        path.write_bytes(bytes(path.stat().st_size))
        restart_server(server)  # This empties the cache of values.
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup", "--timeout", 60)

        def check_answers(member):
            assert member.get_json("/v1/status")["lost_rounds"] == [[2, 2]]
            assert member.request("GET", "/v1/reports/2").problem == (404, "report_not_found")
            summaries = member.get_json("/v1/report-summaries?first_round=1&limit=3")["summaries"]
            assert [summary["round_number"] for summary in summaries] == [1, 3, 4]
            assert member.get_receipt("based-on-1")["state"] == "committed"

        check_answers(member)
        while member.complete_round().version < 41:
            pass
        wait_until(lambda: get_archive(read_metadata(cluster)).watermark == 8)
        member.wait_for_report(8)
        wait_until_healthy(cluster)
        check_answers(member)
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "new") as restored:
        member = connect_members(restored)[0]
        member.wait_for_report(4)
        check_answers(member)
