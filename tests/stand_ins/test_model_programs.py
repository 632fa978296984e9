"""The program in a model file gives the module's outputs and gradients, and runs no other code."""

import base64
import json
import zlib
from dataclasses import asdict, replace

import numpy as np
import pytest
from support.stand_ins import adapter, create_model, nn, torch
from torch.nn.utils import prune

from layerfair.client.download import view_model
from layerfair.client.programs import check_model_definition
from layerfair.errors import InvalidModelError
from layerfair.tensors.model_file import import_model
from layerfair.torch.module_copy import copy_module
from layerfair.torch.program import decode_program, has_program
from layerfair.torch.worker.forward import open_module_forward, open_program_forward

pytestmark = pytest.mark.slow  # The first export imports the compiler.


class TabularModel(nn.Module):
    """Has an embedding, attention, dropout, a tie, a frozen layer and an unsaved constant."""

    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.embedding, self.numbers = nn.Embedding(10, 8), nn.Linear(5, 8).requires_grad_(False)
        self.encoder = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)
        self.first, self.second, self.head = nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 1)
        self.second.weight = self.first.weight
        self.norm = nn.BatchNorm1d(8)
        self.register_buffer("scale", torch.arange(5.0), persistent=False)

    def forward(self, numbers, categories, labels=None):
        tokens = torch.cat(
            [self.numbers(numbers * self.scale)[:, None], self.embedding(categories)], 1
        )
        left, right = self.norm(self.encoder(tokens).mean(1)).chunk(2, dim=1)
        hidden = self.second(self.first(torch.cat([right, left], 1)).tanh())
        return {"logits": self.head(hidden.view(len(numbers), -1)).squeeze(1)}


def create_inputs(row_count):
    generator = np.random.default_rng(0)
    numbers = generator.standard_normal((row_count, 5), np.float32)
    return {"0": numbers, "1": generator.integers(10, size=(row_count, 3))}


def publish_model(directory, module, **options):
    """Return version 0 of a deployment that starts with `module`."""
    adapter.save_initial_model(module, directory / "initial", **options)
    import_model(directory / "initial", directory / "published")
    return view_model(0, "", np.fromfile(directory / "published", np.uint8), [])


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    example = {"numbers": torch.full((2, 5), 1234.5), "categories": torch.ones(2, 3).long()}
    return publish_model(tmp_path_factory.mktemp("model"), TabularModel(), example_inputs=example)


@pytest.mark.parametrize("row_count", [5, 128, 200])
def test_program_has_the_modules_outputs_and_gradients_on_any_version(model, row_count):
    weights = {name: (1.1 * a).astype(a.dtype) for name, a in model.published_weights.items()}
    model, results = replace(model, published_weights=weights), []
    for context in (open_program_forward(model), open_module_forward(TabularModel(), model)):
        with context as forward:
            outputs, backward = forward(create_inputs(row_count))
            results.append({"outputs": outputs, **backward(np.ones_like(outputs))})
    torch.testing.assert_close(*results, rtol=1e-3, atol=1e-4)
    assert np.array_equal(results[0]["first.weight"], results[0]["second.weight"])
    assert results[0]["embedding.weight"].any()
    assert results[0].keys().isdisjoint(["numbers.weight", "norm.running_mean"])


class FrozenBlockModel(nn.Module):
    def __init__(self, create_context=torch.no_grad):
        super().__init__()
        torch.manual_seed(0)
        self.first, self.second, self.head = nn.Linear(5, 5), nn.Linear(5, 5), nn.Linear(5, 1)
        self.create_context = create_context

    def forward(self, numbers):
        hidden = self.first(numbers)
        with self.create_context():
            features, largest = self.second(hidden).relu_(), hidden.max(1, keepdim=True).values
        return self.head(features + hidden) + largest


def test_program_has_the_gradients_of_a_forward_pass_with_no_grad(tmp_path):
    model, results = publish_model(tmp_path, FrozenBlockModel()), []
    for context in (open_program_forward(model), open_module_forward(FrozenBlockModel(), model)):
        with context as forward:
            outputs, backward = forward({"0": create_inputs(50)["0"]})
            results.append({"outputs": outputs, **backward(np.ones_like(outputs))})
    torch.testing.assert_close(*results)
    assert results[0]["first.weight"].any()
    assert not np.any(results[0].get("second.weight", 0))


