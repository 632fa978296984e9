"""Helpers that depend on no other part of layerfair than its exceptions."""
