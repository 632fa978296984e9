"""The OpenAPI description against its standard, the routes, and real responses."""

import json
import re
from pathlib import Path

import numpy as np
import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate
from support.cluster import wait_until
from support.raw_api import RawApi, connect_members, encode_delta

from layerfair.protocol.kit import hash_credential
from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.problems import STATUS_BY_CODE
from layerfair.protocol.stand_in_tasks import RESULT_SIZE_HEADER
from layerfair.server.api.openapi import build_description
from layerfair.server.api.openapi_operations import OPERATIONS
from layerfair.server.http_worker import API_MODULES
from layerfair.tensors.reference_file import build_reference, encode_reference
from layerfair.tensors.stand_in_targets import encode_targets

DOCS = Path(__file__).parents[2] / "docs"
DESCRIPTION = build_description()
ROUTES = {operation.route for operation in OPERATIONS}


def forbid_unknown_fields(node):
    """Clients must accept new fields, but the description must list every present one."""
    if isinstance(node, list):
        return [forbid_unknown_fields(item) for item in node]
    if not isinstance(node, dict):
        return node
    strictness = {"additionalProperties": False} if "properties" in node else {}
    return {key: forbid_unknown_fields(value) for key, value in node.items()} | strictness


def validate_body(schema, document):
    schema = forbid_unknown_fields(schema | {"components": DESCRIPTION["components"]})
    Draft202012Validator(schema).validate(document)


class CheckedApi(RawApi):
    """Validates every exchange, and records the routes that succeeded."""

    def __init__(self, kit_directory, covered_routes):
        super().__init__(kit_directory)
        self.covered_routes = covered_routes

    def request(self, method, path, body=b"", headers=None, port=None):
        bare_path, _, query = remove_model_prefix(path).partition("?")
        (template,) = (
            entry
            for entry in DESCRIPTION["paths"]
            if re.fullmatch(re.sub("{.*?}", "[^/]+", entry), bare_path)
        )
        operation = DESCRIPTION["paths"][template][method.lower()]
        parameter_names = {parameter["name"] for parameter in operation["parameters"]}
        assert set(re.findall(r"(\w+)=", query)) <= parameter_names
        response = super().request(method, path, body, headers, port)
        described = operation["responses"][str(response.status)]
        if response.status >= 400:
            assert response.json["code"] in described["description"].split(", ")
            described = DESCRIPTION["components"]["responses"]["Problem"]
        else:
            self.covered_routes.add(f"{method} {template}")
            for name, header in described.get("headers", {}).items():
                assert name in response.headers or not header["required"]
            if (
                content := operation.get("requestBody", {})
                .get("content", {})
                .get("application/json")
            ):
                validate_body(content["schema"], json.loads(body))
        if response.body:
            content = described["content"][media_type := response.headers.get_content_type()]
            if media_type.endswith("json"):
                validate_body(content["schema"], response.json)
        return response

    def send_json(self, method, path, document=None):
        return self.request(
            method, path, b"" if document is None else json.dumps(document).encode()
        )


def test_description_is_valid_and_the_file_is_current():
    validate(DESCRIPTION)
    assert json.loads((DOCS / "openapi.json").read_text()) == DESCRIPTION, (
        "run: python -m layerfair.server.api.openapi > docs/openapi.json"
    )


def test_description_lists_every_route_and_error_code():
    registered = {
        f"{route.method} {re.sub(r':[^}]*', '', route.path)}": route.kwargs.get("name", "")
        for module in API_MODULES
        for route in module.routes
    }
    assert registered.keys() == ROUTES
    public_routes = {route for route, name in registered.items() if name.startswith("public-")}
    assert public_routes == {entry.route for entry in OPERATIONS if entry.role == "public"}
    listed_codes = {
        code
        for path in DESCRIPTION["paths"].values()
        for operation in path.values()
        for response in operation["responses"].values()
        for code in response.get("description", "").split(", ")
    }
    assert STATUS_BY_CODE.keys() - listed_codes == {"method_not_allowed", "internal_error"}


@pytest.mark.parametrize("name", ["Report", "MemberResult", "Layer"])
def test_every_report_field_is_documented(name):
    text = (DOCS / "reports.md").read_text()
    fields = DESCRIPTION["components"]["schemas"][name]["properties"]
    assert [field for field in fields if f"`{field}`" not in text] == []


