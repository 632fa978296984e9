"""The network, the data and the attendance of the built-in scenarios."""

from dataclasses import replace

import numpy as np
import pytest

from layerfair.simulation import SCENARIOS, build_federation
from layerfair.simulation.attacks import Attack
from layerfair.simulation.attendance import Outage
from layerfair.simulation.network import Network
from layerfair.simulation.weights import flatten_weights


@pytest.mark.parametrize(("class_count", "positive_weight"), [(2, 1), (2, 7), (4, 1)])
def test_local_step_follows_the_numerical_gradient(class_count, positive_weight):
    generator = np.random.default_rng(0)
    network = Network(5, 6, 2, class_count, positive_weight)
    weights = network.initialize_weights(generator)
    parameters = flatten_weights(weights, weights)
    features = generator.standard_normal((16, 5), np.float32)
    labels = generator.integers(0, class_count, 16)

    def compute_loss(offset):
        logits = network.compute_logits(parameters.astype(np.float64) + offset, features)
        return network.compute_losses(logits, labels).mean(dtype=np.float64)

    offsets = 1e-3 * np.eye(len(parameters))
    expected = [(compute_loss(-offset) - compute_loss(offset)) / 2e-3 for offset in offsets]
    delta = network.train_members(parameters, features[None, None], labels[None, None], 1.0)[0]
    np.testing.assert_allclose(delta, expected, atol=5e-3)


def test_adamw_matches_pytorch():
    torch = pytest.importorskip("torch")
    generator = np.random.default_rng(0)
    network = Network(5, 6, 2)
    weights = network.initialize_weights(generator)
    initial = flatten_weights(weights, weights)
    features = generator.standard_normal((1, 7, 16, 5), np.float32)
    labels = generator.integers(0, 2, (1, 7, 16))
    parameter = torch.tensor(initial)
    optimizer = torch.optim.AdamW([parameter], 0.01)
    descent = np.zeros_like(initial)
    for step in range(7):
        batch = features[:, step : step + 1], labels[:, step : step + 1]
        parameter.grad = -torch.tensor(network.train_members(parameter.numpy(), *batch, 1.0)[0])
        descent -= parameter.grad.numpy()
        optimizer.step()
    delta = network.train_members(initial, features, labels, 0.01, "adamw")[0]
    np.testing.assert_allclose(delta, parameter.numpy() - initial, atol=1e-5)
    update = network.train_members(initial, features, labels, 0.01, "adamw", sends_gradient=True)[0]
    expected = descent * np.linalg.norm(delta) / np.linalg.norm(descent)
    np.testing.assert_allclose(update, expected, atol=1e-5)


@pytest.mark.parametrize("changes", [{}, {"local_step_count": None, "learning_rate": 0.01}])
def test_member_trains_alone_as_it_does_in_a_batch(changes):
    scenario = replace(SCENARIOS["demo"], **changes)
    federation = build_federation(scenario, seed=3)
    initial = federation.initial_weights
    deltas = federation.train_members(initial, np.arange(40), round_number=7)
    trained = build_federation(scenario, seed=3).train_member(initial, 33, round_number=7)
    delta = flatten_weights(trained, initial) - flatten_weights(initial, initial)
    assert np.abs(delta).max() > 1e-3
    np.testing.assert_allclose(delta, deltas[33], atol=1e-6)


def test_wabash_has_the_documented_skew_and_attendance():
    federation = build_federation("wabash")
    assert np.bincount(federation.dataset.groups).tolist() == [420] + [30] * 6
    assert federation.row_counts[:5].sum() / federation.row_counts.sum() == pytest.approx(0.6, 1e-3)
    assert federation.row_counts.min() >= 60
    rounds = [federation.get_present_indices(number) for number in range(1, 601)]
    assert all(130 < len(indices) < 420 and indices[4] == 4 for indices in rounds)
    assert any(len(set(federation.dataset.groups[indices])) < 7 for indices in rounds)


def test_attendance_does_not_depend_on_the_run_length():
    short = build_federation(replace(SCENARIOS["demo"], round_count=5))
    full = build_federation("demo")
    for number in (3, 50):
        assert (
            short.get_present_indices(number).tolist() == full.get_present_indices(number).tolist()
        )


def test_outage_lasts_its_minimum_length():
    online = Outage(1.0, 1.0, min_round_count=400).draw_online(np.random.default_rng(0), 401, 3)
    assert not online.any()


def test_shift_changes_only_minority_labels():
    dataset = build_federation("drift").dataset
    changed_shares = (dataset.test_labels[0] != dataset.test_labels[1]).mean(axis=1)
    assert not changed_shares[dataset.groups == 0].any()
    assert changed_shares[dataset.groups > 0].min() > 0.05


def test_gradual_shift_reaches_the_rows_evenly():
    federation = build_federation("drift-gradual")
    indices, quantiles = np.flatnonzero(federation.is_minority)[:, None], np.arange(200) / 200
    labels = {
        number: federation.select_training_rows(indices, quantiles, number)[1]
        for number in (1, 100, 150, 200, 300)
    }
    changed = {number: (value != labels[1]).mean() for number, value in labels.items()}
    assert changed[100] == 0
    assert changed[200] == changed[300] > 0.1
    assert changed[150] == pytest.approx(changed[200] / 2, rel=0.1)


def test_fraud_is_rare_in_training_and_balanced_in_tests():
    dataset = build_federation("fraud").dataset
    assert 0.01 < dataset.train_labels.mean() < 0.025
    assert (dataset.test_labels.mean(axis=2) == 0.5).all()


def test_digits_members_hold_at_most_two_classes_and_no_test_image():
    dataset = build_federation("digits").dataset
    assert {len(set(labels)) for labels in dataset.test_labels[0]} == {1, 2}
    test_images = {row.tobytes() for row in dataset.test_features.reshape(-1, 64)}
    assert not test_images & {row.tobytes() for row in dataset.train_features}


def test_late_members_attend_every_round_from_their_first():
    scenario = replace(
        SCENARIOS["demo"],
        attendance=replace(SCENARIOS["demo"].attendance, join_round=9),
        attack=Attack(member_count=1, first_round=12),
    )
    federation = build_federation(scenario)
    for number in range(1, 20):
        indices = federation.get_present_indices(number)
        assert (39 in indices, 5 in indices) == (number >= 9, number >= 12)


def test_attacker_with_inverted_labels_has_the_complementary_accuracy():
    attack = Attack(member_count=1, inverts_labels=True)
    honest, attacked = (
        federation.evaluate_members(federation.initial_weights, np.array([4, 5]), 1, "test")[1]
        for federation in map(build_federation, ["demo", replace(SCENARIOS["demo"], attack=attack)])
    )
    np.testing.assert_allclose(attacked, [honest[0], 1 - honest[1]])


def test_attackers_send_the_scaled_mean_in_every_round():
    federation = build_federation(replace(SCENARIOS["demo"], attack=Attack(member_count=2)))
    indices = federation.get_present_indices(4)
    deltas = federation.train_members(federation.initial_weights, indices, 4)
    is_attacker = federation.is_attacker[indices]
    assert is_attacker.sum() == 2
    np.testing.assert_allclose(deltas[is_attacker][0], -10 * deltas[~is_attacker].mean(axis=0))
