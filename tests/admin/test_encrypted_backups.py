"""Backups that are encrypted to public keys."""

import errno
import hashlib
import os
from pathlib import Path

import pyrage
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    PublicFormat,
)
from support.backups import rehearse_restore, restore_cluster
from support.commands import read_json, run_command
from support.raw_api import connect_members

from layerfair.admin.backup import create_backup
from layerfair.admin.session import open_session
from layerfair.backup import encryption
from layerfair.errors import ConfigurationError


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_ssh_key(path):
    key = Ed25519PrivateKey.generate()
    path.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.OpenSSH, NoEncryption()))
    public_key = key.public_key().public_bytes(Encoding.OpenSSH, PublicFormat.OpenSSH)
    path.with_suffix(".pub").write_bytes(b"# Off site\r\n" + public_key + b" me@example.org\r\n")


def test_encrypted_backup_is_verified_rehearsed_and_restored(cluster, tmp_path):
    member, backup = connect_members(cluster)[0], tmp_path / "backup"
    model = member.complete_round("first")
    member.wait_for_report(model.version)
    age_key, ssh_key, other_key = (tmp_path / name for name in ("age", "ssh", "other"))
    recipient = run_command(None, "backup", "keygen", age_key).strip()
    assert "exists" in run_command(None, "backup", "keygen", age_key, expected_code=1)
    write_ssh_key(ssh_key)
    encryption.generate_identity(other_key)
    options = ("--recipient", recipient, "--recipient", ssh_key.with_suffix(".pub"))
    run_command(cluster.admin_kit, "backup", "create", backup, *options)
    assert read_json(cluster.admin_kit, "audit")[-1]["action"] == "backup.start"
    cluster.close()

    files = read_files(backup)
    del files[backup / "SHA256SUMS"]
    identity = pyrage.x25519.Identity.from_str(age_key.read_text().split()[-1])
    plaintexts = [pyrage.decrypt(content, [identity]) for content in files.values()]
    assert model.content in plaintexts
    assert "not decrypted" in run_command(None, "backup", "verify", backup)
    assert "intact: version 1" in run_command(
        None, "backup", "verify", backup, "--identity", ssh_key
    )
    restore = ("backup", "restore", backup, "--from", cluster.directory)
    restore += ("--directory", tmp_path / "restored")
    assert "pass --identity" in run_command(None, *restore, expected_code=1)
    error = run_command(None, *restore, "--identity", other_key, expected_code=1)
    assert "another recipient" in error

    path = next(backup.glob("objects/model-*"))
    path.write_bytes(truncated := files[path][:-1])
    assert "is damaged" in run_command(None, "backup", "verify", backup, expected_code=1)
    checksums = (backup / "SHA256SUMS").read_text()
    old, new = (hashlib.sha256(content).hexdigest() for content in (files[path], truncated))
    (backup / "SHA256SUMS").write_text(checksums.replace(old, new))
    assert "cannot decrypt" in run_command(None, *restore, "--identity", age_key, expected_code=1)
    assert not (tmp_path / "restored").exists()
    path.write_bytes(files[path])
    (backup / "SHA256SUMS").write_text(checksums)

    options = ("--identity", age_key)
    rehearsal = rehearse_restore(cluster, backup, tmp_path / "rehearsal", options=options)
    restored = restore_cluster(cluster, backup, tmp_path / "restored", *options, server_count=1)
    for deployment in (rehearsal, restored):
        assert not (deployment.directory / ".decrypted-backup").exists()
        with deployment:
            member = connect_members(deployment)[0]
            assert member.fetch_model().digest == model.digest
            assert member.get_receipt("first")["state"] == "committed"


def test_resumed_backup_reuses_only_the_objects_of_the_same_recipients(cluster, tmp_path):
    connect_members(cluster)[0].complete_round()
    first, second = (encryption.generate_identity(tmp_path / name) for name in ("first", "second"))

    def interrupt(copied_bytes, total_bytes):
        if copied_bytes == total_bytes:
            raise KeyboardInterrupt

    copies, backup = [], tmp_path / "backup"
    with open_session(cluster.admin_kit, 60) as session:
        for recipients in ([], [first], [second], [second]):
            with pytest.raises(KeyboardInterrupt):
                create_backup(session, backup, interrupt, recipients)
            copies.append({path.read_bytes() for path in backup.glob("objects/model-*")})
        create_backup(session, backup, lambda *_: None, [second])
    assert len(copies[0] | copies[1] | copies[2]) == 3 * len(copies[0]) > 0
    assert copies[2] == copies[3]
    assert {path.suffix for path in read_files(backup)} == {".age", ""}
    assert all(path.suffix == ".age" for path in backup.glob("objects/*"))
    run_command(None, "backup", "verify", backup, "--identity", tmp_path / "second")


@pytest.mark.skipif(not os.path.exists("/dev/full"), reason="needs /dev/full")
@pytest.mark.parametrize("size", [10, 100_000, 5_000_000])
def test_full_disk_fails_the_encryption(tmp_path, size):
    recipient = encryption.generate_identity(tmp_path / "key")
    with (
        pytest.raises(OSError, match="No space left"),
        encryption.open_encrypted_file(Path("/dev/full"), [recipient]) as write,
    ):
        write(bytes(size))


def test_error_in_the_last_write_of_a_decryption_is_raised(tmp_path):
    recipient = encryption.generate_identity(tmp_path / "key")
    (path := tmp_path / "file").write_bytes(encryption.encrypt_bytes(b"short", [recipient]))

    def fail_write(_):
        raise OSError(errno.ENOSPC, "No space left")

    with pytest.raises(OSError, match="No space left"):
        encryption.decrypt_file(path, encryption.load_identities(tmp_path / "key"), fail_write)


def test_wrong_kind_of_key_is_refused_without_printing_a_secret(tmp_path):
    recipient = encryption.generate_identity(key_path := tmp_path / "key")
    secret = key_path.read_text().split()[-1]
    for argument, message in ((secret, "private key"), (key_path, "private key"), ("x", "not an")):
        with pytest.raises(ConfigurationError, match=message) as error:
            encryption.load_recipients([str(argument)])
        assert secret not in str(error.value)
    key_path.write_text(recipient)
    with pytest.raises(ConfigurationError, match="not an age or SSH private key"):
        encryption.load_identities(key_path)
