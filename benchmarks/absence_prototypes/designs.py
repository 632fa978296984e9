"""Corrections that follow cd14299's solver, and merged candidates.

Members whose last update falls between the same two candidates form a cohort. Its anchor is the
moving average at the later candidate. Vectors are in schema order, where a layer is one
(1 + inputs, outputs) matrix with the bias first.
"""

from collections import defaultdict, deque
from dataclasses import dataclass

import numpy as np
from scipy.optimize import nnls
from scipy.special import expit, softmax

from absence_prototypes.filters import compute_input_factor, create_filter
from layerfair.aggregation import AggregationSettings
from layerfair.in_process import FairAggregator
from layerfair.in_process.encodings import Encodings
from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.network import _run_forward
from layerfair.simulation.runner import generate_versions
from layerfair.simulation.weights import flatten_weights
from layerfair.tensors.quantization import BLOCK_SIZE, round_values


@dataclass(frozen=True)
class Design:
    # rows, model, identity, diagonal, input, output, kronecker, corrected or contrast.
    structure: str = "input"
    # updates, jacobian (unweighted), fisher, or activations (exact input covariance).
    source: str = "updates"
    count: int = 1  # Samples per member.
    stride: int = 1  # Minimum rounds between two kept updates.
    rank: int = 0
    factor_bits: int = 0  # Quantization of the activations' covariance.
    block: int = 0
    pull: float = 0.0  # Strength on the displacement from the anchor.
    damp: float = 0.0  # Strength on the step alone.
    merge: float = 0.0  # Strength on the candidate's displacement.
    power: float = 1.0
    share: float = 1.0  # Largest share of a layer's step that the correction causes.
    ridge: float = 0.1
    threshold: float = 0.0
    min_age: int = 8
    history_age: int = 800
    half_life: int = 150
    snapshot_share: float = 0.0  # Per-coordinate merge of snapshots, by squared stored updates.
    oracle: str = ""  # "history": fresh gradients as stored updates. "attend": no absence.
    min_quantized_size: int = 1024
    # How invariant 1 is restored: euclidean, metric (that of the proximal step), or none.
    cone: str = "euclidean"


def parse_design(design_class, text):
    pairs = (item.split("=") for item in text.split(",") if item)
    return design_class(**{k: type(getattr(design_class, k))(value) for k, value in pairs})


def sample_jacobians(federation, weights, member_index, design, generator):
    """Return per-layer samples: sums of 256 rows' Jacobians with random signs."""
    network = federation.network
    quantiles = generator.random((design.count, 256))
    features, _ = federation.select_training_rows(member_index, quantiles, 1)
    layers = network._split_layers(flatten_weights(weights, federation.initial_weights)[None])
    logits, inputs = _run_forward(layers, features)
    if design.source == "activations":
        return [np.roll(item, 1, axis=1) for item in inputs]
    error = generator.choice(np.float32([-1, 1]), logits.shape)
    if design.source == "fisher" and network.class_count == 2:
        error *= np.sqrt(expit(logits) * expit(-logits))
    elif design.source == "fisher":
        probabilities = softmax(logits, axis=1)
        error *= np.sqrt(probabilities)
        error -= probabilities * error.sum(axis=1, keepdims=True)
    samples = []
    for index in reversed(range(len(layers))):
        samples.insert(0, np.roll(inputs[index] @ error.transpose(0, 2, 1), 1, axis=1))
        if index:
            propagated = (layers[index][:, :-1] @ error) * (inputs[index][:, :-1] > 0)
            error = propagated + error if index < len(layers) - 1 else propagated
    return samples


def round_factor(samples, bit_count):
    """Return the input factor's scaled eigenvectors as one sample, each quantized by itself."""
    values, vectors = np.linalg.eigh(compute_input_factor(samples))
    rows = (vectors * np.sqrt(np.maximum(values, 0))).T
    padded = np.pad(rows, ((0, 0), (0, -len(rows) % BLOCK_SIZE)))
    return round_values(padded.ravel(), bit_count).reshape(padded.shape)[:, : len(rows)].T[None]


def project_on_cone(step, rows, damped_rows):
    """Add multiples of `damped_rows` to `step` until it has no negative product with `rows`."""
    rows, damped = (x.reshape(len(x), -1).astype(np.float64) for x in (rows, damped_rows))
    scales = np.maximum((rows * damped).sum(axis=1, keepdims=True), 1e-60) ** -0.5
    rows, damped = rows * scales, damped * scales
    values, vectors = np.linalg.eigh((rows @ damped.T + damped @ rows.T) / 2)
    roots = np.sqrt(np.maximum(values, 1e-9))
    multipliers, _ = nnls((vectors * roots).T, -(rows @ step) @ vectors / roots, maxiter=5000)
    return step + multipliers @ damped


