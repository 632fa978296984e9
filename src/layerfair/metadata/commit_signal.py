"""Tells the processes that share a SQLite file of each commit, so that none has to poll it.

A listener binds the first free one of a few abstract socket addresses, which the kernel releases
when its process exits. A writer sends an empty datagram to all of them.
"""

import asyncio
import hashlib
import os
import socket
from contextlib import suppress
from pathlib import Path

from layerfair._support.concurrency import get_seconds_until_tick

_ADDRESS_COUNT = 24
# A writer can be killed between its commit and its datagrams.
_MAX_WAIT_SECONDS = 5.0
_POLL_SECONDS = 0.02  # Without a free address.


class CommitSignal:
    def __init__(self, database_path: Path) -> None:
        path_hash = hashlib.sha256(os.fsencode(database_path.resolve())).hexdigest()
        self._addresses = [f"\0layerfair-{path_hash}-{index}" for index in range(_ADDRESS_COUNT)]
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._is_listening = False
        self._next_commit = asyncio.Event()

    def announce_commit(self) -> None:
        for address in self._addresses:
            with suppress(OSError):  # There is no listener, or it has unread datagrams.
                self._socket.sendto(b"", address)

    def get_next_commit(self) -> asyncio.Event:
        """Return the event that the first commit after this call sets."""
        for address in () if self._is_listening else self._addresses:
            with suppress(OSError):
                self._socket.bind(address)
                asyncio.get_running_loop().add_reader(self._socket, self._receive_datagram)
                self._is_listening = True
                break
        return self._next_commit

    async def wait_for_commit(self, next_commit: asyncio.Event) -> None:
        interval = _MAX_WAIT_SECONDS if self._is_listening else _POLL_SECONDS
        with suppress(TimeoutError):
            async with asyncio.timeout(get_seconds_until_tick(interval)):
                await next_commit.wait()

    async def close(self) -> None:
        if self._is_listening:
            asyncio.get_running_loop().remove_reader(self._socket)
            self._is_listening = False
        self._socket.close()

    def _receive_datagram(self) -> None:
        with suppress(BlockingIOError):
            self._socket.recv(1)
        self._next_commit.set()
        self._next_commit = asyncio.Event()
