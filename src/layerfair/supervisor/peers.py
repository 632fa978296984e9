"""Communication between supervisors, which works while etcd has no quorum."""

import asyncio
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from typing import Literal

import aiohttp
from aiohttp import web
from pydantic import BaseModel, TypeAdapter, ValidationError

from layerfair._support.checksummed_json import add_checksum
from layerfair._support.concurrency import gather_or_cancel, get_first_result
from layerfair._support.files import replace_file
from layerfair._support.quorum import get_majority_count
from layerfair._support.sockets import listen_on_port
from layerfair.config import (
    AddressFile,
    ServerAddress,
    ServerConfig,
    format_url,
    list_revoked_serials,
    merge_addresses,
)
from layerfair.deployment_id import read_deployment_id
from layerfair.deployment_identity import may_peers_lack_id
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.metadata.gateway import EtcdGateway, create_probed_socket
from layerfair.supervisor.address_hints import read_address_hints
from layerfair.supervisor.content_digest import ContentDigest
from layerfair.supervisor.disk import DiskRecord
from layerfair.supervisor.etcd_process import get_etcd_directory, get_peer_listen_port, has_raft_log
from layerfair.supervisor.etcd_versions import PeerVersions, parse_version
from layerfair.supervisor.log_history import EntryId, EntryRun, LogHistory, read_log_history
from layerfair.supervisor.raft_log import LogTerms, encode_segment, read_log_terms
from layerfair.supervisor.session_tokens import Session, SessionTokens, TokenIssuer
from layerfair.supervisor.stores import get_local_host
from layerfair.tls.acceptor import Acceptor
from layerfair.tls.contexts import (
    create_peer_client_context,
    create_supervisor_context,
    is_peer_revoked,
)
from layerfair.tls.revocation import extend_revocation_list

REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=1.5)
_NESTED_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=0.8)  # The peer waits for its reply.
HASH_TIMEOUT = aiohttp.ClientTimeout(total=600, connect=1.5)
_LOG_TERMS_TIMEOUT = aiohttp.ClientTimeout(total=60, connect=1.5)
_LOG_ENTRIES_TIMEOUT = aiohttp.ClientTimeout(total=600, connect=1.5, sock_read=60)
_PROBE_INTERVAL_SECONDS = 1.0
_EMPTY_REPORT_LIFETIME_SECONDS = 5.0


DatabaseState = Literal["unverified", "verified", "disputed"]


class Machine(BaseModel):
    """What the heartbeats say about a running machine."""

    generation: int
    is_complete: bool
    """It is ready, and holds all of its shards on a disk that works."""
    is_etcd_blocked: bool = False
    """The reporting server cannot connect to its `etcd_peer_port`."""


class _PeerMessage(BaseModel):
    """A request for a report. Those of earlier releases have no body."""

    deployment_id: str | None = None
    replaced_addresses: list[ServerAddress] = []
    """Only those that the cluster has committed."""
    empty_server_name: str | None = None
    """The sender's name, if it has no database. A replacement's address may not be known yet."""
    session: Session | None = None
    witness_names: tuple[str, ...] = ()
    """Those of the sender's clean stop, if it is stopping."""
    has_voted: bool = False
    """The sender's running etcd member is a voter, has reached a quorum, and has a leader."""


