"""What a member measured when it built a scorer."""

from dataclasses import dataclass

from layerfair.protocol.primary_metric import describe_metric
from layerfair.scoring.comparison import Comparison


@dataclass(frozen=True)
class Alerts:
    """A row is an alert if its probability exceeds `threshold`, which aims at `target_rate`."""

    target_rate: float
    threshold: float
    rate: float
    """The share of the validation rows that are alerts."""
    recall: float | None
    """The share of the positive validation rows that are alerts. None if there are none."""


@dataclass(frozen=True)
class ScorerReport:
    """The new scorer's results on the validation rows, also if it was not deployed."""

    release_number: int
    release_digest: str
    is_deployed: bool
    reason: str
    metric: str
    class_counts: list[int]
    score: float | None
    """None if `metric` needs two classes and the rows have one. So are the comparisons."""
    release: Comparison | None
    """With the release and the member's local tensors, unless no refit was applied."""
    previous: Comparison | None
    """With the scorer that the file held."""
    baseline: Comparison | None
    alerts: Alerts | None
    """None with more than two classes."""

    def __str__(self) -> str:
        outcome = "Deployed" if self.is_deployed else "Did not deploy"
        score = "unknown" if self.score is None else f"{self.score:.1%}"
        lines = [
            f"{outcome} release {self.release_number}: {self.reason}.",
            f"On {sum(self.class_counts)} validation rows, its {describe_metric(self.metric)} "
            f"is {score}.",
        ]
        others = {
            "the unchanged release": self.release if self.release and self.release.gain else None,
            "the previous scorer": self.previous,
            "the baseline": self.baseline,
        }
        lines += [f"Gain over {name}: {other}." for name, other in others.items() if other]
        if alerts := self.alerts:
            found_count = round((alerts.recall or 0) * self.class_counts[1])
            lines.append(
                f"A probability above {alerts.threshold:.3g} is an alert: {alerts.rate:.1%} of the "
                f"rows, with {found_count} of the {self.class_counts[1]} positive ones."
            )
        return "\n".join(lines)
