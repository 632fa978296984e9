"""A release that raises the protocol or policy version joins no older server, and migrates."""

import re
import shutil
from pathlib import Path

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import wait_until_healthy
from support.raw_api import RawApi, connect_members

import layerfair
from layerfair.aggregation import POLICY_VERSION


def create_later_release(directory, constant_name):
    """Return the environment of a copy of the package in which the constant is 99."""
    shutil.copytree(Path(layerfair.__file__).parent, directory / "layerfair")
    pattern = re.compile(rf"^{constant_name} = \d+$", re.MULTILINE)
    (path,) = [path for path in directory.rglob("*.py") if pattern.search(path.read_text())]
    path.write_text(pattern.sub(f"{constant_name} = 99", path.read_text()))
    return {"PYTHONPATH": str(directory)}


@pytest.mark.parametrize("kind", ["protocol", "policy"])
def test_servers_are_upgraded_to_a_later_version_one_at_a_time(tmp_path, kind):
    environment = create_later_release(tmp_path / "release", f"{kind.upper()}_VERSION")

    def upgrade_server(server):
        server.stop()
        server.start(environment)

    with start_cluster(tmp_path / "cluster", server_count=3, round_seconds=0.05) as cluster:
        first, second, last = cluster.servers
        upgrade_server(first)
        wait_until(lambda: re.search(rf"the {kind} version is \d+", last.log_path.read_text()))
        connect_members(cluster, 2)[0].complete_round()
        assert RawApi(cluster.admin_kit, 2).wait_for_report(1)["policy_version"] == POLICY_VERSION
        wait_until(lambda: first.log_path.read_text().count("listening at") == 2)
        assert not first.is_ready()
        assert RawApi(cluster.admin_kit).request("PUT", "/v1/admin/versions/1/pin").status == 503

        upgrade_server(second)
        wait_until(lambda: not last.is_running())
        assert "but 99 for the deployment" in last.log_path.read_text()
        upgrade_server(last)
        wait_until_healthy(cluster)
        connect_members(cluster)[1].complete_round()
        report = RawApi(cluster.admin_kit).wait_for_report(2)
        assert report["policy_version"] == (99 if kind == "policy" else POLICY_VERSION)
