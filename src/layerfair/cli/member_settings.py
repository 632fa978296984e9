"""`layerfair member settings`."""

import json
import re
from typing import Annotated, Any

import typer

from layerfair.cli.assignments import parse_assignments
from layerfair.cli.output import print_json, print_table
from layerfair.cli.session_options import (
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    ModelName,
    Timeout,
    connect,
)
from layerfair.protocol.models import DEFAULT_MODEL


def _parse_value(text: str | None) -> Any:
    """Parse JSON, booleans in any case and Python's floats. Anything else stays text."""
    if text is None:
        return None
    if re.fullmatch(r"[+-]?([0-9]+\.[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?", text):
        return float(text)
    try:
        return json.loads(text.lower() if text.lower() in ("true", "false") else text)
    except ValueError:
        return text


def set_member_settings(
    assignments: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[NAME=VALUE]...",
            help="Such as learning_rate=0.01. NAME=default returns to each member's own value.",
        ),
    ] = None,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Change the settings that members receive with each download, and show all of them."""
    patch = {name: _parse_value(text) for name, text in parse_assignments(assignments).items()}
    with connect(kit, timeout, model_name=model_name) as session:
        path = "/v1/admin/member-settings"
        settings = session.apply("PATCH", path, patch) if patch else session.get(path)
    if as_json:
        print_json(settings)
    else:
        print_table(["Setting", "Value"], ([name, repr(value)] for name, value in settings.items()))
