"""Changes that a `train` override makes to tensors are distinguished from those of training."""

import pytest
from support.gradients import capture_uploads
from support.torch_models import adapter, create_cluster, evaluate, nn, torch, train

from layerfair.errors import InvalidUpdateError


class AdaptedLinear(nn.Linear):
    """Merges its adapter in evaluation mode, and has a teacher that no optimizer trains."""

    def __init__(self):
        torch.manual_seed(0)
        super().__init__(8, 2)
        self.adapter = nn.Parameter(torch.randn(2, 8))
        self.teacher = nn.Parameter(torch.ones(2), requires_grad=False)

    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
        return super().train(mode)

    def forward(self, features):
        return super().forward(features) + (features @ self.adapter.T if self.training else 0)


@pytest.mark.parametrize(("dtype", "change"), [(torch.float32, 2**-20), (torch.bfloat16, 2**-3)])
def test_a_small_change_of_an_unmerged_frozen_parameter_is_refused(tmp_path, dtype, change):
    model = AdaptedLinear().to(dtype)

    def update_teacher(module):
        module.teacher.data += change

    with (
        create_cluster(tmp_path, model) as cluster,
        pytest.raises(InvalidUpdateError, match="'teacher' is declared frozen"),
    ):
        adapter.run_member(cluster.member_kits["a"], model, update_teacher, evaluate, once=True)


def test_a_parameter_that_is_frozen_after_its_training_is_sent(tmp_path, monkeypatch):
    model, uploads = AdaptedLinear().bfloat16(), capture_uploads(monkeypatch)
    with create_cluster(tmp_path, model) as cluster:
        for _ in adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, once=True):
            model.bias.sum().backward()
            torch.optim.SGD([model.bias], 0.01).step()
            model.bias.requires_grad_(False)
    assert (uploads[0]["bias"] < 0).all()


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("modes", [(True, False), (False, True), (False, False)])
def test_record_update_refuses_a_merge_at_either_end(modes, is_frozen):
    def train_between_modes(first_mode, last_mode):
        with adapter.record_update(model.train(first_mode)) as update:
            train(model.train())
            model.train(last_mode)
        return update

    (model := AdaptedLinear()).weight.requires_grad_(not is_frozen)
    with pytest.raises(InvalidUpdateError, match=r"'weight'.* adapter.* training mode"):
        train_between_modes(*modes)
    assert model.training == modes[1]
    assert train_between_modes(True, True).direction == "gradient"


def test_record_update_accepts_an_override_that_changes_no_tensor():
    class OverridingSequential(nn.Sequential):
        def train(self, mode=True):
            return super().train(mode)

    model = OverridingSequential(nn.BatchNorm1d(8), nn.Linear(8, 2)).eval()
    with adapter.record_update(model) as update:
        train(model.train())
        model.eval()
    assert update.direction == "gradient"
    assert update.delta["0.running_mean"].any()
    assert not any(module.training for module in model.modules())


def test_the_rounding_errors_of_many_merges_are_not_a_change(tmp_path, monkeypatch):
    model, uploads = AdaptedLinear(), capture_uploads(monkeypatch)
    model.weight.requires_grad_(False)
    with create_cluster(tmp_path, model) as cluster:
        for _ in adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, once=True):
            weight, optimizer = model.weight.clone(), torch.optim.SGD([model.adapter], 0.01)
            for _ in range(1000):
                model.adapter.grad = model.adapter.detach().sign().neg()
                optimizer.step()
                model.eval().train()
            error = (model.weight - weight).abs().max() / weight.abs().max()
            assert error > 32 * torch.finfo(torch.float32).eps
    assert uploads[0].direction == "gradient"


def test_a_larger_change_of_a_merged_weight_is_explained(tmp_path, caplog):
    (model := AdaptedLinear()).weight.requires_grad_(False)

    def change_weight(module):
        module.weight.data += 0.01

    with create_cluster(tmp_path, model) as cluster, pytest.raises(InvalidUpdateError):
        adapter.run_member(cluster.member_kits["a"], model, change_weight, evaluate, once=True)
    assert "eval() merges into 'weight'" in caplog.text
