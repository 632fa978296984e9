"""Restore a backup of a test cluster."""

from support.commands import run_command

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_free_blocks
from layerfair.cluster.provisioning import Deployment


def restore_cluster(source, backup_directory, directory, *options, server_count=None):
    reservations = reserve_free_blocks(server_count) if server_count else {}
    for port in reservations:
        options += ("--server", f"{LOOPBACK_HOST}:{port}")
    arguments = ("--from", source.directory, "--directory", directory, *options)
    run_command(None, "backup", "restore", backup_directory, *arguments)
    if reservations:  # Another test could take the ports between two reservations.
        return LocalCluster(Deployment(directory.absolute()), reservations.values(), is_new=True)
    return LocalCluster.open(directory, is_new=True)
