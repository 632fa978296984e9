"""A fixed subset of the fault campaign. A failure prints the schedule and the violations."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from faults.namespaces import can_create_namespaces
from faults.scenarios import list_scenarios
from faults.summary import RESULT_FILE_NAME
from faults.topology_scenarios import MAX_WAIT_SECONDS
from support.etcd_versions import OLDER_ETCD, requires_older_etcd

NETWORK_KINDS = ["partition", "one_way_partition", "link_bypassing_coordinator", "lost_replies"]
MACHINE_KINDS = ["cluster_power_loss", "full_disk", "slow_disk", "clock_skew"]
INPUT_KINDS = ["mismatched_configuration", "extreme_majority", "credential_rotated"]


@pytest.mark.parametrize(
    ("server_count", "seed", "kinds"),
    [
        pytest.param(3, 1, ["paused_coordinator", "corrupt_fragments"], id="processes"),
        pytest.param(3, 2, NETWORK_KINDS + MACHINE_KINDS, id="networks_and_machines"),
        pytest.param(3, 4, ["deposed_etcd_leader"], id="deposed_etcd_leader"),
        pytest.param(
            3, 6, ["model_replaced_during_fault", "model_replaced_then_fault"], id="model"
        ),
        pytest.param(5, 5, ["lost_write_empty_disk", "lost_write_old_disk"], id="lost_write"),
        pytest.param(3, 3, ["paused_http_worker", "killed_control"], id="single_processes"),
        pytest.param(3, 7, INPUT_KINDS, id="inputs"),
        pytest.param(
            3, 14, ["dropped_all_ports", "etcd_quota"], id="dropped_connections_and_quota"
        ),
        pytest.param(3, 15, ["long_partition"], id="long_partition"),
        pytest.param(3, 16, ["lost_dns_names", "dns_outage"], id="dns_timeouts"),
    ],
)
def test_promises_hold_during_faults(tmp_path, server_count, seed, kinds):
    run_campaign(tmp_path, server_count, seed, kinds)


@requires_older_etcd
def test_promises_hold_with_the_oldest_etcd(tmp_path, monkeypatch):
    (tmp_path / "etcd").symlink_to(shutil.which(OLDER_ETCD))
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    run_campaign(tmp_path, 3, 4, ["deposed_etcd_leader", "empty_disk", "etcd_quota"])


def test_promises_hold_with_sketches_and_compiled_kernels(tmp_path):
    kinds = ["paused_coordinator", "corrupt_fragments"]
    run_campaign(tmp_path, 3, 11, kinds, "--sketched", "--parameters", 600_000)


def test_promises_hold_and_stand_ins_resume_with_an_absent_member(tmp_path):
    pytest.importorskip("torch")
    kinds = ["paused_coordinator", "empty_disk", "corrupt_fragments"]
    run_campaign(tmp_path, 3, 13, kinds, "--stand-ins")


def test_promises_hold_for_each_of_several_models(tmp_path):
    run_campaign(tmp_path, 5, 13, ["paused_coordinator"], "--models", 2_000, 200_000)


def test_promises_hold_with_merged_metadata_requests(tmp_path):
    run_campaign(tmp_path, 3, 12, ["deposed_etcd_leader", "paused_control"], "--merged")


@pytest.mark.parametrize(
    ("seed", "kinds"),
    [
        (8, ["coordinator_cannot_store", "follower_cannot_store", "coordinator_outside_majority"]),
        (9, ["throttled_coordinator", "throttled_etcd_leader"]),
        (10, ["topology_one_way", "topology_per_port", "topology_mixed"]),
    ],
    ids=["cut_roles", "throttled_roles", "random"],
)
def test_members_keep_training_while_a_majority_is_connected(tmp_path, seed, kinds):
    options = ("--parameters", 250_000, "--hold-seconds", MAX_WAIT_SECONDS + 3)
    result = run_campaign(tmp_path, 5, seed, kinds, *options)
    assert sum(bool(gap["member_waits"]) for gap in result["fault_gaps"]) >= 2


def run_campaign(tmp_path, server_count, seed, kinds, *other_options):
    if missing_kinds := set(kinds) - set(list_scenarios(can_create_namespaces())):
        pytest.skip(f"{sorted(missing_kinds)} need root, nftables, iproute2 or libfaketime")
    directory = tmp_path / "campaign"
    options = [
        "--servers",
        server_count,
        "--seed",
        seed,
        "--directory",
        directory,
        "--kinds",
        *kinds,
        *other_options,
    ]
    import_paths = [str(Path(__file__).parents[1]), *sys.path]
    process = subprocess.run(
        [sys.executable, "-m", "faults.campaign", *map(str, options)],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(import_paths)},
        check=False,
    )
    assert process.returncode == 0
    result = json.loads((directory / RESULT_FILE_NAME).read_text())
    assert sorted(gap["fault"]["kind"] for gap in result["fault_gaps"]) == sorted(kinds)
    assert result["replayed_round_count"] > len(kinds)
    return result
