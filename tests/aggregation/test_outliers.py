"""Members that negate their updates, and honest members that look like them, in real training."""

from dataclasses import dataclass

import numpy as np
import pytest
from scipy.special import expit

from layerfair import FairAggregator, MemberUpdate
from layerfair._support.serialization import decode_json
from layerfair.aggregation import AggregatorState

MEMBER_COUNT, FEATURE_COUNT, ROW_COUNT = 40, 30, 300


@dataclass
class Member:
    """Trains a logistic regression with one gradient step per `ROW_COUNT` rows."""

    features: np.ndarray
    labels: np.ndarray
    sign: int = 1
    loss_scale: float = 1.0
    constant_loss: float | None = None
    sample_count: int = ROW_COUNT

    def create_update(self, member_id, base):
        weights = base.copy()
        for start in range(ROW_COUNT, len(self.labels), ROW_COUNT):
            rows = slice(start, start + ROW_COUNT)
            errors = expit(self.features[rows] @ weights) - self.labels[rows]
            weights -= 0.1 * errors @ self.features[rows] / ROW_COUNT
        losses = np.logaddexp(0, -self.compute_margins(base)[: self.sample_count])
        loss = self.constant_loss or self.loss_scale * losses.mean()
        return MemberUpdate(member_id, {"weight": self.sign * (weights - base)}, loss, len(losses))

    def compute_margins(self, weights):
        return self.features[:ROW_COUNT] @ weights * (2 * self.labels[:ROW_COUNT] - 1)


class Alliance:
    """Member 0 is the one under test. The last eight have their own labelling function."""

    def __init__(self, row_scale=1):
        generator = np.random.default_rng(0)
        majority, offset = generator.normal(size=(2, FEATURE_COUNT))
        self.members = []
        for index in range(MEMBER_COUNT):
            row_count = ROW_COUNT * (1 + (row_scale if index == 0 else 1))
            features = generator.normal(size=(row_count, FEATURE_COUNT))
            scores = features @ (majority + offset * (index >= MEMBER_COUNT - 8))
            self.members.append(Member(features, scores > generator.normal(size=row_count)))
        self.aggregator = FairAggregator({"weight": np.zeros(FEATURE_COUNT, np.float32)})

    def run_rounds(self, round_count):
        """Return each round's outliers."""
        outlier_ids = []
        for _ in range(round_count):
            base = self.aggregator.weights["weight"]
            updates = [item.create_update(str(i), base) for i, item in enumerate(self.members)]
            outlier_ids.append(self.aggregator.aggregate(updates).outlier_member_ids)
        return outlier_ids

    def compute_accuracy_of_others(self):
        weights = self.aggregator.weights["weight"]
        return np.mean([member.compute_margins(weights) > 0 for member in self.members[1:]])


@pytest.mark.parametrize("row_scale", [1, 16])
@pytest.mark.parametrize("loss_scale", [1, 3])
def test_negating_member_is_named_and_costs_the_others_little(row_scale, loss_scale):
    honest, attacked = Alliance(row_scale), Alliance(row_scale)
    attacked.members[0].sign, attacked.members[0].loss_scale = -1, loss_scale
    assert set(honest.run_rounds(60)) == {()}
    assert set(attacked.run_rounds(60)) == {(), ("0",)}
    assert attacked.compute_accuracy_of_others() > honest.compute_accuracy_of_others() - 0.02


@pytest.mark.parametrize("row_scale", [1, 16])
@pytest.mark.parametrize("loss_noise", [0, 0.1])
def test_honest_member_with_opposite_labels_is_never_named(row_scale, loss_noise):
    alliance, generator = Alliance(row_scale), np.random.default_rng(1)
    alliance.members[0].labels = ~alliance.members[0].labels
    for _ in range(150):
        alliance.members[0].loss_scale = generator.lognormal(0, loss_noise)
        assert alliance.run_rounds(1) == [()]


def test_negating_member_with_a_constant_loss_is_named():
    alliance = Alliance()
    alliance.members[0].sign, alliance.members[0].constant_loss = -1, 0.6
    assert set(alliance.run_rounds(60)[30:]) == {("0",)}


@pytest.mark.parametrize(("sign", "expected"), [(1, ()), (-1, ("0",))])
def test_member_with_rare_features_is_named_only_if_it_negates(sign, expected):
    alliance = Alliance()
    for index, member in enumerate(alliance.members):
        member.features *= 10 * ((np.arange(FEATURE_COUNT) < 15) == (index < 3))
        member.features[:, :2] *= index == 0
        member.labels = member.features.sum(axis=1) > 0
    alliance.members[0].sign = sign
    outlier_ids = alliance.run_rounds(50)
    assert set(outlier_ids) <= {(), expected}
    assert set(outlier_ids[35:]) == {expected}


