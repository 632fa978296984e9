"""No update bypasses `add_noise`, and all runs together stay within a private `round_count`."""

import copy
import os
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from support.gradients import capture_uploads, compute_loss, create_model
from support.known_issues import check_promise, mark_known_issue
from support.torch_models import (
    FEATURES,
    LABELS,
    Network,
    adapter,
    create_cluster,
    evaluate,
    torch,
    train,
)

import layerfair
from layerfair import Client, InvalidUpdateError
from layerfair.client import Model
from layerfair.client.noise import compute_noisy_changes, list_withheld_buffers
from layerfair.client.outbox import load_update
from layerfair.torch.norm_modes import NormModeTracker
from layerfair.torch.opacus_detection import OpacusDetector

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::RuntimeWarning")
NOISE = 0.125
PRIVACY_PAGE = Path(__file__).parents[2] / "docs/privacy.md"
SNIPPETS = re.findall(r"```python\n(.*?)```", PRIVACY_PAGE.read_text(), re.DOTALL)


def replace_with_noise(update):
    return {name: np.full(array.shape, NOISE) for name, array in update.items()}


def has_only_noise(upload):
    return all((array == NOISE).all() for array in upload.values())


def create_loader():
    return torch.utils.data.DataLoader(torch.utils.data.TensorDataset(FEATURES, LABELS), 128)


def train_epoch(model, optimizer, loader):
    for batch in loader:
        optimizer.zero_grad()
        compute_loss(model, batch).backward()
        optimizer.step()


def catch_exception_in_body(rounds, model):
    for _ in rounds:
        try:
            train(model)
            raise MemoryError
        except MemoryError:
            continue


def resume_kept_wrapper(rounds, model):
    wrapper = enumerate(rounds)
    for _ in wrapper:
        train(model)
        break
    for _ in wrapper:
        train(model)


def diverge_in_second_round(rounds, model):
    for version in rounds:
        model[0].bias.data += torch.nan if version else 1


@pytest.mark.parametrize("direction", ["gradient", "weights"])
@pytest.mark.parametrize(
    "run_loop", [catch_exception_in_body, resume_kept_wrapper, diverge_in_second_round]
)
def test_every_update_has_the_noise(tmp_path, monkeypatch, run_loop, direction):
    model, uploads = create_model(), capture_uploads(monkeypatch)
    options = {"add_noise": replace_with_noise, "round_count": 2, "update_direction": direction}
    with create_cluster(tmp_path, model) as cluster:
        run_loop(
            adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, **options), model
        )
    assert [(has_only_noise(u), u.direction) for u in uploads] == [(True, direction)] * 2


def test_add_noise_receives_the_weight_change_of_each_sent_tensor_once(tmp_path, monkeypatch):
    model, uploads, received = Network(), capture_uploads(monkeypatch), {}

    def add_noise(update):
        received.update(update)
        return replace_with_noise(update)

    options = {"add_noise": add_noise, "once": True, "local_tensors": ["head.*"]}
    with create_cluster(tmp_path, model) as cluster:
        adapter.run_member(cluster.member_kits["a"], model, train, evaluate, **options)
    base, trained = Network().state_dict(), model.state_dict()
    omitted_names = {"frozen.weight", "frozen.bias", "head.weight", "head.bias", "encoder.weight"}
    omitted_names |= (buffer_names := {"scale", "norm.num_batches_tracked"})
    assert received.keys() == base.keys() - omitted_names
    for name, array in received.items():
        np.testing.assert_array_equal(array, trained[name] - base[name])
    assert not any(
        uploads[0].pop(name).any() for name in ("head.weight", "head.bias", *buffer_names)
    )
    assert uploads[0].keys() == {*received, "encoder.weight"}
    assert has_only_noise(uploads[0])


def test_a_failed_noise_function_saves_and_spends_nothing(tmp_path, monkeypatch):
    def run_member(add_noise):
        adapter.run_member(kit, create_model(), train, evaluate, add_noise=add_noise, round_count=1)

    uploads = capture_uploads(monkeypatch)
    with create_cluster(tmp_path, create_model()) as cluster:
        kit = cluster.member_kits["a"]
        for add_noise, error_type, message in [
            (0.1, TypeError, "add_noise must be a function"),
            (lambda update: 1 / 0, ZeroDivisionError, "division"),
            (lambda update: None, InvalidUpdateError, "add_noise.*NoneType"),
            (lambda update: update.popitem() and update, InvalidUpdateError, "add_noise.*missing"),
            (lambda u: {n: a * np.nan for n, a in u.items()}, InvalidUpdateError, "add_noise.*nan"),
        ]:
            with pytest.raises(error_type, match=message):
                run_member(add_noise)
        run_member(replace_with_noise)
    assert list(map(has_only_noise, uploads)) == [True]


