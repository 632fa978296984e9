"""Finds a member that can never follow the leader, because it has committed other entries.

A data directory that is reverted by seconds can elect a leader without the last reads and
unacknowledged writes. etcd never overwrites a committed entry, and reports no error.
"""

import asyncio
import logging
import random
from collections.abc import Callable
from contextlib import suppress

from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.raft_log import read_log_terms

POLL_INTERVAL_SECONDS = 4.0
DIVERGENCE = "the Raft log has committed entries that the other servers have replaced"

logger = logging.getLogger(__name__)


async def _is_diverged(config: ServerConfig, peers: Peers, recorded_index: int) -> bool:
    reports = peers.latest_reports
    voters = [s for s in peers.list_voters(reports) if reports[s.name].database_state == "verified"]
    if not peers.has_connected_majority(reports[voter.name] for voter in voters):
        return False
    peer_terms = await peers.fetch_log_terms(random.choice(voters))
    terms = await read_log_terms(get_etcd_directory(config))
    if terms.contradicts(peer_terms, recorded_index):
        logger.error("%s, and a client may have seen one, so its files are kept", DIVERGENCE)
        return False
    return terms.contradicts(peer_terms, terms.commit_index)


async def wait_for_divergence(
    config: ServerConfig, peers: Peers, store: EtcdStore, get_recorded_index: Callable[[], int]
) -> None:
    """Return once the logs differ, but only after the last entry on which an answer has relied."""
    commit_index, stall_count = 0, 0
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        previous_index = commit_index
        with suppress(UnavailableError):  # etcd answers only after its first quorum.
            commit_index = int((await store.gateway.read_status())["raftIndex"])
        is_behind = any(r.last_entry[1] > commit_index for r in peers.latest_reports.values())
        stall_count = stall_count + 1 if is_behind and commit_index == previous_index else 0
        # Each comparison reads two whole logs, so it follows 2, 4, 8 and so on polls.
        with suppress(OSError):
            is_due = stall_count > 1 and stall_count.bit_count() == 1
            if is_due and await _is_diverged(config, peers, get_recorded_index()):
                return
