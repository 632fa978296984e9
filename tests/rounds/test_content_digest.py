"""Content digests equal those that release 0.1.0 stored, so that a retry is no conflict."""

from dataclasses import dataclass

import pytest

from layerfair import Evaluation
from layerfair.rounds.content_digest import finish_content_hash, start_content_hash
from layerfair.rounds.evaluations import BoundEvaluation


@dataclass(frozen=True)
class ExtendedBoundEvaluation(BoundEvaluation):
    later_field: int = 0


@pytest.mark.parametrize("base_type", [BoundEvaluation, ExtendedBoundEvaluation])
@pytest.mark.parametrize(
    ("member_id", "evaluation", "expected"),
    [
        ("member-001", Evaluation(0.5, 0.8, 100), "247647da7b729cf03e1308d081e7645f"),
        (
            'Tromsø "A"',
            Evaluation(1e-7, 1.0, 7, ((1, 2), (3, 1))),
            "0f6a31205a3ed1b9495bc7c777f77cd8",
        ),
        ("m", Evaluation(0.00002, 0.0, 0), "1e2158fdf1acb6adfaacedadd2d2a207"),
    ],
)
def test_digest_is_the_released_one(base_type, member_id, evaluation, expected):
    content_hash = start_content_hash(base_type(member_id, 3, "ab" * 32, evaluation))
    content_hash.update(bytes(range(16)))
    assert finish_content_hash(content_hash) == expected
