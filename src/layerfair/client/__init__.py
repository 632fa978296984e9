"""The member SDK. Importing it loads no server or solver code."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from layerfair.client.call import Call
from layerfair.client.errors import (
    ApiError,
    AuthenticationError,
    EvaluationWindowClosedError,
    ModelVersionError,
    NoReleaseError,
    ProxyError,
    RequestTimeoutError,
    StaleUpdateError,
    UpdateIdConflictError,
    WorseReleaseError,
)
from layerfair.client.progress import TransferProgress
from layerfair.client.transport import Transport
from layerfair.protocol.primary_metric import get_requested_metric
from layerfair.protocol.receipts import Receipt

if TYPE_CHECKING:
    from layerfair.client.api import Client
    from layerfair.client.attachments import fetch_attachments
    from layerfair.client.best_versions import BestVersion, load_best_version
    from layerfair.client.challengers import compare_challenger
    from layerfair.client.download import Model
    from layerfair.client.release_export import export_release
    from layerfair.client.releases import Candidate, Release

__all__ = [
    "ApiError",
    "AuthenticationError",
    "BestVersion",
    "Call",
    "Candidate",
    "Client",
    "EvaluationWindowClosedError",
    "Model",
    "ModelVersionError",
    "NoReleaseError",
    "ProxyError",
    "Receipt",
    "Release",
    "RequestTimeoutError",
    "StaleUpdateError",
    "TransferProgress",
    "Transport",
    "UpdateIdConflictError",
    "WorseReleaseError",
    "compare_challenger",
    "export_release",
    "fetch_attachments",
    "get_requested_metric",
    "load_best_version",
]

# These need NumPy, which the administrator's commands should not wait for.
_MODULE_BY_NAME = {
    "BestVersion": "best_versions",
    "Candidate": "releases",
    "Client": "api",
    "Model": "download",
    "Release": "releases",
    "export_release": "release_export",
    "fetch_attachments": "attachments",
    "compare_challenger": "challengers",
    "load_best_version": "best_versions",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULE_BY_NAME[name]}"), name)
