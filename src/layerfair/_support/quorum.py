"""The sizes of a majority and of the largest minority of N servers."""


def get_majority_count(server_count: int) -> int:
    """Return k = N - f. Any two sets of k servers intersect."""
    return server_count // 2 + 1


def get_minority_count(server_count: int) -> int:
    """Return f, the number of servers that may fail."""
    return server_count - get_majority_count(server_count)
