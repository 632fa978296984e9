"""The JSON Schemas of the API's bodies, for the OpenAPI description."""

from typing import Any

from pydantic import TypeAdapter
from pydantic.json_schema import GenerateJsonSchema

from layerfair.admin_actions.audit import AuditEntry
from layerfair.backup.access_list import ModelAccess
from layerfair.backup.manifest import Manifest
from layerfair.protocol.attachments import Attachment
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.problems import Problem
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.releases import (
    CandidateReport,
    CandidateSummary,
    ReleaseReport,
    ReleaseSummary,
    RetainedRelease,
)
from layerfair.protocol.report import Count, ListedSummary, Report
from layerfair.protocol.stand_in_tasks import StandInResult, StandInTask
from layerfair.protocol.statistics import (
    Contribution,
    StatisticsDetails,
    StatisticsRequest,
    StatisticsStatus,
)
from layerfair.protocol.status import Status
from layerfair.rounds.credentials import NamedCredential
from layerfair.rounds.erasures import Erasure
from layerfair.rounds.member_settings import NAME_PATTERN
from layerfair.rounds.records import LiveSettings
from layerfair.server.api import admin_documents as documents
from layerfair.server.api import model_documents
from layerfair.server.api.parsing import REQUIRED_EVALUATION_FIELDS

Schema = dict[str, Any]

STRING: Schema = {"type": "string"}
NUMBER: Schema = {"type": "number"}
COUNT = TypeAdapter(Count).json_schema()
DIGEST = TypeAdapter(documents.Digest).json_schema()
TOKEN: Schema = {"type": "string", "pattern": "^[A-Za-z0-9_-]{1,64}$"}


def create_object(required: dict[str, Schema], **optional: Schema) -> Schema:
    return {"type": "object", "properties": required | optional, "required": list(required)}


def create_array(items: Schema) -> Schema:
    return {"type": "array", "items": items}


def create_map(values: Schema) -> Schema:
    return {"type": "object", "additionalProperties": values}


def allow_null(schema: Schema) -> Schema:
    return {"anyOf": [schema, {"type": "null"}]}


def refer_to(name: str) -> Schema:
    return {"$ref": f"#/components/schemas/{name}"}


class _UntitledSchemaGenerator(GenerateJsonSchema):
    ignored_warning_kinds = GenerateJsonSchema.ignored_warning_kinds | {"non-serializable-default"}

    def field_title_should_be_set(self, schema: object) -> bool:
        return False


_SCALAR = {"type": ["number", "boolean", "string"]}
_SETTINGS = LiveSettings.model_json_schema()["properties"]


def _generate_schemas(*types: type) -> dict[str, Schema]:
    """Return the schemas of `types` and of every type that they contain, by class name."""
    _, definitions = TypeAdapter.json_schemas(
        [(item, "serialization", TypeAdapter(item)) for item in types],
        ref_template=refer_to("{model}")["$ref"],
        schema_generator=_UntitledSchemaGenerator,
    )
    return dict(definitions["$defs"])


SCHEMAS: dict[str, Schema] = {
    "MemberSettings": create_map(_SCALAR) | {"propertyNames": {"pattern": NAME_PATTERN}},
    "MemberSettingsPatch": create_map(allow_null(_SCALAR)),
    **_generate_schemas(
        Problem,
        Receipt,
        Status,
        Report,
        ListedSummary,
        ReleaseSummary,
        ReleaseReport,
        RetainedRelease,
        Attachment,
        CandidateSummary,
        CandidateReport,
        Evaluation,
        AuditEntry,
        Erasure,
        Manifest,
        NamedCredential,
        StandInTask,
        StandInResult,
        StatisticsRequest,
        StatisticsStatus,
        StatisticsDetails,
        Contribution,
        documents.AdministratorCredential,
        documents.Enrollment,
        documents.Invitations,
        documents.ListedInvitation,
        documents.ListedMember,
        documents.ListedVersion,
        documents.MemberList,
        documents.MemberReference,
        documents.NewCredential,
        documents.MoveChange,
        documents.ReleaseRequest,
        documents.Rollback,
        documents.Comparison,
        ModelAccess,
        model_documents.ComparisonTask,
        model_documents.EligibleMembers,
        model_documents.ListedModel,
        model_documents.NewModelOptions,
    ),
    "Settings": create_object(_SETTINGS),
    "SettingsPatch": create_object(
        {}, **{k: allow_null(schema) for k, schema in _SETTINGS.items()}
    ),
    "SettingsState": create_object(
        {
            "settings": refer_to("Settings"),
            "overrides": create_object({}, **_SETTINGS),
            "configured": create_object({}, **_SETTINGS),
        }
    ),
}
# The settings are defined in a higher layer than `protocol`.
SCHEMAS["Status"]["properties"]["settings"] = refer_to("Settings")
# A request binds the evaluation to a digest.
SCHEMAS["Evaluation"]["properties"]["digest"] = DIGEST
SCHEMAS["Evaluation"]["required"] = sorted(REQUIRED_EVALUATION_FIELDS)
# Generated clients use these names.
SCHEMAS["BackupManifest"] = SCHEMAS.pop("Manifest")
SCHEMAS["Member"] = SCHEMAS.pop("ListedMember")
SCHEMAS["Version"] = SCHEMAS.pop("ListedVersion")
