"""The API's operations, for the OpenAPI description. A test compares them with the routes."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

from layerfair.protocol.credentials import CREDENTIAL_NAME_PATTERN
from layerfair.protocol.encodings import BASE_DIGEST_HEADER, QUANTIZED_HEADER, STEP_MEDIA_TYPE
from layerfair.protocol.models import MODEL_NAME_PATTERN
from layerfair.protocol.problems import ErrorCode
from layerfair.protocol.release_headers import (
    CANDIDATE_DIGEST_HEADER,
    CANDIDATE_HEADER,
    RELEASE_DIGEST_HEADER,
    RELEASE_HEADER,
)
from layerfair.protocol.stand_in_tasks import (
    MAX_REFERENCE_COUNT,
    REFERENCES_PATH,
    RESULT_PATH,
    RESULT_SIZE_HEADER,
    TARGETS_PATH,
    TASK_PATH,
    UPDATE_PATH,
)
from layerfair.protocol.statistics import NAME_PATTERN as STATISTICS_NAME_PATTERN
from layerfair.protocol.update_ids import MAX_UPDATE_ID_LENGTH
from layerfair.protocol.uploads import OFFSET_HEADER, PREFIX_DIGEST_HEADER
from layerfair.server.api.admin import MAX_AUDIT_ENTRY_COUNT
from layerfair.server.api.downloads import MAX_HELD_DIGEST_COUNT, MAX_WAIT_SECONDS
from layerfair.server.api.openapi_schemas import (
    COUNT,
    DIGEST,
    NUMBER,
    STRING,
    TOKEN,
    Schema,
    allow_null,
    create_array,
    create_map,
    create_object,
    refer_to,
)
from layerfair.server.api.reports import MAX_SUMMARY_COUNT, REPORT_FORMATS
from layerfair.server.api.stand_ins import MAX_TASK_WAIT_SECONDS

Content = Mapping[str, Schema]
"""Schemas by media type."""


@dataclass(frozen=True)
class Parameter:
    location: Literal["query", "header"]
    name: str
    schema: Schema
    description: str
    is_required: bool = False


@dataclass(frozen=True)
class Operation:
    route: str
    name: str
    role: Literal["public", "any credential", "invitation", "member", "administrator"]
    summary: str
    responses: Mapping[int, Content]
    error_codes: Sequence[ErrorCode] = ()
    """Besides those that follow from the role and from having a JSON body."""
    parameters: Sequence[Parameter] = ()
    body: Content = field(default_factory=dict)
    response_headers: Mapping[str, Schema] = field(default_factory=dict)
    optional_headers: Mapping[str, Schema] = field(default_factory=dict)
    head_name: str | None = None
    """The name under which the HEAD form of a GET operation is described too."""


def _as_json(schema: Schema | str) -> Content:
    return {"application/json": refer_to(schema) if isinstance(schema, str) else schema}


def _as_list(field_name: str, item_name: str, **other_fields: Schema) -> Content:
    return _as_json(create_object({field_name: create_array(refer_to(item_name)), **other_fields}))


_TEXT: Content = {"text/plain": STRING}
_BINARY: Content = {"application/octet-stream": {}}
_MODEL_OR_STEPS: Content = {**_BINARY, STEP_MEDIA_TYPE: {}}
_UPDATE_ID_QUERY = Parameter("query", "update_id", STRING, "Overrides a path that a proxy altered.")
_NO_CONTENT: Mapping[int, Content] = {204: {}}
_UPLOAD_ID = {"type": "string", "pattern": "^[A-Za-z0-9_-]{16,64}$"}
_MODEL_HEADERS = {
    "Layerfair-Version": COUNT,
    "Layerfair-Digest": DIGEST,
    "Layerfair-Size": COUNT,
    QUANTIZED_HEADER: STRING,
    "ETag": STRING,
}
_MEMBER_LIST_FIELDS = {
    "published_version": COUNT,
    "audit_entry_count": COUNT,
    "erased_hashes": create_array(DIGEST),
    "pseudonyms": create_map(STRING),
    "models": create_array(refer_to("ModelAccess")),
}
_REQUEST_ID = Parameter("query", "request_id", TOKEN, "A retry with this ID changes nothing.")
_OFFSET = Parameter("query", "offset", COUNT, "The first byte to send.")
_DOWNLOAD_PARAMETERS = (
    Parameter(
        "query", "held_digest", STRING,
        f"The digests of up to {MAX_HELD_DIGEST_COUNT} models that the caller holds, separated by "
        "commas. The steps since one of them are sent if smaller than the whole model.",
    ),
    Parameter("header", "Range", STRING, "One byte range. It needs If-Match or If-Range."),
    Parameter("header", "If-Match", STRING, "The ETag of the resumed download."),
    Parameter("header", "If-Range", STRING, "Ignore Range unless this is the ETag."),
    Parameter("header", "If-None-Match", STRING, "Respond 304 if the body has this ETag."),
)  # fmt: skip
_OPTIONS_SIZE = Parameter(
    "header", "Layerfair-Model-Options-Size", COUNT,
    "The options are in this many bytes at the start of the body, instead of in their header.",
)  # fmt: skip
_DOWNLOAD_RESPONSES: Mapping[int, Content] = {200: _MODEL_OR_STEPS, 206: _MODEL_OR_STEPS, 304: {}}
_STEP_HEADERS = {BASE_DIGEST_HEADER: DIGEST}
_NOTICE_HEADERS = {
    CANDIDATE_HEADER: COUNT,
    CANDIDATE_DIGEST_HEADER: DIGEST,
    RELEASE_HEADER: COUNT,
    RELEASE_DIGEST_HEADER: DIGEST,
}

PATH_PARAMETERS: dict[str, Schema] = {
    "version": COUNT,
    "update_id": {"type": "string", "minLength": 1, "maxLength": MAX_UPDATE_ID_LENGTH},
    "upload_id": _UPLOAD_ID,
    "round_number": {"type": "string", "pattern": "^([0-9]+|latest)$"},
    "closed_round": COUNT,
    "number": {"type": "string", "pattern": "^([0-9]+|latest)$"},
    "candidate": COUNT,
    "release": COUNT,
    "digest": DIGEST,
    "attachment_name": STRING,
    "credential_name": {"type": "string", "pattern": CREDENTIAL_NAME_PATTERN},
    "backup_id": TOKEN,
    "move_id": TOKEN,
    "object_id": TOKEN,
    "server_name": STRING,
    "name": {"type": "string", "pattern": f"^{MODEL_NAME_PATTERN}$"},
    "statistics_name": {"type": "string", "pattern": STATISTICS_NAME_PATTERN},
}

_MEMBER_OPERATIONS = (
    Operation("GET /healthz", "getHealth", "public", "Check that the process runs", {200: _TEXT}),
    Operation(
        "GET /readyz", "getReadiness", "public",
        "Check that this server reaches a majority and has caught up",
        {200: _TEXT}, ["unavailable"],
        response_headers={"Layerfair-Reachable-Servers": STRING, "Layerfair-Disk-Failing": STRING},
    ),
    Operation(
        "GET /v1/openapi.json", "getDescription", "public", "Get this description",
        {200: _as_json({"type": "object"})},
    ),
    Operation(
        "GET /v1/status", "getStatus", "any credential",
        "Get the state of the rounds and the servers", {200: _as_json("Status")},
    ),
    Operation(
        "GET /v1/model", "getModel", "any credential",
        "Download the latest version, whole or as steps, or 204 if none is above after_version",
        {**_DOWNLOAD_RESPONSES, 204: {}},
        ["model_superseded", "invalid_range"],
        [
            Parameter("query", "after_version", COUNT, "Require a version above this one."),
            Parameter(
                "query", "wait", NUMBER | {"minimum": 0, "maximum": MAX_WAIT_SECONDS},
                "Seconds to wait for such a version.",
            ),
            *_DOWNLOAD_PARAMETERS,
        ],
        response_headers=_MODEL_HEADERS
        | {"Layerfair-Settings": STRING, "Layerfair-Primary-Metric": STRING},
        head_name="headModel",
        optional_headers=_STEP_HEADERS | _NOTICE_HEADERS,
    ),
    Operation(
        "PUT /v1/evaluations/{version}", "putEvaluation", "member",
        "Send an evaluation of a version; the first one stands",
        _NO_CONTENT, ["invalid_update", "evaluation_window_closed"], body=_as_json("Evaluation"),
    ),
    Operation(
        "PUT /v1/updates/{update_id}", "putUpdate", "member",
        "Submit a gradient sum or weight change as safetensors; 200 acknowledges it",
        {200: _as_json("Receipt")},
        [
            "invalid_update", "update_id_conflict", "stale_update", "upload_offset_mismatch",
            "evaluation_window_closed", "length_required", "insufficient_storage",
        ],
        [
            _UPDATE_ID_QUERY,
            Parameter("header", "Layerfair-Base-Version", COUNT, "The trained version.", True),
            Parameter(
                "header", "Layerfair-Evaluation", STRING,
                "The Evaluation of that version, as JSON on one line.", True,
            ),
            Parameter("header", "Layerfair-Upload-Id", _UPLOAD_ID, "Makes the upload resumable."),
            Parameter("header", OFFSET_HEADER, COUNT, "Where this body starts."),
            Parameter(
                "header", PREFIX_DIGEST_HEADER, DIGEST,
                "The SHA-256 of the file's bytes before that offset. Required if it is above 0.",
            ),
        ],
        _BINARY,
    ),
    Operation(
        "GET /v1/updates/{update_id}", "getReceipt", "member", "Get an update's receipt",
        {200: _as_json("Receipt")}, ["update_not_found"], [_UPDATE_ID_QUERY],
    ),
    Operation(
        "GET /v1/uploads/{upload_id}", "getUploadOffset", "member",
        "Get the byte count that this server holds of an upload, or its receipt",
        {200: _as_json(create_object({"offset": COUNT}, receipt=refer_to("Receipt")))},
    ),
    Operation(
        "GET /v1/reports/{round_number}", "getReport", "any credential",
        "Get a committed round's report",
        {200: {**_as_json("Report"), "text/csv": STRING}}, ["report_not_found"],
        [
            Parameter("query", "revision", COUNT, "By default, the latest."),
            Parameter("query", "format", {"enum": list(REPORT_FORMATS)}, "By default, json."),
        ],
    ),
    Operation(
        "GET /v1/report-summaries", "listReportSummaries", "any credential",
        "List the summaries of reports",
        {200: _as_list("summaries", "ListedSummary", next_round=allow_null(COUNT))},
        [],
        [
            Parameter("query", "first_round", COUNT, "By default, the latest rounds are listed."),
            Parameter("query", "limit", COUNT | {"maximum": MAX_SUMMARY_COUNT}, "Report count."),
        ],
    ),
)  # fmt: skip

_RELEASE_OPERATIONS = (
    Operation(
        "GET /v1/release", "getRelease", "any credential",
        "Download the current release, whole or as steps",
        _DOWNLOAD_RESPONSES, ["not_found", "model_superseded", "invalid_range"],
        _DOWNLOAD_PARAMETERS, response_headers=_MODEL_HEADERS | {RELEASE_HEADER: COUNT},
        optional_headers=_STEP_HEADERS, head_name="headRelease",
    ),
    Operation(
        "GET /v1/candidates/{candidate}/model", "getCandidate", "any credential",
        "Download the open candidate, whole or as steps", _DOWNLOAD_RESPONSES,
        ["not_found", "evaluation_window_closed", "model_superseded", "invalid_range"],
        _DOWNLOAD_PARAMETERS, response_headers=_MODEL_HEADERS | {CANDIDATE_HEADER: COUNT},
        optional_headers=_STEP_HEADERS, head_name="headCandidate",
    ),
    Operation(
        "PUT /v1/candidates/{candidate}/evaluation", "putCandidateEvaluation", "member",
        "Send evaluations of the open candidate and the release on the same rows",
        _NO_CONTENT, ["not_found", "invalid_update", "evaluation_window_closed"],
        body=_as_json(create_object(
            {"candidate": refer_to("Evaluation")}, release=allow_null(refer_to("Evaluation"))
        )),
    ),
    Operation(
        "GET /v1/releases", "listReleases", "any credential", "List the recent releases",
        {200: _as_list("releases", "ReleaseSummary")},
    ),
    Operation(
        "GET /v1/releases/{number}", "getReleaseReport", "any credential",
        "Get a release's report", {200: _as_json("ReleaseReport")}, ["report_not_found"],
    ),
    Operation(
        "GET /v1/retained-releases", "listRetainedReleases", "any credential",
        "List the releases whose weights are stored",
        {200: _as_list("releases", "RetainedRelease")},
    ),
    Operation(
        "GET /v1/releases/{release}/model", "getRetainedRelease", "any credential",
        "Download a retained release", {200: _BINARY, 206: _BINARY},
        ["not_found", "invalid_range", "conflict", "insufficient_storage"], [_OFFSET, _REQUEST_ID],
        response_headers=_MODEL_HEADERS,
    ),
    Operation(
        "GET /v1/attachments", "listAttachments", "any credential",
        "List every revision of the model's attachments, oldest first",
        {200: _as_list("attachments", "Attachment")},
    ),
    Operation(
        "GET /v1/attachments/{digest}", "getAttachment", "any credential",
        "Download an attachment", {200: _BINARY, 206: _BINARY}, ["not_found", "invalid_range"],
        [
            Parameter("header", "Range", STRING, "One byte range. It needs If-Range."),
            Parameter("header", "If-Range", STRING, "The digest, in double quotes."),
        ],
    ),
    Operation(
        "GET /v1/candidates", "listCandidates", "any credential",
        "List the recent closed candidates", {200: _as_list("candidates", "CandidateSummary")},
    ),
    Operation(
        "GET /v1/candidates/{number}", "getCandidateReport", "any credential",
        "Get a closed candidate's report", {200: _as_json("CandidateReport")}, ["report_not_found"],
    ),
)  # fmt: skip

_ADMINISTRATOR_OPERATIONS = (
    Operation("GET /metrics", "getMetrics", "administrator", "Scrape metrics", {200: _TEXT}),
    Operation(
        "GET /v1/admin/settings", "getSettings", "administrator", "Get the round settings",
        {200: _as_json("SettingsState")},
    ),
    Operation(
        "PATCH /v1/admin/settings", "patchSettings", "administrator",
        "Override round settings; null drops an override",
        {200: _as_json("SettingsState")}, ["conflict"], [_REQUEST_ID], _as_json("SettingsPatch"),
    ),
    Operation(
        "GET /v1/admin/member-settings", "getMemberSettings", "administrator",
        "Get the settings that members receive with each download",
        {200: _as_json("MemberSettings")},
    ),
    Operation(
        "PATCH /v1/admin/member-settings", "patchMemberSettings", "administrator",
        "Change settings for members; null removes one",
        {200: _as_json("MemberSettings")}, ["conflict"], [_REQUEST_ID],
        _as_json("MemberSettingsPatch"),
    ),
    Operation(
        "GET /v1/admin/members", "listMembers", "administrator", "List the members",
        {200: _as_list("members", "Member", **_MEMBER_LIST_FIELDS)},
    ),
    Operation(
        "POST /v1/admin/members", "addMembers", "administrator",
        "Enroll all of these members or none, with the hashes of their credentials",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID], _as_json("Enrollment"),
    ),
    Operation(
        "POST /v1/admin/members/rotate", "rotateCredential", "administrator",
        "Replace a member's credential",
        _NO_CONTENT, ["not_found", "conflict"], [_REQUEST_ID], _as_json("Credential"),
    ),
    Operation(
        "POST /v1/admin/members/revoke", "revokeMember", "administrator", "Revoke a member",
        _NO_CONTENT, ["not_found", "conflict"], [_REQUEST_ID],
        _as_json("MemberReference"),
    ),
    Operation(
        "POST /v1/admin/erasures", "eraseMember", "administrator",
        "Start to delete a revoked member's updates, and to replace its ID by a pseudonym",
        {200: _as_json("Erasure")}, ["not_found", "conflict"], [_REQUEST_ID],
        _as_json("MemberReference"),
    ),
    Operation(
        "GET /v1/admin/erasures", "listErasures", "administrator", "List the erasures",
        {200: _as_list("erasures", "Erasure")},
    ),
    Operation(
        "POST /v1/admin/members/confirm", "confirmMembers", "administrator",
        "End the members' suspension after a restore",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID],
    ),
    Operation(
        "PUT /v1/admin/credential", "rotateAdministratorCredential", "administrator",
        "Replace the administrator's own credential",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID],
        _as_json("AdministratorCredential"),
    ),
    Operation(
        "GET /v1/admin/credentials", "listCredentials", "administrator",
        "List the named credentials", {200: _as_list("credentials", "NamedCredential")},
    ),
    Operation(
        "POST /v1/admin/credentials", "addCredential", "administrator",
        "Add a named credential, by its hash",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID], _as_json("NewCredential"),
    ),
    Operation(
        "DELETE /v1/admin/credentials/{credential_name}", "revokeCredential", "administrator",
        "Revoke a named credential other than the caller's",
        _NO_CONTENT, ["not_found", "conflict"], [_REQUEST_ID],
    ),
    Operation(
        "GET /v1/admin/versions", "listVersions", "administrator", "List the retained versions",
        {200: _as_list("versions", "Version")},
    ),
    Operation(
        "GET /v1/admin/versions/{version}/model", "exportModel", "administrator",
        "Download a retained version", {200: _BINARY, 206: _BINARY},
        ["not_found", "invalid_range", "conflict"], [_OFFSET, _REQUEST_ID],
        response_headers=_MODEL_HEADERS,
    ),
    Operation(
        "GET /v1/admin/releases/{release}/model", "exportRelease", "administrator",
        "Download a retained release, with an audit entry", {200: _BINARY, 206: _BINARY},
        ["not_found", "invalid_range", "conflict"], [_OFFSET, _REQUEST_ID],
        response_headers=_MODEL_HEADERS,
    ),
    Operation(
        "PUT /v1/admin/attachments/{attachment_name}", "putAttachment", "administrator",
        "Attach a file to the next versions", _NO_CONTENT, ["conflict", "length_required"],
        [_REQUEST_ID], _BINARY,
    ),
    Operation(
        "DELETE /v1/admin/attachments/{attachment_name}", "deleteAttachment", "administrator",
        "Remove a file from the next versions", _NO_CONTENT, ["not_found", "conflict"],
        [_REQUEST_ID],
    ),
    Operation(
        "POST /v1/admin/releases", "addRelease", "administrator",
        "Make a retained version, or the candidate that awaits approval, the next release",
        {200: _as_json(create_object(
            {"number": COUNT, "version": COUNT, "digest": DIGEST}, model=STRING
        ))},
        ["not_found", "conflict"], [_REQUEST_ID], _as_json("ReleaseRequest"),
    ),
    Operation(
        "GET /v1/admin/versions/{version}/schema", "getSchema", "administrator",
        "Get a version's layers, buffers and frozen tensors, as safetensors metadata",
        {200: _as_json(create_object({"metadata": create_map(STRING)}))}, ["not_found"],
    ),
    Operation(
        "PUT /v1/admin/versions/{version}/pin", "pinVersion", "administrator",
        "Exempt a version from expiry", _NO_CONTENT, ["not_found", "conflict"], [_REQUEST_ID],
    ),
    Operation(
        "DELETE /v1/admin/versions/{version}/pin", "unpinVersion", "administrator",
        "Let a version expire", _NO_CONTENT, ["not_found", "conflict"], [_REQUEST_ID],
    ),
    Operation(
        "POST /v1/admin/rollback", "requestRollback", "administrator",
        "Close the open round and publish a retained version's weights as its version",
        _NO_CONTENT, ["not_found", "conflict"],
        [Parameter("query", "request_id", TOKEN, _REQUEST_ID.description, True)],
        _as_json("Rollback"),
    ),
    Operation(
        "POST /v1/admin/rounds/{closed_round}/reject", "rejectRound", "administrator",
        "Reject a closed round's updates, so that it publishes unchanged weights",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID],
    ),
    Operation(
        "PUT /v1/admin/model", "replaceModel", "administrator",
        "Close the open round and publish a safetensors file with any tensors as its version",
        {200: _as_json(create_object({
            "new_version": COUNT, "digest": STRING, "tensor_count": COUNT,
            "frozen_tensor_count": COUNT, "trainable_layer_count": COUNT,
        }, model=STRING))},
        ["conflict", "length_required", "request_timeout", "insufficient_storage"],
        [
            Parameter("query", "request_id", TOKEN, _REQUEST_ID.description, True),
            Parameter(
                "header", "Layerfair-Model-Options", STRING,
                "A JSON object with any of `layers` (patterns by layer name), `buffers` and "
                "`frozen` (lists of patterns), and `attachments` (the `model_name` and `version` "
                "whose files replace the model's).",
            ),
            _OPTIONS_SIZE,
        ],
        _BINARY,
    ),
    Operation(
        "GET /v1/admin/audit", "listAuditEntries", "administrator", "Read the audit log",
        {200: _as_list("entries", "AuditEntry")}, [],
        [
            Parameter("query", "first_number", COUNT, "By default, the latest entries are listed."),
            Parameter("query", "limit", COUNT | {"maximum": MAX_AUDIT_ENTRY_COUNT}, "Entry count."),
        ],
    ),
    Operation(
        "PUT /v1/admin/backups/{backup_id}", "startBackup", "administrator",
        "Take a snapshot of the metadata, and hold its objects",
        {200: _as_json("BackupManifest")}, ["conflict"], [_REQUEST_ID],
    ),
    Operation(
        "GET /v1/admin/backups/{backup_id}/objects/{object_id}", "getBackupObject",
        "administrator", "Download an object, and renew the hold",
        {200: _BINARY}, ["not_found", "invalid_range", "object_lost"], [_OFFSET],
    ),
    Operation(
        "DELETE /v1/admin/backups/{backup_id}", "endBackup", "administrator", "Release the hold",
        _NO_CONTENT,
    ),
    Operation(
        "POST /v1/admin/servers/{server_name}/generations", "allocateGeneration", "administrator",
        "Register the certificate of a new machine, for `layerfair cluster replace`",
        {
            200: _as_json(
                create_object({"generation": COUNT, "earlier_serials": create_array(STRING)})
            )
        },
        ["not_found"],
        [
            _REQUEST_ID,
            Parameter("query", "serial", STRING, "In lowercase hexadecimal.", is_required=True),
            Parameter("query", "min_generation", COUNT, "The lowest generation to allocate."),
        ],
    ),
    Operation(
        "PUT /v1/admin/moves/{move_id}", "changeMove", "administrator",
        "Take a move to its next state. `layerfair move` copies the data in between",
        {200: _as_json("Move")}, ["conflict"], [], _as_json("MoveChange"),
    ),
)  # fmt: skip

_STAND_IN_OPERATIONS = (
    Operation(
        "PUT /v1/reference", "putReference", "member",
        "Send input quantiles, for a stand-in during a long absence",
        _NO_CONTENT, ["invalid_update", "length_required", "insufficient_storage"],
        body=_BINARY,
    ),
    Operation(
        "DELETE /v1/reference", "deleteReference", "member", "Delete the caller's reference",
        _NO_CONTENT,
    ),
    Operation(
        f"GET {TASK_PATH}", "getStandInTask", "administrator",
        "Get the stand-in update to compute, or 204 if none is due",
        {200: _as_json("StandInTask"), 204: {}}, [],
        [
            Parameter(
                "query", "wait", NUMBER | {"minimum": 0, "maximum": MAX_TASK_WAIT_SECONDS},
                "Seconds to wait for a task.",
            ),
        ],
    ),
    Operation(
        f"POST {REFERENCES_PATH}", "listReferences", "administrator",
        "Get the references and targets that the members have, in base64",
        {200: _as_json(create_object(
            {"references": create_map(STRING), "targets": create_map(STRING)}
        ))},
        body=_as_json(create_object(
            {"member_ids": create_array(STRING) | {"minItems": 1, "maxItems": MAX_REFERENCE_COUNT}}
        )),
    ),
    Operation(
        f"PUT {TARGETS_PATH}", "putStandInTargets", "administrator",
        "Send the current release's outputs on the rows of a member's reference",
        _NO_CONTENT, ["invalid_update", "conflict", "length_required", "insufficient_storage"],
        [
            Parameter("query", name, STRING, "As in the task.", True)
            for name in ("member_id", "reference_id", "release_digest")
        ],
        _BINARY,
    ),
    Operation(
        f"GET {UPDATE_PATH}", "getStandInUpdate", "administrator",
        "Download the decoded stand-in update on a recent version, for a replay",
        {200: _BINARY}, ["not_found"],
    ),
    Operation(
        f"PUT {RESULT_PATH}", "putStandInResult", "administrator",
        "Send a StandInResult as JSON, followed by its update file; a version's first one stands",
        _NO_CONTENT, ["invalid_update", "conflict", "length_required", "insufficient_storage"],
        [Parameter("header", RESULT_SIZE_HEADER, COUNT, "The bytes of the JSON.", True)], _BINARY,
    ),
)  # fmt: skip

_MODEL_OPERATIONS = (
    Operation(
        "GET /v1/models", "listModels", "any credential",
        "List the models, or those for which the calling member is eligible",
        {200: _as_list("models", "ListedModel")},
    ),
    Operation(
        "PUT /v1/admin/models/{name}", "addModel", "administrator",
        "Add a model, from a safetensors file or from a version of another model",
        {200: _as_json({"type": "object"})},
        ["conflict", "not_found", "length_required", "insufficient_storage"],
        [
            _REQUEST_ID,
            Parameter("header", "Layerfair-Model-Options", STRING, "NewModelOptions, as JSON."),
            _OPTIONS_SIZE,
        ],
        _BINARY,
    ),
    Operation(
        "PUT /v1/admin/models/{name}/members", "setEligibleMembers", "administrator",
        "Choose the members that may use a model",
        _NO_CONTENT, ["conflict", "not_found", "model_retired"], [_REQUEST_ID],
        _as_json("EligibleMembers"),
    ),
    Operation(
        "GET /v1/comparison", "getComparisonTask", "member",
        "For a challenger: ask whether its release should be compared with its champion's",
        {200: _as_json("ComparisonTask")}, ["not_found"],
    ),
    Operation(
        "PUT /v1/comparison", "putComparison", "member",
        "For a challenger: report evaluations of both current releases on the same rows",
        _NO_CONTENT, ["not_found", "invalid_update", "evaluation_window_closed"],
        body=_as_json(create_object(
            {"challenger": refer_to("Evaluation"), "champion": refer_to("Evaluation")}
        )),
    ),
    Operation(
        "GET /v1/admin/comparison", "getComparison", "administrator",
        "For a challenger: get the paired result, for all members and the worst 10%",
        {200: _as_json("Comparison")}, ["not_found"],
    ),
    Operation(
        "POST /v1/admin/models/{name}/retire", "retireModel", "administrator",
        "End a model's training for ever, and reject its uncommitted updates",
        _NO_CONTENT, ["conflict", "not_found"], [_REQUEST_ID],
    ),
)  # fmt: skip

_STATISTICS_OPERATIONS = (
    Operation(
        "GET /v1/statistics", "listStatistics", "any credential",
        "List the requests for statistics", {200: _as_list("statistics", "StatisticsStatus")},
    ),
    Operation(
        "GET /v1/statistics/{statistics_name}", "getStatistics", "any credential",
        "Get a request, and its result once that is published",
        {200: _as_json("StatisticsDetails")}, ["not_found"],
    ),
    Operation(
        "PUT /v1/statistics/{statistics_name}/contribution", "putContribution", "member",
        "Send the summary of the caller's table. A repetition changes nothing",
        _NO_CONTENT, ["not_found", "conflict", "length_required", "insufficient_storage"],
        [Parameter("query", "number", COUNT, "1, or to replace: `contribution_number` + 1.")],
        _as_json("Contribution"),
    ),
    Operation(
        "PUT /v1/admin/statistics/{statistics_name}", "requestStatistics", "administrator",
        "Ask the members for statistics",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID], _as_json("StatisticsRequest"),
    ),
    Operation(
        "DELETE /v1/admin/statistics/{statistics_name}", "cancelStatistics", "administrator",
        "End an unpublished request, and delete its contributions",
        _NO_CONTENT, ["not_found", "conflict"], [_REQUEST_ID],
    ),
    Operation(
        "GET /v1/admin/statistics/{statistics_name}/publication", "getPublication",
        "administrator", "Get the records with which a restore repeats a publication",
        {200: _as_json({"type": "object"})}, ["not_found", "conflict"],
    ),
    Operation(
        "POST /v1/admin/statistics/{statistics_name}/publish", "publishStatistics",
        "administrator", "Pool the contributions, unless the result is published",
        _NO_CONTENT, ["not_found", "conflict"],
        [
            _REQUEST_ID,
            Parameter(
                "query", "allow_extreme", {"type": "array", "items": STRING},
                "The columns whose extreme values are confirmed.",
            ),
        ],
    ),
)  # fmt: skip

_INVITATION_OPERATIONS = (
    Operation(
        "PUT /v1/invitation", "redeemInvitation", "invitation",
        "With an invitation's secret as the credential, request the approval of a new one",
        _NO_CONTENT, ["conflict"], [Parameter("query", "member_id", STRING, "As invited.", True)],
        _as_json("AdministratorCredential"),
    ),
    Operation(
        "GET /v1/admin/invitations", "listInvitations", "administrator", "List the invitations",
        {200: _as_list("invitations", "ListedInvitation")},
    ),
    Operation(
        "POST /v1/admin/invitations", "inviteMembers", "administrator", "Invite all or none",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID], _as_json("Invitations"),
    ),
    Operation(
        "POST /v1/admin/invitations/approve", "approveMembers", "administrator",
        "Enroll all or none, with the credentials of their pending invitations",
        _NO_CONTENT, ["conflict"], [_REQUEST_ID], _as_json("Enrollment"),
    ),
    Operation(
        "POST /v1/admin/invitations/withdraw", "withdrawInvitations", "administrator",
        "Delete invitations in any state",
        _NO_CONTENT, ["not_found"], [_REQUEST_ID], _as_json("MemberList"),
    ),
)  # fmt: skip

OPERATIONS = (
    _MODEL_OPERATIONS
    + _MEMBER_OPERATIONS
    + _RELEASE_OPERATIONS
    + _ADMINISTRATOR_OPERATIONS
    + _STAND_IN_OPERATIONS
    + _STATISTICS_OPERATIONS
    + _INVITATION_OPERATIONS
)
