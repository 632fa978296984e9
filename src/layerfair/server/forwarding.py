"""After a move, an old server only forwards requests, so that unchanged kits keep working."""

import asyncio
import logging
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from typing import Any, NoReturn

import aiohttp
from aiohttp import web
from yarl import URL

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.concurrency import get_first_result
from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_stored_json, encode_json
from layerfair._support.sockets import listen_on_port
from layerfair.admin_actions.moves import check_outcome
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.protocol.kit import hash_credential
from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.moves import FORWARDED_HEADER, REVOKED_SERIALS_HEADER, SERVERS_HEADER, Move
from layerfair.rounds import keys
from layerfair.rounds.credentials import list_named_credentials
from layerfair.rounds.records import find_record
from layerfair.server.api.access import close_unauthenticated, forbid_caching, parse_authorization
from layerfair.server.api.admin_moves import read_move_change
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS, MAX_JSON_BYTES
from layerfair.server.api.problems import report_problems
from layerfair.server.api.status import get_health
from layerfair.server.forwarding_connector import RevocationConnector
from layerfair.server.listener import start_listener
from layerfair.supervisor.stores import open_metadata_store
from layerfair.tls.acceptor import mark_authenticated
from layerfair.tls.contexts import create_api_context

logger = logging.getLogger(__name__)

_FILE_NAME = "moved-v1.json"
_ADMINISTRATORS_FILE_NAME = "moved-administrators-v1.json"  # Credential hashes, as of the seal.
_RETRY_SECONDS = 0.5
_ADDRESS_REFRESH_SECONDS = 2.0
_HOP_HEADERS = {
    *("connection", "expect", "host", "keep-alive", "transfer-encoding"),
    REVOKED_SERIALS_HEADER.lower(),  # They include the certificate of this server.
}
_TIMEOUT = aiohttp.ClientTimeout(connect=2, sock_read=300)
_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=2)


def read_saved_move(config: ServerConfig) -> Move | None:
    """Return None if the file is missing or damaged. The sealed metadata has the move too."""
    if file := read_json_file(path := config.data_directory / _FILE_NAME):
        return decode_stored_json(Move, file.content, path)
    if path.exists():
        logger.error("%s is damaged, so the move is read from the metadata again", path)
    return None


def _save_move(config: ServerConfig, move: Move) -> None:
    replace_file(config.data_directory / _FILE_NAME, add_checksum(encode_json(move)))


async def wait_for_activation(config: ServerConfig) -> Move:
    """Return an activated move. It is saved, so that forwarding needs no other old server."""
    metadata = open_metadata_store(config)
    try:
        while True:
            try:
                snapshot = await metadata.read(keys.MOVE, keys.build_range(keys.NAMED_CREDENTIALS))
            except (UnavailableError, OSError):
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            move = find_record(snapshot, keys.MOVE, Move)
            if move and move.state == "activated":
                credentials = list_named_credentials(snapshot)
                hashes = [c.credential_hash for c in credentials if c.role == "administrator"]
                with suppress(OSError):  # With a full disk, it forwards until it is stopped.
                    path = config.data_directory / _ADMINISTRATORS_FILE_NAME
                    replace_file(path, encode_json(hashes))
                    _save_move(config, move)
                return move
            await metadata.wait_for_change(keys.MOVE, snapshot.revision)
    finally:
        await metadata.close()


def _filter_headers(headers: Mapping[str, str]) -> list[tuple[str, str]]:
    return [(name, value) for name, value in headers.items() if name.lower() not in _HOP_HEADERS]


