"""Open bugs of the members' loops. README.md lists them under "Known issues"."""

import numpy as np
from support.known_issues import check_promise, mark_known_issue

from layerfair.tensors.reference_file import build_reference


@mark_known_issue("the outermost quantile is the mean of a sixteenth of the rows")
def test_reference_covers_the_highest_percent_of_an_amount():
    amounts = np.random.default_rng(0).lognormal(3, 1, 1000)
    largest = build_reference({"0": amounts}, "logits").quantiles["0"].max()
    check_promise(largest >= np.quantile(amounts, 0.99), f"no drawn amount exceeds {largest}")
