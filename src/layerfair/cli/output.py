"""Plain-text output. It has no markup, so names stay text, and it is never wrapped or cut."""

import json
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from typing import Any

import typer


def print_json(document: Any) -> None:
    typer.echo(json.dumps(document, indent=2))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. A header that starts with ">" marks a right-aligned one."""
    from rich.cells import cell_len

    lines = [[header.removeprefix(">") for header in headers]]
    lines += [["-" if cell is None else str(cell) for cell in row] for row in rows]
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]

    def pad_cell(cell: str, width: int, header: str) -> str:
        padding = " " * (width - cell_len(cell))
        return padding + cell if header.startswith(">") else cell + padding

    typer.echo(
        "\n".join("  ".join(map(pad_cell, line, widths, headers)).rstrip() for line in lines)
    )


def format_percentage(fraction: float | None) -> str:
    return "-" if fraction is None else f"{100 * fraction:.1f}%"


def format_score(value: float | None) -> str:
    """Format a loss or a named score with four significant digits."""
    return "-" if value is None else f"{value:#.4g}".removesuffix(".")


def format_time(timestamp: float) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M:%SZ}"


def format_size(byte_count: int) -> str:
    from rich.filesize import decimal

    return decimal(byte_count)
