import importlib
import os
import socket
import threading

import ml_dtypes
import numpy as np
import pytest
from support.cluster import start_cluster, wait_until

from layerfair import Client, Evaluation, FairAggregator, InvalidUpdateError, MemberUpdate
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError
from layerfair.protocol.evaluation import validate_evaluation
from layerfair.rounds.evaluations import reduce_evaluation

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"  # Flower reads it on import.
flwr = pytest.importorskip("flwr")
adapter = pytest.importorskip("layerfair.flower")
conversion = pytest.importorskip("layerfair.flower.conversion")


def create_arrays():
    """Twelve arrays of equal shape: their order follows neither from shapes nor from sorting."""
    return [np.full((2, 3), index, np.float32) for index in range(12)]


class QuadraticClient(flwr.client.NumPyClient):
    """Minimizes the distance to the initial arrays plus `offset`, in place."""

    def __init__(self, offset):
        self.targets = [array + np.float32(offset) for array in create_arrays()]
        self.losses = []

    def get_parameters(self, config):
        return create_arrays()

    def fit(self, parameters, config):
        for array, target in zip(parameters, self.targets, strict=True):
            array += 0.05 * (target - array)
        return parameters, 10, {}

    def evaluate(self, parameters, config):
        self.losses.append(float(np.mean((np.array(parameters) - self.targets) ** 2)))
        return (
            self.losses[-1],
            10,
            {"accuracy": 1 / (1 + self.losses[-1]), "auc": 0.75, "id": 7, "uses_local_tensors": 1},
        )


OFFSETS = [[1, 0, 0], [-0.2, 2, 0], [0, -0.1, 0.5]]


def aggregate_directly(round_count):
    names = conversion.generate_tensor_names(create_arrays())
    aggregator = FairAggregator(dict(zip(names, create_arrays(), strict=True)))
    for _ in range(round_count):
        base, updates, evaluations = aggregator.weights, [], {}
        for index, client in enumerate(map(QuadraticClient, OFFSETS)):
            loss, count, metrics = client.evaluate([base[name] for name in names], {})
            trained = client.fit([base[name].copy() for name in names], {})[0]
            delta = {name: array - base[name] for name, array in zip(names, trained, strict=True)}
            updates.append(MemberUpdate(str(index), delta, loss, count))
            evaluations[str(index)] = Evaluation(loss, metrics["accuracy"], count)
        aggregator.aggregate(updates, evaluations)
    return [aggregator.weights[name] for name in names]


@pytest.mark.parametrize(
    "wrap_client",
    [
        lambda client: client,
        lambda client: client.to_client(),
        lambda client: flwr.clientapp.ClientApp(
            lambda context: [client][context.node_config["partition-id"]].to_client()
        ),
        lambda client: create_client_app(client),
    ],
    ids=["NumPyClient", "Client", "client_fn", "messages"],
)
def test_a_client_joins_unchanged(tmp_path, wrap_client):
    client = QuadraticClient(1)
    adapter.save_initial_model(client.get_parameters({}), tmp_path / "model")
    rounds = RoundSettings(round_seconds=0.2)
    with LocalCluster.create(tmp_path, tmp_path / "model", 1, ["a"], rounds=rounds) as cluster:
        adapter.run_member(
            cluster.member_kits["a"],
            wrap_client(client),
            node_config={"partition-id": 0},
            on_evaluate_config_fn=lambda _: {"batch-size": 8},
            round_count=3,
        )
        with Client(cluster.member_kits["a"]) as member:
            report = wait_until(lambda: member.get_report(3))
    assert client.losses[0] == 1
    assert client.losses[3] < 0.9
    assert report["members"]["a"]["accuracy"] == pytest.approx(1 / (1 + client.losses[3]))
    assert report["members"]["a"]["metrics"] == {"auc": 0.75}
    assert report["members"]["a"]["uses_local_tensors"] is True


def test_named_tensors_need_an_order_and_accuracy_key_must_exist(tmp_path):
    names = [f"{letter}.weight" for letter in "lkjihgfedcba"]
    client = QuadraticClient(1)
    with start_cluster(tmp_path, dict(zip(names, create_arrays(), strict=True))) as cluster:
        kit_directory = cluster.member_kits["member-001"]
        with pytest.raises(InvalidModelError, match="tensor_names"):
            adapter.run_member(kit_directory, client, once=True)
        with pytest.raises(InvalidUpdateError, match=r"\['accuracy', 'auc'.*'f1'"):
            adapter.run_member(kit_directory, client, tensor_names=names, accuracy_key="f1")
    assert client.losses == [1]


