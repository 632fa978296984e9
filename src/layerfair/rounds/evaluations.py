"""Record a member's evaluation, bound to one version and its digest."""

from dataclasses import dataclass

from layerfair._support.serialization import encode_json
from layerfair.aggregation.fairness_score import count_balanced_samples, score_confusion_matrix
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.protocol.evaluation import Evaluation
from layerfair.rounds import keys
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import (
    Published,
    StoredEvaluation,
    find_record,
    get_record,
    get_revisions,
)


@dataclass(frozen=True)
class BoundEvaluation:
    member_id: str
    version: int
    digest: str
    evaluation: Evaluation

    def list_keys(self) -> list[str]:
        return [
            keys.build_key(keys.DIGESTS, self.version),
            keys.build_key(keys.EVALUATIONS, self.version, self.member_id),
            keys.build_key(keys.LATEST_EVALUATIONS, self.member_id),
            keys.build_key(keys.LATEST_FAILURES, self.member_id),
            keys.PUBLISHED,
        ]


def check_digest(bound: BoundEvaluation, expected_digest: str) -> None:
    if bound.digest != expected_digest:
        raise InvalidUpdateError(
            f"version {bound.version}: expected digest {expected_digest}, "
            f"received {bound.digest!r:.80}"
        )


def plan_evaluation(snapshot: Snapshot, bound: BoundEvaluation) -> Transaction:
    """Return the writes, none if the member has evaluated before. `snapshot` has `list_keys`."""
    digest_key, evaluation_key, scores_key, failure_key, _ = bound.list_keys()
    published = get_record(snapshot, keys.PUBLISHED, Published)
    latest_version = published.version
    if bound.version > latest_version:
        raise InvalidUpdateError(
            f"version {bound.version} has not been published; the latest is {latest_version}"
        )
    if (entry := snapshot.get(digest_key)) is None:
        raise RequestError(
            "evaluation_window_closed", f"the report of version {bound.version} is final"
        )
    check_digest(bound, entry.value.decode())
    if snapshot.get(evaluation_key):
        return Transaction()
    stored = reduce_evaluation(bound.member_id, bound.version, bound.evaluation)
    puts = {evaluation_key: encode_json(stored)}
    latest_key = failure_key if stored.state == "failed" else scores_key
    latest = find_record(snapshot, latest_key, StoredEvaluation)
    if stored.sample_count and (
        latest is None
        or latest.version < bound.version
        or (
            published.lineage.is_discarded(latest.version)
            and not published.lineage.is_discarded(bound.version)
        )
    ):
        puts[latest_key] = puts[evaluation_key]
    return Transaction(get_revisions(snapshot, digest_key, evaluation_key, latest_key), puts)


async def record_evaluation(
    metadata: MetadataStore, bound: BoundEvaluation, credential_key: str
) -> None:
    while True:
        snapshot = await metadata.read(*bound.list_keys(), credential_key)
        confirm_member(snapshot, credential_key, bound.member_id)
        transaction = plan_evaluation(snapshot, bound)
        fence = Transaction(get_revisions(snapshot, credential_key))
        if not transaction.puts or await metadata.commit(transaction.merge(fence)):
            return


def reduce_evaluation(member_id: str, version: int, evaluation: Evaluation) -> StoredEvaluation:
    """Replace the confusion matrix by its scores."""
    balanced_accuracy, recall, precision = score_confusion_matrix(evaluation.confusion_matrix)
    return StoredEvaluation(
        member_id=member_id,
        version=version,
        loss=evaluation.loss,
        accuracy=evaluation.accuracy,
        sample_count=evaluation.sample_count,
        balanced_accuracy=balanced_accuracy,
        recall=recall,
        precision=precision,
        metrics=dict(evaluation.metrics) if evaluation.metrics else None,
        uses_local_tensors=evaluation.uses_local_tensors,
        balanced_sample_count=count_balanced_samples(evaluation.confusion_matrix),
    )
