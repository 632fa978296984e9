"""A model replacement during a pass, or a failing disk probe after one. Steps match a replay."""

import json
from contextlib import ExitStack

import numpy as np
import pytest
from safetensors.numpy import save_file
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.injection import Injector, wait_until_healthy
from support.members import EVALUATION
from support.raw_api import RawApi

from layerfair import Client, FairAggregator, MemberUpdate
from layerfair.storage.scratch import Scratch

MEMBER_COUNT = 4
# Every round has passes while it is open, and counts as large.
CONSTANTS = {
    "coordinator.precomputation._MIN_PRODUCTS": 0,
    "compute.round_servers._MIN_RETAINED_BYTES": 0,
    "compute.round_servers._TAKEOVER_BYTES_PER_SECOND": 1,
}
SETTINGS = {"round_seconds": 0.05, "evaluation_timeout": 0, "step_encoding": "float32"}


def create_weights(size):
    return {name: np.zeros(size, np.float32) for name in ("a.weight", "b.weight", "c.weight")}


@pytest.fixture
def injector(tmp_path, monkeypatch):
    return Injector(tmp_path, monkeypatch, constants=CONSTANTS)


@pytest.fixture
def cluster(tmp_path, injector):
    weights, directory = create_weights(30_000), tmp_path / "cluster"
    with start_cluster(
        directory, weights, 3, MEMBER_COUNT, min_updates=MEMBER_COUNT, **SETTINGS
    ) as cluster:
        wait_until_healthy(cluster)
        yield cluster


@pytest.fixture
def clients(cluster):
    with ExitStack() as stack:
        kits = cluster.member_kits.values()
        yield [stack.enter_context(Client(kit, upload_dtype="float32")) for kit in kits]


def submit_updates(clients):
    updates = []
    for client in clients:
        model, generator = (
            client.fetch_model(),
            np.random.default_rng(client.member_id.encode()[-1]),
        )
        delta = {
            k: generator.standard_normal(v.shape, np.float32) for k, v in model.weights.items()
        }
        client.submit_delta(model, delta, EVALUATION, timeout=120)
        updates.append(MemberUpdate(client.member_id, delta, EVALUATION.loss, 1))
    return updates


def assert_replay_matches(client, base_version, base_weights, updates):
    model = client.fetch_model(after_version=base_version, timeout=120)
    for name, expected in FairAggregator(base_weights).aggregate(updates).weights.items():
        np.testing.assert_allclose(model.weights[name], expected, atol=1e-4)


def test_model_is_replaced_during_a_pass(tmp_path, injector, cluster, clients):
    save_file(new_weights := create_weights(20_001), path := tmp_path / "new.safetensors")
    injector.delay_working_servers("after_compute_reduce", 8)
    submit_updates(clients[:-1])
    wait_until((injector.directory / "delayed").exists)
    (injector.directory / "after_compute_reduce.slow").write_text("0")
    assert "Version 1 is published" in run_command(cluster.admin_kit, "model", "replace", path)
    assert_replay_matches(clients[0], 1, new_weights, submit_updates(clients))


def test_large_round_keeps_a_server_whose_disk_probe_fails(cluster, clients):
    administrator, updates = RawApi(cluster.admin_kit), submit_updates(clients[:-1])
    body = json.dumps({"min_updates": len(updates)}).encode()

    def read_logs():
        return "".join(server.log_path.read_text() for server in cluster.servers)

    def read_status():
        return administrator.request("GET", "/v1/status").json

    wait_until(lambda: "precomputed the Gram entries" in read_logs())
    coordinator_name = read_status()["coordinator"]
    server = next(s for s in cluster.servers if s.config.address.name != coordinator_name)
    (probe_path := Scratch(server.data_directory).root / "disk-probe.new").symlink_to(".")
    probe_path.replace(probe_path.with_suffix(""))
    wait_until(lambda: str(read_status()["servers"]).count("disk_failing"))
    wait_until(lambda: administrator.request("PATCH", "/v1/admin/settings", body).status < 300)
    assert_replay_matches(clients[0], 0, create_weights(30_000), updates)
    wait_until(lambda: "published version 1" in read_logs())
    assert "published version 1 from 3 updates on 3 servers" in read_logs()
