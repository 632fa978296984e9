"""The current commands erase a member on servers that have not been upgraded."""

from contextlib import closing

from support.commands import run_command
from support.released import extract_release, open_released_cluster


def test_released_server_restarts_after_an_erasure(tmp_path):
    environment = extract_release("0.5.0", tmp_path / "release")
    cluster, _ = open_released_cluster("0.5.0", tmp_path, 1)
    with closing(cluster):
        (server := cluster.servers[0]).start(environment)
        cluster.wait_until_ready()
        run_command(cluster.admin_kit, "member", "erase", "regular", "--yes")
        server.stop()
        server.start(environment)
        cluster.wait_until_ready()
