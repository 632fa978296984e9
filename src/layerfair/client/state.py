"""A member's state on disk: the high-water marks and the learned server URLs."""

import hashlib
import json
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from layerfair._support.files import create_directory, stage_file
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit

FORMAT_VERSION = 1


def get_user_state_directory() -> Path:
    """Return the parent of the state directories of kits that are not writable."""
    return Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state").expanduser() / "layerfair"


def get_state_directory(kit: Kit, parent_directory: Path | None = None) -> Path:
    """Return a directory specific to the kit's deployment and member.

    The CA certificate identifies the deployment, so a kit directory that is provisioned again
    starts with no state.
    """
    if parent_directory is None:
        parent_directory = kit.directory / "state"
        if not os.access(parent_directory if parent_directory.exists() else kit.directory, os.W_OK):
            parent_directory = get_user_state_directory()
    first_certificate = b"".join(kit.ca_path.read_bytes().partition(b"-----END")[0].split())
    key = hashlib.sha256(first_certificate + str(kit.member_id).encode()).hexdigest()[:16]
    return parent_directory.absolute() / key


@contextmanager
def lock_file(path: Path, blocking: bool = True) -> Iterator[None]:
    """Exclude other threads and processes. Raises BlockingIOError if not `blocking` and locked."""
    import filelock  # It imports asyncio, which the administrator's commands should not wait for.

    create_directory(path.parent)
    # Not thread-local: a generator that holds the lock may be closed by another thread.
    lock = filelock.FileLock(path, thread_local=False)
    try:
        lock.acquire(blocking=blocking)
    except filelock.Timeout:
        raise BlockingIOError(f"{path} is locked") from None
    try:
        yield
    finally:
        lock.release()


class StateFile:
    """A JSON object that threads and processes sharing a kit update atomically."""

    def __init__(self, directory: Path, name: str = "client.json") -> None:
        self.path = directory / name

    def read(self) -> dict[str, Any]:
        if sys.platform == "win32":  # It cannot replace a file that a reader has open.
            with self.edit() as state:
                return state
        return self._load()

    def _load(self) -> dict[str, Any]:
        try:
            state: dict[str, Any] = json.loads(self.path.read_bytes())
            format_version = state["format_version"]
        except (FileNotFoundError, NotADirectoryError):
            return {"format_version": FORMAT_VERSION}
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise ConfigurationError(
                f"cannot read client state {self.path}: {error!r}; delete the file to reset it"
            ) from error
        if format_version != FORMAT_VERSION:
            raise ConfigurationError(
                f"{self.path} has format_version {format_version!r}, expected {FORMAT_VERSION}"
            )
        return state

    @contextmanager
    def edit(self) -> Iterator[dict[str, Any]]:
        """Yield the state under an exclusive lock, and save it if the caller changed it."""
        try:
            with lock_file(self.path.with_suffix(".lock")):
                original = self._load()
                state = dict(original)
                yield state
                if state != original:
                    with stage_file(self.path) as temporary_path:
                        temporary_path.write_text(json.dumps(state))
        except OSError as error:
            raise ConfigurationError(
                f"cannot write client state {self.path}: {error}; pass a writable state_directory"
            ) from error
