"""Adapters for Flower: run a client as a member, or use fair aggregation as a strategy."""

from layerfair.flower.initial_model import save_initial_model
from layerfair.flower.member import run_member
from layerfair.flower.strategy import FairMessageStrategy, FairStrategy

__all__ = ["FairMessageStrategy", "FairStrategy", "run_member", "save_initial_model"]
