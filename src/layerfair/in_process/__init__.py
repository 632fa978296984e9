"""Fair aggregation in one process, with the server's math and defaults."""

from layerfair.in_process.encodings import Encodings
from layerfair.in_process.fair_aggregator import AggregationResult, FairAggregator, LayerResult
from layerfair.in_process.inputs import MemberUpdate

__all__ = ["AggregationResult", "Encodings", "FairAggregator", "LayerResult", "MemberUpdate"]
