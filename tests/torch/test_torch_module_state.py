"""The module holds exactly the version when it is evaluated, and again when training begins."""

import copy
import io
import json

import numpy as np
import pytest
from safetensors import safe_open
from support.gradients import Reference, capture_uploads, create_model
from support.members import EVALUATION
from support.torch_models import (
    FEATURES,
    LABELS,
    Network,
    adapter,
    create_cluster,
    evaluate,
    nn,
    torch,
    train,
)

from layerfair.errors import ConfigurationError, InvalidModelError, InvalidUpdateError

EXACT = {"upload_dtype": "float32", "show_progress": False}


def test_what_evaluate_writes_reaches_neither_the_update_nor_the_training(tmp_path, monkeypatch):
    observers = [torch.ao.quantization.MinMaxObserver() for _ in range(2)]
    model = nn.Sequential(nn.Embedding(10, 8, max_norm=0.5), *observers)
    model(torch.tensor([0]))
    uploads, initial = capture_uploads(monkeypatch), copy.deepcopy(model.state_dict())

    def score_held_out_rows(module):
        with torch.enable_grad():
            module[1:](1000 * module[0](torch.tensor([7]))).sum().backward()
        return EVALUATION

    with create_cluster(tmp_path, model) as cluster:
        options = {"once": True, "local_tensors": ["2.*"], **EXACT}
        for _ in adapter.iterate_rounds(
            cluster.member_kits["a"], model, score_held_out_rows, **options
        ):
            torch.testing.assert_close(model.state_dict(), initial, rtol=0, atol=0)
            model(torch.tensor([1])).sum().backward()
            torch.optim.SGD(model.parameters(), 0.1).step()
    assert np.flatnonzero(uploads[0]["0.weight"].any(axis=1)).tolist() == [1]


class CachingLinear(nn.Linear):
    """Like LeViT's attention, caches in evaluation mode until `train(True)`."""

    cache = None

    def train(self, mode=True):
        self.cache = None if mode else self.cache
        return super().train(mode)

    def forward(self, features):
        if self.training:
            return super().forward(features)
        self.cache = self.weight.detach().clone() if self.cache is None else self.cache
        return nn.functional.linear(features, self.cache, self.bias)


class MergingLinear(nn.Linear):
    """Like loralib's, adds its adapter to the frozen weight in evaluation mode."""

    is_merged = False

    def __init__(self, *shape):
        super().__init__(*shape)
        self.adapter = nn.Parameter(torch.randn_like(self.weight.requires_grad_(False)))

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, features):
        return super().forward(features) + (0 if self.is_merged else features @ self.adapter.T)


@pytest.mark.parametrize("is_training", [True, False], ids=["training", "evaluating"])
@pytest.mark.parametrize("module_class", [CachingLinear, MergingLinear])
def test_a_module_that_overrides_train_is_scored_as_the_version(
    tmp_path, module_class, is_training
):
    torch.manual_seed(0)
    model, losses = module_class(8, 2).train(is_training), []

    def record_loss(module):
        losses.append((evaluation := evaluate(module)).loss)
        return evaluation

    with create_cluster(tmp_path, model) as cluster:
        kit_directory, deployed = cluster.member_kits["a"], module_class(8, 2).eval()
        for _ in adapter.iterate_rounds(kit_directory, model, record_loss, round_count=3):
            adapter.load_latest_model(kit_directory, fresh := module_class(8, 2))
            adapter.load_latest_model(kit_directory, deployed)
            expected_loss = nn.functional.cross_entropy(fresh(FEATURES), LABELS).item()
            assert [losses[-1], evaluate(deployed).loss] == pytest.approx([expected_loss] * 2)
            train(model.train())
            if module_class is CachingLinear:
                model.train(is_training)(FEATURES)


class FlagKeyedLinear(MergingLinear):
    """Has no record of the merge but its `training` flag."""

    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
        return nn.Linear.train(self, mode)

    @property
    def is_merged(self):
        return not self.training


