import json
import subprocess
import sys
import threading

import numpy as np
import pytest
from safetensors import safe_open
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, list_committed_updates, publish_next_version

from layerfair import Client, InvalidUpdateError
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import ConfigurationError, InvalidModelError

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("layerfair.torch")
nn = torch.nn

GENERATOR = torch.Generator().manual_seed(0)
FEATURES = torch.randn(256, 8, generator=GENERATOR)
LABELS = (FEATURES.sum(dim=1) > 0).long()


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.frozen = nn.Linear(8, 8).requires_grad_(False)
        self.norm = nn.BatchNorm1d(8)
        self.encoder, self.decoder = nn.Linear(8, 8), nn.Linear(8, 8)
        self.decoder.weight = self.encoder.weight
        self.head = nn.Linear(8, 2)
        self.register_buffer("scale", torch.tensor([1.5]))

    def forward(self, features):
        hidden = self.norm(self.frozen(features.to(self.scale.dtype) * self.scale))
        return self.head(hidden + self.decoder(self.encoder(hidden).tanh()))


def train(model):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    for _ in range(4):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(FEATURES).float(), LABELS).backward()
        optimizer.step()


def evaluate(model):
    return adapter.evaluate_classifier(model, [(FEATURES, LABELS)])


def create_cluster(directory, model, **settings):
    path = directory / "initial.safetensors"
    adapter.save_initial_model(model, path)
    rounds = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2, **settings)
    return LocalCluster.create(directory, path, 1, ["a", "b"], rounds=rounds, cpu_count=2)


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, Network(), max_staleness=1) as cluster:
        yield cluster


def test_the_initial_model_marks_tied_weights_and_buffers(tmp_path):
    adapter.save_initial_model(nn.DataParallel(Network()), tmp_path / "model")
    with safe_open(tmp_path / "model", "pt") as file:
        assert set(file.keys()) == set(Network().state_dict())
        metadata = {key: json.loads(value) for key, value in file.metadata().items()}
    assert metadata["layerfair.tied"] == [["encoder.weight", "decoder.weight"]]
    assert set(metadata["layerfair.buffers"]) == set(dict(Network().named_buffers()))


@pytest.mark.parametrize("output_count", [1, 2])
def test_evaluate_classifier_matches_a_direct_computation(output_count):
    model = nn.Linear(8, output_count)
    batches = [(FEATURES[:100], LABELS[:100]), (FEATURES[100:], LABELS[100:].float())]
    evaluation = adapter.evaluate_classifier(model, batches)
    logits = model(FEATURES).detach()
    margins = logits[:, 0] if output_count == 1 else logits[:, 1] - logits[:, 0]
    expected_loss = nn.functional.binary_cross_entropy_with_logits(margins, LABELS.float())
    assert evaluation.loss == pytest.approx(expected_loss.item(), rel=1e-5)
    assert evaluation.accuracy == ((margins > 0) == LABELS).sum().item() / 256
    assert evaluation.confusion_matrix[1][0] == ((margins <= 0) & (LABELS == 1)).sum()


@pytest.mark.parametrize(
    ("published_dtype", "local_dtype"),
    [
        (torch.float32, torch.float32),
        (torch.float32, torch.bfloat16),
        (torch.bfloat16, torch.bfloat16),
        (torch.float16, torch.float32),
        (torch.float64, torch.float64),
    ],
)
def test_batch_norm_tied_frozen_and_precision(tmp_path, published_dtype, local_dtype):
    with (
        create_cluster(tmp_path, Network().to(published_dtype)) as cluster,
        Client(cluster.member_kits["a"]) as client,
    ):
        initial = client.fetch_model().weights
        model = Network().to(local_dtype)
        initial_loss = evaluate(model).loss
        adapter.run_member(cluster.member_kits["a"], model, train, evaluate, round_count=4)
        final = client.fetch_model().weights
        assert len(list_committed_updates(client, 4)) == 4
        assert client.get_report(4)["members"]["a"]["accuracy"] == evaluate(model).accuracy
    assert evaluate(model).loss < initial_loss
    assert {n: a.dtype for n, a in final.items()} == {n: a.dtype for n, a in initial.items()}
    for name in ("frozen.weight", "frozen.bias", "scale"):
        assert final[name].tobytes() == initial[name].tobytes()
    assert final["encoder.weight"].tobytes() == final["decoder.weight"].tobytes()
    assert final["encoder.weight"].tobytes() != initial["encoder.weight"].tobytes()
    assert (final["norm.running_var"] > 0).all()
    assert final["norm.running_mean"].any()
    assert final["norm.num_batches_tracked"] == np.array(16)


def test_evaluation_changes_neither_statistics_nor_modes(cluster):
    def evaluate_without_setting_the_mode(model):
        model(FEATURES)
        return EVALUATION

    model = Network()
    model.head.eval()
    kit_directory = cluster.member_kits["a"]
    versions = adapter.iterate_rounds(kit_directory, model, evaluate_without_setting_the_mode)
    assert next(versions) == 0
    assert model.norm.num_batches_tracked == 0
    assert (model.norm.training, model.head.training) == (True, False)


