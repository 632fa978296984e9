"""Simulated federations, baselines and the runner that compares them. See docs/fairness.md."""

from layerfair.simulation.custom import CustomFederation, SimulatedMember
from layerfair.simulation.federation import ScenarioFederation, build_federation
from layerfair.simulation.runner import AccuracyCheckpoint, summarize_accuracies
from layerfair.simulation.scenarios import SCENARIOS, Scenario
from layerfair.simulation.simulate import STRATEGY_NAMES, SimulationResult, run_simulation

__all__ = [
    "SCENARIOS",
    "STRATEGY_NAMES",
    "AccuracyCheckpoint",
    "CustomFederation",
    "Scenario",
    "ScenarioFederation",
    "SimulatedMember",
    "SimulationResult",
    "build_federation",
    "run_simulation",
    "summarize_accuracies",
]
