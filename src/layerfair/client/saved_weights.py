"""Versioned safetensors files in a member's state directory."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair._support.files import stage_file, sync_path
from layerfair.client.file_checksums import CHECKSUM_PLACEHOLDER, verify_checksum, write_checksum
from layerfair.client.state import translate_write_errors
from layerfair.errors import ConfigurationError
from layerfair.tensors import Weights
from layerfair.tensors.model_file import view_weights, write_model


def save_weights(
    path: Path, weights: Mapping[str, NDArray[Any]], format_version: str, metadata: dict[str, str]
) -> None:
    """Write `path` durably. Paths with the same text before the first hyphen need one lock."""
    # They share a staging name, so that interrupted writes do not accumulate.
    staged_path = path.with_name(f"{path.name.partition('-')[0]}.staged")
    metadata = {"format_version": format_version} | metadata | CHECKSUM_PLACEHOLDER
    with translate_write_errors(path):
        with stage_file(staged_path) as temporary_path:
            write_model(weights, temporary_path, metadata)
            write_checksum(temporary_path)
        staged_path.replace(path)
        sync_path(path.parent)


def read_saved_weights(path: Path, format_version: str) -> tuple[Weights, Mapping[str, str]]:
    """Return the memory-mapped weights and their metadata."""
    try:
        verify_checksum(content := np.asarray(np.memmap(path, np.uint8, mode="r")))
        weights, header = view_weights(content)
        if (saved_version := header.metadata.get("format_version")) != format_version:
            raise ValueError(f"format_version is {saved_version}, expected {format_version}")
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read {path}: {error}; delete the file") from error
    return weights, header.metadata
