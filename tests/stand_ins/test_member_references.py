"""The references that the PyTorch member loop sends."""

import base64
import copy
import io
import logging
import os
import pickle
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from support.stand_ins import adapter, create_model, nn, torch

from layerfair import Evaluation
from layerfair.client import Client, Transport
from layerfair.client.references import ReferenceSender
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError
from layerfair.protocol.stand_in_tasks import REFERENCES_PATH
from layerfair.tensors.reference_file import MAX_SOURCE_ROW_COUNT, decode_reference
from layerfair.torch.input_sampler import InputSampler

FEATURES = torch.randn(600, 8, generator=torch.Generator().manual_seed(0)) + 5
LABELS = (FEATURES[:, 0] > 5).long()
HELD_OUT = (FEATURES - 5, LABELS)


def train(model):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for rows in torch.randperm(600).split(200):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(FEATURES[rows]), LABELS[rows]).backward()
        optimizer.step()


def evaluate(model):
    return adapter.evaluate_classifier(model, [HELD_OUT])


@contextmanager
def create_cluster(directory, model):
    adapter.save_initial_model(model, path := directory / "initial.safetensors")
    rounds = RoundSettings(round_seconds=0.01, release_interval=1)
    with LocalCluster.create(directory, path, 1, ["a"], rounds=rounds, cpu_count=2) as cluster:
        with Transport(cluster.admin_kit) as admin:
            admin.request_json("POST", "/v1/admin/releases", body={"version": 0})
        yield cluster


def run_rounds(cluster, model, train=train, round_count=1, **options):
    """The last round waits for its candidate, and compares it with the release."""
    kit = cluster.member_kits["a"]
    adapter.run_member(kit, model, train, evaluate, round_count=round_count, **options)


def fetch_reference(cluster):
    with Transport(cluster.admin_kit) as admin:
        files = admin.request_json("POST", REFERENCES_PATH, body={"member_ids": ["a"]})
    text = files["references"].get("a")
    return text and decode_reference(base64.b64decode(text))


def test_loop_sends_a_reference_of_its_training_rows_until_it_opts_out(tmp_path):
    with create_cluster(tmp_path, model := create_model()) as cluster:
        run_rounds(cluster, model)
        reference = fetch_reference(cluster)
        assert reference.output_kind == "logits"
        assert np.abs(reference.quantiles["0"].mean(axis=0) - 5).max() < 0.3
        assert not model._forward_pre_hooks

        run_rounds(cluster, model, send_reference=False)
        assert fetch_reference(cluster) is None


@pytest.mark.parametrize("mechanism", ["add_noise", "opacus"])
def test_private_loop_sends_no_reference_and_withdraws_an_earlier_one(tmp_path, mechanism):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 2))

    def train_privately(model):
        """The loop can detect Opacus only after its hook has seen rows."""
        opacus = pytest.importorskip("opacus")
        train(model)
        wrapped = opacus.GradSampleModule(model)
        optimizer = opacus.optimizers.DPOptimizer(
            torch.optim.SGD(model.parameters(), lr=0.01),
            noise_multiplier=1,
            max_grad_norm=1,
            expected_batch_size=600,
        )
        optimizer.zero_grad()
        nn.functional.cross_entropy(wrapped(FEATURES), LABELS).backward()
        optimizer.step()
        wrapped.to_standard_module()

    options = {"add_noise": dict} if mechanism == "add_noise" else {"train": train_privately}
    with create_cluster(tmp_path, model) as cluster:
        run_rounds(cluster, model)
        assert fetch_reference(cluster)
        run_rounds(cluster, model, round_count=3, **options)
        assert fetch_reference(cluster) is None


