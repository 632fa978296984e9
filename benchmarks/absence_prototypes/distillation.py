"""Replace overdue members' stored updates by distillation gradients on synthetic inputs.

The gradient moves the latest version's outputs toward those of the member's anchor. cd14299's
solver, history bound and quantization are unchanged, and `audit` records what they applied.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy.spatial.distance import pdist, squareform
from scipy.special import expit, log_softmax, ndtr, ndtri, softmax

from absence_prototypes.designs import Design, PrototypeAggregator, parse_design
from layerfair.aggregation.records import StoredUpdate
from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.network import _run_forward
from layerfair.simulation.runner import generate_versions
from layerfair.simulation.weights import flatten_weights


@dataclass(frozen=True)
class DistillationDesign(Design):
    # marginals, copula, gaussian, covariance, real (an oracle), or broad (no summary at all).
    inputs: str = "marginals"
    quantile_count: int = 16
    clusters: int = 1  # Mixture components per member, from k-means.
    noise: float = 0.0  # Error of each feature's location, in standard deviations.
    loss: str = "kl"  # kl, hard (predicted labels), mse or sign (absolute error) on the outputs.
    row_count: int = 2048
    batch: int = 128
    # The row's norm is this multiple of the median live norm. 0: the gradient's, times 4 rates.
    norm: float = 1.0
    gain: float = 0.0  # If set, that multiple is min(norm, gain x the KL divergence in nats).
    polyak: float = 0.0  # If set, the norm is also at most polyak x loss / |gradient|.
    age: int = 0  # The age that the policy sees. At 30, the row has no weight in the target.
    pooled: int = 0  # 1: one gradient for all overdue members. 2: also one summary per cohort.
    clip: float = 0.0  # Bound on a member's gradient, in median norms of those gradients.
    # Members are similar within this multiple of the median nearest-neighbour distance.
    radius: float = 0.0
    interval: int = 1  # Rounds between two gradients.
    delay: int = 0  # Versions between the gradient's base and the latest.
    # The moving "average" after the last update, or the "candidate" or "release" before it.
    teacher: str = "average"
    liar: str = ""  # One member stays absent, with "stale", "negated" or "huge" rows.


def compute_descent(layers, inputs, error):
    """Return the negated gradient in schema order, given that of the outputs."""
    parts = []
    for index in reversed(range(len(layers))):
        parts.insert(0, np.roll(inputs[index] @ error.transpose(0, 2, 1), 1, axis=1))
        if index:
            propagated = (layers[index][:, :-1] @ error) * (inputs[index][:, :-1] > 0)
            error = propagated + error if index < len(layers) - 1 else propagated
    return -np.hstack([part.reshape(len(part), -1) for part in parts]) / error.shape[2]


def compute_output_error(loss, logits, targets):
    if loss in ("mse", "sign"):
        return logits - targets if loss == "mse" else np.sign(logits - targets)
    if loss == "hard":
        targets = targets * 1e4
    if logits.shape[1] == 1:
        return expit(logits) - expit(targets)
    return softmax(logits, axis=1) - softmax(targets, axis=1)


def compute_divergences(logits, targets):
    """Return each member's mean KL divergence. Arguments are (members, outputs, rows)."""
    if logits.shape[1] == 1:
        logits, targets = (np.concatenate([x, 0 * x], axis=1) for x in (logits, targets))
    student, teacher = log_softmax(logits, axis=1), log_softmax(targets, axis=1)
    return (np.exp(teacher) * (teacher - student)).sum(axis=1).mean(axis=1)


def draw_inputs(design, real, row_count, generator):
    shape = (row_count, real.shape[1])
    if design.inputs == "real":
        return generator.choice(real, row_count)
    if design.inputs == "broad":
        return generator.normal(0, 1.5, shape)
    if design.inputs == "gaussian":
        return generator.normal(real.mean(0), real.std(0), shape)
    if design.inputs == "covariance":
        return generator.multivariate_normal(real.mean(0), np.cov(real.T), row_count)
    count, levels = design.quantile_count, generator.random(shape)
    if design.inputs == "copula":
        ranks = (real + generator.normal(0, 1e-6, real.shape)).argsort(0).argsort(0)
        correlation = np.corrcoef(ndtri((ranks + 0.5) / len(real)).T)
        levels = ndtr(generator.multivariate_normal(np.zeros(shape[1]), correlation, row_count))
    quantiles = np.quantile(real, (np.arange(count) + 0.5) / count, axis=0, method="nearest")
    quantiles = quantiles + design.noise * real.std(0) * generator.normal(size=shape[1])
    return np.take_along_axis(quantiles, np.minimum(levels * count, count - 1).astype(int), 0)


