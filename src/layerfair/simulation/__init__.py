"""Simulated federations, baselines and the runner that compares them."""

from layerfair.simulation.federation import ScenarioFederation, build_federation
from layerfair.simulation.scenarios import SCENARIOS, Scenario

__all__ = ["SCENARIOS", "Scenario", "ScenarioFederation", "build_federation"]
