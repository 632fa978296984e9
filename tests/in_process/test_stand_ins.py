"""`FairAggregator` keeps an absent member's outputs with a stand-in update."""

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.errors import ConfigurationError

FEATURE_COUNT = 12
MEMBER_IDS = ("a", "b", "c", "d", "rural")
PRESENT_IDS = MEMBER_IDS[:-1]


def run_forward(weights, inputs):
    features = inputs["features"]
    return features @ weights["weight"], lambda gradient: {"weight": features.T @ gradient}


class LinearMembers:
    """The rural member's features are far from the others', whose targets can change sign.

    `imitated_ids` maps a member to the one whose features it claims in its reference.
    """

    def __init__(self, imitated_ids=(), **arguments):
        self.imitated_ids = dict(imitated_ids)
        generator = np.random.default_rng(0)
        self.features = {key: generator.normal(0, 0.2, (200, FEATURE_COUNT)) for key in MEMBER_IDS}
        for member_id, features in self.features.items():
            features[:, 0] += 1
            features[:, 1] += member_id == "rural"
            features[:, 1] *= member_id == "rural"
        self.targets = dict.fromkeys(MEMBER_IDS, 1.0)
        weights = {"weight": np.zeros(FEATURE_COUNT, np.float32), "steps": np.zeros(1, np.float32)}
        self.aggregator = FairAggregator(
            weights, buffers=["steps"], release_interval=5, **arguments
        )

    def compute_errors(self, weights, member_id):
        return self.features[member_id] @ weights["weight"] - self.targets[member_id]

    def evaluate_weights(self, weights, member_ids):
        return {
            key: Evaluation(float(np.mean(self.compute_errors(weights, key) ** 2)), None, 200)
            for key in member_ids
        }

    def run_rounds(self, member_ids, round_count, **arguments):
        aggregator = self.aggregator
        for _ in range(round_count):
            weights, updates = aggregator.weights, []
            evaluations = self.evaluate_weights(weights, member_ids)
            for key, evaluation in evaluations.items():
                step = -self.features[key].T @ self.compute_errors(weights, key) / 1000
                delta = {"weight": step, "steps": np.zeros(1)}
                updates.append(MemberUpdate(key, delta, evaluation.loss, 200))
            result = aggregator.aggregate(updates, evaluations, **arguments)
            release = aggregator.releases.current
            if candidate := aggregator.releases.candidate:
                aggregator.releases.submit_evaluations(
                    self.evaluate_weights(candidate.weights, member_ids),
                    release and self.evaluate_weights(release.weights, member_ids),
                )
                for key in member_ids if release and aggregator.stand_ins.forward else ():
                    rows = {"features": self.features[self.imitated_ids.get(key, key)]}
                    assert aggregator.stand_ins.submit_rows(key, rows, "values")
        return result

    def start_absence(self):
        self.run_rounds(MEMBER_IDS, 40)
        self.run_rounds(PRESENT_IDS, 12)
        return self


@pytest.mark.parametrize("imitated_ids", [{}, {"d": "rural"}], ids=["honest", "imitated"])
def test_absent_member_keeps_its_loss_while_the_targets_of_the_others_drift(imitated_ids):
    losses = []
    for forward in (None, run_forward):
        members = LinearMembers(imitated_ids, forward=forward).start_absence()
        for target in np.linspace(1, -1, 40):
            members.targets |= dict.fromkeys(PRESENT_IDS, target)
            result = members.run_rounds(PRESENT_IDS, 2)
        evaluations = members.evaluate_weights(result.weights, ("rural", "a"))
        losses.append([evaluation.loss for evaluation in evaluations.values()])
    (plain_loss, _), (rural_loss, present_loss) = losses
    assert rural_loss < plain_loss / 4
    assert present_loss < 0.1
    assert (result.stand_in.member_count, result.stand_in.base_version) == (1, result.version - 1)
    assert 0 < result.stand_in.step_share <= 0.4


def test_absent_member_with_similar_present_members_has_no_stand_in():
    members = LinearMembers(forward=run_forward)
    members.run_rounds(MEMBER_IDS, 20)
    assert members.run_rounds(MEMBER_IDS[1:], 15).stand_in is None
    assert members.aggregator.stand_ins.similar_member_ids == MEMBER_IDS[:1]


def test_loaded_aggregator_continues_with_the_same_references(tmp_path):
    members, path = LinearMembers(forward=run_forward).start_absence(), tmp_path / "aggregator"
    members.aggregator.save(path)
    expected = members.run_rounds(PRESENT_IDS, 3)
    with pytest.raises(ConfigurationError, match="needs the `forward` argument"):
        FairAggregator.load(path)
    members.aggregator = FairAggregator.load(path, forward=run_forward)
    result = members.run_rounds(PRESENT_IDS, 3)
    assert result.stand_in == expected.stand_in is not None
    np.testing.assert_array_equal(result.weights["weight"], expected.weights["weight"])


