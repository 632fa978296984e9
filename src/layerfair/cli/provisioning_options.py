"""Options shared by the commands that provision a deployment."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, get_args

import typer

from layerfair.errors import ConfigurationError
from layerfair.protocol import policy, primary_metric
from layerfair.protocol.encodings import DEFAULT_STEP_ENCODING, STEP_BIT_COUNTS

if TYPE_CHECKING:
    from layerfair.config import RoundSettings, ServerAddress

Servers = Annotated[
    list[str] | None,
    typer.Option(
        "--server",
        "--servers",
        metavar="HOST[:PORT][@SITE]",
        help="A server's DNS name or IP address, the first of its six ports (7400), and its "
        "data center. Repeatable, or separated by commas.",
    ),
]
Members = Annotated[
    str, typer.Option(metavar="COUNT|CSV", help="A number of members, or a CSV file of their IDs.")
]
IdColumn = Annotated[
    str | None, typer.Option(help="Header of the CSV column of IDs.", show_default="member_id")
]
Layers = Annotated[
    list[str] | None,
    typer.Option(
        "--layer",
        metavar="NAME=PATTERN,...",
        help="Treat the matching tensors as one layer, such as 'head=fc1.*,fc2.*'. Repeatable.",
    ),
]
Buffers = Annotated[
    list[str] | None,
    typer.Option(
        "--buffer",
        metavar="PATTERN",
        help="Average the matching tensors as non-trainable statistics. Repeatable.",
    ),
]
Frozen = Annotated[
    list[str] | None,
    typer.Option(metavar="PATTERN", help="The matching tensors never change. Repeatable."),
]
RoundSeconds = Annotated[
    float | None, typer.Option(help="Seconds until a round closes.", show_default="600")
]
EvaluationTimeout = Annotated[
    float | None, typer.Option(help="Seconds to wait for all evaluations.", show_default="120")
]
MinUpdates = Annotated[
    int | None, typer.Option(help="Updates that a round needs to close.", show_default="1")
]
MaxStaleness = Annotated[
    int | None,
    typer.Option(
        help="Versions that an update may lag behind.",
        show_default=str(policy.DEFAULT_MAX_STALENESS),
    ),
]
RetainedVersions = Annotated[
    int | None,
    typer.Option(
        help="Model versions to keep.", show_default=str(policy.DEFAULT_RETAINED_VERSIONS)
    ),
]
Strategy = Annotated[
    str | None,
    typer.Option(
        help=f"One of {', '.join(get_args(policy.Strategy))}.", show_default=policy.DEFAULT_STRATEGY
    ),
]
StepEncoding = Annotated[
    str | None,
    typer.Option(
        help=f"Precision of the steps that members download: {', '.join(STEP_BIT_COUNTS)}. "
        "Each member sets that of its updates with upload_dtype.",
        show_default=DEFAULT_STEP_ENCODING,
    ),
]
ReleaseInterval = Annotated[
    int | None,
    typer.Option(
        help="Rounds between release candidates.", show_default=str(policy.DEFAULT_RELEASE_INTERVAL)
    ),
]
ReleaseApproval = Annotated[
    str | None,
    typer.Option(
        help="One of automatic, manual. With manual, only an administrator releases a model.",
        show_default="automatic",
    ),
]
PrimaryMetric = Annotated[
    str | None,
    typer.Option(
        help="The score of reports and releases: "
        f"{', '.join(get_args(primary_metric.PrimaryMetric))}.",
        show_default=primary_metric.DEFAULT_PRIMARY_METRIC,
    ),
]
AlertRate = Annotated[
    float | None,
    typer.Option(
        help="For recall_at_alert_rate: the share of the rows that a member flags.",
        show_default=str(primary_metric.DEFAULT_ALERT_RATE),
    ),
]


def parse_servers(servers: list[str]) -> list["ServerAddress"]:
    from layerfair.cluster.provisioning import parse_addresses

    return parse_addresses([host for item in servers for host in item.split(",")])


def resolve_member_ids(members: str, id_column: str | None) -> list[str]:
    from layerfair.cluster.member_list import generate_member_ids, read_member_list

    if members.removeprefix("-").isdecimal():
        return generate_member_ids(int(members))
    return read_member_list(Path(members), id_column)


def parse_layers(specifications: list[str] | None) -> dict[str, list[str]] | None:
    layers: dict[str, list[str]] = {}
    for specification in specifications or ():
        name, _, patterns = specification.partition("=")
        if not name or not patterns:
            raise ConfigurationError(f"--layer is {specification!r}; expected NAME=PATTERN,...")
        layers.setdefault(name.strip(), []).extend(item.strip() for item in patterns.split(","))
    return layers or None


def parse_round_settings(**options: float | str | None) -> "RoundSettings":
    from layerfair.config import RoundSettings, parse_settings

    values = {name: value for name, value in options.items() if value is not None}
    return parse_settings(RoundSettings, values, "invalid option")
