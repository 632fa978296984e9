"""Only `layerfair cluster activate` creates a cluster, and only once."""

import json
import shutil
import time
from contextlib import closing, suppress
from dataclasses import replace

import pytest
from support.cluster import copy_deployment, create_small_weights, start_cluster, wait_until
from support.commands import run_command
from support.moves import list_server_options
from support.raw_api import RawApi, connect_members
from support.released import COMMIT_BY_RELEASE, extract_release

from layerfair.cluster import activation
from layerfair.cluster.activation import ActivationRecord, Activator, choose_founders
from layerfair.cluster.local import LocalCluster, stop_servers
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.deployment_identity import IDENTITY_FILE_NAME
from layerfair.protocol.activation import ACTIVATION_PATH, ActivationState
from layerfair.supervisor.activation import has_metadata
from layerfair.tensors.model_file import write_model
from layerfair.tls.certificates import create_authority, load_authority
from layerfair.tls.signatures import sign_message

OBSERVATION_SECONDS = 4


def start_server(cluster, server_index):
    """Return the server's state, once it answers."""

    def fetch_state():
        with suppress(OSError):
            api = RawApi(cluster.admin_kit, server_index)
            return ActivationState(**api.request("GET", ACTIVATION_PATH).json)

    cluster.servers[server_index].start()
    return wait_until(fetch_state)


def run_activation(directory, *options, expected_code=0):
    arguments = ("cluster", "activate", "--directory", directory, *options)
    return run_command(None, *arguments, expected_code=expected_code)


def assert_servers_stay_empty(cluster):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        for index in range(len(cluster.servers)):
            member = RawApi(cluster.member_kits["member-001"], index)
            for route in ("GET /readyz", "GET /v1/model", "PUT /v1/updates/first"):
                response = member.request(*route.split())
                assert response.problem == (503, "unavailable")
                assert "layerfair cluster activate" in response.json["detail"]
        time.sleep(0.5)
    assert not any(has_metadata(server.config) for server in cluster.servers)


@pytest.mark.parametrize("server_count", [1, 3])
def test_copies_of_server_directories_form_no_second_cluster(tmp_path, server_count):
    original = start_cluster(tmp_path / "original", server_count=server_count)
    copy = LocalCluster(copy_deployment(original, tmp_path / "copy"), ())
    with original, closing(copy):
        connect_members(original)[0].complete_round()
        run_command(original.admin_kit, "member", "revoke", "member-001")
        run_command(copy.admin_kit, "cluster", "wait")  # Tells the copy that the cluster exists.
        stop_servers(original.servers)  # The copy uses their ports, which stay reserved.
        for index in range(server_count):
            start_server(copy, index)
        error = run_command(copy.admin_kit, "cluster", "wait", "--timeout=1", expected_code=1)
        assert "layerfair cluster activate" in error
        for directory in (original.directory, copy.directory):
            error = run_activation(directory, "--never-started", expected_code=1)
            assert "was activated before" in error
        assert_servers_stay_empty(copy)


def test_activation_needs_a_majority_and_a_late_server_joins(tmp_path):
    with closing(start_cluster(tmp_path, server_count=3)) as cluster:
        start_server(cluster, 0)
        assert "server-2 at" in run_activation(tmp_path, "--timeout=1", expected_code=1)
        assert not has_metadata(cluster.servers[0].config)
        start_server(cluster, 1)
        run_activation(tmp_path)
        cluster.servers[2].start()
        run_command(cluster.admin_kit, "cluster", "wait", "--timeout=120")
        member = RawApi(cluster.member_kits["member-001"], 2)
        assert member.complete_round().version == 1
        run_activation(tmp_path)
        assert member.fetch_model().version == 1


def interrupt_after_record(cluster, monkeypatch):
    """Start the servers, and end an activation between its record and its requests."""
    write_record = activation.write_activation_record

    def write_and_interrupt(*arguments):
        write_record(*arguments)
        raise InterruptedError

    for index in range(len(cluster.servers)):
        start_server(cluster, index)
    with monkeypatch.context() as context:
        context.setattr(activation, "write_activation_record", write_and_interrupt)
        with pytest.raises(InterruptedError):
            activation.activate_cluster(Deployment(cluster.directory), 60)


@pytest.mark.parametrize("server_count", [1, 3])
def test_interrupted_activation_continues_after_restarts(tmp_path, monkeypatch, server_count):
    with closing(start_cluster(tmp_path, server_count=server_count)) as cluster:
        interrupt_after_record(cluster, monkeypatch)
        for index, server in enumerate(cluster.servers):
            server.kill()
            assert start_server(cluster, index).stage == "empty"
        run_activation(tmp_path)
        cluster.wait_until_ready()
        assert connect_members(cluster)[0].complete_round().version == 1


