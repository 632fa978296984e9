"""`layerfair simulate`."""

import json
from dataclasses import replace
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair.errors import ConfigurationError
from layerfair.protocol.encodings import (
    BIT_COUNTS,
    DEFAULT_STEP_ENCODING,
    DEFAULT_UPLOAD_ENCODING,
    STEP_BIT_COUNTS,
)

if TYPE_CHECKING:
    from layerfair.simulation.comparison import StrategyRuns

_PLOT_SUFFIXES = (".png", ".svg", ".pdf")
_COLUMN_TITLES = {
    "worst_decile": "Worst 10%",
    "lowest_worst_decile": "Worst 10%, lowest",
    "minority_mean": "Minority",
    "mean": "Mean",
    "largest_mean": "Five largest",
}


def simulate(
    scenario_name: Annotated[
        str, typer.Option("--scenario", help="See --list-scenarios.")
    ] = "demo",
    labels: Annotated[
        list[str] | None,
        typer.Option(
            "--strategy",
            help="Repeatable: fair, fedavg, uniform, loss-weighted, fedfv, fedmgda+, fedlf or "
            "pooled, with options as in fedavg:step_size=4,momentum=0.7.",
            show_default="fair, fedavg, pooled",
        ),
    ] = None,
    upload_dtype: Annotated[
        str | None,
        typer.Option(
            help=f"Round the updates of the fair strategy: {', '.join(BIT_COUNTS)}. "
            f"Clients default to {DEFAULT_UPLOAD_ENCODING}.",
            show_default="float32",
        ),
    ] = None,
    step_encoding: Annotated[
        str | None,
        typer.Option(
            help=f"Round the steps of the fair strategy: {', '.join(STEP_BIT_COUNTS)}. "
            f"Servers default to {DEFAULT_STEP_ENCODING}.",
            show_default="float32",
        ),
    ] = None,
    rounds: Annotated[
        int | None, typer.Option(min=1, max=1_000_000, show_default="the scenario's")
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    seeds: Annotated[int, typer.Option(min=1, help="Number of seeds to average.")] = 1,
    processes: Annotated[int | None, typer.Option(min=1, show_default="one per core")] = None,
    plot: Annotated[
        Path | None, typer.Option(dir_okay=False, help="Write curves to a PNG, SVG or PDF file.")
    ] = None,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print JSON, with every checkpoint.")
    ] = False,
    list_scenarios: Annotated[
        bool, typer.Option("--list-scenarios", help="Print the scenarios and exit.")
    ] = False,
) -> None:
    """Compare aggregation strategies over many rounds of simulated members, without servers."""
    from rich.console import Console
    from rich.progress import Progress

    from layerfair._support.cpus import count_usable_cpus
    from layerfair.simulation.comparison import compare_strategies
    from layerfair.simulation.scenarios import SCENARIOS, get_scenario

    if list_scenarios:
        descriptions = {name: scenario.description for name, scenario in SCENARIOS.items()}
        lines = (f"{name:14} {description}" for name, description in descriptions.items())
        typer.echo(json.dumps(descriptions) if as_json else "\n".join(lines))
        return
    if plot is not None:
        _validate_plot_path(plot)
    scenario = get_scenario(scenario_name)
    scenario = replace(scenario, round_count=rounds or scenario.round_count)
    labels = [
        _add_fair_options(label, upload_dtype=upload_dtype, step_encoding=step_encoding)
        for label in labels or ["fair", "fedavg", "pooled"]
    ]
    seed_list = list(range(seed, seed + seeds))
    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(scenario_name, total=scenario.round_count * len(labels) * seeds)
        comparison = compare_strategies(
            scenario,
            labels,
            seed_list,
            processes or count_usable_cpus(),
            lambda round_count: progress.update(task, completed=round_count),
        )
    seed_text = f"seed {seed}" if seeds == 1 else f"mean of seeds {seed}-{seed_list[-1]}"
    title = f"{scenario_name}, {scenario.round_count} rounds, {seed_text}"
    rows = [row for runs in comparison for row in (runs, runs.select_releases()) if row]
    if as_json:
        document = {
            "format_version": 1,
            "scenario": scenario_name,
            "round_count": scenario.round_count,
            "seeds": seed_list,
            "strategies": [runs.to_json() for runs in comparison],
        }
        typer.echo(json.dumps(document))
    else:
        _print_table(rows, title)
    if plot is not None:
        from layerfair.simulation.plot import write_plot

        write_plot(rows, title, plot)


def _add_fair_options(label: str, **options: str | None) -> str:
    """Add `options` to a label of the fair strategy. The label's own options take precedence."""
    name, _, own_options = label.partition(":")
    items = [f"{key}={value}" for key, value in options.items() if value is not None]
    if name != "fair" or not items:
        return label
    return f"{name}:{','.join(filter(None, [*items, own_options]))}"


def _validate_plot_path(path: Path) -> None:
    """Raise if no plot can be written to the path, before any simulation runs."""
    if find_spec("matplotlib") is None:
        raise ConfigurationError("--plot requires matplotlib: install the 'plot' extra")
    if path.suffix.lower() not in _PLOT_SUFFIXES:
        raise ConfigurationError(
            f"--plot must end in one of {', '.join(_PLOT_SUFFIXES)}, received {str(path)!r}"
        )
    if not path.parent.is_dir():
        raise ConfigurationError(f"the directory of --plot does not exist: {str(path.parent)!r}")


def _print_table(comparison: "list[StrategyRuns]", title: str) -> None:
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    table = Table(
        title=f"Test accuracy (%): {title}",
        caption="Mean of the last four checkpoints. Lowest: after the first third of the run.",
    )
    table.add_column("Strategy", overflow="fold")
    for column_title in _COLUMN_TITLES.values():
        table.add_column(column_title, justify="right")
    for runs in comparison:
        values = map(runs.summarize_seeds().__getitem__, _COLUMN_TITLES)
        table.add_row(Text(runs.label), *("-" if v is None else f"{100 * v:.1f}" for v in values))
    Console().print(table)
