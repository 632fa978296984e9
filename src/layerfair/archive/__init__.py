"""Finished rounds outside the metadata store: their format, index and lookup."""