def test_reference_is_dropped_with_its_member():
    members = LinearMembers(forward=run_forward).start_absence()
    assert members.run_rounds(PRESENT_IDS, 1, removed_member_ids=["rural"]).stand_in is None
    assert members.aggregator.stand_ins.references.keys() == set(PRESENT_IDS)
    assert members.aggregator.stand_ins.targets == {}


@pytest.mark.parametrize(("version_offset", "is_kept"), [(0, True), (-1, False)])
def test_targets_are_dropped_when_their_release_is_rolled_back(version_offset, is_kept):
    aggregator = LinearMembers(forward=run_forward).start_absence().aggregator
    version = aggregator.stand_ins.release_versions["rural"] + version_offset
    aggregator.aggregate([], restore_version=version)
    assert ("rural" in aggregator.stand_ins.targets) == is_kept
    assert "rural" in aggregator.stand_ins.references


def test_targets_stay_during_an_absence_and_the_next_absence_has_new_ones():
    members = LinearMembers(forward=run_forward).start_absence()
    stand_ins = members.aggregator.stand_ins
    first = stand_ins.targets["rural"].mean()
    members.targets = dict.fromkeys(MEMBER_IDS, 2.0)
    members.run_rounds(PRESENT_IDS, 20)
    assert stand_ins.targets["rural"].mean() == first == pytest.approx(1, abs=0.1)
    members.run_rounds(["rural", *PRESENT_IDS], 2)
    assert stand_ins.targets == {}
    members.start_absence()
    assert stand_ins.targets["rural"].mean() == pytest.approx(2, abs=0.1)


def test_round_continues_if_the_model_fails_on_a_reference():
    members = LinearMembers(forward=run_forward).start_absence()
    members.aggregator.stand_ins.forward = lambda weights, inputs: inputs["other"]
    updates = [MemberUpdate("a", {"weight": np.ones(FEATURE_COUNT), "steps": np.zeros(1)}, 0, 1)]
    assert members.aggregator.aggregate(updates).stand_in is None
    assert members.aggregator.stand_ins.failures == {"rural": "KeyError: 'other'"}


def test_rows_are_refused_without_a_forward_function():
    members = LinearMembers()
    members.run_rounds(MEMBER_IDS, 12)
    aggregator = members.aggregator
    with pytest.raises(ConfigurationError, match="`forward` argument"):
        aggregator.stand_ins.submit_rows("a", {})


@mark_known_issue("only a stand-in protects during a long absence, and it needs a reference")
def test_absent_member_without_a_reference_keeps_its_loss():
    members = LinearMembers(forward=run_forward)
    members.run_rounds(MEMBER_IDS, 40)
    del members.aggregator.stand_ins.references["rural"]
    for target in np.linspace(1, -1, 40):
        members.targets |= dict.fromkeys(PRESENT_IDS, target)
        result = members.run_rounds(PRESENT_IDS, 2)
    loss = members.evaluate_weights(result.weights, ["rural"])["rural"].loss
    check_promise(loss < 1, f"its loss is {loss:.1f}, and was 1 on the initial model")


@mark_known_issue("a reference has no labels, so similar inputs end the stand-in")
def test_absent_member_with_similar_inputs_and_other_labels_gets_a_stand_in():
    members = LinearMembers(forward=run_forward)
    members.targets["a"] = -1.0
    members.run_rounds(MEMBER_IDS, 20)
    assert "a" in members.aggregator.stand_ins.references
    check_promise(members.run_rounds(MEMBER_IDS[1:], 15).stand_in, "it has no stand-in")


@mark_known_issue("a stand-in holds an absent member to its old labels")
def test_absent_member_follows_a_change_of_every_members_labels():
    losses = []
    for forward in (None, run_forward):
        members = LinearMembers(forward=forward).start_absence()
        members.targets = dict.fromkeys(MEMBER_IDS, -1.0)
        weights = members.run_rounds(PRESENT_IDS, 40).weights
        losses.append(members.evaluate_weights(weights, ["rural"])["rural"].loss)
    assert losses[0] < 0.1
    check_promise(losses[1] < 2 * losses[0], losses)


@mark_known_issue("one similar member does not end a stand-in, which then opposes its updates")
def test_stand_in_does_not_delay_what_a_rarely_attending_member_teaches():
    losses = []
    for forward in (None, run_forward):
        members = LinearMembers(forward=forward)
        members.features["d"] = members.features["rural"]
        members.start_absence()
        members.targets |= {"d": 2.0, "rural": 2.0}
        for _ in range(3):
            members.run_rounds(PRESENT_IDS[:-1], 3)
            weights = members.run_rounds(PRESENT_IDS, 1).weights
        losses.append(members.evaluate_weights(weights, ["rural"])["rural"].loss)
    assert losses[0] < 0.15
    check_promise(losses[1] < 2 * losses[0], losses)