def test_the_order_is_taken_from_the_pytorch_module_of_the_client(tmp_path):
    torch = pytest.importorskip("torch")
    client = QuadraticClient(1)
    client.net = torch.nn.Sequential(*[torch.nn.Linear(3, 2, bias=False) for _ in range(12)])
    weights = dict(zip(client.net.state_dict(), create_arrays(), strict=True))
    with start_cluster(tmp_path, weights) as cluster:
        adapter.run_member(cluster.member_kits["member-001"], client, once=True)
    assert client.losses == [1]


@pytest.mark.parametrize("counter", [[np.array(0)], []], ids=["pytorch", "keras"])
def test_positional_batch_norm_statistics_are_buffers(counter):
    vectors = [np.full(4, value, np.float32) for value in (0, 1, 0, 0, 1)]
    arrays = [np.ones((4, 4), np.float32), *vectors, *counter, np.ones((4, 2), np.float32)]
    names = conversion.generate_tensor_names(arrays)
    layers = FairAggregator(dict(zip(names, arrays, strict=True))).schema.layers
    assert [(layer.size, layer.is_buffer) for layer in layers] == [
        (28, False),
        (8, False),
        *[(1, True)] * len(counter),
        (8, True),
    ]


def test_the_strategy_equals_the_aggregator_on_a_flower_server():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    versions = []
    strategy = adapter.FairStrategy(
        min_fit_clients=3,
        min_available_clients=3,
        fraction_evaluate=0.5,
        evaluate_fn=lambda server_round, arrays, config: versions.append(arrays),
    )

    def start_clients(client_manager):
        """Flower calls this once it listens; its clients do not retry a refused connection."""
        for offset in OFFSETS:
            client = QuadraticClient(offset).to_client()
            options = {"client": client, "server_address": address, "insecure": True}
            threading.Thread(target=flwr.client.start_client, kwargs=options, daemon=True).start()

    strategy.initialize_parameters = start_clients
    config = flwr.server.ServerConfig(num_rounds=3)
    flwr.server.start_server(server_address=address, config=config, strategy=strategy)
    np.testing.assert_allclose(versions[3], aggregate_directly(3), atol=1e-4)


class InProcessGrid:
    """Delivers messages to real ClientApps, without Flower's simulation engine and Ray."""

    def __init__(self, clients):
        self.apps = {node_id: create_client_app(c) for node_id, c in enumerate(clients, start=10)}

    def get_node_ids(self):
        return list(self.apps)

    def push_messages(self, messages):
        context, self.replies = flwr.app.Context(1, 1, {}, flwr.app.RecordDict(), {}), {}
        for message in messages:
            message.metadata.__dict__["_message_id"] = message_id = message.object_id
            self.replies[message_id] = self.apps[message.metadata.dst_node_id](message, context)
        return list(self.replies)

    def pull_messages(self, message_ids):
        return [self.replies.pop(message_id) for message_id in message_ids]

    def send_and_receive(self, messages, *, timeout=None):
        return self.pull_messages(self.push_messages(messages))


def create_client_app(client):
    app, records = flwr.clientapp.ClientApp(), flwr.app

    @app.train()
    def train(message, context):
        arrays, count, _ = client.fit(message.content["arrays"].to_numpy_ndarrays(), {})
        metrics = records.MetricRecord({"num-examples": count})
        content = records.RecordDict({"arrays": records.ArrayRecord(arrays), "metrics": metrics})
        return records.Message(content, reply_to=message)

    @app.evaluate()
    def evaluate(message, context):
        assert message.content["config"]["batch-size"] == 8
        loss, count, metrics = client.evaluate(message.content["arrays"].to_numpy_ndarrays(), {})
        accuracy = metrics.pop("accuracy")
        values = {"eval_loss": loss, "eval_acc": accuracy, "num-examples": count, **metrics}
        content = records.RecordDict({"metrics": records.MetricRecord(values)})
        return records.Message(content, reply_to=message)

    return app


def run_message_strategy(clients, arrays, **options):
    # Flower's runtime sets these in a ServerApp process.
    identity = importlib.import_module("flwr.supercore.task_identity").TaskIdentity
    identity.run_id = identity.node_id = identity.task_id = 1
    return adapter.FairMessageStrategy(**options).start(
        InProcessGrid(clients),
        flwr.app.ArrayRecord(arrays),
        num_rounds=3,
        timeout=77,
        evaluate_config=flwr.app.ConfigRecord({"batch-size": 8}),
    )


