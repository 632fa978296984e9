"""A new coordinator continues the timers of its predecessor, whatever its wall clock says."""

import time

import pytest
from faults.namespaces import find_libfaketime
from support.cluster import start_cluster
from support.injection import wait_until_healthy
from support.members import EVALUATION, perturb_weights

from layerfair import Client
from layerfair.coordinator.event_ages import EventAges
from layerfair.rpc.reports import ServerHealth


def test_round_stays_open_when_the_clock_of_the_next_coordinator_is_ahead(tmp_path):
    if not (library_path := find_libfaketime()):
        pytest.skip("needs libfaketime")
    environment = {
        "LD_PRELOAD": str(library_path),
        "FAKETIME": "+3600",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    with (
        start_cluster(tmp_path, server_count=3, round_seconds=1800) as cluster,
        Client(cluster.member_kits["member-001"]) as client,
    ):
        model = client.fetch_model()
        client.submit_update(model, perturb_weights(model), EVALUATION)
        wait_until_healthy(cluster)
        for server in cluster.servers:
            server.stop()
            server.start(environment)
            wait_until_healthy(cluster)
        with pytest.raises(TimeoutError):
            client.fetch_model(model.version, timeout=5)
        assert client.get_status()["open_round"] == 1


@pytest.mark.parametrize("clock_offset", [-3600, 3600])
def test_reported_age_replaces_the_wall_time_of_the_same_event(clock_offset):
    ages = EventAges()
    ages.adopt_reports([ServerHealth(round_age=(7, 300.0)), ServerHealth(round_age=(6, 900.0))])
    assert 300 <= ages.open_round.measure_age(7, time.time() + clock_offset) < 600
    assert ages.open_round.measure_age(8, time.time()) < 300
