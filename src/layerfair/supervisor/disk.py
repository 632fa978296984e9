"""The supervisor's durable record, stored beside the Raft log that it describes.

Every server counts up a sequence number on its disk and then announces it through etcd. Peers
write what they see to their own disks. A disk whose position is behind any peer's record of it
has therefore been rolled back, and an intact disk never is.
"""

import shutil
from pathlib import Path
from typing import Literal, NamedTuple

from pydantic import BaseModel, ConfigDict, ValidationError

from layerfair._support.files import delete_file, replace_file, sync_path
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.supervisor.etcd_process import has_raft_log


class Position(NamedTuple):
    """Increases over a server's whole life, also across rejoins."""

    join_revision: int = 0
    """The metadata revision when the member was added; 0 for a founding member."""
    sequence: int = 0


class DiskRecord(BaseModel):
    model_config = ConfigDict(frozen=True)

    format_version: Literal[1, 2] = 2
    """Version 2 has the same fields. It keeps a server of version 1 from starting on this disk."""
    server_name: str
    position: Position = Position()
    member_id: int | None = None
    """None until a founding member has learned its ID."""
    is_voter: bool = True
    observed_positions: dict[str, Position] = {}
    """The latest committed position of every server, this one included."""

    @property
    def is_founding(self) -> bool:
        """True until a founding member has reached its first quorum."""
        return self.position == Position()


def _get_record_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "record.json"


def _get_discarded_directory(config: ServerConfig) -> Path:
    return config.metadata_directory.with_suffix(".discarded")


def save_record(config: ServerConfig, record: DiskRecord) -> None:
    replace_file(_get_record_path(config), record.model_dump_json().encode())


def _read_record(path: Path) -> DiskRecord | None:
    try:
        return DiskRecord.model_validate_json(path.read_bytes())
    except FileNotFoundError:
        return None
    except ValidationError as error:
        for detail in error.errors():
            if detail["loc"] == ("format_version",):
                raise ConfigurationError(
                    f"{path} has format_version {detail['input']!r}; expected 1 or 2"
                ) from None
        return None


def list_recorded_servers(config: ServerConfig) -> list[str]:
    """Return the names of the servers whose positions this disk has recorded."""
    record = _read_record(_get_record_path(config))
    return list(record.observed_positions) if record else []


def load_record(config: ServerConfig) -> DiskRecord | None:
    """Return the record if the disk may hold a usable member. Consumes the bootstrap marker."""
    if config.bootstrap_marker_path.exists():
        if not any(config.data_directory.glob(f"{config.metadata_directory.name}*/[!.]*")):
            save_record(config, DiskRecord(server_name=config.address.name))
        delete_file(config.bootstrap_marker_path)
    record = _read_record(_get_record_path(config))
    if record is None or record.server_name != config.address.name:
        return None
    return record if record.is_founding or has_raft_log(config) else None


def discard_disk(config: ServerConfig) -> None:
    """Move the member's state aside atomically, so that no restart can use it.

    The first discarded state is kept until the rejoin completes, for manual recovery.
    """
    if not config.metadata_directory.exists():
        return
    if _get_discarded_directory(config).exists():
        delete_file(_get_record_path(config))
        shutil.rmtree(config.metadata_directory)
    else:
        config.metadata_directory.rename(_get_discarded_directory(config))
    sync_path(config.data_directory)


def delete_discarded_disk(config: ServerConfig) -> None:
    shutil.rmtree(_get_discarded_directory(config), ignore_errors=True)
