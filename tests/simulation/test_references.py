"""Simulated members send their references when real ones do."""

from layerfair.simulation import SCENARIOS, build_federation
from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.runner import generate_versions


def test_members_send_references_after_their_first_training():
    federation = build_federation(SCENARIOS["demo"], 0)
    strategy = AggregatorStrategy(federation)
    next(generate_versions(federation, strategy))
    expected_ids = {federation.member_ids[index] for index in federation.get_present_indices(1)}
    assert strategy.aggregator.releases.current is None
    assert strategy.aggregator.stand_ins.references.keys() == expected_ids
