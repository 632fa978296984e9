"""Orders the tests so that xdist's workers start with the long ones (see journal/test-order.md)."""

import pytest

_CAMPAIGN_DIRECTORIES = {"chains", "faults"}
_LONG_TEST_DIRECTORIES = {"benchmarks", "crashes", "demo", "examples", "known_issues", "planted"}


def _get_own_timeout(item):
    marker = item.get_closest_marker("timeout")
    return marker.args[0] if marker else 0


def order_items(items, worker_count, default_timeout):
    """`--dist worksteal` gives each worker consecutive tests, and steals from a queue's end.

    The campaigns limit the duration of stalls, so at most half of the workers start with them.
    """
    campaigns, long_items, other_items = [], [], []
    for item in items:
        if item.path.parent.name in _CAMPAIGN_DIRECTORIES:
            campaigns.append(item)
        elif (
            item.path.parent.name in _LONG_TEST_DIRECTORIES
            or item.get_closest_marker("slow")
            or _get_own_timeout(item) > default_timeout
        ):
            long_items.append(item)
        else:
            other_items.append(item)
    queues = []
    campaign_worker_count = worker_count // 2
    for group, count in (
        (campaigns, campaign_worker_count),
        (long_items, worker_count - campaign_worker_count),
    ):
        group.sort(key=_get_own_timeout, reverse=True)
        queues += [group[index::count] for index in range(count)]
    ordered_items = []
    for index, queue in enumerate(queues):
        queue_length = (len(items) - len(ordered_items)) // (worker_count - index)
        other_count = max(0, queue_length - len(queue))
        ordered_items += queue + other_items[:other_count]
        del other_items[:other_count]
    return ordered_items + other_items


class LongTestsFirst:
    def __init__(self, worker_count):
        self._worker_count = worker_count

    @pytest.hookimpl(trylast=True)  # After every deselection.
    def pytest_collection_modifyitems(self, config, items):
        items[:] = order_items(items, self._worker_count, float(config.getini("timeout")))