class PrototypeAggregator(FairAggregator):
    def __init__(self, federation, design, audit):
        super().__init__(
            federation.initial_weights,
            settings=AggregationSettings(
                max_history_age=design.history_age, history_half_life=design.half_life
            ),
            encodings=Encodings(min_quantized_size=design.min_quantized_size),
            thread_count=1,
        )
        self.federation, self.design, self.audit = federation, design, audit
        self.shapes = [(a + 1, b) for a, b in federation.network.layer_shapes.values()]
        self.offsets = np.cumsum([0, *(a * b for a, b in self.shapes)])
        self.past_updates = defaultdict(lambda: deque(maxlen=design.count))
        self.last_versions, self.kept_versions, self.anchors, self.filters = {}, {}, {}, {}
        self.live_factors, self.synthetic_rows = [0] * len(self.shapes), {}
        self.generator = np.random.default_rng((federation.seed, 9))
        self.build_plain_candidate = self.releases._build_candidate
        self.releases._build_candidate = self.build_candidate

    def flatten_weights(self, weights):
        return np.concatenate([weights[tensor.name].ravel() for tensor in self.schema.tensors])

    def unflatten_weights(self, vector):
        vector = vector.astype(np.float32)
        return {t.name: vector[t.start : t.stop].reshape(t.shape) for t in self.schema.tensors}

    def split_layers(self, array):
        return [
            array[..., start:stop].reshape(*array.shape[:-1], *shape)
            for start, stop, shape in zip(self.offsets, self.offsets[1:], self.shapes, strict=False)
        ]

    def list_cohorts(self, min_age):
        cohorts = defaultdict(list)
        for member_id, version in self.last_versions.items():
            anchor_version = version // 10 * 10 + 10
            if self.version - version >= min_age and anchor_version in self.anchors:
                cohorts[anchor_version].append(member_id)
        return [(version, tuple(ids)) for version, ids in sorted(cohorts.items(), reverse=True)]

    def collect_samples(self, version, member_ids):
        if self.design.source == "updates":
            rows = np.array([row for key in member_ids for row in self.past_updates[key]])
        else:
            weights, federation = self.unflatten_weights(self.anchors[version]), self.federation
            samples = [
                sample_jacobians(federation, weights, index, self.design, self.generator)
                for index in map(federation.member_ids.index, member_ids)
            ]
            if self.design.factor_bits:
                samples = [[round_factor(x, self.design.factor_bits) for x in s] for s in samples]
            layers = [np.concatenate(layer) for layer in zip(*samples, strict=True)]
            if self.design.source == "activations":
                return layers
            rows = np.hstack([layer.reshape(len(layer), -1) for layer in layers])
            rows = np.array([self.encodings.round_update(self.schema, row) for row in rows])
        rows /= np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-30)
        return [rows] if self.design.structure == "model" else self.split_layers(rows)

    def filter_displacement(self, vector, strength, origin=None):
        """Apply each cohort's proximal step, toward `origin` or else its anchor."""
        cohorts = self.list_cohorts(self.design.min_age)
        self.filters = {key: value for key, value in self.filters.items() if key[0] in cohorts}
        for cohort in cohorts:
            if (cohort, strength) not in self.filters:
                weight = strength * 10 * len(cohort[1]) / len(self.last_versions)
                self.filters[cohort, strength] = [
                    create_filter(self.design, samples, weight, self.live_factors[index])
                    for index, samples in enumerate(self.collect_samples(*cohort))
                ]
            change = vector - (self.anchors[cohort[0]] if origin is None else origin)
            parts = [change] if self.design.structure == "model" else self.split_layers(change)
            pairs = zip(self.filters[cohort, strength], parts, strict=True)
            vector = vector - np.concatenate([function(x).ravel() for function, x in pairs])
        return vector

    def record_round(self, plan, rows):
        self.live_ids = [update.member_id for update in plan.updates]
        self.live_rows = np.array(rows[: len(self.live_ids)])
        for member_id, row in zip(self.live_ids, rows, strict=False):
            self.last_versions[member_id] = self.version
            if self.version - self.kept_versions.get(member_id, -999) >= self.design.stride:
                self.kept_versions[member_id] = self.version
                self.past_updates[member_id].append(row)
        if self.version % 10 == 0:
            self.record_anchor()

    def record_anchor(self):
        if "average" in self.releases._models:
            self.anchors[self.version] = self.flatten_weights(self.releases._models["average"])

    def train_stand_ins(self, member_indices):
        """Train on Gaussian rows with each member's feature means and variances.

        The labels are the predictions of the member's anchor.
        """
        federation, scenario = self.federation, self.federation.scenario
        network, batches = federation.network, []
        for index in member_indices:
            version = self.last_versions[federation.member_ids[index]] // 10 * 10 + 10
            if self.synthetic_rows.get(index, [None])[0] != version:
                real, _ = federation.select_training_rows(index, self.generator.random(500), 1)
                features = self.generator.normal(real.mean(0), real.std(0), (4000, real.shape[1]))
                anchor = self.unflatten_weights(self.anchors[version])
                anchor = flatten_weights(anchor, federation.initial_weights)
                labels = network.predict_labels(network.compute_logits(anchor, features))
                self.synthetic_rows[index] = version, features, labels
            rows = self.generator.integers(4000, size=(4, scenario.batch_size))
            batches.append([array[rows] for array in self.synthetic_rows[index][1:]])
        return network.train_members(
            flatten_weights(self.weights, federation.initial_weights),
            *map(np.array, zip(*batches, strict=True)),
            scenario.learning_rate,
            scenario.optimizer,
            sends_gradient=True,
        )

    def _solve_round(self, plan, rows, map_tasks):
        self.record_round(plan, rows)
        if self.design.structure == "contrast" and self.live_ids:
            layers = self.split_layers(self.live_rows)
            if self.design.source == "activations":
                indices = np.resize(list(map(self.federation.member_ids.index, self.live_ids)), 256)
                layers = sample_jacobians(
                    self.federation, self.weights, indices, self.design, self.generator
                )
            for index, samples in enumerate(layers):
                factor = compute_input_factor(samples)
                self.live_factors[index] = 0.9 * self.live_factors[index] + factor
            if self.version % 10 == 0:
                self.filters = {}
        stored = [index for index, row in enumerate(plan.rows) if row.kind == "stored"]
        if self.design.oracle == "gaussian":
            overdue_ids = {key for _, ids in self.list_cohorts(self.design.min_age) for key in ids}
            stored = [index for index in stored if plan.rows[index].member_id in overdue_ids]
        if self.design.oracle in ("history", "gaussian") and stored:
            federation, rows = self.federation, list(rows)
            members = [federation.member_ids.index(plan.rows[i].member_id) for i in stored]
            if self.design.oracle == "gaussian":
                deltas = self.train_stand_ins(members)
            else:
                deltas = federation.train_members(self.weights, np.array(members), self.version + 1)
            layers = [np.roll(x, 1, axis=1) for x in federation.network._split_layers(deltas)]
            for position, index in enumerate(stored):
                rows[index] = np.concatenate([layer[position].ravel() for layer in layers])
        return super()._solve_round(plan, rows, map_tasks)

    def _apply_direction(self, base_weights, outcome, direction):
        weights, design = super()._apply_direction(base_weights, outcome, direction), self.design
        if not (self.live_ids and (design.pull or design.damp)):
            return weights
        base, plain = self.flatten_weights(base_weights), self.flatten_weights(weights)
        origin = None if design.pull else base
        filtered = self.filter_displacement(plain, design.pull or design.damp, origin)
        if filtered is plain:
            return weights
        if design.cone == "none":
            return self.unflatten_weights(filtered)
        steps = []
        layers = map(self.split_layers, (plain - base, filtered - plain, self.live_rows))
        for index, (step, correction, rows) in enumerate(zip(*layers, strict=True)):
            damped = rows
            if design.cone == "metric":
                for functions in (f for k, f in self.filters.items() if k[1] != design.merge):
                    damped = damped - functions[index](damped)
            target, step = (step + correction).ravel(), step.ravel()
            change = project_on_cone(target, rows, damped) - step
            limit = np.linalg.norm(step) * design.share / max(1 - design.share, 1e-9)
            steps.append(step + change * min(1, limit / max(np.linalg.norm(change), 1e-30)))
        return self.unflatten_weights(base + np.concatenate(steps))

    def merge_snapshots(self, average):
        ids = list(self.state.history)
        rows = np.array([self._stored_rows[key] for key in ids], np.float64)
        norms = np.linalg.norm(rows, axis=1)
        versions = np.array([self.state.history[key].base_version for key in ids])
        factors = np.minimum(1, 2 * np.median(norms) / norms) ** 2
        squares = rows**2 * (factors * 0.5 ** ((self.version - versions) / 150))[:, None]
        anchor_versions = versions // 10 * 10 + 10
        changes = np.array([self.anchors.get(v, average) - average for v in anchor_versions])
        absent_total = squares[[v in self.anchors for v in anchor_versions]].sum(0) + 1e-300
        shares = np.minimum(absent_total / (squares.sum(0) + 1e-300), self.design.snapshot_share)
        return average + shares * (squares * changes).sum(0) / absent_total

    def merge_average(self, average):
        if self.design.merge:
            average = self.filter_displacement(average, self.design.merge)
        return self.merge_snapshots(average) if self.design.snapshot_share else average

    def build_candidate(self, encodings):
        models = self.releases._models
        average = models["average"]
        merged = self.unflatten_weights(self.merge_average(self.flatten_weights(average)))
        models["average"] = {name: values.ravel() for name, values in merged.items()}
        candidate, models["average"] = self.build_plain_candidate(encodings), average
        return candidate


def generate_releases(federation, text, audit):
    if "oracle=attend" in text:
        federation.get_present_indices = super(type(federation), federation).get_present_indices
    strategy = AggregatorStrategy(federation)
    strategy.aggregator = PrototypeAggregator(federation, parse_design(Design, text), audit)
    return (strategy.deployed_weights for _ in generate_versions(federation, strategy))
