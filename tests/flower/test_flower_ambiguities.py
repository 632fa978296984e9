"""Where the Flower adapters must infer something, they are right or refuse."""

import importlib
import os
import time
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from support.gradients import BATCHES, capture_uploads, compute_loss, create_model
from support.torch_models import create_cluster, nn, torch

from layerfair import FairAggregator, InvalidUpdateError, MemberUpdate
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.tensors.model_file import import_model

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"  # Flower reads it on import.
flwr = pytest.importorskip("flwr")
adapter = pytest.importorskip("layerfair.flower")


class ModuleClient(flwr.client.NumPyClient):
    def __init__(self, model, edit_module=lambda: None, loss_factors=(1, 1, 1)):
        self.model, self.edit_module, self.loss_factors = model, edit_module, iter(loss_factors)
        self.optimizer = torch.optim.Adam(model.parameters())

    def fit(self, arrays, config):
        names = self.model.state_dict()
        self.model.load_state_dict(dict(zip(names, map(torch.tensor, arrays), strict=True)))
        self.edit_module()
        self.optimizer.zero_grad()
        (compute_loss(self.model, BATCHES[0]) * next(self.loss_factors)).backward()
        self.optimizer.step()
        self.edit_module()
        return [tensor.numpy() for tensor in self.model.state_dict().values()], 64, {}

    def evaluate(self, arrays, config):
        return 1.0, 10, {}


@pytest.mark.parametrize(
    ("name", "direction"), [("2.bias", "weights"), ("unused", "weights"), ("count", "gradient")]
)
def test_a_small_parameter_that_is_edited_is_no_buffer(tmp_path, monkeypatch, name, direction):
    model, uploads = create_model(), capture_uploads(monkeypatch)
    model.unused = nn.Parameter(torch.zeros(3))
    model.register_buffer("count", torch.zeros(2))
    client = ModuleClient(model, lambda: model.state_dict()[name].add_(0.01))
    with create_cluster(tmp_path, model) as cluster:
        adapter.run_member(cluster.member_kits["a"], client, once=True)
    assert uploads[0].direction == direction


@pytest.mark.parametrize("direction", ["gradient", "weights"])
def test_a_kept_optimizer_trains_again_after_a_divergence(tmp_path, monkeypatch, direction):
    model, uploads = create_model(), capture_uploads(monkeypatch)
    client = ModuleClient(model, loss_factors=(1, torch.nan, 1))
    with create_cluster(tmp_path, model) as cluster:
        adapter.run_member(
            cluster.member_kits["a"], client, round_count=3, update_direction=direction
        )
    assert [upload["0.weight"].any() for upload in uploads] == [True, False, True]


def test_a_reply_with_two_records_of_one_key_is_refused(tmp_path):
    app, records = flwr.clientapp.ClientApp(), flwr.app

    @app.train()
    def train(message, context):
        content = dict.fromkeys(("arrays", "momentum"), message.content["arrays"])
        return records.Message(records.RecordDict(content), reply_to=message)

    @app.evaluate()
    def evaluate(message, context):
        metrics = records.MetricRecord({"loss": 1.0, "num-examples": 10})
        return records.Message(records.RecordDict({"metrics": metrics}), reply_to=message)

    with (
        create_cluster(tmp_path, create_model()) as cluster,
        pytest.raises(InvalidUpdateError, match=r"several ArrayRecords .* '0\.bias'"),
    ):
        adapter.run_member(cluster.member_kits["a"], app, once=True)


@pytest.mark.parametrize("values", [(0, 1, 0), (-0.3, 1.7, -0.1), (0, 1, 0, 1, 0), (1, 0, 1, 0)])
def test_a_possible_variance_before_another_vector_needs_names(tmp_path, values):
    arrays = [np.ones((4, 4), np.float32), *(np.full(4, value, np.float32) for value in values)]
    with pytest.raises(InvalidModelError, match="BatchNorm variance"):
        adapter.save_initial_model(arrays, tmp_path / "model")


def count_layers(directory, arrays, names, **options):
    adapter.save_initial_model(arrays, directory / "model", names, **options)
    return len(import_model(directory / "model", directory / "imported").layers)


@pytest.mark.parametrize("has_names", [False, True])
def test_copies_of_a_block_are_separate_layers(tmp_path, has_names):
    block = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)
    state = nn.TransformerEncoder(block, 3).state_dict()
    arrays, names = [tensor.numpy() for tensor in state.values()], list(state) * has_names
    with pytest.raises(InvalidModelError, match="tied_names"):
        count_layers(tmp_path, arrays, names)
    assert count_layers(tmp_path, arrays, names, tied_names=[]) == 3 * (6 if has_names else 4)


def test_ties_are_found_by_memory_or_declared(tmp_path):
    matrix, bias = np.arange(4, dtype=np.float32).reshape(2, 2), np.zeros(2, np.float32)
    names = ["0.weight", "0.bias", "1.weight", "1.bias"]
    assert count_layers(tmp_path, [matrix, bias, matrix[:], bias.copy()], names) == 1
    copies = [array.copy() for array in (matrix, bias) * 2]
    assert count_layers(tmp_path, copies, names, tied_names=[names[::2]]) == 1
    with pytest.raises(InvalidModelError, match="unknown tensor 'weight'"):
        count_layers(tmp_path, copies, names, tied_names=[["0.weight", "weight"]])