class EagerCachingLinear(nn.Linear):
    def train(self, mode=True):
        self.cache = None if mode else self.weight.detach().clone()
        return super().train(mode)

    def forward(self, features):
        return nn.functional.linear(
            features, self.weight if self.training else self.cache, self.bias
        )


@pytest.mark.parametrize("local_tensors", [[], ["0.*"]], ids=["shared", "local"])
@pytest.mark.parametrize("module_class", [FlagKeyedLinear, MergingLinear, EagerCachingLinear])
def test_a_body_may_end_in_evaluation_mode(tmp_path, module_class, local_tensors):
    def create_module():
        torch.manual_seed(0)
        return nn.Sequential(module_class(8, 8), nn.Linear(8, 2)).requires_grad_()

    def check_outputs(expected):
        torch.testing.assert_close(model(FEATURES), expected(FEATURES), rtol=0, atol=1e-4)

    model, fresh, options = create_module(), create_module(), {"local_tensors": local_tensors}
    with create_cluster(tmp_path, model) as cluster:
        kit_directory = cluster.member_kits["a"]
        for version in adapter.iterate_rounds(
            kit_directory, model, evaluate, round_count=3, **options
        ):
            if version:
                adapter.load_latest_model(kit_directory, fresh, **options)
            torch.testing.assert_close(model.train().state_dict(), fresh.state_dict())
            train(model)
            model.eval()
        adapter.load_latest_model(kit_directory, fresh, **options)
        check_outputs(fresh)
        for _ in adapter.iterate_rounds(kit_directory, model, evaluate, once=True, **options):
            train(model.train())
            fresh.load_state_dict(model.state_dict())
            model.eval()
    assert not any(module.training for module in model.modules())
    check_outputs(fresh)


def test_only_rounding_errors_of_a_merge_may_change_a_frozen_weight(tmp_path, monkeypatch):
    torch.manual_seed(0)
    model, uploads = MergingLinear(8, 2), capture_uploads(monkeypatch)
    with create_cluster(tmp_path, model) as cluster:
        for _ in adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, once=True, **EXACT
        ):
            weight = model.weight.clone()
            train(model)
            evaluate(model)
            assert not torch.equal(model.weight, weight)
        assert (uploads[0].direction, uploads[0]["adapter"].any()) == ("gradient", True)
        with pytest.raises(InvalidUpdateError, match="'weight' is declared frozen"):  # noqa: PT012
            for _ in adapter.iterate_rounds(cluster.member_kits["b"], model, evaluate, once=True):
                model.weight.data += 1e-4


class GuardedSequential(nn.Sequential):
    """Returns early if its own flag has the mode, and negates a weight otherwise."""

    def train(self, mode=True):
        if mode == self.training:
            return self
        self[-1].weight.data.neg_()
        return super().train(mode)


class FusingSequential(nn.Sequential):
    def train(self, mode=True):
        super().train(mode)
        self.fused = mode or [torch.nn.utils.fusion.fuse_linear_bn_eval(self[0], self[1])]
        return self


class ModelessSequential(nn.Sequential):
    def train(self):
        return super().train(True)

    def eval(self):
        return super().train(False)


@pytest.mark.parametrize("module_class", [GuardedSequential, FusingSequential, ModelessSequential])
@pytest.mark.parametrize("is_evaluated_last", [False, True])
def test_train_in_the_body_reaches_the_children_of_an_override(
    tmp_path, module_class, is_evaluated_last
):
    model = module_class(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Linear(8, 2))
    with create_cluster(tmp_path, model) as cluster:
        model[2].bias.requires_grad_(False)
        for _ in adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, round_count=2):
            model.train()
            assert all(module.training for module in model.modules())
            train(model)
            model[2].bias.add_(0.01)
            if is_evaluated_last:
                model.eval()


