"""Print the tables of journal/fairness-results.md: the default settings against the baselines.

    python benchmarks/fairness.py --cache /tmp/fairness --plot docs/fairness.png

Every figure is a mean over seeds from 3000, which no tuning used. Differences are paired by seed.
Finished runs are cached: empty the cache after changing how members train. A first run takes about
20 core-hours.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
from fairness_support.figures import (
    format_estimate,
    get_curves,
    get_finals,
    get_releases,
    print_table,
)
from fairness_support.released import RELEASED_COMMITS, extract_released_sources
from fairness_support.runs import WEIGHTS_SUFFIX, get_reported_seeds, run_all
from fairness_support.tasks import (
    HELD_OUT_TASKS,
    JOIN_TASKS,
    REPORTED_TASK_NAMES,
    SHIFT_TASKS,
    TASKS,
)

from layerfair.simulation.comparison import StrategyRuns
from layerfair.simulation.plot import write_plot

SEEDS = get_reported_seeds(5)
# One seed often selects a step size that diverges on others.
TUNING_SEEDS = range(2)
# The default settings, with the default encodings of a deployment.
FAIR = "fair:upload_dtype=int4,step_encoding=int4"
# These receive weight changes, as published or as released.
FEDAVG, UNIFORM, *RELEASED = (
    label + WEIGHTS_SUFFIX for label in ("fedavg", "uniform", *RELEASED_COMMITS)
)
SCORE_TITLES = {"worst_decile": "Worst 10%", "mean": "Mean", "largest_mean": "Five largest"}
# Below this many points, the share of a gap that is closed is mostly noise.
MIN_GAP = 5
# In "wages", the baselines apply their momentum to BatchNorm's statistics too, and diverge. The
# other two take too long.
TUNED_TASK_NAMES = [n for n in REPORTED_TASK_NAMES if n not in ("wages", "strikes", "five-weeks")]
TUNING_GRIDS = {
    strategy: [f"{strategy}:step_size={size},momentum=0.8" for size in (2, 4, 8, 16, 32)]
    for strategy in ("uniform", "loss-weighted")
}
RECOVERY_ROUND_COUNT = 5
ATTACKED_TASK_NAMES = (
    *("demo-epochs", "tiny-16x", "shallow-16x", "logistic-20", "logistic-100", "bookings"),
    *("wabash-short", "wabash-adamw", "demo-join-300", "digits-40-join-300"),
)
ATTACK_NAMES = (
    *("invert", "negate", "negate-scaled", "scale", "inflate-negate"),
    *("late-invert", "late-negate", "late-scale"),
)


def format_lead(results, baselines, name, get_scores=get_releases):
    """Return the paired difference from whichever of `baselines` has the highest mean."""
    best = max((get_scores(item, name) for item in baselines), key=np.mean)
    return format_estimate(get_scores(results, name) - best, "+")


def format_title(task_name):
    return f"`{task_name}`" + " (held out)" * (task_name in HELD_OUT_TASKS)


def report_gaps(get_runs):
    labels = (FAIR, FEDAVG, "pooled")
    runs = get_runs(product(REPORTED_TASK_NAMES, labels))
    rows, shares = [], []
    for name in REPORTED_TASK_NAMES:
        results = runs[name, FAIR]
        fair, fedavg, pooled = (get_releases(runs[name, label]) for label in labels)
        if has_gap := np.mean(pooled - fedavg) >= MIN_GAP:
            shares.append(np.mean(fair - fedavg) / np.mean(pooled - fedavg))
        rows.append(
            [
                format_title(name),
                format_estimate(fair),
                *(scores.mean() for scores in (get_finals(results), fedavg, pooled)),
                f"{shares[-1]:.0%}" if has_gap else "no gap",
                get_releases(results, "mean").mean(),
                format_lead(results, [runs[name, FEDAVG]], "largest_mean"),
                sum(len(result.outlier_member_ids) for result in results),
                sum(result.restore_count for result in results),
            ]
        )
    headers = ["Task", "Release", "Latest", "FedAvg", "Pooled", "Gap closed", "Mean"]
    print_table([*headers, "Five largest against FedAvg", "Outliers", "Restores"], rows)
    print(f"Gap closed: median {np.median(shares):.0%}, lowest {min(shares):.0%}.\n")


def report_leads(get_runs):
    labels, score_names = (UNIFORM, *RELEASED), ("worst_decile", "mean")
    runs = get_runs(product(REPORTED_TASK_NAMES, (FAIR, *labels)))
    columns = list(product(score_names, labels))
    headers = [f"{SCORE_TITLES[key]}, {x.removesuffix(WEIGHTS_SUFFIX)}" for key, x in columns]
    rows = [
        [format_title(name)]
        + [format_lead(runs[name, FAIR], [runs[name, label]], key) for key, label in columns]
        for name in REPORTED_TASK_NAMES
    ]
    print_table(["Lead of the release", *headers], rows)


def report_tuned_baselines(get_runs):
    keys = [key for grid in TUNING_GRIDS.values() for key in product(TUNED_TASK_NAMES, grid)]
    scores = {key: get_finals(item).mean() for key, item in get_runs(keys, TUNING_SEEDS).items()}
    best_keys = {
        name: [max(product([name], grid), key=scores.get) for grid in TUNING_GRIDS.values()]
        for name in TUNED_TASK_NAMES
    }
    runs = get_runs(key for name, keys in best_keys.items() for key in [(name, FAIR), *keys])
    rows = []
    for name, keys in best_keys.items():
        fair, baselines = runs[name, FAIR], [runs[key] for key in keys]
        figures = [get_releases(results).mean() for results in (fair, *baselines)]
        leads = [format_lead(fair, baselines, key) for key in ("worst_decile", "mean")]
        rows.append([format_title(name), *figures, *leads])
    print_table(["Tuned baselines", "Release", *TUNING_GRIDS, "Lead", "Lead of the mean"], rows)


def report_late_members(get_runs):
    runs = get_runs(product(JOIN_TASKS, (FAIR, UNIFORM)))
    rows = []
    for name in JOIN_TASKS:
        fair, uniform = (get_curves(runs[name, x], "minority_mean")[:, -1] for x in (FAIR, UNIFORM))
        lead = format_estimate(fair - uniform, "+")
        rows.append([format_title(name), fair.mean(), uniform.mean(), lead])
    print_table(["The late member's score", "Latest", "Uniform", "Lead"], rows)


def report_shifts(get_runs):
    runs = get_runs(product(SHIFT_TASKS, (FAIR, UNIFORM)))
    rows = []
    for name, task in SHIFT_TASKS.items():
        fair, uniform = runs[name, FAIR], runs[name, UNIFORM]
        rounds = [point.round_number for point in fair[0].checkpoints]
        index = rounds.index(task.shift_rounds[0] + RECOVERY_ROUND_COUNT)
        leads = [
            (get_curves(fair, key) - get_curves(uniform, key))[:, index] for key in SCORE_TITLES
        ]
        rows.append([format_title(name), *(format_estimate(lead, "+") for lead in leads)])
    print_table(["Lead over uniform after a shift", *SCORE_TITLES.values()], rows)


def report_attacks(get_runs):
    names = product(ATTACKED_TASK_NAMES, ("honest", *ATTACK_NAMES))
    runs = get_runs(("+".join(pair), FAIR) for pair in names)
    rows = []
    for name, attack_name in product(ATTACKED_TASK_NAMES, ATTACK_NAMES):
        results, honest = runs[f"{name}+{attack_name}", FAIR], runs[f"{name}+honest", FAIR]
        attack = TASKS[f"{name}+{attack_name}"].attack
        indices = range(attack.first_index, attack.first_index + attack.member_count)
        is_attacker = [
            int(member_id.removeprefix("member-")) - 1 in indices
            for result in results
            for member_id in result.outlier_member_ids
        ]
        changes = [
            format_lead(results, [honest], key, get_scores)
            for get_scores, key in product((get_releases, get_finals), ("worst_decile", "mean"))
        ]
        late_change = ""
        if name in JOIN_TASKS:
            scores = [get_curves(item, "minority_mean")[:, -1] for item in (results, honest)]
            late_change = format_estimate(np.subtract(*scores), "+")
        named = f"{sum(is_attacker)} of {attack.member_count * len(results)}"
        rows.append(
            [f"`{name}`", attack_name, *changes, late_change, named, is_attacker.count(False)]
        )
    headers = ["Task", "Attack", "Release: worst 10%", "Mean", "Latest: worst 10%", "Mean"]
    print_table([*headers, "Late member", "Attackers named", "Honest named"], rows)


REPORTERS = {
    "gaps": report_gaps,
    "leads": report_leads,
    "tuned": report_tuned_baselines,
    "late-members": report_late_members,
    "shifts": report_shifts,
    "attacks": report_attacks,
}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--sections", nargs="*", choices=REPORTERS, default=REPORTERS)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--plot", type=Path, help="write the curves of wabash")
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    extract_released_sources(arguments.cache)
    with ProcessPoolExecutor(arguments.processes) as executor:

        def get_runs(keys, seeds=SEEDS):
            return run_all(executor, arguments.cache, keys, seeds)

        for section in arguments.sections:
            REPORTERS[section](get_runs)
        if arguments.plot:
            runs = get_runs(product(["wabash"], (FAIR, FEDAVG, UNIFORM, "pooled")))
            curves = [
                StrategyRuns(label.removesuffix(WEIGHTS_SUFFIX).partition(":")[0], results)
                for (_, label), results in runs.items()
            ]
            write_plot(curves, f"wabash, mean and range of {len(SEEDS)} seeds", arguments.plot)


if __name__ == "__main__":
    main()