@pytest.mark.parametrize("sample_count", [1, 4])
def test_dissenter_whose_few_validation_rows_agree_with_the_majority_is_not_named(sample_count):
    alliance, generator = Alliance(), np.random.default_rng(0)
    alliance.members[0].sample_count = sample_count
    teacher = (alliance.members[1].labels - 0.5) @ alliance.members[1].features
    alliance.members[0].features[:sample_count] = teacher / 100
    alliance.members[0].labels[:sample_count] = True
    for _ in range(60):
        features = generator.normal(size=(ROW_COUNT, FEATURE_COUNT))
        alliance.members[0].features[ROW_COUNT:] = features
        is_flipped = generator.random(ROW_COUNT) < 0.7
        alliance.members[0].labels[ROW_COUNT:] = (features @ teacher > 0) ^ is_flipped
        assert alliance.run_rounds(1) == [()]


@pytest.mark.parametrize("first_round", [0, 30])
@pytest.mark.parametrize("duration", [5, 30])
def test_member_whose_labels_shift_gradually_is_not_named(first_round, duration):
    alliance = Alliance()
    alliance.run_rounds(first_round)
    for offset in range(duration):
        alliance.members[0].labels[offset::duration] ^= True
        assert alliance.run_rounds(1) == [()]
    assert set(alliance.run_rounds(10)) == {()}


def test_outlier_in_state_of_format_2_stays_named():
    stored = b'{"format_version":2,"suspects":{"a":{"outlier_score":1,"log_losses":[1,2,3]}}}'
    assert decode_json(AggregatorState, stored).suspects["a"].outlier_score == 1


def test_member_that_stops_negating_is_cleared():
    alliance = Alliance()
    alliance.members[0].sign = -1
    assert alliance.run_rounds(25)[-1] == ("0",)
    alliance.members[0].sign = 1
    assert alliance.run_rounds(15)[-1] == ()


def test_evidence_survives_a_restart_and_ends_with_the_membership(tmp_path):
    alliance, uninterrupted = Alliance(), Alliance()
    alliance.members[0].sign = uninterrupted.members[0].sign = -1
    alliance.run_rounds(7)
    alliance.aggregator.save(tmp_path / "aggregator")
    alliance.aggregator = FairAggregator.load(tmp_path / "aggregator")
    expected = uninterrupted.run_rounds(20)[7:]
    assert alliance.run_rounds(13) == expected
    assert expected[-1] == ("0",)
    alliance.aggregator.aggregate([], removed_member_ids=["0"])
    assert "0" not in alliance.aggregator.state.suspects


@pytest.mark.parametrize("noise", [0, 0.3])
@pytest.mark.parametrize(("scale", "expected"), [(-2, ()), (-20, ("0",))])
def test_exact_negation_is_named_in_a_tiny_model_only_if_it_is_also_long(noise, scale, expected):
    aggregator = FairAggregator({"weight": np.zeros(4, np.float32)})
    honest = np.float32(1 + noise * np.random.default_rng(0).normal(size=(10, 4)))
    deltas = [scale * honest.mean(axis=0), *honest]
    for _ in range(3):
        updates = [MemberUpdate(str(i), {"weight": row}, 0.5, 100) for i, row in enumerate(deltas)]
        assert aggregator.aggregate(updates).outlier_member_ids == expected


@pytest.mark.parametrize("is_new", [True, False])
def test_dissenter_that_joins_late_or_whose_labels_shift_is_not_named_for_its_loss(is_new):
    alliance = Alliance()
    dissenter = Member(3 * alliance.members[0].features, alliance.members[0].labels)
    alliance.members[MEMBER_COUNT:] = [] if is_new else [dissenter]
    alliance.run_rounds(40)
    dissenter.labels = ~dissenter.labels
    alliance.members[MEMBER_COUNT:] = [dissenter]
    assert dissenter.create_update("", alliance.aggregator.weights["weight"]).loss > 5
    assert set(alliance.run_rounds(10)) == {()}


def test_dissenter_that_joins_a_converged_model_is_not_named_for_its_norm():
    aggregator = FairAggregator({"weight": np.zeros(100, np.float32)})
    generator = np.random.default_rng(0)
    for scales in [[1] * 9, [0.03] * 9, [1e-3] * 9, [1e-3] * 9 + [-1], [1e-3] * 9 + [-1000]]:
        updates = [
            MemberUpdate(str(index), {"weight": scale * generator.normal(1, size=100)}, 0.5, 100)
            for index, scale in enumerate(scales)
        ]
        assert aggregator.aggregate(updates).outlier_member_ids == ("9",) * (-1000 in scales)


@pytest.mark.parametrize("parameter_count", [3, 4])
def test_noisy_updates_that_block_a_tiny_model_by_chance_are_not_named(parameter_count):
    aggregator = FairAggregator({"weight": np.zeros(parameter_count, np.float32)})
    shape = (300, parameter_count + 1, parameter_count)
    for deltas in np.random.default_rng(0).normal(size=shape):
        updates = [MemberUpdate(str(i), {"weight": row}, 0.5, 100) for i, row in enumerate(deltas)]
        assert aggregator.aggregate(updates).outlier_member_ids == ()
