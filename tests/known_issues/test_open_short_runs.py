"""The open limit of comparisons on few rows. README.md lists it under "Known issues"."""

import numpy as np
from support.known_issues import check_promise, mark_known_issue
from support.paired_rounds import run_paired_round

from layerfair import Evaluation, FairAggregator


def count_releases(seed):
    """Three members have 64 rows each. Their expected accuracy rises from 76% to 82%."""
    generator = np.random.default_rng(seed)
    margins, phases = generator.normal(size=(3, 64)), generator.uniform(0, 2 * np.pi, (3, 64))

    def evaluate(index, weights):
        progress = float(weights[0])
        outputs = margins[index] + np.sin(phases[index] + progress / 5) + 0.9 + progress / 120
        return Evaluation(0.99**progress, float(np.mean(outputs > 0)), 64)

    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")
    for _ in range(30):
        run_paired_round(aggregator, range(3), lambda *_: np.ones(1), evaluate)
    return aggregator.releases.current.number


@mark_known_issue("a gain of two points is within the noise of three members with 64 rows")
def test_short_run_of_an_improving_model_has_a_second_release():
    counts = [count_releases(seed) for seed in range(10)]
    check_promise(1 not in counts, f"{counts.count(1)} of 10 runs end on their first release")
