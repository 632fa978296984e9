"""A running alliance with rare positives, whose two small members do badly and then leave.

Version 1 flags nothing. Version 2 has a balanced accuracy of 90% for the large members and of 55%
for the small ones. Only the large members evaluate version 3, with the same results.
"""

from contextlib import contextmanager

from support.cluster import create_small_weights
from support.raw_api import RawApi

from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

LARGE_MEMBER_IDS = [f"bank-{number}" for number in range(1, 7)]
SMALL_MEMBER_IDS = ["021000021", "Tromsø"]


def create_evaluation(row_count, specificity, recall, auc):
    positive_count = row_count // 100
    negative_count = row_count - positive_count
    negatives, positives = round(specificity * negative_count), round(recall * positive_count)
    return {
        "accuracy": (negatives + positives) / row_count,
        "sample_count": row_count,
        "confusion_matrix": [
            [negatives, negative_count - negatives],
            [positive_count - positives, positives],
        ],
        "metrics": {"auc": auc},
    }


def commit_next_version(cluster, evaluations):
    """Publish a version, and commit it with `evaluations`, the fields to send by member ID."""
    members = [RawApi(cluster.member_kits[member_id]) for member_id in evaluations]
    participant = members[-1]  # Its evaluation commits the round, so it evaluates last.
    base = participant.fetch_model()
    assert participant.put_update(f"update-{base.version}", base).status == 200
    model = participant.fetch_model(base.version)
    for member in members:
        assert member.put_evaluation(model, **evaluations[member.member_id]).status == 204
    participant.wait_for_report(model.version)
    return model


@contextmanager
def create_alliance(directory):
    member_ids, model_path = LARGE_MEMBER_IDS + SMALL_MEMBER_IDS, directory / "model"
    write_model(create_small_weights(), model_path)
    settings = RoundSettings(round_seconds=0.01)
    large = dict.fromkeys(LARGE_MEMBER_IDS, create_evaluation(100_000, 0.9, 0.9, 0.95))
    small = dict.fromkeys(SMALL_MEMBER_IDS, create_evaluation(2000, 0.9, 0.2, 0.6))
    untrained = dict.fromkeys(member_ids, create_evaluation(2000, 1, 0, 0.5))
    with LocalCluster.create(
        directory, model_path, 1, member_ids, settings, cpu_count=2
    ) as cluster:
        for evaluations in (untrained, small | large, large):
            commit_next_version(cluster, evaluations)
        yield cluster