def test_reference_is_sent_once_per_release_and_seldom(tmp_path):
    client = mock.Mock(**{"transport.state_directory": tmp_path})
    client.transport.request_json.return_value = {"attachments": (revisions := [])}
    sent_versions, evaluation = [], Evaluation(0.5, 0.5, 10)
    local_model = mock.Mock(**{"take_training_rows.return_value": {"0": FEATURES.numpy()}})
    for version, release_number in {1: 1, 5: 2, 9: 3, 20: 3, 153: 3, 170: 8, 171: 9}.items():
        client.upload_reference.side_effect = lambda _, v=version: sent_versions.append(v)
        client.get_status.return_value = {"releases": {"current": {"number": release_number}}}
        sender = ReferenceSender(client, local_model, lambda: True)  # As after a restart.
        sender.send_if_due(evaluation, version)
    assert sent_versions == [1, 9, 153, 170]

    client.get_status.return_value["replacement_version"] = 172
    ReferenceSender(client, local_model, lambda: True).send_if_due(Evaluation(0.5, None, 10), 172)
    assert client.upload_reference.call_args.args[0].output_kind == "values"

    revisions.append({"name": "preprocessing.json", "first_version": 174})
    for version in (173, 174, 175):
        client.upload_reference.side_effect = lambda _, v=version: sent_versions.append(v)
        ReferenceSender(client, local_model, lambda: True).send_if_due(evaluation, version)
    assert sent_versions[5:] == [174]


def test_reference_follows_the_first_training_without_a_release_or_held_out_rows(tmp_path):
    adapter.save_initial_model(model := create_model(), path := tmp_path / "initial.safetensors")
    with LocalCluster.create(tmp_path, path, 1, ["a"], cpu_count=2) as cluster:
        kit = cluster.member_kits["a"]
        adapter.run_member(kit, model, train, lambda _: Evaluation(None, None, 0), once=True)
        assert np.abs(fetch_reference(cluster).quantiles["0"].mean(axis=0) - 5).max() < 0.3

        # These runs have already contributed, and their state does not show the reference.
        for index, options in enumerate([{"send_reference": False}, {"add_noise": dict}]):
            with Client(kit) as client:
                assert client.submit_reference(FEATURES.numpy())
            options["state_directory"] = tmp_path / f"state-{index}"
            adapter.run_member(kit, model, train, evaluate, once=True, **options)
            assert fetch_reference(cluster) is None


def test_rows_with_a_privacy_budget_get_no_reference_from_a_later_run(tmp_path, caplog):
    with create_cluster(tmp_path, model := create_model()) as cluster:
        run_rounds(cluster, model, add_noise=dict)
        run_rounds(cluster, model)
        assert fetch_reference(cluster) is None
    assert "its rows have a privacy budget" in caplog.text


def test_unsupported_model_trains_as_before_and_logs_the_cause_once(tmp_path, caplog):
    def train_through_forward(model):
        train(type("Direct", (), {"__call__": model.forward, "parameters": model.parameters})())

    with create_cluster(tmp_path, model := create_model()) as cluster:
        run_rounds(cluster, model, train_through_forward, round_count=6)
        assert fetch_reference(cluster) is None
    warnings = [r.getMessage() for r in caplog.records if r.levelno >= logging.WARNING]
    (message,) = (message for message in warnings if "sends no reference" in message)
    assert "has not called the module as model(inputs)" in message


RANK_PROGRAM = """
import sys
from test_member_references import *

kit, rendezvous_path, rank = *sys.argv[1:3], int(sys.argv[3])
torch.distributed.init_process_group("gloo", f"file://{rendezvous_path}", rank=rank, world_size=2)
model = create_model()
model.register_forward_hook(lambda *_: torch.distributed.barrier())
model = nn.parallel.DistributedDataParallel(model)
adapter.run_member(kit, model, train, evaluate, round_count=1, distributed=True)
torch.distributed.destroy_process_group()
"""


def test_ranks_with_a_collective_forward_pass_send_a_reference(tmp_path):
    paths = os.pathsep.join(map(str, Path(__file__).parents[:2]))
    with create_cluster(tmp_path, create_model()) as cluster, ExitStack() as stack:
        command = [sys.executable, "-c", RANK_PROGRAM, cluster.member_kits["a"], tmp_path / "ranks"]
        environment = os.environ | {"PYTHONPATH": paths, "GLOO_SOCKET_IFNAME": "lo"}
        ranks = [subprocess.Popen([*command, rank], env=environment) for rank in "01"]
        for process in ranks:
            stack.callback(process.kill)
        assert [process.wait(300) for process in ranks] == [0, 0]
        assert fetch_reference(cluster)


def sample_rows(model, run_calls):
    sampler = InputSampler(model)
    with sampler.sample_calls():
        run_calls()
    return sampler.get_rows()


