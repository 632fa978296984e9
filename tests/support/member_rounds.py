"""Rounds of a `FairAggregator` whose only tensor is "w"."""

import numpy as np

from layerfair import Evaluation, MemberUpdate


def run_round(aggregator, deltas, losses=0.5, first_index=0):
    """Return the step, after members evaluated and updated the model."""
    losses, previous = np.broadcast_to(losses, len(deltas)).tolist(), aggregator.weights["w"]
    updates = [
        MemberUpdate(f"m{first_index + index}", {"w": np.float32(delta)}, loss, 100)
        for index, (delta, loss) in enumerate(zip(deltas, losses, strict=True))
    ]
    evaluations = {update.member_id: Evaluation(update.loss, None, 100) for update in updates}
    result = aggregator.aggregate(updates, evaluations)
    assert not result.ignored_updates
    return result.weights["w"] - previous
