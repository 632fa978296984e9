"""`layerfair model replace` publishes a model with other tensors to the same members."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest
from safetensors.numpy import load_file, save, save_file
from support.backups import restore_cluster
from support.cluster import create_small_weights, restart_server, start_cluster, wait_until
from support.commands import read_json, run_command
from support.injection import Injector, wait_until_healthy
from support.members import EVALUATION, perturb_weights
from support.raw_api import RawApi, assert_no_unexpected_errors

from layerfair import Client
from layerfair.client import StaleUpdateError, UpdateIdConflictError
from layerfair.client.best_versions import keep_version, load_best_version
from layerfair.client.member import LocalModel, iterate_versions
from layerfair.errors import ConfigurationError

SETTINGS = {"round_seconds": 0.05, "evaluation_timeout": 0.2, "step_encoding": "float32"}


def create_new_weights():
    generator = np.random.default_rng(1)
    shapes = {"embedding.weight": (3000, 16), "fc2.weight": (5, 32), "fc2.bias": (5,)}
    return create_small_weights() | {
        name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()
    }


class OldDefinition(LocalModel):
    def load_weights(self, model):
        for name, array in create_small_weights().items():
            array[...] = model.weights[name]


@pytest.fixture
def new_model_path(tmp_path):
    save_file(create_new_weights(), tmp_path / "new.safetensors")
    return tmp_path / "new.safetensors"


def check_round_moves_every_weight(client):
    """Train one round with a lone update of +0.125, and return its report."""
    base = client.fetch_model()
    trained = {name: array + 0.125 for name, array in base.weights.items()}
    receipt = client.submit_update(base, trained, EVALUATION)
    model = client.fetch_model(receipt.round_number - 1, timeout=60)
    client.submit_evaluation(model, EVALUATION)
    for name, array in model.weights.items():
        step = array - base.weights[name]
        assert 0.01 < step.min() <= step.max() < 1.01 * step.min(), name
    return wait_until(lambda: client.get_report(model.version))


def list_layers(report):
    return {layer["layer_names"][0]: layer["tensor_names"] for layer in report["layers"]}


def test_replacement_rejects_old_updates_and_keeps_the_history(tmp_path, new_model_path):
    options = {"layers": {"head": ["fc2.*"]}, "buffers": ["fc1.bias"], **SETTINGS}
    with (
        start_cluster(tmp_path / "cluster", **options) as cluster,
        Client(cluster.member_kits["member-001"], upload_dtype="float32") as client,
    ):
        kit, old_report = cluster.admin_kit, check_round_moves_every_weight(client)
        run_command(kit, "cluster", "pause")
        old = client.fetch_model()
        client.submit_update(old, perturb_weights(old), EVALUATION, "pending")
        assert "Version 2 is published" in run_command(kit, "model", "replace", new_model_path)
        np.testing.assert_equal(dict(client.fetch_model().weights), create_new_weights())

        receipt = client.submit_update(old, perturb_weights(old), EVALUATION, "pending")
        assert (receipt.state, receipt.round_number) == ("rejected", 2)
        assert "replaced the model in version 2; get the current model definition" in receipt.reason
        with pytest.raises(UpdateIdConflictError):
            client.submit_update(old, perturb_weights(old, seed=1), EVALUATION, "pending")
        with pytest.raises(StaleUpdateError, match="replaced the model in version 2"):
            client.submit_update(old, perturb_weights(old), EVALUATION)
        with pytest.raises(ValueError, match="broadcast") as raised:
            next(iterate_versions(cluster.member_kits["member-002"], OldDefinition()))
        assert "replaced the model in version 2" in raised.value.__notes__[0]

        run_command(kit, "cluster", "resume")
        assert list_layers(check_round_moves_every_weight(client)) == {
            "embedding": ["embedding.weight"],
            "fc1": ["fc1.weight"],
            "head": ["fc2.bias", "fc2.weight"],
        }
        assert "replaced the model" in run_command(kit, "report", 2)
        assert client.get_report(2)["policy_version"] == old_report["policy_version"]
        run_command(kit, "model", "rollback", 2)
        np.testing.assert_equal(dict(client.fetch_model(3).weights), create_new_weights())

        # The refusal names the way back, which works although nobody has evaluated version 4.
        assert "model export 1" in run_command(kit, "model", "rollback", 1, expected_code=1)
        run_command(kit, "model", "export", 1, cwd=tmp_path)
        run_command(kit, "model", "replace", tmp_path / "model-1.safetensors", "--layer=all=*")
        assert client.fetch_model(4).digest == old.digest
        assert list(list_layers(check_round_moves_every_weight(client))) == ["all"]
        assert client.get_report(1) == old_report
        assert "embedding" in list_layers(client.get_report(3))
        entries = [entry for entry in read_json(kit, "audit") if entry["action"] == "model.replace"]
        assert [entry["details"]["new_version"] for entry in entries] == [2, 5]
        assert_no_unexpected_errors(cluster)


def test_invalid_repeated_and_concurrent_requests(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.05, evaluation_timeout=600) as cluster:
        administrator, member = RawApi(cluster.admin_kit), RawApi(cluster.member_kits["member-001"])
        content = save(create_new_weights())

        def send_model(request_id, body, options="{}", api=administrator):
            path = f"/v1/admin/model?request_id={request_id}"
            return api.request("PUT", path, body, {"Layerfair-Model-Options": options})

        for body, options, expected_text in (
            (b"", "{}", "cannot use the model file"),
            (content[:-4], "{}", "describes"),
            (save({"w": np.array([np.nan], np.float32)}), "{}", "'w'"),
            (content, '{"frozen": ["absent"]}', "matches no tensor"),
            (b"", '{"layer": {}}', "Layerfair-Model-Options"),
        ):
            response = send_model("invalid", body, options)
            assert response.problem == (400, "invalid_request")
            assert expected_text in response.json["detail"]
        assert send_model("member", b"", api=member).status == 403

        # The replacement waits until version 1 is evaluated.
        initial = member.fetch_model()
        member.put_update("first", initial)
        first = member.fetch_model(0)
        assert [send_model("a", content).json["new_version"] for _ in range(2)] == [2, 2]
        assert send_model("a", first.content).problem == (409, "conflict")
        assert send_model("b", content).problem == (409, "conflict")
        rollback = administrator.request(
            "POST", "/v1/admin/rollback?request_id=c", b'{"version":0}'
        )
        assert rollback.problem == (409, "conflict")
        assert administrator.request("PUT", "/v1/admin/backups/d").problem == (503, "unavailable")
        wait_until(lambda: member.get_json("/v1/status")["open_round"] == 3)
        assert "replaces the model" in member.get_json("/v1/status")["waiting_reason"]
        assert member.put_update("late", first).problem == (409, "stale_update")
        with Client(member.kit.directory, upload_dtype="float32") as client:
            client.submit_evaluation(client.fetch_model(), EVALUATION)
            assert client.fetch_model(1, timeout=60).weights.keys() == create_new_weights().keys()
            assert client.get_receipt("first").state == "committed"


@pytest.mark.parametrize(
    "point", ["after_request_replacement", "before_store_identity", "after_store_identity"]
)
def test_replacement_is_applied_once_despite_a_crash(tmp_path, monkeypatch, new_model_path, point):
    injector = Injector(tmp_path, monkeypatch)
    with (
        start_cluster(tmp_path / "cluster", **SETTINGS) as cluster,
        Client(cluster.member_kits["member-001"], upload_dtype="float32") as client,
        ThreadPoolExecutor() as pool,
    ):
        injector.arm(point, "crash")
        command = pool.submit(run_command, cluster.admin_kit, "model", "replace", new_model_path)
        restart_server(injector.wait_for_fault(cluster, point, "crash"))
        assert "Version 1 is published" in command.result()
        np.testing.assert_equal(dict(client.fetch_model().weights), load_file(new_model_path))
        assert check_round_moves_every_weight(client)["version"] == 2


def test_backup_of_a_sealed_deployment_keeps_its_pending_replacement(tmp_path, new_model_path):
    with start_cluster(tmp_path / "cluster", **SETTINGS | {"evaluation_timeout": 600}) as cluster:
        administrator, member = RawApi(cluster.admin_kit), RawApi(cluster.member_kits["member-001"])
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "early")
        member.put_update("first", member.fetch_model())
        first = member.fetch_model(0)
        response = administrator.request(
            "PUT",
            "/v1/admin/model?request_id=a",
            new_model_path.read_bytes(),
            {"Layerfair-Model-Options": "{}"},
        )
        assert response.json["new_version"] == 2
        wait_until(lambda: member.get_json("/v1/status")["open_round"] == 3)
        restore_cluster(cluster, tmp_path / "early", tmp_path / "unused", "--seal-running").close()
        options = ("--sealed", cluster.directory, "--timeout=30")
        run_command(None, "backup", "create", tmp_path / "final", *options)
    with (
        restore_cluster(cluster, tmp_path / "final", tmp_path / "new", server_count=1) as restored,
        Client(restored.member_kits["member-001"], upload_dtype="float32") as client,
    ):
        model = client.fetch_model()
        assert model.digest == first.digest
        client.submit_evaluation(model, EVALUATION)
        replaced = client.fetch_model(model.version, timeout=60)
        np.testing.assert_equal(dict(replaced.weights), load_file(new_model_path))
        assert check_round_moves_every_weight(client)["version"] == model.version + 2
        assert client.get_receipt("first").state == "committed"


def test_wiped_server_and_restored_backup_use_the_new_schema(tmp_path):
    # With these names, the schema is too large for a metadata value.
    weights = {f"block.{index:0500d}": np.full(8, index / 400, np.float32) for index in range(400)}
    save_file(weights, tmp_path / "new.safetensors")
    with (
        start_cluster(tmp_path / "cluster", server_count=3, **SETTINGS) as cluster,
        Client(cluster.member_kits["member-001"], upload_dtype="float32") as client,
    ):
        old_report = check_round_moves_every_weight(client)
        cluster.servers[0].wipe()
        run_command(cluster.admin_kit, "model", "replace", tmp_path / "new.safetensors")
        run_command(None, "server", cluster.servers[0].config.directory, "--check")
        cluster.servers[0].start()
        wait_until_healthy(cluster)
        cluster.servers[1].kill()
        assert list(list_layers(check_round_moves_every_weight(client))) == ["block"]
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        assert_no_unexpected_errors(cluster)
    with (
        restore_cluster(cluster, tmp_path / "backup", tmp_path / "new", server_count=1) as restored,
        Client(restored.member_kits["member-001"], upload_dtype="float32") as client,
    ):
        assert list(list_layers(check_round_moves_every_weight(client))) == ["block"]
        assert client.get_report(1) == old_report


def test_best_version_of_the_old_model_is_kept_and_no_longer_competes(tmp_path, new_model_path):
    with (
        start_cluster(tmp_path / "cluster", retained_versions=1, **SETTINGS) as cluster,
        Client(cluster.member_kits["member-001"], upload_dtype="float32") as client,
    ):

        def publish_version(accuracy):
            base = client.fetch_model()
            client.submit_update(base, perturb_weights(base), EVALUATION)
            model = client.fetch_model(base.version, timeout=60)
            client.submit_evaluation(model, replace(EVALUATION, accuracy=accuracy))
            wait_until(lambda: client.get_report(model.version))

        def read_best_flags():
            versions = read_json(cluster.admin_kit, "model", "list")
            return {entry["version"]: entry["is_best"] for entry in versions}

        publish_version(0.99)
        run_command(cluster.admin_kit, "model", "replace", new_model_path)
        for accuracy in (0.85, 0.9):
            publish_version(accuracy)
        wait_until(lambda: 2 not in read_best_flags())
        assert read_best_flags().items() >= {(1, False), (4, True)}


DELAY_WORKER_RESTART = """
import asyncio
from layerfair.server import identity_checks

