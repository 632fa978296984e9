"""`layerfair simulate`, as a separate process."""

import json
import subprocess
import sys

import pytest

from layerfair.simulation import SCENARIOS, build_federation, run_simulation


def run_command(*arguments):
    command = [sys.executable, "-m", "layerfair.cli", "simulate", "--processes", "2", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_json_equals_the_python_entry_point():
    completed = run_command(
        *("--rounds", "4", "--seed", "1", "--seeds", "2", "--json"),
        *("--strategy", "fair", "--strategy", "uniform:step_size=2,momentum=0.5"),
    )
    document = json.loads(completed.stdout)
    options = {"step_size": 2, "momentum": 0.5}
    finals = [
        run_simulation(build_federation("demo", seed), "uniform", 4, options=options).final.mean
        for seed in (1, 2)
    ]
    assert document["seeds"] == [1, 2]
    assert len(document["strategies"][0]["runs"][1]["step_sizes"]) == 4
    assert document["strategies"][1]["mean"] == pytest.approx(sum(finals) / 2, abs=1e-3)


def test_table_and_plot_are_written(tmp_path):
    completed = run_command("--rounds", "2", "--plot", str(tmp_path / "curves.png"))
    assert all(text in completed.stdout for text in ("Worst 10%", "fair", "fedavg", "pooled"))
    assert (tmp_path / "curves.png").read_bytes().startswith(b"\x89PNG")


def test_encodings_round_the_fair_strategy_unless_its_label_overrides_them():
    completed = run_command(
        *("--rounds", "4", "--json", "--upload-dtype", "int4", "--step-encoding", "int4"),
        *("--strategy", "fair", "--strategy", "fair:upload_dtype=float32", "--strategy", "fedavg"),
    )
    rounded, overridden, baseline = json.loads(completed.stdout)["strategies"]
    assert rounded["strategy"] == "fair:upload_dtype=int4,step_encoding=int4"
    assert rounded["runs"][0]["step_sizes"] != overridden["runs"][0]["step_sizes"]
    assert baseline["strategy"] == "fedavg"


def test_scenarios_are_listed():
    assert list(json.loads(run_command("--list-scenarios", "--json").stdout)) == list(SCENARIOS)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--scenario", "wabsh"], "'wabsh'"),
        (["--strategy", "median"], "'median'"),
        (["--strategy", "fair:momentun=0.5"], "'momentun'"),
        (["--strategy", "fair:momentum=2"], "momentum must be"),
        (["--strategy", "fedavg:step_size=large"], "'large'"),
        (["--step-encoding", "int3"], "'int3'"),
        (["--plot", "curves.txt"], "curves.txt"),
        (["--plot", "missing/curves.png"], "'missing'"),
    ],
)
def test_invalid_argument_is_named(arguments, message):
    completed = run_command(*arguments)
    assert completed.returncode == 1
    assert message in completed.stderr
    assert "Traceback" not in completed.stderr
