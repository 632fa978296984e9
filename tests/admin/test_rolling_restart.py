"""The documented rolling restart, and a backup, while members train."""

import threading
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.members import EVALUATION, perturb_weights

from layerfair import Client
from layerfair.client import Transport


def train_until(kit, is_done):
    """Return the member's receipts, once they are final."""
    update_ids, version = [], -1
    with Client(kit) as client:
        while not is_done.is_set():
            model = client.fetch_model()
            assert model.version >= version
            version = model.version
            receipt = client.submit_update(model, perturb_weights(model), EVALUATION)
            update_ids.append(receipt.update_id)
            model = client.fetch_model(after_version=receipt.round_number - 1, timeout=120)
            client.submit_evaluation(model, EVALUATION)
        wait_until(lambda: client.get_report(receipt.round_number))
        return [client.get_receipt(update_id) for update_id in update_ids]


def wait_for_rounds(kit, round_count):
    with Transport(kit) as admin:
        version = admin.get_status()["committed_version"] + round_count
        wait_until(lambda: admin.get_status()["committed_version"] >= version)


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
        assert {receipt.state for receipt in receipts} == {"committed"}
        with Client(cluster.admin_kit) as client:
            listed = [
                (update["update_id"], number)
                for number in range(1, max(receipt.round_number for receipt in receipts) + 1)
                for update in client.get_report(number)["updates"]
            ]
    assert sorted(listed) == sorted((entry.update_id, entry.round_number) for entry in receipts)
    run_command(None, "backup", "verify", tmp_path / "backup")
