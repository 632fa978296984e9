"""The documented disk size suffices, and exports leave the reserve free."""

import errno
import os
import shutil
import uuid
from contextlib import ExitStack

import pytest
from safetensors.numpy import save_file
from support.cluster import create_small_weights, start_cluster, wait_until
from support.commands import run_command
from support.members import create_large_weights
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi, connect_members
from support.volumes import mount_volume

from layerfair.config import Limits
from layerfair.errors import UnavailableError
from layerfair.storage.layout import ObjectReference
from layerfair.storage.model_cache import ModelCache
from layerfair.tensors.model_file import write_model

FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}
RESERVED_BYTES = 8 << 20


def test_cached_model_with_a_bad_sector_is_evicted(tmp_path, monkeypatch):
    def raise_error(*_):
        raise OSError(error_number, os.strerror(error_number))

    cache, reference = ModelCache(tmp_path), ObjectReference("model-1", 100)
    (path := cache.get_temporary_path()).write_bytes(bytes(100))
    cache.insert(path, reference.object_id)
    monkeypatch.setattr(os, "pread", raise_error)
    for error_number, error_type in ((errno.ENOMEM, OSError), (errno.EIO, UnavailableError)):
        with cache.open(reference) as model, pytest.raises(error_type):
            model.read(0, 100)
        assert cache.contains(reference) == (error_number == errno.ENOMEM)


def test_exports_replace_each_other_and_leave_the_reserve_free(tmp_path):
    limits = Limits(reserved_disk_bytes=RESERVED_BYTES)
    weights = create_large_weights(2_000_000)
    cluster = start_cluster(tmp_path / "cluster", weights, limits=limits, **FAST_ROUNDS)
    volume = mount_volume(cluster.servers[0], tmp_path / "image", size="512M")
    with cluster:
        member, administrator = connect_members(cluster)[0], RawApi(cluster.admin_kit)
        models = [member.complete_round() for _ in range(8)]
        directory, size = volume.get_directory(), len(models[0].content)
        cache_directory = directory / "scratch" / "models"
        cached_paths = set(cache_directory.glob("model-*"))
        for model in models[:5]:
            path = f"/v1/admin/versions/{model.version}/model"
            assert administrator.request("GET", path).body == model.content
        # An export's file can still be open when the next one starts.
        assert len(set(cache_directory.glob("model-*")) - cached_paths) <= 3
        with (directory / "filler").open("wb") as file:
            free_bytes = shutil.disk_usage(directory).free
            os.posix_fallocate(file.fileno(), 0, free_bytes - RESERVED_BYTES - 2 * size)
        response = administrator.request("GET", "/v1/admin/versions/0/model")
        assert response.problem == (507, "insufficient_storage")


def test_rounds_and_releases_continue_on_a_disk_of_the_documented_size(tmp_path):
    weights, member_count, retained_count = create_large_weights(4_000_000), 2, 3
    model_bytes = update_bytes = sum(array.nbytes for array in weights.values())
    disk_bytes = (
        2 * member_count * update_bytes
        + retained_count * model_bytes
        + 20 * model_bytes
        + RESERVED_BYTES
        + update_bytes
    )
    cluster = start_cluster(
        tmp_path / "cluster",
        weights,
        member_count=member_count,
        limits=Limits(reserved_disk_bytes=RESERVED_BYTES),
        min_updates=member_count,
        retained_versions=retained_count,
        release_interval=2,
        **FAST_ROUNDS,
    )
    volume = mount_volume(cluster.servers[0], tmp_path / "image", size="1G")
    volume.run_script(f"fallocate -l $(($(df -B1 --output=avail . | tail -1) - {disk_bytes})) fill")
    with cluster:
        members = connect_members(cluster)

        def complete_round(model):
            update_id = f"based-on-{model.version}"
            for member in members:
                wait_until(lambda m=member: m.put_update(update_id, model).status == 200)
            model = members[0].fetch_model(after_version=model.version)
            assert members[0].put_evaluation(model).status == 204
            return model

        model = members[0].fetch_model()
        while model.version < 10:
            model = complete_round(model)


def test_replacement_is_checked_against_the_reserve_of_the_new_model(tmp_path):
    def replace_model(weights):
        write_model(weights, path := tmp_path / "new.safetensors")
        target = f"/v1/admin/model?request_id={uuid.uuid4().hex}"
        return RawApi(cluster.admin_kit).request("PUT", target, path.read_bytes())

    def leave_free(byte_count):
        (path := volume.get_directory() / "filler").unlink(missing_ok=True)
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - byte_count)

    limits = Limits(reserved_disk_bytes=RESERVED_BYTES)
    cluster = start_cluster(tmp_path / "cluster", limits=limits, **FAST_ROUNDS)
    volume = mount_volume(cluster.servers[0], tmp_path / "image", size="512M")
    large = create_large_weights(2_000_000)
    size = sum(array.nbytes for array in large.values())
    with cluster:
        member = connect_members(cluster)[0]
        leave_free(RESERVED_BYTES + 6 * size)
        assert replace_model(large).problem == (507, "insufficient_storage")
        arguments = (cluster.admin_kit, "model", "replace", tmp_path / "new.safetensors")
        assert "Free disk space" in run_command(*arguments, "--timeout=10", expected_code=1)
        member.complete_round()
        leave_free(RESERVED_BYTES + 20 * size)
        run_command(*arguments)
        leave_free(RESERVED_BYTES + 6 * size)
        write_model(create_small_weights(), tmp_path / "small.safetensors")
        run_command(cluster.admin_kit, "model", "replace", tmp_path / "small.safetensors")
        assert len(member.complete_round().content) < size / 100


def test_single_server_that_starts_on_a_full_disk_waits_for_space(tmp_path):
    limits = Limits(reserved_disk_bytes=RESERVED_BYTES)
    cluster = start_cluster(tmp_path / "cluster", limits=limits, **FAST_ROUNDS)
    volume = mount_volume(server := cluster.servers[0], tmp_path / "image")
    with cluster:
        member = connect_members(cluster)[0]
        version = member.complete_round().version
        server.stop()
        volume.run_script(
            "rm -rf scratch metadata/*-shm; head -c 200000000 /dev/zero > filler 2> /dev/null; true"
        )
        server.start()
        wait_until(lambda: "disk may be full" in server.log_path.read_text())
        assert server.is_running()
        (volume.get_directory() / "filler").unlink()
        cluster.wait_until_ready()
        assert member.complete_round().version == version + 1


def test_move_keeps_the_reserve_of_a_replaced_model_free(tmp_path):
    limits = Limits(reserved_disk_bytes=RESERVED_BYTES)
    save_file(create_large_weights(2_000_000), tmp_path / "large.safetensors")
    with start_cluster(tmp_path / "cluster", limits=limits) as cluster, ExitStack() as stack:
        run_command(cluster.admin_kit, "model", "replace", tmp_path / "large.safetensors")
        (server,) = (target := prepare_move(stack, cluster, tmp_path / "moved", 1)).servers
        server.wipe()
        mount_volume(server, tmp_path / "image", size="64M")  # The reserve is 72 MB.
        server.start()
        wait_until(
            lambda: "Free disk space" in finish_move(target, "--timeout", 5, expected_code=1), 180
        )
