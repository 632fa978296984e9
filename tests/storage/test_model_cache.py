"""Reuse of a cached model's file for the next version."""

import os

import pytest

from layerfair.storage.layout import ObjectReference
from layerfair.storage.model_cache import ModelCache


@pytest.fixture
def cache(tmp_path):
    cache = ModelCache(tmp_path)
    for version in (1, 2, 3):
        path = cache.get_temporary_path()
        path.write_bytes(bytes([version]) * 100)
        cache.insert(path, f"model-{version}")
        os.utime(tmp_path / f"model-{version}", (version, version))
    return cache


def list_cached_ids(cache):
    return sorted(path.name for path in cache.directory.glob("model-*"))


def test_the_required_and_the_newest_model_are_never_recycled(cache, tmp_path):
    for _ in range(3):
        cache.recycle_file(tmp_path / "next", "model-1")
    assert list_cached_ids(cache) == ["model-1", "model-3"]
    assert (tmp_path / "next").read_bytes().startswith(b"\2")


def test_a_model_is_recycled_only_after_its_readers_have_finished(cache, tmp_path):
    with cache.open(ObjectReference("model-1", 100)) as model:
        cache.recycle_file(tmp_path / "next", "model-3")
        (tmp_path / "next").write_bytes(bytes(200))
        assert model.read(0, 100) == b"\1" * 100
    cache.recycle_file(tmp_path / "next", "model-3")
    assert list_cached_ids(cache) == ["model-2", "model-3"]
