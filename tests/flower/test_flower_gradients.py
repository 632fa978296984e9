"""Flower clients that train a PyTorch module, and what they upload."""

import importlib
import os

import numpy as np
import pytest
from support.gradients import Reference, assert_arrays_close, capture_uploads, create_model
from support.torch_models import Network, create_cluster, torch

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"  # Flower reads it on import.
flwr = pytest.importorskip("flwr")
adapter = pytest.importorskip("layerfair.flower")


class TorchClient(flwr.client.NumPyClient):
    """Creates its module inside `fit`, and also trains a personal one that it never returns."""

    def __init__(self, create_module=create_model, edit_arrays=lambda arrays, base: arrays):
        self.create_module, self.edit_arrays, self.references = create_module, edit_arrays, []

    def fit(self, parameters, config):
        for rate in (0.5, 0.02):
            model = self.create_module()
            tensors = map(torch.tensor, parameters)
            model.load_state_dict(dict(zip(model.state_dict(), tensors, strict=True)))
            reference = Reference(model)
            reference.train_epoch(torch.optim.Adam(model.parameters(), rate))
        self.references.append(reference)
        arrays = [tensor.float().numpy().copy() for tensor in model.state_dict().values()]
        arrays = self.edit_arrays(arrays, parameters)
        self.change = dict(zip(reference.base, map(np.subtract, arrays, parameters), strict=True))
        return arrays, 256, {}

    def evaluate(self, parameters, config):
        return 1.0, 10, {}


def create_app(client, mods=()):
    return flwr.clientapp.ClientApp(lambda context: client.to_client(), mods=list(mods))


@pytest.fixture
def run_rounds(tmp_path, monkeypatch):
    def run_two_rounds(client, model, **options):
        uploads = capture_uploads(monkeypatch)
        options |= {"tensor_names": list(model.state_dict()), "upload_dtype": "float32"}
        with create_cluster(tmp_path, model) as cluster:
            adapter.run_member(cluster.member_kits["a"], client, round_count=2, **options)
        return uploads

    return run_two_rounds


@pytest.mark.parametrize(
    ("published_dtype", "local_dtype"),
    [(torch.float32,) * 2, (torch.bfloat16,) * 2, (torch.float32, torch.bfloat16)],
)
def test_a_client_app_sends_its_gradient(run_rounds, caplog, published_dtype, local_dtype):
    client = TorchClient(lambda: Network().to(local_dtype))
    uploads = run_rounds(create_app(client), Network().to(published_dtype))
    for reference, upload in zip(client.references, uploads, strict=True):
        for name in ("frozen.weight", "frozen.bias"):
            del reference.base[name], reference.sums[name]
        reference.check_gradient(upload, **{"decoder.weight": upload["encoder.weight"]})
    assert "sending the weight change" not in caplog.text


def test_equal_parameters_that_training_leaves_unchanged_cause_no_fallback(run_rounds):
    def create_module():
        model = create_model().extend([torch.nn.LayerNorm(2), torch.nn.LayerNorm(2)])
        for norm in model[3:]:  # Steps are rounded away, as for bfloat16 ones at a usual rate.
            torch.nn.init.constant_(norm.weight, 2.0**22)
        return model

    upload = run_rounds(TorchClient(create_module), create_module())[0]
    assert upload.direction == "gradient"
    assert not upload["3.weight"].any()


def test_update_direction_selects_the_weight_change(run_rounds):
    uploads = run_rounds(client := TorchClient(), create_model(), update_direction="weights")
    client.references[1].check_change(uploads[1])


def mask_one_value(arrays, base):
    arrays[3][0] = base[3][0]
    return arrays


@pytest.mark.parametrize(
    "edit_arrays",
    [
        mask_one_value,
        lambda arrays, base: arrays[:2] + base[2:],
        lambda arrays, base: [b + 0.5 * (a - b) for a, b in zip(arrays, base, strict=True)],
        lambda arrays, base: [array.astype(np.float64) + 1e-12 for array in arrays],
    ],
    ids=["mask", "withheld_layer", "clipping", "float64_noise"],
)
def test_a_client_that_edits_its_result_sends_that_result(run_rounds, caplog, edit_arrays):
    uploads = run_rounds(client := TorchClient(edit_arrays=edit_arrays), create_model())
    assert [upload.direction for upload in uploads] == ["weights"] * 2
    assert_arrays_close(uploads[1], client.change)
    assert caplog.text.count("sending the weight change") == 1


def test_local_dp_mod_sends_its_noised_weights(run_rounds, caplog):
    mod = importlib.import_module("flwr.client.mod").LocalDpMod(1.0, 1.0, 1.0, 1e-5)
    upload = run_rounds(create_app(TorchClient(), [mod]), create_model())[0]
    assert upload.direction == "weights"
    assert upload["0.weight"].std() == pytest.approx(np.sqrt(2 * np.log(1.25e5)), rel=0.4)
    assert caplog.text.count("sending the weight change") == 1


def test_a_client_that_trains_many_copies_is_not_recorded(run_rounds, caplog):
    client, inner_client = TorchClient(), TorchClient()
    client.fit = lambda *arguments: [inner_client.fit(*arguments) for _ in range(2)][-1]
    upload = run_rounds(client, create_model())[-1]
    inner_client.references[-1].check_change(upload)
    assert "over 3 copies of the model" in caplog.text
