"""Requests between servers, and each server's view of the others' health."""

from layerfair.rpc.client import PeerClient, PeerError
from layerfair.rpc.hedging import HedgeTimeoutError, gather_with_hedge
from layerfair.rpc.table import PeerTable, ServerHealth

__all__ = [
    "HedgeTimeoutError",
    "PeerClient",
    "PeerError",
    "PeerTable",
    "ServerHealth",
    "gather_with_hedge",
]
