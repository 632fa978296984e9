"""Keep a restore off the earlier URLs of a deployment that still runs.

Members keep such URLs, and accept any server of the authority. A rehearsal there would acknowledge
their updates, and serve version numbers after which they refuse the running deployment (P1, P2).
"""

import socket
import ssl
from collections.abc import Sequence

from layerfair.admin.kit_record import read_record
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

_HANDSHAKE_TIMEOUT_SECONDS = 10.0


def list_announced_urls(
    source: Deployment, manifest: Manifest, snapshot: Snapshot
) -> frozenset[str]:
    """Return every server URL that the source or the backup shows to have reached members."""
    urls = list_old_urls(source, manifest) | read_record(load_kit(source.admin_kit)).announced_urls
    entries = list_records(snapshot, keys.AUDIT_ENTRIES, AuditEntry)
    return urls.union(*(entry.details.get("server_urls", ()) for entry in entries))


def _is_running(server: ServerAddress, kit: Kit) -> bool:
    """Return whether `server` presents a certificate of the authority, even without a majority."""
    context = ssl.create_default_context(cafile=kit.ca_path)
    address = (server.host, server.api_port)
    try:
        with (
            socket.create_connection(address, _HANDSHAKE_TIMEOUT_SECONDS) as connection,
            context.wrap_socket(connection, server_hostname=server.host),
        ):
            return True
    except OSError:
        return False


def check_announced_urls(
    kit: Kit,
    announced_urls: frozenset[str],
    old_servers: Sequence[ServerAddress],
    servers: Sequence[ServerAddress],
) -> None:
    """Raise if `servers` reuse an earlier URL while one of `old_servers` runs."""
    earlier_urls = announced_urls - {server.url for server in old_servers}
    if not (reused_urls := [server.url for server in servers if server.url in earlier_urls]):
        return
    for server in old_servers:
        if _is_running(server, kit):
            raise ConfigurationError(
                f"{server.url} still runs, and its members may have {', '.join(reused_urls)} from "
                "an earlier server or move, so the restored deployment would receive their "
                "updates. For a rehearsal, pass another host or base port as --server. Otherwise "
                "stop every old server first"
            )
