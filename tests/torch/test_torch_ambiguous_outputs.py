"""Where `evaluate_classifier` must infer a form, it is right or raises ValueError."""

import pytest
from support.torch_models import FEATURES, LABELS, adapter, nn, torch

ONE_HOT = nn.functional.one_hot(LABELS)


class Classifier(nn.Linear):
    def __init__(self, class_count, convert=lambda logits: logits):
        torch.manual_seed(0)
        super().__init__(8, class_count)
        self.convert = convert

    def forward(self, features):
        return self.convert(super().forward(features))


def check_scores(model, batches, logits):
    actual = adapter.evaluate_classifier(model, batches)
    expected = adapter.evaluate_classifier(model, [0], predict=lambda *_: (logits, LABELS))
    assert actual.confusion_matrix == expected.confusion_matrix
    assert actual.loss == pytest.approx(expected.loss, rel=1e-4)


@pytest.mark.parametrize(
    ("class_count", "convert"),
    [
        (1, lambda x: x.sigmoid().clamp(1e-6, 1 - 1e-6)),
        (1, lambda x: x.sigmoid().clamp(min=1e-6).clamp_(max=1 - 1e-6)),
        (1, lambda x: x.sigmoid().double()),
        (1, lambda x: torch.where(x.isnan(), 0.5, x.sigmoid())),
        (1, lambda x: x.sigmoid() * (1 - 2e-7) + 1e-7),
        (1, lambda x: 1 - (-x).sigmoid()),
        (1, lambda x: ((x / 2).tanh() + 1) / 2),
        (1, lambda x: torch.stack([x.sigmoid(), x.sigmoid()]).mean(0)),
        (1, lambda x: torch.stack([x.sigmoid()] * 3).sum(0) / 3),
        (1, lambda x: 0.3 * x.sigmoid() + 0.7 * x.sigmoid()),
        (1, lambda x: sum([x.sigmoid(), x.sigmoid()]) / 2),
        (1, lambda x: torch.cat([1 - x.sigmoid(), x.sigmoid()], 1)),
        (3, lambda x: x.log_softmax(1).exp()),
        (3, lambda x: x.softmax(1).clamp(min=1e-9)),
        (3, lambda x: x.exp() / x.exp().sum(1, keepdim=True)),
        (3, lambda x: x.sigmoid().clone()),
        (1, lambda x: torch.empty_like(x).copy_(x.sigmoid())),
        (1, lambda x: torch.lerp(x.sigmoid(), x.sigmoid(), 0.3)),
    ],
)
@pytest.mark.parametrize("context", [torch.no_grad, torch.inference_mode])
def test_transformed_probabilities_are_scored_as_probabilities(class_count, convert, context):
    batches = list(zip(FEATURES.split(51), LABELS.split(51), strict=True))
    model, logits = Classifier(class_count, convert), Classifier(class_count)(FEATURES).detach()
    with context():
        check_scores(model, batches, logits)


@pytest.mark.parametrize(
    "convert",
    [
        lambda x: 0.5 + x / 100,
        lambda x: 0.5 + x * x.sigmoid() / 100,
        lambda x: (x / 100).relu(),
        lambda x: 0.5 + nn.functional.leaky_relu(x / 100).max(1).values,
        lambda x: 0.5 + (x / 100).tanh() * 5,
        lambda x: (50 + x) / torch.ones(256, 100).sum(1, keepdim=True),
        lambda x: (0.5 + x / 100).masked_fill(x > 0, 0.5),
        lambda x: torch.maximum(0.5 + x / 100, 0.5 - x / 100),
        lambda x: torch.zeros_like(x).index_add(0, torch.arange(256), 0.5 + x / 100),
        lambda x: torch.empty_like(x).copy_(0.5 + x / 100),
        lambda x: nn.BatchNorm1d(1, affine=False).eval()(0.5 + x / 100),
    ],
)
def test_logits_that_lie_between_0_and_1_stay_logits(convert):
    model = Classifier(1, convert)
    check_scores(model, [(FEATURES, LABELS)], model(FEATURES).detach())


def test_an_output_of_unknown_origin_is_refused_unless_a_batch_shows_logits():
    model = Classifier(1, lambda x: torch.from_numpy(1 / (1 + (-x).exp().numpy())))
    with pytest.raises(ValueError, match=r"logits or probabilities; pass predict"):
        adapter.evaluate_classifier(model, [(FEATURES, LABELS)])
    model = Classifier(1, lambda x: (x + 0.5).sinh())
    model.bias.data.zero_()
    (features := FEATURES.clone())[0] = 0
    batches = [(features[:1], LABELS[:1]), (features[1:], LABELS[1:])]
    check_scores(model, batches, model(features).detach())


