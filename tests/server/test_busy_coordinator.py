"""A control process that computes for seconds keeps its role, and one that never ends loses it."""

import os
import signal
import time

import pytest
from support.cluster import get_control_process, start_cluster, wait_until
from support.injection import wait_until_healthy
from support.metadata_cluster import read_metadata

from layerfair.rounds import keys

# The handler runs on the event loop's thread.
SPINNING_HOOK = """
import pathlib, signal, time

def spin(*_):
    path = pathlib.Path({path!r})
    deadline = time.monotonic() + float(path.read_text())
    while time.monotonic() < deadline and path.exists():
        sum(range(100_000))
    path.unlink(missing_ok=True)

signal.signal(signal.SIGUSR1, spin)
"""


@pytest.mark.slow
def test_computing_coordinator_is_replaced_only_if_it_does_not_finish(tmp_path, monkeypatch):
    (hooks := tmp_path / "hooks").mkdir()
    duration_path = tmp_path / "spin-seconds"
    (hooks / "sitecustomize.py").write_text(SPINNING_HOOK.format(path=str(duration_path)))
    monkeypatch.setenv("PYTHONPATH", str(hooks), os.pathsep)
    with start_cluster(tmp_path, server_count=3, round_seconds=3600) as cluster:
        wait_until_healthy(cluster)
        term = read_metadata(cluster).get(keys.TERM)
        process = get_control_process(cluster.servers[int(term.value)])

        def start_spinning(seconds):
            duration_path.write_text(str(seconds))
            process.send_signal(signal.SIGUSR1)

        for seconds in (3.5, 3.5):
            start_spinning(seconds)
            wait_until(lambda: not duration_path.exists())
            time.sleep(2)  # A resignation would follow its cause by a second.
            assert read_metadata(cluster).get(keys.TERM) == term
        start_spinning(600)
        wait_until(lambda: read_metadata(cluster).get(keys.TERM).value != term.value, 60)
        assert duration_path.exists()
        duration_path.unlink()
