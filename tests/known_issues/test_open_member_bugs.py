"""Open bugs of the members' loops. README.md lists them under "Known issues"."""

import numpy as np
import pytest
from support.gradients import compute_loss, create_model
from support.known_issues import check_promise, mark_known_issue
from support.torch_models import FEATURES, LABELS, adapter, create_cluster, evaluate, torch, train

from layerfair import Client
from layerfair.tensors.reference_file import build_reference


@mark_known_issue("a loop learns of Opacus in its body only after it has sent the outbox")
@pytest.mark.filterwarnings("ignore::UserWarning")
def test_loop_that_starts_opacus_in_its_body_discards_a_plain_update(tmp_path, monkeypatch):
    opacus, private_models = pytest.importorskip("opacus"), []

    def interrupt_upload(*arguments):
        raise KeyboardInterrupt

    def train_privately(model):
        private_models.append(wrapped := opacus.GradSampleModule(model))
        options = {"noise_multiplier": 1, "max_grad_norm": 1, "expected_batch_size": len(LABELS)}
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = opacus.optimizers.DPOptimizer(optimizer, **options)
        compute_loss(wrapped, (FEATURES, LABELS)).backward()
        optimizer.step()

    with create_cluster(tmp_path, create_model(), min_updates=2) as cluster:
        kit = cluster.member_kits["a"]
        with monkeypatch.context() as patch:
            patch.setattr(Client, "submit_file", interrupt_upload)
            with pytest.raises(KeyboardInterrupt):
                adapter.run_member(kit, create_model(), train, evaluate, once=True)
        adapter.run_member(kit, create_model(), train_privately, evaluate, once=True)
    check_promise(private_models, "the plain update was sent in place of a private one")


@mark_known_issue("the outermost quantile is the mean of a sixteenth of the rows")
def test_reference_covers_the_highest_percent_of_an_amount():
    amounts = np.random.default_rng(0).lognormal(3, 1, 1000)
    largest = build_reference({"0": amounts}, "logits").quantiles["0"].max()
    check_promise(largest >= np.quantile(amounts, 0.99), f"no drawn amount exceeds {largest}")
