"""Modules of the round benchmark; `benchmarks/round.py` is the entry point."""
