"""The JSON Schemas of the API's bodies, for the OpenAPI description."""

from typing import Any, get_args

from layerfair.aggregation.records import SolverStatus
from layerfair.protocol.kit import MAX_MEMBER_ID_LENGTH
from layerfair.rounds.records import LiveSettings
from layerfair.server.api.problems import STATUS_BY_CODE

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


_SETTINGS = LiveSettings.model_json_schema()["properties"]
_CONFUSION_METRICS = ("balanced_accuracy", "recall", "precision")
_EVALUATION = {"loss": allow_null(NUMBER), "sample_count": COUNT}
_UPDATE = {
    "member_id": MEMBER_ID,
    "update_id": STRING,
    "base_version": COUNT,
    "loss": NUMBER,
    "sample_count": COUNT,
}
_SUMMARY = {
    **dict.fromkeys(("round_number", "version", "revision"), COUNT),
    "digest": DIGEST,
    **dict.fromkeys(("update_count", "member_count", "evaluation_count"), COUNT),
    "failed_evaluation_count": COUNT,
    **dict.fromkeys(("coverage", "fairness_score", "mean_accuracy"), FRACTION),
    **dict.fromkeys(("worst_decile_accuracy", "largest_members_accuracy"), FRACTION),
    **dict.fromkeys(("fairness_angle", "accuracy_standard_deviation", "step_size"), NUMBER),
    **{
        f"{statistic}_{metric}": allow_null(FRACTION)
        for metric in _CONFUSION_METRICS
        for statistic in ("mean", "worst_decile")
    },
    "strategy": {"enum": _SETTINGS["strategy"]["enum"]},
    "restored_version": allow_null(COUNT),
    "restore_reason": allow_null(STRING),
    **dict.fromkeys(("opened_at", "closed_at", "published_at", "committed_at"), TIME),
    "timings": create_map(NUMBER),
}

SCHEMAS: dict[str, Schema] = {
    "Problem": create_object(
        {"title": STRING, "status": COUNT, "code": {"enum": list(STATUS_BY_CODE)}, "detail": STRING}
    ),
    "Evaluation": create_object(
        {"digest": DIGEST, **_EVALUATION},
        accuracy=allow_null(FRACTION),
        metrics=allow_null(create_map(allow_null(NUMBER))),
        uses_local_tensors=BOOLEAN,
        confusion_matrix=allow_null(create_array(create_array(COUNT))),
    ),
    "Receipt": create_object(
        {
            "update_id": STRING,
            "state": {"enum": ["pending", "committed", "rejected"]},
            "round_number": COUNT,
            "reason": allow_null(STRING),
        }
    ),
    "Summary": create_object(_SUMMARY, own_accuracy=allow_null(FRACTION)),
    "MemberResult": create_object(
        {"accuracy": allow_null(FRACTION)},
        state=STRING,
        metrics=create_map(NUMBER),
        uses_local_tensors=BOOLEAN,
        sample_count=COUNT,
        loss=NUMBER,
        confidence_interval=create_array(FRACTION) | {"minItems": 2, "maxItems": 2},
        last_known_version=COUNT,
        last_known_accuracy=FRACTION,
        **dict.fromkeys(_CONFUSION_METRICS, allow_null(FRACTION)),
    ),
    "Layer": create_object(
        {
            "layer_names": create_array(STRING),
            "tensor_names": create_array(STRING),
            "status": {"enum": list(get_args(SolverStatus))},
            "min_cosine": NUMBER,
            "history_share": FRACTION,
            "relaxed_member_ids": create_array(MEMBER_ID),
            "conflict_count": COUNT,
        }
    ),
    "Report": create_object(
        {
            **_SUMMARY,
            "updates": create_array(create_object(_UPDATE)),
            "rejected_updates": create_array(create_object(_UPDATE | {"reason": STRING})),
            "evaluations": create_map(create_object(_EVALUATION, accuracy=allow_null(FRACTION))),
            "restore_version": allow_null(COUNT),
            "removed_member_ids": create_array(MEMBER_ID),
            "outlier_member_ids": create_array(MEMBER_ID),
            "members": create_map(refer_to("MemberResult")),
            "layers": create_array(refer_to("Layer")),
        }
    ),
    "Settings": create_object(_SETTINGS),
    "SettingsPatch": create_object({}, **{k: allow_null(one) for k, one in _SETTINGS.items()}),
    "SettingsState": create_object(
        {"settings": refer_to("Settings"), "overrides": create_object({}, **_SETTINGS)}
    ),
    "Server": create_object(
        {"name": STRING, "url": STRING, "state": {"enum": ["healthy", "repairing", "down"]}},
        **dict.fromkeys(("free_disk_bytes", "missing_shard_count", "metadata_bytes"), COUNT),
    ),
    "Status": create_object(
        {
            **dict.fromkeys(("published_version", "committed_version", "open_round"), COUNT),
            **dict.fromkeys(("update_count", "member_count"), COUNT),
            "digest": DIGEST,
            "waiting_reason": STRING,
            "member_id": allow_null(MEMBER_ID),
            "settings": refer_to("Settings"),
            "coordinator": allow_null(STRING),
            "servers": create_array(refer_to("Server")),
        }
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
            "format_version": {"const": 1},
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
