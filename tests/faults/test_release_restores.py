"""Members' releases keep their promises across the restore of a backup taken under load."""

from contextlib import ExitStack

from faults.testbed import create_weights
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import run_command

from layerfair import Client
from layerfair.verification import Fault, Workload, load_history
from layerfair.verification.checker import RELEASE_CHECKS
from layerfair.verification.release_timeline import BACKUP_RESTORE_KIND, list_whole_reports


def test_no_release_is_forked_or_older_after_two_restores(tmp_path):
    """A restore loses the rounds after its backup, so only the checks of releases apply."""
    settings = {"round_seconds": 0.3, "evaluation_timeout": 0.2, "release_interval": 2}
    cluster = start_cluster(tmp_path / "source", create_weights(), 3, member_count=8, **settings)
    with ExitStack() as servers, Client(cluster.admin_kit) as admin:

        def wait_for_next_release():
            number = wait_until(admin.fetch_release).number
            wait_until(lambda: admin.fetch_release().number > number, timeout=120, interval=0.2)

        servers.enter_context(cluster)
        with Workload(cluster.member_kits.values(), tmp_path / "history") as workload:
            for index in range(2):
                wait_for_next_release()
                start, backup_directory = workload.writer.get_time(), tmp_path / f"backup-{index}"
                run_command(cluster.admin_kit, "backup", "create", backup_directory)
                wait_for_next_release()
                for _ in range(3):
                    run_command(cluster.admin_kit, "model", "release", workload.latest_version - 1)
                servers.close()
                end = workload.writer.get_time()
                workload.writer.write_fault(Fault(BACKUP_RESTORE_KIND, start, end))
                options = ("--last-version", (lost_version := workload.latest_version) + 2)
                directory = tmp_path / f"restored-{index}"
                cluster = restore_cluster(cluster, backup_directory, directory, *options)
                servers.enter_context(cluster)
                ranges = admin.get_status()["discarded_versions"]
                assert any(first <= lost_version <= last for first, last in ranges)
            wait_for_next_release()
    history = load_history(tmp_path / "history")
    assert history.select_events("audit", 200)
    assert [violation for check in RELEASE_CHECKS for violation in check(history)] == []
    origins = [event.response["origin"] for event in list_whole_reports(history, "release")]
    assert origins.count("backup") == 2
