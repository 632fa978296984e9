"""The documented rolling restart, and a backup, while members train."""

import threading
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.commands import run_command
from support.training_load import check_receipts, train_until, wait_for_rounds


def test_rolling_restart_under_load_loses_nothing(tmp_path):
    is_done = threading.Event()
    with (
        start_cluster(tmp_path / "cluster", server_count=3, round_seconds=0.3) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        kit = cluster.admin_kit
        members = [
            executor.submit(train_until, entry, is_done) for entry in cluster.member_kits.values()
        ]
        try:
            for server in cluster.servers:
                assert "1 can be stopped" in run_command(kit, "cluster", "wait")
                server.stop()
                assert "not healthy" in run_command(
                    kit, "cluster", "wait", "--timeout", 0, expected_code=1
                )
                wait_for_rounds(kit, 2)
                server.start()
            run_command(kit, "backup", "create", tmp_path / "backup")
            run_command(kit, "cluster", "wait")
        finally:
            is_done.set()
        receipts = [receipt for member in members for receipt in member.result()]
        check_receipts(kit, receipts)
    run_command(None, "backup", "verify", tmp_path / "backup")
