import json
import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress

import psutil
import pytest
from support.cluster import create_small_weights, wait_until

from layerfair import Client
from layerfair.tensors.model_file import write_model

SIGNAL_INSIDE_POLL = """
import os, signal, sys
from layerfair.cli.main import main
def send_signal(frame, event, function):
    if event == "c_return" and frame.f_code.co_name == "_internal_poll":
        sys.setprofile(None)  # Popen.poll has just acquired its lock.
        os.kill(os.getpid(), signal.SIGTERM)
sys.setprofile(send_signal)
main()
"""


def list_group(group_id):
    processes = []
    for process in psutil.process_iter():
        with suppress(OSError, psutil.Error):
            if os.getpgid(process.pid) == group_id and process.status() != psutil.STATUS_ZOMBIE:
                processes.append(process.name())
    return processes


@contextmanager
def run_local_cluster(directory, stop_signal):
    description_path = directory / "D" / "cluster.json"
    description_path.unlink(missing_ok=True)
    command = [sys.executable, "-m", "layerfair.cli", "local-cluster", "--directory", "D"]
    command += ["--servers", "3", "--members", "2", "--model", "initial.safetensors"]
    command += ["--round-seconds", "5", "--evaluation-timeout", "2", "--min-updates", "1"]
    command += ["--release-interval", "4", "--release-approval", "manual"]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            wait_until(lambda: description_path.exists() or process.poll() is not None, 240)
            yield json.loads(description_path.read_text())
            assert process.poll() is None
        finally:
            process.send_signal(stop_signal)
    assert process.returncode == 0


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_command_runs_stops_and_resumes(tmp_path, stop_signal):
    write_model(create_small_weights(), tmp_path / "initial.safetensors")
    with run_local_cluster(tmp_path, stop_signal) as first:
        assert list(first["member_kits"]) == ["member-001", "member-002"]
        assert all("etcd" in list_group(server["pid"]) for server in first["servers"])
        victim = first["servers"][0]
        os.killpg(victim["pid"], signal.SIGKILL)
        wait_until(lambda: not list_group(victim["pid"]))
        with Client(first["member_kits"]["member-001"]) as client:
            digest = client.fetch_model().digest
            settings = client.get_status()["settings"]
        assert (settings["release_interval"], settings["release_approval"]) == (4, "manual")
    assert not any(list_group(server["pid"]) for server in first["servers"])

    with run_local_cluster(tmp_path, stop_signal) as second:
        assert [s["command"] for s in second["servers"]] == [s["command"] for s in first["servers"]]
        with Client(second["member_kits"]["member-002"]) as client:
            assert client.fetch_model().digest == digest


def test_signal_inside_a_poll_of_a_server_stops_the_command(tmp_path):
    write_model(create_small_weights(), tmp_path / "initial.safetensors")
    command = [sys.executable, "-c", SIGNAL_INSIDE_POLL, "local-cluster", "--directory=D"]
    subprocess.run([*command, "--model=initial.safetensors"], cwd=tmp_path, check=True, timeout=120)
