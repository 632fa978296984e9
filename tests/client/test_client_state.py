"""The version high-water mark."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from support.cluster import start_cluster
from support.members import publish_next_version
from support.proxies import copy_kit

from layerfair import Client
from layerfair.client import ModelVersionError
from layerfair.client.state import StateFile
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), round_seconds=0.2) as cluster:
        yield cluster


@pytest.fixture
def kit_directory(cluster, tmp_path):
    kit = load_kit(cluster.member_kits["member-001"])
    return copy_kit(kit.directory, tmp_path / "kit", kit.server_urls)


@pytest.mark.parametrize("change", [{"version": 1000}, {"digest": "0" * 64}])
def test_an_older_or_forked_version_is_refused_after_a_restart(kit_directory, change):
    with Client(kit_directory) as client:
        model = client.fetch_model()
        state_path = client.transport.state_file.path
    state = json.loads(state_path.read_text())
    assert (state["version"], state["digest"]) == (model.version, model.digest)
    state_path.write_text(json.dumps(state | change))
    with Client(kit_directory) as client, pytest.raises(ModelVersionError, match=model.digest):
        client.fetch_model()


def test_a_kit_of_a_new_deployment_starts_without_a_mark(kit_directory, tmp_path):
    with Client(kit_directory) as client:
        assert publish_next_version(client).version > 0
    with start_cluster(tmp_path / "new") as new_cluster:
        shutil.copytree(new_cluster.member_kits["member-001"], kit_directory, dirs_exist_ok=True)
        with Client(kit_directory) as client:
            assert client.fetch_model().version == 0


def test_a_read_only_kit_keeps_its_state_in_the_state_home(kit_directory, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    # Permission bits do not apply to root, as which CI runs.
    monkeypatch.setattr(os, "access", lambda path, mode: path != kit_directory)
    with Client(kit_directory) as client:
        client.fetch_model()
    assert len(list((tmp_path / "home").rglob("client.json"))) == 1
    assert not (kit_directory / "state").exists()


@pytest.mark.parametrize(
    ("content", "message"), [("", "delete the file"), ('{"format_version": 9}', "format_version 9")]
)
def test_an_unreadable_state_file_is_reported(kit_directory, content, message):
    with Client(kit_directory) as client:
        client.fetch_model()
        client.transport.state_file.path.write_text(content)
        with pytest.raises(ConfigurationError, match=message):
            client.fetch_model()


INCREMENT_PROGRAM = """
import pathlib, sys
from concurrent.futures import ThreadPoolExecutor
from layerfair.client.state import StateFile

def increment_counter(_):
    with StateFile(pathlib.Path(sys.argv[1])).edit() as state:
        state["count"] = state.get("count", 0) + 1

list(ThreadPoolExecutor(4).map(increment_counter, range(20)))
"""


def test_concurrent_processes_and_threads_lose_no_edit(tmp_path):
    command = [sys.executable, "-c", INCREMENT_PROGRAM, tmp_path]
    processes = [subprocess.Popen(command) for _ in range(3)]
    assert [process.wait() for process in processes] == [0, 0, 0]
    assert StateFile(tmp_path).read()["count"] == 60
