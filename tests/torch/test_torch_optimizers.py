"""The recorder and the reset after a divergence, for optimizers beyond the usual ones."""

import copy
from collections import defaultdict
from types import FunctionType

import pytest
from support.gradients import (
    BATCHES,
    Reference,
    assert_arrays_close,
    capture_uploads,
    compute_loss,
    create_model,
)
from support.torch_models import adapter, create_cluster, evaluate, torch

from layerfair import InvalidUpdateError

optim = torch.optim
hooks = pytest.importorskip("torch.optim.optimizer")


@pytest.mark.parametrize("is_one_optimizer", [False, True])
def test_each_gradient_counts_by_the_rate_of_its_step(is_one_optimizer):
    reference = Reference(model := create_model())
    optimizer = optim.SGD(model.parameters(), 0.1, weight_decay=0.1)
    with adapter.record_update(model) as update:
        for batch, rate in zip(BATCHES, (0.001, 0.1, 0.001, 0.01), strict=True):
            optimizer = optimizer if is_one_optimizer else optim.SGD(model.parameters())
            optimizer.param_groups[0]["lr"] = rate
            optimizer.zero_grad()
            compute_loss(model, batch).backward()
            optimizer.step()
    assert update.direction == "gradient"
    assert_arrays_close(update.delta, reference.compute_change())


def test_two_algorithms_on_one_parameter_send_the_change(caplog):
    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        reference.train_epoch(optim.Adam(model.parameters()))
        reference.train_epoch(optim.SGD(model.parameters(), 0.1))
    reference.check_change(update.delta)
    assert "Adam and SGD stepped one parameter" in caplog.text


class RecordingSGD(optim.SGD):
    layerfair_record_gradients = True

    def step(self, *arguments):
        self.results = [a() if isinstance(a, FunctionType) else a for a in arguments]
        super().step()


def test_the_arguments_of_a_step_are_passed_on():
    reference = Reference(model := create_model())
    optimizer = RecordingSGD(model.parameters(), 0.1)

    def closure():
        optimizer.zero_grad()
        compute_loss(model, BATCHES[0]).backward()
        return "loss"

    with adapter.record_update(model) as update:
        for arguments in [(closure, 0.5), ([1], closure), (model,), ([2], None, 3)]:
            optimizer.step(*arguments)
            assert optimizer.results == ["loss" if a is closure else a for a in arguments]
    assert update.direction == "gradient"
    assert_arrays_close(update.delta, reference.compute_change())


def create_optimizer(model, module_name, **settings):
    """Return SGD with an L2 penalty, as a class of the module `module_name`."""

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= 0.1 * (parameter.grad + 0.5 * parameter.data)

    function = FunctionType(step.__code__, {"__name__": module_name})
    optimizer_class = type(
        "Yogi" if module_name.endswith("yogi") else "Custom",
        (optim.Optimizer,),
        {"step": function, "__module__": module_name},
    )
    return optimizer_class(model.parameters(), {"lr": 0.1, "weight_decay": 0.5, **settings})


@pytest.mark.parametrize(
    ("module_name", "settings", "direction"),
    [
        ("torch_optimizer.yogi", {}, "gradient"),
        ("torch_optimizer.qhm", {"weight_decay_type": "grad"}, "gradient"),
        ("pytorch_optimizer.optimizer.adabelief", {"weight_decouple": False}, "gradient"),
        ("pytorch_optimizer.optimizer.sara", {}, "weights"),
    ],
)
def test_other_packages_penalties_are_kept_and_masks_respected(module_name, settings, direction):
    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        reference.train_epoch(create_optimizer(model, module_name, **settings))
    assert update.direction == direction
    assert_arrays_close(update.delta, reference.compute_change())


def test_a_global_hook_runs_once_in_a_subclass_step(monkeypatch):
    class Subclass(optim.RMSprop):
        def step(self):
            super().step()

    reference, calls = Reference(model := create_model()), []
    optim.RMSprop(model.parameters())
    monkeypatch.setattr(
        optim.RMSprop, "step", optim.RMSprop.step.__wrapped__
    )  # As if it had no instance.
    with (
        hooks.register_optimizer_step_post_hook(lambda *_: calls.append(None)),
        adapter.record_update(model),
    ):
        reference.train_epoch(Subclass(model.parameters()))
    assert len(calls) == len(BATCHES)


def test_a_step_in_inference_mode_is_recorded():
    reference = Reference(model := create_model())
    groups = [{"params": model[0].parameters(), "lr": 0.02}, {"params": model[2].parameters()}]
    with adapter.record_update(model) as update:
        compute_loss(model, BATCHES[0]).backward()
        with torch.inference_mode():
            optim.SGD(groups, 0.1).step()
    assert update.direction == "gradient"
    assert_arrays_close(update.delta, reference.compute_change())


