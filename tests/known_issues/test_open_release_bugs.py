"""Open limits of releases."""

import hashlib
from types import SimpleNamespace

import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate
from layerfair.client.attachments import check_versions_fit_rows
from layerfair.errors import ConfigurationError


@mark_known_issue("one member's clear loss delays a release by only three candidates")
def test_candidate_that_ruins_one_member_never_wins():
    pairs = {
        member_id: PairedEvaluation(
            EvaluationSummary(0.5, accuracy, 1000), EvaluationSummary(0.5, 0.9, 1000)
        )
        for member_id, accuracy in zip("abcde", [0.2, *[0.902] * 4], strict=True)
    }
    state, outcomes = ReleaseState(), []
    for _ in range(4):
        decision, state = decide_candidate(
            state, pairs, list(pairs), age=9, interval=10, has_release=True, active_count=5
        )
        outcomes.append(decision.outcome)
    check_promise("won" not in outcomes, outcomes)


@pytest.mark.parametrize(
    "name",
    [
        "LICENSE",
        "validation.pdf",
        pytest.param("contacts.txt", marks=mark_known_issue("it might affect the rows")),
    ],
)
def test_added_licence_does_not_stop_comparisons(name):
    licence = b"Apache-2.0"
    revision = {
        "name": name,
        "digest": hashlib.sha256(licence).hexdigest(),
        "first_version": 5,
    }
    transport = SimpleNamespace(request_json=lambda *_, **__: {"attachments": [revision]})
    try:
        check_versions_fit_rows(transport, {name: licence}, {"release 1": 4})
    except ConfigurationError as error:
        check_promise(False, str(error))
