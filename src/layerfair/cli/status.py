"""`layerfair status`."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

import typer

from layerfair._support.quorum import get_majority_count
from layerfair._support.text import format_count, format_ranges
from layerfair.cli.output import format_size, print_json, print_table
from layerfair.cli.release_status import format_release_status
from layerfair.cli.session_options import AsJson, KitDirectory, ModelName, Timeout, connect
from layerfair.cli.sites import list_site_warnings
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.stand_in_coverage import describe_coverage

if TYPE_CHECKING:
    from layerfair.protocol.status import ServerStatus

_STATUS_TIMEOUT_SECONDS = 5.0
_MOVE_TEXTS = {
    "copying": "A move to {} is prepared, and training continues. "
    "`layerfair move finish` completes it, and `layerfair move abandon` cancels it.",
    "sealed": "Sealed for a move to {}. "
    "Unless `layerfair move finish` is running, run it again, or run `layerfair move abandon`.",
    "activated": "The deployment has moved to {}, and an old server forwarded this request. "
    "Use the kit in the new deployment's directory.",
}


def describe_lost_rounds(ranges: Iterable[tuple[int, int]]) -> str:
    return f"Reports and receipts of rounds {format_ranges(ranges)} are lost: disks were damaged."


def show_status(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = _STATUS_TIMEOUT_SECONDS,
) -> None:
    """Show what the current round waits for, and the servers' health. A member kit also works."""
    with connect(kit, timeout, is_member_allowed=True, model_name=model_name) as session:
        from layerfair.admin.health import fetch_status

        status = fetch_status(session)
    if as_json:
        print_json(status.model_dump(exclude_unset=True))
        return
    reason, servers = status.waiting_reason, status.servers
    healthy_count = sum(server.state == "healthy" for server in servers)
    spare_count = max(0, healthy_count - get_majority_count(len(servers)))
    typer.echo(
        f"{reason[0].upper()}{reason[1:]}.\n\n"
        f"Published version  {status.published_version} (SHA-256 {status.digest[:12]})\n"
        f"Committed version  {status.committed_version}\n"
        f"Open round         {status.open_round}, with updates from "
        f"{status.update_count} of {format_count(status.member_count, 'member')}\n"
        f"{format_release_status(status.releases, status.member_count) if status.releases else ''}"
        f"Servers            {healthy_count} of {len(servers)} healthy; "
        f"{spare_count} more may fail\n"
    )
    headers = ["Server", "State", "URL"]
    if status.member_id is None:
        headers += [">Free disk", ">Missing shards"]
    print_table(headers, (_describe_server(server, status.coordinator) for server in servers))
    problem_lines = [
        f"{server.name}: {problem.detail}." for server in servers for problem in server.problems
    ]
    problem_lines += list_site_warnings([(s.site, s.state != "down") for s in servers])
    if status.refused_member_count:
        problem_lines.append(
            f"The latest upload of {format_count(status.refused_member_count, 'member')} was "
            "refused. `layerfair member list` shows the causes."
        )
    if status.blocked_layer_count:
        problem_lines.append(
            f"Conflicting updates blocked {format_count(status.blocked_layer_count, 'layer')} in "
            f"round {status.published_version}. Its report lists the layers."
        )
    if status.stand_in_coverage:
        problem_lines.append(describe_coverage(status.stand_in_coverage))
    if status.lost_rounds:
        problem_lines.append(describe_lost_rounds(status.lost_rounds))
    if status.move:
        problem_lines.append(
            _MOVE_TEXTS[status.move.state].format(", ".join(status.move.server_urls))
        )
    if problem_lines:
        typer.echo("\n" + "\n".join(problem_lines))


def _describe_server(server: "ServerStatus", coordinator_name: str | None) -> list[object]:
    role = ", coordinator" if server.name == coordinator_name else ""
    name = f"{server.name} ({server.site})" if server.site else server.name
    row: list[object] = [name, server.state + role, server.url]
    if server.free_disk_bytes is None:
        return row
    if server.state in ("down", "unknown"):  # Its last heartbeat's values are out of date.
        return [*row, None, None]
    return [*row, format_size(server.free_disk_bytes), server.missing_shard_count]
