"""Options shared by the commands that talk to a running deployment."""

import os
from contextlib import AbstractContextManager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL

if TYPE_CHECKING:
    from layerfair.admin.session import AdminSession

_DEFAULT_KIT_DIRECTORIES = (Path("deployment/admin"), Path("admin"))
READ_TIMEOUT_SECONDS = 10.0
WRITE_TIMEOUT_SECONDS = 30.0

KitDirectory = Annotated[
    Path | None,
    typer.Option(
        "--kit",
        envvar="LAYERFAIR_KIT",
        help="The administrator kit.",
        show_default="deployment/admin or admin",
    ),
]
Timeout = Annotated[
    float, typer.Option(min=0, help="Seconds to retry while no server makes progress.")
]
ModelName = Annotated[
    str, typer.Option("--model", envvar="LAYERFAIR_MODEL", help="One of `layerfair models list`.")
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def connect(
    kit_directory: Path | None,
    timeout: float,
    is_member_allowed: bool = False,
    model_name: str = DEFAULT_MODEL,
) -> AbstractContextManager["AdminSession"]:
    # These commands do no arithmetic, and OpenBLAS would start a spinning thread for each core.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from layerfair.admin.session import open_session

    defaults = (path for path in _DEFAULT_KIT_DIRECTORIES if (path / "kit.json").is_file())
    if (kit_directory := kit_directory or next(defaults, None)) is None:
        raise ConfigurationError(
            "no kit was found; pass --kit DIRECTORY or set LAYERFAIR_KIT. "
            "`layerfair init` writes the administrator kit to deployment/admin"
        )
    return open_session(kit_directory, timeout, is_member_allowed, model_name)
