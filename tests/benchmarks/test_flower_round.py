import subprocess
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "flower_round.py"


def test_flower_averages_the_generated_updates():
    options = ["--members", "2", "--rounds", "2", "--parameters", "1e5"]
    output = subprocess.check_output([sys.executable, SCRIPT_PATH, *options], text=True)
    assert "Round 2: " in output
    assert "Version 2 matches the float64 mean" in output
