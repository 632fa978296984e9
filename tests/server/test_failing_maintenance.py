"""A background task that keeps failing is a health problem until it succeeds."""

from support.cluster import start_cluster, wait_until
from support.injection import wait_until_healthy
from support.raw_api import RawApi

from layerfair.config import Limits


def test_a_scrub_that_keeps_failing_degrades_the_server(tmp_path):
    with start_cluster(tmp_path, limits=Limits(scrub_interval_seconds=1)) as cluster:
        administrator = RawApi(cluster.admin_kit)

        def get_detail():
            (server,) = administrator.get_json("/v1/status")["servers"]
            return {p["code"]: p["detail"] for p in server["problems"]}.get(
                "maintenance_failing", ""
            )

        wait_until_healthy(cluster)
        directory = cluster.servers[0].data_directory / "shards-v1" / "sealed"
        renamed = directory.rename(directory.with_name("unmounted"))
        wait_until(lambda: "scrubbing keeps failing (FileNotFoundError)" in get_detail())
        renamed.rename(directory)
        wait_until_healthy(cluster)
