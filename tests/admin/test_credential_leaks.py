"""No log, error, backup or server file has a credential, wherever a malformed request put it."""

import json
import re
import socket
import ssl
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.client import HTTPException
from urllib.parse import quote

import numpy as np
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import add_credential, run_command
from support.injection import wait_until_healthy
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi, connect_members, encode_delta, read_response

from layerfair.config import PORT_NAMES, Limits
from layerfair.protocol.kit import load_kit

MALFORMED_REQUESTS = (
    "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {}\r\r\nAccept: */*",
    "GET /v1/status HTTP/1.1\r\nAuthorization Bearer {}",
    "GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: {}",
    "GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Basic {}",
    "GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {0}\r\nExpect: {0}",
    "PUT /v1/updates/a HTTP/1.1\r\nHost: a\r\nContent-Length: {}",
    "PUT /v1/updates/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n{}",
    "GET /{0} HTTP/1.1\r\nHost: {0}\r\nAuthorization: Bearer {0}",
    "GET /v1/status HTTP/{}",
    "{} /v1/status HTTP/1.1",
)
HEADER_NAMES = ("Range", "If-Match", "Layerfair-Base-Version", "Layerfair-Evaluation")
HEADER_NAMES += ("Layerfair-Upload-Id", "Layerfair-Upload-Offset", "Content-Type")


def send_bytes(server, port, content, is_encrypted):
    """Return whatever the server answers."""
    with suppress(OSError, HTTPException), ExitStack() as stack:
        connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), 60))
        if is_encrypted:
            context = ssl.create_default_context(cafile=server.config.ca_path)
            connection = context.wrap_socket(connection, server_hostname="127.0.0.1")
        stack.enter_context(connection).sendall(content)
        response = read_response(connection)
        return response.headers.as_bytes() + response.body
    return b""


def list_misplaced_requests(routes, model, secret):
    """Yield the method, path, body and headers of requests with `secret` in another field."""
    value = f"{secret}\r"  # As from a file with CRLF. No field accepts it.
    for method, path, operation in routes:
        plain_path = re.sub(r"{\w+}", "1", path) + "?request_id=%0D"
        if "{" in path:
            yield method, re.sub(r"{\w+}", quote(value), path), b"", model.create_headers()
        for parameter in operation.get("parameters", ()):
            if parameter.get("in") == "query":
                yield (
                    method,
                    f"{plain_path.partition('?')[0]}?{parameter['name']}={quote(value)}",
                    b"",
                    {},
                )
        if "requestBody" in operation and "member-settings" not in path:  # It takes any JSON.
            for body in (value, json.dumps(value), json.dumps({value: value})):
                yield method, plain_path.partition("?")[0], body.encode(), model.create_headers()
    for name in HEADER_NAMES:
        headers = model.create_headers() | {name: f"{'x' * 45} {secret}"}  # Quotes are truncated.
        yield "PUT", "/v1/updates/a", b"x", headers
        yield "GET", "/v1/model", b"", headers
    delta = model.create_delta() | {secret: np.zeros(1, np.float32)}
    yield "PUT", "/v1/updates/a", encode_delta(delta), model.create_headers()
    for name in ("digest", "loss", "accuracy", "metrics", "confusion_matrix"):
        body = json.dumps(model.create_evaluation(**{name: secret})).encode()
        yield "PUT", f"/v1/evaluations/{model.version}", body, {}
    # The servers store the refusal of an administrative request, for its retries.
    for path, body in (
        ("revoke", {"member_id": secret}),
        ("rotate", {"member_id": secret, "credential_hash": "0" * 64}),
        ("rotate", {"member_id": "member-001", "credential_hash": secret}),
    ):
        yield "POST", f"/v1/admin/members/{path}", json.dumps(body).encode(), {}


def send_malformed_requests(server, apis, model):
    """Return the responses."""
    paths, outputs = apis[0].get_json("/v1/openapi.json")["paths"], []
    routes = [
        (m.upper(), path, item[m])
        for path, item in paths.items()
        for m in item
        if m not in ("parameters", "head")
    ]

    def send_requests(api):
        for request in list_misplaced_requests(routes, model, secret := api.kit.credential):
            with suppress(OSError, HTTPException):  # A server may close before it has the body.
                response = api.request(*request)
                outputs.append(response.headers.as_bytes() + response.body)
        contents = [f"{text.format(secret)}\r\n\r\n".encode() for text in MALFORMED_REQUESTS]
        for content in contents:
            outputs.append(send_bytes(server, server.config.address.api_port, content, True))
        for name in PORT_NAMES:
            for is_encrypted in (False, True):
                port = getattr(server.config.address, name)
                outputs.append(send_bytes(server, port, contents[0], is_encrypted))

    with ThreadPoolExecutor(len(apis)) as pool:
        list(pool.map(send_requests, apis))
    return outputs


