"""Compare the default settings with tuned baselines, and check the fairness targets.

    python benchmarks/fairness.py --cache /tmp/fairness --plot docs/fairness.png

Each baseline's step size and momentum are tuned per scenario by hill climbing on the worst 10% of
seed 0. Every figure is the mean of seeds 0-2. Finished runs are cached by the digest of their
source code. A first run takes several core-hours.
"""

import argparse
import hashlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from pydantic import TypeAdapter
from threadpoolctl import threadpool_limits

import layerfair
from layerfair.simulation import SCENARIOS, SimulationResult, build_federation, run_simulation
from layerfair.simulation.baselines import BASELINES
from layerfair.simulation.comparison import StrategyRuns, parse_label
from layerfair.simulation.scenarios import HELD_OUT_SCENARIOS, Attack

SEEDS = (0, 1, 2)
MOMENTUM_VALUES = (0, 0.7, 0.9)
MAX_TUNING_ITERATIONS = 8
NO_HISTORY = "fair:max_history_age=0"
SECTIONS = ("scenarios", "history", "attacks")
ATTACKS = {
    "-10x the mean update, 100x the loss": Attack(),
    "-1x its own update, 100x the loss": Attack(source="own", scale=-1),
    "-10x its own update, 4x the loss": Attack(source="own", scale=-10, loss_scale=4),
    "10x its own update, 4x the loss": Attack(source="own", scale=10, loss_scale=4),
    "100x its own update, 100x the loss": Attack(source="own", scale=100),
}
VARIANTS = {
    **SCENARIOS,
    "drift-without-shifts": replace(SCENARIOS["drift"], shift_rounds=()),
    **{name: replace(SCENARIOS["wabash"], attack=attack) for name, attack in ATTACKS.items()},
}
RESULT_ADAPTER = TypeAdapter(SimulationResult)


def compute_source_digest(*package_names):
    root = Path(layerfair.__file__).parent
    paths = [path for name in package_names for path in sorted((root / name).glob("*.py"))]
    return hashlib.sha256(b"".join(map(Path.read_bytes, paths))).hexdigest()[:8]


BASELINE_DIGEST = compute_source_digest("simulation")
FAIR_DIGEST = compute_source_digest("simulation", "aggregation", "in_process")


def run_cached(cache_directory, scenario_name, label, seed):
    strategy, options = parse_label(label)
    digest = FAIR_DIGEST if strategy == "fair" else BASELINE_DIGEST
    path = cache_directory / f"{scenario_name}_{label}_{seed}{digest}.json".replace(":", "_")
    if not path.exists():
        federation = build_federation(VARIANTS[scenario_name], seed)
        with threadpool_limits(1), np.errstate(all="ignore"):
            result = run_simulation(federation, strategy, options=options)
        path.write_bytes(RESULT_ADAPTER.dump_json(result))
    return RESULT_ADAPTER.validate_json(path.read_bytes())


def tune_baseline(cache_directory, scenario_name, strategy):
    """Return the label of the best step size and momentum found."""

    def format_label(point):
        return f"{strategy}:step_size={point[0]:g},momentum={point[1]:g}"

    def get_score(point):
        return run_cached(cache_directory, scenario_name, format_label(point), 0).final.worst_decile

    best = (1, 0.9) if strategy == "pooled" else (4, 0.7)
    for _ in range(MAX_TUNING_ITERATIONS):
        step_size, momentum = best
        neighbours = [(2 * step_size, momentum), (step_size / 2, momentum)]
        if strategy != "pooled":
            neighbours += [(step_size, value) for value in MOMENTUM_VALUES if value != momentum]
        better = next((point for point in neighbours if get_score(point) > get_score(best)), None)
        if better is None:
            break
        best = better
    return format_label(best)


def run_all(executor, cache_directory, keys):
    """Return the runs of each (scenario name, label)."""
    futures = {
        key: [executor.submit(run_cached, cache_directory, *key, seed) for seed in SEEDS]
        for key in keys
    }
    return {
        key: StrategyRuns(key[1], [future.result() for future in seed_futures])
        for key, seed_futures in futures.items()
    }


def get_percent(runs, name="worst_decile"):
    return 100 * runs.summarize_seeds()[name]


def count_named_members(runs, attacker_ids=frozenset()):
    """Return (attackers, honest members) named as outliers, summed over the seeds."""
    named = [key in attacker_ids for result in runs.results for key in result.outlier_member_ids]
    return sum(named), len(named) - sum(named)


def print_table(headers, rows):
    for cells in (headers, ["---"] * len(headers), *rows):
        print("|", " | ".join(f"{c:.1f}" if isinstance(c, float) else str(c) for c in cells), "|")
    print(flush=True)