def test_every_route_refuses_the_other_role(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    for operation in OPERATIONS:
        method, path = re.sub("{.*?}", "1" * 11, operation.route).split()
        anonymous = member.request(method, path, headers={"Authorization": None})
        assert anonymous.status == (200 if operation.role == "public" else 401), operation.route
        if caller := {"member": admin, "administrator": member}.get(operation.role):
            assert caller.request(method, path).problem == (403, "forbidden"), operation.route


def call_statistics_and_invitation_routes(admin, members):
    request = {"numeric_columns": ["x"], "histogram_edges": {"x": [0]}, "min_member_count": 3}
    for name in ("kept", "cancelled"):
        admin.send_json(
            "PUT", f"/v1/admin/statistics/{name}", request | {"categorical_columns": ["y"]}
        )
    summary = {"count": 1, "mean": 1, "squared_deviation_sum": 0, "bin_counts": [0, 1]}
    contribution = {"row_count": 1, "numeric": {"x": summary}, "categorical": {"y": {"a": 1}}}
    for member in members:
        member.send_json("PUT", "/v1/statistics/kept/contribution?number=1", contribution)
    admin.request("POST", "/v1/admin/statistics/kept/publish")
    admin.request("GET", "/v1/admin/statistics/kept/publication")
    admin.request("DELETE", "/v1/admin/statistics/cancelled")
    for path in ("statistics", "statistics/kept"):
        members[0].request("GET", f"/v1/{path}")
    invited = [{"member_id": name, "secret_hash": hash_credential(name)} for name in ("a", "b")]
    admin.send_json("POST", "/v1/admin/invitations", {"members": invited})
    body = json.dumps(credential := {"credential_hash": hash_credential("own")}).encode()
    admin.request("PUT", "/v1/invitation?member_id=a", body, {"Authorization": "Bearer a"})
    admin.request("GET", "/v1/admin/invitations")
    approved = [credential | {"member_id": "a"}]
    admin.send_json("POST", "/v1/admin/invitations/approve", {"members": approved})
    admin.send_json("POST", "/v1/admin/invitations/withdraw", {"member_ids": ["b"]})


def test_responses_of_every_route_match_the_description(cluster):
    covered_routes = set()
    member, other, revoked = (
        CheckedApi(kit, covered_routes) for kit in cluster.member_kits.values()
    )
    admin = CheckedApi(cluster.admin_kit, covered_routes)
    assert member.get_json("/v1/openapi.json") == DESCRIPTION
    call_statistics_and_invitation_routes(admin, [member, other, revoked])
    admin.send_json(
        "PATCH", "/v1/admin/settings?request_id=a", {"paused": True, "release_interval": 1}
    )
    model = member.fetch_model()
    summary = {"base_version": 0, "member_ids": [other.member_id]}
    result = json.dumps(
        {"summary": summary, "digest": model.digest, "revocation_token": 0}
    ).encode()
    body = result + encode_delta(model.create_delta())
    admin.request("PUT", "/v1/admin/stand-in/result", body, {RESULT_SIZE_HEADER: len(result)})
    admin.request("GET", "/v1/admin/stand-in/updates/0")
    other.put_evaluation(model)
    revoked.put_update("rejected", model)
    member.put_update("first", model)
    admin.send_json("POST", "/v1/admin/members/revoke", {"member_id": revoked.member_id})
    admin.send_json("POST", "/v1/admin/members/confirm", {})
    admin.send_json("PATCH", "/v1/admin/settings", {"paused": None})
    model = member.fetch_model(0)
    member.put_evaluation(model, confusion_matrix=[[70, 10], [10, 10]])
    report = admin.wait_for_report(1)
    assert report["rejected_updates"]
    assert "last_known_accuracy" in report["members"][other.member_id]

    member.request("GET", "/v1/model", headers={"Range": "bytes=9-", "If-Match": model.digest})
    conditional = member.request("GET", "/v1/model", headers={"If-None-Match": f'"{model.digest}"'})
    assert conditional.status == 304
    steps = member.request("GET", f"/v1/model?held_digest={model.digest}")
    described = DESCRIPTION["paths"]["/v1/model"]["head"]["responses"]["200"]
    assert steps.headers.get_content_type() in described["content"]
    assert {name for name in steps.headers if "Layerfair" in name} <= described["headers"].keys()
    for path in ("/healthz", "/readyz", "/v1/updates/first", f"/v1/uploads/{'a' * 16}"):
        member.request("GET", path)
    member.request("GET", "/v1/candidates/1/model")
    member.send_json("PUT", "/v1/candidates/1/evaluation", {"candidate": model.create_evaluation()})
    other.request("GET", "/v1/status")
    admin.send_json("POST", "/v1/admin/releases", {"version": 1})
    admin.request("GET", "/v1/admin/releases/1/model")
    member.request("GET", "/v1/releases/1/model?offset=1")
    member.request("GET", "/v1/retained-releases")
    admin.request("PUT", "/v1/admin/attachments/vocabulary.txt?request_id=v", b"card\n")
    admin.request("DELETE", "/v1/admin/attachments/vocabulary.txt")
    attachment = member.get_json("/v1/attachments")["attachments"][0]
    member.request("GET", f"/v1/attachments/{attachment['digest']}")
    rows = {"0": np.random.default_rng(0).standard_normal((1000, 16), np.float32)}
    reference = build_reference(rows, "values")
    member.request("PUT", "/v1/reference", encode_reference(reference))
    admin.send_json("POST", "/v1/admin/stand-in/references", {"member_ids": [member.member_id]})
    admin.request("GET", "/v1/admin/stand-in/task?wait=0")
    objects = admin.request("PUT", "/v1/admin/backups/a").json["objects"]
    (reference_id,) = (o["object_id"] for o in objects if o["object_id"].startswith("reference-"))
    query = f"member_id={member.member_id}&reference_id={reference_id}"
    query += f"&release_digest={admin.request('GET', '/v1/status').json['digest']}"
    targets = encode_targets(np.zeros(128, np.float32))
    admin.request("PUT", f"/v1/admin/stand-in/targets?{query}", targets)
    member.request("DELETE", "/v1/reference")
    for caller in (member, admin):
        for path in ("release", "releases", "releases/1", "candidates", "candidates/latest"):
            caller.request("GET", f"/v1/{path}")
        for path in ("status", "reports/latest?format=csv", "report-summaries?limit=5"):
            caller.request("GET", f"/v1/{path}")
    credential = {"member_id": "new", "credential_hash": hash_credential("first")}
    admin.send_json("POST", "/v1/admin/members", {"members": [credential]})
    credential["credential_hash"] = hash_credential("second")
    admin.send_json("POST", "/v1/admin/members/rotate", credential)
    named = {"name": "audit", "role": "auditor", "credential_hash": hash_credential("third")}
    admin.send_json("POST", "/v1/admin/credentials", named)
    admin.request("GET", "/v1/admin/credentials")
    admin.request("DELETE", "/v1/admin/credentials/audit")
    admin.request("PUT", "/v1/admin/versions/1/pin")
    admin.request("DELETE", "/v1/admin/versions/1/pin")
    object_id = admin.request("PUT", "/v1/admin/backups/b").json["objects"][0]["object_id"]
    admin.request("GET", f"/v1/admin/backups/b/objects/{object_id}?offset=1")
    admin.request("DELETE", "/v1/admin/backups/b")
    admin.request("POST", "/v1/admin/servers/server-1/generations?serial=1f&min_generation=2")
    for state in ("copying", "abandoned"):
        change = {"state": state, "server_urls": admin.kit.server_urls}
        admin.send_json("PUT", "/v1/admin/moves/m", change)
        admin.request("GET", "/v1/status")
    admin.send_json("POST", "/v1/admin/rollback?request_id=c", {"version": 0})
    admin.send_json("PATCH", "/v1/admin/member-settings", {"rate": 0.1, "seed": None})
    admin.request("GET", "/v1/admin/member-settings")
    for path in ("settings", "members", "versions", "versions/0/model", "audit?limit=9"):
        admin.request("GET", f"/v1/admin/{path}")
    admin.request("GET", "/v1/admin/versions/0/schema")
    admin.request("GET", "/metrics")
    member.fetch_model(1)  # Nobody evaluates this version, so the next round stays closed.
    closed = member.put_update("second", model).json["round_number"]
    wait_until(lambda: admin.get_json("/v1/status")["open_round"] > closed)
    admin.request("POST", f"/v1/admin/rounds/{closed}/reject")
    admin.send_json("POST", "/v1/admin/erasures", {"member_id": revoked.member_id})
    admin.request("GET", "/v1/admin/erasures")
    unchanged = {"credential_hash": hash_credential(admin.kit.credential)}
    admin.send_json("PUT", "/v1/admin/credential", unchanged)

    refusals = [
        (member.put_update("first", model), "update_id_conflict"),
        (member.put_evaluation(model, accuracy=2), "invalid_update"),
        (member.request("GET", "/v1/reports/99"), "report_not_found"),
        (member.request("GET", "/v1/model?wait=x"), "invalid_request"),
        (revoked.request("GET", "/v1/status"), "unauthenticated"),
        (admin.request("GET", "/v1/admin/versions/0/model?offset=99999"), "invalid_range"),
        (admin.request("GET", f"/v1/admin/backups/b/objects/{object_id}"), "not_found"),
    ]
    assert [response.json["code"] for response, _ in refusals] == [code for _, code in refusals]
    options = {"Layerfair-Model-Options": '{"champion_name": "default"}'}
    assert admin.request("PUT", "/v1/admin/models/second", model.content, options).status == 200
    pair = {
        role: model.create_evaluation(
            digest=admin.send_json(
                "POST", f"/v1/models/{name}/admin/releases", {"version": 0}
            ).json["digest"]
        )
        for role, name in (("challenger", "second"), ("champion", "default"))
    }
    member.request("GET", "/v1/models/second/comparison")
    member.send_json("PUT", "/v1/models/second/comparison", pair)
    admin.request("GET", "/v1/models/second/admin/comparison")
    admin.send_json("PUT", "/v1/admin/models/second/members", {"member_ids": [member.member_id]})
    admin.request("GET", "/v1/models")
    admin.request("POST", "/v1/admin/models/second/retire")
    assert admin.request("PUT", "/v1/admin/model?request_id=d", model.content).status == 200
    assert covered_routes == ROUTES
