"""The benchmark's exception."""


class BenchmarkError(Exception):
    """An option is invalid, or the run is incomplete, or its result is wrong."""