def run_failing_commands(kit_directory, tmp_path):
    """Return the errors of commands with a misplaced credential, and with a damaged kit."""
    secret, path = load_kit(kit_directory).credential, kit_directory / "credential"
    outputs = [
        run_command(kit_directory, *arguments, expected_code=1)
        for arguments in (
            ("member", "revoke", secret),
            ("credential", "revoke", secret),
            ("cluster", "set", f"strategy={secret}"),
            ("status", "--kit", tmp_path / secret),
        )
    ]
    for content in (f"{secret}\n{secret}".encode(), secret.encode("utf-16"), f"{secret}x".encode()):
        path.write_bytes(content)
        outputs.append(run_command(kit_directory, "status", expected_code=1))
    path.write_text(secret)
    return [output.encode() for output in outputs]


def iterate_contents(content):
    """Yield `content`, and each zlib stream in it, such as the archive's frames."""
    yield content
    for match in re.finditer(b"\x78[\x01\x9c]", content):
        with suppress(zlib.error):
            yield zlib.decompressobj().decompress(content[match.start() : match.start() + 2**20])


def find_secrets(content, secrets):
    """Both a prefix and a suffix count, since messages truncate what they quote."""
    parts = [part.encode() for secret in secrets for part in (secret[3:27], secret[-24:])]
    return {part for text in iterate_contents(content) for part in parts if part in text}


def test_run_with_malformed_requests_discloses_no_credential(tmp_path):
    limits = Limits(member_requests_per_second=10**6)
    with ExitStack() as stack:
        cluster = start_cluster(tmp_path / "first", server_count=3, member_count=4, limits=limits)
        kit = stack.enter_context(cluster).admin_kit
        roles = ("administrator", "auditor", "metrics")
        apis = [RawApi(kit), *(RawApi(add_credential(kit, role, role)) for role in roles)]
        apis += connect_members(cluster)
        member = apis[-1]
        outputs = [
            run_command(kit, *arguments).encode()
            for arguments in (
                ("member", "revoke", "member-001"),
                ("member", "rotate", "member-002"),
                ("cluster", "rotate-admin"),
            )
        ]
        apis = [RawApi(kit), *apis, RawApi(cluster.member_kits["member-002"])]
        wait_until_healthy(cluster)
        model = member.complete_round()
        outputs += send_malformed_requests(cluster.servers[0], apis, model)
        outputs += run_failing_commands(kit, tmp_path)
        outputs.append(run_command(kit, "backup", "create", tmp_path / "backup").encode())

        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        wait_until(lambda: "forwarding to" in cluster.servers[0].log_path.read_text())
        cluster.servers[0].wait_until_ready()
        apis.append(RawApi(moved.admin_kit / "move"))
        outputs += send_malformed_requests(cluster.servers[0], [apis[0], *apis[-3:]], model)
        outputs.append(run_command(moved.admin_kit, "audit", "--json").encode())
        run_command(moved.admin_kit, "backup", "create", tmp_path / "later-backup")
        moved.close()  # The old server logs each request that it cannot forward.
        for request in list_misplaced_requests([], model, member.kit.credential):
            with suppress(OSError, HTTPException):
                outputs.append(member.request(*request).body)
        outputs.append(member.request("PUT", f"/v1/updates/{member.kit.credential}").body)
    with restore_cluster(moved, tmp_path / "later-backup", tmp_path / "restored", server_count=1):
        pass

    secrets = {api.kit.credential for api in apis}
    assert sum(b'"status": 4' in output for output in outputs) > 1000
    assert [output for output in outputs if find_secrets(output, secrets)] == []
    files = filter(lambda path: path.is_file(), tmp_path.rglob("*"))
    names = {path.name for path in files if find_secrets(path.read_bytes(), secrets)}
    assert names == {"credential"}  # Only the kits have them.
