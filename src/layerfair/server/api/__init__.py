"""The HTTP handlers and their middleware."""