def report_scenarios(executor, cache_directory, names, plot_path):
    pairs = [(name, strategy) for name in names for strategy in (*BASELINES, "pooled")]
    tuned = executor.map(partial(tune_baseline, cache_directory), *zip(*pairs, strict=True))
    labels = dict(zip(pairs, tuned, strict=True))
    keys = [(name, label) for name in names for label in ("fair", "fedavg")]
    keys += [(name, label) for (name, _), label in labels.items()]
    runs = run_all(executor, cache_directory, keys)
    accuracy_rows, target_rows = [], []
    for name in names:
        fair, plain = runs[name, "fair"], runs[name, "fedavg"]
        *baselines, pooled = (runs[name, labels[name, key]] for key in (*BASELINES, "pooled"))
        title = f"{name} (held out)" if name in HELD_OUT_SCENARIOS else name
        accuracy_rows.append([title, *map(get_percent, (fair, plain, *baselines, pooled))])
        gaps = [
            (get_percent(fair) - get_percent(start)) / (get_percent(pooled) - get_percent(start))
            for start in (plain, baselines[0])
        ]
        target_rows.append(
            [
                name,
                *(f"{gap:.0%}" for gap in gaps),
                get_percent(fair) - max(map(get_percent, baselines)),
                get_percent(fair, "lowest_worst_decile"),
                *(
                    get_percent(item, "largest_mean")
                    for item in (fair, plain, baselines[0], pooled)
                ),
                count_named_members(fair)[1],
            ]
        )
    print_table(["Worst 10%", "fair", "plain FedAvg", *BASELINES, "pooled"], accuracy_rows)
    print_table(
        [
            *("Scenario", "Gap closed, plain FedAvg", "Gap closed, tuned FedAvg"),
            *("Lead over best baseline", "Worst 10%, lowest", "Five largest: fair"),
            *("plain FedAvg", "tuned FedAvg", "pooled", "Honest members named"),
        ],
        target_rows,
    )
    if plot_path:
        from layerfair.simulation.plot import write_plot

        name = names[0]
        shown = [runs[name, labels[name, key]] for key in ("loss-weighted", "fedlf", "pooled")]
        comparison = [runs[name, "fair"], runs[name, "fedavg"], *shown]
        write_plot(comparison, f"{name}, mean and range of seeds 0-2", plot_path)


def report_history(executor, cache_directory):
    names = ("drift", "drift-without-shifts", "long-absence", "wabash")
    runs = run_all(executor, cache_directory, [(n, k) for n in names for k in ("fair", NO_HISTORY)])
    rows = []
    for name in names:
        pair = runs[name, "fair"], runs[name, NO_HISTORY]
        with_history, without = (
            np.mean([[p.worst_decile for p in result.checkpoints] for result in item.results], 0)
            for item in pair
        )
        rounds = np.array([point.round_number for point in pair[0].results[0].checkpoints])
        # Without a shift, the comparison starts after the first third of the run.
        first_round = min(VARIANTS[name].shift_rounds, default=rounds[-1] // 3) + 5
        gains = 100 * (with_history - without)[rounds >= first_round]
        rows.append([name, *map(get_percent, pair), float(gains.mean()), float(gains.min())])
    print_table(["Worst 10%", "History", "No history", "Mean gain", "Lowest gain"], rows)


def report_attacks(executor, cache_directory):
    runs = run_all(executor, cache_directory, [(name, "fair") for name in ("wabash", *ATTACKS)])
    federation = build_federation("wabash-attack")
    attacker_ids = set(np.array(federation.member_ids)[federation.is_attacker])
    rows = [
        [
            name,
            *(get_percent(item, key) for key in ("worst_decile", "mean", "largest_mean")),
            *count_named_members(item, attacker_ids if name in ATTACKS else ()),
        ]
        for (name, _), item in runs.items()
    ]
    print_table(
        ["12 members send", "Worst 10%", "Mean", "Five largest", "Attackers named", "Honest named"],
        rows,
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    default_names = ["wabash", *(name for name in SCENARIOS if not name.startswith("wabash"))]
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=default_names)
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--plot", type=Path, help="write the first scenario's curves")
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.processes) as executor:
        if "scenarios" in arguments.sections:
            report_scenarios(executor, arguments.cache, arguments.scenarios, arguments.plot)
        if "history" in arguments.sections:
            report_history(executor, arguments.cache)
        if "attacks" in arguments.sections:
            report_attacks(executor, arguments.cache)


if __name__ == "__main__":
    main()
