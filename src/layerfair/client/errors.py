"""The client's exceptions, and their mapping from the API's problem details."""

import json
from collections.abc import Collection
from http.client import responses
from typing import Any

from layerfair.errors import ConfigurationError, InvalidUpdateError, LayerfairError
from layerfair.protocol.problems import STATUS_BY_CODE, ErrorCode


class RequestTimeoutError(LayerfairError, TimeoutError):
    """A call timed out. After `submit_update`, `update_id` identifies the unresolved update."""

    update_id: str | None = None


class ModelVersionError(LayerfairError):
    """The servers contradict a version or release that this member has already received."""


class NoReleaseError(LayerfairError):
    """The deployment has no release yet."""

    def __init__(
        self,
        message: str = "there is no release yet; the first follows once members have evaluated a "
        "candidate, or an administrator has run `layerfair model release VERSION`",
    ) -> None:
        super().__init__(message)


class WorseReleaseError(LayerfairError):
    """By this member's own evaluations, the release is clearly worse than an earlier one."""


class DamagedFileError(ConfigurationError):
    """A file in the state directory does not have the content that was written."""


class ApiError(LayerfairError):
    """A server refused the request. `code` is the stable code of its problem details."""

    update_id: str | None = None
    """Set by `submit_update`."""
    follows_unanswered_write: bool = False
    """Whether an earlier attempt may have taken effect."""

    def __init__(self, detail: str, status: int = 0, code: str = "") -> None:
        super().__init__(detail)
        self.status = status
        self.code = code


class ProxyError(ApiError):
    """A proxy responded in place of the servers, so the outcome of a write is unknown."""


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
    """The version's report is final, or the candidate is decided."""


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


_ERROR_BY_CODE: dict[ErrorCode, type[ApiError]] = {
    "evaluation_window_closed": EvaluationWindowClosedError,
    "forbidden": AuthenticationError,
    "invalid_update": UpdateRefusedError,
    "stale_update": StaleUpdateError,
    "unauthenticated": AuthenticationError,
    "update_id_conflict": UpdateIdConflictError,
}


def _describe_proxy_response(status: int, body: bytes) -> str:
    text = " ".join(body[:200].decode(errors="replace").split())
    return f"a proxy responded in place of layerfair with HTTP {status}: {text!r}"


def create_proxy_failure(status: int, body: bytes) -> PersistentFailureError:
    """Return the exception for a response that no layerfair server sends."""
    return PersistentFailureError(ProxyError(_describe_proxy_response(status, body), status))


def parse_json(status: int, body: bytes, required_keys: Collection[str] = ()) -> Any:
    """Parse the body of a successful response. An empty one is None after status 204."""
    try:
        document = None if status == 204 else json.loads(body)
    except ValueError:
        raise create_proxy_failure(status, body) from None
    if not all(isinstance(document, dict) and key in document for key in required_keys):
        raise create_proxy_failure(status, body)
    return document


def infer_problem_body(status: int) -> bytes:
    """Return the generic problem details of `status`, which a response to HEAD omits."""
    code = next((code for code, other in STATUS_BY_CODE.items() if other == status), None)
    detail = f"the server responded with HTTP {status} {responses.get(status, '')}"
    return json.dumps({"code": code, "detail": detail}).encode()


def parse_problem(status: int, body: bytes, retry_after: str) -> ApiError | RetryableError:
    """Return the exception for an error response."""
    try:
        problem = json.loads(body)
        code, detail = problem["code"], str(problem["detail"])
        is_from_server = STATUS_BY_CODE[code] == status
    except (ValueError, KeyError, TypeError):
        is_from_server = False
    if not is_from_server:
        code, detail = None, _describe_proxy_response(status, body)
    if status == 429:
        return RateLimitedError(detail, float(retry_after) if retry_after.isdecimal() else 1.0)
    if status >= 500:
        return ServerFailedError(detail)
    if status == 408 or code == "upload_offset_mismatch":
        return RetryableError(detail)
    if not is_from_server:
        return create_proxy_failure(status, body)
    return _ERROR_BY_CODE.get(code, ApiError)(detail, status, code)
