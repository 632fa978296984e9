"""The text form of the releases' status."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from layerfair._support.text import format_count, format_duration
from layerfair.cli.output import format_percentage, format_score
from layerfair.protocol.primary_metric import describe_metric
from layerfair.protocol.report_columns import describe_last_known_scores, describe_omitted_members

if TYPE_CHECKING:
    from layerfair.protocol.report import MemberResult
    from layerfair.protocol.status import CurrentRelease, ReleaseStatus

_LABEL_WIDTH = 19
_VERBS = {
    "won": "won",
    "lost": "lost",
    "undecided": "was not decided",
    "withdrawn": "was withdrawn",
}


def _describe_result(result: "MemberResult") -> str:
    if result["state"] != "evaluated":
        return "the evaluation failed" if result["state"] == "failed" else "no rows to evaluate"
    fractions = {
        "accuracy": result["accuracy"],
        "balanced accuracy": result.get("balanced_accuracy"),
    }
    numbers = {"loss": result["loss"], **result.get("metrics", {})}
    return ", ".join(
        [
            f"{name} {format_percentage(value)}"
            for name, value in fractions.items()
            if value is not None
        ]
        + [f"{name} {format_score(value)}" for name, value in numbers.items()]
    )


def _list_release_rows(release: "CurrentRelease", member_count: int) -> Iterator[tuple[str, str]]:
    yield (
        "Release",
        f"{release.number} (version {release.version}, SHA-256 {release.digest[:12]}), "
        f"{format_duration(release.age_seconds)} old: {release.reason}",
    )
    if headline := release.headline:
        figures, last_known = headline["all_members"], describe_last_known_scores(headline)
        omitted_count = headline["omitted"]["member_count"] if "omitted" in headline else 0
        unscored_count = member_count - figures["member_count"] - omitted_count
        unscored = f"; {unscored_count} of {member_count} members have no such score of this model"
        yield (
            "Its scores",
            f"worst 10% {format_percentage(figures['worst_decile'])}, "
            f"mean {format_percentage(figures['mean'])} ({describe_metric(headline['metric'])})"
            + (f", with {last_known}" if last_known else "")
            + (unscored if unscored_count > 0 else ""),
        )
    if omitted := describe_omitted_members(headline):
        yield "These omit", omitted
    if release.harmed_member_ids:
        yield "Clearly worse for", ", ".join(release.harmed_member_ids)
    if release.own_result:
        yield "Your scores on it", _describe_result(release.own_result)


def format_release_status(status: "ReleaseStatus", member_count: int) -> str:
    """Return labelled lines, each with its line break."""
    rows = (
        list(_list_release_rows(status.current, member_count))
        if status.current
        else [("Release", "none yet")]
    )
    if last := status.last_candidate:
        text = f"{last.number} (version {last.version}) {_VERBS[last.outcome]}: {last.reason}"
        rows.append(("Last candidate", text))
    if opened := status.open_candidate:
        count = format_count(status.open_evaluation_count, "member")
        rows.append(
            ("Open candidate", f"{opened.number} (version {opened.version}), evaluated by {count}")
        )
    if number := status.recommended_candidate:
        rows.append(("Awaiting approval", f"`layerfair model release --candidate {number}`"))
        rows.append(("Its comparison", f"`layerfair report --candidate {number}`"))
    if status.is_stalled:
        rows.append(
            (
                "Releases stalled",
                "no recent candidate has been decided; too few members evaluate them",
            )
        )
    return "".join(f"{label:{_LABEL_WIDTH}}{text}\n" for label, text in rows)
