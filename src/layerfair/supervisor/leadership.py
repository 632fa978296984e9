"""Find etcd's leader and move its leadership, through the local member."""

import asyncio
import logging
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import psutil

from layerfair.metadata.gateway import EtcdGateway
from layerfair.supervisor.child_sockets import reset_accepted_connections

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RaftStatus:
    leader_index: int | None
    term: int
    revision: int


@dataclass
class EtcdLeadership:
    gateway: EtcdGateway
    server_names: Sequence[str]
    _voter_indexes: dict[str, int] = field(default_factory=dict)
    """The server indexes, by member ID."""

    async def read_status(self) -> RaftStatus:
        """Return what the local member knows. This adds no entry to the Raft log."""
        status = await self.gateway.read_status()
        if (leader_id := status.get("leader", "")) and leader_id not in self._voter_indexes:
            await self._read_voters()
        return RaftStatus(
            self._voter_indexes.get(leader_id),
            int(status.get("raftTerm", 0)),
            int(status["header"]["revision"]),
        )

    async def transfer_leadership(self, server_index: int) -> None:
        """Transfer the local member's leadership to `server_index`, if that is a voter."""
        await self._read_voters()
        for member_id, index in self._voter_indexes.items():
            if index == server_index:
                await self.gateway.call("maintenance/transfer-leadership", {"targetID": member_id})
                logger.warning("transferred etcd's leadership to %s", self.server_names[index])

    async def force_election(self, pause_seconds: float) -> None:
        """Stop the local member, a child of this process, so that the others elect a leader.

        etcd abandons a transfer after one election timeout, which a saturated link always exceeds.
        """
        for child in psutil.Process().children():
            with suppress(psutil.NoSuchProcess):
                if match := re.search(r" --listen-peer-urls=\S+:(\d+)", " ".join(child.cmdline())):
                    logger.warning("pausing etcd, because it could not transfer its leadership")
                    child.suspend()
                    try:
                        # Its buffered messages would keep the followers from starting an election.
                        await asyncio.to_thread(reset_accepted_connections, child, int(match[1]))
                        await asyncio.sleep(pause_seconds)
                    finally:
                        child.resume()

    async def _read_voters(self) -> None:
        members = (await self.gateway.call("cluster/member/list", {}))["members"]
        self._voter_indexes = {
            member["ID"]: self.server_names.index(member["name"])
            for member in members
            if member.get("name") in self.server_names and not member.get("isLearner")
        }
