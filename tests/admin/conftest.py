import pytest
from support.cluster import start_cluster

from layerfair.client import Transport


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path / "cluster", round_seconds=0.05, evaluation_timeout=0) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster):
    with Transport(cluster.admin_kit, retry_timeout=30) as transport:
        yield transport
