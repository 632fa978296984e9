"""NFS implements flock with byte-range locks, whose exclusive kind needs a writable descriptor."""

import fcntl

import pytest

from layerfair.server.spool import evict_partial_uploads
from layerfair.storage.model_cache import ModelCache


@pytest.fixture(autouse=True)
def _emulate_nfs(monkeypatch):
    monkeypatch.setattr(fcntl, "flock", fcntl.lockf)


def test_a_cached_model_is_recycled(tmp_path):
    for name in ("model-1", "model-2"):
        (tmp_path / name).touch()
    ModelCache(tmp_path).recycle_file(tmp_path / "next", "model-3")
    assert (tmp_path / "next").exists()


def test_a_partial_upload_is_evicted(tmp_path):
    (tmp_path / "upload").touch()
    evict_partial_uploads(tmp_path, reserved_bytes=1 << 60)
    assert not list(tmp_path.iterdir())
