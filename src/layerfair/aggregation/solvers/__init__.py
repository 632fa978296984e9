"""Solvers that find one layer's non-conflicting direction from its Gram matrix."""
