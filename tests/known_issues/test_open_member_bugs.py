"""Open bugs of the members' loops. README.md lists them under "Known issues"."""

from unittest import mock

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair.tensors.reference_file import build_reference


@mark_known_issue("the outermost quantile is the mean of a sixteenth of the rows")
def test_reference_covers_the_highest_percent_of_an_amount():
    amounts = np.random.default_rng(0).lognormal(3, 1, 1000)
    largest = build_reference({"0": amounts}, "logits").quantiles["0"].max()
    check_promise(largest >= np.quantile(amounts, 0.99), f"no drawn amount exceeds {largest}")


@mark_known_issue("after an error in evaluate, the other ranks may still be in a collective")
def test_error_of_evaluate_on_rank_0_reaches_the_other_ranks(tmp_path, monkeypatch):
    torch, adapter = (
        pytest.importorskip("torch"),
        pytest.importorskip("layerfair.torch.distributed"),
    )
    monkeypatch.setattr(adapter, "distributed", group := mock.Mock(get_rank=lambda: 0))
    state = adapter.ModuleState(torch.nn.Linear(1, 1), [], tmp_path)
    model = adapter.DistributedModel(state, mock.Mock(side_effect=ZeroDivisionError), {})
    with pytest.raises(ZeroDivisionError):
        list(model.iterate_versions(lambda local_model: [local_model.evaluate_weights()]))
    commands = [call.args[0][0][0] for call in group.broadcast_object_list.call_args_list]
    check_promise(commands == ["evaluate", "fail"], "the other ranks wait until rank 0 exits")