@pytest.mark.parametrize(
    ("class_count", "convert"),
    [
        (1, lambda x, scale: x.sigmoid() * scale),
        (1, lambda x, scale: x.sigmoid() * (5 * scale)),
        (1, lambda x, scale: (scale.exp() * x.sigmoid()).double()),
        (1, lambda x, scale: 100 * x.sigmoid()),
        (1, lambda x, scale: x.sigmoid() + x.sigmoid()),
        (1, lambda x, scale: (x.sigmoid() + 1e-7).log()),
        (1, lambda x, scale: nn.functional.logsigmoid(x)),
        (2, lambda x, scale: x.log_softmax(1)[:, 1]),
        (3, lambda x, scale: 100 * x.softmax(1)),
        (3, lambda x, scale: x.softmax(1) * (5 * scale)),
    ],
)
@pytest.mark.parametrize("batch_size", [1, 256])
def test_scaled_and_logarithmic_probabilities_are_refused(class_count, convert, batch_size):
    model = Classifier(class_count, lambda x: convert(x, model.scale))
    model.scale = nn.Parameter(torch.ones(()))
    batches = list(zip(FEATURES.split(batch_size), LABELS.split(batch_size), strict=True))
    with pytest.raises(ValueError, match=r"probabilities.*; pass predict"):
        adapter.evaluate_classifier(model, batches)


@pytest.mark.parametrize(
    "convert",
    [
        lambda x: x - 20,
        lambda x: x + 20,
        lambda x: (10 * x).relu(),
        lambda x: 30 * ((x - 20) / 30).tanh(),
        lambda x: (x - 5).sigmoid().log() - (5 - x).sigmoid().log(),
        lambda x: torch.from_numpy(x.detach().numpy() - 20),
    ],
)
def test_logits_of_one_sign_stay_logits(convert):
    model = Classifier(1, convert)
    check_scores(model, [(FEATURES, LABELS)], model(FEATURES).detach())


def test_an_ensemble_with_trained_coefficients_is_refused():
    model = Classifier(1, lambda x: model.share * x.sigmoid() + (1 - model.share) * x.sigmoid())
    model.share = nn.Parameter(torch.tensor(0.3))
    with pytest.raises(ValueError, match="logits or probabilities"):
        adapter.evaluate_classifier(model, [(FEATURES, LABELS)])


@pytest.mark.parametrize("convert", [lambda t: t, torch.exp, lambda t: t.clamp(min=0.01)])
def test_logits_that_a_trained_temperature_divides_stay_logits(convert):
    model = Classifier(1, lambda x: (0.5 + x / 100) / convert(model.temperature))
    model.temperature = nn.Parameter(torch.ones(1))
    check_scores(model, [(FEATURES, LABELS)], model(FEATURES).detach())


def test_a_ratio_of_activations_is_not_taken_for_logits():
    model = Classifier(1, lambda x: x.relu() / (x.abs() + 1))
    with pytest.raises(ValueError, match="logits or probabilities"):
        adapter.evaluate_classifier(model, [(FEATURES, LABELS)])


@pytest.mark.parametrize(
    "convert",
    [
        lambda x, parameter: x.relu().tanh(),
        lambda x, parameter: nn.functional.softplus(x).tanh(),
        lambda x, parameter: x.tanh() * x.tanh(),
        lambda x, parameter: x.relu().clamp(max=1),
        lambda x, parameter: x.sigmoid() ** parameter,
        lambda x, parameter: (-x.exp()).exp() ** parameter,
        lambda x, parameter: parameter ** x.abs(),
        lambda x, parameter: x.sigmoid().clamp(max=parameter),
        lambda x, parameter: nn.functional.prelu(x.sigmoid(), parameter),
    ],
)
@pytest.mark.parametrize("context", [torch.no_grad, torch.inference_mode])
def test_an_output_that_may_never_leave_0_to_1_is_not_taken_for_logits(convert, context):
    model = Classifier(1, lambda x: convert(x, model.parameter))
    model.parameter = nn.Parameter(torch.tensor([0.9]))
    with context(), pytest.raises(ValueError, match="logits or probabilities; pass predict"):
        adapter.evaluate_classifier(model, [(FEATURES, LABELS)])


