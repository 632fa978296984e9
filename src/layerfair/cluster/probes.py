"""Find the running servers of a deployment, without a credential."""

import ssl
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

_PROBE_TIMEOUT_SECONDS = 10.0


def _probe_server(url: str, ca_path: Path, is_readiness_required: bool) -> bool:
    context = ssl.create_default_context(cafile=ca_path)
    connection = HTTPSConnection(
        urlsplit(url).netloc, timeout=_PROBE_TIMEOUT_SECONDS, context=context
    )
    with closing(connection):
        try:
            connection.connect()
            if not is_readiness_required:
                return True
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except TimeoutError:  # The kernel accepts connections for a paused or hung server.
            return connection.sock is not None and not is_readiness_required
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
