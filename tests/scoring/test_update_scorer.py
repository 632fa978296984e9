"""`update_scorer` against a real server, and its file in ONNX Runtime."""

import json

import numpy as np
import onnxruntime
import pandas as pd
import pytest
import torch
from scipy.special import expit
from sklearn.metrics import roc_auc_score
from support.commands import run_command
from support.gradients import capture_uploads
from torch import nn

import layerfair.torch
from layerfair.client import NoReleaseError
from layerfair.cluster.local import LocalCluster
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.scoring import Scorer
from layerfair.tables.preprocessing import Preprocessing, Standardization
from layerfair.torch import save_initial_model, update_scorer

TRUE_WEIGHT = [1.0, -1.0, 0.5, 0.0]


def draw_rows(seed, row_count):
    """About 1% of the rows are positive."""
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, 4))
    return features, generator.random(row_count) < expit(features @ TRUE_WEIGHT - 5.6)


TRAINING, VALIDATION, TEST = draw_rows(0, 20_000), draw_rows(1, 10_000), draw_rows(2, 100_000)


def create_model(weight):
    """The logits have the bias of a class-weighted loss, and dropout must not be applied."""
    model = nn.Sequential(nn.Dropout(0.5), nn.Linear(4, 1))
    model[1].load_state_dict({"weight": torch.tensor([weight]), "bias": torch.tensor([-1.0])})
    return model


@pytest.fixture
def cluster(tmp_path):
    save_initial_model(nn.Linear(1, 1), path := tmp_path / "placeholder.safetensors")
    with LocalCluster.create(tmp_path / "cluster", path, 1, ["north"], cpu_count=2) as cluster:
        yield cluster


def release_model(cluster, model, scale=None):
    run_command(cluster.admin_kit, "cluster", "set", "evaluation_timeout=0")
    save_initial_model(model, path := cluster.directory.parent / "model.safetensors")
    version = (
        run_command(cluster.admin_kit, "model", "replace", path).split("Version ")[-1].split()[0]
    )
    if scale:
        (path := path.with_name("scale.json")).write_text(json.dumps(scale))
        run_command(cluster.admin_kit, "attachment", "add", path)
    run_command(cluster.admin_kit, "model", "release", version)
    return cluster.member_kits["north"]


def test_scorer_is_refitted_calibrated_and_kept_against_a_worse_release(cluster, tmp_path):
    path, model = tmp_path / "scorer.onnx", create_model([0.0] * 4)
    with pytest.raises(NoReleaseError):
        update_scorer(cluster.member_kits["north"], model, path, TRAINING, VALIDATION)
    kit = release_model(cluster, create_model([1.0, 0, 0, 0]))
    baseline = create_model([0, 0, 1.0, 0])
    report = update_scorer(
        kit, model, path, TRAINING, VALIDATION, baseline=baseline, alert_rate=0.02
    )
    assert (report.is_deployed, report.previous, report.release_number) == (True, None, 1)
    assert report.release.low > 0
    assert report.baseline.other_score == pytest.approx(
        roc_auc_score(VALIDATION[1], VALIDATION[0][:, 2])
    )
    assert 0 < report.baseline.low < report.baseline.gain < report.baseline.high
    assert "Gain over the baseline: +" in str(report)
    assert (model.training, baseline.training, model[1].weight.any()) == (True, True, False)
    assert Scorer(path).report == report

    feeds = {"input_0": TEST[0].astype(np.float32)}
    probabilities, is_alert = onnxruntime.InferenceSession(path).run(
        ["probabilities", "alert"], feeds
    )
    assert probabilities[:, 1].mean() == pytest.approx(TEST[1].mean(), rel=0.2)
    assert probabilities[is_alert, 1].mean() == pytest.approx(TEST[1][is_alert].mean(), rel=0.25)
    assert is_alert.mean() == pytest.approx(0.02, rel=0.15)
    assert np.array_equal(is_alert, probabilities[:, 1] > report.alerts.threshold)
    assert roc_auc_score(TEST[1], probabilities[:, 1]) > 0.83

    content = path.read_bytes()
    release_model(cluster, create_model([0, 0, 0, 1.0]))
    scores = expit(VALIDATION[0][:, 2])
    kept = update_scorer(kit, model, path, TRAINING, VALIDATION, refit=False, baseline=scores)
    assert (kept.is_deployed, kept.release_number, kept.release) == (False, 2, None)
    assert kept.previous.other_score == pytest.approx(report.score, abs=1e-5)
    assert kept.baseline.other_score == pytest.approx(report.baseline.other_score)
    assert path.read_bytes() == content

    # Rows without a positive one cannot show that a release is worse.
    negatives = VALIDATION[0][~VALIDATION[1]][:300], np.zeros(300)
    unjudged = update_scorer(kit, model, path, TRAINING, negatives)
    assert (unjudged.is_deployed, unjudged.score, unjudged.alerts.recall) == (True, None, None)
    assert "not compared" in str(unjudged)


