"""Every entry point reads and loads unmerged weights, whatever mode a parent gives an adapter."""

import json
from itertools import product

import pytest
from safetensors import safe_open
from support.gradients import capture_uploads
from support.torch_models import FEATURES, adapter, create_cluster, evaluate, nn, torch, train


class MergingLinear(nn.Linear):
    is_merged = False

    def __init__(self):
        super().__init__(8, 8)
        self.adapter = nn.Parameter(torch.randn_like(self.weight.requires_grad_(False)))

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, features):
        return super().forward(features) + (0 if self.is_merged else features @ self.adapter.T)


class ForwardingParent(nn.Sequential):
    def train(self, mode=True):
        return super().train(mode)


class EvaluatingParent(nn.Sequential):
    def train(self, mode=True):
        super().train(mode)
        self[0].eval()
        return self


class OmittingParent(nn.Sequential):
    def __init__(self, backbone, *modules):
        super().__init__(backbone.eval(), *modules)

    def train(self, mode=True):
        self.training = mode
        return self


class ConstantParent(nn.Sequential):
    def train(self, mode=True):
        return super().train(False)


class UnfreezingParent(EvaluatingParent):
    def train(self, mode=True):
        self[-1].requires_grad_(mode)
        return super().train(mode)


PARENT_CLASSES = [
    ForwardingParent,
    EvaluatingParent,
    OmittingParent,
    ConstantParent,
    UnfreezingParent,
]
WRAPPERS = [lambda m: m, nn.Sequential, lambda m: torch.compile(m, backend="eager")]
MODES = [None, True, False]  # None keeps the flags of the constructors.
pytestmark = pytest.mark.filterwarnings("ignore:.*torch.jit")


def create_module(parent_class=nn.Sequential, backbone_class=nn.Sequential, seed=0):
    torch.manual_seed(seed)
    backbone = backbone_class(MergingLinear(), nn.Dropout(), torch.jit.script(nn.Linear(8, 8)))
    return parent_class(backbone.requires_grad_(False), nn.Linear(8, 2))


def set_mode(module, mode):
    return module if mode is None else module.train(mode)


def list_flags(module):
    modes = [(m.training, getattr(m, "is_merged", None)) for m in module.modules()]
    return modes + [parameter.requires_grad for parameter in module.parameters()]


def save_and_read(module, directory):
    adapter.save_initial_model(module, path := directory / "saved.safetensors")
    with safe_open(path, "pt") as file:
        tensors = {name: file.get_tensor(name).clone() for name in file.offset_keys()}
        return tensors, json.loads(file.metadata()["layerfair.frozen"])


@pytest.mark.parametrize("parent_class", PARENT_CLASSES)
def test_the_initial_model_is_independent_of_modes(tmp_path, parent_class):
    for backbone_class, wrap, mode in product([nn.Sequential, ForwardingParent], WRAPPERS, MODES):
        expected_tensors, expected_frozen = save_and_read(wrap(create_module()), tmp_path)
        module = set_mode(wrap(create_module(parent_class, backbone_class)), mode)
        expected_flags = list_flags(module)
        tensors, frozen = save_and_read(module, tmp_path)
        torch.testing.assert_close(tensors, expected_tensors)
        assert (frozen, list_flags(module)) == (expected_frozen, expected_flags)


def test_an_evaluating_part_of_a_training_module_is_saved_as_frozen(tmp_path):
    module = nn.Sequential(create_module(UnfreezingParent).eval())
    assert "0.1.weight" in save_and_read(module, tmp_path)[1]


@pytest.mark.parametrize("parent_class", PARENT_CLASSES)
def test_the_saved_frozen_parameters_are_those_of_training_mode(tmp_path, parent_class):
    for wrap, mode in product(WRAPPERS[::2], [True, False]):
        module = parent_class(create_module(UnfreezingParent), nn.Linear(2, 2)).train()
        expected = sorted(name for name, p in module.named_parameters() if not p.requires_grad)
        assert save_and_read(wrap(module).train(mode), tmp_path)[1] == expected


def test_a_loaded_module_has_the_scores_of_the_version(tmp_path):
    expected_loss = evaluate(create_module()).loss
    with create_cluster(tmp_path, create_module()) as cluster:
        for parent_class, backbone_class, wrap, mode in product(
            PARENT_CLASSES, [nn.Sequential, EvaluatingParent, ConstantParent], WRAPPERS[::2], MODES
        ):
            module = set_mode(wrap(create_module(parent_class, backbone_class, seed=1)), mode)
            expected_flags = list_flags(module)
            adapter.load_latest_model(cluster.member_kits["a"], module)
            assert evaluate(module).loss == pytest.approx(expected_loss, rel=1e-5)
            assert list_flags(module) == expected_flags


@pytest.mark.parametrize("parent_class", PARENT_CLASSES)
def test_the_loop_scores_the_version_and_sends_gradients(tmp_path, monkeypatch, parent_class):
    uploads, losses = capture_uploads(monkeypatch), []

    def record_loss(module):
        losses.append((evaluation := evaluate(module)).loss)
        return evaluation

    with create_cluster(tmp_path, reference := create_module()) as cluster:
        kit_directory = cluster.member_kits["a"]
        for wrap, mode in product(WRAPPERS[::2], MODES):
            module = set_mode(wrap(create_module(parent_class, seed=1)), mode)
            expected_flags = list_flags(module)
            for _ in adapter.iterate_rounds(kit_directory, module, record_loss, round_count=1):
                assert list_flags(module) == expected_flags
                adapter.load_latest_model(kit_directory, reference)
                assert losses[-1] == pytest.approx(evaluate(reference).loss, rel=1e-5)
                train(module.train())
                set_mode(module, mode)
    assert [upload.direction for upload in uploads] == ["gradient"] * 6


@pytest.mark.parametrize("is_training", [False, True])
def test_an_adapter_with_two_parents_keeps_its_mode(is_training):
    shared = MergingLinear()
    module = nn.Sequential(shared, nn.Sequential(shared).train(not is_training), nn.Linear(8, 2))
    module.training = False
    shared.train(is_training)
    expected_flags = list_flags(module)
    evaluate(module)
    assert list_flags(module) == expected_flags


@pytest.mark.parametrize("direction", ["gradient", "weights"])
def test_the_loop_continues_after_merging_a_diverged_adapter(tmp_path, caplog, direction):
    module = nn.Sequential(MergingLinear(), nn.Linear(8, 2))
    faults = dict(enumerate(product([float("nan"), 1e30], [False, True]), start=1))
    with create_cluster(tmp_path, module) as cluster:
        for version in adapter.iterate_rounds(
            cluster.member_kits["a"], module, evaluate, round_count=6, update_direction=direction
        ):
            assert all(parameter.isfinite().all() for parameter in module.parameters())
            train(module.train())
            if version in faults:
                value, mode = faults[version]
                module[0].adapter.data.fill_(value)
                module.eval().train(mode)
    assert caplog.text.count("training diverged") == len(faults)
    assert module(FEATURES).isfinite().all()
