"""The Opacus example's budget, and the deep example's table."""

import importlib
import json
import shutil
from pathlib import Path

import pytest
from support.torch_models import adapter, create_cluster, nn

from layerfair import Client
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings


@pytest.fixture
def import_example(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    return importlib.import_module


@pytest.mark.filterwarnings("ignore::UserWarning", "ignore::RuntimeWarning")
@pytest.mark.parametrize("scenario", ["overlapping_run", "new_kit", "new_state"])
def test_the_opacus_example_spends_its_budget_once(tmp_path, monkeypatch, import_example, scenario):
    pytest.importorskip("opacus")
    example, iterate_rounds = import_example("pytorch_opacus"), adapter.iterate_rounds
    with create_cluster(tmp_path, example.create_model()) as cluster:
        kit_directory = shutil.copytree(cluster.member_kits["a"], tmp_path / "first/a")

        def wait_for_other_run(*arguments):
            monkeypatch.setattr(adapter, "iterate_rounds", iterate_rounds)
            example.train_member(kit_directory, 3, 2)
            return iterate_rounds(*arguments)

        if scenario == "overlapping_run":
            monkeypatch.setattr(adapter, "iterate_rounds", wait_for_other_run)
        else:
            example.train_member(kit_directory, 3, 2)
        if scenario == "new_kit":
            state_directory = kit_directory / "state"
            kit_directory = shutil.copytree(cluster.member_kits["a"], tmp_path / "second/a")
            shutil.copytree(state_directory, kit_directory / "state")
        if scenario == "new_state":
            shutil.rmtree(kit_directory / "state")
        example.train_member(kit_directory, 3, 2)
        with Client(kit_directory) as client:
            assert client.fetch_model().version == 2
    history = json.loads(next(kit_directory.rglob("privacy-history.json")).read_text())
    assert sum(step_count for _, _, step_count in history) == 2 * 12


def test_the_deep_example_lists_only_versions(tmp_path, monkeypatch, import_example):
    example = import_example("pytorch_deep_model")
    monkeypatch.setattr(example, "create_model", lambda: nn.Linear(example.FEATURE_COUNT, 1))
    monkeypatch.setattr("torch.set_num_threads", lambda count: None)
    adapter.save_initial_model(example.create_model(), path := tmp_path / "initial.safetensors")
    rounds = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2, release_interval=2)
    with LocalCluster.create(tmp_path, path, 1, ["a"], rounds=rounds, cpu_count=2) as cluster:
        assert len(example.train_member(cluster.member_kits["a"], 1, 4)) == 5