def test_previous_scorer_is_judged_with_its_own_attachments(cluster, tmp_path):
    def preprocess(rows, attachments):
        return rows[0] * json.loads(attachments["scale.json"]), rows[1]

    path, model = tmp_path / "scorer.onnx", create_model(TRUE_WEIGHT)
    arguments = release_model(cluster, model, scale=1), model, path, TRAINING, VALIDATION
    first = update_scorer(*arguments, preprocess=preprocess, refit=False)
    release_model(cluster, create_model([-value for value in TRUE_WEIGHT]), scale=-1)
    with pytest.raises(ConfigurationError, match="attachments have changed since release 1"):
        update_scorer(*arguments)
    second = update_scorer(*arguments, preprocess=preprocess, refit=False)
    assert (second.is_deployed, second.score) == (True, first.score)
    assert second.previous.gain == pytest.approx(0, abs=1e-5)
    assert Scorer(path).attachments == {"scale.json": b"-1"}

    # The member's own rows now follow a file that the release does not have.
    (scale_path := tmp_path / "scale.json").write_text("2")
    run_command(cluster.admin_kit, "attachment", "add", scale_path)
    with pytest.raises(ConfigurationError, match=r"scale\.json has changed since release 2"):
        update_scorer(*arguments)
    assert update_scorer(*arguments, preprocess=preprocess, refit=False).score == first.score


def test_licence_in_a_later_release_needs_no_preprocess(cluster, tmp_path):
    path, model = tmp_path / "scorer.onnx", create_model(TRUE_WEIGHT)
    arguments = release_model(cluster, model), model, path, TRAINING, VALIDATION
    update_scorer(*arguments, refit=False)
    (licence_path := tmp_path / "LICENSE").write_text("text")
    run_command(cluster.admin_kit, "attachment", "add", licence_path)
    release_model(cluster, create_model([2 * value for value in TRUE_WEIGHT]))
    (notice_path := tmp_path / "NOTICE").write_text("attached after the release")
    run_command(cluster.admin_kit, "attachment", "add", notice_path)
    assert update_scorer(*arguments, refit=False).previous
    assert "LICENSE" in Scorer(path).attachments


def test_local_tensors_start_from_the_release_and_then_from_the_loop(cluster, tmp_path):
    path, model = tmp_path / "scorer.onnx", create_model([0.0] * 4)
    arguments = release_model(cluster, create_model(TRUE_WEIGHT)), model, path, TRAINING, VALIDATION
    report = update_scorer(*arguments, local_tensors=["1.weight"], refit=False)
    assert report.score == pytest.approx(roc_auc_score(VALIDATION[1], VALIDATION[0] @ TRUE_WEIGHT))

    def evaluate(module):
        return layerfair.Evaluation(1, 1, 9)

    options = {"local_tensors": ["1.weight"], "once": True, "initial_local_tensors": "module"}
    own_model = create_model([0, 0, 1.0, 0])
    layerfair.torch.run_member(arguments[0], own_model, lambda _: None, evaluate, **options)
    report = update_scorer(*arguments, local_tensors=["1.weight"], refit=False)
    assert report.score == pytest.approx(roc_auc_score(VALIDATION[1], VALIDATION[0][:, 2]))

    model.append(nn.Linear(1, 1))
    with pytest.raises(ConfigurationError, match=r"'2\.bias' is neither saved"):
        update_scorer(*arguments, local_tensors=["2.*"])


def test_model_with_tiny_probabilities_keeps_its_ranking(cluster, tmp_path):
    model = nn.Sequential(create_model(TRUE_WEIGHT)[1], nn.Sigmoid())
    nn.init.constant_(model[0].bias, -20.0)
    kit, path = release_model(cluster, model), tmp_path / "scorer.onnx"
    report = update_scorer(kit, model, path, TRAINING, VALIDATION, refit=False)
    expected = VALIDATION[0] @ TRUE_WEIGHT - 20
    assert report.score == pytest.approx(roc_auc_score(VALIDATION[1], expected), abs=1e-4)
    logits = Scorer(path).score_rows(VALIDATION[0])["logits"]
    np.testing.assert_allclose(logits[:, 1], expected, atol=1e-3)


