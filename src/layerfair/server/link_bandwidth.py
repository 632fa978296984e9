"""Time a bulk transfer to one server, counting only the time that it waits for the network."""

import asyncio
import time
from dataclasses import dataclass, field

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.sockets import count_lost_segments, is_awaiting_acknowledgement
from layerfair.rpc import PeerClient, PeerError
from layerfair.rpc.lag import LINK_PROBE_BYTES, Traffic
from layerfair.rpc.table import ProbeRequest

PROBE_PATH = "/probe"
REVERSE_PROBE_PATH = "/probe/reverse"
# Several packets of full size, which a path with a wrong MTU drops while heartbeats pass.
_CONTROL_PROBE_BYTES = 32 * 1024
_MIN_SAMPLE_SECONDS = 0.004
_SAMPLES_PER_DURATION = 16
# A lost segment at the end of a transfer costs Linux's minimum retransmission timeout.
_LOSS_SECONDS = 0.2
_MIN_LOST_SEGMENT_COUNT = 8  # About 1% of a probe.


@dataclass
class Transfer:
    network_seconds: float = 0.0
    """The time with unacknowledged packets. A kernel acknowledges however busy its process is."""
    traffic: dict[int, Traffic] = field(default_factory=dict)
    """By server index, the latest level of each end, unless an earlier one was saturation."""
    error: PeerError | None = None


@dataclass
class BandwidthProbe:
    """Its two clients send no other request."""

    server_index: int
    peers: PeerClient
    control: PeerClient

    async def measure_transfer(self, request: ProbeRequest, timeout: float) -> Transfer:
        transfer, lost_count = Transfer(), sum(map(count_lost_segments, self.peers.sockets))
        sampler = asyncio.create_task(self._sample_sockets(transfer))
        control_path = REVERSE_PROBE_PATH if request == ProbeRequest.BOTH else PROBE_PATH
        calls = {
            self.peers: (PROBE_PATH, LINK_PROBE_BYTES),
            self.control: (control_path, _CONTROL_PROBE_BYTES),
        }
        try:
            await gather_or_cancel(
                client.request_unconditionally(self.server_index, path, bytes(size), None, timeout)
                for client, (path, size) in calls.items()
            )
        except PeerError as error:
            transfer.error = error
        finally:
            sampler.cancel()
        lost_count = sum(map(count_lost_segments, self.peers.sockets)) - lost_count
        transfer.network_seconds += _LOSS_SECONDS * (lost_count >= _MIN_LOST_SEGMENT_COUNT)
        return transfer

    async def _sample_sockets(self, transfer: Transfer) -> None:
        started_at, ends = time.monotonic(), (self.peers.server_index, self.server_index)
        while True:
            sampled_at = time.monotonic()
            interval = max(_MIN_SAMPLE_SECONDS, (sampled_at - started_at) / _SAMPLES_PER_DURATION)
            await asyncio.sleep(interval)
            if any(map(is_awaiting_acknowledgement, (*self.peers.sockets, *self.control.sockets))):
                # A late sample shows that this process was busy, and nothing about the link.
                transfer.network_seconds += min(time.monotonic() - sampled_at, 2 * interval)
            for index in ends:
                if transfer.traffic.get(index) != "saturated":
                    transfer.traffic[index] = self.peers.table.get_health(index).traffic

    async def close(self) -> None:
        await self.peers.close()
        await self.control.close()
