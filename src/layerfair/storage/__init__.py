"""Immutable, checksummed, erasure-coded objects that survive the loss of any minority."""
