"""One keep-alive HTTPS connection on a non-blocking socket.

http.client formats and parses the messages. The socket is non-blocking because a blocking one can
neither report a stall without failing, nor receive an error response during an upload.
"""

import base64
import http.client
import io
import select
import socket
import ssl
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any
from urllib.parse import unquote, urlsplit

from layerfair._support.sockets import limit_retransmission_timeout, limit_unsent_bytes
from layerfair.client.errors import PersistentFailureError, RetryableError
from layerfair.errors import ConfigurationError

Buffer = bytes | memoryview
# Called before each wait with the monotonic time of the last transferred byte. Raises to abort.
StallCallback = Callable[[float], None]

_POLL_MILLISECONDS = 200


@contextmanager
def _translate_network_errors() -> Iterator[None]:
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        message = f"the kit's CA certificate does not verify the server: {error.verify_message}"
        raise PersistentFailureError(ConfigurationError(message)) from error
    except (OSError, http.client.HTTPException) as error:
        raise RetryableError(str(error) or type(error).__name__) from error


def _poll_socket(tls_socket: ssl.SSLSocket, events: int, milliseconds: int) -> bool:
    poller = select.poll()
    poller.register(tls_socket, events)
    return bool(poller.poll(milliseconds))


class _ShortReader(io.BufferedReader):
    """Returns the bytes that have arrived, which a failure would otherwise discard."""

    def readinto(self, buffer: Any) -> int:
        return self.readinto1(buffer)


class _Stream(io.RawIOBase):
    """The part of the socket interface that http.client uses. Closing it keeps the socket open."""

    def __init__(self, tls_socket: ssl.SSLSocket, on_stall: StallCallback) -> None:
        self._socket = tls_socket
        self._on_stall = on_stall
        self._active_at = time.monotonic()
        self._first_byte: bytes | None = None

    def _wait(self, events: int) -> None:
        self._on_stall(self._active_at)
        _poll_socket(self._socket, events, _POLL_MILLISECONDS)

    def peek_response(self) -> bool:
        """Return whether a response, or the end of the connection, has arrived.

        TLS cannot peek, so the first byte is read here and kept for `readinto`.
        """
        if self._first_byte is None:
            with suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                self._first_byte = self._socket.recv(1)
        return self._first_byte is not None

    def sendall(self, data: Buffer) -> bool:
        """Send `data`. Return False if a response arrives before all of it is sent."""
        remaining, self._active_at = memoryview(data), time.monotonic()
        while remaining:
            try:
                remaining = remaining[self._socket.send(remaining) :]
                self._active_at = time.monotonic()
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                if self.peek_response():
                    return False
                self._wait(select.POLLIN | select.POLLOUT)
        return True

    def readinto(self, buffer: Any) -> int:
        if self._first_byte:
            buffer[:1], self._first_byte = self._first_byte, None
            return 1
        count, self._active_at = 0, time.monotonic()
        while count < len(buffer):
            try:
                received_count = self._socket.recv_into(buffer[count:])
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                if count:
                    break
                self._wait(select.POLLIN)
                continue
            except OSError:
                if count:
                    break  # The next call fails, after these bytes are delivered.
                raise
            if not received_count:
                break
            count += received_count
        return count

    def makefile(self, mode: str) -> io.BufferedReader:
        return _ShortReader(self)

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        pass


def _create_http_connection(
    url: str, context: ssl.SSLContext, timeout: float
) -> http.client.HTTPSConnection:
    """Connect directly, or through the CONNECT proxy that HTTPS_PROXY and NO_PROXY select."""
    server = urlsplit(url)
    proxy_url = urllib.request.getproxies().get("https")
    if not proxy_url or urllib.request.proxy_bypass(server.netloc):
        return http.client.HTTPSConnection(server.netloc, timeout=timeout, context=context)
    proxy = urlsplit(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
    if proxy.scheme != "http" or not proxy.hostname:
        raise ConfigurationError(
            f"HTTPS_PROXY must have the form http://HOST:PORT, received scheme {proxy.scheme!r}"
        )
    headers = {}
    if proxy.username:
        user_info = unquote(f"{proxy.username}:{proxy.password or ''}").encode()
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(user_info).decode()}"
    connection = http.client.HTTPSConnection(
        proxy.hostname, proxy.port or 80, timeout=timeout, context=context
    )
    connection.set_tunnel(server.netloc, headers=headers)
    return connection


class Connection:
    """Every network failure is raised as RetryableError."""

    def __init__(self, url: str, context: ssl.SSLContext, connect_timeout: float) -> None:
        self._host = urlsplit(url).netloc
        self._http = _create_http_connection(url, context, connect_timeout)
        with _translate_network_errors():
            try:
                self._http.connect()
            except BaseException:
                self._http.close()
                raise
        self._socket: ssl.SSLSocket = self._http.sock
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        limit_unsent_bytes(self._socket)
        limit_retransmission_timeout(self._socket)
        self._is_request_complete = False
        self.response: http.client.HTTPResponse

    def send_request(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: Iterable[Buffer],
        on_stall: StallCallback,
    ) -> None:
        """Send the request and set `response`. An early response ends the upload of `body`."""
        stream = self._http.sock = _Stream(self._socket, on_stall)
        self._is_request_complete = is_body_sent = False
        with _translate_network_errors():
            self._http.request(method, target, headers={"Host": self._host, **headers})
        for block in body:
            try:
                if stream.peek_response() or not stream.sendall(block):
                    break
            except OSError:
                break  # The server may have sent an error response before it disconnected.
        else:
            is_body_sent = True
        with _translate_network_errors():
            self.response = self._http.getresponse()
        self._is_request_complete = is_body_sent

    def read_body(self) -> bytes:
        with _translate_network_errors():
            return self.response.read()

    def read_into(self, buffer: memoryview) -> int:
        """Read at least one byte of the response body."""
        with _translate_network_errors():
            count = self.response.readinto(buffer)
        if not count:
            raise RetryableError("the connection closed before the end of the response")
        return count

    def is_reusable(self) -> bool:
        """Return whether the last exchange ended cleanly and the server has not disconnected."""
        if not self._is_request_complete or self.response.will_close:
            return False
        is_drained = self.response.isclosed() and not self.response.length
        return is_drained and not _poll_socket(self._socket, select.POLLIN, 0)

    def close(self) -> None:
        self._socket.close()
