import pytest
from support.cluster import start_cluster
from support.raw_api import assert_no_unexpected_errors, connect_members

from layerfair.config import Limits


def pytest_configure(config):
    config.addinivalue_line("markers", "large: needs gigabytes, and runs only with -m large")


def pytest_runtest_setup(item):
    if item.get_closest_marker("large") and "large" not in item.config.option.markexpr:
        pytest.skip("runs only with -m large")


@pytest.fixture(scope="session")
def idle_cluster(tmp_path_factory):
    """One server that stays in round 1. Tests that share it use distinct update IDs."""
    limits = Limits(member_requests_per_second=1e6)
    directory = tmp_path_factory.mktemp("idle")
    with start_cluster(directory, round_seconds=1e6, limits=limits) as cluster:
        yield cluster
        assert_no_unexpected_errors(cluster)


@pytest.fixture(scope="session")
def member(idle_cluster):
    return connect_members(idle_cluster)[0]


@pytest.fixture(scope="session")
def model(member):
    return member.fetch_model()


@pytest.fixture(scope="session")
def fuzzer(idle_cluster):
    """A member that may use up its updates of the round."""
    return connect_members(idle_cluster)[2]
