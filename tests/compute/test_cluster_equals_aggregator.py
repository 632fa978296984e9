import ml_dtypes
import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.steps import assert_same_round

from layerfair import Client, Evaluation, FairAggregator, MemberUpdate
from layerfair.in_process.encodings import EXACT_ENCODINGS, Encodings
from layerfair.verification.steps import bound_rounding_errors, join_tensors, measure_step_error

MEMBER_COUNT = 12
ROUND_COUNT = 6
LIVE_COUNT = 7


def create_weights():
    """Layers that span several stripes, share a chunk, are tied, frozen, empty or buffers."""
    generator = np.random.default_rng(0)
    shapes = {
        "embedding.weight": (1001, 211),
        "block.0.weight": (129, 300),
        "block.0.bias": (129,),
        "block.1.weight": (3,),
        "empty.weight": (0, 4),
        "frozen.weight": (50, 50),
        "norm.running_mean": (33,),
    }
    weights = {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}
    return weights | {
        "head.weight": weights["embedding.weight"].copy(),
        "head.bias": np.zeros(1001, np.float32),
        "half.weight": generator.standard_normal(777).astype(ml_dtypes.bfloat16),
        "double.weight": generator.standard_normal(555),
        "norm.running_var": np.ones(33, np.float32),
        "norm.num_batches_tracked": np.array(5, np.int64),
    }


def train_weights(weights, member_index, round_number):
    """A third of the members oppose the rest, so that constraints and history matter."""
    shared, own = np.random.default_rng(99), np.random.default_rng([member_index, round_number])
    sign = -0.8 if member_index % 3 == 0 else 1.0
    trained = {}
    for name, array in sorted(weights.items()):
        change = 0.05 * (
            sign * shared.standard_normal(array.shape) + own.standard_normal(array.shape)
        )
        trained[name] = (array.astype(np.float64) + change).astype(array.dtype)
    return trained | {
        "head.weight": trained["embedding.weight"],
        "frozen.weight": weights["frozen.weight"],
        "norm.running_var": np.abs(trained["norm.running_var"]),
        "norm.num_batches_tracked": weights["norm.num_batches_tracked"] + 4,
    }


def assert_weights_close(actual, expected):
    assert actual.keys() == expected.keys()
    for name, array in expected.items():
        assert (actual[name].dtype, actual[name].shape) == (array.dtype, array.shape)
        # Float32 rounding of the step may move a bfloat16 result to the neighbouring value.
        relative_tolerance = 2**-6 if array.dtype == ml_dtypes.bfloat16 else 1e-6
        np.testing.assert_allclose(
            actual[name].astype(np.float64),
            array.astype(np.float64),
            relative_tolerance,
            2e-6,
            err_msg=name,
        )


def assert_steps_close(weights, base, result, expected_base, updates):
    """Quantized steps agree within one level, so the weights can drift apart by one each round."""
    bit_counts = {layer.tensor_names: layer.step_bit_count for layer in result.layers}
    bit_counts |= {(name,): 32 for name in weights if name.startswith("norm.")}
    for names, bit_count in bit_counts.items():
        error = measure_step_error(
            join_tensors(weights, names) - join_tensors(base, names),
            join_tensors(result.weights, names) - join_tensors(expected_base, names),
            bound_rounding_errors(weights, names),
            bit_count,
            [join_tensors(update.delta, names) for update in updates],
        )
        assert error <= 1, names


