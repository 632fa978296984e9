"""Large tensors cost no second copy, and hide no write."""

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


def test_no_parameter_is_moved_or_made_copy_on_write():
    """PyTorch aborts if two threads request a mutable pointer to a copy-on-write tensor."""
    weight, states = (model := create_model())[1].weight, []
    address = weight.data_ptr()

    def save_checkpoint(_):
        states.append(torch._C._is_cow_tensor(weight))
        torch.save(model.state_dict(), io.BytesIO())

    Reference.check_gradient(*record_epoch(model, save_checkpoint))
    assert states == [False] * 4
    assert weight.data_ptr() == address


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


def test_a_write_through_an_earlier_dlpack_view_sends_the_change():
    view = torch.from_dlpack(torch.to_dlpack((model := create_model())[1].weight))
    Reference.check_change(*record_epoch(model, lambda index: index == 2 and view[9].zero_()))


def test_a_buffer_stays_resizable(tmp_path):
    (model := create_model()).register_buffer("minimums", torch.zeros(1))
    adapter.save_initial_model(model, tmp_path / "model")
    record_epoch(model)
    assert model.minimums.resize_(1000).shape == (1000,)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64, torch.int8])
@pytest.mark.parametrize("device", ["cpu", *["cuda"] * torch.cuda.is_available()])
def test_the_checksum_for_accelerators_detects_permutations(monkeypatch, dtype, device):
    checksums = pytest.importorskip("layerfair.torch.checksums")
    monkeypatch.setattr(checksums, "is_host_device", lambda device: False)
    torch.manual_seed(0)
    values = (30 * torch.randn(2048, 1024)).to(dtype)
    values[0, :2], values[1024, 0] = torch.tensor([1, 2]), 3

    def swap_values(first_index, second_index):
        swapped = values.flatten().clone()
        swapped[[first_index, second_index]] = swapped[[second_index, first_index]]
        return swapped

    variants = [values, values.T, values.flip(0), values.roll(1024, 0), values.roll(1), -values]
    variants += [swap_values(0, 1), swap_values(0, 1 << 20)]
    device = torch.device(device)
    results = [int(checksums.compute_checksum(variant.to(device), device)) for variant in variants]
    assert len(set(results)) == len(variants)
    assert results[0] == int(checksums.compute_checksum(values, device))
