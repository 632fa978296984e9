"""Several strategies and seeds on one scenario, in parallel processes."""

import json
import multiprocessing
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass, field
from multiprocessing.sharedctypes import Synchronized
from statistics import fmean
from typing import Any

from threadpoolctl import threadpool_limits

from layerfair.simulation.federation import build_federation
from layerfair.simulation.scenarios import Scenario
from layerfair.simulation.simulate import SimulationResult, run_simulation, validate_strategy

_PROGRESS_INTERVAL_SECONDS = 0.2
# Set in each worker process, because shared memory can only be passed at its start.
_round_counter: "Synchronized[int]"


@dataclass(frozen=True)
class StrategyRuns:
    """One result per seed. `label` is `name` or `name:option=value,option=value`."""

    label: str
    results: list[SimulationResult] = field(default_factory=list)

    def summarize_seeds(self) -> dict[str, float | None]:
        """Return the final accuracies, each averaged over the seeds."""
        finals = [result.final for result in self.results]
        minority = [final.minority_mean for final in finals if final.minority_mean is not None]
        return {
            "worst_decile": fmean(final.worst_decile for final in finals),
            "lowest_worst_decile": fmean(result.lowest_worst_decile for result in self.results),
            "minority_mean": fmean(minority) if minority else None,
            "mean": fmean(final.mean for final in finals),
            "largest_mean": fmean(final.largest_mean for final in finals),
        }

    def select_releases(self) -> "StrategyRuns | None":
        """Return runs whose checkpoints are those of the releases, or None for a baseline."""
        if not any(result.release_count for result in self.results):
            return None
        results = [SimulationResult(result.release_checkpoints) for result in self.results]
        return StrategyRuns(f"{self.label} (release)", results)

    def to_json(self) -> dict[str, Any]:
        releases = self.select_releases()
        return {
            "strategy": self.label,
            **self.summarize_seeds(),
            "release": releases.summarize_seeds() if releases else None,
            "runs": [asdict(result) for result in self.results],
        }


def parse_label(label: str) -> tuple[str, dict[str, Any]]:
    """Return the validated strategy name and options of `label`."""
    name, _, text = label.partition(":")
    options = {}
    for item in filter(None, text.split(",")):
        key, _, value = (part.strip() for part in item.partition("="))
        try:
            options[key] = json.loads(value)
        except json.JSONDecodeError:
            options[key] = value
    validate_strategy(name, options)
    return name, options


def compare_strategies(
    scenario: Scenario,
    labels: Sequence[str],
    seeds: Sequence[int],
    process_count: int,
    on_progress: Callable[[int], object],
) -> list[StrategyRuns]:
    """Run every label with every seed. `on_progress` receives the number of finished rounds."""
    tasks = [(scenario, *parse_label(label), seed) for label in labels for seed in seeds]
    context = multiprocessing.get_context("spawn")
    counter = context.Value("q", 0)
    with context.Pool(min(process_count, len(tasks)), _initialize_worker, (counter,)) as pool:
        pending = pool.starmap_async(_run_task, tasks, chunksize=1)
        while not pending.ready():
            pending.wait(_PROGRESS_INTERVAL_SECONDS)
            on_progress(counter.value)
        results = iter(pending.get())
    return [StrategyRuns(label, [next(results) for _ in seeds]) for label in labels]


def _initialize_worker(counter: "Synchronized[int]") -> None:
    global _round_counter
    _round_counter = counter
    # The matrices are too small for BLAS threads to gain anything.
    threadpool_limits(1)


def _increment_round_counter() -> None:
    with _round_counter.get_lock():
        _round_counter.value += 1


def _run_task(
    scenario: Scenario, name: str, options: dict[str, Any], seed: int
) -> SimulationResult:
    federation = build_federation(scenario, seed)
    return run_simulation(federation, name, options=options, on_round=_increment_round_counter)
