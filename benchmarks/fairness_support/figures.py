"""Figures over paired seeds, in percent, and their Markdown form."""

import numpy as np


def get_finals(results, name="worst_decile"):
    """Return each seed's mean of the last four checkpoints."""
    return 100 * np.array([getattr(result.final, name) for result in results])


def get_releases(results, name="worst_decile"):
    """Like `get_finals`, for the release. A baseline deploys its latest version."""
    return 100 * np.array([getattr(result.final_release, name) for result in results])


def get_curves(results, name="worst_decile"):
    """Return an array of shape (seeds, checkpoints)."""
    return 100 * np.array([[getattr(p, name) for p in result.checkpoints] for result in results])


def compute_drawdowns(results):
    """Return each seed's largest fall of the mean below its best value so far."""
    curves = get_curves(results, "mean")
    return (np.maximum.accumulate(curves, axis=1) - curves).max(axis=1)


def format_estimate(values, sign=""):
    """Return the mean of `values` and its standard error."""
    error = f" ± {np.std(values, ddof=1) / len(values) ** 0.5:.1f}" if len(values) > 1 else ""
    return f"{np.mean(values):{sign}.1f}{error}"


def print_table(headers, rows):
    for cells in (headers, ["---"] * len(headers), *rows):
        print("|", " | ".join(f"{c:.1f}" if isinstance(c, float) else str(c) for c in cells), "|")
    print(flush=True)