@pytest.mark.parametrize(
    ("convert", "scale"),
    [
        (lambda x: (-x.exp()).exp(), 0.9),
        (lambda x: 1 / (1 + (-x).exp()), 0.9),
        (lambda x: torch.from_numpy(x.sigmoid().numpy()), 0.9),
        (lambda x: x.relu().tanh(), 0.9),
        (lambda x: x.sigmoid().clamp(1e-6, 1 - 1e-6), 0.9),
        (lambda x: x.sigmoid().clamp(1e-6, 1 - 1e-6), 5.0),
        (lambda x: 100 * x.sigmoid(), 0.9),
        (nn.functional.logsigmoid, 0.9),
    ],
)
@pytest.mark.parametrize("batch_size", [1, 256])
@pytest.mark.parametrize("order", [1, -1])
def test_a_trained_scale_does_not_turn_an_output_into_logits(convert, scale, batch_size, order):
    model = Classifier(1, lambda x: torch.mul(*(model.scale, convert(x))[::order]))
    model.scale = nn.Parameter(torch.tensor([scale]))
    batches = list(zip(FEATURES.split(batch_size), LABELS.split(batch_size), strict=True))
    with pytest.raises(ValueError, match=r"probabilities.*; pass predict"):
        adapter.evaluate_classifier(model, batches)


@pytest.mark.parametrize(
    "convert",
    [
        lambda x, m: m.scale * nn.functional.cosine_similarity(FEATURES, m.weight),
        lambda x, m: 30 * m.scale * nn.functional.cosine_similarity(FEATURES**2, m.weight**2),
        lambda x, m: m.scale * (0.5 + x / 100),
        lambda x, m: m.scale * (0.5 + (x / 100).tanh() * 5),
        lambda x, m: m.scale * x.sigmoid().clamp(0.2, 0.8) + m.bias / 100,
        lambda x, m: m.scale.clamp(0, 100) * (0.5 + x / 100),
        lambda x, m: 0.5 + FEATURES @ (m.weight * torch.ones(1, 8)).T / 100,
        lambda x, m: 0.5 + FEATURES @ (m.weight * m.scale.clamp(0, 100)).T / 100,
    ],
)
def test_logits_with_a_trained_scale_stay_logits(convert):
    model = Classifier(1, lambda x: convert(x, model))
    model.scale = nn.Parameter(torch.tensor([0.9]))
    check_scores(model, [(FEATURES, LABELS)], model(FEATURES).detach())


@pytest.mark.parametrize("convert", [lambda x: FEATURES, lambda x: (FEATURES + x).tanh()])
@pytest.mark.parametrize("reduce_terms", [torch.sum, torch.mean])
def test_a_sum_of_weighted_features_stays_logits(convert, reduce_terms):
    model = Classifier(1, lambda x: reduce_terms(model.weight * convert(x), 1))
    model.weight.data.zero_()
    check_scores(model, [(FEATURES, LABELS)], model(FEATURES).detach())


def test_a_tanh_with_a_negative_output_in_any_batch_stays_logits():
    logits = (model := Classifier(1, torch.tanh))(FEATURES).detach()
    is_positive = logits[:, 0] > 0
    batches = [(FEATURES[mask], LABELS[mask]) for mask in (is_positive, ~is_positive)]
    check_scores(model, batches, logits)


@pytest.mark.parametrize(
    ("create_layer", "apply_layer"),
    [
        (lambda: nn.BatchNorm1d(1), lambda layer, x: layer(x.sigmoid())),
        (lambda: nn.GroupNorm(1, 1), lambda layer, x: layer(FEATURES[:, None])[..., 0]),
        (lambda: nn.LayerNorm(8), lambda layer, x: layer(FEATURES)[:, :1]),
        (lambda: nn.Bilinear(8, 8, 1), lambda layer, x: layer(FEATURES, FEATURES)),
        (lambda: nn.ConvTranspose1d(8, 1, 1), lambda layer, x: layer(FEATURES[..., None])[..., 0]),
        (lambda: nn.Embedding(2, 1), lambda layer, x: layer(LABELS)),
        (lambda: nn.EmbeddingBag(2, 1), lambda layer, x: layer(LABELS[:, None])),
        (lambda: nn.Linear(8, 1), lambda layer, x: torch.einsum("ni,ci", FEATURES, layer.weight).T),
        (nn.PReLU, lambda layer, x: layer(x)),
    ],
)
@pytest.mark.parametrize("context", [torch.no_grad, torch.inference_mode])
def test_small_outputs_of_a_trained_layer_stay_logits(create_layer, apply_layer, context):
    model = Classifier(1, lambda x: 0.5 + apply_layer(model.layer, x) / 100)
    model.layer = create_layer().eval()
    with context():
        check_scores(model, [(FEATURES, LABELS)], model(FEATURES).detach())


