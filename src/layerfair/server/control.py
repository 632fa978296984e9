"""Run the heartbeats, health probes and election, and start the model and storage tasks."""

import asyncio
from collections.abc import Awaitable
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.task_failures import TaskFailures
from layerfair.backup.restoration import load_backup
from layerfair.compute.disk_reserve import get_candidate_bytes
from layerfair.compute.row_objects import get_row_size
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.election import Election
from layerfair.processes.supervision import SupervisedWorker
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerClient
from layerfair.rpc.timing import HEARTBEAT_SECONDS
from layerfair.server.api.peer_routes import create_control_application
from layerfair.server.health import HealthMonitor
from layerfair.server.heartbeats import PeerMonitor, ReportPublisher
from layerfair.server.identity_checks import IdentityMonitor
from layerfair.server.link_probes import LinkProbes
from layerfair.server.listener import start_listener
from layerfair.server.metadata_merger import MergerProcess
from layerfair.server.metadata_monitor import MetadataMonitor
from layerfair.server.model_context import ModelContext
from layerfair.server.model_group import ModelGroup
from layerfair.server.seal_sender import seal_old_servers
from layerfair.server.storage_tasks import StorageTasks
from layerfair.tls.contexts import create_peer_server_context, describe_certificate_problem

_MAINTENANCE_SECONDS = 1.0
_READ_BUFFER_BYTES = 2 << 20


class ControlPlane:
    def __init__(
        self, context: ModelContext, pool: WorkerPool, http_workers: list[SupervisedWorker]
    ) -> None:
        self._context = context
        self._node = node = context.node
        task_failures = TaskFailures()
        self._models = ModelGroup(context, pool, task_failures)
        self._storage = StorageTasks(node, self._models, task_failures)
        self._candidate_bytes = get_candidate_bytes(context.schema)
        self._election = Election(
            node.config.server_index, node.metadata, node.table, self._models.coordinate_rounds
        )
        self._health = HealthMonitor(
            node,
            self._storage.maintainer,
            {"http_worker_unavailable": http_workers, "compute_worker_unavailable": pool.workers},
            get_row_size(context.schema, "float32"),
            task_failures,
        )
        self._identity = IdentityMonitor(context)
        self._publisher = ReportPublisher(node.table, node.config.server_index)
        self._heartbeats = PeerClient(node.config, node.table, "control_port")
        self._links = LinkProbes(node.config, node.network.peers)
        self._merger = MergerProcess(node.config, node.table)
        self._metadata_monitor = MetadataMonitor(
            node.config, node.table, self._election.read_term, self._election.is_read_due
        )

    async def start_listening(self) -> asyncio.Task[None]:
        config = self._node.config
        routes = [*self._publisher.create_routes(), self._links.create_route()]
        return await start_listener(
            create_control_application(self._context, self._models.find_stage_routes, routes),
            config.listen_host,
            config.address.control_port,
            create_peer_server_context(config),
            divert_connection=self._merger.divert_connection,
            read_bufsize=_READ_BUFFER_BYTES,
        )

    async def run(self) -> None:
        config = self._node.config
        loops: list[Awaitable[None]] = [
            repeat_forever(
                PeerMonitor(
                    self._heartbeats,
                    index,
                    server.name,
                    self._update_report,
                    self._node.network.peers,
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
            self._merger.run(),
            self._run_metadata_tasks(),
        ]
        await gather_or_cancel(loops)

    async def _run_metadata_tasks(self) -> None:
        """Run the tasks that act on the metadata, once its format is known to be supported."""
        await self._identity.metadata_checked.wait()
        loops: list[Awaitable[None]] = [
            repeat_forever(self._run_election, 0),
            repeat_forever(self._load_backup, _MAINTENANCE_SECONDS),
            seal_old_servers(self._node),
            self._models.run(),
            self._storage.run(),
        ]
        try:
            await gather_or_cancel(loops)
        finally:
            self._election.resign()

    async def close(self) -> None:
        await self._models.close()
        await self._heartbeats.close()

    async def _run_election(self) -> None:
        await self._publisher.wait_for_report()
        await self._election.take_over_if_due()

    async def _send_heartbeat(self) -> None:
        self._update_report()

    def _update_report(self) -> None:
        table, own_index = self._node.table, self._node.config.server_index
        monitor = self._metadata_monitor
        is_confirmed = self._identity.stored_identity and self._election.is_deployment_initialized
        previous = table.get_health(own_index)
        # The free space is 0 until the first probe, and `disk_full` covers a real 0.
        is_too_full = (
            0 < previous.free_disk_bytes < self._node.reserved_bytes + self._candidate_bytes
        )
        report = replace(
            previous,
            is_too_full_to_coordinate=is_too_full or previous.has_problem("disk_full"),
            generation=self._node.config.address.generation,
            is_ready=monitor.has_contact and bool(is_confirmed),
            has_metadata_contact=monitor.has_contact,
            is_metadata_slow=monitor.is_slow(),
            metadata_read_seconds=monitor.get_read_seconds(),
            leader_index=monitor.leader_index,
        )
        report = self._models.complete_report(self._links.complete_report(report))
        report = self._health.complete_report(report)
        if detail := describe_certificate_problem(self._node.config):
            problem = ServerProblem(code="unreachable", detail=detail)
            report = replace(report, problems=(*report.problems, problem))
        self._publisher.publish_report(self._election.add_claim(report))

    async def _load_backup(self) -> None:
        await load_backup(self._node.config, self._node.metadata, self._node.network)
