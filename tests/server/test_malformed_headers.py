"""Headers that the HTTP parser refuses, and the limits on a connection's later headers."""

from contextlib import suppress

import pytest
from support.raw_api import read_response


@pytest.mark.parametrize(
    "template",
    [
        "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {}\r\r\nAccept: */*",
        "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {}\n\r\nAccept: */*",
        "GET /v1/status HTTP/1.1\r\nAuthorization Bearer {}",
        "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {}\0",
        "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {}" + " x" * 133_000,
        "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {}" + "\r\nField: 1" * 65,
        "GET /v1/status HTTP/1.1\r\nHost: a\r\nExpect: {}",
        "GET /v1/status?{}" + "x" * 9000 + " HTTP/1.1",
        "GET /v1/status HTTP/{}",
        "{} /v1/status HTTP/1.1",
    ],
    ids=lambda template: template[:60],
)
def test_refusal_has_problem_details_and_quotes_no_credential(idle_cluster, member, template):
    credential = member.kit.credential
    with member.connect() as connection:
        connection.sendall(template.format(credential).encode() + b"\r\n\r\n")
        response = read_response(connection)
    assert response.problem == (400, "invalid_request")
    assert credential[3:20] not in response.body.decode()
    assert credential[3:20] not in idle_cluster.servers[0].log_path.read_text()


def start_second_request(member):
    connection = member.start_request("GET", "/v1/status")
    assert read_response(connection).status == 200
    connection.sendall(b"GET /v1/status HTTP/1.1\r\n")
    return connection


def test_later_header_is_cut_off_at_the_size_limit(member):
    sent_count = 0
    with start_second_request(member) as connection, suppress(OSError):
        for sent_count in range(60):
            connection.sendall(b"Padding-%d: %s\r\n" % (sent_count, b"x" * 200_000))
    assert sent_count < 59


def test_unfinished_later_header_times_out(member):
    with start_second_request(member) as connection, suppress(ConnectionError):
        assert connection.recv(1) == b""  # The socket's timeout is below the keep-alive time.


def test_head_ignores_a_range(member, model):
    headers = {"Range": "bytes=3-7", "If-Match": "*"}
    with member.start_request("HEAD", "/v1/model", b"", headers) as connection:
        assert connection.recv(12) == b"HTTP/1.1 200"


@pytest.mark.parametrize(("name", "expected_status"), [("If-Match", 200), ("If-None-Match", 304)])
def test_precondition_may_have_several_lines(member, model, name, expected_status):
    headers = {name: '"other"', name.lower(): f'"{model.digest}"'}
    assert member.request("GET", "/v1/model", b"", headers).status == expected_status
