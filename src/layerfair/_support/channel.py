"""Pickled messages between a parent and its child, over a socket pair that only they hold."""

import asyncio
import pickle
import socket
from dataclasses import dataclass
from typing import Any

_LENGTH_BYTES = 8


@dataclass(frozen=True)
class Channel:
    """Both methods raise ConnectionError once the other process has exited."""

    connection: socket.socket

    def __post_init__(self) -> None:
        self.connection.setblocking(False)

    async def send(self, message: object) -> None:
        loop, encoded = asyncio.get_running_loop(), pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
        await loop.sock_sendall(self.connection, len(encoded).to_bytes(_LENGTH_BYTES))
        await loop.sock_sendall(self.connection, encoded)

    async def receive(self) -> Any:
        byte_count = int.from_bytes(await self._receive_bytes(_LENGTH_BYTES))
        return pickle.loads(await self._receive_bytes(byte_count))

    async def _receive_bytes(self, byte_count: int) -> bytearray:
        loop, content = asyncio.get_running_loop(), bytearray(byte_count)
        remaining = memoryview(content)
        while remaining:
            if not (received_count := await loop.sock_recv_into(self.connection, remaining)):
                raise ConnectionError("the other process has closed the channel")
            remaining = remaining[received_count:]
        return content