def test_a_fully_compiled_model_is_evaluated():
    (compiled := Classifier(1, torch.sigmoid)).compile(fullgraph=True, backend="eager")
    check_scores(compiled, [(FEATURES, LABELS)], Classifier(1)(FEATURES).detach())


class MaskedClassifier(Classifier):
    def forward(self, features, mask=None):
        return super().forward(features)


class WrappedClassifier(Classifier):
    def forward(self, *arguments):
        return super().forward(arguments[0])


@pytest.mark.parametrize(
    "labels", [LABELS - 1, 2.0 * LABELS - 1, (LABELS + 1).tolist(), 0.1 + 0.8 * LABELS]
)
def test_invalid_labels_are_not_replaced_by_a_mask(labels):
    with pytest.raises(ValueError, match=r"items \[1, 2\] could each be the labels"):
        adapter.evaluate_classifier(MaskedClassifier(2), [(FEATURES, torch.ones(256), labels)])


@pytest.mark.parametrize("model_class", [MaskedClassifier, WrappedClassifier])
def test_optional_parameters_do_not_shift_the_labels(model_class):
    logits = (model := model_class(2))(FEATURES).detach()
    check_scores(model, [(FEATURES, torch.ones(256, 8), LABELS)], logits)
    for labels in (LABELS, LABELS - 1, ONE_HOT, 0 * ONE_HOT):
        for row_weights in (torch.ones(256), torch.full((256,), 0.5)):
            with pytest.raises(ValueError, match=r"items \[1, 2\] could each be the labels"):
                adapter.evaluate_classifier(model, [(FEATURES, labels, row_weights)])
    with pytest.raises(ValueError, match="pass predict"):
        adapter.evaluate_classifier(model, [(FEATURES, LABELS, ["row ID"] * 256)])


def test_one_hot_labels_are_never_scored_as_rows():
    logits = Classifier(2)(FEATURES).detach()
    check_scores(Classifier(2, lambda x: x[:, :, None, None]), [(FEATURES, ONE_HOT)], logits)
    batches = list(zip(FEATURES.split(255), ONE_HOT.split(255), strict=True))
    check_scores(Classifier(2, torch.squeeze), batches, logits)
    for dimension in (1, 2):
        model = Classifier(2, lambda x, dimension=dimension: x.unsqueeze(dimension))
        with pytest.raises(ValueError, match="may be one-hot rows"):
            adapter.evaluate_classifier(model, [(FEATURES, ONE_HOT)])
        batches = [(FEATURES, ONE_HOT), (FEATURES, 0 * ONE_HOT)]
        assert adapter.evaluate_classifier(model, batches).sample_count == 4 * 256


def test_float64_probabilities_near_1_do_not_tie():
    model = nn.Sequential(nn.Linear(1, 1), nn.Sigmoid()).double()
    nn.init.ones_(model[0].weight)
    logits, labels = torch.linspace(18, 22, 100).double()[:, None], torch.arange(100) >= 50
    assert adapter.evaluate_classifier(model, [(logits, labels)]).metrics["auc"] == 1


def test_confident_rows_of_several_classes_do_not_tie():
    """Each class is the best of 20 rows, and right for the 10 with the largest margins."""
    best, margins = torch.arange(60) // 20, 50.0 + torch.arange(60) % 20
    logits = nn.functional.one_hot(best) * margins[:, None]
    labels = torch.where(margins >= 60, best, (best + 1) % 3)
    options = {"predict": lambda _, batch: batch, "alert_rate": 0.16}
    evaluation = adapter.evaluate_classifier(nn.Linear(1, 1), [(logits, labels)], **options)
    assert evaluation.metrics["recall_at_0.16"] == 0.5


def test_a_later_item_that_could_be_the_labels_is_refused():
    def evaluate_items(*items):
        batches = zip(*(item.split(2) for item in (FEATURES, *items)), strict=True)
        return adapter.evaluate_classifier(model, list(batches))

    model, flags, labels = nn.Linear(8, 2), FEATURES[:, 0] > 0, (FEATURES[:, 1] > 2).long()
    for later_labels in (labels, 0 * labels):
        with pytest.raises(ValueError, match="either could be the labels"):
            evaluate_items(flags, later_labels)
    for item in (torch.arange(256), torch.ones(256), FEATURES[:, 0], FEATURES, labels):
        assert evaluate_items(labels, item) == evaluate_items(labels)
