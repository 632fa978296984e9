import json
import subprocess
import sys
import threading

import numpy as np
import pytest
from safetensors import safe_open
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, list_committed_updates, publish_next_version
from support.torch_models import FEATURES, LABELS, Network, create_cluster, evaluate, train

from layerfair import Client, Evaluation, InvalidUpdateError
from layerfair.errors import ConfigurationError, InvalidModelError

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("layerfair.torch")
nn = torch.nn


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, Network(), max_staleness=1) as cluster:
        yield cluster


def test_the_initial_model_marks_tied_frozen_and_buffer_tensors(tmp_path):
    adapter.save_initial_model(nn.DataParallel(Network()), tmp_path / "model")
    with safe_open(tmp_path / "model", "pt") as file:
        assert set(file.keys()) == set(Network().state_dict())
        texts = file.metadata()
        assert texts.pop("format") == "pt"
        assert texts.pop("layerfair.program")
    metadata = {key: json.loads(text) for key, text in texts.items()}
    assert metadata["layerfair.tied"] == [["encoder.weight", "decoder.weight"]]
    assert set(metadata["layerfair.buffers"]) == set(dict(Network().named_buffers()))
    assert metadata["layerfair.frozen"] == ["frozen.bias", "frozen.weight"]
    adapter.save_initial_model(Network(), tmp_path / "model", frozen=[])
    with safe_open(tmp_path / "model", "pt") as file:
        assert file.metadata()["layerfair.frozen"] == "[]"


@pytest.mark.parametrize(
    "tensor",
    [torch.ones(2).cfloat(), torch.ones(2).to(torch.float8_e4m3fn), torch.eye(2).to_sparse()],
)
def test_an_unsupported_tensor_is_named(tmp_path, tensor):
    model = Network()
    model.head.register_buffer("table", tensor)
    with pytest.raises(InvalidModelError, match=r"'head\.table' has unsupported \w+ torch"):
        adapter.save_initial_model(model, tmp_path / "model")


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


RESTARTED_PROGRAM = """
import sys, torch, layerfair.torch
from layerfair import Evaluation

sys.modules["opacus"] = None  # As if it were not installed.
model, evaluate = torch.nn.Linear(4, 4), lambda _: Evaluation(1, 1, 1)
assert not list(layerfair.torch.iterate_rounds(sys.argv[1], model, evaluate, once=True))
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
        subprocess.run([sys.executable, "-c", RESTARTED_PROGRAM, kit_directory], check=True)
        other_kit = cluster.member_kits["b"]
        versions = adapter.iterate_rounds(other_kit, model, lambda _: EVALUATION, once=True)
        assert list(versions) == [0]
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
    versions, tied_names = [], ("encoder.weight", "decoder.weight")
    kit_directory = cluster.member_kits["a"]
    with Client(cluster.member_kits["b"]) as other_client:
        for version in adapter.iterate_rounds(kit_directory, Network(), evaluate, round_count=2):
            versions.append(version)
            for _ in range(3 if version == 0 else 0):
                publish_next_version(other_client, tied_names)
    assert versions == [0, 3]
    assert "version 0 was refused" in caplog.text


def test_user_errors_name_the_tensor(cluster):
    kit_directory = cluster.member_kits["a"]
    model = Network()
    with pytest.raises(InvalidUpdateError, match=r"head\.bias"):
        adapter.run_member(kit_directory, model, lambda m: m.head.bias.data.div_(0), evaluate)
    with pytest.raises(InvalidUpdateError, match=r"'frozen\.\w+' is declared frozen"):
        adapter.run_member(kit_directory, model.requires_grad_(), train, evaluate, once=True)
    normalize_weight = nn.utils.parametrizations.weight_norm
    with pytest.raises(InvalidUpdateError, match=r"removed tensor 'head\.weight'"):
        adapter.run_member(kit_directory, model, lambda m: normalize_weight(m.head), evaluate)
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


@pytest.mark.parametrize("published_prefix", ["head.", "head._orig_mod."])
def test_members_may_compile_different_submodules(tmp_path, published_prefix):
    state = Network().state_dict()
    weights = {name.replace("head.", published_prefix): t.numpy() for name, t in state.items()}
    del weights["decoder.weight"]  # As safetensors.torch.save_model omits a tied name.
    model = Network()
    model.encoder = torch.compile(model.encoder, backend="eager")
    with start_cluster(tmp_path, weights, round_seconds=0.2) as cluster:
        adapter.run_member(cluster.member_kits["member-001"], model, train, evaluate, round_count=1)
    assert not torch.equal(model.encoder.bias, state["encoder.bias"])


def test_a_buffer_with_infinities_stays_bit_identical(tmp_path):
    model, mask = Network(), torch.tensor([0.5, -0.0, -torch.inf, torch.inf])
    model.register_buffer("mask", mask.clone())
    with create_cluster(tmp_path, model) as cluster, Client(cluster.member_kits["a"]) as client:
        adapter.run_member(cluster.member_kits["a"], model, train, evaluate, round_count=2)
        assert client.fetch_model().weights["mask"].tobytes() == mask.numpy().tobytes()


def test_the_loop_trains_without_an_accuracy_or_rows_and_skips_a_failed_version(cluster):
    evaluations = iter(
        [
            Evaluation(float("nan"), None, 10),
            Evaluation(-0.05, None, 10),
            adapter.evaluate_classifier(Network(), []),
            Evaluation(-0.06, None, 10),
        ]
    )
    model, versions = Network(), []
    for version in adapter.iterate_rounds(
        cluster.member_kits["a"], model, lambda _: next(evaluations), round_count=3
    ):
        versions.append(version)
        train(model)
    assert versions == [1, 2]
    assert evaluate(model).loss < evaluate(Network()).loss


@pytest.mark.parametrize(
    ("optimizer_class", "trained_name"),
    [(torch.optim.Adam, ""), (torch.optim.Adagrad, ""), (torch.optim.Adam, "head")],
)
def test_diverged_training_corrupts_neither_the_optimizer_nor_local_tensors(
    cluster, caplog, optimizer_class, trained_name
):
    model = Network()
    optimizer = optimizer_class(model.get_submodule(trained_name).parameters(), lr=0.02)
    for version in adapter.iterate_rounds(
        cluster.member_kits["a"], model, evaluate, local_tensors=["head.*"], round_count=4
    ):
        optimizer.zero_grad()
        scale = torch.nan if version == 1 else 1
        (scale * nn.functional.cross_entropy(model(FEATURES), LABELS)).backward()
        optimizer.step()
    assert "version 1: training diverged" in caplog.text
    assert caplog.text.count("sending no change") == 1
    assert evaluate(model).loss < evaluate(Network()).loss
