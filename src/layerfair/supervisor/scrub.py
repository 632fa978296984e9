"""Finds silent damage in the local etcd member, and keeps requests away from it until then."""

import asyncio
import logging
import math
import random
import shlex
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from layerfair._support.concurrency import sleep_until_tick
from layerfair.config import ServerAddress, ServerConfig, list_revoked_serials
from layerfair.errors import UnavailableError
from layerfair.metadata import Range
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.comparison import compare_with_peers
from layerfair.supervisor.comparison_decision import Comparison, Outcome
from layerfair.supervisor.content_digest import DigestTracker
from layerfair.supervisor.database_checkpoint import CHECKPOINT_INTERVAL_SECONDS, save_checkpoint
from layerfair.supervisor.database_rebuild import has_well_formed_peer
from layerfair.supervisor.etcd_cluster import commit_barrier
from layerfair.supervisor.file_scrub import DatabaseCheck, find_damaged_file
from layerfair.supervisor.key_repair import repair_keys, restore_key_order, retain_database
from layerfair.supervisor.leadership import EtcdLeadership
from layerfair.supervisor.peers import DatabaseState, Peers
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.quota import defragment_database
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS
from layerfair.tls.revocation import extend_revocation_list

SCRUB_INTERVAL_SECONDS = 60.0
RECHECK_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 1.0
MAX_UNCOMPARED_SECONDS = 5 * SCRUB_INTERVAL_SECONDS
MAX_FIRST_FILE_SCRUB_SECONDS = 600.0
MIN_MISMATCH_COUNT = 2
"""Hashes can also differ briefly during a compaction."""
QUIET_VERIFICATION_COUNT = 10
MAX_REPAIR_COUNT = 10
CORRUPTION = "the etcd database is corrupt"
OUTVOTED = "the etcd database differs from that of a majority of servers"

logger = logging.getLogger(__name__)


