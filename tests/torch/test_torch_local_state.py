"""Local tensors and the best version, which a member keeps in its state directory."""

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.gradients import create_model
from support.torch_models import Network, adapter, create_cluster, evaluate, nn, torch, train

from layerfair import Client, Evaluation
from layerfair.client.best_versions import (
    delete_discarded_versions,
    keep_version,
    read_best_version,
)
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.tensors.model_file import write_model

LOCAL = {"local_tensors": ["head.*"]}


def create_member_model():
    model = Network()
    model.head = nn.Linear(8, 3)
    return model


def copy_state(model):
    return {name: tensor.clone() for name, tensor in model.state_dict().items()}


@pytest.mark.parametrize("omitted_patterns", [["head.*"], []], ids=["omitted", "published"])
def test_local_tensors_are_not_sent_and_survive_a_restart(tmp_path, omitted_patterns):
    with create_cluster(tmp_path, Network(), omitted_patterns) as cluster:
        kit_directory, model = cluster.member_kits["a"], create_member_model()
        with pytest.raises(InvalidModelError, match=r"head\.bias.*local_tensors"):
            adapter.run_member(kit_directory, model, train, evaluate)
        with pytest.raises(ConfigurationError, match=r"'head\.bias' is not saved"):
            adapter.load_latest_model(kit_directory, model, **LOCAL)
        adapter.run_member(kit_directory, model, train, evaluate, round_count=2, **LOCAL)
        deployed, restarted = create_member_model(), create_member_model()
        adapter.load_latest_model(kit_directory, deployed, **LOCAL)
        next(adapter.iterate_rounds(kit_directory, restarted, evaluate, **LOCAL))
        with Client(kit_directory) as client:
            published = client.fetch_model().weights
            report = wait_until(lambda: client.get_report(2))
    assert not torch.equal(model.head.weight, create_member_model().head.weight)
    for other in (deployed, restarted):
        torch.testing.assert_close(other.state_dict(), model.state_dict(), rtol=0, atol=0)
    if omitted_patterns:
        assert "head.weight" not in published
    else:
        assert np.array_equal(published["head.weight"], Network().head.weight.detach())
    assert report["members"]["a"]["uses_local_tensors"] is True


@pytest.mark.parametrize("omitted_patterns", [["head.*"], []], ids=["omitted", "published"])
def test_a_recorded_delta_without_local_tensors_is_accepted(tmp_path, omitted_patterns):
    cluster = create_cluster(tmp_path, Network(), omitted_patterns)
    with cluster, Client(cluster.member_kits["a"]) as client:
        base, model = client.fetch_model(), create_member_model()
        with adapter.record_update(model, **LOCAL) as update:
            train(model)
        client.submit_delta(base, update.delta, evaluate(model))
        published = client.fetch_model(base.version).weights
    changed_names = [n for n in published if not np.array_equal(published[n], base.weights[n])]
    assert "encoder.weight" in changed_names
    assert "head.weight" not in changed_names


@pytest.mark.parametrize(
    ("pattern", "message"), [("haed.*", "matches no tensor"), ("decoder.*", "all or none")]
)
def test_invalid_local_patterns_are_refused(tmp_path, pattern, message):
    with pytest.raises(InvalidModelError, match=message):
        adapter.save_initial_model(Network(), tmp_path / "model", local_tensors=[pattern])


def load_first_version(kit_directory, **options):
    """Return the tensors of a module that holds 7 everywhere, at the start of its training."""
    for tensor in (model := Network()).state_dict().values():
        tensor.fill_(7)
    next(adapter.iterate_rounds(kit_directory, model, evaluate, **options))
    return model.state_dict()


def test_a_new_member_starts_its_trainable_local_tensors_from_the_published_values(tmp_path):
    options = {"local_tensors": ["head.*", "norm.*", "scale"]}
    with create_cluster(tmp_path, trained := Network()) as cluster:
        adapter.run_member(cluster.member_kits["a"], trained, train, evaluate, round_count=1)
        initial = load_first_version(kit_directory := cluster.member_kits["b"], **options)
        own = load_first_version(kit_directory, initial_local_tensors="module", **options)
        with pytest.raises(ValueError, match="initial_local_tensors must be"):
            load_first_version(kit_directory, initial_local_tensors="own", **options)
        with pytest.raises(InvalidModelError, match=r"'haed\.\*' matches no tensor"):
            load_first_version(kit_directory, local_tensors=["haed.*"])
    expected = trained.state_dict() | {"scale": torch.tensor([7.0])}
    torch.testing.assert_close(initial, expected, rtol=0, atol=0)
    assert all((own[name] == 7).all() for name in ("head.weight", "norm.running_mean", "scale"))


def test_a_rollback_discards_the_published_values_that_a_new_member_started_from(tmp_path):
    with create_cluster(tmp_path, Network()) as cluster, Client(cluster.member_kits["a"]) as client:
        adapter.run_member(cluster.member_kits["a"], Network(), train, evaluate, round_count=1)
        kit_directory = cluster.member_kits["b"]
        adapter.run_member(kit_directory, Network(), train, evaluate, round_count=1, **LOCAL)
        run_command(cluster.admin_kit, "model", "rollback", 0)
        client.fetch_model(after_version=2, timeout=60)
        tensors = load_first_version(kit_directory, **LOCAL)
    assert torch.equal(tensors["head.weight"], Network().head.weight)


