"""Exceptions shared by the client, the server and the command line."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from layerfair.protocol.problems import ErrorCode


class LayerfairError(Exception):
    """Base class. The message is complete enough to show to a user without a traceback."""


class InvalidUpdateError(LayerfairError, ValueError):
    """An update or evaluation was refused before acknowledgement."""


class InvalidModelError(LayerfairError, ValueError):
    """A model file or its layer grouping cannot be used."""


class ConfigurationError(LayerfairError, ValueError):
    """A setting, kit or member list is invalid."""


class UnavailableError(LayerfairError):
    """Too few servers responded. The outcome of a write is unknown, and a retry is safe."""


class RequestError(LayerfairError):
    """The server refuses a request. `code` is one of the HTTP API's stable error codes."""

    def __init__(self, code: "ErrorCode", detail: str) -> None:
        super().__init__(detail)
        self.code: ErrorCode = code


class ModelRetiredError(RequestError):
    """No later attempt can succeed either."""

    def __init__(self, model_name: str) -> None:
        super().__init__("model_retired", f"an administrator retired model {model_name!r}")