def test_the_message_strategy_equals_the_aggregator_and_rejects_a_bad_client():
    bad_client = QuadraticClient(0)
    bad_client.fit = lambda arrays, config: ([array * np.nan for array in arrays], 10, {})
    bad_client.evaluate = lambda arrays, config: (
        np.nan,
        10,
        {"accuracy": 0.5, "auc": 0.5, "id": 7, "uses_local_tensors": 1},
    )
    result = run_message_strategy([*map(QuadraticClient, OFFSETS), bad_client], create_arrays())
    assert result.train_metrics_clientapp[3]["rejected_count"] == 1
    np.testing.assert_allclose(result.arrays.to_numpy_ndarrays(), aggregate_directly(3), atol=1e-4)


def test_the_message_strategy_names_loss_key_when_it_finds_no_loss():
    with pytest.raises(InvalidUpdateError, match=r"'eval_loss'.*set loss_key \(received 'mse'\)"):
        run_message_strategy(map(QuadraticClient, OFFSETS), create_arrays(), loss_key="mse")


class LowPrecisionClient(flwr.client.NumPyClient):
    """Holds its arrays in `dtype`, and trains only the second one."""

    def __init__(self, dtype=np.float16, returned_dtype=np.float16):
        self.dtype, self.returned_dtype = dtype, returned_dtype

    def get_parameters(self, config):
        return list(np.random.default_rng(0).standard_normal((2, 30, 30), np.float32))

    def fit(self, parameters, config):
        arrays = [parameters[0], parameters[1] + 0.1]
        return [array.astype(self.dtype).astype(self.returned_dtype) for array in arrays], 10, {}

    def evaluate(self, parameters, config):
        return 1.0, 10, {"accuracy": 0.5}


def train_one_version(directory, client):
    """Return the arrays of version 1."""
    adapter.save_initial_model(client.get_parameters({}), directory / "model")
    rounds = RoundSettings(round_seconds=0.2)
    with LocalCluster.create(directory, directory / "model", 1, ["a"], rounds=rounds) as cluster:
        adapter.run_member(cluster.member_kits["a"], client, round_count=1)
        with Client(cluster.member_kits["a"]) as member:
            return list(member.fetch_model().weights.values())


def check_only_the_second_array_changed(arrays):
    initial = LowPrecisionClient().get_parameters({})
    assert arrays[0].tobytes() == initial[0].tobytes()
    assert (arrays[1] > initial[1]).all()


@pytest.mark.parametrize("dtypes", [(np.float16, np.float16), (ml_dtypes.bfloat16, np.float32)])
def test_a_low_precision_member_does_not_change_untrained_weights(tmp_path, dtypes):
    check_only_the_second_array_changed(train_one_version(tmp_path, LowPrecisionClient(*dtypes)))


def test_low_precision_clients_of_a_strategy_do_not_change_untrained_weights():
    clients = [LowPrecisionClient(), LowPrecisionClient(np.float16, np.float64)]
    result = run_message_strategy(clients, clients[0].get_parameters({}))
    check_only_the_second_array_changed(result.arrays.to_numpy_ndarrays())


@pytest.mark.parametrize("result", [(-0.05, 10, {}), (0.0, 0, {})], ids=["regression", "no_rows"])
def test_a_client_without_an_accuracy_trains(tmp_path, result):
    client = LowPrecisionClient(np.float32, np.float32)
    client.evaluate = lambda parameters, config: result
    check_only_the_second_array_changed(train_one_version(tmp_path, client))


def test_a_client_app_exchanges_a_pytorch_state_dict_by_name(tmp_path):
    task = pytest.importorskip("support.torch_models")
    app, records, model = flwr.clientapp.ClientApp(), flwr.app, task.Network()

    @app.train()
    def train(message, context):
        assert message.content["config"]["server-round"] == 1
        model.load_state_dict(message.content["arrays"].to_torch_state_dict())
        task.train(model)
        content = records.RecordDict({"arrays": records.ArrayRecord(model.state_dict())})
        return records.Message(content, reply_to=message)

    @app.evaluate()
    def evaluate(message, context):
        model.load_state_dict(message.content["arrays"].to_torch_state_dict())
        values = {"nll": task.evaluate(model).loss, "num-examples": context.run_config["rows"]}
        content = records.RecordDict({"metrics": records.MetricRecord(values)})
        return records.Message(content, reply_to=message)

    with task.create_cluster(tmp_path, model) as cluster:
        options = {"run_config": {"rows": 256}, "round_count": 1}
        with pytest.raises(InvalidUpdateError, match=r"'nll'.*set loss_key"):
            adapter.run_member(cluster.member_kits["a"], app, **options)
        adapter.run_member(cluster.member_kits["a"], app, loss_key="nll", **options)
    assert task.evaluate(model).loss < task.evaluate(task.Network()).loss


