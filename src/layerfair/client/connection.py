"""One keep-alive HTTPS connection on a non-blocking socket.

http.client formats and parses the messages. The socket is non-blocking because a blocking one can
neither report a stall without failing, nor receive an error response during an upload.
"""

import base64
import http.client
import io
import ipaddress
import re
import selectors
import socket
import ssl
import sys
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any
from urllib.parse import SplitResult, unquote, urlsplit

from layerfair._support.sockets import (
    limit_retransmission_timeout,
    limit_unsent_bytes,
    replace_bbr_on_short_path,
)
from layerfair.client.errors import (
    PersistentFailureError,
    RetryableError,
    create_proxy_failure,
    parse_json,
    parse_problem,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import has_valid_address

Buffer = bytes | memoryview
# Called before each wait with the monotonic time of the last transferred byte. Raises to abort.
StallCallback = Callable[[float], None]

_POLL_SECONDS = 0.2
# http.client reports a proxy's response to CONNECT only in the text of an OSError.
_TUNNEL_FAILURE = "Tunnel connection failed: "

if sys.platform == "win32":
    _Selector = selectors.SelectSelector
else:
    _Selector = selectors.PollSelector  # select() is limited to descriptors below 1024.


@contextmanager
def _translate_network_errors() -> Iterator[None]:
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        message = (
            f"the kit's CA certificate does not verify the server: {error.verify_message}; if a "
            "proxy terminates TLS, append its CA certificate to the kit's ca.pem, or set "
            '"trust_system_certificates": true in kit.json'
        )
        raise PersistentFailureError(ConfigurationError(message)) from error
    except (OSError, http.client.HTTPException) as error:
        cause = str(error) or type(error).__name__
        if cause.startswith(f"{_TUNNEL_FAILURE}407"):  # Retries could lock the user's account.
            raise ConfigurationError(
                f"the proxy needs a valid user and password in HTTPS_PROXY: {cause}"
            ) from error
        if cause.startswith(f"{_TUNNEL_FAILURE}403"):
            message = f"the proxy in HTTPS_PROXY does not allow the servers' addresses: {cause}"
            raise PersistentFailureError(ConfigurationError(message)) from error
        if match := re.match(rf"{_TUNNEL_FAILURE}(\d+)", cause):
            raise parse_problem(int(match[1]), cause.encode(), "") from error
        raise RetryableError(cause) from error


@cache
def _get_unused_context() -> ssl.SSLContext:
    return ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)


def _clear_openssl_errors() -> None:
    """Empty this thread's OpenSSL error queue, which a handshake does when it starts.

    CPython can leave a failed write's error in the queue, and then reports it whenever any socket
    of the thread would block (python/cpython#148594). The ssl module has no direct call for this.
    """
    session = _get_unused_context().wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_side=True)
    with suppress(ssl.SSLWantReadError):
        session.do_handshake()


def _poll_socket(tls_socket: ssl.SSLSocket, events: int, timeout: float) -> bool:
    with _Selector() as selector:
        selector.register(tls_socket.fileno(), events)
        return bool(selector.select(timeout))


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
        _poll_socket(self._socket, events, _POLL_SECONDS)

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
                self._wait(selectors.EVENT_READ | selectors.EVENT_WRITE)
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
                self._wait(selectors.EVENT_READ)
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


def _is_loopback(host: str | None) -> bool:
    try:
        return ipaddress.ip_address(host or "").is_loopback
    except ValueError:
        return host == "localhost"


def select_proxy(server: SplitResult) -> SplitResult | None:
    """Return the CONNECT proxy that HTTPS_PROXY and NO_PROXY select for `server`, if any."""
    proxy_url = urllib.request.getproxies().get("https")
    if not proxy_url or urllib.request.proxy_bypass(server.netloc):
        return None
    proxy_url = proxy_url.strip() if "://" in proxy_url else f"http://{proxy_url.strip()}"
    if not has_valid_address(proxy_url):  # The value is not quoted, since it may hold a password.
        raise ConfigurationError(
            "HTTPS_PROXY must have the form http://HOST:PORT, received an invalid host or port"
        )
    proxy = urlsplit(proxy_url)
    # A proxy on another machine cannot reach this machine's loopback addresses.
    return None if _is_loopback(server.hostname) and not _is_loopback(proxy.hostname) else proxy


def create_http_connection(
    url: str, context: ssl.SSLContext, timeout: float
) -> http.client.HTTPSConnection:
    server = urlsplit(url)
    if (proxy := select_proxy(server)) is None:
        return http.client.HTTPSConnection(server.netloc, timeout=timeout, context=context)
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
        self._host, self._path_prefix = urlsplit(url)[1:3]
        self._http = create_http_connection(url, context, connect_timeout)
        with _translate_network_errors():
            try:
                self._http.connect()
            except BaseException:
                self._http.close()
                raise
        self._socket: ssl.SSLSocket = self._http.sock
        certificate: Any = self._socket.getpeercert()
        self.serial = certificate["serialNumber"].lower().lstrip("0")
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        limit_unsent_bytes(self._socket)
        limit_retransmission_timeout(self._socket)
        replace_bbr_on_short_path(self._socket)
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
        _clear_openssl_errors()
        with _translate_network_errors():
            self._http.request(
                method, self._path_prefix + target, headers={"Host": self._host, **headers}
            )
        for block in body:
            try:
                if stream.peek_response() or not stream.sendall(block):
                    break
            except OSError:
                _clear_openssl_errors()
                break  # The server may have sent an error response before it disconnected.
        else:
            is_body_sent = True
        with _translate_network_errors():
            self.response = self._http.getresponse()
        if self.response.length == 0:
            self.read_body()  # The connection is reusable only after a read, even of no bytes.
        self._is_request_complete = is_body_sent

    def read_body(self) -> bytes:
        with _translate_network_errors():
            return self.response.read()

    def read_json(self, *required_keys: str) -> Any:
        """Parse the body. One that lacks any of `required_keys` is a proxy's."""
        return parse_json(self.response.status, self.read_body(), required_keys)

    def read_no_content(self) -> None:
        """Require status 204. Another successful response is a proxy's."""
        body = self.read_body()
        if self.response.status != 204:
            raise create_proxy_failure(self.response.status, body)

    def read_into(self, buffer: memoryview) -> int:
        """Read at least one byte of the response body."""
        with _translate_network_errors():
            if self.response.chunked:  # readinto() takes a short read of a chunk for a failure.
                block = self.response.read1(len(buffer))
                buffer[: (count := len(block))] = block
            else:
                count = self.response.readinto(buffer)
        if not count:
            raise RetryableError("the connection closed before the end of the response")
        return count

    def is_reusable(self) -> bool:
        """Return whether the last exchange ended cleanly and the server has not disconnected."""
        if not self._is_request_complete or self.response.will_close:
            return False
        is_drained = self.response.isclosed() and not self.response.length
        return is_drained and not _poll_socket(self._socket, selectors.EVENT_READ, 0)

    def close(self) -> None:
        self._socket.close()
