"""An asyncio transport in which OpenSSL reads and writes the socket itself.

The event loop's own TLS transport passes every byte through two memory BIOs, which adds three
copies at each end. See journal/transfer-cpu.md.
"""

import asyncio
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from typing import Any

_Buffer = bytes | bytearray | memoryview

_RECORD_BYTES = 16 * 1024
# One connection's share of an iteration of the event loop.
_READ_BYTES = 256 * 1024
_HIGH_WATER_BYTES = 64 * 1024
_CLOSE_TIMEOUT_SECONDS = 30.0
# Its content is copied before any other code runs, so all connections share it.
_read_buffer = memoryview(bytearray(_READ_BYTES))


async def connect_socket(host: str, port: int) -> socket.socket:
    """Try each address of `host` in turn, and raise the last one's error."""
    loop = asyncio.get_running_loop()
    failure = OSError(f"{host} has no address")
    for *arguments, _, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
        try:
            with ExitStack() as stack:
                connection = stack.enter_context(socket.socket(*arguments))
                connection.setblocking(False)
                await loop.sock_connect(connection, address)
                stack.pop_all()
                return connection
        except OSError as error:
            failure = error
    raise failure


async def open_tls_transport(
    connection: socket.socket,
    context: ssl.SSLContext,
    protocol: asyncio.BaseProtocol,
    server_hostname: str | None = None,
) -> None:
    """Perform the handshake, as the server unless `server_hostname` is set, and start `protocol`.

    This takes ownership of `connection`, also if it raises. It has no timeout.
    """
    with connection:  # `wrap_socket` detaches the descriptor.
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tls_socket = context.wrap_socket(
            connection,
            server_side=server_hostname is None,
            server_hostname=server_hostname,
            do_handshake_on_connect=False,
        )
    try:
        await _perform_handshake(tls_socket)
        transport = TlsTransport(tls_socket, protocol)
    except BaseException:
        tls_socket.close()
        raise
    transport.start_protocol()


async def _perform_handshake(tls_socket: ssl.SSLSocket) -> None:
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    while True:
        try:
            return tls_socket.do_handshake()
        except ssl.SSLWantReadError:
            loop.add_reader(tls_socket.fileno(), is_ready.set)
        except ssl.SSLWantWriteError:
            loop.add_writer(tls_socket.fileno(), is_ready.set)
        try:
            await is_ready.wait()
        finally:
            is_ready.clear()
            loop.remove_reader(tls_socket.fileno())
            loop.remove_writer(tls_socket.fileno())