class PeerReport(_PeerMessage):
    """The defaults describe an earlier release, which ignores the fields that have one."""

    format_version: Literal[1] = 1
    server_name: str
    record: DiskRecord | None
    is_etcd_running: bool
    is_migrated: bool = False
    is_disk_proven: bool | None = True
    """None until the server has checked its disk."""
    last_entry: tuple[int, int] = (0, 0)
    """The term and index of the log's end in the disk's check, or of a later recorded entry."""
    database_state: DatabaseState = "verified"
    is_database_malformed: bool | None = False
    """None until the running member's current file has been checked."""
    is_database_discarded: bool = False
    """An operator has given it up. It then counts as malformed too."""
    is_database_copy: bool = False
    """It may have come in a snapshot, and is no independent vote in a comparison."""
    dissenter_names: tuple[str, ...] = ()
    """The servers whose databases differ from this one, while no majority has decided."""
    running_machines: dict[str, Machine] | None = None
    """None if the server does not report on shards."""
    etcd_peer_url: str | None = None
    """As the server's own configuration has it."""
    unreachable_names: tuple[str, ...] = ()
    """The peers that did not answer the server's latest request for their reports."""
    is_start_announced: bool = False
    """The server may start etcd without requesting the peers' reports again."""
    marked_peer_names: tuple[str, ...] | None = None
    """The peers that `save_unproven_peers` has stored durably."""
    has_reached_quorum: bool = False
    """The running etcd process has answered a read, even if its database is unverified."""
    content_digest: ContentDigest | None = None
    is_withdrawn: bool = False
    """Its etcd keeps failing, so it has durably given up its disk's proof and its rank."""
    has_database_space: bool = False
    """The running member's database is far enough from its quota to end a NOSPACE alarm."""
    session_tokens: SessionTokens = SessionTokens()
    """For the `session` of the request."""
    generation: int = 0
    """Of the machine that issued `session_tokens`."""
    revoked_tokens: frozenset[str] = frozenset()
    """Those that this server, or a peer that it has reached, will never confirm."""

    @property
    def has_usable_disk(self) -> bool:
        return self.record is not None and self.record.fault is None

    def can_reach(self, server_name: str) -> bool:
        machine = (self.running_machines or {}).get(server_name)
        return not (server_name in self.unreachable_names or (machine and machine.is_etcd_blocked))

    @property
    def is_voting(self) -> bool:
        return self.is_etcd_running and self.record is not None and self.record.is_voter

    @property
    def may_be_voting(self) -> bool:
        """Unlike `is_voting`, this includes a start or a promotion that is in progress."""
        is_started = self.is_etcd_running or self.is_start_announced
        return is_started and self.record is not None and self.record.may_be_voter


@asynccontextmanager
async def serve_report(
    config: ServerConfig,
    peers: "Peers",
    get_report: Callable[[], PeerReport],
    record_revision: Callable[[int], Awaitable[None]],
    check_database: Callable[[], Awaitable[None]],
) -> AsyncIterator[None]:
    """A request with the parameter `revision` calls `record_revision`, and gets no report.

    One with `log_terms` gets those of the Raft log instead, and one with `log_entries` a segment.
    One with `check_database` calls that function before it gets the report.
    """
    token_issuer = TokenIssuer()

    async def handle_request(request: web.BaseRequest) -> web.Response:
        try:
            message = _PeerMessage.model_validate_json(await request.read() or b"{}")
            revision = int(request.query.get("revision", 0))
            base_index, term, index = map(int, request.query.get("log_entries", "0-0-0").split("-"))
        except (ValueError, ConnectionError):
            return web.Response(status=400)
        connection = request.get_extra_info("ssl_object")  # None if it was closed meanwhile.
        is_revoked = connection is None or is_peer_revoked(config, connection)
        if peers.is_foreign(message):
            text = "this server belongs to another deployment"
            return web.Response(status=403 if is_revoked else 421, text=text)
        if is_revoked:
            # The addresses tell a replaced machine to stop.
            refusal = get_report().model_copy(update={"record": None, "is_etcd_running": False})
            return web.json_response(text=refusal.model_dump_json(), status=403)
        if "log_terms" in request.query:
            with suppress(OSError):  # etcd can delete a segment meanwhile.
                return web.json_response(await read_log_terms(get_etcd_directory(config)))
            return web.Response(status=503)
        if index:
            with suppress(OSError):
                history = await read_log_history(get_etcd_directory(config))
                run = history.find_entries(base_index, (term, index))
                return web.Response(
                    body=await asyncio.to_thread(encode_segment, run.list_records())
                )
            return web.Response(status=503)
        if revision:
            try:
                await record_revision(revision)
            except UnavailableError as error:
                return web.Response(status=503, text=str(error))
            return web.Response(status=204)
        if "check_database" in request.query:
            await check_database()
        if message.empty_server_name:
            peers.record_empty_server(message.empty_server_name)
        # After the loss of its disk, this server may know no current address to ask.
        with suppress(OSError, ConfigurationError):  # The next `fetch_reports` raises the latter.
            peers.learn_addresses(message.replaced_addresses)
        # Without its witnesses, a stopped server needs the report of the voter that replaces it.
        name = message.session.server_name if message.session and message.has_voted else None
        if name and token_issuer.list_replaced_names(name) and await peers.is_reachable(name):
            peers.revoked_tokens.update(token_issuer.revoke_tokens(name))
        report = get_report()
        report.generation = config.address.generation
        if session := message.session:
            report.session_tokens = token_issuer.issue_tokens(session, message.witness_names)
        report.revoked_tokens = frozenset(peers.revoked_tokens)
        return web.json_response(text=report.model_dump_json())

    server = web.Server(handle_request, access_log=None)
    runner = web.ServerRunner(server, shutdown_timeout=0.1)
    await runner.setup()
    host, port = config.listen_host, config.address.supervisor_port
    acceptor = Acceptor(create_supervisor_context(config), server)
    try:
        listener = listen_on_port(host, port)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on supervisor_port {port}: {error}") from error
    task = asyncio.create_task(acceptor.accept_connections(listener))
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])
        await runner.cleanup()


