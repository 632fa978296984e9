"""Lightning's and transformers' trainers, recorded and in the member loop."""

import re
from pathlib import Path

import pytest
from support.gradients import BATCHES, Reference, capture_uploads, compute_loss, create_model
from support.torch_models import adapter, create_cluster, evaluate, torch

lightning = pytest.importorskip("lightning")
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = create_model()

    def forward(self, features):
        return self.network(features)

    def training_step(self, batch):
        return compute_loss(self, batch)

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), 0.02)

    def train_dataloader(self):
        return torch.utils.data.DataLoader(BATCHES, batch_size=None)


def create_trainer(**options):
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    return lightning.Trainer(**{"max_epochs": 1, "accelerator": "cpu"} | quiet | options)


def add_gradients_after_steps(reference):
    """AdamW leaves `grad` as it read it."""
    hooks = pytest.importorskip("torch.optim.optimizer")
    return hooks.register_optimizer_step_post_hook(
        lambda optimizer, *_: reference.add_gradients(optimizer.param_groups[0]["lr"])
    )


@pytest.mark.parametrize("precision", ["32-true", "bf16-mixed"])
def test_lightning_with_accumulation_and_clipping(precision):
    reference = Reference(model := Classifier())
    trainer = create_trainer(precision=precision, accumulate_grad_batches=2, gradient_clip_val=0.01)
    with add_gradients_after_steps(reference), adapter.record_update(model) as update:
        trainer.fit(model)
    reference.check_gradient(update.delta)


@pytest.mark.parametrize("direction", ["gradient", "weights"])
def test_lightning_converts_a_model_with_a_frozen_layer(tmp_path, monkeypatch, direction):
    model, uploads = Classifier(), capture_uploads(monkeypatch)
    model.network[0].requires_grad_(False)
    with create_cluster(tmp_path, model) as cluster:
        for _ in adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, round_count=2, update_direction=direction
        ):
            create_trainer(precision="bf16-true").fit(model)
    assert [upload.direction for upload in uploads] == [direction] * 2
    assert evaluate(model).loss < evaluate(Classifier()).loss - 0.02


def test_a_reused_lightning_trainer_is_reported_once(tmp_path, caplog):
    model, trainer = Classifier(), create_trainer()
    with create_cluster(tmp_path, model) as cluster:
        adapter.run_member(cluster.member_kits["a"], model, trainer.fit, evaluate, round_count=3)
    assert caplog.text.count("reused Lightning Trainer") == 1
    with adapter.record_update(model):
        trainer.fit(model)
    assert caplog.text.count("reused Lightning Trainer") == 2


def create_text_task(directory):
    """Return a model, its evaluation, and a function that trains it with a new Trainer."""
    transformers = pytest.importorskip("transformers")
    torch.manual_seed(0)
    model = transformers.DistilBertForSequenceClassification(
        transformers.DistilBertConfig(vocab_size=20, dim=16, n_layers=1, n_heads=2, hidden_dim=16)
    )
    tokens = torch.randint(20, (32, 6))
    rows = [{"input_ids": row, "labels": (row[0] > 9).long()} for row in tokens]

    def train_model(epoch_count=1, should_resume=False):
        arguments = transformers.TrainingArguments(
            directory / "checkpoints",
            num_train_epochs=epoch_count,
            learning_rate=0.01,
            weight_decay=0.01,
            gradient_accumulation_steps=2,
            max_grad_norm=0.01,
            use_cpu=True,
            report_to=[],
        )
        transformers.Trainer(model, arguments, train_dataset=rows).train(should_resume)

    loader = torch.utils.data.DataLoader(rows, 32)
    return model, lambda model: adapter.evaluate_classifier(model, loader), train_model


def test_the_transformers_trainer_is_recorded(tmp_path):
    model, _, train_model = create_text_task(tmp_path)
    reference = Reference(model)
    with add_gradients_after_steps(reference), adapter.record_update(model) as update:
        train_model()
    reference.check_gradient(update.delta)


@pytest.mark.parametrize("direction", ["gradient", "weights"])
@pytest.mark.parametrize("added_epoch_count", [0, 1])
def test_resuming_from_a_checkpoint_is_reported(tmp_path, caplog, direction, added_epoch_count):
    model, evaluate_model, train_model = create_text_task(tmp_path)
    options = {"round_count": 2, "update_direction": direction}
    with create_cluster(tmp_path, model) as cluster:
        kit_directory = cluster.member_kits["a"]
        for version in adapter.iterate_rounds(kit_directory, model, evaluate_model, **options):
            assert "overwrites each published version" not in caplog.text
            train_model(1 + version * added_epoch_count, should_resume=version > 0)
    assert caplog.text.count("resume_from_checkpoint=True") == 1


@pytest.mark.parametrize("example_index", [0, 1], ids=["lightning", "transformers"])
def test_documented_trainer_uploads_gradients(tmp_path, monkeypatch, example_index):
    transformers = pytest.importorskip("transformers")
    page = Path(__file__).parents[2] / "docs" / "trainers.md"
    code = re.findall(r"```python\n(.*?)```", page.read_text(), re.DOTALL)[example_index]
    model = create_text_task(tmp_path)[0] if example_index else Classifier()
    rows = [{"input_ids": row, "labels": row[0] % 2} for row in torch.randint(20, (16, 6))]
    namespace = {"model": model, "round_count": 2, "collator": transformers.default_data_collator}
    namespace |= {"training_set": rows[:8], "validation_set": rows[8:]}
    namespace |= dict.fromkeys(
        ("training_loader", "validation_loader"), Classifier().train_dataloader()
    )
    uploads = capture_uploads(monkeypatch)
    monkeypatch.chdir(tmp_path)
    with create_cluster(tmp_path, model) as cluster:
        exec(code, namespace | {"kit": cluster.member_kits["a"]})
    assert [upload.direction for upload in uploads] == ["gradient"] * 2
    assert all(any(array.any() for array in upload.values()) for upload in uploads)


def test_documented_trainer_accepts_the_version_of_an_old_restored_deployment(
    tmp_path, monkeypatch
):
    transformers = pytest.importorskip("transformers")
    page = Path(__file__).parents[2] / "docs" / "trainers.md"
    code = re.findall(r"```python\n(.*?)```", page.read_text(), re.DOTALL)[1]
    model = create_text_task(tmp_path)[0]
    rows = [{"input_ids": row, "labels": row[0] % 2} for row in torch.randint(20, (8, 6))]
    namespace = {"kit": "", "model": model, "round_count": 1, "training_set": rows}
    original = [parameter.clone() for parameter in model.parameters()]
    monkeypatch.setattr("layerfair.torch.iterate_rounds", lambda *_, **__: [4_380_480_100])
    monkeypatch.chdir(tmp_path)
    exec(code, namespace | {"collator": transformers.default_data_collator})
    assert not all(map(torch.equal, original, model.parameters()))