def test_flax_statistics_get_noise_but_a_feature_scaling_does_not():
    names = [f"{m}/{n}" for m in ("batch_stats/BatchNorm_0", "scaler") for n in ("mean", "var")]
    base = Model(0, "", dict.fromkeys(names, np.ones(2, np.float32)))
    assert list_withheld_buffers(base, ()) == {"scaler/mean", "scaler/var"}


def test_known_seeds_do_not_determine_the_noise(monkeypatch):
    def add_noise(update):
        return {"w": np.array([random.random(), np.random.rand(), torch.rand(()).item()])}

    def draw_noise():
        monkeypatch.setattr("layerfair.client.random_state._block_numbers", iter([0]))
        for set_seed in (random.seed, np.random.seed, torch.manual_seed):
            set_seed(42)
        return compute_noisy_changes(add_noise, Model(0, "", weights), weights, ())["w"]

    weights = {"w": np.zeros(3, np.float32)}
    assert (draw_noise() != draw_noise()).all()


def test_restarts_share_the_budget(tmp_path, monkeypatch, caplog):
    def run_member(**options):
        options |= {"add_noise": replace_with_noise, "round_count": 3}
        adapter.run_member(kit_directory, model := create_model(), train, evaluate, **options)
        return model

    def interrupt_upload(*arguments):
        raise KeyboardInterrupt

    with create_cluster(tmp_path, create_model()) as cluster:
        kit_directory = cluster.member_kits["a"]
        with monkeypatch.context() as patch:
            patch.setattr(Client, "submit_file", interrupt_upload)
            with pytest.raises(KeyboardInterrupt):
                run_member()
        uploads = capture_uploads(monkeypatch)
        last_model = run_member()
        run_member(once=True)
        assert torch.equal(run_member()[0].bias, last_model[0].bias)
        assert len(uploads) == 3
        assert "round_count=3 is spent, of which this run sent 0" in caplog.text
        adapter.run_member(kit_directory, last_model, train, evaluate, round_count=1)
    assert list(map(has_only_noise, uploads)) == [True, True, True, False]


def make_private(model):
    return (
        pytest.importorskip("opacus")
        .PrivacyEngine()
        .make_private(
            module=model.train(),
            optimizer=torch.optim.SGD(model.parameters(), lr=0.1),
            data_loader=create_loader(),
            noise_multiplier=1,
            max_grad_norm=1,
        )
    )


def train_privately(model):
    wrapped, optimizer, loader = make_private(model)
    train_epoch(wrapped, optimizer, loader)
    wrapped.to_standard_module()


def train_copy_privately(model):
    train_privately(copied := copy.deepcopy(model))
    model.load_state_dict(copied.state_dict())


def train_privately_in_thread(model):
    with ThreadPoolExecutor(1) as executor:
        executor.submit(train_copy_privately, model).result()


class ModuleClient:
    def __init__(self, model, train):
        self.model, self.train = model, train

    def fit(self, arrays, config):
        tensors = map(torch.tensor, arrays)
        self.model.load_state_dict(dict(zip(self.model.state_dict(), tensors, strict=True)))
        self.train(self.model)
        return [tensor.numpy() for tensor in self.model.state_dict().values()], 10, {}

    def evaluate(self, arrays, config):
        return 0.5, 10, {"accuracy": 0.5}


def run_torch_member(kit_directory, train, **options):
    adapter.run_member(kit_directory, create_model(), train, evaluate, **options)


def run_flower_member(kit_directory, train, **options):
    client = ModuleClient(create_model(), train)
    pytest.importorskip("layerfair.flower").run_member(kit_directory, client, **options)


@pytest.mark.parametrize(
    ("run_member", "train"),
    [
        (run_torch_member, train_privately),
        (run_torch_member, train_copy_privately),
        (run_flower_member, train_privately_in_thread),
    ],
)
def test_an_opacus_optimizer_that_the_body_creates_shares_the_budget(
    tmp_path, monkeypatch, run_member, train
):
    uploads = capture_uploads(monkeypatch)
    monkeypatch.setattr(Client, "upload_reference", lambda *_: pytest.fail("sent a reference"))
    with create_cluster(tmp_path, create_model()) as cluster:
        for options in ({"once": True}, {}, {}, {"once": True}):
            run_member(cluster.member_kits["a"], train, round_count=2, **options)
    assert len(uploads) == 2


def test_a_budget_for_cron_is_refused_without_privacy(tmp_path, monkeypatch):
    uploads = capture_uploads(monkeypatch)
    with (
        create_cluster(tmp_path, create_model()) as cluster,
        pytest.raises(ValueError, match="the training used neither"),
    ):
        run_torch_member(cluster.member_kits["a"], train, round_count=2, once=True)
    assert not uploads


