"""The recorder never discloses what the member's program withheld."""

import abc
import functools
from types import FunctionType

import pytest
from support.gradients import BATCHES, Reference, compute_loss, create_model
from support.torch_models import FEATURES, LABELS, adapter, torch

pytestmark = pytest.mark.usefixtures("tensor_size_class")
optim = torch.optim


def add_noise(tensors):
    for tensor in tensors:
        tensor.data.add_(0.1 * torch.randn_like(tensor))


def replace_parameter(model):
    model[0].bias = torch.nn.Parameter(model[0].bias + 0.1)


MODIFICATIONS = {
    "noise": lambda model: add_noise(model.parameters()),
    "one_value": lambda model: model[0].weight.data[7, 3].zero_(),
    "numpy_view": lambda model: model[2].bias.detach().numpy().fill(0),
    "new_storage": lambda model: setattr(model[0].weight, "data", model[0].weight.data * 0.9),
    "new_parameter": replace_parameter,
    "restored_layer": lambda model: model[0].load_state_dict(create_model()[0].state_dict()),
}


@pytest.mark.parametrize("checksum_kind", ["host", "accelerator"])
@pytest.mark.parametrize("step_index", [-1, 1, 3], ids=["before", "between", "after"])
@pytest.mark.parametrize("name", MODIFICATIONS)
def test_any_write_outside_a_step_sends_the_change(
    name, step_index, checksum_kind, caplog, monkeypatch
):
    if checksum_kind == "accelerator":
        monkeypatch.setattr("layerfair.torch.checksums.is_host_device", lambda device: False)
    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        reference.train_epoch(optim.Adam(model.parameters()))
    reference.check_gradient(update.delta)

    def modify_model(index):
        if index == step_index:
            MODIFICATIONS[name](model)

    for _ in range(2):
        Reference(model).train_epoch(optim.Adam(model.parameters()))
        reference = Reference(model)
        with adapter.record_update(model) as update:
            modify_model(-1)
            reference.train_epoch(optim.Adam(model.parameters()), modify_model)
        reference.check_change(update.delta)
    assert caplog.text.count("sending the weight change") == 1


def test_noise_from_an_optimizers_own_hooks_is_kept():
    reference = Reference(model := create_model())
    optimizer = optim.Adam(model.parameters())

    def noise_gradients(*_):
        reference.add_gradients(-1)
        add_noise(parameter.grad for parameter in model.parameters())
        reference.add_gradients()

    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer)
        optimizer.register_step_pre_hook(noise_gradients)
        reference.train_epoch(optimizer)
    reference.check_gradient(update.delta)
    optimizer.register_step_post_hook(lambda *_: add_noise(model.parameters()))
    reference = Reference(model)
    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer)
    reference.check_change(update.delta)


class NoisySGD(optim.SGD):
    """Adds noise inside its step, and leaves the private gradient in `grad`."""

    @functools.wraps(optim.SGD.step)
    def step(self):
        super().step()
        add_noise(self.param_groups[0]["params"])


class NoisyAdam(optim.Adam):
    """Inherits its step, which reads the gradients through this method."""

    def _init_group(self, group, parameters, gradients, *arguments):
        result = super()._init_group(group, parameters, gradients, *arguments)
        gradients[:] = [gradient + torch.randn_like(gradient) for gradient in gradients]
        return result


class LangevinOptimizer(optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter -= 0.1 * (parameter.grad + torch.randn_like(parameter))


@pytest.mark.parametrize("optimizer_class", [NoisySGD, NoisyAdam, LangevinOptimizer])
def test_an_optimizer_that_adds_noise_in_its_step_sends_the_change(optimizer_class):
    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer_class(model.parameters()))
    reference.check_change(update.delta)


@pytest.mark.parametrize("is_base_hooked", [False, True])
def test_a_subclass_contributes_the_gradients_that_it_passes_to_its_base(
    is_base_hooked, monkeypatch
):
    class PrivateAdam(optim.Adam):
        def step(self):
            reference.add_gradients(-1)
            add_noise(parameter.grad for parameter in model.parameters())
            reference.add_gradients()
            super().step()

    reference = Reference(model := create_model())
    optim.Adam(model.parameters())
    if not is_base_hooked:  # As in a program that has created no instance of the base.
        monkeypatch.setattr(optim.Adam, "step", optim.Adam.step.__wrapped__)
    with adapter.record_update(model) as update:
        reference.train_epoch(PrivateAdam(model.parameters()))
    reference.check_gradient(update.delta)


def test_a_step_inside_a_recorded_step_is_not_taken_for_a_failure():
    class DelegatingAdam(optim.Adam):
        layerfair_record_gradients = True

        def step(self):
            super().step()

    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        for optimizer_class in (optim.Adam, DelegatingAdam):
            reference.train_epoch(optimizer_class(model.parameters()))
    reference.check_gradient(update.delta)


