"""Logistic regressions whose neighbouring weights change by very different amounts.

They are the worst case of block quantization, in which 64 weights share one scale.
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from scipy import sparse
from scipy.special import expit

from layerfair import Evaluation
from layerfair.simulation import CustomFederation, SimulatedMember

MEMBER_COUNT = 12
HELD_OUT_ROW_COUNT = 1000
WORDS_PER_ROW = 30
# More frequent words do not affect the label.
MAX_INFORMATIVE_FREQUENCY = 2e-3
UNSCALED_FACTOR = 100


@dataclass(frozen=True)
class LinearTask:
    features: Literal["words", "unscaled"]
    """Counts of words with Zipf's frequencies, or normal values of which one is 100x larger."""
    feature_count: int
    learning_rate: float
    batch_count: int
    round_count: int = 100

    def create_federation(self, seed):
        generator = np.random.default_rng(seed)
        frequencies = generator.permutation(1 / np.arange(1, self.feature_count + 1))
        teacher = generator.standard_normal(self.feature_count)
        members = {}
        for index in range(MEMBER_COUNT):
            row_count = int(generator.lognormal(7.5, 0.5)) + 2 * HELD_OUT_ROW_COUNT
            if self.features == "words":
                features, logits = draw_words(generator, row_count, teacher, frequencies)
            else:
                features, logits = draw_unscaled(generator, row_count, teacher)
            labels = generator.random(row_count) < expit(logits + generator.normal())
            members[f"member-{index}"] = self._create_member(generator, features, labels)
        return CustomFederation({"weight": np.zeros(len(teacher), np.float32)}, members, seed)

    def _create_member(self, generator, features, labels):
        boundaries = [HELD_OUT_ROW_COUNT, 2 * HELD_OUT_ROW_COUNT]
        *held_out, training = np.split(np.arange(len(labels)), boundaries)
        validation, test, *batches = (
            (features[rows], labels[rows])
            for rows in (*held_out, *np.array_split(training, self.batch_count))
        )

        def train(weights):
            for inputs, targets in (batches[i] for i in generator.permutation(len(batches))):
                errors = expit(inputs @ weights["weight"]) - targets
                weights["weight"] -= self.learning_rate * (inputs.T @ errors) / len(errors)
            return weights

        def evaluate(weights, inputs, targets):
            logits = inputs @ weights["weight"]
            loss = np.logaddexp(0, np.where(targets, -logits, logits)).mean()
            return Evaluation(float(loss), float(np.mean((logits > 0) == targets)), len(targets))

        return SimulatedMember(
            train,
            lambda weights: evaluate(weights, *validation),
            len(training),
            lambda weights: evaluate(weights, *test),
        )


def draw_words(generator, row_count, teacher, frequencies):
    """Return one member's features and true logits."""
    shares = frequencies * generator.lognormal(0, 0.7, len(teacher))
    words = generator.choice(len(teacher), row_count * WORDS_PER_ROW, p=shares / shares.sum())
    offsets = np.arange(0, len(words) + 1, WORDS_PER_ROW)
    features = sparse.csr_array(
        (np.ones(len(words), np.float32), words, offsets), (row_count, len(teacher))
    )
    is_informative = frequencies / frequencies.sum() < MAX_INFORMATIVE_FREQUENCY
    return features, features @ (teacher * is_informative)


def draw_unscaled(generator, row_count, teacher):
    """Return one member's features and true logits."""
    features = generator.standard_normal((row_count, len(teacher)), np.float32)
    logits = features @ (teacher + 0.3 * generator.standard_normal(len(teacher))) / 2
    features[:, 0] *= UNSCALED_FACTOR
    return features, logits


LINEAR_TASKS = {
    "words": LinearTask("words", 4096, learning_rate=0.1, batch_count=4),
    "unscaled": LinearTask("unscaled", 64, learning_rate=3e-4, batch_count=1),
}
