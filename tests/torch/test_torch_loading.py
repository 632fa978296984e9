"""A version is loaded as `load_state_dict` would load it, or refused."""

import shutil

import pytest
from support.members import EVALUATION
from support.torch_models import Network, adapter, create_cluster, evaluate, nn, torch, train

from layerfair.errors import InvalidModelError


class QuantizedLinear(nn.Linear):
    """Like bitsandbytes' Linear4bit, saves a key that it does not load."""

    def __init__(self, absmax):
        super().__init__(2, 2)
        self.absmax = torch.tensor([absmax])

    def _save_to_state_dict(self, destination, prefix, keep_vars):
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination[prefix + "weight.absmax"] = self.absmax


def test_a_key_that_the_module_ignores_must_equal_the_published_one(tmp_path):
    with create_cluster(tmp_path, QuantizedLinear(1.0)) as cluster:
        kit_directory = cluster.member_kits["a"]
        with pytest.raises(InvalidModelError, match=r"ignores or alters \['weight\.absmax'\]"):
            next(adapter.iterate_rounds(kit_directory, QuantizedLinear(2.0), lambda _: EVALUATION))
        with pytest.raises(InvalidModelError, match="absmax"):
            adapter.load_latest_model(kit_directory, QuantizedLinear(2.0))
        assert adapter.load_latest_model(kit_directory, QuantizedLinear(1.0)) == 0


class VersionedLinear(nn.Linear):
    """Like torchvision's MNASNet, requires the version in the state_dict's metadata."""

    _version = 2

    def _load_from_state_dict(self, state, prefix, metadata, *arguments):
        if metadata.get("version") != 2:
            raise ValueError(f"version should be 2, received {metadata}")
        super()._load_from_state_dict(state, prefix, metadata, *arguments)


def test_modules_receive_the_metadata_of_the_state_dict(tmp_path):
    def create_model(epsilon):
        observer = torch.ao.quantization.MinMaxObserver(eps=epsilon)
        return nn.Sequential(VersionedLinear(2, 2), observer)

    published, model = create_model(0.25), create_model(0.5)
    with create_cluster(tmp_path, published) as cluster:
        adapter.load_latest_model(cluster.member_kits["a"], model)
    torch.testing.assert_close(model.state_dict(), published.state_dict(), rtol=0, atol=0)


def test_lost_local_tensors_are_reported_but_a_first_start_is_not(tmp_path, caplog):
    def run_round(member_id):
        kit_directory = cluster.member_kits[member_id]
        options = {"local_tensors": ["head.*"], "round_count": 2}
        adapter.run_member(kit_directory, Network(), train, evaluate, **options)

    with create_cluster(tmp_path, Network()) as cluster:
        for member_id in "aab":
            run_round(member_id)
        assert "local tensors" not in caplog.text
        shutil.rmtree(cluster.member_kits["a"] / "state")
        run_round("a")
    assert caplog.text.count("local tensors ['head.bias', 'head.weight'] are not saved") == 1
    assert "restore local.safetensors" in caplog.text