@pytest.mark.parametrize("member_count", [5, 150])
def test_blocks_that_are_tied_after_all_stay_equal(member_count):
    generator = np.random.default_rng(0)

    def create_weights():
        weight, head = generator.standard_normal((2, 64, 64), np.float32)
        return {"block.0.weight": weight, "block.1.weight": weight.copy(), "head.weight": head}

    aggregator = FairAggregator(create_weights(), tied_names=[])
    for _ in range(3):
        updates = [
            MemberUpdate(str(i), create_weights(), 1 + i / 50, 10) for i in range(member_count)
        ]
        weights = aggregator.aggregate(updates).weights
    assert np.array_equal(weights["block.0.weight"], weights["block.1.weight"])


def create_strategy(accuracy):
    """Return a FairStrategy, and a manager of two clients that report `accuracy`."""
    status, manager = flwr.common.Status(flwr.common.Code.OK, ""), flwr.server.SimpleClientManager()
    result = flwr.common.EvaluateRes(status, 1.0, 10, {"accuracy": accuracy})
    for client_id in "ab":
        calls = {"evaluate": Mock(return_value=result), "fit": Mock(), "reconnect": Mock()}
        manager.register(SimpleNamespace(cid=client_id, **calls))
    return adapter.FairStrategy(), manager


def create_parameters(value):
    return flwr.common.ndarrays_to_parameters([np.full(4, value, np.float32)])


def test_the_strategy_refuses_an_invalid_evaluation():
    strategy, manager = create_strategy(90.0)
    server = flwr.server.Server(client_manager=manager, strategy=strategy)
    server.parameters = create_parameters(0)
    with pytest.raises(InvalidUpdateError, match="accuracy"):
        server.fit_round(1, None)
    assert [client.reconnect.call_count for client in manager.all().values()] == [1, 1]


def test_the_strategy_evaluates_a_new_client_within_the_round_timeout():
    strategy, manager = create_strategy(0.9)
    blocked = manager.all()["b"]
    blocked.evaluate.side_effect = lambda ins, timeout, group_id: (
        time.sleep(min(timeout, 1)) or 1 / 0
    )
    server = flwr.server.Server(client_manager=manager, strategy=strategy)
    server.parameters = create_parameters(0)
    server.fit_round(1, 0.1)
    assert blocked.evaluate.call_args.kwargs["timeout"] == 0.1
    assert not blocked.fit.called


def test_the_strategy_evaluates_clients_whose_proxies_a_workflow_bypasses():
    strategy, manager = create_strategy(0.9)
    status = flwr.common.Status(flwr.common.Code.OK, "")
    result = flwr.common.FitRes(status, create_parameters(1), 10, {})
    instructions = strategy.configure_fit(1, create_parameters(0), manager)
    metrics = strategy.aggregate_fit(1, [(client, result) for client, _ in instructions], [])[1]
    assert metrics == {"rejected_count": 0}


def test_the_strategies_refuse_weights_that_a_wrapper_changed():
    strategy, manager = create_strategy(0.9)
    for server_round in (1, 2):
        strategy.configure_fit(server_round, create_parameters(0), manager)
    with pytest.raises(ConfigurationError, match="central differential privacy"):
        strategy.configure_fit(3, create_parameters(0.1), manager)

    identity = importlib.import_module("flwr.supercore.task_identity").TaskIdentity
    identity.run_id = identity.node_id = identity.task_id = 1
    grid = SimpleNamespace(get_node_ids=lambda: [1, 2], send_and_receive=lambda *_, **__: [])
    strategy, config = adapter.FairMessageStrategy(), flwr.app.ConfigRecord()
    strategy.configure_train(1, flwr.app.ArrayRecord([np.zeros(4)]), config, grid)
    with pytest.raises(ConfigurationError, match="central differential privacy"):
        strategy.configure_train(2, flwr.app.ArrayRecord([np.ones(4)]), config, grid)


@pytest.mark.parametrize(
    ("read_arrays", "needs_order"),
    [
        (lambda record: record.to_numpy_ndarrays(), True),
        (lambda record: record.to_numpy_ndarrays(keep_input=False), True),
        (lambda record: record.to_torch_state_dict(), False),
        (lambda record: (record.to_numpy_ndarrays(), record.to_torch_state_dict()), False),
        (lambda record: (list(record), record.to_numpy_ndarrays(keep_input=False)), False),
        (lambda record: (record.to_numpy_ndarrays(), record["a"]), False),
        (lambda record: (record.to_numpy_ndarrays(), record.items()), False),
    ],
)
def test_an_evaluation_that_reads_named_arrays_by_position_needs_their_order(
    read_arrays, needs_order
):
    app, records = flwr.clientapp.ClientApp(), flwr.app

    @app.evaluate()
    def evaluate(message, context):
        read_arrays(message.content["arrays"])
        metrics = records.MetricRecord({"loss": 0.5, "num-examples": 10})
        return records.Message(records.RecordDict({"metrics": metrics}), reply_to=message)

    def evaluate_names(names, has_order=False):
        context = records.Context(0, 0, {}, records.RecordDict(), {})
        trainer = adapter.clients.create_trainer(app, context, None, has_order)
        return trainer.evaluate(dict.fromkeys(names, np.zeros(2)), {})[0]

    assert evaluate_names("ab", has_order=True) == evaluate_names("a") == 0.5
    if needs_order:
        with pytest.raises(InvalidModelError, match="pass tensor_names"):
            evaluate_names("ab")
    else:
        assert evaluate_names("ab") == 0.5
