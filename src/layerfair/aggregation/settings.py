"""Aggregation settings and their valid ranges."""

from dataclasses import dataclass
from numbers import Real
from typing import get_args

from layerfair.errors import ConfigurationError
from layerfair.protocol.policy import (
    DEFAULT_STRATEGY,
    POLICY_SETTINGS,
)
from layerfair.protocol.policy import Strategy as Strategy

# Increases whenever the same inputs and settings give another step.
POLICY_VERSION = 8

# Inclusive (minimum, maximum) of every numeric setting.
_RANGES = {
    **{name: (setting.minimum, setting.maximum) for name, setting in POLICY_SETTINGS.items()},
    "initial_step_size": (1e-6, 1e3),
    "min_step_size": (1e-6, 1e3),
    "max_step_size": (1e-6, 1e3),
    "momentum": (0, 0.99),
    "max_priority_ratio": (1, 1e3),
    "max_norm_ratio": (1, 1e3),
    "staleness_half_life": (0.1, 1e6),
    "max_history_age": (0, 1e6),
    "max_history_share": (0, 0.49),
    "regression_loss_ratio": (1.01, 1e30),
    "min_applied_updates": (1, 1e9),
}


@dataclass(frozen=True)
class AggregationSettings:
    """Half-lives and ages are in rounds."""

    strategy: Strategy = DEFAULT_STRATEGY
    # The step size starts at 1 and adapts. These override that for experiments: equal bounds fix
    # it, which costs accuracy (journal/fairness-components.md). `max_step_ratio` still applies.
    initial_step_size: float | None = None
    min_step_size: float | None = None
    max_step_size: float | None = None
    # Upper bound on the length of a step, relative to the typical norm of the members' updates.
    # Healthy runs stay below about 5. Runs that collapsed reached 20 to 70.
    max_step_ratio: float = POLICY_SETTINGS["max_step_ratio"].default
    # Largest weight of the previous direction in the target of the `projected` strategy.
    # It averages the noise of batches and attendance over about five rounds.
    momentum: float = 0.8
    # priority = max(1, loss / median live loss) ** priority_exponent. Above 2, the worst members
    # gain little more and the mean falls.
    priority_exponent: float = POLICY_SETTINGS["priority_exponent"].default
    # Upper bound on a priority, relative to the median member's. It bounds what a false loss gains.
    max_priority_ratio: float = 25.0
    # Upper bound on the norm of a row, relative to the median norm. It applies in each layer and
    # buffer, where honest norms differ more than over the whole model.
    max_norm_ratio: float = 10.0
    # Halves a late or stored update's weight in the mean. Its direction is soon out of date.
    staleness_half_life: float = 3.0
    # Halves the strength of a stored update's constraint, which protects for much longer.
    history_half_life: float = POLICY_SETTINGS["history_half_life"].default
    # A member's stored update and stand-in expire after this age, which outlasts an outage of eight
    # days at 10 minutes per round. Zero disables both.
    max_history_age: int = 1400
    # Against fully opposed history, this keeps a third of the live members' progress.
    max_history_share: float = 0.4
    # A version is discarded when most members' losses grow by more than this factor, which
    # ordinary steps do not reach. Such a jump of fewer members' losses is a shift of their data.
    regression_loss_ratio: float = 2.0
    # A round with fewer applicable updates rejects them. Servers set it after a weight restore.
    min_applied_updates: int | None = None

    def __post_init__(self) -> None:
        if self.strategy not in get_args(Strategy):
            raise ConfigurationError(
                f"strategy must be one of {get_args(Strategy)}, received {self.strategy!r}"
            )
        for name, (minimum, maximum) in _RANGES.items():
            value = getattr(self, name)
            if value is None and name.endswith(("_step_size", "_updates")):
                continue
            is_number = isinstance(value, Real) and not isinstance(value, bool)
            if not (is_number and minimum <= value <= maximum):
                raise ConfigurationError(
                    f"{name} must be a number in [{minimum:g}, {maximum:g}], received {value!r}"
                )
        if self.max_history_age % 1:
            raise ConfigurationError(
                f"max_history_age must be an integer, received {self.max_history_age!r}"
            )
        if self.min_step_size and self.max_step_size and self.min_step_size > self.max_step_size:
            raise ConfigurationError(
                f"min_step_size={self.min_step_size} exceeds max_step_size={self.max_step_size}"
            )
