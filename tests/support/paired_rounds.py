"""Rounds of a `FairAggregator` whose members evaluate and train with the given functions."""

from layerfair import MemberUpdate


def run_paired_round(aggregator, member_indices, train, evaluate, is_paired=True):
    """Run a round. `train` and `evaluate` take the member's index and the tensor named "w"."""

    def evaluate_all(weights):
        return {f"m{index}": evaluate(index, weights["w"]) for index in member_indices}

    if is_paired and (candidate := aggregator.releases.candidate):
        release = aggregator.releases.current
        aggregator.releases.submit_evaluations(
            evaluate_all(candidate.weights), release and evaluate_all(release.weights)
        )
    weights = aggregator.weights
    evaluations = evaluate_all(weights)
    updates = [
        MemberUpdate(member_id, {"w": train(index, weights["w"])}, result.loss, result.sample_count)
        for index, (member_id, result) in zip(member_indices, evaluations.items(), strict=True)
    ]
    return aggregator.aggregate(updates, evaluations)
