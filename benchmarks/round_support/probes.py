"""Raw network and disk rates, for the roofline."""

import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from round_support.members import poll_until

_BUFFER_BYTES = 2**20
_CONNECT_TIMEOUT_SECONDS = 60
# The size of a server's share of one update is of this order.
_FILE_BYTES = 32 * 2**20


def measure_network(
    addresses: list[tuple[str, int]], own_index: int, seconds: float, stream_count: int
) -> dict[str, float]:
    """Send to and receive from every other address at once. Rates count received bytes."""
    peers = [a for index, a in enumerate(addresses) if index != own_index] * stream_count

    def try_connect(address: tuple[str, int]) -> socket.socket | None:
        try:
            return socket.create_connection(address, _CONNECT_TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            return None

    def send_bytes(connection: socket.socket) -> None:
        with connection:
            buffer = os.urandom(_BUFFER_BYTES)
            while time.monotonic() < started_at + seconds:
                connection.sendall(buffer)

    def receive_bytes(connection: socket.socket) -> int:
        with connection:
            buffer = bytearray(_BUFFER_BYTES)
            return sum(iter(lambda: connection.recv_into(buffer), 0))

    with socket.create_server(addresses[own_index], backlog=len(peers)) as listener:
        listener.settimeout(_CONNECT_TIMEOUT_SECONDS)
        outgoing = [
            poll_until(lambda a=peer: try_connect(a), f"peer {peer}", _CONNECT_TIMEOUT_SECONDS)
            for peer in peers
        ]
        incoming = [listener.accept()[0] for _ in peers]
    started_at = time.monotonic()
    with ThreadPoolExecutor(2 * len(peers)) as executor:
        sends = executor.map(send_bytes, outgoing)
        byte_count = sum(executor.map(receive_bytes, incoming))
        elapsed = time.monotonic() - started_at
        list(sends)
    return {"received_gb_per_second": byte_count / elapsed / 1e9, "seconds": elapsed}


def measure_disk(directory: Path, gigabytes: float, writer_count: int) -> dict[str, float]:
    """Write and fsync files of 32 MiB from `writer_count` threads, then delete them."""
    file_count, content = max(1, round(gigabytes * 1e9 / _FILE_BYTES)), os.urandom(_FILE_BYTES)

    def write_file(path: Path) -> None:
        with path.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())

    with tempfile.TemporaryDirectory(dir=directory) as scratch:
        started_at = time.monotonic()
        with ThreadPoolExecutor(writer_count) as executor:
            list(executor.map(write_file, [Path(scratch, str(i)) for i in range(file_count)]))
        elapsed = time.monotonic() - started_at
    return {"written_gb_per_second": file_count * _FILE_BYTES / elapsed / 1e9, "seconds": elapsed}
