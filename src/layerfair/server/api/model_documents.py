"""The bodies of the routes for named models. These types also generate their OpenAPI schemas."""

from typing import Any, Literal

from pydantic import BaseModel, Field

from layerfair.protocol.report import Count
from layerfair.server.api.admin_documents import MemberId, ModelName, RequestBody


class EligibleMembers(RequestBody):
    member_ids: list[MemberId] | None = Field(description="Null stands for all members.")


class ModelSource(RequestBody):
    model_name: ModelName
    version: int | None = Field(
        default=None, ge=0, lt=10**12, description="Or else the last committed one."
    )
    includes_history: bool = False


class NewModelOptions(RequestBody):
    source: ModelSource | None = Field(default=None, description="Instead of a file in the body.")
    champion_name: ModelName | None = None
    member_ids: list[MemberId] | None = None
    settings: dict[str, Any] = Field(default_factory=dict)
    layers: dict[str, list[str]] | None = None
    buffers: list[str] | None = None
    frozen: list[str] | None = None


class ListedModel(BaseModel):
    name: ModelName
    state: Literal["training", "paused", "retired"]
    published_version: Count
    committed_version: Count
    champion_name: ModelName | None = Field(description="Set for a challenger.")
    member_ids: list[str] | None = Field(
        description="The eligible members. Null if all are, and in a member's response."
    )


class ComparisonTask(BaseModel):
    champion_name: ModelName
    primary_metric: str = Field(description="The champion's.")
    is_due: bool = Field(description="Both have a release, and the caller has not compared these.")