class NoisyModel(nn.Linear):
    def forward(self, features):
        return super().forward(features + 0.1 * torch.rand_like(features))


def test_failed_calls_leave_the_file_unchanged(cluster, tmp_path):
    path, model = tmp_path / "scorer.onnx", create_model(TRUE_WEIGHT)[1]
    kit = release_model(cluster, model)
    update_scorer(kit, model, path, TRAINING, VALIDATION)
    content, scorer = path.read_bytes(), Scorer(path)
    for options, message in (
        ({"baseline": [0.5, 0.5]}, r"baseline has scores for \(rows, classes\) = \(2, 2\)"),
        ({"baseline": [np.nan] * 10_000}, "a finite score"),
        ({"baseline": range(10_000), "primary_metric": "accuracy"}, "subtract its threshold"),
        ({"alert_rate": 2}, "alert_rate must be"),
        ({"alert_rate": 1e-5}, "needs 99999 training and validation rows"),
        ({"refit": "head"}, "refit must be"),
        ({"preprocess": lambda *_: TRAINING}, "are also training_rows"),
    ):
        with pytest.raises(ConfigurationError, match=message):
            update_scorer(kit, model, path, TRAINING, VALIDATION, **options)
    with pytest.raises(InvalidModelError, match="must be deterministic"):
        update_scorer(kit, NoisyModel(4, 1), path, TRAINING, VALIDATION)
    assert path.read_bytes() == content
    with pytest.raises(ConfigurationError, match="cannot load the scorer"):
        update_scorer(kit, model, tmp_path / "model.safetensors", TRAINING, VALIDATION)

    assert scorer.score_rows(np.zeros((0, 4)))["alert"].shape == (0,)
    with pytest.raises(ConfigurationError, match="NaN or infinity for the row with index 1"):
        scorer.score_rows([[0, 0, 0, 0], [0, np.nan, 0, 0]])
    with pytest.raises(ConfigurationError, match=r"received float64 of shape \(1, 3\)"):
        scorer.score_rows(np.zeros((1, 3)))


def test_transformers_model_of_three_classes_takes_any_sequence_length(cluster, tmp_path):
    from transformers import AutoModelForSequenceClassification, BertConfig

    def draw_tokens(row_count, length=6):
        tokens = torch.randint(20, (row_count, length))
        return {"input_ids": tokens, "attention_mask": torch.ones_like(tokens)}

    torch.manual_seed(0)
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "vocab_size": 20}
    config = BertConfig(num_hidden_layers=1, num_labels=3, initializer_range=1.0, **sizes)
    model = AutoModelForSequenceClassification.from_config(config).eval()
    rows = [draw_tokens(300) | {"labels": torch.randint(3, (300,))} for _ in range(2)]
    path = tmp_path / "scorer.onnx"
    report = update_scorer(release_model(cluster, model), model, path, *rows, refit=False)
    inputs = draw_tokens(2, length=9)
    inputs["attention_mask"][0, 4:] = 0
    outputs = Scorer(path).score_rows(**inputs)
    assert (report.alerts, list(outputs)) == (None, ["logits", "probabilities"])
    np.testing.assert_allclose(outputs["logits"], model(**inputs).logits.detach(), atol=1e-3)


