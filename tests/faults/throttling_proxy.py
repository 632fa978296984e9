"""A TCP proxy that limits one server's bandwidth, and acknowledges every packet at once."""

import asyncio
import threading
import time
from contextlib import closing, contextmanager, suppress

from faults.namespaces import MEMBER_ADDRESS

_BYTES_PER_SECOND = 125_000
_CHUNK_BYTES = 4096
_PORT_NAMES = ("peer_port", "control_port", "etcd_peer_port")


class _ThrottlingProxy:
    def __init__(self):
        self.byte_count = 0
        self._idle_times = {False: 0.0, True: 0.0}  # By `is_incoming`.
        self._listeners = []

    async def listen(self, destination, is_incoming):
        """Return the port that forwards to `destination`."""

        async def forward_connection(reader, writer):
            with closing(writer), suppress(OSError, asyncio.CancelledError):
                target_reader, target_writer = await asyncio.open_connection(*destination)
                await asyncio.gather(
                    self._copy_stream(reader, target_writer, is_incoming),
                    self._copy_stream(target_reader, writer, not is_incoming),
                )

        self._listeners.append(await asyncio.start_server(forward_connection, MEMBER_ADDRESS, 0))
        return self._listeners[-1].sockets[0].getsockname()[1]

    async def close(self):
        for listener in self._listeners:
            listener.close()
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(0.1)  # The servers see connections close only while the rules exist.

    async def _copy_stream(self, reader, writer, is_incoming):
        with closing(writer), suppress(OSError):
            while chunk := await reader.read(_CHUNK_BYTES):
                start = max(time.monotonic(), self._idle_times[is_incoming])
                self._idle_times[is_incoming] = start + len(chunk) / _BYTES_PER_SECOND
                self.byte_count += len(chunk)
                await asyncio.sleep(start - time.monotonic())
                writer.write(chunk)
                await writer.drain()


@contextmanager
def inject_throttling_proxy(testbed, throttled_server):
    """Send the connections from and to `throttled_server` through the proxy."""
    proxy, loop = _ThrottlingProxy(), asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    for source, network in testbed.networks.items():
        ports = {}
        for target in testbed.servers:
            if target is not source and throttled_server in (source, target):
                for name in _PORT_NAMES:
                    endpoint = (
                        testbed.networks[target].address,
                        getattr(target.config.address, name),
                    )
                    listening = proxy.listen(endpoint, target is throttled_server)
                    ports[endpoint] = asyncio.run_coroutine_threadsafe(listening, loop).result()
        network.redirect_connections(ports)
    yield
    asyncio.run_coroutine_threadsafe(proxy.close(), loop).result()
    loop.call_soon_threadsafe(loop.stop)
    assert proxy.byte_count
    for network in testbed.networks.values():
        network.heal()
