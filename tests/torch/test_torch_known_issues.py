"""Cases that the adapters cannot yet tell from valid ones. See the README's known issues."""

import numpy as np
from support.known_issues import check_promise, mark_known_issue

from layerfair import FairAggregator, MemberUpdate


@mark_known_issue("copies that tie only their weights have the same values as untied copies")
def test_an_undeclared_tie_between_copied_modules_is_kept():
    generator = np.random.default_rng(0)

    def create_weights(scale):
        weight, biases = generator.normal(size=(8, 8)), scale * generator.normal(size=(2, 8))
        arrays = {"0.weight": weight, "0.bias": biases[0], "1.weight": weight, "1.bias": biases[1]}
        return {name: array.astype(np.float32) + 0 for name, array in arrays.items()}

    initial_weights = create_weights(1)
    aggregator = FairAggregator(initial_weights | {"1.bias": initial_weights["0.bias"].copy()})
    # The two layers get different steps only if updates conflict, which takes enough members.
    updates = [MemberUpdate(str(index), create_weights(10), 1 + index, 10) for index in range(30)]
    weights = aggregator.aggregate(updates).weights
    check_promise(np.array_equal(weights["0.weight"], weights["1.weight"]), "the weights differ")