def split_clusters(rows, count, generator):
    centres = generator.choice(rows, count, replace=False)
    for _ in range(10):
        nearest = ((rows[:, None] - centres) ** 2).sum(axis=2).argmin(axis=1)
        clusters = [rows[nearest == index] for index in np.unique(nearest)]
        centres = np.array([cluster.mean(axis=0) for cluster in clusters])
    return clusters


class DistillingAggregator(PrototypeAggregator):
    def __init__(self, federation, design, audit):
        super().__init__(federation, design, audit)
        audit.update(min_cosine=1.0, max_history_share=0.0)

    def record_anchor(self):
        if self.design.teacher == "average":
            super().record_anchor()
        elif self.design.teacher == "release" and self.releases.current:
            self.anchors[self.version + 10] = self.flatten_weights(self.releases.current.weights)
        elif average := self.releases._models.get("average"):
            self.anchors[self.version + 10] = self.flatten_weights(average)

    def flatten_parameters(self, weights):
        return flatten_weights(weights, self.federation.initial_weights)

    def get_synthetic_rows(self, member_id, version, cohort_ids):
        federation, design, generator = self.federation, self.design, self.generator
        source_ids = cohort_ids if design.pooled == 2 else (member_id,)
        if self.synthetic_rows.get(member_id, [None])[0] != (version, source_ids):
            indices = generator.choice(list(map(federation.member_ids.index, source_ids)), 1000)
            real, _ = federation.select_training_rows(indices, generator.random(1000), 1)
            features = np.concatenate(
                [
                    draw_inputs(design, rows, design.row_count * len(rows) // 1000, generator)
                    for rows in split_clusters(real, design.clusters, generator)
                ]
            ).astype(np.float32)
            if design.liar == "huge" and member_id == federation.member_ids[5]:
                features *= 100
            teacher = self.unflatten_weights(self.anchors[version])
            targets = federation.network.compute_logits(self.flatten_parameters(teacher), features)
            if design.liar and member_id == federation.member_ids[5]:
                targets *= {"stale": 1, "negated": -10, "huge": -1}[design.liar]
            self.synthetic_rows[member_id] = (version, source_ids), features, targets
        return self.synthetic_rows[member_id][1:]

    def compute_stand_ins(self, cohorts):
        design, batches = self.design, []
        for version, member_ids in cohorts:
            for member_id in member_ids:
                features, targets = self.get_synthetic_rows(member_id, version, member_ids)
                indices = self.generator.integers(len(features), size=design.batch)
                batches.append((features[indices], targets[:, indices]))
        features, targets = map(np.array, zip(*batches, strict=True))
        parameters = self.flatten_parameters(self._versions[self.version - design.delay])
        layers = self.federation.network._split_layers(parameters[None])
        logits, inputs = _run_forward(layers, features)
        rows = compute_descent(layers, inputs, compute_output_error(design.loss, logits, targets))
        factors = np.ones(len(rows))
        if design.clip:
            norms = np.linalg.norm(rows, axis=1) + 1e-30
            factors = np.minimum(1, design.clip * np.median(norms) / norms)
            rows *= factors[:, None]
        if design.pooled:
            rows[:] = rows.mean(axis=0)
        if not design.norm:
            return rows * (4 * self.federation.scenario.learning_rate)
        ratios, self.divergences = design.norm, compute_divergences(logits, targets)
        if design.gain:
            divergences = self.divergences.mean() if design.pooled else self.divergences[:, None]
            ratios = np.minimum(design.norm, design.gain * divergences)
        norm = ratios * np.median(np.linalg.norm(self.last_live_rows, axis=1))
        gradient_norms = np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-20)
        if design.polyak:
            losses = self.divergences
            if design.loss == "mse":
                losses = ((logits - targets) ** 2).sum(axis=1).mean(axis=1) / 2
            if design.clip:
                losses = losses * factors
            losses = np.maximum(losses.mean() if design.pooled else losses[:, None], 0)
            norm = np.minimum(norm, design.polyak * losses / gradient_norms)
        return rows * (norm / gradient_norms)

    @cached_property
    def is_similar(self):
        """By pair of members, whether their standardized feature means are within the radius."""
        indices = np.arange(len(self.federation.member_ids))[:, None]
        quantiles = self.generator.random((len(indices), 1000))
        features, _ = self.federation.select_training_rows(indices, quantiles, 1)
        distances = squareform(pdist(features.mean(axis=1) / (features.std(axis=(0, 1)) + 1e-9)))
        return distances <= self.design.radius * np.median(np.sort(distances)[:, 1])

    def select_representatives(self, overdue_ids):
        """Return the members whose similar members are all overdue, and each one's newest rows."""
        all_ids, member_ids, cohorts = self.federation.member_ids, [], []
        versions = np.array([self.last_versions.get(key, -1) for key in all_ids])
        for member_id in overdue_ids:
            index = all_ids.index(member_id)
            newest = np.where(self.is_similar[index], versions, -1).argmax()
            if all_ids[newest] in overdue_ids:
                source = index if versions[index] // 10 == versions[newest] // 10 else newest
                member_ids.append(member_id)
                cohorts.append((versions[source] // 10 * 10 + 10, (all_ids[source],)))
        return member_ids, cohorts

    def _run_round(self, updates, *arguments):
        for update in updates:
            self.last_versions[update.member_id] = self.version
        cohorts = self.list_cohorts(self.design.min_age)
        member_ids = [member_id for _, ids in cohorts for member_id in ids]
        if self.design.radius and member_ids:
            member_ids, cohorts = self.select_representatives(member_ids)
        if cohorts and self.version % self.design.interval == 0:
            for member_id, row in zip(member_ids, self.compute_stand_ins(cohorts), strict=True):
                self._stored_rows[member_id] = self.encodings.round_update(self.schema, row)
            stored = StoredUpdate(self.version - self.design.age, applied_version=self.version)
            history = self.state.history | dict.fromkeys(member_ids, stored)
            self.state = replace(self.state, history=history)
        return super()._run_round(updates, *arguments)

    def _apply_direction(self, base_weights, outcome, direction):
        if self.live_ids:
            self.last_live_rows = self.live_rows
            self.audit_step(outcome, direction)
        return super()._apply_direction(base_weights, outcome, direction)

    def audit_step(self, outcome, direction):
        """Record the quantized direction's lowest cosine with a live update that is not relaxed."""
        names = [layer.name for layer in self.schema.layers]
        for report in outcome.layers:
            indices = list(map(names.index, report.layer_names))
            columns = slice(self.offsets[min(indices)], self.offsets[max(indices) + 1])
            is_constraint = [key not in report.relaxed_member_ids for key in self.live_ids]
            rows = self.live_rows[is_constraint, columns].astype(np.float64)
            step = direction[columns].astype(np.float64)
            scales = np.linalg.norm(rows, axis=1) * np.linalg.norm(step)
            cosine = float((rows @ step / np.maximum(scales, 1e-300)).min())
            self.audit["min_cosine"] = min(self.audit["min_cosine"], cosine)
            share = max(self.audit["max_history_share"], report.history_share)
            self.audit["max_history_share"] = share


def generate_releases(federation, text, audit):
    design, get_present = parse_design(DistillationDesign, text), federation.get_present_indices
    if design.liar:  # Member 5 is in the majority, so its true summary is the majority's.
        federation.get_present_indices = lambda number: np.setdiff1d(
            get_present(number), [5] * (number > 30)
        )
    strategy = AggregatorStrategy(federation)
    strategy.aggregator = DistillingAggregator(federation, design, audit)
    return (strategy.deployed_weights for _ in generate_versions(federation, strategy))
