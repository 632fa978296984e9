"""Records a recent state of the retained database file, from which etcd could replay its log.

That file alone does not show which entries it has applied: when a snapshot replaces it, etcd
writes the snapshot's index to it. Its rows up to an earlier revision stay valid.
"""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from pydantic import BaseModel, ValidationError

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file
from layerfair.config import ServerConfig
from layerfair.supervisor.bolt_file import Buckets, Rows, read_buckets
from layerfair.supervisor.content_digest import ContentDigest
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.key_repair import get_retained_database_path
from layerfair.supervisor.stores import read_database_inode

CHECKPOINT_INTERVAL_SECONDS = 5.0
"""etcd compacts only revisions that are a minute old, so the rows of a checkpoint survive."""


class Checkpoint(BaseModel):
    inode: int | None
    """Of the database file. None if its rows are known to be damaged."""
    is_copy: bool
    digest: ContentDigest | None
    hex_buckets: dict[str, dict[str, str]]
    """Those of one transaction. Of the bucket `key`, only the revision of the last row."""

    def decode_buckets(self) -> Buckets:
        return {
            bytes.fromhex(name): {bytes.fromhex(k): bytes.fromhex(v) for k, v in rows.items()}
            for name, rows in self.hex_buckets.items()
        }


def _get_checkpoint_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "checkpoint-v1.json"


def load_checkpoint(config: ServerConfig) -> Checkpoint | None:
    with suppress(OSError, ValidationError):
        if (file := read_json_file(_get_checkpoint_path(config))) and file.is_verified:
            return Checkpoint.model_validate_json(file.content)
    return None


def save_checkpoint(
    config: ServerConfig, digest: ContentDigest | None, is_copy: bool, is_damaged: bool
) -> None:
    """Keep the previous checkpoint unless the database is the retained file, and is readable."""
    with suppress(OSError):  # On a full disk, for example.
        inode = get_retained_database_path(config).stat().st_ino
        buckets = read_buckets(get_retained_database_path(config), has_all_rows=False)
        # etcd renames a snapshot over the file before it writes that snapshot's index to it.
        if buckets and inode == read_database_inode(config):
            buckets[b"key"] = dict.fromkeys(buckets[b"key"], b"")
            checkpoint = Checkpoint(
                inode=None if is_damaged else inode,
                is_copy=is_copy,
                digest=replace(digest, inode=None) if digest and digest.inode == inode else None,
                hex_buckets={
                    name.hex(): {key.hex(): value.hex() for key, value in rows.items()}
                    for name, rows in buckets.items()
                },
            )
            if checkpoint != load_checkpoint(config):
                content = add_checksum(checkpoint.model_dump_json().encode())
                replace_file(_get_checkpoint_path(config), content)


def read_retained_rows(config: ServerConfig, checkpoint: Checkpoint) -> Rows | None:
    """Return the rows of the checkpoint, if a snapshot has replaced its file and that is intact."""
    path = get_retained_database_path(config)
    with suppress(FileNotFoundError):
        if get_database_path(config).stat().st_ino != path.stat().st_ino == checkpoint.inode:
            return select_rows(checkpoint.decode_buckets(), read_buckets(path))
    return None


def select_rows(earlier: Buckets, later: Buckets) -> Rows | None:
    """Return None if `later` is behind `earlier`, or has compacted some of its live entries."""
    if not later:
        return None
    last_key, rows = max(earlier[b"key"], default=b""), later[b"key"]
    # The first 8 bytes of a row's key are the revision of its transaction.
    earlier_compaction, later_compaction = (
        buckets[b"meta"].get(b"scheduledCompactRev", b"")[:8] for buckets in (earlier, later)
    )
    has_last_row = last_key in rows or last_key[:8] <= earlier_compaction
    if not has_last_row or later_compaction > max(last_key[:8], earlier_compaction):
        return None
    return {key: message for key, message in rows.items() if key <= last_key}
