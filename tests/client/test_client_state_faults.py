"""State directories that are shared, locked, damaged or unusable."""

import itertools
import json
import os
import subprocess
import sys

import numpy as np
import pytest
from support.cluster import create_small_weights, start_cluster
from support.commands import run_command
from support.members import EVALUATION, PerturbedModel, perturb_weights, publish_next_version
from support.proxies import copy_kit

from layerfair import Client
from layerfair.client import Model, load_best_version
from layerfair.client.best_versions import (
    delete_discarded_versions,
    keep_version,
    read_best_version,
)
from layerfair.client.held_model import HeldModel
from layerfair.client.member import iterate_versions
from layerfair.client.outbox import load_update, save_update
from layerfair.client.state import lock_file
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit

MODEL = Model(0, "0" * 64, create_small_weights())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0.2}
    with start_cluster(tmp_path_factory.mktemp("cluster"), **settings) as cluster:
        yield cluster


@pytest.fixture
def kit_directory(cluster, tmp_path):
    kit = load_kit(cluster.member_kits["member-001"])
    return copy_kit(kit.directory, tmp_path / "kit", kit.server_urls)


def flip_bit(path, index):
    content = bytearray(path.read_bytes())
    content[index] ^= 1
    path.write_bytes(content)


def test_a_version_that_is_superseded_while_it_is_saved_is_discarded(kit_directory, monkeypatch):
    save_content, newer_versions = HeldModel.save_content, []

    def publish_and_save(*arguments):
        monkeypatch.undo()
        with Client(kit_directory) as other_client:
            newer_versions.append(publish_next_version(other_client).version)
        save_content(*arguments)

    monkeypatch.setattr(HeldModel, "save_content", publish_and_save)
    with Client(kit_directory) as client:
        assert [client.fetch_model().version] == newer_versions


@pytest.mark.timeout(120)
def test_a_held_lock_delays_no_call_beyond_its_timeout(cluster, kit_directory):
    with Client(kit_directory) as client, Client(cluster.member_kits["member-002"]) as other_client:
        version = client.fetch_model().version
        with lock_file(client.transport.state_directory / "client.lock"):
            assert client.fetch_model(timeout=30).version == version
            publish_next_version(other_client)
            with pytest.raises(TimeoutError, match=r"client\.lock is locked"):
                client.fetch_model(timeout=5)
        assert client.fetch_model().version == version + 1


def test_damage_to_any_byte_of_a_saved_update_is_detected(tmp_path):
    path, model = tmp_path / "update", Model(0, "0" * 64, {"weight": np.ones(4, np.float32)})
    save_update(path, model, perturb_weights(model), EVALUATION, "float32")
    content = path.read_bytes()
    # A damaged key makes the file one without a checksum, whose content is intact.
    key_start = content.index(b"file_checksum")
    for index in set(range(len(content))) - set(range(key_start, key_start + 13)):
        path.write_bytes(content)
        flip_bit(path, index)
        with pytest.raises(ConfigurationError, match=str(path)):
            load_update(path, "float32")


def test_a_damaged_kept_version_is_not_returned_and_stops_no_loop(tmp_path):
    keep_version(tmp_path, 0, 0.5, MODEL.weights, 2)
    flip_bit(path := tmp_path / "best-0.safetensors", -1)
    with pytest.raises(ConfigurationError, match=str(path)):
        read_best_version(tmp_path)
    path.write_bytes(b"")
    for version in (1, 2):
        keep_version(tmp_path, version, 0.6, MODEL.weights, 2)
    assert read_best_version(tmp_path).version == 2


def test_the_best_version_survives_the_rollback_of_a_better_one(tmp_path):
    for version, loss in enumerate([0.9, 0.7, 0.78, 0.6]):
        keep_version(tmp_path, version, loss, MODEL.weights, 10)
    delete_discarded_versions(tmp_path, {"published_version": 4, "discarded_versions": [[3, 3]]})
    keep_version(tmp_path, 4, 0.78, MODEL.weights, 10)
    assert read_best_version(tmp_path).version == 1


@pytest.mark.parametrize("cause", [{"replacement_version": 1}, {"discarded_versions": [[0, 0]]}])
def test_a_pending_replacement_recovers_no_best_version(tmp_path, cause):
    for version, loss in enumerate([0.5, 0.9]):
        keep_version(tmp_path, version, loss, MODEL.weights, 10)
    delete_discarded_versions(tmp_path, {"published_version": 1, **cause})
    status = {"published_version": 2, "replacement_version": 3}
    assert read_best_version(tmp_path, status).version == 1
    delete_discarded_versions(tmp_path, status)
    assert read_best_version(tmp_path).version == 1


