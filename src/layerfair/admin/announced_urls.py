"""Keep a restore off the earlier URLs of a deployment that still runs.

Members keep such URLs, and accept any server of the authority. A rehearsal there would acknowledge
their updates, and serve version numbers after which they refuse the running deployment (P1, P2).
"""

from collections.abc import Sequence

from layerfair.admin.kit_record import list_linked_kits, read_record
from layerfair.admin.probes import find_running_server
from layerfair.admin.successor import list_old_urls
from layerfair.admin_actions.audit import AuditEntry
from layerfair.backup.manifest import Manifest
from layerfair.cluster.provisioning import Deployment
from layerfair.config import ServerAddress, format_url
from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot
from layerfair.protocol.kit import Kit, load_kit
from layerfair.rounds import keys
from layerfair.rounds.records import list_records
from layerfair.tls.certificates import LOOPBACK_NAMES


def list_announced_urls(
    source: Deployment, manifest: Manifest, snapshot: Snapshot
) -> frozenset[str]:
    """Return every server URL that the source or the backup shows to have reached members."""
    urls = list_old_urls(source, manifest) | read_record(load_kit(source.admin_kit)).announced_urls
    entries = list_records(snapshot, keys.AUDIT_ENTRIES, AuditEntry)
    return urls.union(*(entry.details.get("server_urls", ()) for entry in entries))


def _list_certified_urls(server: ServerAddress) -> set[str]:
    """Return the URLs at which a member accepts the certificate of `server`."""
    return {format_url(host, server.api_port) for host in (server.host, *LOOPBACK_NAMES)}


def check_announced_urls(
    kit: Kit,
    announced_urls: frozenset[str],
    old_servers: Sequence[ServerAddress],
    servers: Sequence[ServerAddress],
) -> None:
    """Raise if `servers` reuse an earlier URL while `old_servers` or a successor of `kit` run."""
    old_urls = tuple(server.url for server in old_servers)
    successors = list_linked_kits(kit, includes_predecessors=False)[1:]
    url_lists = [old_urls, *(successor.server_urls for successor in successors)]
    # No link reaches a successor whose directory was renamed.
    url_lists.append(tuple(sorted(announced_urls.difference(*url_lists))))
    for urls in dict.fromkeys(url_lists):
        new_urls = {url for s in servers if s.url not in urls for url in _list_certified_urls(s)}
        reused_urls = sorted(new_urls.intersection(announced_urls).difference(urls))
        # The empty servers of an unfinished move run too, but are not ready.
        if reused_urls and (
            url := find_running_server(urls, kit.ca_path, is_readiness_required=urls != old_urls)
        ):
            raise ConfigurationError(
                f"{url} still runs, and its members may have {', '.join(reused_urls)} from an "
                "earlier server, move or restore, so the restored deployment would receive their "
                "updates. For a rehearsal, pass --server with another base port. "
                "Otherwise stop every old server first"
            )