def test_once_sends_one_update_per_version(tmp_path):
    with create_cluster(tmp_path, Network(), min_updates=2) as cluster:

        def run_once(member_id):
            kit_directory = cluster.member_kits[member_id]
            return list(adapter.iterate_rounds(kit_directory, Network(), evaluate, once=True))

        assert [run_once("a"), run_once("a"), run_once("b")] == [[0], [], [0]]
        with Client(cluster.member_kits["a"]) as client:
            client.fetch_model(after_version=0, timeout=60)
        assert adapter.load_latest_model(cluster.member_kits["a"], Network()) == 1
        assert run_once("a") == [1]


def test_once_exits_while_another_loop_uses_the_kit(cluster):
    versions = adapter.iterate_rounds(cluster.member_kits["a"], Network(), evaluate)
    assert next(versions) == 0
    assert not list(
        adapter.iterate_rounds(cluster.member_kits["a"], Network(), evaluate, once=True)
    )


MEMBER_PROGRAM = """
import os, signal, sys, torch, layerfair.torch
from layerfair import Evaluation

kit_directory, server_pid = sys.argv[1:]
model = torch.nn.Linear(4, 4)
for _ in layerfair.torch.iterate_rounds(kit_directory, model, lambda _: Evaluation(1, 1, 1)):
    model.weight.data += 0.01
    os.killpg(int(server_pid), signal.SIGSTOP)
"""


def test_a_killed_member_sends_its_update_without_training_again(tmp_path):
    model = nn.Linear(4, 4)
    with create_cluster(tmp_path, model, min_updates=2) as cluster:
        kit_directory, server = cluster.member_kits["a"], cluster.servers[0]
        command = [sys.executable, "-c", MEMBER_PROGRAM, kit_directory, str(server.pid)]
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: list(kit_directory.rglob("update.safetensors")), timeout=120)
            finally:
                process.kill()
        server.resume()
        initial_weight = model.weight.detach().clone()
        for member_id, expected_versions in (("a", []), ("b", [0])):
            directory = cluster.member_kits[member_id]
            versions = adapter.iterate_rounds(directory, model, lambda _: EVALUATION, once=True)
            assert list(versions) == expected_versions
        with Client(kit_directory) as client:
            published = client.fetch_model(after_version=0, timeout=60)
            client.submit_evaluation(published, EVALUATION)
            assert len(list_committed_updates(client, 1)) == 1
        assert (published.weights["weight"] > initial_weight.numpy()).all()


def test_the_loop_survives_an_outage(cluster):
    server, versions = cluster.servers[0], []
    restart_timer = threading.Timer(2, server.start)
    model = Network()
    for version in adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, round_count=3):
        versions.append(version)
        train(model)
        if version == 1:
            server.kill()
            restart_timer.start()
    restart_timer.join()
    assert versions == [0, 1, 2]
    with Client(cluster.member_kits["a"]) as client:
        assert len(list_committed_updates(client, 3)) == 3


def test_a_stale_update_is_reported_and_the_loop_continues(cluster, caplog):
    versions = []
    kit_directory = cluster.member_kits["a"]
    with Client(cluster.member_kits["b"]) as other_client:
        for version in adapter.iterate_rounds(kit_directory, Network(), evaluate, round_count=1):
            versions.append(version)
            for _ in range(3 if version == 0 else 0):
                publish_next_version(other_client)
    assert versions == [0, 3]
    assert "version 0 was refused" in caplog.text


def test_user_errors_name_the_tensor(cluster):
    kit_directory = cluster.member_kits["a"]
    model = Network()
    with pytest.raises(InvalidUpdateError, match=r"head\.bias"):
        adapter.run_member(kit_directory, model, lambda m: m.head.bias.data.div_(0), evaluate)
    model.head = nn.Linear(8, 3)
    with pytest.raises(InvalidModelError, match=r"head\.bias.*\(2,\).*\(3,\)"):
        adapter.run_member(kit_directory, model, train, evaluate)
    with pytest.raises(TypeError, match="rounds"):
        adapter.run_member(kit_directory, model, train, evaluate, rounds=1)
    with pytest.raises(ConfigurationError, match="is the administrator kit"):
        adapter.run_member(cluster.admin_kit, model, train, evaluate)


def test_a_compiled_module_joins_a_model_saved_without_duplicate_tied_names(tmp_path):
    weights = {name: tensor.numpy() for name, tensor in Network().state_dict().items()}
    del weights["decoder.weight"]
    with start_cluster(tmp_path, weights) as cluster:
        model = torch.compile(Network(), backend="eager")
        adapter.run_member(cluster.member_kits["member-001"], model, train, evaluate, round_count=1)
    assert not np.array_equal(model.decoder.weight.detach(), weights["encoder.weight"])
