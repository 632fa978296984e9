"""The trained update that is not yet acknowledged, kept on disk so that a restart resends it."""

import json
import logging
import sys
from collections.abc import Callable, Collection, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from layerfair._support.files import delete_file, stage_file
from layerfair.client.delta_file import DeltaFile, UploadDtype, create_delta_file
from layerfair.client.download import Model
from layerfair.client.errors import DamagedFileError
from layerfair.client.file_checksums import (
    CHECKSUM_KEY,
    CHECKSUM_PLACEHOLDER,
    verify_checksum,
    write_checksum,
)
from layerfair.client.state import translate_write_errors
from layerfair.errors import ConfigurationError, InvalidUpdateError
from layerfair.protocol.encodings import LOCAL_METADATA_KEY
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.tensors.model_file import view_weights

logger = logging.getLogger("layerfair.client")

FORMAT_VERSION = "2"


@dataclass(frozen=True)
class SavedUpdate:
    """`base` has the trained version's number and digest, but no weights."""

    base: Model
    file: DeltaFile
    evaluation: Evaluation
    update_id: str
    is_private: bool | None = None
    """Whether it has the noise of Opacus or `add_noise`. None in the files of 0.5.0 and earlier."""


def get_update_id(version: int, digest: str, attempt_number: int = 1) -> str:
    return f"version-{version}-{digest[:12]}" + (f"-{attempt_number}" if attempt_number > 1 else "")


def save_update(
    path: Path,
    base: Model,
    trained: Mapping[str, Any],
    evaluation: Evaluation,
    upload_dtype: UploadDtype,
    attempt_number: int = 1,
    local_names: Collection[str] = (),
    is_private: bool = False,
) -> None:
    """Write the delta atomically, or raise InvalidUpdateError and write nothing."""
    metadata = {
        "format_version": FORMAT_VERSION,
        "version": str(base.version),
        "digest": base.digest,
        "evaluation": json.dumps(asdict(validate_evaluation(evaluation))),
        "attempt_number": str(attempt_number),
        "is_private": json.dumps(is_private),
        **CHECKSUM_PLACEHOLDER,
    }
    blocks = create_delta_file(base, trained, upload_dtype, metadata, local_names).iterate_blocks()
    with translate_write_errors(path), stage_file(path) as temporary_path:
        with temporary_path.open("wb") as file:
            file.writelines(blocks)
        write_checksum(temporary_path)


def load_update(path: Path, upload_dtype: UploadDtype) -> SavedUpdate:
    """Return the update with the values that any earlier attempt sent."""
    try:
        if sys.platform == "win32":  # It cannot delete a file that is mapped.
            content = np.fromfile(path, np.uint8)
        else:
            content = np.asarray(np.memmap(path, np.uint8, mode="r"))
        verify_checksum(content)
        delta, header = view_weights(content)
        metadata = header.metadata
        if (format_version := metadata["format_version"]) not in ("1", FORMAT_VERSION):
            raise ConfigurationError(
                f"cannot read the saved update {path}: format_version is {format_version}, "
                f"expected 1 or {FORMAT_VERSION}; delete the file to train again"
            )
        # Format 1 holds float32 values, which were rounded to bfloat16 only while being sent.
        is_bfloat16 = (format_version == "1" and upload_dtype == "bfloat16") or any(
            location.dtype_code == "BF16" for location in header.locations.values()
        )
        encoded = {name: delta.pop(name) for name in list(delta) if delta[name].dtype == np.uint8}
        file = DeltaFile(
            delta,
            {name: np.broadcast_to(np.float32(0), array.shape) for name, array in delta.items()},
            encoded,
            {key: value for key, value in metadata.items() if key.startswith("layerfair.")},
            "bfloat16" if is_bfloat16 else "float32",
        )
        if CHECKSUM_KEY not in metadata:
            file.validate()
        base = Model(int(metadata["version"]), metadata["digest"], {})
        update_id = get_update_id(base.version, base.digest, int(metadata.get("attempt_number", 1)))
        evaluation = Evaluation(**json.loads(metadata["evaluation"]))
        is_private = json.loads(metadata.get("is_private", "null"))
        return SavedUpdate(base, file, evaluation, update_id, is_private)
    except ConfigurationError:
        raise
    except (OSError, ValueError, KeyError, TypeError, InvalidUpdateError) as error:
        raise (ConfigurationError if isinstance(error, OSError) else DamagedFileError)(
            f"cannot read the saved update {path}: {error}; delete the file to train again"
        ) from error


def discard_disclosing_update(
    path: Path, upload_dtype: UploadDtype, is_private: bool, is_local: Callable[[str], bool]
) -> None:
    """Delete an earlier run's update if it discloses what this run's options protect."""
    if not path.exists():
        return
    update = load_update(path, upload_dtype)
    header = update.file.header
    sent_names = header.locations.keys() - json.loads(header.metadata.get(LOCAL_METADATA_KEY, "[]"))
    if is_private and not update.is_private:
        reason = "it is not known to have the noise of Opacus or add_noise"
    # The earliest releases did not name their local tensors.
    elif update.is_private is not None and (names := sorted(filter(is_local, sent_names))):
        reason = f"it has the change of {names[0]!r}, which is now a local tensor"
    else:
        return
    logger.warning("discarding the unsent update of version %d: %s", update.base.version, reason)
    with translate_write_errors(path):
        delete_file(path)


def discard_damaged_update(path: Path, upload_dtype: UploadDtype) -> None:
    """Delete an update that cannot be sent. If an earlier attempt was admitted, that one stands."""
    try:
        if path.exists():
            load_update(path, upload_dtype)
    except DamagedFileError as error:
        logger.warning("discarding the damaged update %s: %s", path, error.__cause__)
        with translate_write_errors(path):
            delete_file(path)
