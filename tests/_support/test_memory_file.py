import os
from pathlib import Path

import layerfair
from layerfair._support.memory import create_memory_file


def test_memory_file_needs_no_support_from_python(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with open(create_memory_file("test"), "r+b", buffering=0) as file:
        file.write(b"content")
        assert Path(f"/proc/self/fd/{file.fileno()}").read_bytes() == b"content"
        assert not os.get_inheritable(file.fileno())
    paths = Path(layerfair.__file__).parent.glob("**/*.py")
    assert [path for path in paths if "os.memfd_create(" in path.read_text()] == []
