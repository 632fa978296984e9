"""`layerfair status`."""

from typing import Any

import typer

from layerfair._support.quorum import get_majority_count
from layerfair.cli.output import format_size, print_json, print_table
from layerfair.cli.session_options import AsJson, KitDirectory, Timeout, connect

_STATUS_TIMEOUT_SECONDS = 5.0


def show_status(
    kit: KitDirectory = None, as_json: AsJson = False, timeout: Timeout = _STATUS_TIMEOUT_SECONDS
) -> None:
    """Show what the current round waits for, and the servers' health. A member kit also works."""
    with connect(kit, timeout, is_member_allowed=True) as session:
        status = session.transport.get_status()
    if as_json:
        print_json(status)
        return
    reason, servers = status["waiting_reason"], status["servers"]
    healthy_count = sum(server["state"] == "healthy" for server in servers)
    spare_count = max(0, healthy_count - get_majority_count(len(servers)))
    typer.echo(
        f"{reason[0].upper()}{reason[1:]}.\n\n"
        f"Published version  {status['published_version']} (SHA-256 {status['digest'][:12]})\n"
        f"Committed version  {status['committed_version']}\n"
        f"Open round         {status['open_round']}, with updates from "
        f"{status['update_count']} of {status['member_count']} members\n"
        f"Servers            {healthy_count} of {len(servers)} healthy; "
        f"{spare_count} more may fail\n"
    )
    headers = ["Server", "State", "URL"]
    if status["member_id"] is None:
        headers += [">Free disk", ">Missing shards"]
    print_table(headers, (_describe_server(one, status["coordinator"]) for one in servers))


def _describe_server(server: dict[str, Any], coordinator_name: str | None) -> list[object]:
    role = ", coordinator" if server["name"] == coordinator_name else ""
    row = [server["name"], server["state"] + role, server["url"]]
    if "free_disk_bytes" not in server:
        return row
    if server["state"] == "down":  # Its last heartbeat's values are out of date.
        return [*row, None, None]
    return [*row, format_size(server["free_disk_bytes"]), server["missing_shard_count"]]
