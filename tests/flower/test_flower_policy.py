"""The policy's bounds hold in both Flower strategies, and noise separates no tied arrays."""

import importlib
import os

import numpy as np
import pytest
from support.scripted_rounds import (
    INITIAL_WEIGHTS,
    POLICY_SETTINGS,
    ScriptedRound,
    check_versions,
    create_script,
)

from layerfair import FairAggregator
from layerfair.aggregation import AggregationSettings

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"  # Flower reads it on import.
flwr = pytest.importorskip("flwr")
adapter = pytest.importorskip("layerfair.flower")
ClientProxy = importlib.import_module("flwr.server.client_proxy").ClientProxy
TIED_WEIGHTS = {name: np.arange(6, dtype=np.float32).reshape(2, 3) for name in ("a.w", "b.w")}


class ScriptedClient(flwr.client.NumPyClient):
    def __init__(self, item, member):
        self.item, self.member = item, member

    def fit(self, arrays, config):
        base = dict(zip(INITIAL_WEIGHTS, arrays, strict=True))
        delta = self.item.create_delta(self.member, base)
        return [array + delta[name] for name, array in base.items()], 100, {}

    def evaluate(self, arrays, config):
        return self.item.losses[self.member], 100, {}


class NoisingClient(flwr.client.NumPyClient):
    """Adds 1 to every value, and noise that differs between the arrays."""

    def fit(self, arrays, config):
        return [arrays[0] + 1.25, arrays[1] + 0.75], 100, {}

    def evaluate(self, arrays, config):
        return 1.0, 100, {}


class InProcessProxy(ClientProxy):
    fit = evaluate = get_properties = get_parameters = reconnect = None

    def __init__(self, node_id, client):
        super().__init__(str(node_id))
        self.fit = lambda ins, timeout, group_id: client.to_client().fit(ins)
        self.evaluate = lambda ins, timeout, group_id: client.to_client().evaluate(ins)


class InProcessGrid:
    def __init__(self, clients):
        self.clients = clients

    def get_node_ids(self):
        return list(self.clients)

    def send_and_receive(self, messages, *, timeout=None):
        return [self.create_reply(message) for message in messages]

    def create_reply(self, message):
        client, records = self.clients[message.metadata.dst_node_id], flwr.app
        arrays = message.content["arrays"].to_numpy_ndarrays()
        metrics = {"num-examples": 100, "loss": client.evaluate(arrays, {})[0]}
        content = {"metrics": records.MetricRecord(metrics)}
        if message.metadata.message_type == "train":
            content["arrays"] = records.ArrayRecord(client.fit(arrays, {})[0])
        return records.Message(records.RecordDict(content), reply_to=message)


def run_server_strategy(weights, rounds, **options):
    """`rounds` has each round's clients by node ID. Yield each round's arrays."""
    strategy = adapter.FairStrategy(tensor_names=list(weights), aggregator_options=options)
    parameters = flwr.common.ndarrays_to_parameters(list(weights.values()))
    for number, clients in enumerate(rounds, 1):
        manager = flwr.server.SimpleClientManager()
        for node_id, client in clients.items():
            manager.register(InProcessProxy(node_id, client))
        server = flwr.server.Server(client_manager=manager, strategy=strategy)
        server.parameters = parameters
        parameters = server.fit_round(number, None)[0]
        yield flwr.common.parameters_to_ndarrays(parameters)


def run_message_strategy(weights, rounds, **options):
    identity = importlib.import_module("flwr.supercore.task_identity").TaskIdentity
    identity.run_id = identity.node_id = identity.task_id = 1
    strategy = adapter.FairMessageStrategy(tensor_names=list(weights), aggregator_options=options)
    arrays = flwr.app.ArrayRecord(list(weights.values()))
    for number, clients in enumerate(rounds, 1):
        grid = InProcessGrid({100 + node_id: client for node_id, client in clients.items()})
        messages = strategy.configure_train(number, arrays, flwr.app.ConfigRecord(), grid)
        arrays, _ = strategy.aggregate_train(number, grid.send_and_receive(messages))
        yield arrays.to_numpy_ndarrays()


each_strategy = pytest.mark.parametrize("run_rounds", [run_server_strategy, run_message_strategy])


