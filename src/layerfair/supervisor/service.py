"""Keeps a server's metadata backend running. See docs/metadata-recovery.md."""

import asyncio
import errno
import logging
import math
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

import psutil
from pydantic import ValidationError

from layerfair._support.concurrency import gather_or_cancel, get_first_result, sleep_until_tick
from layerfair._support.sockets import listen_on_port
from layerfair._support.timeouts import extend_timeout
from layerfair.config import ServerConfig, list_revoked_serials
from layerfair.deployment_identity import is_provisioned_without_id
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor import disk, etcd_cluster
from layerfair.supervisor.activation import wait_for_cluster
from layerfair.supervisor.bolt_file import find_structural_damage
from layerfair.supervisor.child_sockets import reset_accepted_connections
from layerfair.supervisor.clean_stop import save_clean_stop
from layerfair.supervisor.comparison_decision import Outcome
from layerfair.supervisor.content_digest import load_digest
from layerfair.supervisor.database_checkpoint import save_checkpoint
from layerfair.supervisor.database_rebuild import (
    finish_rebuild,
    rebuild_database,
    request_database_checks,
    wait_until_rebuildable,
)
from layerfair.supervisor.disk import DiskRecord, Position
from layerfair.supervisor.disk_check import find_disk_fault
from layerfair.supervisor.etcd_process import (
    check_etcd,
    get_database_path,
    get_etcd_directory,
    get_peer_listen_port,
    has_raft_log,
    run_etcd,
)
from layerfair.supervisor.etcd_versions import (
    check_cluster_version,
    read_disk_version,
    save_disk_version,
)
from layerfair.supervisor.file_scrub import DatabaseCheck, get_discard_marker_path
from layerfair.supervisor.key_repair import (
    repair_keys_before_snapshot,
    retain_database,
)
from layerfair.supervisor.local_disk import LocalDisk
from layerfair.supervisor.log_divergence import DIVERGENCE, wait_for_divergence
from layerfair.supervisor.log_purge import PURGE_INTERVAL_SECONDS, purge_log
from layerfair.supervisor.log_recorder import LogRecorder
from layerfair.supervisor.peers import Machine, PeerReport, Peers, serve_report
from layerfair.supervisor.position_schedule import PublicationSchedule
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.quota import QuotaMaintainer, wait_for_space
from layerfair.supervisor.raft_connections import reset_silent_connections
from layerfair.supervisor.raft_log import LogEnd, create_empty_log
from layerfair.supervisor.rejoin import add_learner, announce_address, promote_learner
from layerfair.supervisor.rollback_seal import seal_after_rollback
from layerfair.supervisor.scrub import CORRUPTION, OUTVOTED, Scrubber
from layerfair.supervisor.session_tokens import create_session
from layerfair.supervisor.standalone import wait_for_database, watch_database
from layerfair.supervisor.start_decision import should_withdraw
from layerfair.supervisor.stores import open_confirmed_store, open_local_etcd
from layerfair.supervisor.unproven_peers import save_withdrawal
from layerfair.supervisor.value_digests import store_value_digests
from layerfair.supervisor.waiting import RETRY_DELAY_SECONDS, WaitLog
from layerfair.tls.certificates import warn_before_expiry

RECORD_INTERVAL_SECONDS = 0.5
IDLE_RECORD_INTERVAL_SECONDS = 10.0
"""Without a write or an election, an older copy of the disk lacks only the entries of reads."""
EXIT_POLL_INTERVAL_SECONDS = 0.25
PEER_POLL_INTERVAL_SECONDS = 5.0
RESTART_SPACING_SECONDS = 5.0
STABLE_RUN_SECONDS = 60.0
MAX_DAMAGE_REPORTS = 3
MIN_FAILED_START_COUNT = 3
# Doubles after every second expiry, since etcd can take long to load a large database.
FIRST_QUORUM_TIMEOUT_SECONDS = 15.0
# Doubles after each expiry, so that a large database on a slow link eventually has enough time.
FIRST_PROMOTION_TIMEOUT_SECONDS = 45.0
MAX_RESTART_DELAY_SECONDS = 5.0
MIN_FREE_DISK_BYTES = 128 * 2**20  # etcd preallocates two log segments of 64 MB.