def test_the_best_version_loads_offline_with_the_local_tensors_of_its_evaluation(tmp_path):
    losses, states = iter([0.50, 0.52, 0.51, 0.53, 0.54]), []

    def record_state(model):
        states.append(copy_state(model))
        return Evaluation(next(losses), 0.9, 10)

    with create_cluster(tmp_path, Network()) as cluster:
        kit_directory, model = cluster.member_kits["a"], create_member_model()
        with pytest.raises(ConfigurationError, match="keep_best_of"):
            adapter.load_best_model(kit_directory, model)
        adapter.run_member(
            kit_directory, model, train, record_state, round_count=4, keep_best_of=4, **LOCAL
        )
    assert adapter.load_best_model(kit_directory, model) == 2
    torch.testing.assert_close(model.state_dict(), states[2], rtol=0, atol=0)


def test_the_kept_version_is_the_minimum_of_every_window(tmp_path):
    directory, losses = tmp_path, np.random.default_rng(0).standard_normal(40).tolist()
    for version, loss in enumerate(losses):
        keep_version(directory, version, loss, {"weight": np.array(loss)}, window_size=5)
        best = read_best_version(directory)
        assert best.loss == min(losses[: version + 1][-5:])
        assert best.weights["weight"] == losses[best.version] == best.loss
        assert len(list(directory.glob("*.safetensors"))) <= 5
    keep_version(directory, 40, 100.0, {"weight": np.ones(2)}, window_size=5)
    delete_discarded_versions(directory, {"published_version": 39, "replacement_version": 40})
    assert read_best_version(directory).version < 40
    delete_discarded_versions(directory, {"published_version": 40, "replacement_version": 40})
    assert read_best_version(directory).version == 40


@pytest.mark.parametrize("mode", ["gradient", "weights", "recorded", "untied"])
def test_a_member_may_separate_tensors_that_the_published_model_ties(tmp_path, mode):
    model, options = Network(), {} if mode == "untied" else {"local_tensors": ["decoder.weight"]}
    with (
        create_cluster(tmp_path, model) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        model.decoder.weight = nn.Parameter(model.encoder.weight.detach().clone())
        base = client.fetch_model()
        if mode == "recorded":
            with adapter.record_update(model, **options) as update:
                train(model)
            client.submit_delta(base, update.delta, evaluate(model))
        else:
            options["update_direction"] = "weights" if mode == "weights" else "gradient"
            adapter.run_member(kit_directory, model, train, evaluate, once=True, **options)
        weights = client.fetch_model(after_version=0, timeout=60).weights
    assert np.array_equal(weights["encoder.weight"], weights["decoder.weight"])
    assert not np.array_equal(weights["encoder.weight"], base.weights["encoder.weight"])


@pytest.mark.parametrize("mode", ["gradient", "weights", "recorded"])
def test_local_statistics_do_not_count_in_the_shared_ones(tmp_path, mode):
    options = {"local_tensors": ["norm.running_*"]}
    with (
        create_cluster(tmp_path, model := Network(), min_updates=2) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        if mode == "recorded":
            with adapter.record_update(model, **options) as update:
                train(model)
            client.submit_delta(client.fetch_model(), update.delta, evaluate(model))
        else:
            options["update_direction"] = mode
            adapter.run_member(kit_directory, model, train, evaluate, once=True, **options)
        model = Network()
        for _ in adapter.iterate_rounds(cluster.member_kits["b"], model, evaluate, once=True):
            train(model)
            expected = copy_state(model)
        published = client.fetch_model(after_version=0, timeout=60).weights
    for name in ("norm.running_mean", "norm.running_var"):
        np.testing.assert_allclose(published[name], expected[name], atol=1e-6)


@pytest.mark.parametrize("mode", ["tied", "untied", "recorded"])
def test_tied_tensors_may_have_different_shapes(tmp_path, mode):
    model = nn.ParameterDict({"matrix": torch.randn(3, 2)})
    model["kernel"] = nn.Parameter(model["matrix"].view(3, 2, 1))
    with (
        create_cluster(tmp_path, model) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        base, evaluation = client.fetch_model(), Evaluation(1.0, 0.5, 10)
        if mode != "tied":
            model["kernel"] = nn.Parameter(model["kernel"].detach().clone())
        if mode == "recorded":
            with adapter.record_update(model, local_tensors=["kernel"]) as update:
                model["matrix"].data += 0.01
            client.submit_delta(base, update.delta, evaluation)
        else:
            for _ in adapter.iterate_rounds(kit_directory, model, lambda _: evaluation, once=True):
                model["matrix"].data += 0.01
        weights = client.fetch_model(after_version=0, timeout=60).weights
    assert np.array_equal(weights["matrix"], weights["kernel"][..., 0])
    assert (weights["matrix"] > base.weights["matrix"]).all()


def test_the_best_model_has_its_local_tensors_if_published_names_have_a_prefix(tmp_path):
    model, path = create_model(), tmp_path / "prefixed.safetensors"
    write_model({f"_orig_mod.{n}": t.numpy() for n, t in copy_state(model).items()}, path)
    rounds = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2)
    with LocalCluster.create(tmp_path / "cluster", path, 1, ["a"], rounds=rounds, cpu_count=2) as c:
        options = {"local_tensors": ["2.*"], "keep_best_of": 1, "round_count": 1}
        adapter.run_member(c.member_kits["a"], model, train, evaluate, **options)
        adapter.load_best_model(c.member_kits["a"], deployed := create_model())
    torch.testing.assert_close(deployed.state_dict(), model.state_dict())