def test_a_failed_load_leaves_an_adapter_merged(tmp_path):
    model = FlagKeyedLinear(8, 2)
    with create_cluster(tmp_path, model) as cluster:
        expected = model.eval()(FEATURES)
        with pytest.raises(ConfigurationError, match="is not saved"):
            adapter.load_latest_model(cluster.member_kits["a"], model, local_tensors=["bias"])
    assert not model.training
    torch.testing.assert_close(model(FEATURES), expected)


class OverridingSequential(nn.Sequential):
    def train(self, mode=True):
        return super().train(mode)


@pytest.mark.parametrize("module_class", [nn.Sequential, OverridingSequential])
def test_loading_leaves_a_serving_module_in_evaluation_mode(tmp_path, module_class):
    model, modes = module_class(nn.BatchNorm1d(8), MergingLinear(8, 2)), []

    def record_mode(module, *_):
        modes.append(module.training)

    with create_cluster(tmp_path, model) as cluster:
        model[0].register_state_dict_pre_hook(record_mode)
        model[0].register_load_state_dict_post_hook(record_mode)
        adapter.load_latest_model(cluster.member_kits["a"], model.eval())
    assert set(modes) == {False}
    assert model[1].is_merged


@pytest.mark.parametrize("layer", [nn.Dropout(), nn.BatchNorm1d(8)], ids=["dropout", "batch-norm"])
@pytest.mark.parametrize("is_decomposed", [False, True])
def test_an_exported_module_is_evaluated_unless_its_graph_trains(layer, is_decomposed):
    def export_module(module):
        program = torch.export.export(module, (FEATURES,))
        return (program.run_decompositions() if is_decomposed else program).module()

    model = nn.Sequential(layer, create_model())
    with pytest.raises(InvalidModelError, match=r"call eval\(\) before torch.export"):
        evaluate(export_module(model.train()))
    for exported in (module := export_module(model.eval()), nn.Sequential(module)):
        assert evaluate(exported).loss == pytest.approx(evaluate(model).loss)
    with pytest.raises(NotImplementedError):
        module.eval()


class FunctionalDropout(nn.Dropout):
    def forward(self, features):
        return nn.functional.dropout(features, self.p, self.training)


def reload_trace(module):
    torch.jit.save(torch.jit.trace(module, FEATURES, check_trace=False), file := io.BytesIO())
    return torch.jit.load(io.BytesIO(file.getvalue()))


