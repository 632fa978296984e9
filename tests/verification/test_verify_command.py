import json

import pytest
from support.cluster import start_cluster
from typer.testing import CliRunner

from layerfair.cli.main import app
from layerfair.errors import ConfigurationError
from layerfair.verification import load_history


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
