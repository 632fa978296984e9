"""A member's saved state survives a power loss. As a script, this runs in a mount namespace."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from faults.namespaces import UNSHARE_COMMAND, Disk, can_create_namespaces
from support.cluster import create_small_weights
from support.members import EVALUATION, perturb_weights

from layerfair import Model
from layerfair.client.outbox import load_update, save_update
from layerfair.client.state import StateFile


def restart_disk(disk):
    disk.cut_power()
    assert disk.remount()


def check_state_after_power_losses(directory):
    disk = Disk(directory, 0)
    state_file = StateFile(disk.mount_point / "state" / "member")
    update_path = state_file.path.with_name("update.safetensors")
    for version in (1, 2):  # The first iteration creates the files, and the second replaces them.
        with state_file.edit() as state:
            state["version"] = version
        restart_disk(disk)
        assert state_file.read().get("version") == version

        model = Model(version, "0" * 64, create_small_weights())
        save_update(update_path, model, perturb_weights(model), EVALUATION, "float32")
        restart_disk(disk)
        assert load_update(update_path, "float32").base.version == version


def test_the_high_water_mark_and_the_saved_update_survive_a_power_loss(tmp_path):
    if not can_create_namespaces():
        pytest.skip("mounting a filesystem needs root")
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    command = [*UNSHARE_COMMAND, sys.executable, __file__, tmp_path]
    subprocess.run(command, env=environment, check=True)


if __name__ == "__main__":
    check_state_after_power_losses(Path(sys.argv[1]))
