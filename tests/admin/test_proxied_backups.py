"""Backups through a reverse proxy that answers in place of the servers."""

import pytest
from support.commands import run_command
from support.nginx import run_nginx
from support.proxies import copy_kit

from layerfair.backup.manifest import MANIFEST_NAME, complete_backup, compute_file_digest


@pytest.mark.parametrize("media_type", ["text/html", "application/octet-stream"])
def test_sign_in_page_is_not_stored_as_an_object(cluster, tmp_path, media_type):
    server = cluster.servers[0]
    directives = f"location ~ /objects/ {{ default_type {media_type}; return 200 'Sign in'; }}"
    certificate_path = server.config.directory / "server.pem"
    with run_nginx(tmp_path, certificate_path, server.url, {"api": directives}) as url:
        copy_kit(cluster.admin_kit, kit := tmp_path / "kit", [f"{url}/api"])
        error = run_command(kit, "backup", "create", tmp_path / "backup", expected_code=1)
    assert "Sign in" in error
    assert not list((tmp_path / "backup" / "objects").iterdir())


def test_verification_finds_a_page_that_an_earlier_release_stored(cluster, tmp_path):
    run_command(cluster.admin_kit, "backup", "create", directory := tmp_path / "backup")
    (path,) = directory.glob("objects/model-*")
    path.write_bytes(b"x" * path.stat().st_size)
    digests = {f"objects/{p.name}": compute_file_digest(p) for p in directory.glob("objects/*")}
    complete_backup(directory, (directory / MANIFEST_NAME).read_bytes(), digests)
    error = run_command(None, "backup", "verify", directory, expected_code=1)
    assert "is not the model that the servers published" in " ".join(error.split())


@pytest.mark.parametrize("response", ["204", "200 '{}'"])
def test_revocation_that_only_a_proxy_confirms_fails(cluster, tmp_path, response):
    server, directives = cluster.servers[0], f"location ~ /revoke {{ return {response}; }}"
    certificate_path = server.config.directory / "server.pem"
    with run_nginx(tmp_path, certificate_path, server.url, {"api": directives}) as url:
        copy_kit(cluster.admin_kit, kit := tmp_path / "kit", [f"{url}/api"])
        assert "a proxy" in run_command(kit, "member", "revoke", "member-001", expected_code=1)


@pytest.mark.parametrize("command", [("model", "replace"), ("models", "add", "loans")])
def test_model_upload_that_only_a_proxy_confirms_fails(cluster, tmp_path, command):
    server = cluster.servers[0]
    directives = "if ($request_method = PUT) { return 200 '{}'; }"
    certificate_path = server.config.directory / "server.pem"
    with run_nginx(tmp_path, certificate_path, server.url, {"api": directives}) as url:
        copy_kit(cluster.admin_kit, kit := tmp_path / "kit", [f"{url}/api"])
        path = cluster.directory / "initial.safetensors"
        assert "a proxy responded to PUT" in run_command(kit, *command, path, expected_code=1)
