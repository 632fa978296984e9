"""The content digest, which distinguishes a retried update from another one with the same ID.

Digests are stored for the life of a deployment, so version 1 of this definition is frozen: the
first 16 bytes of BLAKE3 over a JSON object followed by the update's values. The object names its
fields here and does not follow the `Evaluation` class. A later field is appended only when it
differs from its default, so that every update without it keeps its digest.
"""

from blake3 import blake3
from pydantic_core import to_json

from layerfair.rounds.evaluations import BoundEvaluation

_DIGEST_BYTES = 16


def start_content_hash(base: BoundEvaluation) -> blake3:
    """Return a hash of the member, base version and evaluation, to update with the values."""
    evaluation: dict[str, object] = {
        "loss": base.evaluation.loss,
        "accuracy": base.evaluation.accuracy,
        "sample_count": base.evaluation.sample_count,
        "confusion_matrix": base.evaluation.confusion_matrix,
    }
    if base.evaluation.metrics:
        evaluation["metrics"] = dict(sorted(base.evaluation.metrics.items()))
    if base.evaluation.uses_local_tensors:
        evaluation["uses_local_tensors"] = True
    fields = {
        "member_id": base.member_id,
        "version": base.version,
        "digest": base.digest,
        "evaluation": evaluation,
    }
    return blake3(to_json(fields))


def finish_content_hash(content_hash: blake3) -> str:
    return content_hash.hexdigest(_DIGEST_BYTES)