def test_positional_layer_norm_weights_are_trainable():
    torch = pytest.importorskip("torch")
    state = torch.nn.TransformerEncoderLayer(8, 2).state_dict()
    names = conversion.generate_tensor_names([tensor.numpy() for tensor in state.values()])
    assert not [name for name in names if "running" in name]


def test_strategy_clients_train_with_a_negative_loss_or_no_rows():
    clients = [QuadraticClient(1), QuadraticClient(2)]
    clients[0].evaluate = lambda arrays, config: (-0.05, 10, {"accuracy": 0.5})
    clients[1].evaluate = lambda arrays, config: (np.nan, 0, {"accuracy": np.nan})
    result = run_message_strategy(clients, create_arrays())
    assert result.train_metrics_clientapp[3]["rejected_count"] == 0
    assert (np.array(result.arrays.to_numpy_ndarrays()) > create_arrays()).all()
    assert result.evaluate_metrics_clientapp[3]["eval_acc"] == 0.5


def test_strategy_trains_although_no_client_has_validation_rows():
    clients = [QuadraticClient(1), QuadraticClient(2)]
    for client in clients:
        client.evaluate = lambda arrays, config: (np.nan, 0, {"accuracy": np.nan})
    result = run_message_strategy(clients, create_arrays())
    assert (np.array(result.arrays.to_numpy_ndarrays()) > create_arrays()).all()


class DivergingClient(QuadraticClient):
    """Returns NaN for all weights other than the initial ones."""

    def fit(self, parameters, config):
        scale = np.nan if parameters[0].any() else 1
        return [scale * array for array in super().fit(parameters, config)[0]], 10, {}

    def evaluate(self, parameters, config):
        self.losses.append(np.nan if parameters[0].any() else 1.0)
        return self.losses[-1], 10, {"accuracy": 0.5}


def test_the_strategy_restores_a_version_on_which_every_client_diverges():
    clients = [DivergingClient(1), DivergingClient(2)]
    run_message_strategy(clients, create_arrays())
    np.testing.assert_array_equal(clients[0].losses[:3], [1, np.nan, 1])


def test_default_accuracy_keys_match_in_any_case():
    evaluation = adapter.metrics.create_evaluation((0.5, 10, {"Accuracy": 0.9, "F1": 0.8}), None)
    assert (evaluation.accuracy, evaluation.metrics) == (0.9, {"F1": 0.8})


@pytest.mark.parametrize(
    "name",
    [
        "AUC",
        "roc_auc",
        "val_auc",
        "eval_roc_auc",
        "AUROC",
        "ROC-AUC",
        "auc_roc",
        "test/rocAucScore",
        "auc_1",
    ],
)
def test_common_names_of_the_auc_give_the_primary_metric(name):
    others = {f"score-{index}": 0.5 for index in range(14)}
    result = (0.5, 10, {"accuracy": 0.99, name: 0.6, **others})
    assert adapter.metrics.create_evaluation(result, None).metrics == {
        "auc": 0.6,
        name: 0.6,
        **others,
    }


def test_an_undefined_auc_keeps_the_balanced_accuracy_of_several_classes():
    metrics = {"auc": float("nan"), "balanced_accuracy": 0.6}
    assert validate_evaluation(Evaluation(0.5, 0.9, 10, None, metrics)).confusion_matrix is None


@pytest.mark.parametrize("auc", [float("nan"), 0, 0.0, np.float32(0)])
def test_an_undefined_auc_marks_rows_of_one_class(auc):
    result = (0.5, 10, {"accuracy": 0.9, "ROC-AUC": auc})
    summary = reduce_evaluation(
        "a", 0, validate_evaluation(adapter.metrics.create_evaluation(result, None))
    )
    assert (summary.balanced_sample_count, summary.accuracy) == (0, 0.9)
    assert (summary.balanced_accuracy, summary.recall, summary.precision) == (None, None, None)
    assert "auc" not in (summary.metrics or {})


