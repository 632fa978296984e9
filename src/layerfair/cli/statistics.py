"""`layerfair statistics`."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair._support.files import replace_file
from layerfair._support.text import format_count
from layerfair.cli.output import format_time, print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)
from layerfair.errors import ConfigurationError

if TYPE_CHECKING:
    from layerfair.tables import StatisticsClient, StatisticsResult

app = typer.Typer(no_args_is_help=True, help="Compute statistics over the members' tables.")

Name = Annotated[str, typer.Argument(metavar="NAME")]
AnyKit = Annotated[
    Path | None,
    typer.Option("--kit", envvar="LAYERFAIR_KIT", help="A member's kit, or the administrator's."),
]
_SHOWN_CATEGORY_COUNT = 10


@contextmanager
def _open_client(
    kit: Path | None, timeout: float, is_member_allowed: bool = True
) -> Iterator["StatisticsClient"]:
    with connect(kit, timeout, is_member_allowed) as session:
        from layerfair.tables import StatisticsClient

        yield StatisticsClient(session.transport)


def _split_names(options: list[str] | None) -> list[str]:
    return [name.strip() for option in options or () for name in option.split(",")]


def _parse_histogram(option: str) -> tuple[str, list[float]]:
    column, _, edges = option.rpartition("=")
    try:
        if column:
            return column.strip(), [float(edge) for edge in edges.split(",")]
    except ValueError:
        pass
    raise ConfigurationError(f"--histogram is {option!r}; expected a form like amount=10,100,1000")


def _print_result(result: "StatisticsResult") -> None:
    typer.echo(f"{result.row_count} rows of {format_count(result.member_count, 'member')}.")
    if result.numeric:
        typer.echo()
        rows = (
            [name, item.count, item.missing_count, f"{item.mean:.6g}", f"{item.variance**0.5:.6g}"]
            for name, item in result.numeric.items()
        )
        print_table(["Column", ">Values", ">Missing", ">Mean", ">Standard deviation"], rows)
    for name, numeric in result.numeric.items():
        if histogram := numeric.histogram:
            typer.echo()
            bins = zip([None, *histogram.edges], [*histogram.edges, None], strict=True)
            rows = ([*edges, count] for edges, count in zip(bins, histogram.counts, strict=True))
            print_table([f">{name} from", ">Below", ">Rows"], rows)
    for name, column in result.categorical.items():
        typer.echo()
        counts = list(column.frequencies.items())
        if hidden := counts[_SHOWN_CATEGORY_COUNT:]:
            label = f"({len(hidden)} more; see --json)"
            counts[_SHOWN_CATEGORY_COUNT:] = [(label, sum(count for _, count in hidden))]
        counts += [("(rare)", column.other_count), ("(missing)", column.missing_count)]
        print_table([f" {name}" if name.startswith(">") else name, ">Rows"], counts)
    if result.withheld_columns:
        names = ", ".join(result.withheld_columns)
        typer.echo(f"\nToo few members have values, or varying ones, in: {names}.")


@app.command("request")
def request_statistics(
    name: Name,
    numeric: Annotated[
        list[str] | None, typer.Option(metavar="COLUMN,...", help="For a mean and a variance.")
    ] = None,
    categorical: Annotated[
        list[str] | None, typer.Option(metavar="COLUMN,...", help="For category frequencies.")
    ] = None,
    histogram: Annotated[
        list[str] | None,
        typer.Option(metavar="COLUMN=EDGE,...", help="A numeric column with a histogram."),
    ] = None,
    min_member_count: Annotated[
        int | None,
        typer.Option(
            "--min-members",
            help="The result, and each column, bin and category, needs this many members.",
            show_default="5",
        ),
    ] = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Ask the members for statistics of these columns."""
    from layerfair.protocol.statistics import DEFAULT_MIN_MEMBER_COUNT

    edges, numeric_columns = dict(map(_parse_histogram, histogram or ())), _split_names(numeric)
    if len(edges) < len(histogram or ()):
        raise ConfigurationError("--histogram names a column twice")
    numeric_columns += [column for column in edges if column not in numeric_columns]
    min_count = DEFAULT_MIN_MEMBER_COUNT if min_member_count is None else min_member_count
    with _open_client(kit, timeout, is_member_allowed=False) as client:
        client.create_request(name, numeric_columns, _split_names(categorical), edges, min_count)
    typer.echo(
        f"Requested {name}. Once at least {min_count} members have run\n"
        f"  layerfair statistics contribute {name} TABLE --kit KIT\n"
        f"publish the result with `layerfair statistics publish {name}`."
    )