def test_sample_has_distinct_training_rows_from_the_whole_epoch():
    model, rows = nn.Linear(1, 1), torch.arange(5000.0)[:, None]

    def run_calls():
        with torch.no_grad():
            model(-1 - rows)
        for batch in rows.repeat(2, 1).split(100):
            model(input=batch).sum().backward()

    random_state = torch.get_rng_state()
    (sample,) = (rows := sample_rows(model, run_calls)).values()
    assert list(rows) == ["0"]
    assert len(set(sample.ravel())) == len(sample) == MAX_SOURCE_ROW_COUNT
    assert sample.min() >= 0
    assert 2300 < sample.mean() < 2700
    assert torch.equal(torch.get_rng_state(), random_state)
    rows = sample_rows(model, lambda: [model(FEATURES[:50, :1]).sum().backward() for _ in range(9)])
    assert len(rows["0"]) == 50


def test_small_trainings_accumulate_their_rows():
    sampler, row_counts = InputSampler(model := nn.Linear(8, 1)), []
    for batch in FEATURES[:120].split(40):
        with sampler.sample_calls():
            model(batch).sum().backward()
        row_counts.append(len(sampler.take_rows()["0"]))
    assert row_counts == [40, 80, 40]


def test_labels_are_never_sampled():
    class Model(nn.Module):
        def forward(self, numbers, categories=None, labels=None, mask=None):
            return numbers * torch.ones((), requires_grad=True)

    model = Model()
    for call, expected_names in [
        (lambda: model(FEATURES, LABELS + 7, LABELS), ["0", "1"]),
        (lambda: model(categories=LABELS + 7, numbers=FEATURES, labels=LABELS), ["0", "1"]),
        (lambda: model(FEATURES, None, LABELS, LABELS + 7), ["0", "mask"]),
    ]:
        rows = sample_rows(model, lambda call=call: call().sum().backward())
        assert list(rows) == expected_names
        assert rows[expected_names[1]].min() == 7


class LossModel(nn.Linear):
    def forward(self, features, is_fraud=None):
        logits = super().forward(features)
        return logits if is_fraud is None else nn.functional.cross_entropy(logits, is_fraud)


@pytest.mark.parametrize("has_evaluated_labels", [False, True])
def test_labels_under_another_name_are_not_sent(tmp_path, caplog, has_evaluated_labels):
    def train_with_loss(model):
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        model(FEATURES, LABELS).backward()
        optimizer.step()

    def evaluate_with_loss(model):
        return Evaluation(model(*HELD_OUT).item(), None, 600)

    with create_cluster(tmp_path, model := LossModel(8, 2)) as cluster:
        evaluate_model = evaluate_with_loss if has_evaluated_labels else evaluate
        kit = cluster.member_kits["a"]
        adapter.run_member(kit, model, train_with_loss, evaluate_model, once=True)
        reference = fetch_reference(cluster)
    assert (reference and list(reference.quantiles)) == (None if has_evaluated_labels else ["0"])
    assert ("may be the labels" in caplog.text) == has_evaluated_labels


def test_optional_input_and_a_returned_loss_are_sampled():
    class Model(nn.Linear):
        def forward(self, features, merchants=None, labels=None):
            logits = super().forward(features) + merchants[:, None]
            return logits.softmax(1), nn.functional.cross_entropy(logits, labels)

    sampler = InputSampler(model := Model(8, 2))
    with sampler.observe_evaluation(None):
        model(FEATURES, LABELS + 7, LABELS)
    with sampler.sample_calls():
        model(FEATURES, LABELS + 7, LABELS)[1].backward()
    assert {name: len(rows) for name, rows in sampler.get_rows().items()} == {"0": 600, "1": 600}


def test_only_rows_that_have_had_a_gradient_are_sampled_and_only_if_they_are_most():
    sampler = InputSampler(model := nn.Linear(8, 1))
    with sampler.sample_calls():
        model(FEATURES)[:100].sum().backward()
    with pytest.raises(InvalidModelError, match="no gradient has reached most of its rows"):
        sampler.take_rows()
    with sampler.sample_calls():
        model(FEATURES)[20:400].sum().backward()
    assert set(sampler.take_rows()["0"][:, 0]) == set(FEATURES[:400, 0].numpy())
    with sampler.sample_calls():  # As with a hinge loss, once most rows are beyond the margin.
        model(FEATURES)[:10].sum().backward()
    assert len(sampler.take_rows()["0"]) == 400


