"""The aggregation settings that an alliance can change while training. See docs/fairness.md."""

from typing import Literal, NamedTuple

# "average" is the plain uniform mean of the live updates, for comparison. It has no guarantee
# except the regression guard.
Strategy = Literal["projected", "min-norm", "average"]
DEFAULT_STRATEGY: Strategy = "projected"
DEFAULT_MAX_STALENESS = 6
DEFAULT_RETAINED_VERSIONS = 144
DEFAULT_RELEASE_INTERVAL = 10


class NumericSetting(NamedTuple):
    default: float
    minimum: float
    maximum: float


# `AggregationSettings` describes each of them.
POLICY_SETTINGS = {
    "priority_exponent": NumericSetting(2.0, 0, 8),
    "max_step_ratio": NumericSetting(3.0, 0.01, 1e3),
    "history_half_life": NumericSetting(150.0, 0.1, 1e6),
}
