"""Requests between servers, and each server's view of the others' health."""

from layerfair.peers.client import PeerClient, PeerError
from layerfair.peers.hedging import HedgeTimeoutError, gather_with_hedge
from layerfair.peers.table import PeerTable, ServerHealth

__all__ = [
    "HedgeTimeoutError",
    "PeerClient",
    "PeerError",
    "PeerTable",
    "ServerHealth",
    "gather_with_hedge",
]
