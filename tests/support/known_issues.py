"""Mark the test of an open bug, so that it is expected to fail only at its final check."""

import pytest


class KnownIssueError(AssertionError):
    pass


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_promise(is_kept, observation):
    if not is_kept:
        raise KnownIssueError(observation)
