"""`benchmarks/round.py` against real servers, at a small size."""

import json
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from safetensors.numpy import load_file, save_file
from support.cluster import start_cluster, wait_until

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "round.py"
WORKLOAD = ("--members", 6, "--live", 4, "--rounds", 3, "--parameters", "2e5", "--layers", 5)


def start_script(*arguments):
    command = [sys.executable, SCRIPT_PATH, *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def read_output(process, expected_exit_code=0):
    output, _ = process.communicate()
    assert process.returncode == expected_exit_code, output
    return output


def run_script(*arguments, expected_exit_code=0):
    return read_output(start_script(*arguments), expected_exit_code)


def test_local_run_survives_the_kill_of_its_coordinator(tmp_path):
    json_path = tmp_path / "figures.json"
    output = run_script("local", "--servers", 3, *WORKLOAD, "--kill-round", 2, "--json", json_path)
    assert "Version 3 matches the float64 reference: 2 members in history" in output
    first, second, _ = json.loads(json_path.read_text())["rounds"]
    assert [kill["is_coordinator"] for kill in second["kills"]] == [True]
    assert 0 < first["close_to_first_byte"] <= first["close_to_first_download"]
    assert first["close_to_first_download"] < first["whole_round"]
    assert len(first["servers"]) == 3
    assert first["peak_memory_gb"] > 0.01
    assert min(first["etcd_requests_per_update"], first["raft_entry_count"]) > 1
    assert "raft_entry_count" not in second


def test_killed_server_is_restarted(tmp_path):
    json_path = tmp_path / "figures.json"
    options = ("--kill-round", 2, "--restart-seconds", 0, "--json", json_path)
    assert "Version 3 matches" in run_script("local", "--servers", 1, *WORKLOAD, *options)
    second = json.loads(json_path.read_text())["rounds"][1]
    (kill,), (restart,) = second["kills"], second["restarts"]
    assert kill["time"] < restart["time"]


def test_kill_delay(tmp_path):
    json_path = tmp_path / "figures.json"
    options = ("--kill-round", 1, "--kill-delay", 1, "--close-delay", 2, "--json", json_path)
    assert "Version 3 matches" in run_script("local", "--servers", 3, *WORKLOAD, *options)
    (kill,) = json.loads(json_path.read_text())["rounds"][0]["kills"]
    assert kill["seconds_after_close"] >= 1


def test_close_delay(tmp_path):
    json_path = tmp_path / "figures.json"
    run_script("local", "--servers", 1, *WORKLOAD, "--close-delay", 1, "--json", json_path)
    delays = [
        figures["last_ack_to_close"] for figures in json.loads(json_path.read_text())["rounds"]
    ]
    assert len(delays) == 3
    assert min(delays) > 0.5


def test_close_delay_applies_if_the_pause_after_a_close_is_slow(tmp_path):
    launcher = f"""
import runpy, sys, time
sys.path.insert(0, {str(SCRIPT_PATH.parent)!r})
from round_support import members
set_paused = members._set_paused
members._set_paused = lambda admin, value: (time.sleep(3 * value), set_paused(admin, value))
runpy.run_path({str(SCRIPT_PATH)!r}, run_name="__main__")
"""
    json_path = tmp_path / "figures.json"
    options = ("--close-delay", 1, "--timeout", 120, "--json", json_path)
    arguments = map(str, ("local", "--servers", 1, *WORKLOAD, *options))
    subprocess.run([sys.executable, "-c", launcher, *arguments], check=True)
    rounds = json.loads(json_path.read_text())["rounds"]
    assert [figures["last_ack_to_close"] > 0.5 for figures in rounds] == [True] * 3


def test_observer_times_a_whole_download(tmp_path):
    json_path = tmp_path / "figures.json"
    run_script("local", "--servers", 1, *WORKLOAD, "--observer", "--json", json_path)
    figures = json.loads(json_path.read_text())["rounds"][-1]
    assert figures["close_to_whole_download"] > figures["close_to_publish"]


def test_members_can_request_headers_only(tmp_path):
    json_path = tmp_path / "figures.json"
    options = ("--downloads", "headers", "--transfers", 1, "--arrival-seconds", 0, 1)
    run_script("local", "--servers", 1, *WORKLOAD, *options, "--json", json_path)
    figures = json.loads(json_path.read_text())["rounds"][-1]
    assert figures["close_to_first_byte"] > figures["close_to_publish"]
    assert (figures["download_mb"], figures["close_to_first_download"]) == (0, None)


def test_shards_and_monitors_run_against_an_existing_deployment(tmp_path):
    run_script("model", *WORKLOAD, "--output", tmp_path / "model.safetensors")
    weights = load_file(tmp_path / "model.safetensors")
    settings = {"min_updates": 4, "round_seconds": 0.05, "evaluation_timeout": 600}
    with start_cluster(tmp_path, weights, server_count=3, member_count=6, **settings) as cluster:
        monitors = [
            start_script(
                *("monitor", "--pid", server.pid, "--name", server.config.address.name),
                *("--kill-round", 2, "--admin-kit", cluster.admin_kit),
                *("--output", tmp_path / f"{server.pid}.jsonl"),
            )
            for server in cluster.servers
        ]
        wait_until(lambda: len(list(tmp_path.glob("*.jsonl"))) == 3)
        kits = cluster.member_kits["member-001"].parent
        command = ("members", *WORKLOAD, "--kits", kits, "--processes", 1, "--output")
        shards = [
            start_script(*command, tmp_path / f"{i}.jsonl", "--shard", f"{i}/2") for i in (0, 1)
        ]
        for shard in shards:
            read_output(shard)
        assert sum(server.is_running() for server in cluster.servers) == 2
        run_script("export", *WORKLOAD, "--admin-kit", cluster.admin_kit, "--directory", tmp_path)
        assert "has version 3" in run_script(*command, tmp_path / "unused", expected_exit_code=1)
    for monitor in monitors:
        read_output(monitor)
    paths = list(tmp_path.glob("*.jsonl"))
    assert "(coordinator)" in run_script("summarize", *paths)
    assert "Version 3 matches" in run_script("verify", "--directory", tmp_path)
    wrong_strategy = run_script(
        "verify", "--directory", tmp_path, "--strategy", "min-norm", expected_exit_code=1
    )
    assert "version 1 differs" in wrong_strategy


def test_stand_in_row_is_timed_and_verified(tmp_path):
    options = ("--rounds", 5, "--stand-ins", "--await-stand-in", 5, "--directory", tmp_path)
    json_path = tmp_path / "figures.json"
    output = run_script("local", "--servers", 1, *WORKLOAD, *options, "--json", json_path)
    assert "Version 5 matches the float64 reference: 2 members in history, a stand-in" in output
    *earlier, last = json.loads(json_path.read_text())["rounds"]
    assert not any("overdue_count" in figures for figures in earlier)
    assert (last["overdue_count"], last["represented_count"], last["stand_in_age"]) == (2, 2, 0)
    assert min(last["publish_to_stand_in"], last["stand_in_cpu"], last["worker_memory_gb"]) > 0
    path = tmp_path / "stand-in-4.safetensors"
    save_file({name: -array for name, array in load_file(path).items()}, path)
    output = run_script("verify", "--directory", tmp_path, expected_exit_code=1)
    assert "version 5 differs" in output


def test_network_probe():
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        addresses = ",".join(f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners)
    command = ("network", "--addresses", addresses, "--seconds", 0.5)
    processes = [start_script(*command, "--index", index) for index in range(3)]
    rates = [json.loads(read_output(process))["received_gb_per_second"] for process in processes]
    assert min(rates) > 0


def test_disk_probe_removes_its_files(tmp_path):
    result = json.loads(run_script("disk", "--directory", tmp_path, "--gigabytes", 0.03))
    assert result["written_gb_per_second"] > 0
    assert not list(tmp_path.iterdir())
