"""Tasks and runs of benchmarks/absence.py."""
