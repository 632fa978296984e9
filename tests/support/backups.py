"""Restore a backup of a test cluster."""

from contextlib import suppress
from urllib.parse import urlsplit

from support.commands import run_command

from layerfair.admin.access import save_access_list
from layerfair.admin.encrypted_backup import verify_encrypted_backup
from layerfair.admin.old_servers import list_announced_urls
from layerfair.admin.session import open_session
from layerfair.backup.manifest import open_backup
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import BLOCK_SIZE, LOOPBACK_HOST, reserve_block, reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.protocol.kit import hash_credential, load_kit


def restore_access(admin_kit, credential):
    """Take the operator's steps after which the members' kits and `credential` work again."""
    with open_session(admin_kit, 60) as session:
        session.apply("POST", "/v1/admin/members/confirm")
        body = {"credential_hash": hash_credential(credential)}
        session.apply("PUT", "/v1/admin/credential", body)
        (admin_kit / "credential").write_text(credential)
        save_access_list(session)


class RestoredCluster(LocalCluster):
    source_credential = None

    def wait_until_ready(self, *arguments):
        super().wait_until_ready(*arguments)
        if self.source_credential:
            restore_access(self.admin_kit, self.source_credential)
            self.source_credential = None


def reserve_old_addresses(source, backup_directory, identity_path=None):
    """Keep other tests off the ports to which the restored servers send their seal."""
    reservations = []
    if identity_path:
        manifest = verify_encrypted_backup(backup_directory, identity_path, lambda *_: None)
    else:
        manifest = open_backup(backup_directory).manifest
    for url in list_announced_urls(
        Deployment(source.directory), manifest, manifest.build_snapshot()
    ):
        with suppress(OSError):  # The test holds it already.
            reservations.append(reserve_block(urlsplit(url).port // BLOCK_SIZE * BLOCK_SIZE))
    return reservations


def restore_cluster(
    source, backup_directory, directory, *options, server_count=None, restores_access=True
):
    """With `restores_access`, the source's kits work once the result is ready."""
    identity_path = options[options.index("--identity") + 1] if "--identity" in options else None
    old_reservations = reserve_old_addresses(source, backup_directory, identity_path)
    reservations = reserve_free_blocks(server_count) if server_count else {}
    for port in reservations:
        options += ("--server", f"{LOOPBACK_HOST}:{port}")
    arguments = ("--from", source.directory, "--directory", directory, *options)
    run_command(None, "backup", "restore", backup_directory, *arguments)
    reservations = [*old_reservations, *reservations.values()]
    cluster = RestoredCluster(Deployment(directory.absolute()), reservations, is_new=True)
    if restores_access:
        cluster.source_credential = load_kit(source.admin_kit).credential
    return cluster


def rehearse_restore(source, backup_directory, directory, base_port=None, options=()):
    reservations = {} if base_port else reserve_free_blocks(1)
    arguments = ("--from", source.directory, "--directory", directory)
    arguments += ("--server", f"{LOOPBACK_HOST}:{base_port or min(reservations)}")
    run_command(None, "backup", "rehearse", backup_directory, *arguments, *options)
    return LocalCluster(Deployment(directory.absolute()), reservations.values(), is_new=True)