logger = logging.getLogger(__name__)


def _is_disk_full(config: ServerConfig) -> bool:
    """Only an allocation shows an exhausted quota, or a lack of inodes."""
    if shutil.disk_usage(config.data_directory).free < MIN_FREE_DISK_BYTES:
        return True
    try:
        with tempfile.TemporaryFile(dir=get_etcd_directory(config)) as file:
            os.posix_fallocate(file.fileno(), 0, MIN_FREE_DISK_BYTES)
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False


class _Supervisor:
    def __init__(
        self,
        config: ServerConfig,
        peers: Peers,
        condition: MetadataCondition,
        list_machines: Callable[[], dict[str, Machine]] | None,
    ) -> None:
        self._config = config
        self._peers = peers
        peers.session, peers.has_voted = create_session(config.address.name), self._has_voted
        self._condition = condition
        self._list_machines = list_machines
        self._disk = LocalDisk(config)
        self._scrubber: Scrubber | None = None  # Exists while etcd runs.
        self._log_recorder: LogRecorder | None = None  # Likewise.
        self._quota: QuotaMaintainer | None = None  # Of the latest run of etcd.
        self._quota_stop_count = 0
        self._leaderless_time = -math.inf  # When the latest poll began, if it found no leader.
        self._restart_count = 0  # Of consecutive short runs.
        self._damage_report_count = 0
        self._damage: str | None = None  # Found by a scrub. The member's votes are still valid.
        self._has_served_damage = False
        self._is_rebuild_due = False  # Although the file is well-formed.
        self._has_quorum_timed_out = False
        self._quorum_timeout_count = 0
        self._has_promotion_timed_out = False
        self._promotion_timeout = FIRST_PROMOTION_TIMEOUT_SECONDS

    def _has_voted(self) -> bool:
        record, scrubber = self._disk.record, self._scrubber
        has_quorum = scrubber is not None and scrubber.quorum_time > self._leaderless_time
        return has_quorum and record is not None and record.is_voter

    def get_report(self) -> PeerReport:
        is_malformed = True if self._damage == CORRUPTION or self._disk.database_damage else None
        if scrubber := self._scrubber:
            is_malformed = scrubber.file_check.is_malformed()
        marker_path = get_discard_marker_path(self._config)
        return PeerReport(
            deployment_id=self._peers.deployment_id,
            server_name=self._config.address.name,
            record=self._disk.record,
            is_etcd_running=self._scrubber is not None,
            is_migrated=self._peers.is_migrated(),
            is_disk_proven=self._disk.is_proven,
            last_entry=(0, 0) if self._disk.is_log_unread else self._disk.get_last_entry(),
            database_state=self._scrubber.database_state if self._scrubber else "unverified",
            is_database_malformed=is_malformed,
            is_database_discarded=bool(is_malformed) and os.path.exists(marker_path),
            is_database_copy=scrubber.provenance.is_copy() if scrubber else False,
            dissenter_names=scrubber.provenance.dissenter_names if scrubber else (),
            replaced_addresses=self._peers.list_replaced_addresses(),
            running_machines=self._list_machines() if self._list_machines else None,
            etcd_peer_url=self._config.address.etcd_peer_url,
            unreachable_names=self._peers.unreachable_names,
            is_start_announced=self._disk.is_start_announced,
            marked_peer_names=self._disk.marked_peer_names,
            has_reached_quorum=scrubber is not None and scrubber.quorum_time > -math.inf,
            content_digest=scrubber.digests.read_digest() if scrubber else None,
            is_withdrawn=self._disk.is_withdrawn,
            has_database_space=bool(scrubber and self._quota and self._quota.has_space),
        )

    async def record_revision(self, revision: int) -> None:
        if self._log_recorder is None or (scrubber := self._scrubber) is None:
            raise UnavailableError("etcd is not running")
        record = self._disk.record
        if record and record.is_rollback_accepted and not scrubber.first_verified.is_set():
            raise UnavailableError("the disk is an old copy, and the cluster is not sealed yet")
        await self._log_recorder.record_revision(revision)
        if scrubber.is_unverified_copy():
            raise UnavailableError("the etcd database is an unverified copy")

    async def check_database(self) -> None:
        if scrubber := self._scrubber:
            # Once a new file is checked, nothing else would start its comparison.
            self._condition.is_comparison_due |= scrubber.file_check.is_malformed() is None
            with suppress(OSError):  # `_scrub_files` reports an unreadable file.
                await scrubber.file_check.check_file()

    async def run(self) -> NoReturn:
        try:
            await self._restart_member_forever()
        except asyncio.CancelledError:
            try:
                await save_clean_stop(self._config, self._disk, self._peers)
            except (OSError, ConfigurationError) as error:
                logger.warning("cannot record the clean stop: %s", error)
            raise

    async def _restart_member_forever(self) -> NoReturn:
        while True:
            start_time = time.monotonic()
            try:
                await self._run_member()
            except OSError as error:  # A full disk, for example, which may be freed.
                logger.error("cannot run etcd: %s", error)
            self._disk.is_start_announced = False
            is_stable = time.monotonic() - start_time > STABLE_RUN_SECONDS
            self._restart_count = 0 if is_stable else self._restart_count + 1
            await asyncio.sleep(
                min(RETRY_DELAY_SECONDS * self._restart_count**2, MAX_RESTART_DELAY_SECONDS)
            )

    async def _find_fault(self) -> str | None:
        """Return why the local member can now be replaced, or None if it may resume."""
        # A promotion that timed out may have taken effect, so the quorum may need this disk.
        is_failing = (
            self._has_promotion_timed_out or self._damage_report_count >= MAX_DAMAGE_REPORTS
        )
        defect = self._damage or ("etcd keeps failing on it" if is_failing else None)
        return await find_disk_fault(
            self._config,
            self._disk,
            self._peers,
            self._condition,
            defect,
            self._restart_count >= MIN_FAILED_START_COUNT or self._has_quorum_timed_out,
        )

    async def _run_member(self) -> None:
        """Start etcd once it is safe to, and return when it has exited."""
        config, address = self._config, self._config.address
        if self._quota and (error := self._quota.stop_reason):
            if self._quota.has_had_space:
                self._quota_stop_count = 0
            await wait_for_space(
                config, self._peers, self._condition, error, self._quota_stop_count
            )
            self._quota, self._quota_stop_count = None, self._quota_stop_count + 1
        await asyncio.to_thread(finish_rebuild, config)
        self._disk.reload_record()
        # A package upgrade can replace the executable while the server runs.
        version = await asyncio.to_thread(check_etcd, config)
        fault, peer_versions = await asyncio.gather(
            self._find_fault(), self._peers.fetch_etcd_versions()
        )
        check_cluster_version(version, None if fault else read_disk_version(config), peer_versions)
        self._has_promotion_timed_out = self._has_quorum_timed_out = False
        self._peers.session = create_session(address.name)  # The witnesses confirm only one start.
        self._disk.has_started, self._disk.is_log_unread = True, False

        record = self._disk.record
        if record is None or fault is not None:
            logger.warning("rejoining as a new etcd member, because %s", fault)
            self._disk.discard_files()
            self._clear_damage()
            learner = await add_learner(config, self._peers, version, self._condition)
            await self._disk.save_record(record := learner.record)
            directory = get_etcd_directory(config)
            await asyncio.to_thread(
                create_empty_log, directory, learner.member_id, learner.cluster_id
            )
        if has_raft_log(config) or not record.is_founding:
            # With no peer URL, etcd cannot join under the old ID if the log has just vanished.
            peer_urls, is_new_cluster = {address.name: address.etcd_peer_url}, False
        else:
            peer_urls = {server.name: server.etcd_peer_url for server in config.configured_servers}
            is_new_cluster = True

        # Otherwise only its first quorum, which includes the latest log, proves the disk.
        if self._disk.is_proven or record.is_rollback_accepted:
            last_entry = (0, 0) if fault else self._disk.last_entry
            await asyncio.to_thread(self._disk.copies.resume_recording, record, last_entry)
            self._disk.is_proven = True
        self._condition.is_blocked = True
        await asyncio.to_thread(save_disk_version, config, version)
        provenance = Provenance(config)
        await asyncio.to_thread(provenance.save_changes)
        if not (provenance.is_copy() or self._disk.database_damage):
            await asyncio.to_thread(retain_database, config, provenance.read_inode())
        is_malformed = bool(self._disk.database_damage) or self._damage == CORRUPTION
        await asyncio.to_thread(
            save_checkpoint, config, load_digest(config), provenance.is_copy(), is_malformed
        )
        if fault is None:
            await repair_keys_before_snapshot(config, self._peers, self._disk.last_entry[1])
        file_check = DatabaseCheck(config, bool(self._disk.database_damage))
        async with run_etcd(config, version, peer_urls, is_new_cluster) as etcd:
            await self._monitor_process(etcd.child, record, provenance, file_check)
            has_crashed = etcd.child.poll() is not None
        is_damaged = etcd.has_reported_damage and not await asyncio.to_thread(_is_disk_full, config)
        self._damage_report_count = self._damage_report_count + 1 if is_damaged else 0
        logger.warning(
            "etcd exited with status %s, and reported %s",
            etcd.child.returncode,
            "damaged files" if etcd.has_reported_damage else "no damage to its files",
        )
        log_end = await self._disk.read_log_end()
        is_rebuild_due = self._is_rebuild_due or file_check.is_malformed()
        self._is_rebuild_due = False
        if has_crashed and not is_rebuild_due:
            damage = await asyncio.to_thread(find_structural_damage, get_database_path(config))
            is_rebuild_due = damage is not None
        if is_rebuild_due:
            await self._rebuild_database(log_end, has_crashed)

    async def _rebuild_database(self, log_end: LogEnd, has_crashed: bool) -> None:
        """A rewritten log shows no damage to its end, so a withdrawal keeps the disk unproven."""
        is_log_suspect = self._disk.copies.is_log_truncated() or await asyncio.to_thread(
            log_end.is_damaged
        )
        if self._disk.get_fault() or (is_log_suspect and not self._disk.database_damage):
            return
        if is_log_suspect and (record := self._disk.record):
            await asyncio.to_thread(save_withdrawal, self._config, record)
        if has_crashed:
            await request_database_checks(self._peers)
        if await rebuild_database(self._config, self._peers, allows_placeholder=has_crashed):
            self._clear_damage()

    def _clear_damage(self) -> None:
        """The database file was discarded or rebuilt."""
        self._condition.discard_count += self._has_served_damage
        self._damage_report_count, self._damage, self._has_served_damage = 0, None, False
        self._disk.database_damage = None

    async def _monitor_process(
        self,
        process: subprocess.Popen[bytes],
        record: DiskRecord,
        provenance: Provenance,
        file_check: DatabaseCheck,
    ) -> None:
        store = open_local_etcd(self._config)
        scrubber = Scrubber(
            self._config, self._peers, store, self._condition, file_check, provenance
        )
        log_recorder = LogRecorder(store, self._disk.copies, get_etcd_directory(self._config))
        self._scrubber, self._log_recorder = scrubber, log_recorder
        self._quota = QuotaMaintainer(
            store, self._config, self._peers, scrubber.defragment_database
        )
        tasks = [
            asyncio.create_task(self._maintain_member(store, record, scrubber)),
            asyncio.create_task(self._scrub_database(store, record, scrubber)),
            asyncio.create_task(scrubber.digests.run()),
            asyncio.create_task(scrubber.save_checkpoints()),
            asyncio.create_task(self._purge_log_forever(store, scrubber)),
            asyncio.create_task(self._wait_for_unrepairable_copy(scrubber)),
            asyncio.create_task(self._scrub_files(scrubber)),
            asyncio.create_task(self._compare_logs(store, scrubber)),
            asyncio.create_task(self._quota.run()),
            asyncio.create_task(self._poll_peers()),
            asyncio.create_task(self._poll_leader(store)),
            asyncio.create_task(self._yield_to_waiting_peer()),
            asyncio.create_task(self._announce_through_peers(record, scrubber)),
            asyncio.create_task(self._protect_old_values(store, scrubber)),
            asyncio.create_task(self._disconnect_revoked_machines(process)),
            asyncio.create_task(
                reset_silent_connections(self._config, self._peers, store, process.pid)
            ),
        ]
        try:
            while process.poll() is None:
                await sleep_until_tick(EXIT_POLL_INTERVAL_SECONDS)
                self._condition.memory_problem = self._disk.copies.describe_memory_problem()
                if done := [task for task in tasks if task.done()]:
                    return done.pop().result()
        finally:
            self._scrubber, self._log_recorder, self._condition.is_blocked = None, None, True
            self._disk.is_log_unread = True
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            log_recorder.close()
            await store.close()

    async def _purge_log_forever(self, store: EtcdStore, scrubber: Scrubber) -> NoReturn:
        async def confirm_entries() -> bool:
            """Return whether a majority of servers without an unverified copy has the entries."""
            await store.gateway.call("maintenance/status", {})
            confirmed_store = open_confirmed_store(self._config, self._condition)
            try:
                await etcd_cluster.commit_barrier(confirmed_store)
            except UnavailableError:
                return False
            finally:
                await confirmed_store.close()
            await scrubber.save_checkpoint()
            return True

        with suppress(TimeoutError):  # A server that restarts often purges too.
            await asyncio.wait_for(scrubber.first_verified.wait(), PURGE_INTERVAL_SECONDS)
        while True:
            with suppress(UnavailableError, OSError):
                await store.gateway.read_status()
                await purge_log(self._config, confirm_entries)
            await sleep_until_tick(PURGE_INTERVAL_SECONDS)

    async def _protect_old_values(self, store: EtcdStore, scrubber: Scrubber) -> None:
        """Never returns, since that would stop etcd."""
        if is_provisioned_without_id(self._config):
            await scrubber.first_verified.wait()
            await store_value_digests(self._peers, store)
        await asyncio.Event().wait()

    async def _poll_peers(self) -> NoReturn:
        """Raise ConfigurationError once this machine is replaced, which etcd may never learn."""
        while True:
            await sleep_until_tick(PEER_POLL_INTERVAL_SECONDS)
            with suppress(OSError):  # A full disk cannot store a new address.
                for report in (await self._peers.fetch_reports()).values():
                    if report.dissenter_names:  # It may differ from this database, or be its copy.
                        self._condition.is_comparison_due = True

    async def _poll_leader(self, store: EtcdStore) -> NoReturn:
        """Contact the peers after each election, since a witness then revokes its tokens."""
        announced_term = None
        while True:
            start_time, status = time.monotonic(), {}
            with suppress(UnavailableError):
                status = await store.gateway.read_status()
            self._leaderless_time = -math.inf if "leader" in status else start_time
            term = status.get("raftTerm") if self._has_voted() else None
            if term not in (None, announced_term):
                with suppress(OSError):
                    await self._peers.fetch_reports()
            announced_term = term
            await sleep_until_tick(RECORD_INTERVAL_SECONDS)

    async def _yield_to_waiting_peer(self) -> None:
        """Return if a peer waits for a majority that includes this member, which has no quorum.

        Only a stopped member can report the end of its log, and give up its rank.
        """
        start_time, server_count = time.monotonic(), len(self._config.servers)
        timeout = FIRST_QUORUM_TIMEOUT_SECONDS * 2 ** (self._quorum_timeout_count // 2)
        while time.monotonic() - start_time < extend_timeout(timeout):
            await sleep_until_tick(RECORD_INTERVAL_SECONDS)
            if has_voted := self._has_voted():
                self._quorum_timeout_count, timeout = 0, FIRST_QUORUM_TIMEOUT_SECONDS
            reports = self._peers.latest_reports.values()
            is_blocking = should_withdraw(server_count, self._disk.get_last_entry(), reports)
            if has_voted or not is_blocking:
                start_time = time.monotonic()
        logger.warning("etcd will be restarted, because it has no quorum, and a peer waits for it")
        self._has_quorum_timed_out = True
        self._quorum_timeout_count += 1

    async def _announce_through_peers(self, record: DiskRecord, scrubber: Scrubber) -> None:
        """The local member may first need a snapshot, which the leader sends to its old URL.

        Never returns, since that would stop etcd.
        """
        while record.is_voter:
            await asyncio.sleep(PEER_POLL_INTERVAL_SECONDS)
            if scrubber.first_verified.is_set():
                break
            with suppress(UnavailableError, OSError, ValidationError):
                async with self._peers.connect_to_voter(await self._peers.fetch_reports()) as store:
                    await announce_address(self._config, self._peers, store, record.member_id)
                break
        await asyncio.Event().wait()

    async def _disconnect_revoked_machines(self, process: subprocess.Popen[bytes]) -> None:
        """etcd checks revocations only in a handshake. Returns if it must be restarted."""
        config, serials = self._config, list_revoked_serials(self._peers.servers)
        ports = (config.address.etcd_client_port, get_peer_listen_port(config))
        with suppress(psutil.NoSuchProcess):
            child = psutil.Process(process.pid)
            while True:
                while serials == list_revoked_serials(self._peers.servers):
                    await sleep_until_tick(RECORD_INTERVAL_SECONDS)
                serials = list_revoked_serials(self._peers.servers)
                if not all(
                    await gather_or_cancel(
                        asyncio.to_thread(reset_accepted_connections, child, port) for port in ports
                    )
                ):
                    logger.warning("etcd will be restarted, to disconnect a replaced machine")
                    return await asyncio.sleep(config.server_index * RESTART_SPACING_SECONDS)

    async def _scrub_database(
        self, store: EtcdStore, record: DiskRecord, scrubber: Scrubber
    ) -> None:
        """Return once the database is known to be damaged, and etcd should be stopped."""
        if record.is_rollback_accepted:
            await seal_after_rollback(store)
        comparison = await scrubber.wait_for_corruption()
        self._damage = CORRUPTION
        self._has_served_damage |= scrubber.first_verified.is_set()
        if comparison.outcome is Outcome.OUTVOTED:
            await self._disk.save_fault(OUTVOTED)
        else:
            # The member's vote may be needed by the only intact one, also to repair other members.
            waits = [
                scrubber.avoid_leadership(comparison.better_name),
                scrubber.wait_for_other_quorum(),
            ]
            if scrubber.file_check.is_malformed():
                waits.append(wait_until_rebuildable(self._config, self._peers))
            await get_first_result(waits)

    async def _wait_for_unrepairable_copy(self, scrubber: Scrubber) -> None:
        """Return once only a rebuild can undo the damage of a well-formed copy."""
        while not self._is_rebuild_due:
            await scrubber.repair_failed.wait()
            await wait_until_rebuildable(self._config, self._peers)
            self._is_rebuild_due = scrubber.repair_failed.is_set()

    async def _scrub_files(self, scrubber: Scrubber) -> None:
        """Return once a file is damaged, and the other servers can replace this member."""
        self._damage = await scrubber.wait_for_damaged_file(
            lambda: self._disk.record.log_index if self._disk.record else 0
        )
        await scrubber.wait_for_other_quorum(is_verified_required=True)

    async def _compare_logs(self, store: EtcdStore, scrubber: Scrubber) -> None:
        """Return once the member cannot follow the leader, and the others can replace it."""
        await wait_for_divergence(
            self._config, self._peers, store, lambda: self._disk.copies.get_recorded_entry()[1]
        )
        self._damage = self._damage or DIVERGENCE
        await scrubber.wait_for_other_quorum(is_verified_required=True)

    async def _maintain_member(
        self, store: EtcdStore, record: DiskRecord, scrubber: Scrubber
    ) -> None:
        """Promote the member, then record positions for ever. Returns if etcd must be stopped."""
        if not record.is_voter and (member_id := record.member_id) is not None:
            position = Position(record.position.join_revision, record.position.sequence + 1)
            record = record.model_copy(update={"position": position})  # See `may_be_voter`.
            save_intent = partial(self._disk.save_record, record)
            try:
                async with asyncio.timeout(self._promotion_timeout):
                    is_promoted = await promote_learner(self._peers, store, member_id, save_intent)
            except TimeoutError:
                # A learner that etcd has stopped once can restart and then never answer.
                logger.error("the learner did not become a voter in %g s", self._promotion_timeout)
                self._has_promotion_timed_out = True
                self._promotion_timeout *= 2
                return
            self._promotion_timeout = FIRST_PROMOTION_TIMEOUT_SECONDS
            if not is_promoted:
                await self._disk.save_fault(f"etcd did not start as member {record.member_id:x}")
                return
            logger.info("caught up, and promoted to voter %x", record.member_id)
            record = record.model_copy(update={"is_voter": True})
            self._disk.record = record
        record = await self._record_unverified_positions(store, record, scrubber.first_verified)
        confirmed_store = open_confirmed_store(self._config, self._condition)
        try:
            await self._record_positions(store, confirmed_store, record)
        finally:
            await confirmed_store.close()

    async def _record_unverified_positions(
        self, store: EtcdStore, record: DiskRecord, verified: asyncio.Event
    ) -> DiskRecord:
        """Advance the local position until `verified` is set, since the member already votes.

        This reads no value from the database, and writes none to it.
        """
        recorded_state, log_index = None, record.log_index
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(verified.wait(), RECORD_INTERVAL_SECONDS)
                return record
            self._disk.is_proven = self._disk.is_proven or self._disk.copies.is_confirmed(record)
            with suppress(UnavailableError, OSError):
                status = await store.gateway.read_status()
                if (
                    state := (status["header"]["revision"], status.get("raftTerm"))
                ) == recorded_state:
                    continue
                await store.read()  # Needs a quorum, and syncs the entries that `status` counts.
                position = Position(record.position.join_revision, record.position.sequence + 1)
                member_id = record.member_id or (await etcd_cluster.read_member_status(store))[0]
                fields = {"position": position, "member_id": member_id, "log_index": log_index}
                await self._disk.save_record(record := record.model_copy(update=fields))
                recorded_state, log_index = state, int(status["raftIndex"])

    async def _record_positions(
        self, store: EtcdStore, confirmed_store: EtcdStore, record: DiskRecord
    ) -> NoReturn:
        """Store the peers' positions, and advance this server's after each write or election.

        Its own position counts as committed only once a peer has confirmed that. A position that
        only a damaged local database holds would later suggest that the peers have lost writes.
        """
        name = record.server_name
        committed_position = record.observed_positions.get(name, Position())
        wait_log = WaitLog("reach a majority of servers")
        state: etcd_cluster.ClusterState | None = None
        raft_term, advanced_at, log_index = None, 0.0, record.log_index
        schedule, previous_index = PublicationSchedule(IDLE_RECORD_INTERVAL_SECONDS), 0
        while True:
            try:
                status = await store.gateway.read_status()
                revision, previous = int(status["header"]["revision"]), state
                if state is None or revision > state.revision:
                    # The first read goes through the Raft log, which proves that a quorum exists.
                    state = await etcd_cluster.read_cluster_state(
                        store, revision if state else None
                    )
                # etcd syncs the entries that it has counted before it counts a later one.
                if (raft_index := int(status["raftIndex"])) > previous_index:
                    log_index, previous_index = max(log_index, previous_index), raft_index
                is_new_term = previous is None or status.get("raftTerm") != raft_term
                is_due = (
                    is_new_term
                    or (previous is not None and state.has_other_writes_since(previous))
                    or time.monotonic() - advanced_at >= IDLE_RECORD_INTERVAL_SECONDS
                )
                if is_due or state is not previous:
                    record = await self._update_record(store, state, record, int(is_due), log_index)
                    positions = record.observed_positions | {name: committed_position}
                    record = record.model_copy(update={"observed_positions": positions})
                    await self._disk.save_record(record)
                if is_due:
                    raft_term, advanced_at = status.get("raftTerm"), time.monotonic()
                    schedule.request_publication(is_urgent=is_new_term)
                # A retry would add Raft entries.
                if schedule.start_publication(time.monotonic()) and not self._condition.is_blocked:
                    if await etcd_cluster.publish_position(
                        confirmed_store, state, record, self._peers.is_migrated()
                    ):
                        committed_position = record.position
                    # etcd has synced the entries that were committed before that request.
                    log_index = raft_index
                if previous is None:  # A disk that was moved to a new machine needs no rejoin.
                    await announce_address(self._config, self._peers, store, record.member_id)
                wait_log = WaitLog("reach a majority of servers")
            except (UnavailableError, OSError, ValidationError) as error:
                wait_log.report(error)
                state = None
            await sleep_until_tick(RECORD_INTERVAL_SECONDS)

    async def _update_record(
        self,
        store: EtcdStore,
        state: etcd_cluster.ClusterState,
        record: DiskRecord,
        increment: int,
        log_index: int,
    ) -> DiskRecord:
        self._peers.learn_addresses(state.addresses)
        disk.delete_discarded_disk(self._config)
        member_id = record.member_id or (await etcd_cluster.read_member_status(store))[0]
        position = max(record.position, state.positions.get(record.server_name, Position()))
        return DiskRecord(
            server_name=record.server_name,
            position=Position(position.join_revision, position.sequence + increment),
            member_id=member_id,
            observed_positions=state.positions,
            deployment_id=self._peers.deployment_id,
            log_index=log_index,
        )


def _check_etcd_ports(config: ServerConfig) -> None:
    for port in (config.address.etcd_client_port, get_peer_listen_port(config)):
        try:
            listen_on_port(config.listen_host, port).close()
        except OSError as error:
            raise ConfigurationError(f"etcd cannot listen on port {port}: {error}") from error


async def supervise_metadata(
    config: ServerConfig,
    condition: MetadataCondition | None = None,
    list_machines: Callable[[], dict[str, Machine]] | None = None,
    wait_for_confirmation: Callable[[], Awaitable[None]] | None = None,
) -> NoReturn:
    """Run the metadata backend until cancelled. The caller must hold the data directory's lock.

    `list_machines` returns the running machines by server name, this one included.
    `wait_for_confirmation` delays etcd. Meanwhile, peers can announce their addresses.
    Raises ConfigurationError when only an operator can make this server run.
    """
    condition = condition or MetadataCondition()
    if len(config.servers) == 1:
        await wait_for_cluster(config, condition)
        await wait_for_database(config)
        # Neither returns. SQLite needs no process.
        await get_first_result([watch_database(config), warn_before_expiry(config.identity_path)])
    _check_etcd_ports(config)
    peers = Peers(config)
    expiry_task = asyncio.create_task(warn_before_expiry(config.identity_path))
    try:
        peers.learn_addresses(())
        supervisor = _Supervisor(config, peers, condition, list_machines)
        async with serve_report(
            config,
            peers,
            supervisor.get_report,
            supervisor.record_revision,
            supervisor.check_database,
        ):
            confirmations = [wait_for_confirmation()] if wait_for_confirmation else []
            await gather_or_cancel([wait_for_cluster(config, condition, peers), *confirmations])
            await supervisor.run()
    finally:
        expiry_task.cancel()
        await peers.close()
