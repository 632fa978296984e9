"""Servers can be upgraded while an interrupted move has sealed them."""

import json
from contextlib import closing

import pytest
from support.commands import run_command
from support.raw_api import RawApi
from support.released import extract_release, open_released_cluster
from support.released_checks import check_training_continues


@pytest.mark.parametrize("server_count", [1, 3])
def test_move_that_was_sealed_before_an_upgrade_can_be_abandoned(tmp_path, server_count):
    cluster, expected = open_released_cluster("0.3.0", tmp_path, server_count)
    environment, admin = extract_release("0.3.0", tmp_path / "old"), RawApi(cluster.admin_kit)
    with closing(cluster):
        for server in cluster.servers:
            server.start(environment)
        cluster.wait_until_ready()
        for state in ("copying", "sealed"):
            body = json.dumps({"state": state, "server_urls": admin.kit.server_urls}).encode()
            assert admin.request("PUT", "/v1/admin/moves/m", body).json["state"] == state
        for server in cluster.servers:
            server.stop()
        cluster.start()
        status = admin.get_json("/v1/status")
        assert (status["move"]["state"], status["is_accepting_updates"]) == ("sealed", False)
        run_command(cluster.admin_kit, "move", "abandon")
        check_training_continues(cluster, expected)
