import json

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from typer.testing import CliRunner

from layerfair import Client
from layerfair.cli.main import app
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import ConfigurationError
from layerfair.tensors.model_file import write_model
from layerfair.verification import Workload, check_history, load_history


def run_verify(*arguments):
    return CliRunner().invoke(app, ["verify", *map(str, arguments)], catch_exceptions=False)


def test_verify_records_and_rechecks_a_history(tmp_path):
    history_directory = tmp_path / "history"
    with start_cluster(tmp_path, member_count=4, round_seconds=0.2) as cluster:
        result = run_verify(cluster.directory, "--history", history_directory, "--seconds", 4)
        assert (result.exit_code, result.stdout.splitlines()[-1]) == (0, "No violation.")
        with pytest.raises(ConfigurationError, match="already received updates"):
            run_verify(cluster.directory, "--history", tmp_path / "second")

    result = run_verify("--history", history_directory, "--json")
    assert json.loads(result.stdout)["replayed_round_count"] >= 1

    path = history_directory / "history.jsonl"
    path.write_text(path.read_text().replace('"state":"committed"', '"state":"pending"'))
    result = run_verify("--history", history_directory)
    assert result.exit_code == 1
    assert "P1.receipt_mismatch" in result.stdout


def test_unknown_history_format_is_refused(tmp_path):
    (tmp_path / "history.jsonl").write_text('{"format_version": 3}\n')
    with pytest.raises(ConfigurationError, match="format_version is 3; expected 2"):
        load_history(tmp_path)


def test_directory_without_kits_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="holds no member kit"):
        run_verify(tmp_path)


@pytest.mark.parametrize("visibility", ["anonymous", "named"])
def test_named_reports_and_ids_that_equal_layer_names_are_no_violation(tmp_path, visibility):
    write_model({f"{index}.weight": np.ones(8, "f4") for index in (0, 2)}, tmp_path / "model")
    settings = RoundSettings(
        round_seconds=0.2, evaluation_timeout=0.2, release_interval=2, report_visibility=visibility
    )
    member_ids, directory = list("12345"), tmp_path / "history"
    with (
        LocalCluster.create(
            tmp_path, tmp_path / "model", 1, member_ids, settings, cpu_count=2
        ) as cluster,
        Client(cluster.admin_kit) as admin,
        Workload(cluster.member_kits.values(), directory, interval=0.1) as workload,
    ):
        workload.wait_for_rounds(8)
        wait_until(lambda: admin.get_release_report(2))
    assert check_history(load_history(directory)).violations == []


@pytest.mark.parametrize("tied_names", [[], [["blocks.0.weight", "blocks.1.weight"]]])
def test_model_with_equal_layers_is_verified_with_its_declared_ties(tmp_path, tied_names):
    matrix = np.random.default_rng(0).standard_normal((40, 40), np.float32)
    weights = {f"blocks.{index}.weight": matrix for index in range(2)}
    weights |= {f"blocks.{index}.bias": np.zeros(40, np.float32) for index in range(2)}
    write_model(weights, tmp_path / "model", {"layerfair.tied": json.dumps(tied_names)})
    settings = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2)
    with (
        LocalCluster.create(
            tmp_path, tmp_path / "model", 1, list("1234"), settings, cpu_count=2
        ) as cluster,
        Workload(cluster.member_kits.values(), tmp_path / "history", interval=0.1) as workload,
    ):
        workload.wait_for_rounds(4)
    result = run_verify("--history", tmp_path / "history", "--json")
    assert result.exit_code == 0, result.stdout
    assert json.loads(result.stdout)["replayed_round_count"] >= 4