@each_strategy
def test_strategy_bounds_history_and_influence_and_forgets_discarded_updates(run_rounds):
    script = create_script(ScriptedRound(dict.fromkeys(range(7), 50.0)))
    rounds = [{member: ScriptedClient(item, member) for member in item.losses} for item in script]
    results = run_rounds(INITIAL_WEIGHTS, rounds, settings=AggregationSettings(**POLICY_SETTINGS))
    versions = [dict(zip(INITIAL_WEIGHTS, arrays, strict=True)) for arrays in results]
    check_versions([INITIAL_WEIGHTS, *versions], script)


@each_strategy
def test_strategy_averages_the_noise_on_tied_arrays(run_rounds):
    clients = {0: NoisingClient(), 1: NoisingClient()}
    (arrays,) = run_rounds(TIED_WEIGHTS, [clients], tied_names=[list(TIED_WEIGHTS)])
    np.testing.assert_array_equal(*arrays)
    np.testing.assert_allclose(arrays[0], TIED_WEIGHTS["a.w"] + 1, rtol=1e-5)


class FailingClient(flwr.client.NumPyClient):
    """Takes the step in `config`. It raises for a step of 0, or a weight above `max_weight`."""

    def __init__(self, max_weight=50):
        self.max_weight = max_weight

    def fit(self, arrays, config):
        if arrays[0][0] > self.max_weight or not config["step"]:
            raise ValueError("the training failed")
        return [arrays[0] + config["step"]], 100, {"step": config["step"]}

    def evaluate(self, arrays, config):
        return np.nan if arrays[0][0] > 50 else float(0.9 ** arrays[0][0]), 100, {}


@pytest.mark.parametrize(("accept_failures", "max_weight"), [(True, 50), (False, np.inf)])
def test_strategy_restores_a_version_on_which_training_fails(accept_failures, max_weight):
    steps, weights, manager = [0.1, 0.1, 0, 0.1, 1000, 0.1], [], flwr.server.SimpleClientManager()
    for node_id, client in enumerate([FailingClient(), FailingClient(), FailingClient(max_weight)]):
        manager.register(InProcessProxy(node_id, client))
    strategy = adapter.FairStrategy(
        accept_failures=accept_failures,
        aggregator_options={"strategy": "average"},
        initial_parameters=flwr.common.ndarrays_to_parameters([np.zeros(2)]),
        on_fit_config_fn=lambda number: {"step": steps[number - 1]},
        fit_metrics_aggregation_fn=lambda metrics: metrics[0][1],
        evaluate_fn=lambda number, arrays, config: weights.append(arrays[0][0]),
    )
    flwr.server.Server(client_manager=manager, strategy=strategy).fit(len(steps), None)
    assert weights == pytest.approx([0, 0.1, 0.2, 0.2, 0.3, 1000.3, 0.3])


@pytest.mark.parametrize("message_type", ["train", "evaluate"])
def test_message_strategy_logs_the_error_of_a_node(monkeypatch, caplog, message_type):
    create_valid_reply = InProcessGrid.create_reply

    def create_reply(grid, message):
        if (message.metadata.dst_node_id, message.metadata.message_type) == (101, message_type):
            return flwr.app.Message(flwr.app.Error(2, "the rows are missing"), reply_to=message)
        return create_valid_reply(grid, message)

    monkeypatch.setattr(InProcessGrid, "create_reply", create_reply)
    rounds = [{0: NoisingClient(), 1: NoisingClient()}]
    list(run_message_strategy(TIED_WEIGHTS, rounds, tied_names=[list(TIED_WEIGHTS)]))
    assert f"client 101 failed in {message_type}: the rows are missing" in caplog.text


def test_strategy_keeps_a_bounded_number_of_earlier_connections(monkeypatch):
    aggregate, removed_ids = FairAggregator.aggregate, []

    def record_removals(*arguments, **options):
        removed_ids.extend(options.get("removed_member_ids", ()))
        return aggregate(*arguments, **options)

    monkeypatch.setattr(FairAggregator, "aggregate", record_removals)
    rounds = [dict.fromkeys((0, number), NoisingClient()) for number in range(1, 7)]
    assert len(list(run_server_strategy(TIED_WEIGHTS, rounds, tied_names=[]))) == 6
    assert removed_ids == ["1", "2", "3"]