class Peers:
    """The other servers: their current addresses, their reports and their etcd members."""

    def __init__(self, config: ServerConfig) -> None:
        self.servers = config.servers
        self.deployment_id = read_deployment_id(config)
        self.unreachable_names: tuple[str, ...] = ()
        self.latest_reports: Mapping[str, PeerReport] = {}
        self.session: Session | None = None
        """See `_PeerMessage`, also for `witness_names` and `has_voted`."""
        self.witness_names: tuple[str, ...] = ()
        self.has_voted: Callable[[], bool] = lambda: False
        self.revoked_tokens: set[str] = set()
        self._config = config
        self._is_migrated = False
        self._empty_report_times: dict[str, float] = {}
        self._committed_addresses = {item.name: item for item in config.read_learned_addresses()}
        self._address_hints = read_address_hints(config)
        self._context = create_peer_client_context(config)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._context, socket_factory=create_probed_socket),
            timeout=REQUEST_TIMEOUT,
        )

    async def close(self) -> None:
        await self._session.close()

    def list_others(self) -> list[ServerAddress]:
        return [server for server in self.servers if server.name != self._config.address.name]

    def list_voters(self, reports: Mapping[str, PeerReport]) -> list[ServerAddress]:
        return [s for s in self.list_others() if s.name in reports and reports[s.name].is_voting]

    def has_connected_majority(self, reports: Iterable[PeerReport]) -> bool:
        """Return whether one server of `reports` reaches enough of them for a majority."""
        candidates = {report.server_name: report for report in reports}
        majority_count = get_majority_count(len(self.servers))
        counts = (sum(map(item.can_reach, candidates)) for item in candidates.values())
        return any(count >= majority_count for count in counts)

    def list_replaced_addresses(self) -> list[ServerAddress]:
        """Omit what only `layerfair.toml` lists, since that machine may never have started."""
        return list(self._committed_addresses.values())

    def record_empty_server(self, name: str) -> None:
        self._empty_report_times[name] = time.monotonic()

    def is_known_empty(self, name: str) -> bool:
        """Return whether a machine without a database has just made a request as that server."""
        report_time = self._empty_report_times.get(name, -math.inf)
        return time.monotonic() - report_time < _EMPTY_REPORT_LIFETIME_SECONDS

    def is_migrated(self) -> bool:
        """Return whether no server of an earlier release, without IDs and checksums, can remain."""
        self._is_migrated = self._is_migrated or not may_peers_lack_id(self._config)
        return self._is_migrated

    def is_foreign(self, message: _PeerMessage) -> bool:
        if message.deployment_id is None:
            return self.is_migrated()
        return message.deployment_id != self.deployment_id

    def learn_addresses(self, addresses: Iterable[ServerAddress]) -> None:
        """Adopt committed addresses. Raises ConfigurationError if this machine was replaced."""
        committed = dict(self._committed_addresses)
        for address in addresses:
            known = committed.get(address.name)
            if address.generation > (known.generation if known else 0):
                committed[address.name] = address
        if committed != self._committed_addresses:
            servers = merge_addresses(self.servers, committed.values())
            extend_revocation_list(self._config.revocation_list_path, list_revoked_serials(servers))
            content = AddressFile(servers=tuple(committed.values())).model_dump_json().encode()
            replace_file(self._config.addresses_path, add_checksum(content))
            self.servers, self._committed_addresses = servers, committed
        successor = self.servers[self._config.server_index]
        if successor.generation > self._config.address.generation:
            raise ConfigurationError(
                f"{successor.name} was replaced by the machine at {successor.url} (generation "
                f"{successor.generation}), so {self._config.directory} must not run again"
            )

    async def fetch_reports(self) -> dict[str, PeerReport]:
        """Return the report of every reachable peer of this deployment, by name."""
        self.learn_addresses(())  # A peer's request may have said that this machine was replaced.
        replies = await gather_or_cancel(map(self._fetch_report, self.list_others()))
        if not any(replies):  # Every known machine may have been replaced.
            await gather_or_cancel(map(self._fetch_report, self._list_newer_hints()))
        reports = {report.server_name: report for report in replies if report is not None}
        self.unreachable_names = tuple(s.name for s in self.list_others() if s.name not in reports)
        self.latest_reports = reports
        return reports

    async def fetch_named_reports(self, names: Collection[str]) -> dict[str, PeerReport]:
        """Like `fetch_reports`, without waiting for the peers that `names` omits."""
        servers = (server for server in self.servers if server.name in names)
        replies = await gather_or_cancel(map(self._fetch_report, servers))
        return {report.server_name: report for report in replies if report is not None}

    async def fetch_checked_report(self, server: ServerAddress) -> PeerReport | None:
        """The peer first walks its database file. An earlier release reports its latest walk."""
        return await get_first_result(
            [
                self._fetch_report(server, "/?check_database", HASH_TIMEOUT),
                self._wait_until_unresponsive(server),
            ]
        )

    async def is_reachable(self, name: str) -> bool:
        """The request has no session, so it causes no such request in return."""
        with suppress(aiohttp.ClientError, OSError):
            for server in (server for server in self.servers if server.name == name):
                url = format_url(server.host, server.supervisor_port)
                async with self._session.get(url, timeout=_NESTED_REQUEST_TIMEOUT):
                    return True
        return False

    def _list_newer_hints(self) -> list[ServerAddress]:
        return [
            hint
            for server in self.list_others()
            for hint in self._address_hints
            if hint.name == server.name and hint.generation > server.generation
        ]

    @asynccontextmanager
    async def connect_to_voter(self, reports: Mapping[str, PeerReport]) -> AsyncIterator[EtcdStore]:
        """Connect to a random voter, so that a retry is likely to avoid one that is cut off."""
        voters = self.list_voters(reports)
        if not (verified := [s for s in voters if reports[s.name].database_state == "verified"]):
            raise UnavailableError("no other server with a running etcd member is reachable")
        async with self.connect_to_server(random.choice(verified)) as store:
            yield store

    @asynccontextmanager
    async def connect_to_server(self, server: ServerAddress) -> AsyncIterator[EtcdStore]:
        store = EtcdStore(
            EtcdGateway(format_url(server.host, server.etcd_client_port), self._context)
        )
        try:
            yield store
        finally:
            await store.close()

    async def fetch_etcd_versions(self) -> dict[str, PeerVersions]:
        """Return what each peer's etcd member reports, by name. Both are None if it is down."""

        async def fetch_versions(server: ServerAddress) -> tuple[str, PeerVersions]:
            try:
                async with self._session.get(f"{server.etcd_peer_url}/version") as response:
                    reply = await response.json()
            except (aiohttp.ClientError, OSError, ValueError):
                return server.name, PeerVersions(None, None)
            versions = (parse_version(reply[field]) for field in ("etcdserver", "etcdcluster"))
            return server.name, PeerVersions(*versions)

        return dict(await asyncio.gather(*map(fetch_versions, self.list_others())))

    async def fetch_log_terms(self, server: ServerAddress) -> LogTerms:
        """Return no terms after a failure. An earlier release replies with its report."""
        url = f"{format_url(server.host, server.supervisor_port)}/?log_terms"
        message = _PeerMessage(deployment_id=self.deployment_id).model_dump_json()
        with suppress(aiohttp.ClientError, OSError, ValidationError):
            async with self._session.get(url, data=message, timeout=_LOG_TERMS_TIMEOUT) as reply:
                terms = TypeAdapter(tuple[tuple[tuple[int, int], ...], int])
                return LogTerms(*terms.validate_json(await reply.read()))
        return LogTerms()

    async def fetch_entries(
        self, server: ServerAddress, base_index: int, last_id: EntryId
    ) -> EntryRun:
        """Run `LogHistory.find_entries` on a peer. An earlier release's report has no entries."""
        url = format_url(server.host, server.supervisor_port)
        query = {"log_entries": "-".join(map(str, (base_index, *last_id)))}
        message, history = _PeerMessage(deployment_id=self.deployment_id), LogHistory()
        with suppress(aiohttp.ClientError, OSError):
            async with self._session.get(
                url, params=query, data=message.model_dump_json(), timeout=_LOG_ENTRIES_TIMEOUT
            ) as reply:
                await history.read_segment(await reply.read())
        return history.find_entries(base_index, last_id)

    async def fetch_database_hash(
        self, server: ServerAddress, revision: int
    ) -> tuple[int, int] | None:
        """Return the hash of the keys up to `revision`, with the compaction that it starts at.

        A large database takes long, so this waits as long as the member answers other requests.
        """
        return await get_first_result(
            [self._request_hash(server, revision), self._wait_until_unresponsive(server)]
        )

    def _get_etcd_peer_url(self, server: ServerAddress) -> str:
        """Behind NAT or a proxy, this machine may not reach its own advertised address."""
        if server.name != self._config.address.name:
            return server.etcd_peer_url
        return format_url(get_local_host(self._config), get_peer_listen_port(self._config))

    async def _wait_until_unresponsive(self, server: ServerAddress) -> None:
        url = f"{self._get_etcd_peer_url(server)}/version"
        with suppress(aiohttp.ClientError, OSError):
            while True:
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
                async with self._session.get(url, server_hostname=server.host) as response:
                    await response.read()

    async def _request_hash(self, server: ServerAddress, revision: int) -> tuple[int, int] | None:
        """Early releases refuse the revision of a compaction, except as the current one, 0."""
        url = f"{self._get_etcd_peer_url(server)}/members/hashkv"
        with suppress(aiohttp.ClientError, OSError, ValueError):
            for body in ({"revision": revision}, {"revision": 0}):
                async with self._session.get(
                    url, json=body, timeout=HASH_TIMEOUT, server_hostname=server.host
                ) as response:
                    if response.status != 200:
                        continue
                    reply = await response.json()
                if revision in (body["revision"], reply["header"].get("revision")):
                    return reply.get("hash", 0), reply.get("compact_revision", 0)
        return None

    async def _fetch_report(
        self,
        server: ServerAddress,
        query: str = "",
        timeout: aiohttp.ClientTimeout = REQUEST_TIMEOUT,
    ) -> PeerReport | None:
        url = format_url(server.host, server.supervisor_port) + query
        message = _PeerMessage(
            deployment_id=self.deployment_id,
            replaced_addresses=self.list_replaced_addresses(),
            empty_server_name=None if has_raft_log(self._config) else self._config.address.name,
            session=self.session,
            witness_names=self.witness_names,
            has_voted=self.has_voted(),
        )
        try:
            async with self._session.get(
                url, data=message.model_dump_json(), timeout=timeout
            ) as reply:
                report = PeerReport.model_validate_json(await reply.read())
        except (aiohttp.ClientError, OSError, ValidationError):
            return None
        if self.is_foreign(report) or report.server_name != server.name:
            return None
        self.learn_addresses(report.replaced_addresses)
        self.revoked_tokens |= report.revoked_tokens
        return report if reply.status == 200 else None
