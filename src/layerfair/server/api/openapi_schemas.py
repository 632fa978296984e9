"""The JSON Schemas of the API's bodies, for the OpenAPI description."""

from typing import Any

from pydantic import TypeAdapter
from pydantic.json_schema import GenerateJsonSchema

from layerfair.protocol.kit import MAX_MEMBER_ID_LENGTH
from layerfair.protocol.problems import Problem
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.report import ListedSummary, Report
from layerfair.protocol.status import Status
from layerfair.rounds.member_settings import NAME_PATTERN
from layerfair.rounds.records import LiveSettings

Schema = dict[str, Any]

STRING: Schema = {"type": "string"}
NUMBER: Schema = {"type": "number"}
BOOLEAN: Schema = {"type": "boolean"}
COUNT: Schema = {"type": "integer", "minimum": 0}
FRACTION: Schema = {"type": "number", "minimum": 0, "maximum": 1}
TIME: Schema = {"type": "number", "description": "Seconds since 1970-01-01 UTC."}
DIGEST: Schema = {"type": "string", "pattern": "^[0-9a-f]{64}$", "description": "SHA-256 hex."}
TOKEN: Schema = {"type": "string", "pattern": "^[A-Za-z0-9_-]{1,64}$"}
MEMBER_ID: Schema = {"type": "string", "minLength": 1, "maxLength": MAX_MEMBER_ID_LENGTH}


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
    def field_title_should_be_set(self, schema: object) -> bool:
        return False


_SCALAR = {"type": ["number", "boolean", "string"]}
_SETTINGS = LiveSettings.model_json_schema()["properties"]
_EVALUATION = {"loss": allow_null(NUMBER), "sample_count": COUNT}


def _generate_schemas(*types: type) -> dict[str, Schema]:
    """Return the schemas of `types` and of every type that they contain, by class name."""
    _, definitions = TypeAdapter.json_schemas(
        [(item, "serialization", TypeAdapter(item)) for item in types],
        ref_template=refer_to("{model}")["$ref"],
        schema_generator=_UntitledSchemaGenerator,
    )
    return dict(definitions["$defs"])


SCHEMAS: dict[str, Schema] = {
    "Evaluation": create_object(
        {"digest": DIGEST, **_EVALUATION},
        accuracy=allow_null(FRACTION),
        metrics=allow_null(create_map(allow_null(NUMBER))),
        uses_local_tensors=BOOLEAN,
        confusion_matrix=allow_null(create_array(create_array(COUNT))),
    ),
    "MemberSettings": create_map(_SCALAR) | {"propertyNames": {"pattern": NAME_PATTERN}},
    "MemberSettingsPatch": create_map(allow_null(_SCALAR)),
    **_generate_schemas(Problem, Receipt, Status, Report, ListedSummary),
    "Settings": create_object(_SETTINGS),
    "SettingsPatch": create_object(
        {}, **{k: allow_null(schema) for k, schema in _SETTINGS.items()}
    ),
    "SettingsState": create_object(
        {"settings": refer_to("Settings"), "overrides": create_object({}, **_SETTINGS)}
    ),
    "Credential": create_object({"member_id": MEMBER_ID, "credential_hash": DIGEST}),
    "Member": create_object(
        {
            "member_id": MEMBER_ID,
            "credential_hash": DIGEST,
            "enrolled_at": TIME,
            "revoked_at": allow_null(TIME),
            "last_known_version": allow_null(COUNT),
            "last_known_accuracy": allow_null(FRACTION),
        }
    ),
    "Version": create_object(
        {
            "version": COUNT,
            "digest": DIGEST,
            "size_bytes": COUNT,
            "published_at": TIME,
            "is_pinned": BOOLEAN,
            "is_best": BOOLEAN,
            "evaluation_count": allow_null(COUNT),
            "headline": allow_null(refer_to("Headline")),
            "metrics": create_map(refer_to("Metric")),
        }
    ),
    "AuditEntry": create_object(
        {
            "number": COUNT,
            "time": TIME,
            "action": STRING,
            "details": {"type": "object"},
            "request_id": TOKEN,
            "address": allow_null(STRING),
        }
    ),
    "BackupManifest": create_object(
        {
            "format_version": {"enum": [1, 2]},
            "created_at": TIME,
            "published_version": COUNT,
            "ca_certificate": STRING,
            "model_schema": STRING,
            "configured_settings": {"type": "object"},
            "objects": create_array(create_object({"object_id": TOKEN, "size": COUNT})),
            "entries": create_array({"type": "array", "prefixItems": [STRING, STRING, COUNT]}),
        }
    ),
}
# The settings are defined in a higher layer than `protocol`.
SCHEMAS["Status"]["properties"]["settings"] = refer_to("Settings")
