"""Sharded Gram matrices, solves and weighted sums, computed in worker processes."""
