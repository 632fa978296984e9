"""Replaces this server's etcd member by a new one, through the members of other servers."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from layerfair.config import CONFIG_FILE_NAME, ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.etcd_versions import EtcdVersion, check_cluster_version
from layerfair.supervisor.membership import (
    AddLearner,
    AddPlaceholder,
    AnnounceRemoval,
    Membership,
    Removal,
    RemoveMember,
    Wait,
    plan_rejoin_step,
)
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.replacement import announce_machine
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS, WaitLog

UNREACHABLE_ANNOUNCER_TIMEOUT_SECONDS = 5.0
SLOW_ANNOUNCER_TIMEOUT_SECONDS = 300.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Learner:
    record: DiskRecord
    member_id: int
    cluster_id: int


class _StallDetector:
    """Guesses whether the server that announced the latest removal has stopped rejoining."""

    def __init__(self) -> None:
        self._announcer_name: str | None = None
        self._announcement_time = self._contact_time = 0.0

    def record_observation(self, membership: Membership, reports: dict[str, PeerReport]) -> None:
        now = time.monotonic()
        announcer_name = membership.removal.announcer_name if membership.removal else ""
        if announcer_name != self._announcer_name:
            self._announcer_name = announcer_name
            self._announcement_time = self._contact_time = now
        report = reports.get(announcer_name)
        if report is not None and not report.is_voting:
            self._contact_time = now

    def is_stalled(self) -> bool:
        now = time.monotonic()
        return (
            now - self._contact_time > UNREACHABLE_ANNOUNCER_TIMEOUT_SECONDS
            or now - self._announcement_time > SLOW_ANNOUNCER_TIMEOUT_SECONDS
        )


def _check_peer_urls(peers: Peers, reports: dict[str, PeerReport]) -> None:
    """A new member that has a wrong URL for a peer could not compare its database with it."""
    for server in peers.list_voters(reports):
        if (actual_url := reports[server.name].etcd_peer_url) not in (None, server.etcd_peer_url):
            raise UnavailableError(
                f"{server.name} has the etcd peer URL {actual_url}, and this server expects "
                f"{server.etcd_peer_url}. Correct its host and etcd_peer_port in "
                f"{CONFIG_FILE_NAME}, and restart this server"
            )


async def _advance_rejoin(
    config: ServerConfig,
    peers: Peers,
    store: EtcdStore,
    reports: dict[str, PeerReport],
    stall_detector: _StallDetector,
) -> Learner:
    """Run steps until the learner is added. Raises UnavailableError when one must be retried."""
    address = config.address
    _check_peer_urls(peers, reports)
    await announce_machine(config, peers, store, has_previous_disk=False)
    cluster_id = int((await store.gateway.read_status())["header"]["cluster_id"])
    while True:
        membership = await etcd_cluster.read_membership(store)
        # In this order, a machine learns of its replacement before it sees its successor's member.
        state = await etcd_cluster.read_cluster_state(store)
        peers.learn_addresses(state.addresses)
        stall_detector.record_observation(membership, reports)
        step = plan_rejoin_step(membership, peers.servers, address, stall_detector.is_stalled())
        if isinstance(step, Wait):
            raise UnavailableError(step.reason)
        logger.info("rejoin: %s", step)
        match step:
            case AnnounceRemoval(member_id):
                removal = Removal(member_id=member_id, announcer_name=address.name)
                await etcd_cluster.announce_removal(store, membership, removal)
            case RemoveMember(member_id):
                await etcd_cluster.remove_member(store, member_id)
            case AddPlaceholder(peer_url):
                await etcd_cluster.add_member(store, peer_url, is_learner=False)
            case AddLearner():
                member_id = await etcd_cluster.add_member(store, address.etcd_peer_url, True)
                record = DiskRecord(
                    server_name=address.name,
                    position=Position(join_revision=state.revision),
                    member_id=member_id,
                    is_voter=False,
                    observed_positions=state.positions,
                    deployment_id=peers.deployment_id,
                )
                return Learner(record, member_id, cluster_id)


async def add_learner(
    config: ServerConfig, peers: Peers, version: EtcdVersion, condition: MetadataCondition
) -> Learner:
    """Remove this server's old member and add a learner. Waits for a quorum of other servers."""
    wait_log = WaitLog("rejoin, which needs a majority of servers with intact disks", condition)
    stall_detector = _StallDetector()
    while True:
        reports = await peers.fetch_reports()
        try:
            async with peers.connect_to_voter(reports) as store:
                # The peers may have been down when the caller checked the version.
                check_cluster_version(version, None, await peers.fetch_etcd_versions())
                return await _advance_rejoin(config, peers, store, reports, stall_detector)
        except UnavailableError as error:
            wait_log.report(error)
        await asyncio.sleep(2 * RETRY_DELAY_SECONDS)


async def announce_address(
    config: ServerConfig, peers: Peers, store: EtcdStore, member_id: int | None
) -> None:
    """Commit the address of a machine that has kept its disk, and give it to its etcd voter."""
    await announce_machine(config, peers, store, has_previous_disk=True)
    peer_url = config.address.etcd_peer_url
    for member in (await etcd_cluster.read_membership(store)).members:
        if member.member_id == member_id and member.peer_url != peer_url:
            await etcd_cluster.update_member(store, member_id, peer_url)
            logger.info("changed the etcd member's URL from %s to %s", member.peer_url, peer_url)


async def promote_learner(
    peers: Peers,
    local_store: EtcdStore,
    member_id: int,
    save_promotion_intent: Callable[[], Awaitable[None]],
) -> bool:
    """Wait until the local member has caught up and is a voter. False if it is not `member_id`."""
    wait_log = WaitLog("become a voter")
    while True:
        try:
            local_member_id, is_learner = await etcd_cluster.read_member_status(local_store)
            if local_member_id != member_id or not is_learner:
                return local_member_id == member_id
            async with peers.connect_to_voter(await peers.fetch_reports()) as store:
                # The intent makes a rebooted voter wait, so it is saved only if a quorum exists.
                await etcd_cluster.commit_barrier(store)
                await save_promotion_intent()
                await etcd_cluster.promote_member(store, member_id)
        except UnavailableError as error:
            wait_log.report(error)
        await asyncio.sleep(RETRY_DELAY_SECONDS)
