"""The demo's members."""

import numpy as np

from layerfair.simulation import SCENARIOS, ScenarioFederation
from layerfair.simulation.network import IndexArray

# A real round closes on a timer. With a constant count, `min_updates` closes it on its last update
# instead, so that the result does not depend on the speed of the machine.
UPDATES_PER_ROUND = 24


class DemoFederation(ScenarioFederation):
    """The `demo` scenario, with exactly `UPDATES_PER_ROUND` members in each round."""

    def __init__(self, seed: int) -> None:
        super().__init__(SCENARIOS["demo"], seed)

    def get_present_indices(self, round_number: int) -> IndexArray:
        ranks = np.random.default_rng((self.seed, 3, round_number)).random(len(self.member_ids))
        ranks[super().get_present_indices(round_number)] -= 1
        ranks[: self.scenario.attendance.always_present_count] -= 1
        return np.sort(np.argsort(ranks)[:UPDATES_PER_ROUND])
