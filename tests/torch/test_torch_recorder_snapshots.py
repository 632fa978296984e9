"""Large tensors cost no checksums between steps and no second copy, and hide no write."""

import copy
import io
import tracemalloc

import pytest
from support.gradients import Reference
from support.torch_models import adapter, nn, torch


def create_model():
    torch.manual_seed(0)
    hidden_layers = [module for _ in range(4) for module in (nn.Linear(256, 256), nn.Tanh())]
    return nn.Sequential(nn.Linear(8, 256), *hidden_layers, nn.Linear(256, 2))


def reload_model():
    torch.save(create_model(), file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def record_epoch(model, after_step=lambda index: None):
    reference = Reference(model)
    with adapter.record_update(model) as update:
        reference.train_epoch(torch.optim.Adam(model.parameters()), after_step)
    return reference, update.delta


@pytest.mark.skipif(not hasattr(torch._C, "_storage_Use_Count"), reason="PyTorch is too old")
def test_only_the_base_values_are_hashed_and_no_memory_moves(monkeypatch):
    checksums, sizes = pytest.importorskip("layerfair.torch.checksums"), []
    compute_hash, model = checksums.xxh3_64_intdigest, create_model()
    monkeypatch.setattr(
        checksums, "xxh3_64_intdigest", lambda data: sizes.append(len(data)) or compute_hash(data)
    )
    address = model[1].weight.data_ptr()
    Reference.check_gradient(*record_epoch(model))
    assert sizes.count(model[1].weight.nbytes) == 2 * 4
    assert model[1].weight.data_ptr() == address


@pytest.mark.parametrize("should_fall_back", [False, True])
def test_record_update_allocates_one_copy(should_fall_back):
    record_epoch(model := create_model())  # Completes PyTorch's imports.
    tracemalloc.start()  # It counts NumPy's arrays, and not PyTorch's tensors.
    try:
        _, delta = record_epoch(model, lambda _: model[0].bias.data.add_(should_fall_back))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (delta.direction == "weights") == should_fall_back
    assert 1 < peak_bytes / sum(parameter.nbytes for parameter in model.parameters()) < 1.5


def evaluate_average(model):
    trained = copy.deepcopy(model.state_dict())
    model[1].weight.data.mul_(0.5)
    model.load_state_dict(trained)


@pytest.mark.parametrize(
    "create_module", [create_model, reload_model, lambda: create_model().share_memory()]
)
@pytest.mark.parametrize("step_index", [1, 3])
@pytest.mark.parametrize(
    ("access_model", "check_delta"),
    [
        (lambda model: torch.save(model.state_dict(), io.BytesIO()), Reference.check_gradient),
        (evaluate_average, Reference.check_gradient),
        (lambda model: model[1].weight.data.clamp_(-9, 9), Reference.check_gradient),
        (lambda model: model[1].weight.data[200, 7].zero_(), Reference.check_change),
        (lambda model: setattr(model[1].weight, "data", model[1].weight.T), Reference.check_change),
    ],
    ids=["checkpoint", "swapped_average", "idle_clamp", "one_value", "transposition"],
)
def test_only_an_access_that_changes_values_sends_the_change(
    create_module, step_index, access_model, check_delta
):
    model = create_module()
    check_delta(*record_epoch(model, lambda index: index == step_index and access_model(model)))


def test_a_write_through_an_earlier_numpy_view_sends_the_change():
    view = (model := create_model())[1].weight.detach().numpy()
    Reference.check_change(*record_epoch(model, lambda index: index == 2 and view[9, :1].fill(0)))
