"""File operations that survive a power loss."""

import os
from pathlib import Path


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def replace_file(path: Path, content: bytes, mode: int = 0o600) -> None:
    """Write `path` atomically and durably."""
    create_directory(path.parent)
    temporary_path = path.with_name(f".{path.name}.new")
    temporary_path.touch(mode)
    with temporary_path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)


def delete_file(path: Path) -> None:
    if path.exists():
        path.unlink()
        sync_directory(path.parent)
