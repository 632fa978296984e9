"""A server checks `server.pem`, and reports the certificate that it really serves."""

import re
import ssl
from datetime import UTC, datetime, timedelta

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.injection import wait_until_healthy
from support.raw_api import RawApi

from layerfair.tls import certificates
from layerfair.tls.certificates import create_authority, issue_identity, load_authority


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def issue_expiring_identity(cluster, monkeypatch, seconds):
    validity = certificates.CLOCK_SKEW_ALLOWANCE + timedelta(seconds=seconds)
    monkeypatch.setattr(certificates, "SERVER_VALIDITY_DAYS", validity / timedelta(days=1))
    return issue_identity(load_authority(cluster.directory / "authority"), "127.0.0.1")


def get_served_certificate(server):
    return ssl.get_server_certificate(("127.0.0.1", server.config.address.api_port))


def list_details(status):
    return [problem["detail"] for problem in status["servers"][0]["problems"]]


def get_expiry_metric(administrator):
    content = administrator.request("GET", "/metrics").body
    return float(re.search(rb"(?m)^layerfair_certificate_expiry\w+ (\S+)", content)[1])


@pytest.mark.parametrize(
    ("kind", "expected_text"),
    [
        ("foreign", "belongs to another deployment"),
        ("expired", "expired on"),
        ("empty", "cannot load"),
        ("truncated", "cannot load"),
    ],
)
def test_unusable_file_is_refused_and_reported(cluster, tmp_path, monkeypatch, kind, expected_text):
    (server,), administrator = cluster.servers, RawApi(cluster.admin_kit)
    path, expiry_time = server.config.identity_path, get_expiry_metric(administrator)
    original = path.read_text()
    content = {
        "foreign": issue_identity(create_authority(tmp_path), "127.0.0.1"),
        "expired": issue_expiring_identity(cluster, monkeypatch, -60),
        "empty": b"",
        "truncated": issue_expiring_identity(cluster, monkeypatch, 1e6)[:-100],
    }
    path.write_bytes(content[kind])
    try:
        assert expected_text in run_command(None, "server", path.parent, "--check", expected_code=1)
        (detail,) = wait_until(lambda: list_details(administrator.get_json("/v1/status")))
        assert str(path) in detail
        assert get_served_certificate(server) in original
        assert get_expiry_metric(administrator) == expiry_time
    finally:
        path.write_text(original)
    wait_until_healthy(cluster)


def test_certificate_of_another_host_is_refused(tmp_path):
    identity = issue_identity(create_authority(tmp_path), "fl1.example.org")
    (path := tmp_path / "server.pem").write_bytes(identity)
    certificates.check_certificate(path, tmp_path / "ca.pem", "FL1.example.org")
    with pytest.raises(certificates.ConfigurationError, match=r"is for fl1\.example\.org, and"):
        certificates.check_certificate(path, tmp_path / "ca.pem", "fl2.example.org")


def test_server_whose_certificate_expires_is_degraded_until_a_renewal(cluster, monkeypatch):
    (server,), administrator = cluster.servers, RawApi(cluster.admin_kit)
    administrator.tls.check_hostname, administrator.tls.verify_mode = False, ssl.CERT_NONE
    path, identity = server.config.identity_path, issue_expiring_identity(cluster, monkeypatch, 20)
    path.write_bytes(identity)
    wait_until(lambda: get_served_certificate(server) in identity.decode())
    wait_until(lambda: certificates.read_expiry_time(path) < datetime.now(UTC))
    (detail,) = wait_until(lambda: list_details(administrator.get_json("/v1/status")))
    assert "its certificate expired on" in detail
    assert administrator.get_json("/v1/status")["servers"][0]["state"] == "degraded"
    monkeypatch.undo()  # Otherwise the renewed certificate would expire too.
    run_command(None, "cluster", "renew-certificates", "--directory", cluster.directory)
    wait_until(lambda: not list_details(administrator.get_json("/v1/status")))
    wait_until(lambda: get_served_certificate(server) in path.read_text())