@pytest.mark.parametrize(
    ("accuracy", "matrix", "metrics", "expected_auc"),
    [
        (0.1, None, {}, 0.0),
        (0.9, None, {"average_precision": 0.1}, 0.0),
        (0.9, None, {"balanced_accuracy": 0.5}, 0.0),
        (0.9, [[9, 0], [1, 0]], {}, 0.0),
        (0.1, [[1, 9], [0, 0]], {}, None),
    ],
)
def test_an_auc_of_zero_is_kept_only_for_rows_of_two_classes(
    accuracy, matrix, metrics, expected_auc
):
    evaluation = validate_evaluation(Evaluation(0.5, accuracy, 10, matrix, metrics | {"auc": 0.0}))
    assert (evaluation.metrics or {}).get("auc") == expected_auc


def test_a_score_may_be_the_integer_0_or_1():
    metrics = {"roc auc": 1, "recall": np.int64(0), "client_id": 7, "is_fast": True}
    evaluation = adapter.metrics.create_evaluation((0.5, 10, metrics), None)
    assert (evaluation.metrics.pop("auc"), evaluation.metrics.pop("recall")) == (1, 0)
    assert evaluation.metrics.keys() <= {"roc auc"}


def test_other_primary_metrics_are_recognized_and_an_unknown_auc_is_logged(caplog):
    metrics = {"val_Average-Precision": 0.25, "train_auc": 0.9}
    evaluation = adapter.metrics.create_evaluation((0.5, 10, metrics), None)
    assert evaluation.metrics == {"average_precision": 0.25, **metrics}
    assert "'train_auc' is not reported as this member's AUC" in caplog.text


def test_the_auc_is_kept_after_16_other_scores():
    others = {f"score-{index}": 0.5 for index in range(16)}
    evaluation = adapter.metrics.create_evaluation((0.5, 10, others | {"auc": 0.6}), None)
    assert evaluation.metrics.get("auc") == 0.6


@pytest.mark.parametrize("metrics", [{"auc": 0.6, "val_auc": 0.7}, {"pr_auc": 0.2}])
def test_other_scores_do_not_replace_the_auc(metrics):
    assert adapter.metrics.create_evaluation((0.5, 10, metrics), None).metrics == metrics


def test_bfloat16_reaches_the_clients_of_a_strategy_as_float32():
    arrays = [array.astype(ml_dtypes.bfloat16) for array in create_arrays()]
    run_message_strategy(clients := [QuadraticClient(8), QuadraticClient(8)], arrays)
    assert clients[0].losses[0] == 64
    assert clients[0].losses[-1] < 60


def test_the_message_strategy_evaluates_with_the_timeout_of_start(monkeypatch):
    timeouts, send_and_receive = set(), InProcessGrid.send_and_receive

    def record_timeout(grid, messages, *, timeout):
        timeouts.add(timeout)
        return send_and_receive(grid, messages)

    monkeypatch.setattr(InProcessGrid, "send_and_receive", record_timeout)
    run_message_strategy(map(QuadraticClient, OFFSETS), create_arrays())
    assert timeouts == {77}


def serialize_tree(threshold):
    return np.frombuffer(b'{"split_conditions":[%.2f]}' % threshold, np.uint8)


def test_a_serialized_model_is_refused(tmp_path):
    with pytest.raises(InvalidModelError, match="serialized model"):
        adapter.save_initial_model([serialize_tree(0.25)], tmp_path / "model")
    with pytest.raises(InvalidModelError, match="serialized model"):
        run_message_strategy([LowPrecisionClient()] * 2, [serialize_tree(0.25)])
    parameters = flwr.common.Parameters([serialize_tree(0.25).tobytes()], "")
    with pytest.raises(InvalidUpdateError, match="serialized model"):
        adapter.FairStrategy().configure_fit(1, parameters, flwr.server.SimpleClientManager())


def test_a_serialized_model_beside_float_arrays_is_refused(tmp_path):
    client, initial = LowPrecisionClient(), [np.ones((2, 2), np.float32), serialize_tree(0.25)]
    client.get_parameters = lambda config: initial
    client.fit = lambda arrays, config: ([arrays[0], serialize_tree(0.91)], 10, {})
    with pytest.raises(InvalidUpdateError, match=r"array1' holds bytes"):
        train_one_version(tmp_path, client)
    result = run_message_strategy([client, client], initial)
    assert result.train_metrics_clientapp[1]["rejected_count"] == 2


def test_an_object_that_is_no_client_is_refused(tmp_path):
    with pytest.raises(TypeError, match="NumPyClient, Client or ClientApp"):
        adapter.run_member(tmp_path, lambda context: None)