@pytest.mark.parametrize(
    ("server_count", "killed_count", "strategy", "is_exact"),
    [
        (1, 0, "projected", True),
        (3, 0, "projected", True),
        (3, 1, "projected", True),
        (5, 0, "projected", True),
        (5, 1, "projected", True),
        (5, 2, "projected", True),
        (3, 1, "min-norm", True),
        (1, 0, "projected", False),
        (5, 2, "projected", False),
        (3, 1, "min-norm", False),
    ],
)
def test_cluster_model_equals_fair_aggregator(
    tmp_path, server_count, killed_count, strategy, is_exact
):
    encodings = EXACT_ENCODINGS if is_exact else Encodings()
    initial = create_weights()
    aggregator = FairAggregator(
        initial,
        strategy=strategy,
        encodings=encodings,
        tied_names=[["embedding.weight", "head.weight"]],
    )
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": LIVE_COUNT}
    with start_cluster(
        tmp_path,
        initial,
        server_count,
        MEMBER_COUNT,
        strategy=strategy,
        step_encoding=encodings.step_encoding,
        report_visibility="named",
        **settings,
    ) as cluster:
        kits = cluster.member_kits.values()
        clients = [Client(kit, upload_dtype=encodings.upload_dtype) for kit in kits]
        model, history_shares = clients[0].fetch_model(), []
        for round_number in range(1, ROUND_COUNT + 1):
            updates = []
            for live_index in range(LIVE_COUNT):
                # Mid-round, so that one round mixes healthy and degraded writes.
                if round_number == 3 and live_index == 4:
                    for server in cluster.servers[:killed_count]:
                        server.kill()
                index = (5 * round_number + live_index) % MEMBER_COUNT
                trained = train_weights(model.weights, index, round_number)
                evaluation = Evaluation((1 + index % 3) / (1 + 0.1 * round_number), 0.5, 100)
                clients[index].submit_update(model, trained, evaluation, timeout=120)
                delta = {
                    name: trained[name].astype(np.float64) - array.astype(np.float64)
                    for name, array in model.weights.items()
                }
                updates.append(MemberUpdate(clients[index].member_id, delta, evaluation.loss, 100))
            base, expected_base = model.weights, aggregator.weights
            model = clients[0].fetch_model(after_version=model.version, timeout=120)
            clients[0].submit_evaluation(
                model, Evaluation(1 / (1.1 + 0.1 * round_number), 0.5, 100)
            )
            report = wait_until(lambda number=round_number: clients[0].get_report(number))
            evaluations = {key: Evaluation(**value) for key, value in report["evaluations"].items()}
            result = aggregator.aggregate(updates, evaluations)
            assert model.version == result.version == round_number
            if is_exact:
                assert_weights_close(model.weights, result.weights)
            else:
                assert_steps_close(model.weights, base, result, expected_base, updates)
                bit_counts = [layer["step_bit_count"] for layer in report["layers"]]
                assert bit_counts == [layer.step_bit_count for layer in result.layers]
                assert min(bit_counts) <= 8
            assert model.weights["frozen.weight"].tobytes() == initial["frozen.weight"].tobytes()
            assert (
                model.weights["head.weight"].tobytes()
                == model.weights["embedding.weight"].tobytes()
            )
            history_shares += [layer["history_share"] for layer in report["layers"]]
        assert max(history_shares) > 0.01
        assert sum(not server.is_running() for server in cluster.servers) == killed_count


def test_gram_rows_computed_while_the_round_is_open_give_the_same_model(tmp_path):
    """Enough rows to be precomputed, some of which are superseded afterwards."""
    member_count, size = 150, 500_000
    initial = {name: np.zeros(size, np.float32) for name in ("first.weight", "second.weight")}
    with start_cluster(tmp_path, initial, 3, member_count, min_updates=member_count) as cluster:
        clients, updates = [Client(kit) for kit in cluster.member_kits.values()], {}
        model = clients[0].fetch_model()

        def submit_update(index, seed):
            generator = np.random.default_rng(seed)
            delta = {name: generator.standard_normal(size, np.float32) / 100 for name in initial}
            loss = 1 + index / member_count
            clients[index].submit_update(model, delta, Evaluation(loss, 0.5, 100))
            updates[index] = MemberUpdate(clients[index].member_id, delta, loss, 100)

        for index in range(member_count - 1):
            submit_update(index, seed=index)
        wait_until(lambda: any("precomputed" in s.log_path.read_text() for s in cluster.servers))
        for index in (0, 70, member_count - 1):
            submit_update(index, seed=member_count + index)
        actual = clients[0].fetch_model(after_version=0, timeout=120).weights
    expected = FairAggregator(initial, encodings=Encodings()).aggregate(updates.values())
    assert_same_round(actual, expected, initial)
