import hashlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest
from safetensors.numpy import save
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, perturb_weights, publish_next_version
from support.proxies import TcpProxy, copy_kit

from layerfair import Client, Evaluation, InvalidUpdateError
from layerfair.client import (
    AuthenticationError,
    StaleUpdateError,
    Transport,
    UpdateIdConflictError,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0.2, "max_staleness": 1}
    with start_cluster(directory, **settings) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.member_kits["member-001"]) as client:
        yield client


def finish_round(client, receipt):
    model = client.fetch_model(after_version=receipt.round_number - 1, timeout=60)
    client.submit_evaluation(model, EVALUATION)
    wait_until(lambda: client.get_report(receipt.round_number))
    return model


def test_a_round_from_download_to_report(client):
    model = client.fetch_model()
    assert hashlib.sha256(save(model.weights)).hexdigest() == model.digest
    assert client.get_report(model.version + 1) is None
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION)
    assert (receipt.state, receipt.round_number) == ("pending", model.version + 1)

    next_model = finish_round(client, receipt)
    report = client.get_report()
    assert (report["version"], report["digest"]) == (next_model.version, next_model.digest)
    assert report["members"]["member-001"]["accuracy"] == EVALUATION.accuracy
    assert client.get_receipt(receipt.update_id).state == "committed"
    assert client.get_status()["published_version"] == next_model.version


def test_training_in_place_sends_the_change(client):
    model = client.fetch_model()
    model.weights["fc1.weight"] -= 0.01
    receipt = client.submit_update(model, model.weights, EVALUATION)
    # Repeating an ID succeeds only with the same values.
    expected = dict(model.published_weights)
    with pytest.raises(UpdateIdConflictError):
        client.submit_update(model, expected, EVALUATION, receipt.update_id)
    expected["fc1.weight"] = expected["fc1.weight"] - 0.01
    client.submit_update(model, expected, EVALUATION, receipt.update_id)
    finish_round(client, receipt)
    with pytest.raises(ValueError, match="read-only"):
        model.published_weights["fc1.weight"] -= 1


@pytest.mark.parametrize("update_id", ["a/b c?d#e%2F", "../x", "crédit-合", "x" * 128])
def test_an_update_id_is_idempotent_and_scoped_to_its_member(cluster, client, update_id):
    model = client.fetch_model()
    assert client.get_receipt(update_id) is None
    receipt = client.submit_update(model, perturb_weights(model), EVALUATION, update_id)
    assert receipt.update_id == update_id
    finish_round(client, receipt)
    repeated = client.submit_update(model, perturb_weights(model), EVALUATION, update_id)
    assert repeated == replace(receipt, state="committed")
    with pytest.raises(UpdateIdConflictError):
        client.submit_update(model, perturb_weights(model, seed=1), EVALUATION, update_id)
    with Client(cluster.member_kits["member-002"]) as other_client:
        assert other_client.get_receipt(update_id) is None


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"fc2.bias": np.array([0, 0, 0, np.inf])}, r"'fc2.bias'.*inf"),
        ({"fc2.bias": np.zeros(1)}, r"'fc2.bias'.*\(4,\).*\(1,\)"),
        ({"fc2.bias": np.array(list("abcd"))}, r"'fc2.bias'.*dtype"),
        ({"extra": np.zeros(1)}, "unexpected.*'extra'"),
        ({"evaluation": Evaluation("low", 0.5, 10)}, "loss.*low"),
        ({"evaluation": Evaluation(1, 88, 10)}, "accuracy.*88"),
        ({"update_id": ".."}, "update_id"),
        ({"update_id": "a\n"}, "update_id"),
    ],
)
def test_invalid_input_is_named_and_not_admitted(client, changes, message):
    model = client.fetch_model()
    weights = perturb_weights(model) | changes
    evaluation, update_id = weights.pop("evaluation", EVALUATION), weights.pop("update_id", "bad")
    with pytest.raises(InvalidUpdateError, match=message):
        client.submit_update(model, weights, evaluation, update_id)
    assert client.get_receipt(update_id) is None


def test_refusals_by_the_server_are_invalid_update_errors(client):
    old_model = client.fetch_model()
    with pytest.raises(InvalidUpdateError, match="digest"):
        client.submit_evaluation(replace(old_model, digest="0" * 64), EVALUATION)
    for _ in range(2):
        publish_next_version(client)
    with pytest.raises(StaleUpdateError) as raised:
        client.submit_update(old_model, perturb_weights(old_model), EVALUATION)
    assert isinstance(raised.value, InvalidUpdateError)


def test_the_largest_confusion_matrix_fits_in_an_update(client):
    model = client.fetch_model()
    evaluation = Evaluation(1, 0.01, 10**11, np.full((100, 100), 10**7))
    receipt = client.submit_update(model, perturb_weights(model), evaluation)
    assert finish_round(client, receipt).version == model.version + 1


@pytest.mark.parametrize("timeout", [0, 0.5])
def test_waiting_for_a_version_times_out(client, timeout):
    version = client.fetch_model().version
    started_at = time.monotonic()
    with pytest.raises(TimeoutError):
        client.fetch_model(after_version=version, timeout=timeout)
    assert time.monotonic() - started_at >= timeout
    assert client.fetch_model(after_version=version - 1, timeout=0).version == version


def test_threads_share_a_client(client):
    version = client.fetch_model().version
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(client.fetch_model, version, 60) for _ in range(4)]
        expected_digest = publish_next_version(client).digest
        assert {future.result().digest for future in futures} == {expected_digest}


def test_consecutive_requests_use_one_connection(cluster, tmp_path):
    with TcpProxy(cluster.servers[0].url) as proxy:
        with Client(copy_kit(cluster.member_kits["member-001"], tmp_path, [proxy.url])) as client:
            for _ in range(5):
                client.fetch_model()
                client.get_receipt("unknown")
        # The second connection serves readiness probes if the machine is overloaded.
        assert proxy.connection_count <= 2


def test_a_replaced_credential_is_read_without_a_restart(cluster, tmp_path):
    kit = load_kit(cluster.member_kits["member-001"])
    credential_path = copy_kit(kit.directory, tmp_path, kit.server_urls) / "credential"
    credential_path.write_text("expired")
    with Client(tmp_path) as client:
        with pytest.raises(AuthenticationError):
            client.fetch_model()
        credential_path.write_text(kit.credential)
        assert client.get_status()["member_id"] == "member-001"


def test_the_transport_accepts_the_administrator_kit(cluster):
    with Transport(cluster.admin_kit) as transport:
        assert "free_disk_bytes" in transport.get_status()["servers"][0]


def test_a_kit_of_another_deployment_fails_without_retrying(cluster, tmp_path):
    other_cluster = start_cluster(tmp_path / "other")
    other_cluster.close()
    kit_directory = shutil.copytree(cluster.member_kits["member-001"], tmp_path / "kit")
    shutil.copy(other_cluster.member_kits["member-001"] / "ca.pem", kit_directory)
    with Client(kit_directory) as client, pytest.raises(ConfigurationError, match="CA certificate"):
        client.fetch_model()
