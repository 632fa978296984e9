"""The HTTP API's stable error codes, and the response body that carries one."""

from dataclasses import dataclass
from typing import Annotated, Literal, TypeAlias, get_args

# Each group is annotated with its HTTP status. Its first code is the generic one for that status.
ErrorCode: TypeAlias = (
    Annotated[Literal["invalid_request"], 400]
    | Annotated[Literal["unauthenticated"], 401]
    | Annotated[Literal["forbidden"], 403]
    | Annotated[Literal["not_found", "update_not_found", "report_not_found"], 404]
    | Annotated[Literal["method_not_allowed"], 405]
    | Annotated[Literal["request_timeout"], 408]
    | Annotated[
        Literal["conflict", "update_id_conflict", "stale_update", "upload_offset_mismatch"], 409
    ]
    | Annotated[Literal["evaluation_window_closed", "object_lost", "model_retired"], 410]
    | Annotated[Literal["length_required"], 411]
    | Annotated[Literal["model_superseded"], 412]
    | Annotated[Literal["body_too_large"], 413]
    | Annotated[Literal["invalid_range"], 416]
    | Annotated[Literal["invalid_update"], 422]
    | Annotated[Literal["rate_limited"], 429]
    | Annotated[Literal["internal_error"], 500]
    | Annotated[Literal["unavailable"], 503]
    | Annotated[Literal["insufficient_storage"], 507]
)

STATUS_BY_CODE: dict[ErrorCode, int] = {
    code: status for codes, status in map(get_args, get_args(ErrorCode)) for code in get_args(codes)
}


@dataclass(frozen=True)
class Problem:
    """RFC 9457 problem details."""

    title: str
    status: int
    code: ErrorCode
    detail: str