class Scrubber:
    """Covers one run of etcd. Creating it blocks the server's requests to the member."""

    def __init__(
        self,
        config: ServerConfig,
        peers: Peers,
        store: EtcdStore,
        condition: MetadataCondition,
        file_check: DatabaseCheck,
        provenance: Provenance,
    ) -> None:
        self._config = config
        self._peers = peers
        self._store = store
        self._condition = condition
        self._leadership = EtcdLeadership(store.gateway, [server.name for server in peers.servers])
        self._problems: dict[str, str] = {}
        self.database_state: DatabaseState = "unverified"
        self.file_check = file_check
        self.provenance = provenance
        self.first_verified = asyncio.Event()
        self.repair_failed = asyncio.Event()
        """Every database fails a digest, and no server has been able to restore the keys."""
        self.quorum_time = -math.inf
        """When the member last answered a read of a comparison."""
        self.digests = DigestTracker(config, store)
        self._is_digest_due = True
        self._is_corrupt = False
        self._checkpoint_lock = asyncio.Lock()
        self._unverified_count = 0
        condition.is_blocked, condition.verified_inode, condition.problem = True, 0, ""

    def is_unverified_copy(self) -> bool:
        """Such a database may have the damage of its source, so it confirms no peer's result."""
        inode = self.provenance.read_inode()
        return inode != self._condition.verified_inode and self.provenance.is_copy()

    async def defragment_database(self) -> None:
        """The new file is as independent as the old one, since no other server has supplied it."""
        inode, is_copy = self.provenance.read_inode(), self.provenance.is_copy()
        digest = self.digests.read_digest()
        old_inode, new_inode = await defragment_database(self._store, self._config)
        if inode == old_inode and not is_copy:
            self.provenance.set_independent_inode(new_inode)
            await asyncio.to_thread(self.provenance.save_changes)
        if digest and digest.inode == old_inode:
            self.digests.set_inode(new_inode)

    async def wait_for_corruption(self) -> Comparison:
        """Return once other servers have shown that the local database is damaged."""
        mismatch_count, failed_repair_count, agreed_at = 0, 0, time.monotonic()
        while True:
            self._condition.is_comparison_due = False
            inode, comparison = await self._compare_databases()
            outcome, is_new = comparison.outcome, not self.first_verified.is_set()
            # A repair goes first, since the dispute that follows a rebuild needs an operator.
            failed_repair_count = (
                failed_repair_count + 1 if comparison.has_only_damaged_copies else 0
            )
            if failed_repair_count > MAX_REPAIR_COUNT:
                self.repair_failed.set()
            else:
                self.repair_failed.clear()
            is_mismatch = outcome in (Outcome.DISPUTED, Outcome.OUTVOTED)
            mismatch_count = mismatch_count + 1 if is_mismatch else 0
            is_confirmed = mismatch_count >= MIN_MISMATCH_COUNT
            if outcome is Outcome.CORRUPT or (outcome is Outcome.OUTVOTED and is_confirmed):
                self._is_corrupt = True
                self._set_state("disputed", CORRUPTION if outcome is Outcome.CORRUPT else OUTVOTED)
                return comparison
            uncompared_seconds = time.monotonic() - agreed_at
            if outcome is Outcome.AGREED or (outcome is Outcome.PARTLY_AGREED and is_new):
                await self._accept_database(inode, comparison.is_content_verified)
            elif is_confirmed:
                await self._enter_dispute(comparison, is_new)
            elif outcome is Outcome.UNVERIFIED_COPY and inode != self._condition.verified_inode:
                if comparison.has_only_damaged_copies:
                    await self._repair_keys()
                await self._wait_as_unverified_copy()
                continue
            elif not is_new and uncompared_seconds > MAX_UNCOMPARED_SECONDS:
                self._set_problem("database", "the etcd database cannot be compared with a peer's")
            await asyncio.to_thread(self.provenance.save_changes)
            if outcome is Outcome.AGREED:
                agreed_at = time.monotonic()
                await self._wait_until_comparison_due()
            elif is_confirmed:
                await self._wait_for_mismatched_peers(mismatch_count)
            else:
                await asyncio.sleep(
                    RETRY_DELAY_SECONDS if is_new or is_mismatch else RECHECK_SECONDS
                )

    async def _accept_database(self, inode: int, is_content_verified: bool) -> None:
        self.provenance.set_dissenters(())
        # A database that is reported as verified must not count as a copy after a restart.
        await asyncio.to_thread(self.provenance.save_changes)
        self._is_digest_due |= inode != self._condition.verified_inode
        self._condition.verified_inode, self._unverified_count = inode, 0
        self._set_state("verified", None)
        await asyncio.to_thread(retain_database, self._config, inode)
        await self.save_checkpoint()
        if is_content_verified and (self._is_digest_due or not self.digests.read_digest()):
            with suppress(UnavailableError, OSError):
                await self.digests.recompute_digest(inode)
                self._is_digest_due = False
        with suppress(OSError):
            await asyncio.to_thread(self.provenance.acceptance_path.unlink)

    async def save_checkpoint(self) -> None:
        async with self._checkpoint_lock:
            digest, is_copy = self.digests.read_digest(), self.provenance.is_copy()
            is_damaged = self._is_corrupt or bool(self.file_check.is_malformed())
            await asyncio.to_thread(save_checkpoint, self._config, digest, is_copy, is_damaged)

    async def save_checkpoints(self) -> NoReturn:
        while True:
            await sleep_until_tick(CHECKPOINT_INTERVAL_SECONDS)
            await self.save_checkpoint()

    async def _repair_keys(self) -> None:
        with suppress(UnavailableError, OSError):
            digests = [item.content_digest for item in (await self._peers.fetch_reports()).values()]
            await repair_keys(self._config, self._store, [self.digests.read_digest(), *digests])

    async def _enter_dispute(self, comparison: Comparison, is_new: bool) -> None:
        self._condition.is_blocked = True
        self.provenance.set_dissenters(comparison.differing_names)
        problem = await self._describe_dispute(comparison.differing_names)
        self._set_state("unverified" if is_new else "disputed", problem)
        await self._yield_leadership(comparison.better_name if is_new else None)

    async def _wait_as_unverified_copy(self) -> None:
        """The first attempts name no problem, since the other servers may still be starting."""
        self._unverified_count += 1
        if self._unverified_count <= QUIET_VERIFICATION_COUNT:
            self._set_state("unverified", None)
            await asyncio.sleep(RETRY_DELAY_SECONDS * self._unverified_count)
            return
        self._set_state(
            "unverified",
            "the etcd database is a copy of a peer's, and neither an independent database nor a "
            "digest of the written keys confirms it. Start the absent servers. If none can return, "
            "restore a backup or, to accept a database that may be damaged, run on this machine: "
            f"touch {shlex.quote(str(self.provenance.acceptance_path))}",
        )
        await asyncio.sleep(RECHECK_SECONDS)

    async def _wait_for_mismatched_peers(self, mismatch_count: int) -> None:
        """Wait exponentially longer while all are absent, since each comparison adds Raft entries.

        After 5,000 entries, a snapshot would overwrite the intact database of an absent server.
        """
        deadline = time.monotonic() + RECHECK_SECONDS * 2 ** min(mismatch_count, 16)
        names, known_states = self.provenance.dissenter_names, None
        with suppress(OSError):
            while time.monotonic() < deadline:
                await asyncio.sleep(RECHECK_SECONDS)
                reports = await self._peers.fetch_reports()
                states = {n: (r.is_voting, r.database_state) for n, r in reports.items()}
                if (
                    any(name in reports or self._peers.is_known_empty(name) for name in names)
                    or known_states not in (None, states)
                    or await self.file_check.is_check_due()
                ):
                    return
                known_states = states

    async def wait_for_damaged_file(self, get_log_index: Callable[[], int]) -> str:
        """Return a description of a file from which etcd could not restart."""
        interval = self._config.limits.scrub_interval_seconds
        # The first pass comes early, so that a server that restarts often is scrubbed too.
        await asyncio.sleep(min(interval, MAX_FIRST_FILE_SCRUB_SECONDS))
        while True:
            try:
                # etcd refuses every connection while this file is damaged.
                serials = list_revoked_serials(self._peers.servers)
                extend_revocation_list(self._config.revocation_list_path, serials)
                if damage := await find_damaged_file(self._config, get_log_index()):
                    self._set_problem("files", damage)
                    return damage
            except OSError as error:  # etcd has deleted a file, for example.
                logger.debug("the scrub of etcd's files will be retried: %s", error)
                await asyncio.sleep(RECHECK_SECONDS)
            else:
                await asyncio.sleep(interval)

    async def wait_for_other_quorum(self, is_verified_required: bool = False) -> None:
        """Return once the other servers appear able to continue without this member."""
        while True:
            with suppress(OSError):
                reports = await self._peers.fetch_reports()
                voters = self._peers.list_voters(reports)
                if is_verified_required:  # An etcd that exits at each start is never verified.
                    voters = [
                        voter
                        for voter in voters
                        if reports[voter.name].database_state == "verified"
                        and await self._can_commit(voter)
                    ]
                if self._peers.has_connected_majority(
                    reports[voter.name] for voter in voters
                ) and await has_well_formed_peer(self._peers, reports):
                    return
            # Two damaged members that stop together must not do so again.
            await asyncio.sleep(random.uniform(0.5, 1.5) * RECHECK_SECONDS)

    async def _can_commit(self, server: ServerAddress) -> bool:
        """A report does not show that the member's disk has stalled."""
        with suppress(UnavailableError):
            async with self._peers.connect_to_server(server) as store:
                await commit_barrier(store)
            return True
        return False

    async def avoid_leadership(self, successor_name: str | None) -> NoReturn:
        while True:
            await self._yield_leadership(successor_name or await self._find_successor())
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _wait_until_comparison_due(self) -> None:
        """Return after the scrub interval, or earlier for a mismatch, a new file or no digest."""
        deadline = time.monotonic() + SCRUB_INTERVAL_SECONDS
        while True:
            await sleep_until_tick(POLL_INTERVAL_SECONDS)
            if not self.digests.read_digest():
                deadline = min(deadline, time.monotonic() + RECHECK_SECONDS)
            is_suspect = self.file_check.is_malformed() is not False
            if is_suspect or self._condition.is_comparison_due or time.monotonic() >= deadline:
                return

    async def _find_successor(self) -> str | None:
        with suppress(OSError):
            reports = await self._peers.fetch_reports()
            for voter in self._peers.list_voters(reports):
                if reports[voter.name].is_database_malformed is False:
                    return voter.name
        return None

    async def _compare_databases(self) -> tuple[int, Comparison]:
        """Return the inode of the compared file, and the result."""
        check, inode = self.file_check, 0
        try:
            await self._store.read()
            self.quorum_time = time.monotonic()
            if await check.is_check_due() and await check.check_file():
                return inode, Comparison(Outcome.CORRUPT)
            inode = self.provenance.read_inode() or 0
            result = await compare_with_peers(
                self._config.address,
                self._store,
                self._peers,
                self.provenance,
                self.database_state == "verified",
                self.digests.read_digest(),
            )
            if result.outcome in (Outcome.AGREED, Outcome.PARTLY_AGREED):
                await restore_key_order(self._store)
            # A snapshot may have arrived meanwhile, or a peer may have this file's damage.
            is_suspect = result.differing_names or check.is_malformed() is None
            if is_suspect and await check.check_file():
                return inode, Comparison(Outcome.CORRUPT)
        except (UnavailableError, OSError):
            return inode, Comparison(Outcome.UNKNOWN)
        if inode != self.provenance.read_inode():
            return inode, Comparison(Outcome.UNKNOWN)
        if result.is_independent:
            self.provenance.set_independent_inode(inode)
        return inode, result

    async def _describe_dispute(self, names: tuple[str, ...]) -> str:
        key_count: object = "an unknown number of"
        with suppress(UnavailableError):
            key_count = (await self._store.read(Range("", True, count_only=True))).count("")
        return (
            f"the etcd database differs from that of {', '.join(names)}; start the other servers, "
            "which show which one is damaged, or replace one that is lost for good. "
            "If all are running, no independent majority exists: "
            f"this database has {key_count} keys, and only if it is damaged, run on this machine: "
            f"layerfair server {shlex.quote(str(self._config.directory))} --discard-database"
        )

    async def _yield_leadership(self, successor_name: str | None) -> None:
        with suppress(UnavailableError):
            leader_index = (await self._leadership.read_status()).leader_index
            if successor_name and leader_index == self._config.server_index:
                successor_index = self._leadership.server_names.index(successor_name)
                await self._leadership.transfer_leadership(successor_index)

    def _set_state(self, state: DatabaseState, problem: str | None) -> None:
        self.database_state, self._condition.is_blocked = state, state != "verified"
        self._set_problem("database", problem)
        if state == "verified":
            self.first_verified.set()
        else:
            self._condition.verified_inode = 0

    def _set_problem(self, subject: str, problem: str | None) -> None:
        if problem and problem != self._problems.get(subject):
            logger.error("%s", problem)
        self._problems[subject] = problem or ""
        self._condition.problem = "; ".join(filter(None, self._problems.values()))
