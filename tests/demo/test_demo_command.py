import os
import re
import subprocess
import sys

import psutil
from support.cluster import wait_until
from support.proxies import ConnectProxy

DEMO_COMMAND = (sys.executable, "-m", "layerfair.cli", "demo")


def run_demo(directory, *arguments, **environment):
    command = [*DEMO_COMMAND, *arguments]
    environment = os.environ | {"TMPDIR": str(directory)} | environment
    return subprocess.run(command, capture_output=True, text=True, env=environment, cwd=directory)


def test_default_demo_needs_no_etcd_or_proxy_and_lifts_the_worst_decile(tmp_path):
    with ConnectProxy([]) as proxy:
        proxy_url = proxy.url.replace("https", "http")
        result = run_demo(tmp_path, PATH="", https_proxy=proxy_url, no_proxy="")
    assert proxy.connection_count == 0
    assert result.returncode == 0, result.stderr
    assert float(re.search(r"Worst 10%.*([+-]\d+\.\d)", result.stdout)[1]) >= 10
    assert re.search(r"all (\d+) acknowledged updates: \1 are in exactly one", result.stdout)
    assert not list(tmp_path.iterdir())


def test_three_servers_finish_without_their_coordinator(tmp_path):
    result = run_demo(tmp_path, "--servers", "3", "--rounds", "4")
    assert result.returncode == 0, result.stderr
    assert re.search(
        r"Round 2: killed server-\d \(the coordinator\) with [12]\d of 24", result.stdout
    )
    assert "all 96 acknowledged updates: 96 are in exactly one committed round" in result.stdout


def test_several_servers_without_etcd_name_the_cause(tmp_path):
    # etcd is also sought beside `sys.executable`, so that names a directory without one.
    (tmp_path / "sitecustomize.py").write_text(
        f"import sys; sys.executable = {str(tmp_path / 'python')!r}"
    )
    import_path = os.pathsep.join([str(tmp_path), *sys.path])
    result = run_demo(tmp_path, "--servers", "3", PATH="", PYTHONPATH=import_path)
    assert result.returncode == 1
    assert result.stderr.startswith("error:")
    assert "needs etcd" in result.stderr


def test_sigterm_stops_the_servers_and_removes_their_files(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(DEMO_COMMAND, stdout=subprocess.PIPE, env=environment) as demo:
        assert any(line.startswith(b"Version  10") for line in demo.stdout)
        children = psutil.Process(demo.pid).children(recursive=True)
        demo.terminate()
        assert demo.wait(timeout=60) == 143
    assert children
    wait_until(lambda: not any(child.is_running() for child in children))
    assert not list(tmp_path.iterdir())
