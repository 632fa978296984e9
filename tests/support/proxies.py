"""Loopback TCP proxies that throttle, cut or stall connections to a test's own servers."""

import select
import socket
import socketserver
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from layerfair.protocol.kit import load_kit, write_kit


class TcpProxy(socketserver.ThreadingTCPServer):
    """Forwards to `target_url`. Its attributes may be changed while it runs.

    `cut_after_bytes` closes each connection after that many bytes in one direction.
    `stall_connections()` silently stops forwarding on the connections that are open.
    """

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, target_url=None, bytes_per_second=None, cut_after_bytes=None, port=0):
        self.allow_reuse_address = bool(port)
        super().__init__(("127.0.0.1", port), None)
        self.target_url = target_url
        self.bytes_per_second = bytes_per_second
        self.cut_after_bytes = cut_after_bytes
        self.uploaded_bytes = self.downloaded_bytes = self.connection_count = self.cut_count = 0
        self.closed_count = self._stalled_count = 0
        self._lock = threading.Lock()
        self._is_stopped = False

    @property
    def url(self):
        return f"https://127.0.0.1:{self.server_address[1]}"

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self._is_stopped = True
        self.shutdown()
        self.server_close()

    def stall_connections(self):
        self._stalled_count = self.connection_count

    def connect_to_target(self, downstream):
        target = urlsplit(self.target_url)
        return socket.create_connection((target.hostname, target.port))

    def finish_request(self, downstream, client_address):
        with self._lock:
            self.connection_count += 1
            connection_number = self.connection_count
        with suppress(OSError), self.connect_to_target(downstream) as upstream:
            self._forward(downstream, upstream, connection_number)
        with self._lock:
            self.closed_count += 1

    def _forward(self, downstream, upstream, connection_number):
        byte_counts = {downstream: 0, upstream: 0}
        while not self._is_stopped:
            readable = select.select(list(byte_counts), [], [], 0.05)[0]
            if connection_number <= self._stalled_count:
                time.sleep(0.05)
                continue
            for source in readable:
                data = source.recv(16384)
                if not data:
                    return
                byte_counts[source] += len(data)
                with self._lock:
                    if self.cut_after_bytes and byte_counts[source] > self.cut_after_bytes:
                        self.cut_count += 1
                        return
                    if source is downstream:
                        self.uploaded_bytes += len(data)
                    else:
                        self.downloaded_bytes += len(data)
                    if self.bytes_per_second:
                        # Under the lock, so that all connections share the rate.
                        time.sleep(len(data) / self.bytes_per_second)
                (upstream if source is downstream else downstream).sendall(data)


class ConnectProxy(TcpProxy):
    """An HTTP CONNECT proxy that tunnels only to `allowed_urls`."""

    def __init__(self, allowed_urls, authorization=None):
        super().__init__()
        self._addresses = {urlsplit(url).netloc for url in allowed_urls}
        self._authorization = authorization

    def connect_to_target(self, downstream):
        request = b""
        while not request.endswith(b"\r\n\r\n"):
            if not (data := downstream.recv(4096)):
                raise ConnectionAbortedError
            request += data
        method, address = request.decode().split()[:2]
        if self._authorization and f": {self._authorization}\r\n" not in request.decode():
            downstream.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            raise ConnectionRefusedError
        if method != "CONNECT" or address not in self._addresses:
            downstream.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            raise ConnectionRefusedError
        host, port = address.rsplit(":", 1)
        upstream = socket.create_connection((host, int(port)))
        downstream.sendall(b"HTTP/1.1 200 Connection established\r\n\r\n")
        return upstream


def copy_kit(kit_directory, destination_directory, server_urls):
    """Write a kit with the same identity and other server URLs."""
    kit = load_kit(kit_directory)
    certificate = kit.ca_path.read_bytes()
    write_kit(destination_directory, kit.member_id, server_urls, certificate, kit.credential)
    return destination_directory
