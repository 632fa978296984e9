"""Set-up shared by all processes of a server: logging, limits and the way children start."""

import ctypes
import fcntl
import gc
import json
import logging
import multiprocessing
import os
import platform
import resource
import shutil
import signal
import sys
import tempfile
import threading
import traceback
from asyncio import InvalidStateError
from contextlib import suppress
from datetime import UTC, datetime
from functools import cache
from multiprocessing import forkserver, util
from multiprocessing.context import ForkServerContext
from pathlib import Path

from threadpoolctl import threadpool_limits

from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.protocol.credentials import redact_credentials

# By default glibc maps and unmaps each megabyte-sized buffer, and page faults dominate.
_MALLOC_OPTIONS = {-1: 64 << 20, -3: 16 << 20, -8: 2}  # Trim threshold, mmap threshold, arenas.
_PR_SET_DUMPABLE = 4
_SERVER_MODULE = "layerfair.server.main"
_HEAP_TRIM_INTERVAL_SECONDS = 10.0
_LOCK_FILE_NAME = "layerfair.lock"
# A socket's path has at most 107 bytes, and multiprocessing appends this much.
_MAX_TEMPORARY_DIRECTORY_BYTES = 107 - len("/pymp-12345678/listener-12345678")


class _JsonFormatter(logging.Formatter):
    def __init__(self, server_name: str) -> None:
        super().__init__()
        self._server_name = server_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "server": self._server_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return redact_credentials(json.dumps(entry))


def _trim_heap_periodically() -> None:
    """Return free heap pages to the kernel at intervals.

    glibc itself releases only the top of the heap, so memory would stay at its highest peak.
    """
    libc = ctypes.CDLL(None)
    while True:
        # Under libfaketime, time.sleep raises EINVAL.
        threading.Event().wait(_HEAP_TRIM_INTERVAL_SECONDS)
        libc.malloc_trim(0)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """Omit two errors of libraries about a connection that is being closed anyway.

    If an attempt is cancelled as its handshake ends, uvloop's TLS layer writes to a closed socket.
    If a handler ends as its listener's shutdown times out, aiohttp resolves a cancelled future.
    """
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, InvalidStateError) and record.name == "aiohttp.server":
        return traceback.extract_tb(error.__traceback__)[-1].name != "_handle_request"
    return not (
        isinstance(error, RuntimeError)
        and str(error).endswith("the handler is closed")
        and record.getMessage().startswith("Fatal error on SSL protocol")
    )


def configure_logging(config: ServerConfig) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter(config.address.name))
    handler.addFilter(_is_worth_logging)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def initialize_process(config: ServerConfig) -> None:
    configure_logging(config)
    threadpool_limits(1)
    gc.freeze()  # Otherwise each full collection spends 0.1 s on the imported modules.
    if platform.libc_ver()[0] == "glibc":
        for option, value in _MALLOC_OPTIONS.items():
            ctypes.CDLL(None).mallopt(option, value)
        threading.Thread(target=_trim_heap_periodically, daemon=True).start()
    if sys.platform == "linux":
        # Workers open Gram matrices through /proc, which a file capability of Python would forbid.
        ctypes.CDLL(None).prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(1))
    # A worker opens one file per row of the Gram matrices.
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    soft_limit = 65536 if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def initialize_child_process(config: ServerConfig) -> None:
    """Initialize a worker process, and make it exit as soon as its parent does."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    initialize_process(config)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()


@cache
def get_process_context() -> ForkServerContext:
    """Return the fork server's multiprocessing context.

    Children fork from one process that has imported the server, and share its memory.
    """
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Parallelism comes from processes.
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([_SERVER_MODULE])
    return context


def _delete_abandoned_directories() -> None:
    """Lock the directory of the fork server's socket, and delete those of killed servers."""
    directory = Path(util.get_temp_dir())
    descriptor, name = tempfile.mkstemp(dir=directory)
    fcntl.flock(descriptor, fcntl.LOCK_EX)  # Until this process exits.
    for path in directory.parent.glob(f"pymp-*/{_LOCK_FILE_NAME}"):
        with suppress(OSError), path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(path.parent)
    Path(name).rename(directory / _LOCK_FILE_NAME)


def restore_temporary_directory() -> None:
    """Recreate the directory of the fork server's socket, if a cleanup has deleted it."""
    directory = Path(util.get_temp_dir())
    directory.mkdir(0o700, parents=True, exist_ok=True)
    if directory.lstat().st_uid != os.geteuid():  # That user could replace the socket.
        raise ConfigurationError(f"another user has created {directory}; restart the server")
    if not (directory / _LOCK_FILE_NAME).exists():
        _delete_abandoned_directories()


def _create_socket_directory() -> None:
    """Use /dev/shm, which a server needs anyway, if TMPDIR is too long for a socket's path."""
    directory = tempfile.gettempdir()
    if len(os.fsencode(directory)) > _MAX_TEMPORARY_DIRECTORY_BYTES:
        tempfile.tempdir = "/dev/shm"
    try:
        util.get_temp_dir()
    finally:
        tempfile.tempdir = directory


def start_fork_server(*module_names: str) -> None:
    """Start the fork server early, so that its imports overlap with the caller's.

    Workers also share the memory of `module_names`.
    """
    _create_socket_directory()
    get_process_context().set_forkserver_preload([_SERVER_MODULE, *module_names])
    forkserver.ensure_running()
    with suppress(OSError):  # The disk may be full.
        _delete_abandoned_directories()