def test_a_private_step_belongs_to_one_of_several_loops():
    models = create_model(), create_model()
    detectors = [OpacusDetector(model.parameters) for model in models]

    def train_second_model():
        with detectors[1].watch_training():
            train_copy_privately(models[1])

    with detectors[0].watch_training(), ThreadPoolExecutor(1) as executor:
        executor.submit(train_second_model).result()
    assert [detector.is_detected() for detector in detectors] == [False, True]


@pytest.mark.parametrize("options", [{"add_noise": replace_with_noise}, {"local_tensors": ["2.*"]}])
def test_an_unsent_update_is_discarded_if_it_discloses_more(tmp_path, monkeypatch, options):
    def interrupt_upload(*arguments):
        raise KeyboardInterrupt

    with create_cluster(tmp_path, create_model()) as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(Client, "submit_file", interrupt_upload)
            with pytest.raises(KeyboardInterrupt):
                run_torch_member(cluster.member_kits["a"], train, once=True)
        uploads = capture_uploads(monkeypatch)
        run_torch_member(cluster.member_kits["a"], train, once=True, **options)
    (upload,) = uploads
    assert has_only_noise(upload) if "add_noise" in options else not upload["2.bias"].any()


@pytest.mark.parametrize("run_member", [run_torch_member, run_flower_member])
def test_loop_that_starts_opacus_in_its_body_discards_a_plain_update(
    tmp_path, monkeypatch, run_member
):
    pytest.importorskip("opacus")
    sent_kinds, submit_file = [], Client.submit_file

    def interrupt_upload(client, *arguments):
        path = client.transport.state_directory / "update.safetensors"
        sent_kinds.append(load_update(path, client.upload_dtype).is_private)
        if len(sent_kinds) < 3:
            raise KeyboardInterrupt
        return submit_file(client, *arguments)

    monkeypatch.setattr(Client, "submit_file", interrupt_upload)
    with create_cluster(tmp_path, create_model(), min_updates=2) as cluster:
        for train_model in (train, train_privately):
            with pytest.raises(KeyboardInterrupt):
                run_member(cluster.member_kits["a"], train_model, once=True)
        run_member(cluster.member_kits["a"], pytest.fail, once=True)  # Its budget is spent once.
    assert sent_kinds == [False, True, True]


LATE_IMPORT_PROGRAM = """
import importlib, sys
from support.gradients import create_model
from support.torch_models import adapter, evaluate
from layerfair import Client
from layerfair.client.outbox import load_update

def print_privacy(client, *arguments):
    path = client.transport.state_directory / "update.safetensors"
    sys.exit(f"is_private={load_update(path, client.upload_dtype).is_private}")

def train(model):
    importlib.import_module(sys.argv[2]).train_privately(model)

Client.submit_file = print_privacy
adapter.run_member(sys.argv[1], create_model(), train, evaluate, once=True)
"""


def test_opacus_behind_a_computed_module_name_discards_a_plain_update(tmp_path, monkeypatch):
    pytest.importorskip("opacus")
    monkeypatch.setattr(Client, "submit_file", Mock(side_effect=KeyboardInterrupt))
    with create_cluster(tmp_path, create_model()) as cluster:
        with pytest.raises(KeyboardInterrupt):
            run_torch_member(kit := cluster.member_kits["a"], train, once=True)
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        command = [sys.executable, "-c", LATE_IMPORT_PROGRAM, kit, __name__]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.stderr.splitlines()[-1] == "is_private=True"


@pytest.mark.parametrize(("is_frozen", "is_training"), list(product([False, True], repeat=2)))
def test_noise_reaches_no_buffer_but_batch_statistics(tmp_path, is_frozen, is_training):
    def create_network():
        model = Network()
        model.norm.requires_grad_(not is_frozen).train(is_training)
        model.register_buffer("offsets", torch.arange(3))
        model.frozen.register_buffer("mean", torch.zeros(8))
        model.frozen.register_buffer("var", torch.ones(8))
        return model

    def add_noise(update):
        return {name: np.ones(array.shape) for name, array in update.items()}

    with create_cluster(tmp_path, create_network(), min_updates=2) as cluster:
        for kit in cluster.member_kits.values():
            adapter.run_member(
                kit, create_network(), train, evaluate, add_noise=add_noise, once=True
            )
        with Client(kit) as client:
            weights = client.fetch_model(0, timeout=120).weights
    buffers = create_network().named_buffers()
    changed_names = {name for name, tensor in buffers if not np.array_equal(weights[name], tensor)}
    assert changed_names == ({"norm.running_mean", "norm.running_var"} if is_training else set())


