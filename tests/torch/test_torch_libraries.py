"""Small models of real libraries, each trained through a cluster."""

import json
import os
import subprocess
import sys

import pytest
from support.commands import run_command
from support.torch_models import (
    FEATURES,
    LABELS,
    Network,
    adapter,
    create_cluster,
    evaluate,
    nn,
    torch,
)

from layerfair import Client


def list_changed_tensors(directory, initial_model, model, compute_loss, batch, optimizer=None):
    """Train `model` for two rounds, check that its loss fell, and return the changed names."""
    optimizer = optimizer or torch.optim.SGD(model.parameters(), lr=0.02)
    initial_loss = adapter.evaluate_classifier(model, [batch]).loss
    with (
        create_cluster(directory, initial_model) as cluster,
        Client(cluster.member_kits["a"]) as client,
    ):
        initial = client.fetch_model().weights
        for _ in adapter.iterate_rounds(
            cluster.member_kits["a"],
            model,
            lambda model: adapter.evaluate_classifier(model, [batch]),
            round_count=2,
        ):
            optimizer.zero_grad()
            compute_loss().backward()
            optimizer.step()
        final = client.fetch_model().weights
    assert adapter.evaluate_classifier(model, [batch]).loss < initial_loss
    return {name for name in initial if initial[name].tobytes() != final[name].tobytes()}


def test_lora_on_a_hugging_face_model_changes_only_the_trainable_tensors(tmp_path):
    transformers, peft = pytest.importorskip("transformers"), pytest.importorskip("peft")
    torch.manual_seed(0)
    config = transformers.DistilBertConfig(
        vocab_size=20, dim=16, n_layers=1, n_heads=2, hidden_dim=16
    )
    model = peft.get_peft_model(
        transformers.DistilBertForSequenceClassification(config),
        peft.LoraConfig(task_type="SEQ_CLS", target_modules=["v_lin"], init_lora_weights=False),
    )
    tokens = torch.randint(20, (64, 6))
    batch = {"input_ids": tokens, "attention_mask": tokens > 0, "labels": (tokens[:, 0] > 4).long()}
    names = list_changed_tensors(tmp_path, model, model, lambda: model(**batch).loss, batch)
    assert names == {name for name, tensor in model.named_parameters() if tensor.requires_grad}


def test_a_causal_language_model_is_not_scored_against_unshifted_labels():
    transformers = pytest.importorskip("transformers")
    config = transformers.GPT2Config(vocab_size=20, n_embd=8, n_layer=1, n_head=1)
    model, tokens = transformers.GPT2LMHeadModel(config).eval(), torch.arange(12).view(2, 6)
    batch = {"input_ids": tokens, "labels": tokens}
    with pytest.raises(ValueError, match=r"shifted.*predict="):
        adapter.evaluate_classifier(model, [batch])
    evaluation = adapter.evaluate_classifier(
        model, [tokens], predict=lambda model, batch: (model(batch).logits[:, :-1], batch[:, 1:])
    )
    assert evaluation.loss == pytest.approx(model(**batch).loss.item(), rel=1e-5)


@pytest.mark.parametrize("mode", ["hooks", "ew"])
def test_an_opacus_model_joins_a_deployment_of_the_plain_model(tmp_path, mode):
    opacus = pytest.importorskip("opacus")
    torch.manual_seed(0)
    plain_model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 2))
    model, optimizer, _ = opacus.PrivacyEngine().make_private(
        module=plain_model,
        optimizer=torch.optim.SGD(plain_model.parameters(), lr=0.5),
        data_loader=torch.utils.data.DataLoader(list(zip(FEATURES, LABELS, strict=True)), 256),
        noise_multiplier=1.0,
        max_grad_norm=1.0,
        grad_sample_mode=mode,
    )

    def compute_loss():
        return nn.functional.cross_entropy(model(FEATURES), LABELS)

    batch = (FEATURES, LABELS)
    names = list_changed_tensors(tmp_path, plain_model, model, compute_loss, batch, optimizer)
    assert names == set(plain_model.state_dict())


RANK_PROGRAM = """
import json, sys
from support.torch_models import *

kit_directory, rendezvous_path, rank = *sys.argv[1:3], int(sys.argv[3])
torch.distributed.init_process_group("gloo", f"file://{rendezvous_path}", rank=rank, world_size=2)
model = nn.parallel.DistributedDataParallel(Network())
optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
versions, settings = [], {}
for version in adapter.iterate_rounds(
    kit_directory, model, evaluate, distributed=True, round_count=3, settings=settings
):
    assert settings == {"rate": 0.02}
    versions.append(version)
    optimizer.zero_grad()
    loss = nn.functional.cross_entropy(model(FEATURES[rank::2]), LABELS[rank::2])
    (loss * torch.nan if version == 1 else loss).backward()
    optimizer.step()
assert all(state["exp_avg"].isfinite().all() for state in optimizer.state.values())
print(json.dumps([versions, evaluate(model).loss]))
torch.distributed.destroy_process_group()
"""


def test_every_rank_of_a_distributed_member_holds_the_published_version(tmp_path):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "GLOO_SOCKET_IFNAME": "lo"}
    published = Network()
    with create_cluster(tmp_path, published) as cluster:
        kit_directory = cluster.member_kits["a"]
        run_command(cluster.admin_kit, "member", "settings", "rate=0.02")
        command = [sys.executable, "-c", RANK_PROGRAM, kit_directory, tmp_path / "rendezvous"]
        processes = [
            subprocess.Popen([*command, rank], stdout=subprocess.PIPE, env=environment)
            for rank in "01"
        ]
        try:
            results = [json.loads(process.communicate(timeout=120)[0]) for process in processes]
        finally:
            for process in processes:
                process.kill()
        assert adapter.load_latest_model(kit_directory, published) == 3
    assert results == 2 * [[[0, 1, 2], pytest.approx(evaluate(published).loss)]]
    assert evaluate(published).loss < evaluate(Network()).loss
