import gc
import os

import pytest
from support.long_tests import LongTestsFirst
from support.tiers import TIERS, TierFilter

from layerfair.cluster import ports
from layerfair.metadata.sqlite import SqliteStore, create_database


def pytest_addoption(parser):
    parser.addoption("--tier", choices=TIERS, default="all", help="see CONTRIBUTING.md")


def pytest_configure(config):
    assign_worker_ports()
    if (tier := config.getoption("tier")) != "all":
        config.pluginmanager.register(TierFilter(tier))
    if (worker_count := getattr(config, "workerinput", {}).get("workercount", 1)) > 1:
        config.pluginmanager.register(LongTestsFirst(worker_count))


def assign_worker_ports():
    """Give each worker its own ports, since a test may release a block and reserve it again.

    They are above those of the commands that tests run, and below Linux's ephemeral ports.
    """
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    ports.BASE_PORTS = range(16_384, 32_768, ports.BLOCK_SIZE)[worker_index::worker_count]


def pytest_collection_finish():
    """As in a server. A full collection of all imported modules blocks an event loop for 0.7 s."""
    gc.freeze()


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    store = SqliteStore(tmp_path / "metadata.sqlite")
    yield store
    await store.close()
