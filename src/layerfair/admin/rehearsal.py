"""Provision a test of a backup: a deployment that shares no authority, credential or record."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from layerfair._support.serialization import encode_json
from layerfair.admin.renumbered_backup import write_renumbered_backup
from layerfair.admin.restore import check_source, create_bootstrap_file, get_model_path
from layerfair.admin.restored_access import choose_access
from layerfair.admin.successor import copy_settings
from layerfair.backup.access_list import get_access_list
from layerfair.backup.manifest import Backup
from layerfair.backup.renumbering import compute_min_first_version
from layerfair.cluster.provisioning import (
    Deployment,
    DeploymentPlan,
    stage_deployment,
    write_deployment,
)
from layerfair.config import ServerAddress
from layerfair.protocol.kit import hash_credential, load_kit
from layerfair.rounds.credentials import create_initial_credential
from layerfair.rounds.models import find_highest_version
from layerfair.rounds.releases.transitions import SKIPPED_VERSION_COUNT


def provision_rehearsal(
    directory: Path, backup: Backup, source: Deployment, servers: Sequence[ServerAddress]
) -> Deployment:
    """Write a deployment that starts from the verified `backup`, and only read `source`."""
    check_source(source, backup)
    manifest, deployment = backup.manifest, Deployment(directory.absolute())
    snapshot, kit = manifest.build_snapshot(), load_kit(source.admin_kit)
    access_list = choose_access(kit, get_access_list(snapshot), ()).access_list
    plan = DeploymentPlan(
        get_model_path(backup, snapshot),
        servers,
        [member.member_id for member in access_list.members if member.revoked_at is None],
        copy_settings(source, manifest, servers),
        encoded_schema=manifest.model_schema.encode(),
    )
    with stage_deployment(deployment) as staged:
        write_deployment(staged, plan)
        bootstrap = encode_json(create_bootstrap_file(servers))
        for config in staged.load_server_configs():
            config.bootstrap_path.write_bytes(bootstrap)
        # A proxy that terminates TLS hides the authority, so the credentials must differ too.
        hashes = {k.member_id: hash_credential(k.credential) for k in staged.load_member_kits()}
        members = tuple(
            replace(member, credential_hash=hashes.get(member.member_id, member.credential_hash))
            for member in access_list.members
        )
        admin_hash = hash_credential(load_kit(staged.admin_kit).credential)
        access_list = replace(
            access_list, members=members, credentials=(create_initial_credential(admin_hash),)
        )
        first_version = max(
            find_highest_version(snapshot) + SKIPPED_VERSION_COUNT,
            *map(compute_min_first_version, manifest.build_model_snapshots().values()),
        )
        write_renumbered_backup(staged, backup, first_version, access_list, {})
    return deployment
