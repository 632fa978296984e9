import errno
import fcntl
import os
import sys

import pytest

from layerfair._support.files import replace_file, stage_file


def test_failed_write_keeps_the_old_content_and_leaves_no_temporary_file(tmp_path):
    path = tmp_path / "state.json"
    replace_file(path, b"old")

    def write_partially():
        with stage_file(path) as temporary_path:
            temporary_path.write_bytes(b"ne")
            raise OSError("disk full")

    with pytest.raises(OSError, match="disk full"):
        write_partially()
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"old"


def test_replaced_file_is_private_by_default(tmp_path):
    path = tmp_path / "kit" / "credential"
    replace_file(path, b"old", 0o644)
    replace_file(path, b"new")
    assert path.read_bytes() == b"new"
    assert path.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("error_number", "expected_calls"),
    [(None, ["full", "full"]), (errno.ENOTSUP, ["full", "fsync"] * 2), (errno.EIO, ["full"])],
)
def test_macos_flushes_the_drive_cache(tmp_path, monkeypatch, error_number, expected_calls):
    """The platform is emulated. The file is synced, and then its directory."""
    calls, path = [], tmp_path / "state.json"

    def record_fcntl(descriptor, command):
        calls.append(command)
        if error_number:
            raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(sys, "platform", "darwin")
    monkeypatch.setattr(fcntl, "F_FULLFSYNC", "full", raising=False)
    monkeypatch.setattr(fcntl, "fcntl", record_fcntl)
    monkeypatch.setattr(os, "fsync", lambda _: calls.append("fsync"))
    if error_number == errno.EIO:
        with pytest.raises(OSError, match="Input/output error"):
            replace_file(path, b"new")
    else:
        replace_file(path, b"new")
    assert calls == expected_calls
