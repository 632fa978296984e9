"""A scorer agrees with its model for any number of rows, or is refused when it is written."""

import math

import numpy as np
import onnxruntime
import pytest
import torch
from torch import nn
from torch.nn import functional

from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.scoring import Scorer, ScorerReport
from layerfair.scoring.scorer import encode_metadata
from layerfair.torch.labeled_rows import parse_rows
from layerfair.torch.scorer import fit_scorer
from layerfair.torch.scorer_export import write_scorer

pytestmark = pytest.mark.slow


class TabularModel(nn.Module):
    """`compute(model, num, cat)` is the forward pass. `cat` is also the name of an operator."""

    def __init__(self, compute, class_count=1):
        super().__init__()
        torch.manual_seed(0)
        self.compute, self.linear = compute, nn.Linear(4, class_count)
        self.normalization, self.embedding = nn.BatchNorm1d(4), nn.Embedding(5, 2)
        self.bag, self.gru = nn.EmbeddingBag(5, 4), nn.GRU(1, 4, batch_first=True)

    def forward(self, num, cat):
        return self.compute(self, num, cat)


def draw_inputs(row_count, seed=0):
    generator = torch.Generator().manual_seed(seed)
    num = torch.randn(row_count, 4, generator=generator)
    return {"num": num, "cat": torch.randint(5, [row_count], generator=generator)}


def create_scorer(path, model, refit=False):
    training, validation = (
        parse_rows("", draw_inputs(513, seed) | {"labels": torch.arange(513) % 2})
        for seed in (1, 2)
    )
    fitted = fit_scorer(model, training, validation, "accuracy", 0.5, refit)
    class_counts = [1] * fitted.logits.shape[1]
    report = ScorerReport(1, "", True, "", "auc", class_counts, 1, None, None, None, fitted.alerts)
    write_scorer(path, fitted.module, validation, fitted.logits, encode_metadata(report, {}))
    return Scorer(path)


def normalize_ghost_batches(model, num, _):
    chunks = num.chunk(math.ceil(num.shape[0] / 128))
    return model.linear(torch.cat([model.normalization(chunk) for chunk in chunks]))


def embed_category(model, num, cat):
    return model.linear(torch.cat([num[:, :2], model.embedding(cat)], 1))


def run_gru(model, num, _):
    """It imputes the first feature."""
    history = torch.cat([num[:, :1].nan_to_num(), num[:, 1:]], 1)
    return model.linear(model.gru(history[..., None])[1][-1])


@pytest.mark.parametrize(
    ("compute", "class_count"),
    [
        (lambda model, num, _: model.linear(num).squeeze(), 1),
        (lambda model, num, _: model.linear(num).squeeze(), 3),
        (lambda model, num, _: model.linear(num.view(len(num), -1)), 1),
        (normalize_ghost_batches, 1),
        (embed_category, 1),
        (run_gru, 1),
    ],
)
def test_scorer_agrees_with_its_model_for_any_row_count(tmp_path, compute, class_count):
    model = TabularModel(compute, class_count).eval()
    scorer = create_scorer(tmp_path / "scorer.onnx", model)
    inputs = draw_inputs(1025)
    expected = model(**inputs).detach().reshape(1025, -1).numpy()
    many = scorer.score_rows(**inputs)
    for row_count in (0, 1, 2, 1025):
        outputs = scorer.score_rows(**{name: x[:row_count] for name, x in inputs.items()})
        logits = outputs["logits"][:, -class_count:]
        np.testing.assert_allclose(logits, expected[:row_count], atol=1e-4)
        assert {name: (x.shape, x.dtype) for name, x in outputs.items()} == {
            name: (x[:row_count].shape, x.dtype) for name, x in many.items()
        }
    feeds = {name: tensor.numpy() for name, tensor in inputs.items()}
    (logits,) = onnxruntime.InferenceSession(scorer.path).run(["logits"], feeds)
    np.testing.assert_allclose(logits, many["logits"], atol=1e-4)


@pytest.mark.parametrize(
    "compute",
    [
        embed_category,
        lambda model, _, cat: model.linear(model.bag(cat[:, None])),
        lambda model, _, cat: model.linear(functional.one_hot(cat, 5)[:, 1:].float()),
        lambda model, _, cat: model.embedding.weight.index_select(0, cat),
    ],
)
def test_index_that_the_model_refuses_is_refused(tmp_path, compute):
    scorer = create_scorer(tmp_path / "scorer.onnx", TabularModel(compute))
    for index in (-1, 5):
        with pytest.raises(ConfigurationError, match="failed"):
            scorer.score_rows(np.zeros((1, 4)), [index])


def test_nan_is_refused_only_where_the_model_returns_nan(tmp_path):
    scorer = create_scorer(tmp_path / "scorer.onnx", TabularModel(run_gru))
    logits = scorer.score_rows([[np.nan, 1, 2, 3], [0, 1, 2, 3]], [0, 0])["logits"]
    np.testing.assert_allclose(logits[0], logits[1], atol=1e-6)
    with pytest.raises(ConfigurationError, match="NaN or infinity for the row with index 1"):
        scorer.score_rows([[0, 1, 2, 3], [0, np.nan, 2, 3]], [0, 0])


@pytest.mark.parametrize(
    "compute",
    [
        lambda model, num, _: model.linear(num.clamp(-6, 6) if num.abs().max() > 6 else num),
        lambda model, num, _: model.linear(num - num.mean(dim=0)),
    ],
)
def test_model_that_a_file_cannot_reproduce_is_refused(tmp_path, compute):
    with pytest.raises(
        InvalidModelError, match=r"cannot export the model to ONNX: (?s:.+) must be"
    ):
        create_scorer(tmp_path / "scorer.onnx", TabularModel(compute))
    assert not list(tmp_path.iterdir())


def test_model_may_modify_its_inputs(tmp_path):
    model = TabularModel(lambda model, num, _: model.linear(num.sub_(1).mul_(2)))
    scorer, inputs = create_scorer(tmp_path / "scorer.onnx", model), draw_inputs(5)
    logits = scorer.score_rows(**{name: x.numpy() for name, x in inputs.items()})["logits"]
    np.testing.assert_allclose(logits[:, 1:], model(**inputs).detach(), atol=1e-5)


@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_model_with_weight_norm_is_copied_and_exported(tmp_path):
    model = TabularModel(embed_category)
    nn.utils.weight_norm(model.linear)
    model(**draw_inputs(3))
    scorer = create_scorer(tmp_path / "scorer.onnx", model, refit=lambda m: m(**draw_inputs(3)))
    assert scorer.score_rows(**draw_inputs(3))["alert"].shape == (3,)
