"""Cases that the adapters cannot yet tell from valid ones. See the README's known issues."""

import numpy as np
import pytest
from support.gradients import BATCHES, Reference, capture_uploads, create_model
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

from layerfair import FairAggregator, MemberUpdate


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


@mark_known_issue("a thread has one tracer, which the debugger holds")
def test_under_a_debugger_a_kept_wrapper_discards_the_interrupted_training(tmp_path, monkeypatch):
    monkeypatch.setattr("sys.gettrace", lambda: print)
    model, uploads = create_model(), capture_uploads(monkeypatch)
    with create_cluster(tmp_path, model) as cluster:
        rounds = enumerate(
            adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, once=True)
        )
        for is_first_attempt in (True, False):
            for _ in rounds:
                if is_first_attempt:
                    train(model)
                    break
    check_promise(not uploads[0]["0.weight"].any(), "the interrupted training was uploaded")
