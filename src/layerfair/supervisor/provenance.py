"""Tracks whether the local database is an independent witness in a comparison.

A Raft snapshot copies the leader's database with all of its damage. Until a comparison has shown
that the copy is right, it and its source count as one vote.
"""

import os
from collections.abc import Iterable
from contextlib import suppress

from pydantic import BaseModel, ValidationError

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file
from layerfair.config import ServerConfig
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.stores import read_database_inode


class _ProvenanceFile(BaseModel):
    independent_inode: int | None = None
    """Of a database file that is known to be no unchecked copy. A snapshot replaces the file."""
    dissenter_names: tuple[str, ...] = ()


class Provenance:
    """Create it, and save it, before etcd starts. Its file is discarded with the database."""

    def __init__(self, config: ServerConfig) -> None:
        self.acceptance_path = config.metadata_directory / "accept-database.marker"
        """The operator creates this file to accept a copy that nothing else can verify."""
        self._config = config
        self._database_path = get_database_path(config)
        self._path = config.metadata_directory / "provenance-v1.json"
        self._state = _ProvenanceFile()
        with suppress(OSError, ValidationError):
            if (file := read_json_file(self._path)) and file.is_verified:
                self._state = _ProvenanceFile.model_validate_json(file.content)
        self._saved_state: _ProvenanceFile | None = self._state
        if not os.path.lexists(self._path):  # A new member, or a database of an earlier release.
            self._saved_state = None
            self.set_independent_inode(self.read_inode())

    @property
    def dissenter_names(self) -> tuple[str, ...]:
        """The servers with which a dispute is undecided. Their absence does not end it."""
        return self._state.dissenter_names

    def read_inode(self) -> int | None:
        return read_database_inode(self._config)

    def is_copy(self) -> bool:
        """Return whether a snapshot may have supplied the database, and nothing has checked it.

        etcd writes a `.snap` file before it installs a snapshot, and always keeps the newest.
        """
        inode = self.read_inode()
        if not any(self._database_path.parent.glob("*.snap")):
            self.set_independent_inode(inode)
        elif inode != self._state.independent_inode:
            self.set_independent_inode(None)  # The next snapshot can reuse the number.
        return self._state.independent_inode is None

    def set_independent_inode(self, inode: int | None) -> None:
        self._state = self._state.model_copy(update={"independent_inode": inode})

    def set_dissenters(self, names: Iterable[str]) -> None:
        self._state = self._state.model_copy(update={"dissenter_names": tuple(names)})

    def save_changes(self) -> None:
        if (state := self._state) != self._saved_state:
            with suppress(OSError):  # On a full disk, the state lasts until etcd restarts.
                replace_file(self._path, add_checksum(state.model_dump_json().encode()))
                self._saved_state = state
