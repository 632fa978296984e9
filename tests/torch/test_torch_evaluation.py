import math

import pytest
from sklearn.metrics import roc_auc_score
from support.torch_models import FEATURES, LABELS, adapter, nn, torch

GENERATOR = torch.Generator().manual_seed(1)
LOGITS = torch.randn(100, 10, generator=GENERATOR)
CLASSES = torch.arange(100) % 10
ONE_HOT = nn.functional.one_hot(CLASSES)


class Identity(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale = nn.Parameter(torch.ones(()))

    def forward(self, values):
        return values * self.scale


class Difference(Identity):
    def forward(self, values, offsets):
        return {"logits": values - offsets}


@pytest.mark.parametrize("output_count", [1, 2])
def test_evaluate_classifier_matches_a_direct_computation(output_count):
    model = nn.Linear(8, output_count)
    batches = [(FEATURES[:100], LABELS[:100]), (FEATURES[100:], LABELS[100:].float())]
    evaluation = adapter.evaluate_classifier(model, batches)
    logits = model(FEATURES).detach()
    margins = logits[:, 0] if output_count == 1 else logits[:, 1] - logits[:, 0]
    expected_loss = nn.functional.binary_cross_entropy_with_logits(margins, LABELS.float())
    assert evaluation.loss == pytest.approx(expected_loss.item(), rel=1e-5)
    assert evaluation.accuracy == ((margins > 0) == LABELS).sum().item() / 256
    assert evaluation.confusion_matrix[1][0] == ((margins <= 0) & (LABELS == 1)).sum()


@pytest.mark.parametrize(
    ("model_class", "batch"),
    [
        (Identity, (LOGITS, ONE_HOT)),
        (Identity, (LOGITS, ONE_HOT.float())),
        (Identity, (LOGITS, CLASSES[:, None])),
        (Identity, (LOGITS[:, :, None, None], CLASSES)),
        (Identity, (LOGITS, CLASSES.view(4, 25))),
        (Identity, (LOGITS.view(4, 25, 10), CLASSES.view(4, 25))),
        (Identity, (LOGITS.view(4, 25, 10), ONE_HOT.view(4, 25, 10))),
        (Identity, (LOGITS[:, None], ONE_HOT[:, None])),
        (Identity, (LOGITS.view(4, 5, 5, 10).movedim(3, 1), CLASSES.view(4, 5, 5))),
        (Identity, (LOGITS.repeat(2, 1), torch.cat([CLASSES, torch.full((100,), -100)]))),
        (Identity, [LOGITS, CLASSES, torch.ones(100)]),
        (Identity, {"image": LOGITS, "label": CLASSES}),
        (Difference, (2 * LOGITS, LOGITS, CLASSES)),
        (Difference, {"offsets": LOGITS, "values": 2 * LOGITS, "labels": CLASSES, "id": "a"}),
    ],
)
def test_every_batch_layout_gives_the_same_scores(model_class, batch):
    evaluation = adapter.evaluate_classifier(model_class(), [batch])
    assert evaluation.sample_count == 100
    assert evaluation.accuracy == (LOGITS.argmax(dim=1) == CLASSES).sum().item() / 100
    assert evaluation.loss == pytest.approx(nn.functional.cross_entropy(LOGITS, CLASSES).item())
    expected_auc = roc_auc_score(CLASSES, LOGITS.softmax(dim=1), multi_class="ovr")
    assert evaluation.metrics == {"auc": pytest.approx(expected_auc)}


@pytest.mark.parametrize("labels", [CLASSES, ONE_HOT])
def test_batches_of_one_row_or_none_do_not_change_the_scores(labels):
    batches = [*zip(LOGITS.split(1), labels.split(1), strict=True), (LOGITS[:0], labels[:0])]
    expected = adapter.evaluate_classifier(Identity(), [(LOGITS, CLASSES)])
    actual = adapter.evaluate_classifier(Identity(), batches)
    assert (actual.confusion_matrix, actual.metrics) == (
        expected.confusion_matrix,
        expected.metrics,
    )


@pytest.mark.parametrize(
    ("batch", "message"),
    [
        ((LOGITS, LOGITS > 0), "one-hot"),
        ((LOGITS, LOGITS.softmax(dim=1)), "one-hot"),
        ((LOGITS, CLASSES + 1), "from 0 to 9, received 10"),
        ((LOGITS[:, 0], CLASSES % 2 * 2 - 1), "from 0 to 1, received -1"),
        ((LOGITS[:, 0], torch.full((100,), 0.5)), "received 0.5"),
        ((LOGITS, CLASSES[:50]), r"\(100, 10\) and labels of shape \(50,\)"),
        ((LOGITS.view(10, 10, 10), CLASSES.view(10, 10)), "class dimension"),
        ({"values": LOGITS, "class": CLASSES}, r"\['values', 'class'\]"),
        (LOGITS, "a batch must be"),
    ],
)
def test_ambiguous_or_invalid_batches_are_refused(batch, message):
    with pytest.raises(ValueError, match=message):
        adapter.evaluate_classifier(Identity(), [batch])


def test_binary_auc_counts_ties_and_does_not_saturate():
    margins = (FEATURES[:, 0] * 2).round() * 1000
    evaluation = adapter.evaluate_classifier(
        Identity(), [margins], predict=lambda model, batch: (model(batch), LABELS)
    )
    assert evaluation.metrics["auc"] == pytest.approx(roc_auc_score(LABELS, margins))


def test_unmeasurable_scores_are_omitted():
    one_class = adapter.evaluate_classifier(Identity(), [(LOGITS, CLASSES * 0)])
    assert one_class.metrics is None
    failed = adapter.evaluate_classifier(Identity(), [(LOGITS * torch.nan, CLASSES)])
    assert (math.isnan(failed.loss), failed.accuracy, failed.sample_count) == (True, None, 100)
    batches = (batch for batch in [])
    assert adapter.evaluate_classifier(Identity(), batches).sample_count == 0
    with pytest.raises(ValueError, match="used iterator"):
        adapter.evaluate_classifier(Identity(), batches)


@pytest.mark.parametrize(
    ("logits", "labels", "activate"),
    [
        (LOGITS[:, :1], CLASSES % 2, nn.Sigmoid()),
        (LOGITS[:, :1], CLASSES % 2, lambda values: values.sigmoid().squeeze(1)),
        (LOGITS[:, :1], CLASSES % 2, lambda x: torch.cat([0 * x, x], 1).softmax(1)[:, 1]),
        (LOGITS, CLASSES, nn.Softmax(dim=1)),
        (LOGITS, CLASSES, lambda values: {"logits": torch.softmax(values, -1)}),
        (LOGITS, ONE_HOT, torch.sigmoid),
        (LOGITS, CLASSES, nn.LogSoftmax(dim=1)),
    ],
)
def test_a_model_that_returns_probabilities_has_the_scores_of_its_logits(logits, labels, activate):
    model = Identity()
    expected = adapter.evaluate_classifier(model, [(logits, labels)])
    model.register_forward_hook(lambda module, inputs, output: activate(output))
    actual = adapter.evaluate_classifier(model, [(logits, labels)])
    assert actual.confusion_matrix == expected.confusion_matrix
    assert actual.loss == pytest.approx(expected.loss, rel=1e-5)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize(
    "convert", [torch.jit.script, lambda model: torch.jit.trace(model, LOGITS)]
)
def test_probabilities_of_a_torchscript_model_are_recognized(convert):
    linear, batches = nn.Linear(LOGITS.shape[1], 1), [(LOGITS, CLASSES % 2)] * 4
    expected = adapter.evaluate_classifier(linear, batches)
    actual = adapter.evaluate_classifier(convert(nn.Sequential(linear, nn.Sigmoid())), batches)
    assert actual.loss == pytest.approx(expected.loss, rel=1e-3)


def test_tiny_probabilities_keep_the_order_of_their_logits():
    batches = [(LOGITS[:, 0] + CLASSES % 2 - 20, CLASSES % 2)]
    expected = adapter.evaluate_classifier(Identity(), batches)
    actual = adapter.evaluate_classifier(nn.Sequential(Identity(), nn.Sigmoid()), batches)
    assert actual.metrics == expected.metrics
    assert actual.loss == pytest.approx(expected.loss, rel=1e-5)


def test_saturated_probabilities_give_a_finite_loss():
    model = nn.Sequential(Identity(), nn.Sigmoid())
    evaluation = adapter.evaluate_classifier(model, [(torch.tensor([-200.0, 200.0]), [1, 0])])
    assert 10 < evaluation.loss < 100


def test_small_logits_after_a_hidden_sigmoid_are_not_taken_for_probabilities():
    model = nn.Sequential(nn.Sigmoid(), Identity())
    with pytest.raises(ValueError, match="pass predict"):  # Equally a scaled probability.
        adapter.evaluate_classifier(model, [(LOGITS[:, :1], CLASSES % 2)])
    model[1] = nn.Linear(1, 1, bias=False)
    nn.init.ones_(model[1].weight)
    evaluation = adapter.evaluate_classifier(model, [(LOGITS[:, :1], CLASSES % 2)])
    assert evaluation.confusion_matrix == [[0, 50], [0, 50]]
