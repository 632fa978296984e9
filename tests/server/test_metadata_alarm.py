import asyncio

from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import connect
from support.raw_api import RawApi

from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction

QUOTA_BYTES = 2**20
REASON = "updates are refused: etcd has raised the alarm NOSPACE"


async def fill_database(server):
    """Keep exceeding the quota, since the supervisor clears the alarm whenever it can."""
    async with connect(server) as store:
        while True:
            try:
                await store.commit(Transaction(puts={"filler": bytes(QUOTA_BYTES)}))
            except UnavailableError:
                await asyncio.sleep(0.05)


def wait_for_alarm_reports(cluster):
    administrator = RawApi(cluster.admin_kit, 1)
    wait_until(lambda: REASON in administrator.request("GET", "/v1/status").body.decode())
    wait_until(lambda: "0 of 3 healthy" in run_command(cluster.admin_kit, "status"))
    sample = b'layerfair_server_problem{code="metadata_alarm"} 1.0'
    wait_until(lambda: sample in administrator.request("GET", "/metrics").body)


async def test_nospace_alarm_reaches_the_status_and_the_metrics(tmp_path):
    with start_cluster(tmp_path, server_count=3, etcd_quota_bytes=QUOTA_BYTES) as cluster:
        async with asyncio.TaskGroup() as tasks:
            filler = tasks.create_task(fill_database(cluster.servers[0]))
            await asyncio.to_thread(wait_for_alarm_reports, cluster)
            filler.cancel()