def test_unconfirmed_activation_is_not_repeated_after_a_loss(tmp_path, monkeypatch):
    """The cluster has served, although no command saw that and recorded `has_run`."""
    with closing(start_cluster(tmp_path)) as cluster:
        interrupt_after_record(cluster, monkeypatch)
        assert Activator(Deployment(tmp_path)).advance() is not None
        wait_until((server := cluster.servers[0]).is_ready)
        server.kill()
        shutil.rmtree(server.config.metadata_directory)
        (server.data_directory / IDENTITY_FILE_NAME).unlink()  # Other files survive.
        assert start_server(cluster, 0).stage == "empty"
        assert "was activated before" in run_activation(tmp_path, expected_code=1)


def test_activation_that_another_command_overtakes_succeeds(tmp_path, monkeypatch):
    lock_directory = activation.lock_directory

    def activate_and_lock(directory):
        run_activation(tmp_path)
        return lock_directory(directory)

    with closing(start_cluster(tmp_path)) as cluster:
        start_server(cluster, 0)
        monkeypatch.setattr(activation, "lock_directory", activate_and_lock)
        activation.activate_cluster(Deployment(tmp_path), 60)


def test_signature_activates_only_the_process_that_it_names(tmp_path):
    with closing(start_cluster(tmp_path)) as cluster:
        old_state = start_server(cluster, 0)
        cluster.servers[0].kill()
        state, api = start_server(cluster, 0), RawApi(cluster.admin_kit)
        authority = load_authority(Deployment(tmp_path).authority_directory)
        signatures = [
            sign_message(authority, old_state.encode_message()),
            sign_message(authority, replace(state, deployment_id="other").encode_message()),
            sign_message(create_authority(tmp_path / "other"), state.encode_message()),
            sign_message(authority, state.encode_message("preparation")),
            json.dumps(vars(state)),
            "",
        ]
        for signature in signatures:
            assert api.request("POST", ACTIVATION_PATH, signature.encode()).status == 403
        assert start_server(cluster, 0) == state
        signature = sign_message(authority, state.encode_message())
        assert api.request("POST", ACTIVATION_PATH, signature.encode()).status == 200
        wait_until(cluster.servers[0].is_ready)


@pytest.mark.parametrize("release", [name for name in COMMIT_BY_RELEASE if name < "0.5.0"])
def test_unused_directory_of_an_earlier_release_is_activated(tmp_path, monkeypatch, release):
    write_model(create_small_weights(), path := tmp_path / "initial.safetensors")
    reservations = reserve_free_blocks(3 if release == "0.1.0" else 1)
    options = ["--model", path, "--members=1", *list_server_options(reservations)]
    with monkeypatch.context() as context:
        context.setenv("PYTHONPATH", extract_release(release, tmp_path / "old")["PYTHONPATH"])
        run_command(None, "init", *options, "--directory", directory := tmp_path / "deployment")
    with closing(LocalCluster(Deployment(directory), reservations.values())) as cluster:
        for index in range(len(cluster.servers)):
            assert start_server(cluster, index).stage == "empty"
        assert "--never-started" in run_activation(directory, expected_code=1)
        run_activation(directory, "--never-started")
        cluster.wait_until_ready()
        assert connect_members(cluster)[0].fetch_model().version == 0


@pytest.mark.parametrize(
    ("record", "servers", "expected_names"),
    [
        (ActivationRecord(), "a=1 b=1 c=1", "abc"),
        (ActivationRecord(), "a=1 c=1", "ac"),
        (ActivationRecord(), "a=1", ""),
        (ActivationRecord(), "a=1 b=joining", ""),
        # An interrupted command continues with the same processes, and with the unused names.
        (ActivationRecord(1, dict.fromkeys("abc", "1")), "a=1 b=1 c=1", "abc"),
        (ActivationRecord(1, dict.fromkeys("abc", "1")), "a=founding b=1 c=2", "b"),
        (ActivationRecord(1, dict.fromkeys("ab", "1")), "a=founding b=2 c=2", "c"),
        # The earlier processes may have formed a cluster, and then lost their disks.
        (ActivationRecord(1, dict.fromkeys("abc", "1")), "a=founding b=2 c=2", None),
        (ActivationRecord(1, dict.fromkeys("ab", "1")), "a=2 b=2 c=2", None),
        (ActivationRecord(1, dict.fromkeys("ab", "1")), "a=2 c=2", ""),
        (ActivationRecord(has_run=True), "a=1 b=1", None),
        (ActivationRecord(has_run=True), "a=1", ""),
    ],
)
def test_choice_of_founders(record, servers, expected_names):
    states = [
        ActivationState("id", name, *(("empty", value) if value.isdigit() else (value,)))
        for name, value in (server.split("=") for server in servers.split())
    ]
    founders = choose_founders(record, states, 3)
    names = None if founders is None else "".join(state.server_name for state in founders)
    assert names == expected_names