@pytest.mark.parametrize("is_training_mode", [False, True])
def test_rows_of_a_calibration_or_a_saliency_map_are_not_sampled(is_training_mode):
    model = nn.Linear(8, 2).train(is_training_mode)
    calibrator = torch.optim.Adam([temperature := torch.ones(1, requires_grad=True)])

    def run_calls():
        torch.autograd.grad(model(rows := HELD_OUT[0].clone().requires_grad_()).sum(), rows)
        train(model)
        for _ in range(3):
            nn.functional.cross_entropy(model(HELD_OUT[0]) / temperature, LABELS).backward()
            calibrator.step()

    assert set(sample_rows(model, run_calls)["0"][:, 0]) == set(FEATURES[:, 0].numpy())


@pytest.mark.parametrize("is_training_mode", [False, True])
@pytest.mark.parametrize("optimizer_type", [torch.optim.SGD, torch.optim.LBFGS])
@pytest.mark.parametrize("order", ["ct", "tc", "tct"])
def test_calibration_in_batches_or_in_a_closure_is_not_sampled(
    is_training_mode, optimizer_type, order
):
    model = nn.Linear(8, 2).train(is_training_mode)
    calibrator = optimizer_type([temperature := torch.ones(1, requires_grad=True)], lr=1e-3)

    def compute_gradients():
        calibrator.zero_grad()
        for rows in torch.arange(600).split(200):
            logits = model(HELD_OUT[0][rows]) / temperature
            (loss := nn.functional.cross_entropy(logits, LABELS[rows])).backward()
        return loss

    def calibrate(_):
        if optimizer_type is torch.optim.LBFGS:
            calibrator.step(compute_gradients)
        else:
            compute_gradients()
            calibrator.step()

    rows = sample_rows(model, lambda: [{"c": calibrate, "t": train}[key](model) for key in order])
    assert set(rows["0"][:, 0]) == set(FEATURES[:, 0].numpy())


@pytest.mark.parametrize("is_training_mode", [False, True])
@pytest.mark.parametrize("set_to_none", [False, True])
def test_accumulated_batches_are_sampled_unless_their_gradients_are_cleared(
    is_training_mode, set_to_none
):
    model = nn.Linear(8, 2).train(is_training_mode)
    optimizer = torch.optim.SGD(model.parameters(), lr=0)

    def run_calls():
        for index, window in enumerate(FEATURES.split(300)):
            optimizer.zero_grad(set_to_none)
            for batch in window.split(30):
                (model(batch[:15]) + model(batch[15:])).sum().backward()
            optimizer.step()
            if index == 0:
                model(HELD_OUT[0]).sum().backward()

    assert set(sample_rows(model, run_calls)["0"][:, 0]) == set(FEATURES[:, 0].numpy())


def test_rows_are_sampled_if_another_optimizer_steps_first():
    model = nn.Linear(8, 2).eval()
    optimizers = [torch.optim.SGD(m.parameters(), lr=0) for m in (nn.Linear(1, 1), model)]

    def run_calls():
        for batch in FEATURES.split(100):
            model(batch).sum().backward()
            for optimizer in optimizers:
                optimizer.step()

    assert len(sample_rows(model, run_calls)["0"]) == 600


@pytest.mark.parametrize(
    ("inputs", "message"),
    [
        ([torch.zeros(4, 3, 8)], r"shape \(rows,\) or \(rows, columns\), received \(4, 3, 8\)"),
        ([{"features": FEATURES}], "received dict"),
        ([FEATURES, FEATURES[:, :4]], "differ between batches"),
        ([FEATURES.to_sparse()], ""),
    ],
)
def test_unsupported_inputs_never_fail_the_training(inputs, message):
    class Model(nn.Module):
        def forward(self, rows):
            return torch.ones((), requires_grad=True) + 1

    model = Model()
    with pytest.raises(InvalidModelError, match=message or None):
        sample_rows(model, lambda: [model(item).backward() for item in inputs])