def test_program_gives_no_gradient_to_a_layer_in_inference_mode(tmp_path):
    model = publish_model(tmp_path, FrozenBlockModel(torch.inference_mode))
    with open_program_forward(model) as forward:
        outputs, backward = forward({"0": create_inputs(50)["0"]})
        gradients = backward(np.ones_like(outputs))
    assert not np.any(gradients.get("second.weight", 0))
    assert gradients["first.weight"].any()


class Negation(torch.autograd.Function):
    @staticmethod
    def forward(context, tensor, gradient_factor):
        context.gradient_factor = gradient_factor
        return -tensor

    @staticmethod
    def backward(context, gradient):
        return context.gradient_factor * gradient, None


def reverse_gradient(tensor):
    if tensor.requires_grad:
        tensor.register_hook(torch.neg)
    return tensor


class TransformingModel(FrozenBlockModel):
    def __init__(self, transform):
        super().__init__()
        self.transform = transform

    def forward(self, numbers):
        return self.head(self.transform(self.first(numbers)))


@pytest.mark.parametrize(
    "transform",
    [
        lambda tensor: Negation.apply(tensor, 1),
        reverse_gradient,
        torch.no_grad()(lambda tensor: nn.functional.dropout(tensor, training=False)),
    ],
)
def test_program_with_other_gradients_than_the_module_is_refused(tmp_path, transform):
    with pytest.raises(InvalidModelError, match=r"gradient of 'first\.weight' differs"):
        publish_model(tmp_path, TransformingModel(transform), example_inputs=torch.ones(2, 5))


def test_custom_backward_pass_with_the_true_gradient_keeps_its_program(tmp_path):
    module = TransformingModel(lambda tensor: Negation.apply(tensor, -1))
    assert publish_model(tmp_path, module).program


@pytest.mark.parametrize(
    "select_tensor",
    [lambda _, x: x, lambda _, x: x.chunk(2, 1)[0], lambda model, _: model.head.weight],
)
def test_no_grad_block_that_modifies_an_outer_tensor_is_refused(tmp_path, select_tensor):
    class ClampingModel(FrozenBlockModel):
        def forward(self, numbers):
            hidden = self.first(numbers)
            with torch.no_grad():
                select_tensor(self, hidden).clamp_(-1, 1)
            return self.head(hidden)

    with pytest.raises(InvalidModelError, match="modifies a tensor from outside"):
        publish_model(tmp_path, ClampingModel(), example_inputs=torch.ones(2, 5))


def test_no_grad_block_that_writes_its_result_to_an_outer_tensor_is_refused(tmp_path):
    class OverwritingModel(FrozenBlockModel):
        def forward(self, numbers):
            hidden = self.first(numbers)
            with torch.no_grad():
                torch.add(2 * hidden, 1, out=hidden)
            return self.head(hidden)

    with pytest.raises(InvalidModelError, match="modifies a tensor from outside"):
        publish_model(tmp_path, OverwritingModel(), example_inputs=torch.ones(2, 5))


def test_autocast_in_the_forward_pass_is_named_as_the_obstacle(tmp_path):
    module = FrozenBlockModel(lambda: torch.autocast("cpu"))
    with pytest.raises(InvalidModelError, match=r"forward uses torch\.autocast"):
        publish_model(tmp_path, module, example_inputs=torch.ones(2, 5))


def test_program_holds_no_example_value_and_refuses_other_columns(model):
    assert b"1234.5" not in zlib.decompress(base64.b64decode(model.program))
    with open_program_forward(model) as forward, pytest.raises(InvalidModelError, match="expects"):
        forward({"0": create_inputs(3)["0"]})


@pytest.mark.parametrize("name", ["aten.from_file.default", "builtins.print", "aten.add.overloads"])
def test_program_can_call_only_tensor_operators(model, name):
    fields = asdict(decode_program(model.program)) | {"operations": {"a": [name, ["a"], {}]}}
    text = base64.b64encode(zlib.compress(json.dumps(fields).encode())).decode()
    with (
        open_program_forward(replace(model, program=text)) as forward,
        pytest.raises(InvalidModelError, match="cannot use the operator"),
    ):
        forward(create_inputs(3))
    with pytest.raises(InvalidModelError, match="malformed"):
        decode_program(text[8:])