class TlsTransport(asyncio.Transport):
    """`write` keeps a read-only buffer instead of copying it, so its content must not change."""

    def __init__(self, tls_socket: ssl.SSLSocket, protocol: asyncio.BaseProtocol) -> None:
        super().__init__(
            {
                "socket": tls_socket,
                "ssl_object": tls_socket,
                "sslcontext": tls_socket.context,
                "peername": tls_socket.getpeername(),
                "sockname": tls_socket.getsockname(),
            }
        )
        self._loop = asyncio.get_running_loop()
        self._socket, self._descriptor = tls_socket, tls_socket.fileno()
        self._protocol: Any = protocol
        self._unsent: deque[memoryview] = deque()
        self._unsent_size = 0
        self._is_reading = self._is_writing_paused = self._is_closing = self._is_closed = False
        self._next_read: asyncio.Handle | None = None
        self._close_timer: asyncio.TimerHandle | None = None

    def start_protocol(self) -> None:
        self.resume_reading()
        self._run_callback(lambda: self._protocol.connection_made(self))

    def get_protocol(self) -> asyncio.BaseProtocol:
        protocol: asyncio.BaseProtocol = self._protocol
        return protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = protocol

    def is_closing(self) -> bool:
        return self._is_closing

    def is_reading(self) -> bool:
        return self._is_reading

    def get_write_buffer_size(self) -> int:
        return self._unsent_size

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not (self._is_reading or self._is_closing):
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._run_callback, self._receive_records)
            self._schedule_read()

    def write(self, data: _Buffer) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[_Buffer]) -> None:
        if self._is_closing:
            return
        is_waiting = bool(self._unsent)
        for view in (memoryview(data) for data in list_of_data if len(data)):
            self._unsent.append(view.cast("B") if view.readonly else memoryview(bytes(view)))
            self._unsent_size += view.nbytes
        if not is_waiting:
            self._run_callback(self._send_records)
            if self._unsent:
                self._loop.add_writer(self._descriptor, self._run_callback, self._resume_sending)
        if self._unsent_size > _HIGH_WATER_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def close(self) -> None:
        """Send the unsent bytes, and wait for the other end to close too."""
        if not self._is_closing:
            self.pause_reading()
            self._is_closing = True
            self._close_timer = self._loop.call_later(_CLOSE_TIMEOUT_SECONDS, self.abort)
            if not self._unsent:
                self._run_callback(self._shut_down)

    def abort(self) -> None:
        self._close_socket(None)

    def _run_callback(self, callback: Callable[[], None]) -> None:
        try:
            callback()
        except Exception as error:
            self._close_socket(error)
            if not isinstance(error, OSError):
                raise

    def _schedule_read(self) -> None:
        """No event follows for plaintext that OpenSSL holds, or after an error of the socket."""

        def read_again() -> None:
            self._next_read = None
            self._run_callback(self._receive_records)

        self._next_read = self._next_read or self._loop.call_soon(read_again)

    def _receive_records(self) -> None:
        if not self._is_reading or self._next_read:
            return
        protocol = self._protocol
        is_buffered = isinstance(protocol, asyncio.BufferedProtocol)
        buffer = protocol.get_buffer(-1)[:_READ_BYTES] if is_buffered else _read_buffer
        read, size, capacity, failure = self._socket.read, 0, len(buffer), None
        try:
            while size < capacity and (count := read(capacity - size, buffer[size:])):
                size += count  # type: ignore[operator]
        except OSError as error:
            failure = error.with_traceback(None)  # A traceback would keep `buffer` in a cycle.
        if size and is_buffered:
            protocol.buffer_updated(size)
        elif size:
            protocol.data_received(bytes(buffer[:size]))
        if size == capacity:
            self._schedule_read()
        elif failure is None:
            self._protocol.eof_received()
            self.close()
        elif not isinstance(failure, ssl.SSLWantReadError):
            self._close_socket(failure)

    def _send_records(self) -> None:
        # Without TCP_CORK, each record would be a packet of its own and wake the receiver.
        if is_corked := self._unsent_size > _RECORD_BYTES:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        write, unsent = self._socket.write, self._unsent
        with suppress(ssl.SSLWantWriteError):
            while unsent:
                self._unsent_size -= (count := write(unsent[0]))
                if rest := unsent.popleft()[count:]:
                    unsent.appendleft(rest)
        if is_corked:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    def _resume_sending(self) -> None:
        self._send_records()
        if self._unsent:
            return
        self._loop.remove_writer(self._descriptor)
        if self._is_closing:
            self._shut_down()
        if self._is_writing_paused:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _shut_down(self) -> None:
        """Closing a socket with unread bytes resets it, which would discard the last response."""
        with suppress(OSError):  # This sends close_notify, and does not wait for the reply.
            self._socket.unwrap()
        self._socket.shutdown(socket.SHUT_WR)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        self._loop.add_reader(self._descriptor, self._run_callback, self._discard_input)

    def _discard_input(self) -> None:
        with suppress(BlockingIOError):
            if not self._socket.recv_into(_read_buffer):
                self.abort()

    def _close_socket(self, error: Exception | None) -> None:
        if self._is_closed:
            return
        self.pause_reading()
        self._is_closing = self._is_closed = True
        if self._close_timer:
            self._close_timer.cancel()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._unsent.clear()
        self._unsent_size = 0
        self._socket.close()
        if isinstance(error, ssl.SSLError):  # Protocols expect a ConnectionError.
            error = ConnectionResetError(str(error))
        self._loop.call_soon(self._protocol.connection_lost, error)
        self._protocol = asyncio.Protocol()  # A cycle would keep the protocol's buffers.
