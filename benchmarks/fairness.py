"""Print the tables of docs/fairness.md: the default settings against the baselines.

    python benchmarks/fairness.py --cache /tmp/fairness --plot docs/fairness.png

Every figure is a mean over seeds from 200, which no tuning used. Differences are paired by seed.
Finished runs are cached: empty the cache after changing how members train. A first run takes about
12 core-hours.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from fairness_support.figures import (
    compute_drawdowns,
    format_estimate,
    get_curves,
    get_finals,
    print_table,
)
from fairness_support.runs import get_reported_seeds, run_all, run_cached
from fairness_support.tasks import ATTACKS, HELD_OUT_TASKS, REPORTED_TASK_NAMES, TASKS

from layerfair.simulation.comparison import StrategyRuns
from layerfair.simulation.plot import write_plot

SEEDS = get_reported_seeds(10)
SEEDS_BY_TASK = {
    **dict.fromkeys(("wages", "flights", "bookings"), get_reported_seeds(20)),
    **{f"bookings+{name}": get_reported_seeds(20) for name in ATTACKS},
    "five-weeks": get_reported_seeds(5),
}
ATTACK_SEEDS = TUNED_BASELINE_SEEDS = get_reported_seeds(5)
# One seed often selects a step size that diverges on others.
TUNING_SEEDS = range(3)
SECTIONS = ("tasks", "tuned", "shifts", "attacks", "layers")
LABELS = ("fair", "fedavg", "uniform", "pooled")
# Below this many points, the share of a gap that is closed is mostly noise.
MIN_GAP = 5
# Excludes "wages": the baselines apply their momentum to BatchNorm's statistics too, and diverge.
TUNED_TASK_NAMES = (
    *("flights", "bookings", "ratings", "stops", "diamonds", "demo", "wabash"),
    *("deep", "fraud", "drift", "long-absence", "wrong-labels", "small", "multiclass", "regional"),
)
TUNED_STRATEGIES = ("uniform", "loss-weighted")
SHIFT_TASK_NAMES = ("drift", "drift-gradual", "drift-repeated", "five-weeks")
RECOVERY_ROUND_COUNT = 10
NO_HISTORY = "fair:max_history_age=0"
WHOLE_MODEL = "fair:whole_model=true"
ATTACK_NAMES = {
    "demo-epochs": [name for name in ATTACKS if name != "honest"],
    "demo-epochs-16x": ["negate", "negate-high-loss", "negate-mean-loss", "scale"],
    "wabash-short": ["negate", "scale"],
    "wabash-short-16x": ["negate"],
    "bookings": ["negate", "scale"],
    "votes": ["negate", "scale"],
}


def format_closed_gap(fair, fedavg, pooled):
    gap = np.mean(pooled - fedavg)
    return f"{np.mean(fair - fedavg) / gap:.0%}" if gap >= MIN_GAP else "no gap"


def format_lead(results, baselines, name):
    """Return the paired difference from whichever of `baselines` has the higher mean."""
    best = max((get_finals(item, name) for item in baselines), key=np.mean)
    return format_estimate(get_finals(results, name) - best, "+")


def report_tasks(get_runs):
    runs = get_runs(product(REPORTED_TASK_NAMES, LABELS))
    worst_rows, other_rows = [], []
    for name in REPORTED_TASK_NAMES:
        title = f"`{name}`" + " (held out)" * (name in HELD_OUT_TASKS)
        fair, fedavg, uniform, pooled = (runs[name, label] for label in LABELS)
        worst_rows.append(
            [
                title,
                format_estimate(get_finals(fair)),
                *(get_finals(item).mean() for item in (fedavg, uniform, pooled)),
                format_lead(fair, [fedavg, uniform], "worst_decile"),
                format_closed_gap(*map(get_finals, (fair, fedavg, pooled))),
            ]
        )
        other_rows.append(
            [
                title,
                get_finals(fair, "mean").mean(),
                format_lead(fair, [fedavg, uniform], "mean"),
                get_finals(fair, "largest_mean").mean(),
                format_lead(fair, [fedavg], "largest_mean"),
                "shifts" if name in SHIFT_TASK_NAMES else compute_drawdowns(fair).max(),
            ]
        )
    print_table(
        ["Task", "layerfair", "FedAvg", "Uniform", "Pooled", "Lead", "Gap closed"], worst_rows
    )
    print_table(
        ["Task", "Mean", "Lead", "Five largest", "Against FedAvg", "Largest fall"], other_rows
    )
    for name in REPORTED_TASK_NAMES:
        if named_count := sum(len(result.outlier_member_ids) for result in runs[name, "fair"]):
            print(f"Honest members named as outliers in {name}: {named_count}\n")


def tune_baseline(cache_directory, task_name, strategy):
    """Return the label of the step size and momentum that hill climbing finds."""

    def format_label(point):
        return f"{strategy}:step_size={point[0]:g},momentum={point[1]:g}"

    def get_score(point):
        label = format_label(point)
        results = [run_cached(cache_directory, task_name, label, seed) for seed in TUNING_SEEDS]
        return get_finals(results).mean(), get_finals(results, "mean").mean()

    previous, best = None, max([(8, 0.9), (1, 0.7)], key=get_score)
    while best != previous:
        previous = step_size, momentum = best
        neighbours = [(2 * step_size, momentum), (step_size / 2, momentum)]
        best = max([best, *neighbours, (step_size, 0.7), (step_size, 0.9)], key=get_score)
    return format_label(best)


def report_tuned_baselines(get_runs, executor, cache_directory):
    names, strategies = zip(*product(TUNED_TASK_NAMES, TUNED_STRATEGIES), strict=True)
    labels = executor.map(partial(tune_baseline, cache_directory), names, strategies)
    get_runs = partial(get_runs, seeds=TUNED_BASELINE_SEEDS, seeds_by_task={})
    baseline_runs = get_runs(zip(names, labels, strict=True))
    rows = []
    for (name, _), fair in get_runs(product(TUNED_TASK_NAMES, ["fair"])).items():
        baselines = [results for key, results in baseline_runs.items() if key[0] == name]
        figures = [get_finals(results).mean() for results in (fair, *baselines)]
        leads = [format_lead(fair, baselines, key) for key in ("worst_decile", "mean")]
        rows.append([f"`{name}`", *figures, *leads])
    print_table(["Task", "layerfair", *TUNED_STRATEGIES, "Lead", "Lead of the mean"], rows)


def report_shifts(get_runs):
    labels = ("fair", "fedavg", "pooled", NO_HISTORY)
    runs = get_runs(product(SHIFT_TASK_NAMES, labels))
    rows = []
    for name in SHIFT_TASK_NAMES:
        task = TASKS[name]
        fair, fedavg, pooled, no_history = (get_curves(runs[name, label]) for label in labels)
        rounds = np.array([point.round_number for point in runs[name, "fair"][0].checkpoints])
        ends = np.array(task.shift_rounds) + task.shift_duration - 1
        gaps = [
            format_closed_gap(fair[:, index], fedavg[:, index], pooled[:, index])
            for index in np.searchsorted(rounds, ends + RECOVERY_ROUND_COUNT)
        ]
        gains = (fair - no_history)[:, rounds > task.shift_rounds[0]]
        estimates = gains.mean(axis=1), gains[:, gains.mean(axis=0).argmin()]
        rows.append([f"`{name}`", ", ".join(gaps), *(format_estimate(x, "+") for x in estimates)])
    print_table(["Task", "Gap closed after each shift", "History, mean", "History, lowest"], rows)


def report_attacks(get_runs):
    keys = (
        (f"{name}+{attack_name}", "fair")
        for name, attack_names in ATTACK_NAMES.items()
        for attack_name in ("honest", *attack_names)
    )
    runs = get_runs(keys, seeds=ATTACK_SEEDS)
    rows = []
    for (task_name, _), results in runs.items():
        name, attack_name = task_name.split("+")
        attack, honest = TASKS[task_name].attack, runs[f"{name}+honest", "fair"]
        if results is honest:
            continue
        indices = range(attack.first_index, attack.first_index + attack.member_count)
        is_attacker = [
            int(member_id.removeprefix("member-")) - 1 in indices
            for result in results
            for member_id in result.outlier_member_ids
        ]
        changes = [
            format_estimate(get_finals(results, key) - get_finals(honest, key), "+")
            for key in ("worst_decile", "mean")
        ]
        named = f"{sum(is_attacker)} of {attack.member_count * len(results)}"
        rows.append([f"`{name}`", attack_name, *changes, named, is_attacker.count(False)])
    print_table(["Task", "Attack", "Worst 10%", "Mean", "Attackers named", "Honest named"], rows)


def report_layers(get_runs):
    names = ("votes", "deep")
    runs = get_runs(product(names, ["fair", WHOLE_MODEL]))
    rows = [
        [f"`{name}`"]
        + [
            format_lead(runs[name, "fair"], [runs[name, WHOLE_MODEL]], key)
            for key in ("worst_decile", "mean", "largest_mean")
        ]
        for name in names
    ]
    print_table(["Per layer less whole model", "Worst 10%", "Mean", "Five largest"], rows)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--sections", nargs="*", choices=SECTIONS, default=SECTIONS)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--plot", type=Path, help="write the curves of wabash")
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.processes) as executor:
        get_runs = partial(
            run_all, executor, arguments.cache, seeds=SEEDS, seeds_by_task=SEEDS_BY_TASK
        )
        reporters = {
            "tasks": report_tasks,
            "tuned": partial(
                report_tuned_baselines, executor=executor, cache_directory=arguments.cache
            ),
            "shifts": report_shifts,
            "attacks": report_attacks,
            "layers": report_layers,
        }
        for section in arguments.sections:
            reporters[section](get_runs)
        if arguments.plot:
            runs = get_runs(product(["wabash"], LABELS))
            curves = [StrategyRuns(label, results) for (_, label), results in runs.items()]
            write_plot(curves, "wabash, mean and range of seeds 200-209", arguments.plot)


if __name__ == "__main__":
    main()