def test_the_best_version_is_read_from_a_read_only_volume(kit_directory, tmp_path, monkeypatch):
    with Client(kit_directory, state_directory=tmp_path) as client:
        directory = client.transport.state_directory
    keep_version(directory, 0, 0.5, MODEL.weights, 2)
    # Permission bits do not apply to root, as which CI runs.
    (directory / "best.lock").unlink(missing_ok=True)
    (directory / "best.lock").mkdir()
    monkeypatch.setattr(os, "access", lambda path, mode: path != directory)
    assert load_best_version(kit_directory, tmp_path).version == 0


def test_the_loop_trains_again_in_place_of_a_damaged_update(kit_directory, caplog):
    with Client(kit_directory) as client:
        model = client.fetch_model()
        path = client.transport.state_directory / "update.safetensors"
        save_update(path, model, perturb_weights(model), EVALUATION, "float32")
        flip_bit(path, -1)
        assert list(iterate_versions(kit_directory, PerturbedModel(), once=True)) == [model.version]
        client.fetch_model(model.version, timeout=60)
    assert f"discarding the damaged update {path}" in caplog.text


def test_an_unusable_state_directory_is_a_configuration_error(kit_directory):
    path = kit_directory / "kit.json"
    with pytest.raises(ConfigurationError, match=str(path)):
        next(iterate_versions(kit_directory, PerturbedModel(), once=True, state_directory=path))
    with pytest.raises(ConfigurationError, match=str(path)):
        save_update(path / "update", MODEL, MODEL.weights, EVALUATION, "float32")
    with pytest.raises(ConfigurationError, match=str(path)):
        keep_version(path, 0, 0.5, MODEL.weights, 2)


@pytest.mark.parametrize(
    "url", ["https://localhost:74OO", "https://", "https://a..b", "https://[1"]
)
def test_an_invalid_server_url_is_a_configuration_error(kit_directory, url):
    path = kit_directory / "kit.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"server_urls": [url]}))
    with pytest.raises(ConfigurationError, match="server_urls"):
        load_kit(kit_directory)