def test_copies_and_pickles_of_an_observed_module_hold_no_rows():
    model, copies = nn.Linear(8, 2), []

    def run_calls():
        model(FEATURES[:100]).sum().backward()
        torch.save(model, buffer := io.BytesIO())
        assert len(buffer.getvalue()) < FEATURES[:100].nbytes
        copies.extend([copy.deepcopy(model), pickle.loads(pickle.dumps(model))])
        for copied in copies:
            assert torch.equal(copied(FEATURES), model.forward(FEATURES))

    assert len(sample_rows(model, run_calls)["0"]) == 100


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_observed_module_and_its_copies_can_be_scripted_and_loaded_safely():
    model, copies = nn.Linear(8, 2), []

    def run_calls():
        model(FEATURES).sum().backward()
        torch.save(model, buffer := io.BytesIO())
        with torch.serialization.safe_globals([nn.Linear]):
            loaded = torch.load(io.BytesIO(buffer.getvalue()), weights_only=True)
        copies.extend([torch.jit.script(model), copy.deepcopy(model), loaded])

    sample_rows(model, run_calls)
    assert "__call__" not in vars(nn.Linear)
    assert all(torch.equal(torch.jit.script(item)(FEATURES), model(FEATURES)) for item in copies)


def test_overlapping_samplers_of_one_class_keep_their_own_rows():
    models = nn.Linear(8, 2), nn.Linear(8, 2)
    samplers = list(map(InputSampler, models))
    with ExitStack() as first, ExitStack() as second:
        first.enter_context(samplers[0].sample_calls())
        second.enter_context(samplers[1].sample_calls())
        models[0](FEATURES[:10]).sum().backward()
        first.close()
        models[1](FEATURES[:20]).sum().backward()
    assert [len(sampler.get_rows()["0"]) for sampler in samplers] == [10, 20]
    assert "__call__" not in vars(nn.Linear)


@pytest.mark.slow
@pytest.mark.parametrize("is_in_place", [False, True])
def test_compiled_module_still_has_one_graph(is_in_place):
    class Model(nn.Linear):  # The compiler skips PyTorch's own `forward` methods.
        def forward(self, rows):
            return super().forward(rows).relu()

    model = Model(8, 2)
    if is_in_place:
        model.compile(backend="eager", fullgraph=True)
    else:
        model = torch.compile(model, backend="eager", fullgraph=True)
    assert len(sample_rows(model, lambda: model(FEATURES).sum().backward())["0"]) == len(FEATURES)


@pytest.mark.parametrize("has_module", [False, True])
def test_flower_client_sends_a_reference(tmp_path, has_module):
    flower, model = pytest.importorskip("layerfair.flower"), create_model()
    names = list(model.state_dict())

    class Client(pytest.importorskip("flwr.client").NumPyClient):
        def fit(self, parameters, config):
            model.load_state_dict(dict(zip(names, map(torch.tensor, parameters), strict=True)))
            train(model)
            return [tensor.numpy() for tensor in model.state_dict().values()], 600, {}

        def evaluate(self, parameters, config):
            return 0.5, 600, {"accuracy": 0.5}

    client, options = Client(), {"training_rows": FEATURES.numpy()}
    if has_module:
        client.model, client.criterion, options = model, nn.CrossEntropyLoss(), {}
    with create_cluster(tmp_path, model) as cluster:
        kit = cluster.member_kits["a"]
        flower.run_member(kit, client, tensor_names=names, round_count=1, **options)
        assert np.abs(fetch_reference(cluster).quantiles["0"].mean(axis=0) - 5).max() < 0.3
        flower.run_member(kit, client, tensor_names=names, round_count=2, add_noise=dict, **options)
        assert fetch_reference(cluster) is None


def test_flower_client_without_a_module_or_rows_logs_the_cause(tmp_path, caplog):
    class ArrayClient:
        def fit(self, arrays, config):
            return [array + 1 for array in arrays], 10, {}

        def evaluate(self, arrays, config):
            return 0.5, 10, {"accuracy": 0.5}

    with create_cluster(tmp_path, model := create_model()) as cluster:
        options = {"tensor_names": list(model.state_dict()), "round_count": 2}
        flower = pytest.importorskip("layerfair.flower")
        flower.run_member(cluster.member_kits["a"], ArrayClient(), **options)
    assert caplog.text.count("pass training_rows") == 1
