"""Move etcd's leadership to another server."""

import logging
import random
from collections.abc import Collection

from layerfair.config import ServerConfig
from layerfair.supervisor.stores import open_local_etcd

logger = logging.getLogger(__name__)


async def transfer_leadership(config: ServerConfig, candidate_indexes: Collection[int]) -> None:
    """If the local member is the leader, hand over to a voter among `candidate_indexes`."""
    names = {config.servers[index].name for index in candidate_indexes}
    store = open_local_etcd(config)
    try:
        status = await store.gateway.call("maintenance/status", {})
        if status.get("leader") != status["header"]["member_id"]:
            return
        members = (await store.gateway.call("cluster/member/list", {}))["members"]
        voters = [
            member
            for member in members
            if member.get("name") in names and not member.get("isLearner")
        ]
        if voters:
            target = random.choice(voters)
            await store.gateway.call("maintenance/transfer-leadership", {"targetID": target["ID"]})
            logger.warning("transferred etcd's leadership to %s", target["name"])
    finally:
        await store.close()
