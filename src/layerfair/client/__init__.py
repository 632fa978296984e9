"""The member SDK. Importing it loads no server or solver code."""

from layerfair.client.api import Client, Receipt
from layerfair.client.call import Call
from layerfair.client.download import Model
from layerfair.client.errors import (
    ApiError,
    AuthenticationError,
    EvaluationWindowClosedError,
    ModelVersionError,
    RequestTimeoutError,
    StaleUpdateError,
    UpdateIdConflictError,
)
from layerfair.client.progress import TransferProgress
from layerfair.client.transport import Transport

__all__ = [
    "ApiError",
    "AuthenticationError",
    "Call",
    "Client",
    "EvaluationWindowClosedError",
    "Model",
    "ModelVersionError",
    "Receipt",
    "RequestTimeoutError",
    "StaleUpdateError",
    "TransferProgress",
    "Transport",
    "UpdateIdConflictError",
]