@pytest.mark.parametrize("is_added_later", [False, True])
def test_noise_on_a_sharded_optimizers_inner_optimizer_is_kept(
    tmp_path, monkeypatch, is_added_later
):
    sharding = pytest.importorskip("torch.distributed.optim")
    reference = Reference(model := create_model())

    def add_noise(*_):
        for parameter in model.parameters():
            parameter.grad += torch.randn_like(parameter)

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    try:
        optimizer = sharding.ZeroRedundancyOptimizer(model.parameters(), optim.SGD, lr=0.1)
        with adapter.record_update(model) as update:
            if is_added_later:
                reference.train_epoch(optimizer)
            optimizer.optim.register_step_pre_hook(add_noise)
            reference.train_epoch(optimizer)
    finally:
        torch.distributed.destroy_process_group()
    assert_arrays_close(update.delta, reference.compute_change())


class Lookahead(optim.Optimizer):
    """Calls no step hook, and creates its state in the constructor."""

    def __init__(self, optimizer, share):
        self.optimizer, self.share, self.defaults = optimizer, share, {}
        self.param_groups = optimizer.param_groups
        parameters = self.param_groups[0]["params"]
        self.state = defaultdict(dict, {p: {"slow": p.detach().clone()} for p in parameters})

    def step(self):
        self.optimizer.step()
        for parameter in self.param_groups[0]["params"]:
            parameter.data.copy_(self.state[parameter]["slow"].lerp_(parameter.data, self.share))


class NormalizedSGD(optim.Optimizer):
    """Keeps state in its groups and in an attribute."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr, "norm": 1.0})
        self.total = torch.ones(())

    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                group["norm"] += parameter.grad.norm().item()
                self.total += parameter.grad.norm()
                parameter.data -= group["lr"] * parameter.grad / (group["norm"] + self.total)


def train_through_divergence(tmp_path, model, optimizer):
    with create_cluster(tmp_path, model) as cluster:
        for version in adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, round_count=3, upload_dtype="float32"
        ):
            base = copy.deepcopy(model)
            model.zero_grad()
            (compute_loss(model, BATCHES[0]) * (torch.nan if version == 1 else 1)).backward()
            optimizer.step()
            assert version == 1 or 0 < (model[0].weight - base[0].weight).abs().max() < 0.05


@pytest.mark.parametrize(
    "create", [lambda p: Lookahead(optim.Adam(p, 0.01), 0.5), lambda p: NormalizedSGD(p, 0.1)]
)
def test_any_optimizer_trains_again_after_a_divergence(tmp_path, monkeypatch, create):
    uploads, model = capture_uploads(monkeypatch), create_model()
    train_through_divergence(tmp_path, model, create(model.parameters()))
    assert [upload["0.weight"].any() for upload in uploads] == [True, False, True]


def test_an_optimizer_that_cannot_be_reset_is_named(tmp_path):
    class OpaqueSGD(NormalizedSGD):
        def __init__(self, module):
            super().__init__(module.parameters(), 0.1)

    with pytest.raises(InvalidUpdateError, match="OpaqueSGD cannot be reset"):
        train_through_divergence(tmp_path, model := create_model(), OpaqueSGD(model))


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("library_name", ["accelerate", "lightning", "opacus"])
def test_a_librarys_wrapper_trains_again_after_a_divergence(tmp_path, library_name):
    library, model = pytest.importorskip(library_name), create_model()
    optimizer = optim.Adam(model.parameters(), 0.01)
    if library_name == "accelerate":
        optimizer = library.Accelerator(cpu=True).prepare(optimizer)
    elif library_name == "lightning":
        wrapper = library.pytorch.core.optimizer.LightningOptimizer(optimizer)
    else:
        wrapper = library.optimizers.DPOptimizer(
            optimizer, noise_multiplier=1, max_grad_norm=1, expected_batch_size=64
        )
    train_through_divergence(tmp_path, model, optimizer)
    assert library_name == "accelerate" or wrapper.param_groups is optimizer.param_groups


def test_a_hook_that_is_registered_later_runs_once_in_a_subclass_step(monkeypatch):
    class Subclass(torch.optim.RMSprop):
        def step(self):
            super().step()

    model, calls = create_model(), []
    torch.optim.RMSprop(model.parameters())
    monkeypatch.setattr(torch.optim.RMSprop, "step", torch.optim.RMSprop.step.__wrapped__)
    with adapter.record_update(model) as update:
        (reference := Reference(model)).train_epoch(optimizer := Subclass(model.parameters()))
        optimizer.register_step_post_hook(lambda *_: calls.append(None))
        reference.train_epoch(optimizer)
    reference.train_epoch(optimizer)
    assert len(calls) == 2 * len(BATCHES)
    assert update.direction == "weights"
    for optimizer_class in (Subclass, torch.optim.RMSprop, Subclass):
        with adapter.record_update(model) as update:
            (reference := Reference(model)).train_epoch(optimizer_class(model.parameters()))
        reference.check_gradient(update.delta)
