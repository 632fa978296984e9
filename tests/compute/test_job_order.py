"""A request of an earlier job that arrives after its successor's."""

import asyncio

import pytest
from support.cluster import start_cluster
from support.raw_api import connect_members

from layerfair._support.serialization import encode_json
from layerfair.compute import messages
from layerfair.compute.job_order import JobEpoch, JobOrder
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient, PeerError, PeerTable
from layerfair.storage.scratch import Scratch


def test_a_deposed_coordinators_request_deletes_no_file(tmp_path):
    async def send_late_request(config):
        client = PeerClient(config, PeerTable(1), "control_port", 0)
        body = encode_json(messages.JobRequest("successor"))
        query = {"term_revision": 0, "job_number": 1000}
        try:
            await client.request_unconditionally(0, messages.RELEASE_PATH, body, query, 30)
        finally:
            await client.close()

    with start_cluster(tmp_path, round_seconds=0.01) as cluster:
        connect_members(cluster)[0].complete_round()
        path = Scratch(cluster.servers[0].data_directory).jobs / "successor.payloads"
        path.touch()
        with pytest.raises(PeerError, match="superseded"):
            asyncio.run(send_late_request(cluster.servers[0].config))
        assert path.exists()


async def test_a_lower_term_is_admitted_only_if_the_metadata_has_it():
    order = JobOrder(lambda: asyncio.sleep(0, 3))
    await order.admit_stage(JobEpoch(9, 5))
    for epoch in (JobEpoch(9, 4), JobEpoch(8, 6)):
        with pytest.raises(UnavailableError):
            await order.admit_stage(epoch)
    await order.admit_stage(JobEpoch(3, 0))
