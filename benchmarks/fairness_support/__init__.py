"""Tasks and cached runs of the fairness benchmarks."""
