"""What members see of compact rounds: retries, damaged local copies, extremes and restores."""

import shutil
from dataclasses import replace

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import restart_server, start_cluster
from support.commands import run_command
from support.compact import Member, create_weights, train_weights
from support.members import EVALUATION

from layerfair import InvalidUpdateError
from layerfair.client import UpdateIdConflictError
from layerfair.client.held_model import HeldModel
from layerfair.client.outbox import load_update, save_update

SETTINGS = {"round_seconds": 0.01, "evaluation_timeout": 0, "step_encoding": "int4"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), create_weights(), **SETTINGS) as cluster:
        yield cluster


def test_saved_update_keeps_its_encoding_across_restarts(cluster, tmp_path):
    dtypes = ["int4", "int8", "bfloat16", "float32"]
    for dtype in dtypes:
        member = Member(cluster, 1, dtype)
        model, _ = member.fetch_model()
        trained = train_weights(model, 0)
        save_update(tmp_path / dtype, model, trained, EVALUATION, dtype)
        member.client.submit_update(model, trained, EVALUATION, dtype)
        member.raw.wait_for_report(member.fetch_model(model.version)[0].version)
    restart_server(cluster.servers[0])
    for dtype, later_dtype in zip(dtypes, reversed(dtypes), strict=True):
        saved = load_update(tmp_path / dtype, later_dtype)
        client = Member(cluster, 1, later_dtype).client
        assert client.submit_file(saved.base, saved.file, EVALUATION, dtype).state == "committed"


def test_call_is_repeatable_after_an_upgrade_changed_the_default_encoding(cluster):
    released, upgraded = Member(cluster, 1, "float32"), Member(cluster, 1, "int4")
    model, _ = released.fetch_model()
    trained = train_weights(model, 0)
    expected = released.client.submit_update(model, trained, EVALUATION, "repeated")
    receipt = upgraded.client.submit_update(model, trained, EVALUATION, "repeated")
    assert receipt.round_number == expected.round_number
    with pytest.raises(UpdateIdConflictError):
        upgraded.client.submit_update(model, train_weights(model, 1), EVALUATION, "repeated")
    upgraded.fetch_model(model.version)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: b"",
        lambda content: content[:64],
        lambda content: content[: len(content) // 2 + 1],
        lambda content: content + b"\0",
        lambda content: content[:64] + np.random.default_rng(0).bytes(len(content) - 64),
        lambda content: b"0" * 64 + content[64:],
    ],
    ids=["empty", "digest-only", "truncated", "extended", "random", "unknown-digest"],
)
def test_damaged_local_copy_costs_one_whole_download(cluster, damage_content):
    active, damaged = Member(cluster, 1), Member(cluster, 2)
    damaged.fetch_model()
    path = HeldModel(damaged.client.transport.state_directory).path
    path.write_bytes(damage_content(path.read_bytes()))
    active.complete_round()
    assert Member(cluster, 2).fetch_model()[1] >= 1
    active.complete_round()
    assert Member(cluster, 2).fetch_model()[1] < 0.3


@pytest.mark.parametrize("value", [np.nan, -np.inf, 2e15])
def test_non_finite_or_excessive_change_is_refused_before_it_is_quantized(cluster, value):
    member = Member(cluster, 1)
    model, _ = member.fetch_model()
    trained = train_weights(model, 0)
    trained["float32.weight"][-1, -1] = value
    with pytest.raises(InvalidUpdateError, match=r"'float32\.weight' changes by"):
        member.client.submit_update(model, trained, EVALUATION)
    assert not member.byte_counts["upload"]


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_extreme_changes_give_finite_models_and_leave_other_values_unchanged(tmp_path):
    initial = create_weights()
    with start_cluster(tmp_path, initial, min_updates=2, **SETTINGS) as cluster:
        member, other = Member(cluster, 1), Member(cluster, 2, "int8")
        model, _ = member.fetch_model()
        for magnitude in (0.99e15, 0.99e15, -0.99e15, 1, 0, 1e-20, 1e-30, 1e-37, 1e-44):
            delta = {name: np.zeros(array.shape, np.float32) for name, array in initial.items()}
            for name in model.quantized_names:
                delta[name][::2] = magnitude
            zeros = {name: np.zeros_like(array) for name, array in delta.items()}
            for client in (member.client, other.client):  # A lone extreme update is ignored.
                client.submit_update(replace(model, published_weights=zeros), delta, EVALUATION)
            model, fraction = member.fetch_model(model.version)
            assert fraction < 1
    assert np.abs(model.weights["float32.weight"]).max() > 1e12
    for name in model.quantized_names:
        assert np.isfinite(model.weights[name].astype(np.float64)).all()
        assert (model.weights[name][::2] != initial[name][::2]).any()
        assert model.weights[name][1::2].tobytes() == initial[name][1::2].tobytes()


def test_backup_with_compact_history_continues_on_another_number_of_servers(tmp_path):
    def submit_update(member, seed):
        model, _ = member.fetch_model()
        trained = train_weights(model, 0 if seed < 2 else seed)
        if seed >= 2:  # Opposes the stored updates of the first round.
            opposed = train_weights(model, 0)
            trained = {
                name: model.weights[name] + trained[name] - opposed[name] for name in trained
            }
        return member.client.submit_update(model, trained, EVALUATION).round_number

    with start_cluster(
        tmp_path / "source", create_weights(), 3, 4, min_updates=2, **SETTINGS
    ) as source:
        members = [Member(source, *pair) for pair in enumerate(["int8", "int4", "int4", "int4"], 1)]
        submit_update(members[0], 0)
        base, _ = members[3].fetch_model(submit_update(members[1], 1) - 1)
        submit_update(members[2], 2)
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        expected, _ = members[3].fetch_model(submit_update(members[3], 3) - 1)
    with restore_cluster(
        source, tmp_path / "backup", tmp_path / "restored", server_count=5
    ) as restored:
        member = Member(restored, 4)
        member.client.fetch_model()
        held_paths = (
            HeldModel(m.client.transport.state_directory).path for m in (members[3], member)
        )
        shutil.copy(*held_paths)  # The version that the restore lost.
        model, fraction = member.fetch_model()
        assert (model.digest, fraction) == (base.digest, 1)
        model, fraction = member.fetch_model(submit_update(member, 3) - 1)
        report = member.raw.wait_for_report(model.version)
    assert fraction < 0.3
    assert max(layer["history_share"] for layer in report["layers"]) > 0.01
    for name in ("float32.weight", "float64.weight"):
        assert np.isclose(model.weights[name], expected.weights[name], 0, 1e-6).mean() > 0.99
        assert np.isclose(model.weights[name], base.weights[name], 0, 1e-6).mean() < 0.1
