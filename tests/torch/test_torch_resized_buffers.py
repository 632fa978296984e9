"""Local buffers that training resizes do not prevent loading earlier local tensors."""

import pytest
from support.commands import run_command
from support.torch_models import adapter, create_cluster, evaluate, nn, torch, train

from layerfair import Client
from layerfair.errors import InvalidModelError
from layerfair.torch.local_model import ModuleState

LOCAL_PATTERNS = ["1.*", "2.*"]


class Cache(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("maximum", torch.zeros(0))

    def forward(self, features):
        self.maximum = features.detach().amax(0)
        return features


def create_observer():
    return torch.ao.quantization.PerChannelMinMaxObserver(ch_axis=1)


def create_model(create_layer, class_count=2):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 4), create_layer(), nn.Linear(4, class_count))


@pytest.mark.parametrize("create_layer", [create_observer, Cache])
def test_a_rollback_reverts_local_tensors_beside_a_resized_buffer(tmp_path, create_layer):
    model, options = create_model(create_layer), {"local_tensors": LOCAL_PATTERNS}
    with (
        create_cluster(tmp_path, model, **options) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        adapter.run_member(kit_directory, model, train, evaluate, round_count=1, **options)
        run_command(cluster.admin_kit, "model", "rollback", 0)
        client.fetch_model(after_version=1, timeout=60)
        adapter.run_member(kit_directory, model, lambda _: None, evaluate, once=True, **options)
    assert model[2].weight.equal(create_model(create_layer)[2].weight)
    assert create_layer is Cache or model[1].min_val.shape == (0,)


def test_the_best_version_loads_with_resized_observers(tmp_path):
    model, options = create_model(create_observer), {"round_count": 2, "keep_best_of": 1}
    with create_cluster(tmp_path, model, LOCAL_PATTERNS) as cluster:
        kit_directory = cluster.member_kits["a"]
        adapter.run_member(
            kit_directory, model, train, evaluate, local_tensors=LOCAL_PATTERNS, **options
        )
        assert adapter.load_best_model(kit_directory, loaded := create_model(create_observer)) == 2
        with pytest.raises(InvalidModelError, match="does not match"):
            adapter.load_best_model(kit_directory, create_model(create_observer, 3))
    assert all(loaded.state_dict()[n].equal(t) for n, t in model.state_dict().items())


@pytest.mark.parametrize("create_layer", [create_observer, Cache])
def test_selecting_loadable_tensors_leaves_the_module_unchanged(tmp_path, create_layer):
    state = ModuleState(create_model(create_layer), LOCAL_PATTERNS, tmp_path)
    initial = state.get_local_weights()
    train(state.module)
    trained = {name: tensor.clone() for name, tensor in state.module.state_dict().items()}
    assert state.select_loadable_weights(initial)["2.bias"] is initial["2.bias"]
    assert all(trained[name].equal(tensor) for name, tensor in state.module.state_dict().items())
    other_state = ModuleState(create_model(create_layer, 3), LOCAL_PATTERNS, tmp_path)
    assert not state.select_loadable_weights(other_state.get_local_weights())
