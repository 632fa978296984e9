"""Fair, fault-tolerant federated training.

Public names load on first use, so that importing the client loads no server or solver code.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from layerfair.client import Client, Model, Receipt
    from layerfair.errors import InvalidUpdateError, LayerfairError
    from layerfair.in_process import Encodings, FairAggregator, MemberUpdate
    from layerfair.protocol.evaluation import Evaluation

__all__ = [
    "Client",
    "Encodings",
    "Evaluation",
    "FairAggregator",
    "InvalidUpdateError",
    "LayerfairError",
    "MemberUpdate",
    "Model",
    "Receipt",
]

_MODULE_BY_NAME = {
    "Client": "client",
    "Encodings": "in_process",
    "Evaluation": "protocol.evaluation",
    "FairAggregator": "in_process",
    "InvalidUpdateError": "errors",
    "LayerfairError": "errors",
    "MemberUpdate": "in_process",
    "Model": "client",
    "Receipt": "client",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module 'layerfair' has no attribute {name!r}")
    return getattr(import_module(f"layerfair.{_MODULE_BY_NAME[name]}"), name)