class _Forwarder:
    """Uses one new server until it fails, since an upload can be resumed only on the same one."""

    def __init__(
        self,
        config: ServerConfig,
        move: Move,
        session: aiohttp.ClientSession,
        connector: RevocationConnector,
    ) -> None:
        self._connector = connector
        self._config = config
        self._move = move
        self._session = session
        self._target_index = config.server_index
        self._accepted_hashes: set[str] = set()

    async def put_move(self, request: web.Request) -> web.StreamResponse:
        """Tell an interrupted `move finish` that it must open the new servers. Changes nothing.

        Until then they cannot authenticate anyone, so the administrators at the seal count.
        """
        if not self._was_administrator(request) or await self._list_ready_servers():
            return await self.forward_request(request)
        check_outcome((await read_move_change(request)).state, self._move)
        return web.json_response(vars(self._move))

    def _was_administrator(self, request: web.Request) -> bool:
        path = self._config.data_directory / _ADMINISTRATORS_FILE_NAME
        if not path.exists():  # After an activation by 0.3, or on a full disk, the move must end.
            return True
        _, credential_hash = parse_authorization(request)
        return credential_hash in decode_stored_json(list[str], path.read_bytes(), path)

    async def _list_ready_servers(self) -> set[str]:
        """Return the URLs of the new servers that are ready, and of those that these reach."""
        headers, urls = {FORWARDED_HEADER: self._move.move_id}, set[str]()

        async def probe_server(url: str) -> None:
            with suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.get(f"{url}/readyz", headers=headers) as response:
                    if response.status == 200:
                        serials = response.headers.get(REVOKED_SERIALS_HEADER, "").split()
                        self._connector.add_revoked_serials(serials)
                        reachable_urls = response.headers.get("Layerfair-Reachable-Servers", "")
                        urls.update([url], reachable_urls.split())

        await asyncio.gather(*map(probe_server, self._move.server_urls))
        return urls

    async def follow_replacements(self) -> NoReturn:
        """Learn the address of each new machine while a known one still runs."""
        while True:
            await asyncio.sleep(_ADDRESS_REFRESH_SECONDS)
            ready_urls = await self._list_ready_servers()
            self._set_urls([*self._move.server_urls, *ready_urls])

    def _set_urls(self, urls: Iterable[str]) -> None:
        if (unique_urls := set(urls)) != set(self._move.server_urls):
            self._move = replace(self._move, server_urls=tuple(sorted(unique_urls)))
            with suppress(OSError):
                _save_move(self._config, self._move)

    async def add_server_urls(self, request: web.Request, response: web.StreamResponse) -> None:
        later_urls = response.headers.get(SERVERS_HEADER, "").split()
        urls = {self._config.address.url, *self._move.server_urls, *later_urls}
        response.headers[SERVERS_HEADER] = " ".join(sorted(urls))

    async def forward_request(self, request: web.Request) -> web.StreamResponse:
        urls, index = self._move.server_urls, self._target_index
        description = f"the deployment has moved to {', '.join(urls)}"
        if self._move.move_id in request.headers.getall(FORWARDED_HEADER, ()):
            raise UnavailableError(f"{description}; an old server has {self._config.address.url}")
        url, status = urls[index % len(urls)], 503
        try:
            await self._authenticate_connection(request, url)
            upstream = await self._session.request(
                request.method,
                URL(url + request.rel_url.raw_path_qs, encoded=True),
                headers=[
                    *_filter_headers(request.headers),
                    (FORWARDED_HEADER, self._move.move_id),
                ],
                data=request.content if request.body_exists else None,
                allow_redirects=False,
                timeout=_PROBE_TIMEOUT if request.path == "/readyz" else _TIMEOUT,
            )
            async with upstream:
                status = upstream.status
                if status == 503 and request.path == "/readyz":
                    raise UnavailableError(
                        f"{description}, and {url} is not ready. "
                        "If `layerfair move finish` was interrupted, run it again"
                    )
                return await self._relay_response(request, upstream)
        except (aiohttp.ClientError, TimeoutError) as error:
            raise UnavailableError(f"{description}; {url} failed: {error}") from None
        finally:
            if status > 500 and self._target_index == index and request.transport:
                self._target_index += 1

    async def _authenticate_connection(self, request: web.Request, url: str) -> None:
        """Lift the time limit of an unauthenticated connection. The new server decides access."""
        if not (authorization := request.headers.get("Authorization")):
            return
        if (digest := hash_credential(authorization)) not in self._accepted_hashes:
            headers = {"Authorization": authorization, FORWARDED_HEADER: self._move.move_id}
            async with self._session.get(f"{url}/v1/status", headers=headers) as response:
                if response.status != 200:
                    return
            self._accepted_hashes.add(digest)
        mark_authenticated(request.transport)

    async def _relay_response(
        self, request: web.Request, upstream: aiohttp.ClientResponse
    ) -> web.StreamResponse:
        path = remove_model_prefix(request.path)
        if (request.method, path, upstream.status) == ("GET", "/v1/status", 200):
            return web.json_response(self._extend_status(await upstream.json()))
        headers = _filter_headers(upstream.headers)
        response = web.StreamResponse(status=upstream.status, headers=headers)
        await response.prepare(request)
        async for block in upstream.content.iter_any():
            async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                await response.write(block)
        return response

    def _extend_status(self, status: dict[str, Any]) -> dict[str, Any]:
        address = self._config.address
        # Only the status tells which machines are retired, and must get no more credentials.
        self._set_urls(server["url"] for server in status["servers"])
        is_listed = address.url in (server["url"] for server in status["servers"])
        # Clients before 0.3 adopt a list of servers only if it includes one that they know.
        if status["member_id"] is not None and not is_listed:
            name = f"previous-{address.name}"
            status["servers"].append(
                {"name": name, "url": address.url, "state": "healthy", "problems": []}
            )
        # The new deployment has revoked this server's certificate, which the caller still needs.
        serials = [serial for server in self._config.servers for serial in server.revoked_serials]
        return status | {"move": vars(self._move), "revoked_serials": serials}


async def _wait_until_port_is_free(host: str, port: int, timeout: float = 5.0) -> None:
    """A killed HTTP worker gets a share of the connections until it exits, and then resets them."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            while True:
                with suppress(OSError), listen_on_port(host, port, is_shared=False):
                    return
                await asyncio.sleep(0.01)


async def forward_requests(config: ServerConfig, move: Move) -> None:
    await _wait_until_port_is_free(config.listen_host, config.address.api_port)
    connector = RevocationConnector(config)
    async with aiohttp.ClientSession(
        connector=connector,
        cookie_jar=aiohttp.DummyCookieJar(),
        timeout=_PROBE_TIMEOUT,
        auto_decompress=False,
        skip_auto_headers=("Accept-Encoding", "Content-Type"),
        max_field_size=MAX_JSON_BYTES,
    ) as session:
        forwarder = _Forwarder(config, move, session, connector)
        application = web.Application(middlewares=[report_problems], client_max_size=MAX_JSON_BYTES)
        application.on_response_prepare.extend(
            [close_unauthenticated, forbid_caching, forwarder.add_server_urls]
        )
        application.router.add_get("/healthz", get_health)
        application.router.add_put(f"/v1/admin/moves/{move.move_id}", forwarder.put_move)
        application.router.add_route("*", r"/{path:[\s\S]*}", forwarder.forward_request)
        listener = await start_listener(
            application,
            config.listen_host,
            config.address.api_port,
            create_api_context(config),
            is_shared=True,  # The HTTP workers may not have exited yet.
            max_field_size=MAX_JSON_BYTES,
        )
        logger.info("the deployment has moved; forwarding to %s", ", ".join(move.server_urls))
        await get_first_result([listener, forwarder.follow_replacements()])
