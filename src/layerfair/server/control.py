"""The background tasks of a server's control process, other than process supervision."""

import asyncio
import time
from collections.abc import Awaitable
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.task_failures import NextWork
from layerfair.backup.restoration import load_backup
from layerfair.compute.disk_reserve import get_candidate_bytes
from layerfair.compute.gram_service import GramService
from layerfair.compute.model_service import ModelService
from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.running_stages import RunningStages
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.attempts import AttemptHistory
from layerfair.coordinator.election import Election
from layerfair.coordinator.event_ages import EventAges
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.round_loop import Coordinator
from layerfair.processes.supervision import SupervisedWorker
from layerfair.protocol.status import ServerProblem
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record
from layerfair.rounds.releases.records import get_releases
from layerfair.rpc import PeerClient
from layerfair.rpc.timing import HEARTBEAT_SECONDS
from layerfair.server.api.peer_routes import create_control_application
from layerfair.server.health import HealthMonitor
from layerfair.server.heartbeats import PeerMonitor, ReportPublisher
from layerfair.server.identity_checks import IdentityMonitor
from layerfair.server.link_probes import LinkProbes
from layerfair.server.listener import start_listener
from layerfair.server.metadata_monitor import MetadataMonitor
from layerfair.server.node import Node
from layerfair.server.spool import delete_expired_uploads, evict_partial_uploads
from layerfair.storage.catalog import OBJECT_PREFIX, SCANNED_OBJECTS_PER_SECOND
from layerfair.storage.maintenance import ShardMaintainer
from layerfair.storage.reader import ObjectLostError
from layerfair.tls.contexts import create_peer_server_context, describe_certificate_problem

_MAINTENANCE_SECONDS = 1.0
_RETRY_SECONDS = 0.2
_MAX_FIRST_SCRUB_SECONDS = 600
_READ_BUFFER_BYTES = 2 << 20


