"""The event loop of a server's processes, in which no DNS lookup delays that of another name.

uvloop resolves all names on two threads, which the lookups of one lost name can occupy.
"""

import asyncio
import hashlib
import ipaddress
import json
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing import util
from pathlib import Path
from typing import Any

import uvloop

AddressInfo = tuple[Any, ...]
# A lookup that takes longer continues, while its callers use the previous result.
_REFRESH_WAIT_SECONDS = 0.1


@dataclass
class _CachedLookup:
    """Runs one call of `query` at a time, on a thread that does not delay the process's exit.

    The server's processes share their last result in the file at `path`, since a worker may first
    need a name during an outage.
    """

    query: Callable[[], list[AddressInfo]]
    path: Path | None
    _addresses: list[AddressInfo] | None = None
    _pending: Future[list[AddressInfo]] | None = None
    _started_at: float = 0.0

    async def resolve(self) -> list[AddressInfo]:
        """Return the current addresses, or the last ones if the name server is slow or fails."""
        if self._pending is None or self._pending.done():
            self._pending, self._started_at = Future(), time.monotonic()
            self._pending.set_running_or_notify_cancel()  # One caller must not cancel it for all.
            threading.Thread(target=self._run_query, args=[self._pending], daemon=True).start()
        if (previous := self._read_shared() or self._addresses) is None:
            return await asyncio.wrap_future(self._pending)
        if (timeout := self._started_at + _REFRESH_WAIT_SECONDS - time.monotonic()) > 0:
            with suppress(OSError):  # It includes TimeoutError.
                return await asyncio.wait_for(asyncio.wrap_future(self._pending), timeout)
        return previous

    def _run_query(self, result: Future[list[AddressInfo]]) -> None:
        try:
            self._addresses = self.query()
            if self.path and self._addresses != self._read_shared():
                try:
                    _replace_content(self.path, json.dumps(self._addresses))
                except OSError:
                    self.path = None  # The outdated file would override `_addresses`.
            result.set_result(self._addresses)
        except Exception as error:
            result.set_exception(error)

    def _read_shared(self) -> list[AddressInfo] | None:
        with suppress(OSError, ValueError):
            if path := self.path:  # The lookup's thread can clear it.
                return [(*info[:4], tuple(info[4])) for info in json.loads(path.read_bytes())]
        return None


def _replace_content(path: Path, content: str) -> None:
    """Replace the file atomically, without a sync, beside concurrent writers."""
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        (staged_path := Path(directory, path.name)).write_text(content)
        staged_path.replace(path)


def _is_name(host: object) -> bool:
    if not isinstance(host, str):
        return False
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return True
    return False


class ServerEventLoop(uvloop.Loop):
    def __init__(self, address_directory: Path | None = None) -> None:
        super().__init__()
        self._address_directory = address_directory
        self._lookups: dict[tuple[object, ...], _CachedLookup] = {}

    async def getaddrinfo(self, host: Any, port: Any, **options: Any) -> list[AddressInfo]:
        if not _is_name(host):
            return await super().getaddrinfo(host, port, **options)
        query = partial(socket.getaddrinfo, host, None, **options)
        key = host, *sorted(options.items())
        file_name = f"address-{hashlib.sha256(host.encode()).hexdigest()}"
        path = self._address_directory and self._address_directory / file_name
        addresses = await self._lookups.setdefault(key, _CachedLookup(query, path)).resolve()
        return [(*info[:4], (info[4][0], int(port or 0), *info[4][2:])) for info in addresses]

    async def create_connection(
        self, protocol_factory: Any, host: Any = None, port: Any = None, **options: Any
    ) -> Any:
        """uvloop's method does not call `getaddrinfo`."""
        connect = super().create_connection
        if not _is_name(host):
            return await connect(protocol_factory, host, port, **options)
        if options.get("ssl"):
            options.setdefault("server_hostname", host)
        *others, last = await self.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        for *_, address in others:
            with suppress(OSError):
                return await connect(protocol_factory, address[0], port, **options)
        return await connect(protocol_factory, last[4][0], port, **options)


def create_server_loop() -> ServerEventLoop:
    """A server's processes have one temporary directory, which holds the fork server's socket."""
    return ServerEventLoop(Path(util.get_temp_dir()))
