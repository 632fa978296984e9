"""Supervision of the metadata backend. An empty or old disk never votes (P4)."""
