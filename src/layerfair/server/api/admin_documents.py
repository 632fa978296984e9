"""The bodies of the administrator's routes. These types also generate their OpenAPI schemas."""

from operator import not_
from typing import Annotated

from pydantic import AfterValidator, BaseModel, ConfigDict, Field

from layerfair.config import MAX_SERVER_COUNT, SERIAL_PATTERN
from layerfair.protocol.credentials import CREDENTIAL_NAME_PATTERN, CredentialRole
from layerfair.protocol.invitations import (
    DEFAULT_VALIDITY_SECONDS,
    MAX_VALIDITY_SECONDS,
)
from layerfair.protocol.kit import MAX_MEMBER_COUNT, MAX_MEMBER_ID_LENGTH, validate_member_id
from layerfair.protocol.models import MODEL_NAME_PATTERN
from layerfair.protocol.moves import MoveState
from layerfair.protocol.report import Count, Fraction, Headline, Metric, Timestamp
from layerfair.rounds.comparisons import ComparisonResult
from layerfair.rounds.invitations import InvitationState
from layerfair.rounds.refusals import Refusal

# Member IDs are sent in bodies, because URL normalization would change the IDs "." and "..".
MemberId = Annotated[
    str,
    AfterValidator(validate_member_id),
    Field(json_schema_extra={"minLength": 1, "maxLength": MAX_MEMBER_ID_LENGTH}),
]
ModelName = Annotated[str, Field(pattern=f"^{MODEL_NAME_PATTERN}$")]
Digest = Annotated[str, Field(pattern="^[0-9a-f]{64}$", description="SHA-256 hex.")]


class RequestBody(BaseModel):
    model_config = ConfigDict(extra="forbid", strict=True)


class MemberReference(RequestBody):
    member_id: MemberId


class Credential(MemberReference):
    credential_hash: Digest


class AdministratorCredential(RequestBody):
    credential_hash: Digest


class NewCredential(RequestBody):
    name: str = Field(pattern=CREDENTIAL_NAME_PATTERN)
    role: CredentialRole
    credential_hash: Digest


class Enrollment(RequestBody):
    members: list[Credential]


class InvitedMember(MemberReference):
    secret_hash: Digest


class Invitations(RequestBody):
    members: list[InvitedMember]
    validity_seconds: float = Field(default=DEFAULT_VALIDITY_SECONDS, gt=0, le=MAX_VALIDITY_SECONDS)


class MemberList(RequestBody):
    member_ids: list[MemberId] = Field(max_length=MAX_MEMBER_COUNT)


class Rollback(RequestBody):
    version: int = Field(ge=0, lt=10**12)


class MoveChange(RequestBody):
    state: MoveState
    server_urls: list[Annotated[str, Field(pattern=r"^https://[!-~]{1,270}$")]] = Field(
        min_length=1, max_length=MAX_SERVER_COUNT
    )
    deployment_id: str | None = Field(
        default=None, description="Of the deployment that moves. Any other refuses the request."
    )
    serials: list[Annotated[str, Field(pattern=SERIAL_PATTERN)]] = Field(
        default=[],
        max_length=MAX_SERVER_COUNT,
        description="Of the new servers' certificates, which abandoning the move revokes.",
    )


class Comparison(BaseModel):
    """The members' evaluations of the current releases of a challenger and its champion."""

    model_config = ConfigDict(allow_inf_nan=False)

    champion_name: ModelName
    challenger_release: Count | None
    champion_release: Count | None
    eligible_member_count: Count = Field(description="For the champion.")
    compared_member_count: Count = Field(description="Those that scored both on at least one row.")
    result: ComparisonResult | None
    harmed_member_ids: list[str] = Field(
        default=[],
        exclude_if=not_,
        description="Those whose latest comparison shows a clear fall. Omitted if there are none.",
    )


class Promotion(RequestBody):
    """The challenger whose release `version` holds, and the comparison that the caller has seen."""

    challenger_name: ModelName
    comparison: Comparison


class ReleaseRequest(RequestBody):
    """Exactly one of a retained version and the candidate that awaits approval."""

    version: int | None = Field(default=None, ge=0, lt=10**12)
    candidate: int | None = Field(default=None, ge=1, lt=10**12)
    promotion: Promotion | None = None


class ListedMember(BaseModel):
    member_id: str
    credential_hash: Digest
    enrolled_at: Timestamp
    revoked_at: Timestamp | None
    last_known_version: Count | None
    last_known_accuracy: Fraction | None
    refusals: list[Refusal] = Field(
        description="Of its uploads since the last acknowledged one, the latest first."
    )


class ListedInvitation(BaseModel):
    """A pending one has the member's credential, and the time and address of its redemption."""

    member_id: str
    state: InvitationState
    expires_at: Timestamp
    credential_hash: Digest | None
    fingerprint: str | None
    redeemed_at: Timestamp | None
    address: str | None


class ListedVersion(BaseModel):
    """A retained version. It has no scores until its round is committed.

    `is_best` marks the best recent version, and `release_number` the current release's newest.
    Only the best version can have `is_better_than_release`.
    """

    version: Count
    digest: Digest
    size_bytes: Count
    published_at: Timestamp
    is_pinned: bool
    is_aborted: bool = Field(description="Whether it includes updates that were then rejected.")
    is_best: bool
    is_better_than_release: bool
    release_number: Count | None
    evaluation_count: Count | None
    failed_evaluation_count: Count | None
    headline: Headline | None
    metrics: dict[str, Metric]
