"""`record_update` gives the negated gradient sum at the norm of the change, for any loop."""

import copy
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
from support.gradients import BATCHES, Reference, assert_arrays_close, compute_loss, create_model
from support.torch_models import Network, adapter, nn, torch

from layerfair import FairAggregator, InvalidUpdateError, MemberUpdate

pytestmark = pytest.mark.usefixtures("tensor_size_class")
optim = torch.optim
OPTIMIZERS = {
    "nesterov_foreach": partial(optim.SGD, momentum=0.9, nesterov=True, foreach=True),
    "adam": optim.Adam,
    "adam_fused": partial(optim.Adam, fused=True),
    "adamw": partial(optim.AdamW, weight_decay=0.5),
    "nadam_decoupled": partial(optim.NAdam, weight_decay=0.5, decoupled_weight_decay=True),
    "adagrad": optim.Adagrad,
    "rmsprop": optim.RMSprop,
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_the_update_is_the_scaled_gradient_sum_and_training_is_unaffected(name):
    reference, unrecorded = Reference(model := create_model()), create_model()
    optimizer = OPTIMIZERS[name](model.parameters(), lr=0.01)
    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer)
        with pytest.raises(RuntimeError, match="after the record_update block"):
            _ = update.delta
    reference.check_gradient(update.delta)
    Reference(unrecorded).train_epoch(OPTIMIZERS[name](unrecorded.parameters(), lr=0.01))
    torch.testing.assert_close(model.state_dict(), unrecorded.state_dict(), rtol=0, atol=0)
    assert not optimizer._optimizer_step_pre_hooks
    aggregator = FairAggregator({n: t.float().numpy() for n, t in reference.base.items()})
    assert not aggregator.aggregate([MemberUpdate("a", update.delta, 1.0, 10)]).rejections
    assert copy.deepcopy(update.delta).direction == "gradient"


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("should_clip", [False, True])
def test_mixed_precision_unscales_gradients_and_omits_skipped_steps(is_fused, should_clip):
    reference = Reference(model := create_model())
    optimizer = optim.Adam(model.parameters(), fused=is_fused)
    scaler = torch.amp.GradScaler("cpu", init_scale=1024)
    with adapter.record_update(model) as update:
        for index, batch in enumerate(BATCHES):
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.float16):
                loss = compute_loss(model, batch)
            scaler.scale(loss * (1e9 if index == 1 else 1)).backward()
            if should_clip:
                scaler.unscale_(optimizer)
                nn.utils.clip_grad_norm_(model.parameters(), 0.01)
            if index != 1:
                reference.add_gradients(1 if should_clip else 1 / scaler.get_scale())
            scaler.step(optimizer)
            scaler.update()
    assert scaler.get_scale() == 512
    reference.check_gradient(update.delta)


def test_accumulated_gradients_count_once_and_unapplied_ones_never():
    reference = Reference(model := create_model())
    optimizer = optim.Adam(model.parameters())
    with adapter.record_update(model) as update:
        for index, batch in enumerate(BATCHES * 2):
            compute_loss(model, batch).backward()
            if index % 3 == 2:
                reference.add_gradients()
                optimizer.step()
                optimizer.zero_grad(set_to_none=False)
    reference.check_gradient(update.delta)


@pytest.mark.parametrize("create_optimizer", [OPTIMIZERS["nesterov_foreach"], optim.LBFGS])
def test_a_closure_gives_the_gradient_at_the_start_of_each_step(create_optimizer):
    reference, seen_indexes = Reference(model := create_model()), set()
    optimizer = create_optimizer(model.parameters(), lr=0.01)

    def compute_gradients(index):
        optimizer.zero_grad()
        (loss := compute_loss(model, BATCHES[index])).backward()
        reference.add_gradients(index not in seen_indexes)
        seen_indexes.add(index)
        return loss.detach()

    with adapter.record_update(model) as update:
        optimizer.step(partial(compute_gradients, 0))
        optimizer.step(closure=partial(compute_gradients, 1))
    reference.check_gradient(update.delta)


def test_sparse_gradients_and_several_optimizers():
    torch.manual_seed(0)
    model = nn.Sequential(nn.EmbeddingBag(50, 4, sparse=True), nn.Linear(4, 2))
    optimizers = optim.SparseAdam(model[0].parameters()), optim.SGD(model[1].parameters(), 0.1)
    reference = Reference(model)
    with adapter.record_update(model) as update:
        for _, labels in BATCHES:
            model.zero_grad()
            compute_loss(model, (torch.randint(40, (64, 3)), labels)).backward()
            reference.add_gradients()
            for optimizer in optimizers:
                optimizer.step()
    reference.check_gradient(update.delta)
    assert not update.delta["0.weight"][40:].any()


