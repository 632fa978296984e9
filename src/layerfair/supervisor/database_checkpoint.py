"""Records a recent state of the retained database file, from which etcd could replay its log.

That file alone does not show which entries it has applied: when a snapshot replaces it, etcd
writes the snapshot's index to it. Its rows up to an earlier revision stay valid, unless it has
compacted them.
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
from layerfair.supervisor.log_history import LogHistory, get_entry_id
from layerfair.supervisor.log_requests import apply_alarms, find_revisions, is_membership_change
from layerfair.supervisor.stores import read_database_inode

CHECKPOINT_INTERVAL_SECONDS = 5.0
"""etcd compacts only revisions that are a minute old, so a checkpoint's rows usually survive."""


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


def read_retained_state(
    config: ServerConfig, checkpoint: Checkpoint, history: LogHistory
) -> Buckets | None:
    """Return a state to replay from, if the checkpoint's file was replaced and is intact."""
    path = get_retained_database_path(config)
    with suppress(FileNotFoundError):
        is_replaced = get_database_path(config).stat().st_ino != (inode := path.stat().st_ino)
        if is_replaced and inode == checkpoint.inode and (later := read_buckets(path)):
            return _select_state(checkpoint.decode_buckets(), later, history)
    return None


def get_applied_index(buckets: Buckets) -> int:
    return int.from_bytes(buckets[b"meta"].get(b"consistent_index", b""))


def _get_compaction_revision(buckets: Buckets) -> int:
    return int.from_bytes(buckets[b"meta"].get(b"scheduledCompactRev", b"")[:8])


def _select_rows(buckets: Buckets, revision: int) -> Rows:
    """The first 8 bytes of a row's key are the revision of its transaction."""
    return {k: v for k, v in buckets[b"key"].items() if int.from_bytes(k[:8]) <= revision}


def _select_state(earlier: Buckets, later: Buckets, history: LogHistory) -> Buckets | None:
    """Return None if `later` is behind `earlier`."""
    last_key = max(earlier[b"key"], default=b"")
    revision = max(int.from_bytes(last_key[:8]), _get_compaction_revision(earlier))
    if _get_compaction_revision(later) > revision:
        return _select_compacted_state(earlier, later, history)
    if last_key in later[b"key"] or revision == _get_compaction_revision(earlier):
        return earlier | {b"key": _select_rows(later, revision)}
    return None


def _select_compacted_state(
    earlier: Buckets, later: Buckets, history: LogHistory
) -> Buckets | None:
    """`later` lacks rows of `earlier`, so the log must show the index of one of its revisions."""
    base_index = get_applied_index(earlier)
    entries = history.list_entries_after(base_index)
    changes = [offset for offset, entry in enumerate(entries) if is_membership_change(entry)]
    for offset, revision in find_revisions(entries, later[b"key"], _get_compaction_revision(later)):
        # The members must be those after that entry. `later` may have applied any later change.
        if changes and changes[0] <= offset < changes[-1]:
            continue
        source = earlier if changes and offset < changes[0] else later
        term, index = get_entry_id(entries[offset])
        meta = source[b"meta"] | {k: v for k, v in later[b"meta"].items() if b"CompactRev" in k}
        meta[b"consistent_index"] = index.to_bytes(8)
        if b"term" in meta:  # From etcd 3.5 on.
            meta[b"term"] = term.to_bytes(8)
        alarms = apply_alarms(earlier.get(b"alarm", {}), entries[: offset + 1])
        return source | {b"key": _select_rows(later, revision), b"meta": meta, b"alarm": alarms}
    return None