def list_noised_names(directory, model, train_model):
    def add_noise(update):
        names.update(update)
        return update

    names, client = set(), ModuleClient(model, train_model)
    with create_cluster(directory, Network()) as cluster:
        run_member = pytest.importorskip("layerfair.flower").run_member
        run_member(cluster.member_kits["a"], client, add_noise=add_noise, once=True)
    return names


@pytest.mark.parametrize("method_name", ["__call__", "forward"])
def test_noise_reaches_no_statistic_of_a_trainable_layer_in_evaluation_mode(tmp_path, method_name):
    def call_model(model):
        getattr(model, method_name)(torch.ones(4, 8)).sum().backward()

    names = list_noised_names(tmp_path, Network().eval(), call_model)
    assert "norm.weight" in names
    assert "norm.running_var" not in names


@pytest.mark.parametrize("is_training", [False, True])
def test_noise_reaches_the_statistics_of_a_copy_only_in_training_mode(tmp_path, is_training):
    def train_copy(model):
        train(trained := copy.deepcopy(model).train(is_training))
        model.load_state_dict(trained.state_dict())

    assert ("norm.running_var" in list_noised_names(tmp_path, Network(), train_copy)) == is_training


@pytest.mark.parametrize(
    "select_module",
    [lambda model: model, pytest.param(copy.deepcopy, marks=mark_known_issue("it shows no modes"))],
)
def test_noised_names_do_not_show_that_no_row_reached_a_layer(tmp_path, select_module):
    def train_without_the_norm(model):
        model = select_module(model)
        model.frozen(torch.ones(4, 8, requires_grad=True)).sum().backward()
        torch.optim.SGD(model.parameters()).step()

    names = list_noised_names(tmp_path, Network(), train_without_the_norm)
    check_promise("norm.running_var" in names, names)


def test_statistics_of_an_instance_norm_in_training_mode_are_no_constants():
    tracker = NormModeTracker(model := torch.nn.InstanceNorm1d(2, track_running_stats=True))
    with tracker.watch_training():
        model(torch.randn(3, 2, 4))
    assert tracker.list_training_counters() == {"num_batches_tracked"}


@pytest.mark.parametrize("is_weight_buffer", [False, True])
def test_statistics_without_a_counter_are_withheld_if_the_weight_is_a_buffer(is_weight_buffer):
    names = {"norm.running_mean", "norm.running_var"}
    weights = dict.fromkeys([*names, "norm.weight"], np.ones(2, np.float32))
    base = Mock(published_weights=weights, buffer_names=set(), frozen_names=set(), tied_groups=())
    withheld_names = list_withheld_buffers(base, weights if is_weight_buffer else names)
    assert withheld_names == (weights.keys() if is_weight_buffer else set())


def test_a_flower_member_adds_noise_within_its_budget(tmp_path, monkeypatch):
    flower, uploads = pytest.importorskip("layerfair.flower"), capture_uploads(monkeypatch)

    class FlowerClient:
        def fit(self, arrays, config):
            return [array + 1 for array in arrays], 10, {}

        def evaluate(self, arrays, config):
            return 0.5, 10, {"accuracy": 0.5}

    with create_cluster(tmp_path, model := create_model()) as cluster:
        options = {"add_noise": replace_with_noise, "tensor_names": list(model.state_dict())}
        for _ in range(2):
            flower.run_member(cluster.member_kits["a"], FlowerClient(), round_count=2, **options)
    assert list(map(has_only_noise, uploads)) == [True, True]


@pytest.mark.parametrize("snippet", SNIPPETS, ids=["opacus", "add_noise"])
def test_a_documented_snippet_keeps_its_budget_across_restarts(tmp_path, monkeypatch, snippet):
    opacus, uploads = pytest.importorskip("opacus"), capture_uploads(monkeypatch)

    def run_snippet(interrupted_upload_count=None):
        def train_model(model):
            if len(uploads) == interrupted_upload_count:
                raise KeyboardInterrupt
            train_epoch(model, namespace["optimizer"], namespace["training_loader"])

        namespace = {
            "layerfair": layerfair,
            "opacus": opacus,
            "model": (model := create_model()),
            "optimizer": torch.optim.SGD(model.parameters(), lr=0.1),
            "training_loader": create_loader(),
            "train": train_model,
            "evaluate": evaluate,
        }
        # Three rounds instead of 50 keep the test short.
        program = snippet.replace("50", "3").replace("path/to/kit", str(cluster.member_kits["a"]))
        exec(program, namespace)

    with create_cluster(tmp_path, create_model()) as cluster:
        with pytest.raises(KeyboardInterrupt):
            run_snippet(interrupted_upload_count=2)
        run_snippet()
        run_snippet()
    assert len(uploads) == 3
