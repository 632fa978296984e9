"""`layerfair worker`."""

import logging
import pkgutil
import sys
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated, Any

import typer

from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL


def create_module(option: str, name: str) -> Any:
    from torch import nn

    sys.path.insert(0, str(Path.cwd()))
    try:
        target = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise ConfigurationError(f"cannot import {option} {name}: {error}") from error
    model = target() if callable(target) and not isinstance(target, nn.Module) else target
    if not isinstance(model, nn.Module):
        raise ConfigurationError(
            f"{option} {name} must give a torch.nn.Module, received {type(model).__name__}"
        )
    return model


def start_worker(
    kit: Annotated[
        Path, typer.Argument(help="A kit with the role worker, or the administrator kit.")
    ],
    model: Annotated[
        str | None,
        typer.Option(
            metavar="MODULE:NAME",
            help="The model's class, or a function without arguments that returns the model. "
            "By default, the program in the model file is run.",
        ),
    ] = None,
    model_name: Annotated[
        str, typer.Option(help="One of `layerfair models list`.")
    ] = DEFAULT_MODEL,
) -> None:
    """Compute the stand-in updates of absent members, until interrupted."""
    if not find_spec("torch"):
        raise ConfigurationError("a worker needs PyTorch; install layerfair[torch]")
    from layerfair.torch import run_worker

    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("layerfair.worker").setLevel(logging.INFO)
    run_worker(
        kit, None if model is None else create_module("--model", model), model_name=model_name
    )
