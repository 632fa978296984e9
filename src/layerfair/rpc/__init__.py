"""Requests between servers, their reports, and the roles that follow from those."""

from layerfair.rpc.client import PeerClient, PeerError
from layerfair.rpc.hedging import HedgeTimeoutError, gather_with_hedge
from layerfair.rpc.reports import ServerHealth
from layerfair.rpc.table import PeerTable

__all__ = [
    "HedgeTimeoutError",
    "PeerClient",
    "PeerError",
    "PeerTable",
    "ServerHealth",
    "gather_with_hedge",
]