def test_inputs_of_a_plain_network_are_inferred_with_no_side_effect(tmp_path):
    module, random_state = create_model(), torch.get_rng_state()
    assert publish_model(tmp_path, module).program
    assert torch.equal(torch.get_rng_state(), random_state)
    assert module.training
    assert module[1].num_batches_tracked == 0
    assert publish_model(tmp_path, TabularModel()).program is None


class TemperatureModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.temperature, self.layer = nn.Parameter(torch.ones(())), nn.Linear(8, 2)

    def forward(self, rows, *args, **kwargs):
        return self.layer(rows) / self.temperature


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize(
    "create_module",
    [
        TemperatureModel,
        lambda: nn.Sequential(nn.BatchNorm1d(8, affine=False), nn.Linear(8, 2)),
        lambda: nn.Sequential(nn.utils.weight_norm(nn.Linear(8, 4)), nn.Linear(4, 2)),
        lambda: nn.Sequential(nn.utils.parametrizations.weight_norm(nn.Linear(8, 2))),
        lambda: nn.Sequential(prune.l1_unstructured(nn.Linear(8, 2), "weight", 0.5)),
    ],
    ids=["own-parameter", "no-affine", "weight-norm", "parametrization", "pruning"],
)
def test_inputs_are_inferred_from_the_first_layer(tmp_path, create_module):
    model, rows = publish_model(tmp_path, module := create_module().eval()), torch.randn(5, 8)
    with open_program_forward(model) as forward:
        np.testing.assert_allclose(forward({"0": rows.numpy()})[0], module(rows).data, atol=1e-5)


@pytest.mark.parametrize(
    ("create_module", "cause"),
    [(TabularModel, "several inputs"), (lambda: nn.Embedding(4, 2), "first layer is not")],
)
def test_file_without_a_program_logs_a_warning(tmp_path, caplog, create_module, cause):
    assert publish_model(tmp_path, create_module()).program is None
    assert [cause in r.getMessage() for r in caplog.records if r.levelname == "WARNING"] == [True]


def test_module_that_keeps_activations_is_copied():
    module = nn.Linear(8, 2)
    module.activations = {"last": [output := module(torch.ones(3, 8))]}
    module.alias = output
    copied = copy_module(module)
    assert torch.equal(copied.alias, output)
    assert copied.activations["last"][0] is copied.alias
    assert copied.alias.grad_fn is None
    assert isinstance(copied.weight, nn.Parameter)
    assert copied.weight.data_ptr() != module.weight.data_ptr()


def test_model_that_cannot_be_exported_fails_only_with_example_inputs(tmp_path):
    class Branching(nn.Linear):
        def forward(self, rows):
            return super().forward(rows if rows.sum() > 0 else -rows)

    for module, options in [(Branching(8, 2), {}), (create_model(), {"local_tensors": ["4.*"]})]:
        assert publish_model(tmp_path, module, **options).program is None
        with pytest.raises(InvalidModelError, match="cannot export the model's program"):
            publish_model(tmp_path, module, example_inputs=torch.ones(1, 8), **options)


def test_hooks_of_opacus_do_not_change_a_program(tmp_path):
    opacus, module = pytest.importorskip("opacus"), nn.Sequential(nn.Linear(5, 5), nn.Linear(5, 1))
    expected = publish_model(tmp_path, module).program
    wrapped = opacus.GradSampleModule(module)
    assert publish_model(tmp_path, wrapped).program == expected
    assert has_program(wrapped, expected)
    wrapped(torch.ones(3, 5, requires_grad=True)).sum().backward()
    assert len(module[0].weight.grad_sample) == 3


def test_callers_inference_mode_does_not_change_a_program(tmp_path):
    expected = publish_model(tmp_path, module := FrozenBlockModel()).program
    with torch.inference_mode():
        assert publish_model(tmp_path, module).program == expected
        assert has_program(module, expected)


def test_replacement_with_other_shapes_needs_no_trace(tmp_path):
    for size in (2, 3):
        check_model_definition(tmp_path, f"program {size}", {"bias": np.ones(size)}, pytest.fail)