class ControlPlane:
    def __init__(self, node: Node, pool: WorkerPool, http_workers: list[SupervisedWorker]) -> None:
        self._node = node
        self._pool = pool
        self._control = PeerClient(node.config, node.table, "control_port", node.schema_version)
        self._grams = GramService(node.schema, node.config.server_index, self._control, pool)
        self._models = ModelService(node.schema, node.network, node.scratch, pool)
        self._min_coordinator_bytes = node.reserved_bytes + get_candidate_bytes(node.schema)
        self._stages = RunningStages()
        self._election = Election(
            node.config.server_index, node.metadata, node.table, self._coordinate
        )
        self._maintainer = ShardMaintainer(
            node.network,
            node.metadata,
            node.config.limits.repair_bytes_per_second,
            node.reserved_bytes,
        )
        self._health = HealthMonitor(
            node,
            self._maintainer,
            {"http_worker_unavailable": http_workers, "compute_worker_unavailable": pool.workers},
            self._maintainer.task_failures,
        )
        self._identity = IdentityMonitor(node)
        self._publisher = ReportPublisher(node.table, node.config.server_index)
        self._heartbeats = PeerClient(node.config, node.table, "control_port")
        self._links = LinkProbes(node.config, node.network.peers)
        self._metadata_monitor = MetadataMonitor(node.config, node.table, self._election.read_term)
        self._attempts = AttemptHistory(node.config.server_index)
        self._ages = EventAges()
        self._coordinator: Coordinator | None = None
        self._were_all_complete = False

    async def start_listening(self) -> asyncio.Task[None]:
        config = self._node.config
        heartbeats = [*self._publisher.create_routes(), self._links.create_route()]
        return await start_listener(
            create_control_application(
                self._node, self._grams, self._models, self._stages, heartbeats
            ),
            config.listen_host,
            config.address.control_port,
            create_peer_server_context(config),
            read_bufsize=_READ_BUFFER_BYTES,
        )

    async def run(self) -> None:
        config = self._node.config
        loops: list[Awaitable[None]] = [
            repeat_forever(
                PeerMonitor(
                    self._heartbeats, index, server.name, self._update_report
                ).follow_reports,
                HEARTBEAT_SECONDS,
            )
            for index, server in enumerate(config.servers)
            if index != config.server_index
        ]
        loops += [
            repeat_forever(self._send_heartbeat, HEARTBEAT_SECONDS),
            repeat_forever(self._health.probe_metadata, _MAINTENANCE_SECONDS),
            repeat_forever(self._health.probe_disk, _MAINTENANCE_SECONDS),
            repeat_forever(self._health.probe_directories, _MAINTENANCE_SECONDS),
            self._links.run(),
            self._metadata_monitor.run(),
            self._identity.run(),
            self._run_metadata_tasks(),
        ]
        await gather_or_cancel(loops)

    async def _run_metadata_tasks(self) -> None:
        """Run the tasks that act on the metadata, once its format is known to be supported."""
        await self._identity.metadata_checked.wait()
        maintainer, track_task = self._maintainer, self._health.task_failures.track_task
        loops: list[Awaitable[None]] = [
            repeat_forever(self._run_election, 0),
            repeat_forever(self._load_backup, _MAINTENANCE_SECONDS),
            repeat_forever(track_task("indexing the archive", self._index_archive), _RETRY_SECONDS),
            repeat_forever(self._cache_published_model, _RETRY_SECONDS),
            repeat_forever(self._delete_partial_uploads, _MAINTENANCE_SECONDS),
            repeat_forever(
                track_task("garbage collection", self._collect_garbage), _MAINTENANCE_SECONDS
            ),
            repeat_forever(maintainer.repair_shards, _MAINTENANCE_SECONDS),
            repeat_forever(
                track_task("deleting extra shards", maintainer.release_extra_shards),
                _MAINTENANCE_SECONDS,
            ),
            self._scrub_periodically(),
        ]
        try:
            await gather_or_cancel(loops)
        finally:
            self._election.resign()

    async def close(self) -> None:
        self._grams.cancel_prefetch()
        await self._control.close()
        await self._heartbeats.close()

    async def _coordinate(self, term_revision: int) -> None:
        node = self._node
        term = Term(
            node.config,
            node.schema,
            node.metadata,
            node.network,
            self._control,
            term_revision,
            node.schema_version,
        )
        coordinator = self._coordinator = Coordinator(
            term, node.lookup, self._pool, self._attempts, self._ages
        )
        try:
            await coordinator.run(self._health.task_failures)
        finally:
            if self._coordinator is coordinator:  # The next term may have started already.
                self._coordinator = None
                self._health.task_failures.clear_failures()

    async def _run_election(self) -> None:
        await self._publisher.wait_for_report()
        await self._election.take_over_if_due()

    async def _send_heartbeat(self) -> None:
        self._update_report()

    def _update_report(self) -> None:
        table, own_index = self._node.table, self._node.config.server_index
        monitor, coordinator = self._metadata_monitor, self._coordinator
        is_confirmed = self._identity.stored_identity and self._election.is_deployment_initialized
        previous = table.get_health(own_index)
        self._ages.adopt_reports(map(table.get_health, table.list_up()))
        # The free space is 0 until the first probe, and `disk_full` covers a real 0.
        is_too_full = 0 < previous.free_disk_bytes < self._min_coordinator_bytes
        report = replace(
            previous,
            is_too_full_to_coordinate=is_too_full or previous.has_problem("disk_full"),
            generation=self._node.config.address.generation,
            is_ready=monitor.has_contact and bool(is_confirmed),
            has_metadata_contact=monitor.has_contact,
            is_metadata_slow=monitor.is_slow(),
            leader_index=monitor.leader_index,
            blocked_indexes=self._links.list_blocked("peer_port"),
            etcd_blocked_indexes=self._links.list_blocked("etcd_peer_port"),
            slow_indexes=self._links.list_slow(),
            is_responsive=self._links.is_responsive,
            failed_links=self._attempts.list_failed_links(time.monotonic()),
            round_age=self._ages.open_round.build_report(),
            version_age=self._ages.published.build_report(),
            running_stage_ids=self._stages.list_ids(),
            failed_attempt_count=coordinator.failed_attempt_count if coordinator else 0,
            last_attempt_error=coordinator.last_attempt_error if coordinator else "",
            is_publishing=bool(coordinator and coordinator.term.is_publishing),
        )
        report = self._health.complete_report(report)
        if detail := describe_certificate_problem(self._node.config):
            problem = ServerProblem(code="unreachable", detail=detail)
            report = replace(report, problems=(*report.problems, problem))
        self._publisher.publish_report(self._election.add_claim(report))

    async def _load_backup(self) -> None:
        await load_backup(self._node.config, self._node.metadata, self._node.network)

    async def _index_archive(self) -> NextWork:
        return await self._node.lookup.index.synchronize(self._node.metadata, self._node.network)

    async def _cache_published_model(self) -> None:
        """Have the model ready before the first download, after a restart or a missed round."""
        node = self._node
        snapshot = await node.metadata.read(keys.PUBLISHED, keys.RELEASES)
        if published := find_record(snapshot, keys.PUBLISHED, Published):
            files = [*(step.file for step in published.steps), published.model]
            served_files = files + get_releases(snapshot).list_files()
            object_ids = {file.reference.object_id for file in served_files}
            await asyncio.to_thread(node.scratch.models.evict_files, object_ids)
            for file in reversed(files[-2:]):
                try:
                    await node.scratch.models.ensure_cached(node.network, file)
                except ObjectLostError as error:
                    key = OBJECT_PREFIX + error.object_id
                    if (await node.metadata.read(key)).get(key):  # Else it was released meanwhile.
                        raise
        await node.metadata.wait_for_change((keys.PUBLISHED, keys.RELEASES), snapshot.revision)

    async def _delete_partial_uploads(self) -> None:
        uploads = self._node.scratch.uploads

        def delete_uploads() -> None:
            delete_expired_uploads(uploads)
            evict_partial_uploads(uploads, self._node.reserved_bytes)

        await asyncio.to_thread(delete_uploads)

    async def _collect_garbage(self) -> None:
        maintainer, table = self._maintainer, self._node.table
        # A job keeps its owners, so it needs its fetched tiles after an absent server has returned.
        are_all_complete = not self._grams.is_using_saved_tiles() and all(
            table.is_up(index) and table.get_health(index).is_complete
            for index in range(table.server_count)
        )
        if are_all_complete == self._were_all_complete and not await maintainer.is_collection_due():
            return
        await maintainer.collect_garbage()
        self._were_all_complete = are_all_complete
        # Fetched tiles replace the shards of absent servers, missing ones, and those of format 1.
        needed_ids = (
            {r.object_id for r in maintainer.missing or ()}
            | {object_id for object_id in maintainer.objects if not get_row_encoding(object_id)}
            if are_all_complete
            else maintainer.objects
        )
        await asyncio.to_thread(self._node.scratch.delete_decoded_except, needed_ids)
        await asyncio.sleep(len(maintainer.objects) / SCANNED_OBJECTS_PER_SECOND)

    async def _scrub_periodically(self) -> None:
        interval = self._node.config.limits.scrub_interval_seconds
        # The first pass comes early, so that a server that restarts often is scrubbed too.
        await self._maintainer.wait_for_scrub_request(min(interval, _MAX_FIRST_SCRUB_SECONDS))
        scrub_shards = self._health.task_failures.track_task(
            "scrubbing", self._maintainer.scrub_shards
        )

        async def scrub_and_wait() -> None:
            await scrub_shards()
            await asyncio.to_thread(self._node.lookup.index.scrub_tables)
            await self._maintainer.wait_for_scrub_request(interval)

        await repeat_forever(scrub_and_wait, _MAINTENANCE_SECONDS)
