import os

import numpy as np
import pytest

from layerfair import Client, FairAggregator
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError
from layerfair.tensors.model_file import import_model

os.environ.setdefault("KERAS_BACKEND", "torch")
os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
keras = pytest.importorskip("keras")
flwr = pytest.importorskip("flwr")
adapter = pytest.importorskip("layerfair.flower")

FEATURES = 0.2 * np.random.default_rng(0).standard_normal((128, 6), np.float32)
LABELS = (FEATURES.sum(axis=1) > 0).astype(np.float32)
LAYOUTS = pytest.mark.parametrize(
    ("is_warm", "norm_options"),
    [
        (True, {}),
        (False, {"scale": False}),
        (False, {"center": False}),
        (True, {"scale": False, "center": False}),
    ],
)


class KerasClient(flwr.client.NumPyClient):
    def __init__(self, is_warm, norm_options):
        keras.utils.set_random_seed(0)
        self.model = keras.Sequential(
            [
                keras.Input((6,)),
                keras.layers.Dense(12, trainable=False),
                keras.layers.Dense(8),
                keras.layers.BatchNormalization(momentum=0.5, **norm_options),
                keras.layers.Dropout(0.1),
                keras.layers.Dense(1, activation="sigmoid"),
            ]
        )
        self.model.compile(keras.optimizers.SGD(0.05), "binary_crossentropy", metrics=["accuracy"])
        self.losses = []
        if is_warm:
            self.fit(self.model.get_weights(), {})

    def fit(self, parameters, config):
        self.model.set_weights(parameters)
        self.model.fit(FEATURES, LABELS, verbose=0)
        return self.model.get_weights(), len(LABELS), {}

    def evaluate(self, parameters, config):
        self.model.set_weights(parameters)
        loss, accuracy = self.model.evaluate(FEATURES, LABELS, verbose=0)
        self.losses.append(loss)
        return loss, len(LABELS), {"accuracy": accuracy}


@LAYOUTS
def test_arrays_with_unidentifiable_statistics_need_names(tmp_path, is_warm, norm_options):
    model = KerasClient(is_warm, norm_options).model
    with pytest.raises(InvalidModelError, match=r"BatchNorm variance.*tensor_names"):
        adapter.save_initial_model(model.get_weights(), tmp_path / "model")
    parameters = flwr.common.ndarrays_to_parameters(model.get_weights())
    with pytest.raises(InvalidModelError, match="tensor_names"):
        adapter.FairStrategy().configure_fit(1, parameters, None)
    weights = dict(zip([w.path for w in model.weights], model.get_weights(), strict=True))
    assert [layer.size for layer in FairAggregator(weights).schema.layers if layer.is_buffer] == [
        16
    ]


@LAYOUTS
def test_a_keras_model_declares_its_statistics_and_frozen_layers(tmp_path, is_warm, norm_options):
    adapter.save_initial_model(KerasClient(is_warm, norm_options).model, tmp_path / "model")
    schema = import_model(tmp_path / "model", tmp_path / "imported")
    sizes = {layer.name: layer.size for layer in schema.layers if layer.is_buffer}
    assert sizes == {"(statistics of layer1)": 16, "(frozen tensors)": 84}
    assert sum(tensor.is_variance for tensor in schema.tensors) == 1


def test_a_warm_started_keras_model_trains_through_a_cluster(tmp_path):
    client = KerasClient(True, {"scale": False})
    adapter.save_initial_model(client.model, tmp_path / "model")
    rounds = RoundSettings(round_seconds=0.2)
    with LocalCluster.create(tmp_path, tmp_path / "model", 1, ["a"], rounds=rounds) as cluster:
        adapter.run_member(cluster.member_kits["a"], client, round_count=8)
        with Client(cluster.member_kits["a"]) as member:
            assert (member.fetch_model().weights["layer1.array6_running_var"] > 0).all()
    assert np.isfinite(client.losses).all()
    assert client.losses[-1] < client.losses[0]
