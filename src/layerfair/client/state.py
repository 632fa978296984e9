"""A member's state on disk: the high-water marks and the learned server URLs."""

import hashlib
import json
import logging
import math
import os
import re
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from layerfair._support.files import create_directory, inherit_owner, stage_file
from layerfair.client.errors import RequestTimeoutError
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit
from layerfair.protocol.models import DEFAULT_MODEL

logger = logging.getLogger("layerfair.client")

FORMAT_VERSION = 1
_CLIENT_FILE_NAME = "client.json"
PRIVACY_FILE_NAME, PRIVATE_COUNT_KEY = "privacy.json", "private_update_count"
_FIELD_TYPES = {
    PRIVATE_COUNT_KEY: int,
    "version": int,
    "release": int,
    "server_urls": list,
    "revoked_serials": list,
}
_FIRST_WARNING_SECONDS = 10.0


def get_user_state_directory() -> Path:
    """Return the parent of the state directories of kits that are not writable."""
    return Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state").expanduser() / "layerfair"


def _has_state(directory: Path) -> bool:
    return os.path.exists(directory / _CLIENT_FILE_NAME)


def _find_member_directory(kit: Kit, parent_directory: Path, model_name: str) -> Path:
    """Use the first certificate's, unless a proxy's was put before one that has state."""
    pem = kit.ca_path.read_bytes()
    certificates = [
        pem.partition(b"-----END")[0],
        *re.findall(rb"(?s)-----BEGIN.*?(?=-----END)", pem),
    ]
    texts = [b"".join(text.split()) + str(kit.member_id).encode() for text in certificates]
    suffix = "" if model_name == DEFAULT_MODEL else f"-{model_name}"
    names = (hashlib.sha256(text).hexdigest()[:16] + suffix for text in texts)
    paths = [parent_directory.absolute() / name for name in names]
    return next(filter(_has_state, paths), paths[0])


def get_state_directory(
    kit: Kit, parent_directory: Path | None = None, model_name: str = DEFAULT_MODEL
) -> Path:
    """Return a directory specific to the kit's deployment and member, and to the model.

    The CA certificate identifies the deployment, so a kit directory that is provisioned again
    starts with no state.
    """
    if parent_directory is not None:
        # Releases up to 0.3.0 took a leading "~" for the name of a directory.
        literal = _find_member_directory(kit, parent_directory, model_name)
        if _has_state(literal):
            return literal
        return _find_member_directory(kit, parent_directory.expanduser(), model_name)
    return select_default_directory(kit, model_name)[0]


def select_default_directory(kit: Kit, model_name: str = DEFAULT_MODEL) -> tuple[Path, Path | None]:
    """Return the default state directory, and the other possible one if that holds a state."""
    in_kit = _find_member_directory(kit, kit.directory / "state", model_name)
    in_home = _find_member_directory(kit, get_user_state_directory(), model_name)
    is_in_kit, is_in_home = _has_state(in_kit), _has_state(in_home)
    paths = [path for path in (in_kit, in_kit.parent) if os.path.exists(path)] or [kit.directory]
    if all(os.access(path, os.W_OK) for path in paths) and (is_in_kit or not is_in_home):
        return in_kit, in_home if is_in_home else None
    return in_home, in_kit if is_in_kit else None


@contextmanager
def translate_write_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except RequestTimeoutError:
        raise
    except OSError as error:
        raise ConfigurationError(
            f"cannot write client state {path}: {error}; pass a writable state_directory"
        ) from error


@contextmanager
def lock_file(path: Path, blocking: bool = True, timeout: float = math.inf) -> Iterator[None]:
    """Exclude other threads and processes.

    Raises BlockingIOError if it is still locked after `timeout`, or at once if not `blocking`.
    """
    import filelock  # It imports asyncio, which the administrator's commands should not wait for.

    create_directory(path.parent)
    # Not thread-local: a generator that holds the lock may be closed by another thread.
    lock = filelock.FileLock(path, thread_local=False)
    try:
        lock.acquire(-1 if timeout == math.inf else max(0, timeout), blocking=blocking)
    except filelock.Timeout:
        raise BlockingIOError(f"{path} is locked") from None
    try:
        inherit_owner(path)
        yield
    finally:
        lock.release()


@contextmanager
def lock_state(path: Path, timeout: float = math.inf) -> Iterator[None]:
    """Like `lock_file`, for a lock that is held briefly, and with the client's exceptions."""
    deadline = time.monotonic() + timeout
    description = f"{path} is locked by another process or thread, which may be paused"
    with translate_write_errors(path.parent), ExitStack() as stack:

        def acquire_lock(seconds: float) -> bool:
            try:
                stack.enter_context(lock_file(path, timeout=seconds))
            except BlockingIOError:
                return False
            return True

        if not acquire_lock(min(timeout, _FIRST_WARNING_SECONDS)):
            if timeout > _FIRST_WARNING_SECONDS:
                logger.warning("%s; still waiting", description)
            if not acquire_lock(deadline - time.monotonic()):
                raise RequestTimeoutError(f"timed out after {timeout:.3g} s: {description}")
        yield


class StateFile:
    """A JSON object that threads and processes sharing a kit update atomically."""

    def __init__(self, directory: Path, name: str = _CLIENT_FILE_NAME) -> None:
        self.path = directory / name

    def read(self, timeout: float = math.inf) -> dict[str, Any]:
        if sys.platform == "win32":  # It cannot replace a file that a reader has open.
            with self.edit(timeout) as state:
                return state
        return self.load()

    def load(self) -> dict[str, Any]:
        """Like `read`, but never lock, for a directory that may be read-only."""
        try:
            state: dict[str, Any] = json.loads(self.path.read_bytes())
            format_version = state["format_version"]
            for name, expected_type in _FIELD_TYPES.items():
                if name in state and not isinstance(state[name], expected_type):
                    raise TypeError(f"{name} is {state[name]!r}")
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
    def edit(self, timeout: float = math.inf) -> Iterator[dict[str, Any]]:
        """Yield the state under an exclusive lock, and save it if the caller changed it."""
        with lock_state(self.path.with_suffix(".lock"), timeout):
            original = self.load()
            state = dict(original)
            yield state
            if state != original:
                with stage_file(self.path) as temporary_path:
                    temporary_path.write_text(json.dumps(state))
