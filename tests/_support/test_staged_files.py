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
