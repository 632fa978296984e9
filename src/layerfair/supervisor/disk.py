"""The supervisor's durable record, stored beside the Raft log that it describes.

Every server counts up a sequence number on its disk and then announces it through etcd. Peers
write what they see to their own disks. A disk whose position is behind any peer's record of it
has therefore been rolled back, and an intact disk never is.
"""

import errno
import json
import shutil
from pathlib import Path
from typing import Literal, NamedTuple

from pydantic import BaseModel, ConfigDict, ValidationError

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import delete_file, replace_file, sync_descriptor, sync_path
from layerfair.config import ServerConfig
from layerfair.deployment_identity import check_deployment_id
from layerfair.errors import ConfigurationError

_FIELDS_BEFORE_CHECKSUMS = {
    "format_version",
    "server_name",
    "position",
    "member_id",
    "is_voter",
    "observed_positions",
}


class Position(NamedTuple):
    """Increases over a server's whole life, also across rejoins."""

    join_revision: int = 0
    """The metadata revision when the member was added; 0 for a founding member."""
    sequence: int = 0


class CleanStop(BaseModel):
    """See `clean_stop`."""

    model_config = ConfigDict(frozen=True)

    position: Position
    last_entry: tuple[int, int]
    """The term and index of an entry that the Raft log had."""
    tokens: dict[str, str]
    """By the name of the witness."""
    generations: dict[str, int] = {}
    """Of the witnesses' machines, by name. A missing one is 0."""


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
    deployment_id: str | None = None
    """None if an earlier release wrote the record. Such a release ignores this and the rest."""
    log_index: int = 0
    """A committed entry that the Raft log holds durably."""
    fault: str | None = None
    """Why the member must never vote again."""
    is_rollback_accepted: bool = False
    """The disk is an old copy that the operator wants to use. Ends with its first quorum."""
    clean_stop: CleanStop | None = None

    @property
    def latest_stop(self) -> CleanStop | None:
        """None once the member has had a quorum since."""
        stop = self.clean_stop
        return stop if stop and stop.position == self.position else None

    @property
    def is_founding(self) -> bool:
        """True until a founding member has reached its first quorum."""
        return self.position == Position()

    @property
    def may_be_voter(self) -> bool:
        """A learner advances `position` before it requests its promotion."""
        return self.is_voter or self.position.sequence > 0


def get_record_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "record.json"


def _get_discarded_directory(config: ServerConfig) -> Path:
    return config.metadata_directory.with_suffix(".discarded")


def save_record(config: ServerConfig, record: DiskRecord) -> None:
    """On a full disk, overwrite the record in place, since etcd votes on in its preallocated log.

    A torn write fails the checksum, which makes the server rejoin.
    """
    path, content = get_record_path(config), add_checksum(record.model_dump_json().encode())
    try:
        replace_file(path, content)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not path.exists():
            raise
        with path.open("r+b") as file:
            file.write(content.ljust(path.stat().st_size))
            file.flush()
            sync_descriptor(file.fileno())


def read_record(config: ServerConfig) -> DiskRecord | None:
    """Return None if the record is missing or damaged.

    Raises ConfigurationError if another deployment or a newer release wrote it.
    """
    if (file := read_json_file(path := get_record_path(config))) is None:
        return None
    if not file.is_verified and set(json.loads(file.content)) != _FIELDS_BEFORE_CHECKSUMS:
        return None
    try:
        record = DiskRecord.model_validate_json(file.content)
    except ValidationError as error:
        for detail in error.errors():
            if file.is_verified and detail["loc"] == ("format_version",):
                raise ConfigurationError(
                    f"{path} has format_version {detail['input']!r}; expected 1 or 2"
                ) from None
        return None
    check_deployment_id(config, record.deployment_id, path)
    return record


def load_record(config: ServerConfig) -> DiskRecord | None:
    """Return the record if it is this server's."""
    record, name = read_record(config), config.address.name
    return record if record and record.server_name == name else None


def discard_disk(config: ServerConfig) -> None:
    """Move the member's state aside atomically, so that no restart can use it.

    The first discarded state is kept until the rejoin completes, for manual recovery.
    """
    if not config.metadata_directory.exists():
        return
    if _get_discarded_directory(config).exists():
        delete_file(get_record_path(config))
        shutil.rmtree(config.metadata_directory)
    else:
        config.metadata_directory.rename(_get_discarded_directory(config))
    sync_path(config.data_directory)


def delete_discarded_disk(config: ServerConfig) -> None:
    shutil.rmtree(_get_discarded_directory(config), ignore_errors=True)
