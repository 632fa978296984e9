"""Restore a backup of a test cluster."""

from support.commands import run_command

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_free_blocks


def restore_cluster(source, backup_directory, directory, *options, server_count=None):
    if server_count:
        for port, reservation in reserve_free_blocks(server_count).items():
            options += ("--server", f"{LOOPBACK_HOST}:{port}")
            reservation.close()
    arguments = ("--from", source.directory, "--directory", directory, *options)
    run_command(None, "backup", "restore", backup_directory, *arguments)
    return LocalCluster.open(directory)