def test_commands_build_and_run_a_scorer_of_tables(cluster, tmp_path):
    for name, (features, labels) in {"training": TRAINING, "validation": VALIDATION}.items():
        table = pd.DataFrame(10 * features + 3, columns=list("abcd")).assign(fraud=1 * labels)
        table = table.assign(id=[f"{index:06}" for index in table.index])
        table.loc[:2, "id"] = ["1.0", "TRUE", "a  b"]
        table.to_csv(tmp_path / f"{name}.csv", sep=";", decimal=",", index=False)
    (tmp_path / "definition.py").write_text("import torch\nmodel = torch.nn.Linear(4, 1)\n")
    scales = dict.fromkeys("abcd", Standardization(mean=3, scale=10))
    preprocessing = Preprocessing(standardizations=scales, vocabularies={})
    (path := tmp_path / "preprocessing.json").write_bytes(preprocessing.to_json())
    save_initial_model(create_model(TRUE_WEIGHT)[1], tmp_path / "fraud.safetensors")
    run_command(cluster.admin_kit, "models", "add", "fraud", tmp_path / "fraud.safetensors")
    run_command(cluster.admin_kit, "attachment", "add", path, "--model", "fraud")
    run_command(cluster.admin_kit, "model", "release", 0, "--model", "fraud")

    def run_scorer(arguments, expected_code=0):
        kit = cluster.member_kits["north"]
        return run_command(
            kit, "scorer", *arguments.split(), expected_code=expected_code, cwd=tmp_path
        )

    update = "update scorer.onnx --model fraud --module definition:model --training training.csv"
    update += " --validation validation.csv --baseline c --json --label "
    assert "no columns are named 'label'" in run_scorer(update + "label", expected_code=1)
    report = json.loads(run_scorer(update + "fraud"))
    assert report["score"] == pytest.approx(
        roc_auc_score(VALIDATION[1], VALIDATION[0] @ TRUE_WEIGHT)
    )
    assert report["baseline"]["low"] > 0

    score = "score scorer.onnx validation.csv --id-column id --output "
    assert "also an input" in run_scorer(score + "validation.csv", expected_code=1)
    run_scorer(score + "scores.csv")
    scores = pd.read_csv(tmp_path / "scores.csv", dtype={"id": str})
    assert scores["id"].tolist() == table["id"].tolist()
    assert scores["alert"].mean() == pytest.approx(report["alerts"]["rate"])
    assert scores["probability"].mean() == pytest.approx(VALIDATION[1].mean(), rel=0.05)

    table.head(100).assign(b=None).to_csv(tmp_path / "broken.csv", index=False)
    score = "score scorer.onnx broken.csv --id-column id --output scores.xlsx"
    broken_update = update.replace("training.csv", "broken.csv") + "fraud"
    for arguments in (score, broken_update):
        assert "broken.csv: column 'b' has no number" in run_scorer(arguments, expected_code=1)
    assert not (tmp_path / "scores.xlsx").exists()
    run_scorer(score + " --optional-column b")
    scores = pd.read_excel(tmp_path / "scores.xlsx", dtype=object)
    assert scores["id"].tolist() == table["id"].tolist()[:100]


def test_call_in_the_loops_body_changes_no_update(cluster, tmp_path, monkeypatch):
    def refit_model(module):
        module(torch.ones(1, 4)).sum().backward()
        torch.optim.SGD(module.parameters(), 0.01).step()

    model, uploads = create_model(TRUE_WEIGHT), capture_uploads(monkeypatch)
    kit, path = release_model(cluster, model), tmp_path / "scorer.onnx"
    for _ in layerfair.torch.iterate_rounds(
        kit, model, lambda _: layerfair.Evaluation(1, 1, 9), once=True
    ):
        assert update_scorer(kit, model, path, TRAINING, VALIDATION, refit=refit_model).is_deployed
    assert [any(array.any() for array in upload.values()) for upload in uploads] == [False]


def test_pytorch_that_cannot_export_is_refused_before_any_request(tmp_path, monkeypatch):
    monkeypatch.setattr(torch, "__version__", "2.6.0+cpu")
    with pytest.raises(ConfigurationError, match=r"needs PyTorch 2\.7 or later, and 2\.6\.0"):
        update_scorer(tmp_path, nn.Linear(4, 1), tmp_path / "scorer.onnx", TRAINING, VALIDATION)


def test_small_falls_do_not_add_up(cluster, tmp_path):
    path, model = tmp_path / "scorer.onnx", create_model(TRUE_WEIGHT)
    validation = VALIDATION[0][:2500], VALIDATION[1][:2500]
    arguments = release_model(cluster, model), model, path, TRAINING, validation
    reports = [update_scorer(*arguments, refit=False)]
    for noise_weight in (0.7, 1.0, 1.4, 1.9, 2.6):
        release_model(cluster, create_model([*TRUE_WEIGHT[:3], noise_weight]))
        reports.append(report := update_scorer(*arguments, refit=False))
        if not report.is_deployed:
            break
    assert reports[1].is_deployed
    assert report.previous.high > 0
    assert report.reason.endswith("clearly below that of the scorer of release 1")
    release_model(cluster, create_model([*TRUE_WEIGHT[:3], 0.9]))
    assert update_scorer(*arguments, refit=False).is_deployed  # It is still below release 1.
    path.unlink()
    assert update_scorer(*arguments, refit=False).is_deployed
    assert not list(tmp_path.glob("*.best"))