def test_a_kit_that_becomes_writable_keeps_its_state(kit_directory, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    with monkeypatch.context() as patch:
        patch.setattr(os, "access", lambda path, mode: path != kit_directory)
        with Client(kit_directory) as first_client:
            first_client.fetch_model()
    with Client(kit_directory) as client:
        assert client.transport.state_directory == first_client.transport.state_directory


def test_the_state_follows_each_change_of_the_kits_permissions(
    kit_directory, tmp_path, monkeypatch
):
    def open_state(is_writable):
        with monkeypatch.context() as patch:
            if not is_writable:  # Permission bits do not apply to root, as which CI runs.
                patch.setattr(os, "access", lambda path, _: not path.is_relative_to(kit_directory))
            with Client(kit_directory) as client:
                assert client.transport.state_directory.is_relative_to(kit_directory) == is_writable
                return client.transport.state_directory, client.transport.state_file

    def train(is_writable, version):
        directory, state_file = open_state(is_writable)
        with state_file.edit() as state:
            state.update(version=version, revoked_serials=[str(version)])
        (path := directory / "local.safetensors").write_text(str(version))
        os.utime(path, (version, version))
        return directory

    def check_state(is_writable, version):
        directory, state_file = open_state(is_writable)
        assert state_file.read()["version"] == version
        assert str(version) in state_file.read()["revoked_serials"]
        assert (directory / "local.safetensors").read_text() == str(version)
        return directory

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    (train(True, 1) / "update.safetensors").write_text("unsent")
    (check_state(False, 1) / "update.safetensors").unlink()
    train(True, 2)  # A training process beside a deployment that has a read-only mount.
    assert not (check_state(False, 2) / "update.safetensors").exists()
    train(False, 3)
    check_state(False, 3)
    check_state(True, 3)


@pytest.fixture
def import_state(kit_directory, tmp_path, monkeypatch):
    """Return a function that replaces a read-only kit's saved tensors, and starts a Client."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    with Client(kit_directory) as client:
        client.fetch_model()
    source, timestamps = client.transport.state_directory, itertools.count(2**32)
    monkeypatch.setattr(os, "access", lambda path, _: not path.is_relative_to(kit_directory))

    def import_files(contents):
        for path in source.glob("*.safetensors"):
            path.unlink()
        for name, content in contents.items():
            (path := source / f"{name}.safetensors").write_text(content)
            os.utime(path, (0, next(timestamps)))
        with Client(kit_directory) as client:
            return client.transport.state_directory

    return import_files


@pytest.mark.parametrize(("trained_version", "copied_content"), [(1, "first"), (7, "second")])
def test_a_new_copy_of_a_kit_keeps_later_tensors(import_state, trained_version, copied_content):
    directory = import_state({"evaluated-1-a": "", "local": "first"})
    (directory / f"evaluated-{trained_version}-a.safetensors").touch()
    (directory / "local.safetensors").write_text("latest")
    import_state({"evaluated-1-a": "", "local": copied_content})
    assert (directory / "local.safetensors").read_text() == "latest"


def test_an_import_deletes_expired_versions_and_committed_tensors(import_state):
    import_state({"best-0": "", "best-1": "", "local": "0", "local-trained": "1"})
    directory = import_state(expected := {"best-1": "", "best-2": "", "local": "2"})
    assert {path.stem: path.read_text() for path in directory.glob("*.safetensors")} == expected


def test_an_import_deletes_the_copies_of_files_that_the_source_has_deleted(import_state):
    names = ["evaluated-1-a", "discarded-1", "local-candidate-1-a", "local-winner-0-a", "update"]
    directory = import_state(dict.fromkeys([*names, "evaluated-2-a", "local"], "imported"))
    own = {"evaluated-0-a": "own", "evaluated-2-a": "own"}
    for name, content in own.items():
        (directory / f"{name}.safetensors").write_text(content)
    import_state(latest := {"evaluated-3-a": "", "local-winner-1-a": ""})
    contents = {path.stem: path.read_text() for path in directory.glob("*.safetensors")}
    assert contents == own | latest | {"local": "imported"}
    assert "evaluated-1-a" not in (directory / "imported.json").read_text()


def test_an_older_copy_of_a_kit_deletes_no_imported_file(import_state):
    import_state({"evaluated-1-a": "", "evaluated-2-a": ""})
    assert (import_state({"evaluated-1-a": ""}) / "evaluated-2-a.safetensors").exists()


def test_a_member_that_is_added_again_replaces_its_rejected_update(tmp_path):
    with start_cluster(tmp_path, member_count=2, min_updates=2, round_seconds=0.1) as cluster:
        first_kit, second_kit = cluster.member_kits.values()

        def list_trained_versions(kit):
            return list(iterate_versions(kit, PerturbedModel(), once=True))

        assert list_trained_versions(first_kit) == [0]
        for command in ("revoke", "add"):
            run_command(cluster.admin_kit, "member", command, "member-001")
        assert [list_trained_versions(first_kit) for _ in range(2)] == [[0], []]
        assert list_trained_versions(second_kit) == [0]
        with Client(first_kit) as client:
            assert client.fetch_model(0, timeout=120).version == 1


def test_a_prepended_certificate_keeps_the_state(kit_directory, tmp_path):
    with Client(kit_directory) as first_client:
        first_client.fetch_model()
    other = start_cluster(tmp_path / "other")
    other.close()
    path = kit_directory / "ca.pem"
    path.write_bytes(other.servers[0].config.ca_path.read_bytes() + path.read_bytes())
    with Client(kit_directory) as client:
        assert client.transport.state_directory == first_client.transport.state_directory


def test_a_tilde_in_state_directory_is_expanded(kit_directory, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    with Client(kit_directory, state_directory="~/x") as client:
        assert client.transport.state_directory.parent == tmp_path / "x"


def test_state_in_a_directory_named_tilde_is_kept(kit_directory, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.chdir(tmp_path)
    with Client(kit_directory, state_directory=tmp_path / "~/x") as client:
        client.transport.state_directory.mkdir(parents=True)
        (client.transport.state_directory / "client.json").write_text('{"format_version": 1}')
    with Client(kit_directory, state_directory="~/x") as upgraded_client:
        assert upgraded_client.transport.state_directory == client.transport.state_directory


ORPHANING_PROGRAM = """
import os, pathlib, sys
from layerfair.client.state import lock_file

with lock_file(pathlib.Path(sys.argv[1])):
    if os.fork() == 0:
        print("forked", flush=True)
        sys.stdin.read()
    os._exit(0)
"""


def test_an_orphaned_worker_holds_no_lock(tmp_path):
    command = [sys.executable, "-c", ORPHANING_PROGRAM, path := tmp_path / "member.lock"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert (process.stdout.readline(), process.wait()) == (b"forked\n", 0)
        with lock_file(path, blocking=False):
            pass
