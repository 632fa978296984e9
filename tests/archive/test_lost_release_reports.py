"""The report of a release is a large value, and no server can read it."""

import subprocess
import sys

from support.cluster import restart_server, start_cluster, wait_until
from support.commands import run_command
from support.injection import Injector
from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import read_metadata
from support.raw_api import connect_members

from layerfair.rounds import keys


@mark_known_issue("nothing can declare the report of a release lost")
def test_backups_continue_without_the_report_of_a_release(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"storage.large_values.MAX_VALUE_BYTES": 1000})
    settings = {"round_seconds": 0.05, "evaluation_timeout": 0}
    with start_cluster(tmp_path / "source", member_count=40, **settings) as cluster:
        member, (server,) = connect_members(cluster)[0], cluster.servers
        member.complete_round()
        run_command(cluster.admin_kit, "model", "release", 1)

        def list_object_ids():
            return [
                keys.parse_last_part(owner.key)
                for owner in read_metadata(cluster).list("value-owner/")
                if owner.value.decode().startswith(keys.RELEASE_RESULTS)
            ]

        object_id = wait_until(list_object_ids)[-1]
        (path,) = server.data_directory.glob(f"shards-v1/sealed/{object_id}.*")
        path.write_bytes(bytes(path.stat().st_size))
        restart_server(server)  # This empties the cache of values.
        arguments = ["backup", "create", tmp_path / "backup", "--kit", cluster.admin_kit]
        command = [sys.executable, "-m", "layerfair.cli", *arguments, "--timeout=10"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        check_promise(result.returncode == 0, result.stderr)
