"""The aggregators of earlier releases, as strategies for today's tasks."""

import importlib
import subprocess
import sys
from functools import cache
from pathlib import Path

# By commit, the name of its strategy class.
RELEASED_COMMITS = {"44ed8d9": "FairStrategy", "328eec1": "AggregatorStrategy"}


def extract_released_sources(cache_directory):
    """Write each released commit's `src` from the Git history into `cache_directory`."""
    for commit in RELEASED_COMMITS:
        path = cache_directory.resolve() / f"{commit}.zip"
        if not path.exists():
            command = ["git", "archive", "--output", path, commit, "src"]
            subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


@cache
def load_released_strategy(cache_directory, commit):
    """Return the strategy class of `commit`. Today's modules stay imported."""

    def pop_modules():
        names = [name for name in sys.modules if name.partition(".")[0] == "layerfair"]
        return {name: sys.modules.pop(name) for name in names}

    source_path, current_modules = str(cache_directory / f"{commit}.zip" / "src"), pop_modules()
    sys.path.insert(0, source_path)
    try:
        module = importlib.import_module("layerfair.simulation.fair")
    finally:
        sys.path.remove(source_path)
        pop_modules()
        sys.modules.update(current_modules)
    assert module.__file__.startswith(source_path), module.__file__
    return getattr(module, RELEASED_COMMITS[commit])
