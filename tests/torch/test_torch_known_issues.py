"""Cases that the adapters cannot yet tell from valid ones. See the README's known issues."""

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.gradients import BATCHES, Reference, create_model
from support.known_issues import check_promise, mark_known_issue
from support.torch_models import (
    FEATURES,
    LABELS,
    adapter,
    create_cluster,
    evaluate,
    nn,
    torch,
    train,
)

from layerfair import Client, FairAggregator, MemberUpdate
from layerfair.client.random_state import preserve_random_state


@mark_known_issue("a probability times a parameter is taken for a logit")
def test_probabilities_that_a_parameter_scales_are_recognized():
    model = nn.Sequential(nn.Linear(8, 1), nn.Sigmoid())
    expected, model.scale = evaluate(model), nn.Parameter(torch.ones(()))
    model.register_forward_hook(lambda module, inputs, output: output * module.scale)
    actual = adapter.evaluate_classifier(model, [(FEATURES, LABELS)])
    check_promise(actual.loss == pytest.approx(expected.loss), f"the loss is {actual.loss}")


@mark_known_issue("the recorder leaves the base class hooked")
def test_a_hook_that_is_registered_later_runs_once_in_a_subclass_step(monkeypatch):
    class Subclass(torch.optim.RMSprop):
        def step(self):
            super().step()

    reference, calls = Reference(model := create_model()), []
    torch.optim.RMSprop(model.parameters())
    monkeypatch.setattr(torch.optim.RMSprop, "step", torch.optim.RMSprop.step.__wrapped__)
    with adapter.record_update(model):
        reference.train_epoch(optimizer := Subclass(model.parameters()))
    optimizer.register_step_post_hook(lambda *_: calls.append(None))
    reference.train_epoch(optimizer)
    check_promise(len(calls) == len(BATCHES), f"the hook ran {len(calls)} times")


@mark_known_issue("copies that tie only their weights have the same values as untied copies")
def test_an_undeclared_tie_between_copied_modules_is_kept():
    generator = np.random.default_rng(0)

    def create_weights(scale):
        weight, biases = generator.normal(size=(8, 8)), scale * generator.normal(size=(2, 8))
        arrays = {"0.weight": weight, "0.bias": biases[0], "1.weight": weight, "1.bias": biases[1]}
        return {name: array.astype(np.float32) + 0 for name, array in arrays.items()}

    initial_weights = create_weights(1)
    aggregator = FairAggregator(initial_weights | {"1.bias": initial_weights["0.bias"].copy()})
    # The two layers get different steps only if updates conflict, which takes enough members.
    updates = [MemberUpdate(str(index), create_weights(10), 1 + index, 10) for index in range(30)]
    weights = aggregator.aggregate(updates).weights
    check_promise(np.array_equal(weights["0.weight"], weights["1.weight"]), "the weights differ")


@mark_known_issue("members keep the local tensors of candidates, but not those of versions")
def test_a_released_version_loads_with_the_local_tensors_of_its_evaluation(tmp_path):
    model, options = create_model(), {"local_tensors": ["2.*"]}
    with (
        create_cluster(tmp_path, model) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        adapter.run_member(kit_directory, model, train, evaluate, round_count=2, **options)
        wait_until(lambda: client.get_report(1))
        run_command(cluster.admin_kit, "model", "release", 1)
        number = adapter.load_released_model(kit_directory, model, **options)
        expected = client.get_release_report(number)["own_result"]["loss"]
    check_promise(evaluate(model).loss == expected, f"the loss is not {expected}")


@mark_known_issue("a comparison cannot tell an evaluation's noise from its choice of rows")
def test_the_evaluations_of_a_comparison_draw_different_noise():
    with preserve_random_state():
        release_noise = torch.randn(())
    with preserve_random_state():
        candidate_noise = torch.randn(())
    check_promise(release_noise != candidate_noise, "the noise cancels in the difference")


@mark_known_issue("an override of `train` switches the module's children too")
def test_loading_leaves_the_children_of_an_override_in_evaluation_mode(tmp_path):
    class Network(nn.Sequential):
        def train(self, mode=True):
            return super().train(mode)

    model, modes = Network(nn.BatchNorm1d(8)).eval(), []
    with create_cluster(tmp_path, model) as cluster:
        model[0].register_load_state_dict_post_hook(lambda module, _: modes.append(module.training))
        adapter.load_latest_model(cluster.member_kits["a"], model)
    check_promise(not any(modes), "another thread could have predicted in training mode")


@mark_known_issue("an exported module refuses `eval`")
def test_an_exported_module_is_evaluated():
    model = torch.export.export(create_model(), (FEATURES,)).module()
    try:
        adapter.evaluate_classifier(model, [(FEATURES, LABELS)])
    except NotImplementedError as error:
        check_promise(False, str(error))
