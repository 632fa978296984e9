"""The background tasks of a server's control process, other than process supervision."""

import asyncio
import time
from collections.abc import Awaitable

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair.backup.restoration import load_backup
from layerfair.compute.gram_service import GramService
from layerfair.compute.model_service import ModelService
from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.election import ELECTION_POLL_SECONDS, Election
from layerfair.coordinator.round_loop import Coordinator
from layerfair.coordinator.term import Term
from layerfair.processes.supervision import SupervisedWorker
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record
from layerfair.rpc import PeerClient
from layerfair.server.api.peer_routes import create_control_application
from layerfair.server.health import HealthMonitor
from layerfair.server.heartbeats import (
    HEARTBEAT_INTERVAL_SECONDS,
    PeerMonitor,
    create_heartbeat_route,
)
from layerfair.server.identity_checks import IdentityMonitor
from layerfair.server.listener import start_listener
from layerfair.server.node import Node
from layerfair.server.spool import delete_expired_uploads, evict_partial_uploads
from layerfair.storage.catalog import SCANNED_OBJECTS_PER_SECOND
from layerfair.storage.maintenance import ShardMaintainer
from layerfair.tls.contexts import create_peer_server_context

_READY_SECONDS = 3.0
_HEALTH_SECONDS = 0.1
_MAINTENANCE_SECONDS = 1.0
_RETRY_SECONDS = 0.2
_MAX_FIRST_SCRUB_SECONDS = 600
_READ_BUFFER_BYTES = 2 << 20


class ControlPlane:
    def __init__(self, node: Node, pool: WorkerPool, http_workers: list[SupervisedWorker]) -> None:
        self._node = node
        self._control = PeerClient(node.config, node.table, "control_port", node.schema_version)
        self._grams = GramService(node.schema, node.config.server_index, self._control, pool)
        self._models = ModelService(node.schema, node.network, node.scratch, pool)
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
        )
        self._identity = IdentityMonitor(node)
        self._coordinator: Coordinator | None = None

    async def start_listening(self) -> asyncio.Task[None]:
        config = self._node.config
        heartbeat = create_heartbeat_route(self._node.table, config.server_index)
        return await start_listener(
            create_control_application(self._node, self._grams, self._models, heartbeat),
            config.listen_host,
            config.address.control_port,
            create_peer_server_context(config),
            read_bufsize=_READ_BUFFER_BYTES,
        )

    async def run(self) -> None:
        config = self._node.config
        heartbeats = PeerClient(config, self._node.table, "control_port")
        loops: list[Awaitable[None]] = [
            repeat_forever(
                PeerMonitor(heartbeats, index, server.name).check_health, HEARTBEAT_INTERVAL_SECONDS
            )
            for index, server in enumerate(config.servers)
            if index != config.server_index
        ]
        loops += [
            repeat_forever(self._update_health, _HEALTH_SECONDS),
            repeat_forever(self._health.probe_metadata, _MAINTENANCE_SECONDS),
            repeat_forever(self._health.probe_disk, _MAINTENANCE_SECONDS),
            repeat_forever(self._health.probe_peer_ports, HEARTBEAT_INTERVAL_SECONDS),
            self._identity.run(),
            self._run_metadata_tasks(),
        ]
        try:
            await gather_or_cancel(loops)
        finally:
            await heartbeats.close()

    async def _run_metadata_tasks(self) -> None:
        """Run the tasks that act on the metadata, once its format is known to be supported."""
        await self._identity.metadata_checked.wait()
        maintainer = self._maintainer
        loops: list[Awaitable[None]] = [
            repeat_forever(self._election.run_step_if_due, ELECTION_POLL_SECONDS),
            repeat_forever(self._load_backup, _MAINTENANCE_SECONDS),
            repeat_forever(self._index_archive, _RETRY_SECONDS),
            repeat_forever(self._cache_published_model, _RETRY_SECONDS),
            repeat_forever(self._delete_partial_uploads, _MAINTENANCE_SECONDS),
            repeat_forever(self._collect_garbage, _MAINTENANCE_SECONDS),
            repeat_forever(maintainer.repair_shards, _MAINTENANCE_SECONDS),
            repeat_forever(maintainer.release_extra_shards, _MAINTENANCE_SECONDS),
            self._scrub_periodically(),
        ]
        try:
            await gather_or_cancel(loops)
        finally:
            self._election.resign()

    async def close(self) -> None:
        await self._control.close()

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
        coordinator = self._coordinator = Coordinator(term, node.lookup)
        try:
            await coordinator.run()
        finally:
            if self._coordinator is coordinator:  # The next term may have started already.
                self._coordinator = None

    async def _update_health(self) -> None:
        has_contact = time.monotonic() - self._election.last_contact_at < _READY_SECONDS
        is_confirmed = self._identity.stored_identity is not None
        self._health.update_health(has_contact and is_confirmed, self._coordinator)

    async def _load_backup(self) -> None:
        await load_backup(self._node.config, self._node.metadata, self._node.network)

    async def _index_archive(self) -> None:
        await self._node.lookup.index.synchronize(self._node.metadata, self._node.network)

    async def _cache_published_model(self) -> None:
        """Have the model ready before the first download, after a restart or a missed round."""
        node = self._node
        snapshot = await node.metadata.read(keys.PUBLISHED)
        if published := find_record(snapshot, keys.PUBLISHED, Published):
            files = [*(step.file for step in published.steps), published.model]
            object_ids = {file.reference.object_id for file in files}
            await asyncio.to_thread(node.scratch.models.evict_files, object_ids)
            for file in reversed(files[-2:]):
                await node.scratch.models.ensure_cached(node.network, file)
        await node.metadata.wait_for_change(keys.PUBLISHED, snapshot.revision, _READY_SECONDS)

    async def _delete_partial_uploads(self) -> None:
        uploads = self._node.scratch.uploads
        await asyncio.to_thread(delete_expired_uploads, uploads)
        await asyncio.to_thread(evict_partial_uploads, uploads, self._node.reserved_bytes)

    async def _collect_garbage(self) -> None:
        maintainer = self._maintainer
        await maintainer.collect_garbage()
        # Fetched tiles replace the shards of absent servers, missing ones, and those of format 1.
        table = self._node.table
        are_all_complete = all(
            table.is_up(index) and table.get_health(index).is_complete
            for index in range(table.server_count)
        )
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
        await asyncio.sleep(min(interval, _MAX_FIRST_SCRUB_SECONDS))
        await repeat_forever(self._maintainer.scrub_shards, interval)
