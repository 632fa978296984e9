import pytest
from support.raw_api import assert_no_unexpected_errors
from support.raw_releases import ReleaseDriver, start_release_cluster


@pytest.fixture
def cluster(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        yield cluster
        assert_no_unexpected_errors(cluster)


@pytest.fixture
def driver(cluster):
    return ReleaseDriver(cluster)
