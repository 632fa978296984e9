"""The Python entry point: run one named strategy on one federation."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

from layerfair.errors import ConfigurationError
from layerfair.simulation.baselines import BASELINES, BaselineStrategy
from layerfair.simulation.fair import (
    OPTION_NAMES,
    AggregatorStrategy,
    Options,
    build_aggregator_arguments,
)
from layerfair.simulation.federation import ScenarioFederation
from layerfair.simulation.interfaces import Federation
from layerfair.simulation.pooled import PooledTrainer
from layerfair.simulation.runner import (
    AccuracyCheckpoint,
    average_final_checkpoints,
    generate_versions,
    get_checkpoint_interval,
    measure_checkpoint,
    record_checkpoints,
)

STRATEGY_NAMES = ("fair", *BASELINES, "pooled")


@dataclass(frozen=True)
class SimulationResult:
    """`checkpoints` score the latest version. Only the `fair` strategy fills the other fields."""

    checkpoints: tuple[AccuracyCheckpoint, ...]
    step_sizes: tuple[float, ...] = ()
    outlier_member_ids: tuple[str, ...] = ()
    restore_count: int = 0
    # Scores of the current release, or of the latest version before the first release.
    release_checkpoints: tuple[AccuracyCheckpoint, ...] = ()
    release_count: int = 0

    @property
    def final_release(self) -> AccuracyCheckpoint:
        """The mean of the last four release checkpoints. Baselines deploy the latest version."""
        return average_final_checkpoints(list(self.release_checkpoints or self.checkpoints))

    @property
    def final(self) -> AccuracyCheckpoint:
        """The mean of the last four checkpoints."""
        return average_final_checkpoints(list(self.checkpoints))

    @property
    def lowest_worst_decile(self) -> float:
        """The minimum over the checkpoints after the first third of the run."""
        first_round = self.checkpoints[-1].round_number / 3
        return min(p.worst_decile for p in self.checkpoints if p.round_number > first_round)


def validate_strategy(strategy: str, options: Options) -> None:
    """Raise ConfigurationError unless `run_simulation` accepts `strategy` with `options`."""
    if strategy not in STRATEGY_NAMES:
        raise ConfigurationError(
            f"strategy must be one of {', '.join(STRATEGY_NAMES)}, received {strategy!r}"
        )
    names = OPTION_NAMES if strategy == "fair" else ["step_size", "momentum"]
    for name, value in options.items():
        if name not in names:
            raise ConfigurationError(
                f"option of {strategy} must be one of {', '.join(names)}, received {name!r}"
            )
        limit = 1 if name == "momentum" else 1e6
        if strategy != "fair" and not (isinstance(value, int | float) and 0 <= value < limit):
            raise ConfigurationError(f"{name} must be in [0, {limit:g}), received {value!r}")
    if strategy == "fair":
        build_aggregator_arguments(options)


def run_simulation(
    federation: Federation,
    strategy: str = "fair",
    round_count: int | None = None,
    *,
    options: Options | None = None,
    checkpoint_interval: int | None = None,
    on_round: Callable[[], object] | None = None,
) -> SimulationResult:
    """Train from the initial weights. `round_count` defaults to that of a built-in scenario.

    `options` holds fields of `AggregationSettings` and `Encodings`, `whole_model`,
    `send_evaluations` and `release_interval` for the `fair` strategy, and `step_size` and
    `momentum` for the others.
    """
    options = options or {}
    validate_strategy(strategy, options)
    if round_count is None and isinstance(federation, ScenarioFederation):
        round_count = federation.scenario.round_count
    if round_count is None or round_count < 1:
        raise ConfigurationError(f"round_count must be at least 1, received {round_count!r}")
    fair = None
    if strategy == "fair":
        fair = AggregatorStrategy(federation, options)
        versions = generate_versions(federation, fair)
    elif strategy != "pooled":
        versions = generate_versions(federation, BaselineStrategy(federation, strategy, **options))
    elif isinstance(federation, ScenarioFederation):
        versions = map(PooledTrainer(federation, **options).train_round, count(1))
    else:
        raise ConfigurationError("strategy 'pooled' requires a built-in scenario's rows")
    interval = checkpoint_interval or get_checkpoint_interval(round_count)
    if fair is None:
        return SimulationResult(
            tuple(record_checkpoints(federation, versions, round_count, interval, on_round))
        )
    release_checkpoints = []

    def measure_release(round_number: int) -> None:
        release_checkpoints.append(
            measure_checkpoint(federation, fair.deployed_weights, round_number)
        )

    checkpoints = record_checkpoints(
        federation, versions, round_count, interval, on_round, measure_release
    )
    release = fair.aggregator.releases.current
    return SimulationResult(
        tuple(checkpoints),
        step_sizes=tuple(fair.step_sizes),
        outlier_member_ids=tuple(sorted(fair.outlier_member_ids)),
        restore_count=fair.restore_count,
        release_checkpoints=tuple(release_checkpoints),
        release_count=release.number if release else 0,
    )
