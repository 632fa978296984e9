"""Find the running servers of a deployment, without a credential."""

import ssl
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

from layerfair.client.connection import create_http_connection, select_proxy

_PROBE_TIMEOUT_SECONDS = 10.0


def _probe_server(url: str, ca_path: Path, is_readiness_required: bool) -> bool:
    context = ssl.create_default_context(cafile=ca_path)
    connections = [create_http_connection(url, context, _PROBE_TIMEOUT_SECONDS)]
    if select_proxy(server := urlsplit(url)):  # A proxy for the internet may not reach the server.
        connections.append(
            HTTPSConnection(server.netloc, timeout=_PROBE_TIMEOUT_SECONDS, context=context)
        )
    return any(_probe_connection(connection, is_readiness_required) for connection in connections)


def _probe_connection(connection: HTTPSConnection, is_readiness_required: bool) -> bool:
    with closing(connection):
        try:
            connection.connect()
            if not is_readiness_required:
                return True
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except TimeoutError:  # The kernel accepts connections for a paused or hung server.
            # Only the TLS handshake detaches the socket, which follows a proxy's tunnel.
            is_accepted = connection.sock is not None and connection.sock.fileno() == -1
            return is_accepted and not is_readiness_required
        except (OSError, HTTPException):
            return False


def find_running_server(
    urls: Iterable[str], ca_path: Path, is_readiness_required: bool = False
) -> str | None:
    """Return the first of `urls` whose server runs and, if required, is ready."""
    with ThreadPoolExecutor(max_workers=16) as executor:
        probes = {
            url: executor.submit(_probe_server, url, ca_path, is_readiness_required)
            for url in dict.fromkeys(urls)
        }
    return next((url for url, probe in probes.items() if probe.result()), None)
