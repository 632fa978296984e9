"""The trained update that is not yet acknowledged, kept on disk so that a restart resends it."""

import json
import sys
from collections.abc import Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from layerfair._support.files import stage_file
from layerfair.client.download import Model
from layerfair.client.upload import DeltaFile
from layerfair.errors import ConfigurationError
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.tensors import Weights
from layerfair.tensors.model_file import map_weights, view_weights

FORMAT_VERSION = "1"


@dataclass(frozen=True)
class SavedUpdate:
    """`base` has the trained version's number and digest, and weights of zero."""

    base: Model
    delta: Weights
    evaluation: Evaluation


def save_update(
    path: Path, base: Model, trained: Mapping[str, Any], evaluation: Evaluation
) -> None:
    """Write the delta atomically, or raise InvalidUpdateError and write nothing."""
    metadata = {
        "format_version": FORMAT_VERSION,
        "version": str(base.version),
        "digest": base.digest,
        "evaluation": json.dumps(asdict(validate_evaluation(evaluation))),
    }
    blocks = DeltaFile(trained, base.published_weights, metadata).iterate_blocks()
    with stage_file(path) as temporary_path, temporary_path.open("wb") as file:
        file.writelines(blocks)


def load_update(path: Path) -> SavedUpdate:
    try:
        if sys.platform == "win32":  # It cannot delete a file that is mapped.
            delta, header = view_weights(np.fromfile(path, np.uint8))
        else:
            delta, header = map_weights(path)
        metadata = header.metadata
        if (format_version := metadata["format_version"]) != FORMAT_VERSION:
            raise ValueError(f"format_version is {format_version}, expected {FORMAT_VERSION}")
        zeros = {name: np.broadcast_to(np.float32(0), a.shape) for name, a in delta.items()}
        base = Model(int(metadata["version"]), metadata["digest"], zeros)
        return SavedUpdate(base, delta, Evaluation(**json.loads(metadata["evaluation"])))
    except (OSError, ValueError, KeyError) as error:
        raise ConfigurationError(
            f"cannot read the saved update {path}: {error}; delete the file to train again"
        ) from error
