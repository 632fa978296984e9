"""The subset of HTTP/1.1 that servers use with each other and with etcd, always over mutual TLS.

A request costs a quarter of the CPU time that it does with aiohttp (journal/transfer-cpu.md).
"""

import asyncio
from collections.abc import AsyncIterator, Mapping
from typing import cast

Buffer = bytes | bytearray | memoryview
Headers = Mapping[str, str]
"""By lower-case name."""

_MAX_HEAD_BYTES = 64 * 1024
# This much stays in the processor's cache from its encryption until it is sent.
_WRITE_BYTES = 256 * 1024


class HttpConnection(asyncio.Protocol):
    """One task at a time reads or writes. A malformed message, too, raises OSError."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self._pieces: list[Buffer] = []
        self._buffered_size = self._required_size = 0
        self._is_lost = self._is_write_paused = False
        self._changed = asyncio.Event()
        self._close_reason = "the connection was closed"

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_lost, self._close_reason = True, str(exc or "") or self._close_reason
        self._changed.set()

    def eof_received(self) -> None:
        self.connection_lost(None)

    def data_received(self, data: bytes) -> None:
        self._pieces.append(data)
        self._buffered_size += len(data)
        if self._buffered_size >= self._required_size:
            self._changed.set()

    def pause_writing(self) -> None:
        self._is_write_paused = True

    def resume_writing(self) -> None:
        self._is_write_paused = False
        self._changed.set()

    def is_reusable(self) -> bool:
        return not (self._is_lost or self._buffered_size or self.transport.is_closing())

    async def send_message(
        self, start_line: str, headers: Mapping[str, object], body: Buffer | AsyncIterator[bytes]
    ) -> None:
        """Send one message. Each item of an iterator becomes a chunk, and must not be empty."""
        head = "\r\n".join([start_line, *(f"{name}: {value}" for name, value in headers.items())])
        if isinstance(body, Buffer):
            content = memoryview(body).cast("B")
            encoded = f"{head}\r\ncontent-length: {len(content)}\r\n\r\n".encode()
            await self._write(encoded + content[:_MAX_HEAD_BYTES])
            for start in range(_MAX_HEAD_BYTES, len(content), _WRITE_BYTES):
                await self._write(content[start : start + _WRITE_BYTES])
            return
        await self._write(f"{head}\r\ntransfer-encoding: chunked\r\n\r\n".encode())
        async for chunk in body:
            await self._write(b"%x\r\n%b\r\n" % (len(chunk), chunk))
        await self._write(b"0\r\n\r\n")

    async def read_head(self) -> tuple[str, Headers]:
        """Return a request's path or a response's status code, and the headers."""
        head = await self._read_until(b"\r\n\r\n")
        start_line, *lines = head.decode(errors="replace").split("\r\n")
        fields = (line.partition(":") for line in lines)
        headers = {name.lower(): value.strip() for name, _, value in fields}
        return start_line.partition(" ")[2].partition(" ")[0], headers

    async def read_body(self, headers: Headers) -> bytes:
        return b"".join([chunk async for chunk in self.iterate_body(headers)])

    async def iterate_body(self, headers: Headers) -> AsyncIterator[bytes]:
        """Yield the chunks as they were sent, or the whole body if it is not chunked."""
        if "transfer-encoding" not in headers:
            yield await self._read_bytes(parse_number(headers.get("content-length", "0")))
            return
        while size := parse_number(await self._read_until(b"\r\n"), 16):
            yield await self._read_bytes(size)
            await self._read_bytes(2)
        while await self._read_until(b"\r\n"):  # Trailers.
            pass

    async def _wait_for_change(self) -> None:
        if self._is_lost:
            raise ConnectionResetError(self._close_reason)
        self._changed.clear()
        await self._changed.wait()

    async def _write(self, content: Buffer) -> None:
        while self._is_lost or self._is_write_paused or self.transport.is_closing():
            await self._wait_for_change()
        self.transport.write(content)

    async def _peek_bytes(self, min_size: int) -> bytes:
        self._required_size = min_size
        while self._buffered_size < min_size:
            await self._wait_for_change()
        self._pieces = [content := b"".join(self._pieces)]
        return content

    def _consume_bytes(self, content: bytes, size: int) -> None:
        self._buffered_size -= size
        self._pieces = [memoryview(content)[size:]] if self._buffered_size else []

    async def _read_bytes(self, size: int) -> bytes:
        self._consume_bytes(content := await self._peek_bytes(size), size)
        return content[:size]

    async def _read_until(self, separator: bytes) -> bytes:
        content = b""
        while (size := content.find(separator)) < 0:
            if len(content) > _MAX_HEAD_BYTES:
                raise ConnectionError(f"an HTTP header is longer than {_MAX_HEAD_BYTES} bytes")
            content = await self._peek_bytes(len(content) + 1)
        self._consume_bytes(content, size + len(separator))
        return content[:size]


def parse_number(text: str | bytes, base: int = 10) -> int:
    try:
        return int(text if text.isalnum() else "", base)
    except ValueError:
        raise ConnectionError(
            f"expected a number in the HTTP message, received {text!r:.80}"
        ) from None
