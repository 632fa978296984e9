"""Open limits of the regression guard. README.md lists them under "Known issues"."""

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue
from support.paired_rounds import run_paired_round

from layerfair import Evaluation, FairAggregator


@mark_known_issue("the good version is estimated from different members' losses")
@pytest.mark.parametrize(("member_count", "live_count", "growth"), [(10, 1, 3.0), (600, 30, 1.01)])
def test_best_version_is_released_despite_few_reports_per_round(member_count, live_count, growth):
    generator = np.random.default_rng(0)
    difficulties = generator.uniform(0.5, 2, member_count)
    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average", retained_version_count=2)

    def get_level(weights):
        return 0.9 ** min(weights[0], 23) * growth ** max(0, weights[0] - 23)

    def evaluate(index, weights):
        return Evaluation(get_level(weights) * difficulties[index], None, 100)

    members = range(member_count)
    for _ in range(77):
        run_paired_round(aggregator, members, lambda *_: np.ones(1), evaluate)
        members = generator.choice(member_count, live_count, replace=False)
    ratio = get_level(aggregator.releases.current.weights["w"]) / get_level([23])
    # With one report per round, a quorum takes three rounds.
    limit = 0.9**-2 if live_count == 1 else 1.03
    check_promise(ratio <= limit, f"the release has {ratio:.2f} times the best loss")