def create_sign_optimizer(model, module_name):
    """Return an optimizer like Lion, whose step is a function of the module `module_name`."""

    def step(self):
        if self.inner_optimizers:
            self.inner_optimizers[0].step()
            return
        for parameter in self.param_groups[0]["params"]:
            parameter.data.mul_(0.999).sub_(0.01 * parameter.grad.sign())

    namespace = {"step": FunctionType(step.__code__, {"__name__": module_name})}
    optimizer_class = type("Lion", (optim.Optimizer,), namespace)
    optimizer = optimizer_class(model.parameters(), {"lr": 0.01, "weight_decay": 0.1})
    optimizer.inner_optimizers = []
    return optimizer


@pytest.mark.parametrize("module_name", ["lion_pytorch.lion_pytorch", "own_program"])
def test_a_known_package_or_the_members_consent_allows_recording(module_name):
    reference = Reference(model := create_model())
    optimizer = create_sign_optimizer(model, module_name)
    optimizer.layerfair_record_gradients = module_name == "own_program"
    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer)
    reference.check_gradient(update.delta)


def test_a_noisy_subclass_of_a_known_abstract_optimizer_sends_the_change():
    step = abc.abstractmethod(FunctionType((lambda _: None).__code__, {"__name__": "timm.optim.a"}))

    class NoisyOptimizer(abc.ABCMeta("AbstractOptimizer", (optim.Optimizer,), {"step": step})):
        step = LangevinOptimizer.step

    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        reference.train_epoch(NoisyOptimizer(model.parameters(), {}))
    reference.check_change(update.delta)


def test_a_known_wrapper_around_a_noisy_optimizer_sends_the_change():
    reference = Reference(model := create_model())
    optimizer = create_sign_optimizer(model, "timm.optim.wrapper")
    optimizer.inner_optimizers = [LangevinOptimizer(model.parameters())]
    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer)
    reference.check_change(update.delta)


def test_unchanged_tensors_and_steps_at_rate_zero_disclose_no_gradient():
    reference = Reference(model := create_model())
    groups = [{"params": model[0].parameters()}, {"params": [model[2].weight], "lr": 1e-30}]
    with adapter.record_update(model) as update:
        compute_loss(model, (FEATURES, 1 - LABELS)).backward()
        optim.SGD(model.parameters(), lr=0).step()
        reference.train_epoch(optim.Adam(groups))
    for name in ("2.weight", "2.bias"):
        assert reference.sums.pop(name).any()
        assert not update.delta[name].any()
    reference.check_gradient(update.delta)


@pytest.mark.parametrize("should_continue", [False, True])
def test_noise_after_a_failed_step_sends_the_change(should_continue):
    reference = Reference(model := create_model())
    optimizer = optim.Adam(model.parameters(), capturable=True)
    with adapter.record_update(model) as update:
        with pytest.raises(AssertionError, match="capturable"):
            reference.train_epoch(optimizer)
        add_noise(model.parameters())
        optimizer.param_groups[0]["capturable"] = False
        if should_continue:
            reference.train_epoch(optimizer)
    reference.check_change(update.delta)


def test_a_manual_update_sends_the_change():
    reference = Reference(model := create_model())
    with adapter.record_update(model) as update:
        compute_loss(model, BATCHES[0]).backward()
        optim.Adam(model[0].parameters()).step()
        model[2].bias.data -= model[2].bias.grad.sign()
    reference.check_change(update.delta)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("mode", ["hooks", "ghost"])
def test_opacus_contributes_only_its_noised_gradients(mode):
    opacus = pytest.importorskip("opacus")
    memory = pytest.importorskip("opacus.utils.batch_memory_manager")
    reference, criterion = Reference(plain_model := create_model()), torch.nn.CrossEntropyLoss()
    model, optimizer, *criteria, loader = opacus.PrivacyEngine().make_private(
        module=plain_model,
        optimizer=optim.Adam(plain_model.parameters()),
        criterion=criterion,
        data_loader=torch.utils.data.DataLoader(list(zip(FEATURES, LABELS, strict=True)), 64),
        noise_multiplier=50.0,
        max_grad_norm=1.0,
        grad_sample_mode=mode,
    )
    optimizer.attach_step_hook(lambda _: reference.add_gradients())  # Runs after the noise.
    manager = memory.BatchMemoryManager(
        data_loader=loader, max_physical_batch_size=16, optimizer=optimizer
    )
    with adapter.record_update(model) as update, manager as batches:
        for features, labels in batches:
            optimizer.zero_grad()
            [*criteria, criterion][0](model(features), labels).backward()
            optimizer.step()
    reference.check_gradient(update.delta)
    compute_loss(public_model := create_model(), (FEATURES, LABELS)).backward()
    sent, private = torch.tensor(update.delta["0.weight"]), public_model[0].weight.grad
    assert torch.cosine_similarity(sent.flatten(), private.flatten(), 0).abs() < 0.35
