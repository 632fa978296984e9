"""While several models are active, no change makes them exceed the servers' capacity."""

import shutil
import time

import tomlkit
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.models import add_model, create_weights
from support.raw_api import RawApi

from layerfair.admin.invitations import invite_members
from layerfair.admin.session import open_session
from layerfair.client.joining import join_deployment
from layerfair.tensors.model_file import write_model

HUGE_COUNT = 10**12


def test_growth_is_refused_unless_all_models_fit(tmp_path):
    def assert_refused(*arguments):
        error = run_command(cluster.admin_kit, *arguments, expected_code=1)
        assert "does not fit" in error
        assert "MB of disk space on each server" in error

    with start_cluster(tmp_path) as cluster:
        kit, server = cluster.admin_kit, cluster.servers[0]
        add_model(cluster, "loans", "--member", "member-001", "--member", "member-002")
        assert_refused("cluster", "set", f"retained_versions={HUGE_COUNT}", "--model", "loans")
        server.stop()
        document = tomlkit.parse((path := server.config.directory / "layerfair.toml").read_text())
        document["rounds"]["retained_versions"] = HUGE_COUNT
        path.write_text(tomlkit.dumps(document))
        cluster.start()

        def get_retained_count():
            return RawApi(kit).get_json("/v1/admin/settings")["settings"]["retained_versions"]

        wait_until(lambda: get_retained_count() == HUGE_COUNT)
        assert_refused("member", "add", "added")
        with open_session(kit, 60) as session:
            path = invite_members(session, ["invited"], tmp_path / "invitations")["invited"]
        join_deployment(path, tmp_path / "joined")
        assert_refused("member", "approve", "--all")
        assert_refused("models", "members", "loans", "--all")
        write_model(create_weights(row_count=800), path := tmp_path / "larger.safetensors")
        assert_refused("model", "replace", path, "--model", "loans")

        run_command(kit, "models", "members", "loans", "--member", "member-001")
        for name in ("default", "loans"):
            run_command(kit, "cluster", "set", "retained_versions=50", "--model", name)
        run_command(kit, "member", "add", "added")


def test_spare_files_count_as_free_space(tmp_path):
    """A file's name states its size, so this one takes no space."""

    def is_counted():
        (server,) = RawApi(cluster.admin_kit).get_json("/v1/status")["servers"]
        return server["free_disk_bytes"] > 1.15 * shutil.disk_usage(tmp_path).free

    with start_cluster(tmp_path) as cluster:
        (directory := cluster.servers[0].data_directory / "spare-shards").mkdir(exist_ok=True)
        (directory / f"{shutil.disk_usage(tmp_path).free // 3}.{int(time.time())}.spare").touch()
        wait_until(is_counted)
