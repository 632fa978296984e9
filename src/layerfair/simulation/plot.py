"""Accuracy curves of a comparison. Importing this module requires the `plot` extra."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from layerfair.simulation.comparison import StrategyRuns

_PANEL_TITLES = {"worst_decile": "Worst 10% of members", "largest_mean": "Five largest members"}


def write_plot(comparison: Sequence[StrategyRuns], title: str, path: Path) -> None:
    """Plot the mean over seeds, with their range shaded. The suffix of `path` sets the format."""
    figure = Figure(figsize=(11, 4.9), layout="constrained")
    figure.suptitle(title)
    for axes, (name, panel_title) in zip(figure.subplots(1, 2), _PANEL_TITLES.items(), strict=True):
        lowest_values = []
        for runs in comparison:
            rounds = [point.round_number for point in runs.results[0].checkpoints]
            values = 100 * np.array(
                [[getattr(point, name) for point in result.checkpoints] for result in runs.results]
            )
            (line,) = axes.plot(rounds, values.mean(axis=0), label=runs.label)
            axes.fill_between(
                rounds,
                values.min(axis=0),
                values.max(axis=0),
                color=line.get_color(),
                alpha=0.12,
                lw=0,
            )
            lowest_values.append(values.mean(axis=0)[len(rounds) // 10 :].min())
        axes.set(title=panel_title, xlabel="Round", ylabel="Test accuracy (%)")
        axes.set_ylim(bottom=min(lowest_values) - 3)
        axes.grid(alpha=0.3)
    handles, labels = figure.axes[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=min(len(labels), 3))
    figure.savefig(path, dpi=110)
