"""Keep a restore off the earlier URLs of a deployment that still runs.

Members keep such URLs, and accept any server of the authority. A rehearsal there would acknowledge
their updates, and serve version numbers after which they refuse the running deployment (P1, P2).
"""

import ssl
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from urllib.parse import urlsplit

from layerfair.admin.kit_record import list_linked_kits, read_record
from layerfair.admin.successor import list_old_urls
from layerfair.admin_actions.audit import AuditEntry
from layerfair.backup.manifest import Manifest
from layerfair.cluster.provisioning import Deployment
from layerfair.config import ServerAddress
from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot
from layerfair.protocol.kit import Kit, load_kit
from layerfair.rounds import keys
from layerfair.rounds.records import list_records

_PROBE_TIMEOUT_SECONDS = 10.0


def list_announced_urls(
    source: Deployment, manifest: Manifest, snapshot: Snapshot
) -> frozenset[str]:
    """Return every server URL that the source or the backup shows to have reached members."""
    urls = list_old_urls(source, manifest) | read_record(load_kit(source.admin_kit)).announced_urls
    entries = list_records(snapshot, keys.AUDIT_ENTRIES, AuditEntry)
    return urls.union(*(entry.details.get("server_urls", ()) for entry in entries))


def _probe_server(url: str, kit: Kit, is_readiness_required: bool) -> bool:
    """Return whether `url` has a certificate of the authority and, if required, is ready."""
    context = ssl.create_default_context(cafile=kit.ca_path)
    connection = HTTPSConnection(
        urlsplit(url).netloc, timeout=_PROBE_TIMEOUT_SECONDS, context=context
    )
    try:
        with closing(connection):
            connection.connect()
            if not is_readiness_required:
                return True
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
    except (OSError, HTTPException):
        return False


def check_announced_urls(
    kit: Kit,
    announced_urls: frozenset[str],
    old_servers: Sequence[ServerAddress],
    servers: Sequence[ServerAddress],
) -> None:
    """Raise if `servers` reuse an earlier URL while `old_servers` or a successor of `kit` run."""
    old_urls = tuple(server.url for server in old_servers)
    successors = list_linked_kits(kit, includes_predecessors=False)[1:]
    for urls in dict.fromkeys([old_urls, *(successor.server_urls for successor in successors)]):
        reused_urls = [s.url for s in servers if s.url in announced_urls and s.url not in urls]
        for url in urls if reused_urls else ():
            # The empty servers of an unfinished move run too, but are not ready.
            if _probe_server(url, kit, is_readiness_required=urls != old_urls):
                raise ConfigurationError(
                    f"{url} still runs, and its members may have {', '.join(reused_urls)} from an "
                    "earlier server or move, so the restored deployment would receive their "
                    "updates. For a rehearsal, pass another host or base port as --server. "
                    "Otherwise stop every old server first"
                )