async def read_schema_after_delay(*arguments, read_schema=identity_checks.read_schema):
    await asyncio.sleep(3)
    return await read_schema(*arguments)

identity_checks.read_schema = read_schema_after_delay
"""


def test_new_model_is_served_when_the_command_returns(tmp_path, new_model_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(DELAY_WORKER_RESTART)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with start_cluster(tmp_path / "cluster") as cluster:
        run_command(cluster.admin_kit, "model", "replace", new_model_path)
        assert RawApi(cluster.admin_kit).fetch_model().version == 1


def test_second_replacement_revives_no_best_version_of_an_absent_member(tmp_path, new_model_path):
    with (
        start_cluster(tmp_path / "cluster", round_seconds=0.05, evaluation_timeout=600) as cluster,
        Client(kit := cluster.member_kits["member-002"], state_directory=tmp_path) as absent,
    ):
        keep_version(absent.transport.state_directory, 0, 0.5, create_small_weights(), 10)
        run_command(cluster.admin_kit, "model", "replace", new_model_path)
        # The second replacement stays pending, because no member evaluates version 1.
        request = ("PUT", "/v1/admin/model?request_id=second", new_model_path.read_bytes())
        assert RawApi(cluster.admin_kit).request(*request).json["new_version"] == 2
        with pytest.raises(ConfigurationError, match="no evaluated version"):
            load_best_version(kit, tmp_path)
