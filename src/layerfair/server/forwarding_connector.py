"""Connections from an old server to the new ones, other than those that have been replaced."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.config import ServerConfig
from layerfair.tls.contexts import create_peer_client_context

_FILE_NAME = "moved-revocations-v1.json"


class RevocationConnector(aiohttp.TCPConnector):
    """Checks the certificate before each request, since requests carry members' credentials."""

    def __init__(self, config: ServerConfig) -> None:
        super().__init__(ssl=create_peer_client_context(config), limit=0)
        self._path = config.data_directory / _FILE_NAME
        self._revoked_serials: set[str] = set()
        if (file := read_json_file(self._path)) and file.is_verified:
            self._revoked_serials.update(decode_json(dict[str, list[str]], file.content)["serials"])

    def add_revoked_serials(self, serials: Iterable[str]) -> None:
        if new_serials := set(serials) - self._revoked_serials:
            self._revoked_serials |= new_serials
            content = encode_json({"serials": sorted(self._revoked_serials)})
            with suppress(OSError):  # They are learned again after a restart.
                replace_file(self._path, add_checksum(content))

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        certificate = connection.transport and connection.transport.get_extra_info("peercert")
        if certificate and f"{int(certificate['serialNumber'], 16):x}" in self._revoked_serials:
            connection.close()
            raise aiohttp.ClientConnectionError("its certificate belongs to a replaced machine")
        return connection
