"""After an upgrade, the stored updates and the scores of earlier rounds still count."""

import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest
from safetensors.numpy import save_file
from support.backups import restore_cluster
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.moves import list_server_options
from support.raw_releases import ReleaseDriver, put_pair
from support.released import extract_release
from support.score_history import RetryingApi

from layerfair import FairAggregator
from layerfair._support.serialization import decode_json
from layerfair.backup.manifest import get_object_name
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.rounds import keys
from layerfair.rounds.records import Checkpoint, Published, get_record

WRITE_AGGREGATOR = """
import sys
import numpy as np
from layerfair import FairAggregator, MemberUpdate

weights = {"layer.weight": np.ones(32, np.float32)}
aggregator = FairAggregator(weights, max_staleness=2, retained_version_count=5)
delta = {"layer.weight": np.full(32, 0.01, np.float32)}
for version, member_id in enumerate(["absent", "regular", "regular", "late", "regular"]):
    base_version = version - 2 * (member_id == "late")
    aggregator.aggregate([MemberUpdate(member_id, delta, 0.5, 100, base_version=base_version)])
aggregator.save(sys.argv[1])
"""


@pytest.mark.parametrize("is_restored", [False, True])
def test_rollback_keeps_the_updates_of_earlier_rounds(tmp_path, monkeypatch, is_restored):
    save_file({"layer.weight": np.ones(32, np.float32)}, path := tmp_path / "initial.safetensors")
    reservations = reserve_free_blocks(1)
    command = ["init", "--model", path, "--members=3", *list_server_options(reservations)]
    command += ["--round-seconds=0.01", "--evaluation-timeout=0"]
    with ExitStack() as stack:
        with monkeypatch.context() as context:
            context.setenv("PYTHONPATH", extract_release("0.3.0", tmp_path / "old")["PYTHONPATH"])
            run_command(None, *command, "--directory", tmp_path / "deployment")
            cluster = LocalCluster(Deployment(tmp_path / "deployment"), reservations.values())
            driver = ReleaseDriver(stack.enter_context(cluster))
            _, absent, late = driver.members
            # Both updates have base version 1, and rounds 2 and 3 apply them.
            base = driver.complete_round()
            for version, member in enumerate((absent, late), 1):
                assert member.put_update("only", base).status == 200
                member.put_evaluation(member.fetch_model(version))
            while driver.complete_round().version < 5:
                pass
            run_command(cluster.admin_kit, "backup", "create", tmp_path / "old-backup")
        cluster.servers[0].stop()
        if is_restored:  # This also archives the rounds.
            paths = (tmp_path / "old-backup", tmp_path / "restored")
            cluster = stack.enter_context(restore_cluster(cluster, *paths, server_count=1))
        else:
            cluster.start()
        driver = ReleaseDriver(cluster)
        driver.member.put_evaluation(driver.member.fetch_model())
        version = driver.complete_round().version
        run_command(cluster.admin_kit, "model", "rollback", 2)
        driver.member.fetch_model(version)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        reference = get_record(read_metadata(cluster), keys.PUBLISHED, Published).checkpoint
    content = (tmp_path / "backup" / get_object_name(reference)).read_bytes()
    assert decode_json(Checkpoint, content).state.stored_member_ids == (absent.member_id,)


def test_restore_of_an_aggregator_file_keeps_the_updates_of_earlier_rounds(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", extract_release("0.3.0", tmp_path / "old")["PYTHONPATH"])
    path = tmp_path / "aggregator.safetensors"
    subprocess.run([sys.executable, "-c", WRITE_AGGREGATOR, path], check=True)
    aggregator = FairAggregator.load(path)
    aggregator.aggregate([], restore_version=3)
    assert aggregator.state.stored_member_ids == ("absent",)


def test_replaced_release_has_the_late_scores_of_its_ancestors(tmp_path, monkeypatch):
    save_file({"layer.weight": np.ones(32, np.float32)}, path := tmp_path / "initial.safetensors")
    reservations = reserve_free_blocks(1)
    command = ["init", "--model", path, "--members=3", *list_server_options(reservations)]
    command += ["--round-seconds=0.01", "--evaluation-timeout=0"]
    with ExitStack() as stack:
        with monkeypatch.context() as context:
            context.setenv("PYTHONPATH", extract_release("0.3.0", tmp_path / "old")["PYTHONPATH"])
            run_command(None, *command, "--directory", tmp_path / "deployment")
            cluster = LocalCluster(Deployment(tmp_path / "deployment"), reservations.values())
            driver = ReleaseDriver(stack.enter_context(cluster))
            absent = driver.members.pop()
            ancestor, released = driver.complete_round(), driver.complete_round()
            assert absent.put_evaluation(ancestor, accuracy=0.2).status == 204
            run_command(cluster.admin_kit, "model", "release", released.version)
        cluster.servers[0].stop()
        cluster.start()
        run_command(cluster.admin_kit, "model", "replace", path)
        run_command(cluster.admin_kit, "cluster", "set", "release_interval=3")
        driver.members = [RetryingApi(cluster.member_kits[m.member_id]) for m in driver.members]
        driver.member, driver.admin = driver.members[0], RetryingApi(cluster.admin_kit)
        assert put_pair(driver.member, driver.open_candidate(), 0.9, 0.9).status == 204
        run_command(cluster.admin_kit, "model", "release", released.version)
        release = driver.admin.get_json("/v1/candidates/1")["release"]
    assert release["headline"]["all_members"]["worst_decile"] == 0.2
