"""Which overdue members a round's stand-in update represented, and why the others had none."""

from typing import Literal, NotRequired

from typing_extensions import TypedDict  # pydantic needs this one before Python 3.12.

from layerfair._support.text import format_count

MissingReason = Literal[
    "similar_member_attends",
    "no_reference",
    "no_release",
    "expired",
    "model_retrained",
    "no_program",
    "no_pytorch",
    "worker_late",
    "worker_failed",
]
MISSING_REASON_DESCRIPTIONS: dict[MissingReason, str] = {
    "similar_member_attends": (
        "members with similar inputs attend, which helps only if their labels follow the same rule"
    ),
    "no_reference": "the member has sent no reference",
    "no_release": "training descends from no release yet, whose outputs a stand-in could preserve",
    "expired": "the member's history has expired, or the strategy keeps none",
    "model_retrained": "the model was replaced, and has been trained anew without the member",
    "no_program": "no worker runs, as the model file has no program; run `layerfair worker`",
    "no_pytorch": "no worker runs, as the coordinator lacks PyTorch; install layerfair[torch]",
    "worker_late": "the worker has not finished in time; see the coordinator's log",
    "worker_failed": "the worker cannot run the model on the member's reference; see its log",
}


class StandInCoverage(TypedDict):
    """The members that were overdue in a round, and how many had a stand-in.

    `missing_counts` counts the others by reason. `step_share` is the stand-in's largest share of a
    layer's step, and is part of that layer's `history_share`. `diverged_member_count` counts the
    represented members whose outputs have left their targets, and is omitted if it is 0.
    """

    overdue_member_count: int
    represented_member_count: int
    missing_counts: dict[MissingReason, int]
    step_share: float
    diverged_member_count: NotRequired[int]


def describe_coverage(coverage: StandInCoverage) -> str:
    """Return a sentence, and an indented line for each reason."""
    members = format_count(coverage["overdue_member_count"], "overdue member")
    lines = [f"A stand-in represented {coverage['represented_member_count']} of {members}."]
    if count := coverage.get("diverged_member_count"):
        lines.append(
            f"  For {count} of them, the latest version's outputs have left the targets. Only "
            "their own evaluations can show whether that is harm or further learning."
        )
    lines += [
        f"  {count} not protected by one: {MISSING_REASON_DESCRIPTIONS.get(reason, reason)}."
        for reason, count in coverage["missing_counts"].items()
    ]
    return "\n".join(lines)
