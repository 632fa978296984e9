"""The client's exceptions, and their mapping from the API's problem details."""

import json

from layerfair.errors import InvalidUpdateError, LayerfairError


class RequestTimeoutError(LayerfairError, TimeoutError):
    """A call timed out. After `submit_update`, `update_id` identifies the unresolved update."""

    update_id: str | None = None


class ModelVersionError(LayerfairError):
    """The servers contradict a model version that this member has already received."""


class ApiError(LayerfairError):
    """A server refused the request. `code` is the stable code of its problem details."""

    def __init__(self, detail: str, status: int = 0, code: str = "") -> None:
        super().__init__(detail)
        self.status = status
        self.code = code


class AuthenticationError(ApiError):
    """The kit's credential is unknown, rotated or revoked, or has the wrong role."""


class UpdateRefusedError(ApiError, InvalidUpdateError):
    """A server refused an update or an evaluation."""


class UnauthorizedUpdateError(AuthenticationError, InvalidUpdateError):
    """An update or an evaluation was refused because of the credential."""


class StaleUpdateError(UpdateRefusedError):
    """The base version is more than `max_staleness` versions old."""


class UpdateIdConflictError(UpdateRefusedError):
    """The update ID was already admitted with other content."""


class EvaluationWindowClosedError(UpdateRefusedError):
    """The version's report is final."""


class RetryableError(Exception):
    """One attempt failed. Internal: the transport retries it and never raises it to a caller."""


class ServerFailedError(RetryableError):
    """The server responded but cannot serve the request, so the next attempt uses another."""


class PersistentFailureError(ServerFailedError):
    """Waiting does not fix this failure. `error` is raised once every server has failed so."""

    def __init__(self, error: LayerfairError) -> None:
        super().__init__(str(error))
        self.error = error


class RateLimitedError(RetryableError):
    def __init__(self, detail: str, retry_after: float) -> None:
        super().__init__(detail)
        self.retry_after = retry_after


_ERROR_BY_CODE: dict[str, type[ApiError]] = {
    "evaluation_window_closed": EvaluationWindowClosedError,
    "forbidden": AuthenticationError,
    "invalid_update": UpdateRefusedError,
    "stale_update": StaleUpdateError,
    "unauthenticated": AuthenticationError,
    "update_id_conflict": UpdateIdConflictError,
}


def parse_problem(status: int, body: bytes, retry_after: str) -> ApiError | RetryableError:
    """Return the exception for an error response."""
    try:
        problem = json.loads(body)
        code, detail = str(problem["code"]), str(problem["detail"])
    except (ValueError, KeyError, TypeError):
        code, detail = "", f"HTTP {status}: {body[:200].decode(errors='replace')}"
    if status == 429:
        return RateLimitedError(detail, float(retry_after) if retry_after.isdecimal() else 1.0)
    if status >= 500:
        return ServerFailedError(detail)
    if code in ("request_timeout", "upload_offset_mismatch"):
        return RetryableError(detail)
    return _ERROR_BY_CODE.get(code, ApiError)(detail, status, code)
