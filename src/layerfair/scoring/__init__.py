"""A member's calibrated scorer, without PyTorch. See docs/deploying.md."""

from layerfair.scoring.report import ScorerReport
from layerfair.scoring.scorer import Scorer

__all__ = ["Scorer", "ScorerReport"]