GRAPH_CONVERTERS = {
    "copy": lambda module: copy.deepcopy(torch.export.export(module, (FEATURES,)).module()),
    "unflatten": lambda module: torch.export.unflatten(torch.export.export(module, (FEATURES,))),
    "trace": lambda module: torch.jit.trace(module, FEATURES, check_trace=False),
    "saved-trace": reload_trace,
    "fx": torch.fx.symbolic_trace,
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", GRAPH_CONVERTERS)
def test_a_graph_that_was_captured_in_training_mode_is_refused(name):
    convert = GRAPH_CONVERTERS[name]
    for layer in [FunctionalDropout()] + [nn.BatchNorm1d(8)] * (name != "fx"):
        model = nn.Sequential(layer, create_model())
        with pytest.raises(InvalidModelError, match=r"call eval\(\) before"):
            evaluate(convert(model))
        assert evaluate(convert(model.eval())).loss == pytest.approx(evaluate(model).loss)
    model = nn.Sequential(FunctionalDropout(0), create_model())
    assert evaluate(convert(model)).loss == pytest.approx(evaluate(model).loss)


class NoisyLayer(nn.Module):
    def __init__(self, add_noise):
        super().__init__()
        self.add_noise = add_noise

    def forward(self, features):
        return self.add_noise(features) if self.training else features


NOISE_FUNCTIONS = {
    "uniform-mask": lambda x: x * (torch.rand_like(x) + 0.5).floor(),
    "bernoulli-mask": lambda x: x * x.new_empty(x.shape).bernoulli_(0.5),
    "attention": lambda x: nn.functional.scaled_dot_product_attention(x, x, x, dropout_p=0.5),
    "exponential": lambda x: x + torch.empty_like(x).exponential_(),
    "gaussian": lambda x: x + torch.randn_like(x),
    "normal": lambda x: torch.normal(x, 1.0),
    "normal-in-place": lambda x: x + torch.empty_like(x).normal_(),
    "log-normal": lambda x: x * torch.empty_like(x).log_normal_(),
    "gumbel-softmax": nn.functional.gumbel_softmax,
    "initializer": lambda x: x + nn.init.normal_(torch.empty_like(x)),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("noise_name", NOISE_FUNCTIONS)
@pytest.mark.parametrize("name", ["trace", "saved-trace", "fx"])
def test_a_trace_of_other_training_noise_is_refused(name, noise_name):
    convert = GRAPH_CONVERTERS[name]
    model = nn.Sequential(NoisyLayer(NOISE_FUNCTIONS[noise_name]), create_model()).eval()
    assert evaluate(convert(model)).loss == pytest.approx(evaluate(model).loss)
    with pytest.raises(InvalidModelError, match=r"call eval\(\) before"):
        evaluate(convert(model.train()))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("has_statistics", [False, True])
@pytest.mark.parametrize("name", ["trace", "copy", "unflatten"])
def test_a_graph_that_updates_instance_statistics_is_refused(name, has_statistics):
    convert, norm = GRAPH_CONVERTERS[name], nn.InstanceNorm1d(2, track_running_stats=has_statistics)
    model = nn.Sequential(nn.Unflatten(1, (2, 4)), norm, nn.Flatten(), create_model()).eval()
    expected_loss = pytest.approx(evaluate(model).loss)
    assert evaluate(convert(model)).loss == expected_loss
    if has_statistics:
        with pytest.raises(InvalidModelError, match=r"instance_norm.*call eval\(\) before"):
            evaluate(convert(model.train()))
    else:
        assert evaluate(convert(model.train())).loss == expected_loss


class SamplingLayer(nn.Module):
    def forward(self, features):
        for _ in range(features.shape[1]):
            features = features + 1e-6 * torch.randn_like(features)
        return features


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("convert", [torch.jit.script, GRAPH_CONVERTERS["saved-trace"]])
def test_a_graph_that_samples_by_design_needs_a_declaration(convert):
    graph = convert(model := nn.Sequential(SamplingLayer(), create_model()).eval())
    with pytest.raises(InvalidModelError, match="layerfair_allow_sampling = True"):
        evaluate(graph)
    graph.layerfair_allow_sampling = True
    assert evaluate(graph).loss == pytest.approx(evaluate(model).loss, rel=1e-4)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("convert", [torch.jit.script, torch.fx.symbolic_trace])
def test_a_graph_that_reads_its_mode_is_evaluated(convert):
    model = nn.Sequential(nn.Dropout(), nn.BatchNorm1d(8), create_model())
    assert evaluate(convert(model)).loss == pytest.approx(evaluate(model).loss)


class FeatureMask(nn.Module):
    def forward(self, features):
        return features * (torch.rand_like(features) > 0.1)


class AugmentedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.augment, self.head = FeatureMask(), create_model()

    def forward(self, features):
        return self.head(self.augment(features) if self.training else features)


class FunctionalAttention(nn.MultiheadAttention):
    def forward(self, x):
        projections = (self.in_proj_weight, self.in_proj_bias, None, None, False, self.dropout)
        return nn.functional.multi_head_attention_forward(
            x, x, x, 8, 1, *projections, self.out_proj.weight, None, training=self.training
        )[0]


@pytest.mark.filterwarnings("ignore")
def test_a_graph_whose_noise_is_disabled_in_evaluation_mode_is_evaluated():
    for model, convert in (
        (AugmentedModel(), torch.jit.script),
        (FunctionalAttention(8, 1, dropout=0.1).eval(), torch.fx.symbolic_trace),
    ):
        assert evaluate(convert(model)).loss == pytest.approx(evaluate(model).loss)


def test_an_exported_module_joins_the_loop(tmp_path):
    model = torch.export.export(create_model(), (FEATURES,)).module()
    initial_loss = evaluate(model).loss
    with create_cluster(tmp_path, model) as cluster:
        adapter.run_member(cluster.member_kits["a"], model, train, evaluate, round_count=1)
    assert evaluate(model).loss < initial_loss


def reload_script(model):
    torch.jit.save(torch.jit.script(model), file := io.BytesIO())
    return torch.jit.load(io.BytesIO(file.getvalue()))


def convert_state(convert_name, convert_tensor):
    def register_hook(model):
        model._register_state_dict_hook(
            lambda _, state, *__: {convert_name(n): convert_tensor(t) for n, t in state.items()}
        )
        return model

    return register_hook


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize(
    "convert",
    [reload_script, convert_state(str, torch.detach), convert_state(str, torch.clone)],
    ids=["torchscript", "detached", "cloned"],
)
def test_parameters_are_recognized_whatever_their_class(tmp_path, monkeypatch, convert):
    (model := create_model()).register_buffer("scale", torch.ones(2))
    model, uploads = convert(model), capture_uploads(monkeypatch)
    with create_cluster(tmp_path, model) as cluster:
        for _ in adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, once=True, **EXACT
        ):
            (reference := Reference(model)).train_epoch(torch.optim.Adam(model.parameters()))
    reference.check_gradient(uploads[0])
    with safe_open(tmp_path / "initial.safetensors", "pt") as file:
        assert json.loads(file.metadata()["layerfair.buffers"]) == ["scale"]
    with adapter.record_update(model) as update:
        (reference := Reference(model)).train_epoch(torch.optim.Adam(model.parameters()))
    reference.check_gradient(update.delta)


def test_a_renamed_parameter_is_recognized_unless_it_is_also_copied(tmp_path):
    adapter.save_initial_model(
        convert_state(str.upper, torch.detach)(create_model()), tmp_path / "a"
    )
    with safe_open(tmp_path / "a", "pt") as file:
        assert file.metadata()["layerfair.buffers"] == "[]"
    with pytest.raises(InvalidModelError, match=r"whether '0\.BIAS' is a parameter or a buffer"):
        adapter.save_initial_model(
            convert_state(str.upper, torch.clone)(create_model()), tmp_path / "b"
        )


@pytest.mark.parametrize("options", [{"once": True}, {"round_count": 1}])
def test_iterating_again_discards_the_interrupted_training(tmp_path, monkeypatch, options):
    model, uploads, versions = create_model(), capture_uploads(monkeypatch), []
    with create_cluster(tmp_path, model) as cluster:
        rounds = adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, local_tensors=["2.*"], **options, **EXACT
        )
        for _ in rounds:
            train(model)
            break
        for version in rounds:
            versions.append(version)
            torch.testing.assert_close(
                model.state_dict(), create_model().state_dict(), rtol=0, atol=0
            )
            model[0].bias.data += 1
    assert (versions, len(uploads)) == ([0], 1)
    assert not uploads[0]["0.weight"].any()


@pytest.mark.parametrize("is_separated", [False, True])
def test_a_tie_that_the_published_model_lacks_is_reported(tmp_path, caplog, is_separated):
    published = Network()
    published.decoder.weight = nn.Parameter(published.encoder.weight + is_separated)
    with create_cluster(tmp_path, published) as cluster:
        next(adapter.iterate_rounds(cluster.member_kits["a"], Network().bfloat16(), evaluate))
    assert ("'encoder.weight' is tied to another tensor" in caplog.text) == is_separated
