"""The order of the tests, as xdist's scheduler divides it."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from support.long_tests import order_items
from xdist.scheduler import WorkStealingScheduling


def create_items(**counts):
    return [
        SimpleNamespace(path=Path(directory, str(index)), get_closest_marker=lambda name: None)
        for directory, count in counts.items()
        for index in range(count)
    ]


def distribute_items(items, worker_count):
    config = Mock(getvalue=lambda name: [f"{worker_count}*popen"])
    scheduler = WorkStealingScheduling(config)
    for _ in range(worker_count):
        scheduler.add_node(node := Mock(shutting_down=False))
        scheduler.add_node_collection(node, [str(item.path) for item in items])
    scheduler.schedule()
    return [[items[index] for index in queue] for queue in scheduler.node2pending.values()]


def test_each_worker_starts_with_long_tests_and_half_of_them_with_campaigns():
    items = create_items(admin=500, faults=30, planted=24, torch=503)
    queues = distribute_items(order_items(items, 11, 600), 11)
    directories = [[item.path.parent.name for item in queue] for queue in queues]
    assert [names[:6] for names in directories[:5]] == [["faults"] * 6] * 5
    assert [names[:4] for names in directories[5:]] == [["planted"] * 4] * 6


@pytest.mark.parametrize("worker_count", [2, 3, 11])
@pytest.mark.parametrize("counts", [{}, {"faults": 9}, {"admin": 7}, {"admin": 5, "planted": 40}])
def test_order_keeps_every_test_once(worker_count, counts):
    items = create_items(**counts)
    assert sorted(map(id, order_items(items, worker_count, 600))) == sorted(map(id, items))
