"""No call leaves a module with other modes, frozen parameters or merged adapters than it had."""

import pytest
from support.gradients import capture_uploads
from support.torch_models import adapter, create_cluster, evaluate, nn, torch, train


class LoraLinear(nn.Linear):
    is_merged = False

    def __init__(self, output_count=8):
        torch.manual_seed(0)
        super().__init__(8, output_count)
        self.adapter = nn.Parameter(torch.randn_like(self.weight.requires_grad_(False)))

    def set_merged(self, is_merged):
        self.weight.data += (is_merged - self.is_merged) * self.adapter.data
        self.is_merged = is_merged

    def train(self, mode=True):
        self.set_merged(not mode)
        return super().train(mode)

    def forward(self, features):
        return super().forward(features) + (0 if self.is_merged else features @ self.adapter.T)


class OverridingSequential(nn.Sequential):
    def train(self, mode=True):
        return super().train(mode)


def list_flags(model):
    return [m.training for m in model.modules()] + [p.requires_grad for p in model.parameters()]


def iterate_rounds(directory, model, **options):
    with create_cluster(directory, model) as cluster:
        kit_directory = cluster.member_kits["a"]
        yield from adapter.iterate_rounds(kit_directory, model, evaluate, round_count=3, **options)


@pytest.mark.parametrize("direction", ["gradient", "weights"])
@pytest.mark.parametrize("root_class", [nn.Sequential, OverridingSequential])
def test_the_loop_keeps_the_modes_of_a_frozen_backbone(
    tmp_path, monkeypatch, caplog, root_class, direction
):
    backbone = OverridingSequential(LoraLinear(), nn.BatchNorm1d(8), nn.Dropout())
    model = root_class(backbone.requires_grad_(False).eval(), nn.Linear(8, 2))
    expected, uploads = list_flags(model), capture_uploads(monkeypatch)
    for _ in iterate_rounds(tmp_path, model, update_direction=direction):
        assert list_flags(model) == expected
        train(model)
    assert not backbone[1].running_mean.any()
    assert [upload.direction for upload in uploads] == [direction] * 3
    assert "was changed" not in caplog.text


class LegacyLoraLinear(LoraLinear):
    """Merges only in its own `eval`."""

    def train(self, mode=True):
        self.set_merged(False)
        return nn.Linear.train(self, mode)

    def eval(self):
        super().eval().set_merged(True)
        return self


def test_eval_of_a_child_is_never_called(tmp_path):
    model = nn.Sequential(LegacyLoraLinear(), nn.BatchNorm1d(8), nn.Linear(8, 2))
    with adapter.record_update(model):
        train(model)
        model.eval()
    adapter.save_initial_model(model, tmp_path / "initial.safetensors")
    assert not model[0].is_merged


@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_compiled_module_may_merge_its_adapter(tmp_path, monkeypatch, is_compiled):
    model, uploads = LoraLinear(2), capture_uploads(monkeypatch)
    model = torch.compile(model, backend="eager") if is_compiled else model
    for _ in iterate_rounds(tmp_path, model):
        train(model.train())
        model.eval()
    assert [upload.direction for upload in uploads] == ["gradient"] * 3
    assert model.is_merged


def test_the_fallback_for_a_merged_trainable_weight_is_reported(tmp_path, monkeypatch, caplog):
    model, uploads = LoraLinear(2).requires_grad_().eval(), capture_uploads(monkeypatch)
    # A weight that was already merged and unmerged once may survive the next merge exactly.
    with create_cluster(tmp_path, LoraLinear(2).requires_grad_()) as cluster:
        for _ in adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate, round_count=3):
            train(model.train())
    assert [upload.direction for upload in uploads] == ["weights", "gradient", "gradient"]
    assert "'weight' was changed before the first optimizer step" in caplog.text


class EvaluationOnlyLinear(nn.Linear):
    def train(self, mode=True):
        if mode:
            raise RuntimeError("only evaluation mode is supported")
        return super().train(mode)


class UnfreezingLinear(nn.Linear):
    def train(self, mode=True):
        return super().train(mode).requires_grad_(mode)


@pytest.mark.parametrize("root_class", [nn.Sequential, OverridingSequential])
@pytest.mark.parametrize(
    ("module_class", "is_training"),
    [(EvaluationOnlyLinear, False), (UnfreezingLinear, False), (UnfreezingLinear, True)],
)
def test_a_frozen_part_stays_frozen(tmp_path, root_class, module_class, is_training):
    extractor = module_class(8, 8).train(is_training).requires_grad_(False)
    expected = list_flags(model := root_class(extractor, LoraLinear(2)))
    for _ in iterate_rounds(tmp_path, model):
        assert (list_flags(model), model[1].is_merged) == (expected, False)
        train(model)
    assert "train" not in vars(extractor)


@pytest.mark.parametrize("failing_mode", [False, True])
def test_an_error_after_a_change_of_mode_is_raised(tmp_path, failing_mode):
    class FailingLinear(nn.Linear):
        def train(self, mode=True):
            super().train(mode)
            if mode == failing_mode:
                raise RuntimeError("cannot merge")

    model = nn.Linear.train(FailingLinear(8, 2), False)
    with pytest.raises(RuntimeError, match="cannot merge"):
        adapter.save_initial_model(model, tmp_path / "initial.safetensors")


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_a_script_with_a_wrapped_forward_is_evaluated():
    expected = evaluate(model := torch.jit.script(nn.Sequential(nn.Linear(8, 2)))).loss
    forward = model.forward
    model.forward = lambda features: forward(features)
    assert evaluate(model).loss == expected


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_a_frozen_script_is_recorded_and_evaluated():
    def create_module():
        torch.manual_seed(0)
        extractor = torch.jit.freeze(torch.jit.script(nn.Linear(8, 8).eval()))
        return nn.Sequential(extractor, nn.Linear(8, 2))

    with adapter.record_update(model := create_module()) as update:
        train(model)
    assert update.direction == "gradient"
    assert evaluate(model).loss < evaluate(create_module()).loss
