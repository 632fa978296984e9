"""A small training whose gradient update is computed independently of the recorder."""

import numpy as np
from support.torch_models import FEATURES, LABELS, nn, torch

from layerfair import Client
from layerfair.tensors.gradients import Delta
from layerfair.tensors.model_file import view_weights

BATCHES = list(zip(FEATURES.split(64), LABELS.split(64), strict=True))


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 2))


def compute_loss(model, batch):
    return nn.functional.cross_entropy(model(batch[0]).float(), batch[1])


class Reference:
    """Create it before training, and call `add_gradients` where an optimizer applies them."""

    def __init__(self, model):
        self.model = model
        self.base = {name: tensor.double().clone() for name, tensor in model.state_dict().items()}
        self.sums = {name: torch.zeros(p.shape).double() for name, p in model.named_parameters()}

    def add_gradients(self, factor=1.0, prefix=""):
        for name, parameter in self.model.named_parameters():
            if parameter.grad is not None and name.startswith(prefix):
                self.sums[name] += factor * parameter.grad.detach().to_dense().double()

    def train_epoch(self, optimizer, after_step=lambda index: None):
        for index, batch in enumerate(BATCHES):
            self.model.zero_grad()
            compute_loss(self.model, batch).backward()
            self.add_gradients()
            optimizer.step()
            after_step(index)

    def compute_change(self):
        state = self.model.state_dict()
        return {name: state[name].double() - base for name, base in self.base.items()}

    def compute_gradient_update(self):
        change = self.compute_change()
        change_norm = torch.cat([change[name].flatten() for name in self.sums]).norm()
        sum_norm = torch.cat([total.flatten() for total in self.sums.values()]).norm()
        return change | {name: -total * change_norm / sum_norm for name, total in self.sums.items()}

    def check_gradient(self, delta, **overrides):
        assert delta.direction == "gradient"
        assert_arrays_close(delta, self.compute_gradient_update() | overrides)

    def check_change(self, delta):
        assert delta.direction == "weights"
        assert_arrays_close(delta, self.compute_change())


def assert_arrays_close(delta, expected):
    assert delta.keys() == expected.keys()
    for name, array in delta.items():
        assert (array.dtype, array.shape) == (np.float32, expected[name].shape)
        np.testing.assert_allclose(array, expected[name], rtol=1e-4, atol=1e-7, err_msg=name)


def capture_uploads(monkeypatch):
    """Return a list that receives each float32 update file that a Client sends, as a Delta."""
    uploads, submit_file = [], Client.submit_file

    def capture_file(client, model, file, *arguments, **options):
        arrays, header = view_weights(np.frombuffer(b"".join(file.iterate_blocks()), np.uint8))
        uploads.append(Delta(arrays, header.metadata.get("layerfair.update_direction", "weights")))
        return submit_file(client, model, file, *arguments, **options)

    monkeypatch.setattr(Client, "submit_file", capture_file)
    return uploads