@app.command("contribute")
def contribute_table(
    name: Name,
    table_path: Annotated[Path, typer.Argument(metavar="TABLE", help="A CSV or .xlsx file.")],
    replace: Annotated[
        bool, typer.Option("--replace", help="Replace this member's earlier contribution.")
    ] = False,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print all that would be sent, and send nothing.")
    ] = False,
    decimal: Annotated[
        str | None, typer.Option(help="The decimal mark, '.' or ',', if it is ambiguous.")
    ] = None,
    encoding: Annotated[str, typer.Option(help="Of a CSV file.")] = "utf-8",
    kit: Annotated[
        Path | None, typer.Option("--kit", envvar="LAYERFAIR_KIT", help="The member's kit.")
    ] = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """As a member, send a summary of your table. It counts once, however often it is sent."""
    with _open_client(kit, timeout) as client:
        if is_dry_run:
            summary = client.compute_contribution(
                name, table_path, decimal=decimal, encoding=encoding
            )
            print_json(summary.model_dump())
            return
        summary = client.contribute_table(
            name, table_path, replace=replace, decimal=decimal, encoding=encoding
        )
    typer.echo(f"Saved the summary of {format_count(summary.row_count, 'row')} for {name}.")


@app.command("publish")
def publish_result(
    name: Name,
    allow_extreme: Annotated[
        list[str] | None,
        typer.Option(metavar="COLUMN", help="Its members have confirmed its extreme values."),
    ] = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Pool the contributions into a final result. If it is interrupted, run it again."""
    with _open_client(kit, timeout, is_member_allowed=False) as client:
        _print_result(client.publish_result(name, allow_extreme=allow_extreme or ()))


@app.command("cancel")
def cancel_request(
    name: Name, kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS
) -> None:
    """End an unpublished request, and delete its contributions."""
    with _open_client(kit, timeout, is_member_allowed=False) as client:
        client.cancel_request(name)
    typer.echo(f"Cancelled {name}.")


@app.command("list")
def list_requests(
    kit: AnyKit = None, as_json: AsJson = False, timeout: Timeout = READ_TIMEOUT_SECONDS
) -> None:
    """List the requests, with how many members have contributed."""
    with _open_client(kit, timeout) as client:
        statuses = client.list_requests()
    if as_json:
        print_json([status.model_dump() for status in statuses])
        return
    rows = (
        [
            status.name,
            status.state,
            format_time(status.published_at or status.requested_at),
            status.member_count,
            status.request.min_member_count,
            ", ".join(status.request.columns),
        ]
        for status in statuses
    )
    print_table(["Name", "State", "Since", ">Members", ">Minimum", "Columns"], rows)


@app.command("show")
def show_result(
    name: Name,
    kit: AnyKit = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """Print a published result."""
    with _open_client(kit, timeout) as client:
        result = client.fetch_result(name)
    if as_json:
        print_json(result.model_dump())
    else:
        _print_result(result)


@app.command("export")
def export_preprocessing(
    name: Name,
    path: Annotated[Path, typer.Argument(metavar="FILE", dir_okay=False)],
    kit: AnyKit = None,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """Write a result's means, scales and vocabularies, for `layerfair.tables.Preprocessing`."""
    with _open_client(kit, timeout) as client:
        result = client.fetch_result(name)
    from layerfair.tables import Preprocessing

    preprocessing = Preprocessing.from_statistics(result)
    replace_file(path, preprocessing.to_json(), 0o644)
    typer.echo(f"Wrote {path}, with {format_count(preprocessing.feature_count, 'feature')}.")
    used_columns = preprocessing.standardizations.keys() | preprocessing.vocabularies.keys()
    if omitted := [
        c for c in (*result.categorical, *result.withheld_columns) if c not in used_columns
    ]:
        typer.echo(f"It omits these columns, which too few members share: {', '.join(omitted)}.")
