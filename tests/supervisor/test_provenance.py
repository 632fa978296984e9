"""What a restart finds on the disk, at the moment at which a database is reported as verified."""

import asyncio

from support.metadata_cluster import connect_to_member

from layerfair.cluster.local import stop_servers
from layerfair.metadata.condition import MetadataCondition
from layerfair.supervisor.comparison_decision import Comparison, Outcome
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.file_scrub import DatabaseCheck
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.scrub import Scrubber


async def test_provenance_is_saved_before_the_database_is_reported_as_verified(
    start_metadata_cluster,
):
    stop_servers(servers := (await start_metadata_cluster(2)).servers)
    config = servers[0].config
    get_database_path(config).with_name("received.snap").touch()
    provenance, peers = Provenance(config), Peers(config)
    provenance.set_independent_inode(None)
    provenance.set_dissenters(["server-2"])
    provenance.save_changes()
    saved_state = asyncio.get_running_loop().create_future()

    class ObservedScrubber(Scrubber):
        async def _compare_databases(self):
            provenance.set_independent_inode(inode := provenance.read_inode())
            return inode, Comparison(Outcome.AGREED, is_independent=True)

        def _set_state(self, state, problem):
            saved = Provenance(config)
            saved_state.set_result((state, saved.is_copy(), saved.dissenter_names))
            raise asyncio.CancelledError  # The server stops.

    async with connect_to_member(servers[0]) as store:
        file_check = DatabaseCheck(config, is_malformed=False)
        scrubber = ObservedScrubber(
            config, peers, store, MetadataCondition(), file_check, provenance
        )
        await asyncio.wait([asyncio.create_task(scrubber.wait_for_corruption())])
    await peers.close()
    assert saved_state.result() == ("verified", False, ())
