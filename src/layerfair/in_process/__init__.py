"""Fair aggregation in one process, with the server's math and defaults."""

from layerfair.in_process.encodings import Encodings
from layerfair.in_process.fair_aggregator import AggregationResult, FairAggregator, LayerResult
from layerfair.in_process.inputs import MemberUpdate
from layerfair.in_process.releases import Candidate, Release

__all__ = [
    "AggregationResult",
    "Candidate",
    "Encodings",
    "FairAggregator",
    "LayerResult",
    "MemberUpdate",
    "Release",
]
