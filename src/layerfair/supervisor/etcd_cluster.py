"""The `cluster/` keys and the membership calls, through any one etcd member."""

from collections.abc import Iterable
from dataclasses import dataclass

from pydantic import TypeAdapter

from layerfair.config import ServerAddress
from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.membership import EtcdMember, Membership, Removal

POSITIONS_PREFIX = "cluster/positions/"
ADDRESSES_PREFIX = "cluster/addresses/"
REMOVAL_KEY = "cluster/removal"

_POSITION_ADAPTER = TypeAdapter(Position)


@dataclass(frozen=True)
class ClusterState:
    revision: int
    key_revisions: dict[str, int]
    positions: dict[str, Position]
    addresses: list[ServerAddress]
    """Only those of replaced machines."""

    def has_other_writes_since(self, previous: "ClusterState") -> bool:
        """Return False only if every revision after `previous` published a position."""
        position_count = sum(
            key.startswith(POSITIONS_PREFIX) and revision > previous.revision
            for key, revision in self.key_revisions.items()
        )
        return self.revision - previous.revision != position_count


async def read_cluster_state(store: EtcdStore, revision: int | None = None) -> ClusterState:
    """Read the latest state, or without a Raft entry that of an applied `revision`."""
    ranges = [Range(prefix, is_prefix=True) for prefix in (POSITIONS_PREFIX, ADDRESSES_PREFIX)]
    snapshot = await (
        store.read_at_revision(revision, *ranges) if revision else store.read(*ranges)
    )
    positions = {
        entry.key.removeprefix(POSITIONS_PREFIX): _POSITION_ADAPTER.validate_json(entry.value)
        for entry in snapshot.list(POSITIONS_PREFIX)
    }
    addresses = [
        ServerAddress.model_validate_json(entry.value) for entry in snapshot.list(ADDRESSES_PREFIX)
    ]
    key_revisions = {entry.key: entry.revision for entry in snapshot.list("")}
    return ClusterState(snapshot.revision, key_revisions, positions, addresses)


async def publish_position(
    store: EtcdStore, state: ClusterState, record: DiskRecord, is_checksummed: bool
) -> bool:
    """Return whether the position was written to etcd. A delayed request cannot lower it."""
    key = POSITIONS_PREFIX + record.server_name
    revisions = {key: state.key_revisions.get(key, 0)}
    puts = {key: _POSITION_ADAPTER.dump_json(record.position)}
    transaction = Transaction(revisions, puts, checksummed_keys=puts if is_checksummed else ())
    return await store.commit(transaction) is not None


async def publish_address(
    store: EtcdStore,
    state: ClusterState,
    address: ServerAddress,
    server_names: Iterable[str],
    is_checksummed: bool,
) -> None:
    """Record `address`. Raises UnavailableError if any machine was replaced since `state`."""
    keys = [ADDRESSES_PREFIX + name for name in server_names]
    revisions = {key: state.key_revisions.get(key, 0) for key in keys}
    puts = {ADDRESSES_PREFIX + address.name: address.model_dump_json().encode()}
    transaction = Transaction(revisions, puts, checksummed_keys=puts if is_checksummed else ())
    if await store.commit(transaction) is None:
        raise UnavailableError("another machine was replaced concurrently")


async def commit_barrier(store: EtcdStore) -> None:
    """Commit a log entry, after which a quorum of running members holds every earlier write."""
    await store.commit(Transaction())


async def read_membership(store: EtcdStore) -> Membership:
    # etcd 3.4 lists members from local state. The linearizable read before it makes the member
    # apply every committed change first.
    entry = (await store.read(REMOVAL_KEY)).get(REMOVAL_KEY)
    reply = await store.gateway.call("cluster/member/list", {})
    members = tuple(
        EtcdMember(
            member_id=int(item["ID"]),
            peer_url=item["peerURLs"][0],
            is_learner="isLearner" in item,
            has_started="clientURLs" in item,
            name=item.get("name", ""),
        )
        for item in reply["members"]
    )
    if entry is None:
        return Membership(members, None, 0)
    return Membership(members, Removal.model_validate_json(entry.value), entry.revision)


async def announce_removal(store: EtcdStore, membership: Membership, removal: Removal) -> None:
    """Announce `removal`, unless another was announced since `membership` was read."""
    puts = {REMOVAL_KEY: removal.model_dump_json().encode()}
    await store.commit(Transaction({REMOVAL_KEY: membership.removal_revision}, puts))


async def remove_member(store: EtcdStore, member_id: int) -> None:
    await store.gateway.call("cluster/member/remove", {"ID": str(member_id)})


async def add_member(store: EtcdStore, peer_url: str, is_learner: bool) -> int:
    body = {"peerURLs": [peer_url], "isLearner": is_learner}
    return int((await store.gateway.call("cluster/member/add", body))["member"]["ID"])


async def update_member(store: EtcdStore, member_id: int, peer_url: str) -> None:
    body = {"ID": str(member_id), "peerURLs": [peer_url]}
    await store.gateway.call("cluster/member/update", body)


async def promote_member(store: EtcdStore, member_id: int) -> None:
    await store.gateway.call("cluster/member/promote", {"ID": str(member_id)})


async def read_member_status(store: EtcdStore) -> tuple[int, bool]:
    """Return the member's own ID and whether it is a learner.

    etcd serves this only after applying its own start-up entry, that is, once it has caught up.
    """
    status = await store.gateway.call("maintenance/status", {})
    return int(status["header"]["member_id"]), "isLearner" in status