@pytest.mark.parametrize("options", [{}, {"weight_decay": 0.1}, {"maximize": True}])
def test_plain_sgd_sends_its_weight_change_with_any_parameter_groups(options):
    reference = Reference(model := create_model())
    groups = [{"params": model[0].parameters(), "lr": 0.02}, {"params": model[2].parameters()}]
    with adapter.record_update(model) as update:
        reference.train_epoch(optim.SGD(groups, lr=0.2, **options))
    assert update.direction == "gradient"
    assert_arrays_close(update.delta, reference.compute_change())


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
def test_tied_frozen_local_and_buffer_tensors(dtype):
    reference = Reference(model := Network().to(dtype))
    with adapter.record_update(nn.DataParallel(model), local_tensors=["head.*"]) as update:
        reference.train_epoch(optim.Adam(model.parameters(), 0.02))
    for name in ("head.weight", "head.bias"):
        del reference.sums[name], reference.base[name]
    reference.check_gradient(update.delta, **{"decoder.weight": update.delta["encoder.weight"]})
    assert not update.delta["frozen.weight"].any()
    assert update.delta["norm.num_batches_tracked"] == 4


def test_a_frozen_parameter_may_be_unfrozen_but_not_overwritten():
    reference = Reference(model := create_model())
    model[0].requires_grad_(False)
    with adapter.record_update(model) as update:
        reference.train_epoch(optimizer := optim.Adam(model.parameters()))
        model.requires_grad_()
        reference.train_epoch(optimizer)
    reference.check_gradient(update.delta)
    model[0].requires_grad_(False)
    with pytest.raises(InvalidUpdateError, match=r"'0\.bias' had"), adapter.record_update(model):
        model[0].bias.data += 1


def test_channels_last_scalar_and_infinite_tensors():
    model = nn.Sequential(nn.Conv2d(2, 2, 2), nn.Flatten()).to(memory_format=torch.channels_last)
    model.temperature = nn.Parameter(torch.tensor(1.0))
    model.register_buffer("mask", torch.tensor([0, -torch.inf]))
    model.register_buffer("flags", torch.tensor([True, False]))
    reference = Reference(model)
    with adapter.record_update(model) as update:
        (model(BATCHES[0][0].view(-1, 2, 2, 2)) * model.temperature).square().sum().backward()
        reference.add_gradients()
        optim.Adam(model.parameters()).step()
        model.flags.logical_not_()
    reference.check_gradient(update.delta, mask=np.zeros(2))


def test_a_compiled_step_with_a_schedule_is_recorded():
    reference = Reference(model := create_model())
    optimizer = optim.Adam(model.parameters(), torch.tensor(0.01))
    scheduler = optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    run_step = torch.compile(lambda: (optimizer.step(), scheduler.step()), backend="eager")
    with adapter.record_update(model) as update:
        for batch in BATCHES:
            optimizer.zero_grad()
            compute_loss(model, batch).backward()
            reference.add_gradients(float(optimizer.param_groups[0]["lr"]))
            run_step()
    reference.check_gradient(update.delta)


def test_threads_record_their_own_modules():
    def record_rounds(model):
        for _ in range(20):
            reference = Reference(model)
            with adapter.record_update(model) as update:
                reference.train_epoch(optim.Adam(model.parameters()))
            reference.check_gradient(update.delta)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(record_rounds, [create_model() for _ in range(4)]))


def test_update_direction_selects_the_weight_change():
    reference = Reference(model := create_model())
    with adapter.record_update(model, update_direction="weights") as update:
        reference.train_epoch(optim.Adam(model.parameters()))
    reference.check_change(update.delta)
    with pytest.raises(ValueError, match=r"update_direction.*'adam'"):
        adapter.record_update(model, update_direction="adam").__enter__()


def test_a_parameter_that_is_resized_between_steps_does_not_stop_training():
    reference = Reference(model := nn.ParameterList([torch.ones(2)]))
    with adapter.record_update(model) as update:
        for size in (2, 3, 2):
            model[0].data = torch.ones(size)
            model[0].grad = torch.ones(size)
            optim.Adam(model.parameters()).step()
    reference.check_change(update.delta)


def test_a_step_that_a_cuda_graph_captures_is_not_recorded(monkeypatch):
    reference = Reference(model := create_model())
    monkeypatch.setattr(torch.cuda, "is_initialized", lambda: True)
    monkeypatch.setattr(torch.cuda, "is_current_stream_capturing", lambda: True)
    with adapter.record_update(model) as update:
        reference.train_epoch(optim.SGD(model.parameters(), 0.1))
    reference.check_change(update.delta)
