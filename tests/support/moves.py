"""Move a test cluster to new servers."""

from support.commands import run_command

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_free_blocks
from layerfair.cluster.provisioning import Deployment


def list_server_options(ports):
    return ["--server", ",".join(f"{LOOPBACK_HOST}:{port}" for port in ports)]


def prepare_move(stack, source, directory, server_count, shared_count=0):
    """Return the new cluster. Its first servers have old addresses, and the others are started."""
    reservations = reserve_free_blocks(server_count - shared_count)
    ports = [server.config.address.base_port for server in source.servers[:shared_count]]
    options = list_server_options([*ports, *reservations])
    run_command(
        None, "move", "prepare", "--from", source.directory, "--directory", directory, *options
    )
    target = LocalCluster(Deployment(directory), reservations.values())
    stack.callback(target.close)
    for server in target.servers[shared_count:]:
        server.start()
    return target


def finish_move(target, *options, expected_code=0):
    arguments = ("move", "finish", target.directory, *options)
    return run_command(None, *arguments, expected_code=expected_code)
