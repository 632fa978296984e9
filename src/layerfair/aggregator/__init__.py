"""Fair aggregation in one process, with the server's math and defaults."""

from layerfair.aggregator.fair_aggregator import AggregationResult, FairAggregator, LayerResult
from layerfair.aggregator.inputs import MemberUpdate

__all__ = ["AggregationResult", "FairAggregator", "LayerResult", "MemberUpdate"]
