"""Renders a commented `layerfair.toml`."""

from collections.abc import Mapping
from typing import Any

import tomlkit

from layerfair.config import ConfigFile, ServerAddress

_COMMENTS = {
    "name": "Which entry of [[servers]] this machine is.",
    "data_directory": "All mutable state. A relative path starts at this file's directory.",
    "listen_host": 'The local IP address to listen on; "0.0.0.0" is every IPv4 interface.',
    "etcd_executable": "etcd 3.4 to 3.7: a path, or a name on PATH. One server needs none.",
    "etcd_quota_bytes": "The largest size of etcd's database. Keep it the same on every server.",
    "assume_disk_never_reverted": "If true, a power loss needs no operator while a server is\n"
    "# absent, but restoring this machine from a snapshot can lose acknowledged writes.",
    "cpu_count": "Cores to use. Default: all.",
    "http_worker_count": "Processes that serve requests. Default: derived from cpu_count.",
    "compute_worker_count": "Processes that aggregate. Default: derived from cpu_count.",
    "round_seconds": "A round closes after this time, once it has min_updates.",
    "evaluation_timeout": "Seconds to wait for every participant's evaluation of a new version.",
    "min_updates": "A round stays open until this many members have sent an update.",
    "max_staleness": "An update trained on a model more than this many versions old is refused.",
    "retained_versions": "Model versions to keep, besides pinned ones.",
    "retained_releases": "Releases whose weights are kept, including the current one.",
    "strategy": '"projected", "min-norm" (the FedLF paper), or "average" for a plain mean.',
    "priority_exponent": "A member counts as (its loss / the median loss) to this power.",
    "max_step_ratio": "The longest step, in typical norms of the members' updates.",
    "history_half_life": "Rounds after which an absent member's last update counts half.",
    "step_encoding": 'Bits per value of a step: "int4", "int5", "int6", "int8" or "float32".',
    "report_visibility": '"anonymous", or "named" to let members read the results of all others.',
    "release_interval": "Rounds between the candidates that members compare with the release.",
    "primary_metric": 'The score of reports and releases: "auc", "average_precision",\n'
    '# "recall_at_alert_rate", "balanced_accuracy" or "accuracy".',
    "alert_rate": 'For "recall_at_alert_rate": the share of the rows that a member flags.',
    "release_approval": '"automatic", or "manual" to let only an administrator release a model.',
    "member_concurrency": "Simultaneous requests from one member.",
    "member_requests_per_second": "Sustained request rate of one member.",
    "reserved_disk_bytes": "Uploads must leave this much space free, plus 8 copies of the model.",
    "repair_bytes_per_second": "Bandwidth for rebuilding lost fragments.",
    "scrub_interval_seconds": "How often the checksum of every stored fragment is verified.",
}
_ROUNDS_COMMENT = """\
# A changed value applies once every server has started with it. `layerfair cluster set` overrides
# these for all servers, with no restart.
"""
_SERVERS_COMMENT = """\
# Every server lists the same servers in the same order. Each listens on six ports from base_port.
# Members need only the first. To change a host, use `layerfair cluster replace`.
"""


def _render_settings(values: Mapping[str, Any]) -> str:
    blocks = []
    for name, value in values.items():
        if name in _COMMENTS:
            assignment = f"# {name} = 8\n" if value is None else tomlkit.dumps({name: value})
            if value is False:  # Releases before 0.5 refuse the name, and it is the default.
                assignment = f"# {name} = true\n"
            blocks.append(f"# {_COMMENTS[name]}\n{assignment}")
    return "\n".join(blocks)


def _describe_address(address: ServerAddress) -> dict[str, Any]:
    """Return the shortest `[[servers]]` entry that loads as `address`."""
    required = address.model_dump(include={"name", "host", "base_port"})
    defaults = dict(ServerAddress.model_validate(required))
    return required | {name: value for name, value in address if value != defaults[name]}


def render_config(settings: ConfigFile) -> str:
    values = settings.model_dump(mode="json")
    servers = tomlkit.dumps({"servers": [_describe_address(item) for item in settings.servers]})
    sections = [
        "# Configuration of one layerfair server. Restart the server after changing it.\n"
        f"format_version = {settings.format_version}\n",
        _render_settings(values),
        f"{_ROUNDS_COMMENT}[rounds]\n{_render_settings(values['rounds'])}",
        f"[limits]\n{_render_settings(values['limits'])}",
        _SERVERS_COMMENT + servers,
    ]
    return "\n".join(sections)
