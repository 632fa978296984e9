"""What an administrator kit records for a later restore, since a backup may predate it.

A record only grows. Restores and moves link their directory to their source's, and the linked kits
share their records, so it does not matter which of them a command or a restore uses.
"""

import json
import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal
from urllib.parse import quote, unquote_to_bytes

from layerfair._support.files import create_directory, replace_file
from layerfair._support.serialization import decode_json, encode_json
from layerfair.client.state import get_state_directory, get_user_state_directory, lock_file
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import ORIGIN_FILE_NAME, Kit, is_same_certificate, load_kit

logger = logging.getLogger(__name__)

_FILE_NAME = "record.json"
MOVE_KIT_NAME = "move"
MOVE_SOURCE_FILE_NAME = "source-directory"  # Relative to the new deployment's directory.


@dataclass(frozen=True)
class KitRecord:
    format_version: Literal[1] = 1
    revoked_hashes: frozenset[str] = frozenset()
    """Of the credentials that a command has rotated, revoked or tried to revoke."""
    highest_version: int = 0
    """The highest version at which a restore has started."""
    issued_serials: frozenset[str] = frozenset()
    """Of the certificates that commands after `init` have issued, whether or not they were used."""
    predecessors: frozenset[str] = frozenset()
    """Like `successors`, percent-encoded paths of kits, relative to this one."""
    successors: frozenset[str] = frozenset()
    successor_ids: frozenset[str] = frozenset()
    """A path only locates a successor. Another deployment's directory may have reused it."""
    deployment_id: str | None = None
    """This kit's, if a restore or a move has written it since 0.5."""
    announced_urls: frozenset[str] = frozenset()
    """Of earlier servers, restores and prepared moves. Members may still have them."""

    def merge(self, other: "KitRecord") -> "KitRecord":
        return KitRecord(
            revoked_hashes=self.revoked_hashes | other.revoked_hashes,
            highest_version=max(self.highest_version, other.highest_version),
            issued_serials=self.issued_serials | other.issued_serials,
            predecessors=self.predecessors | other.predecessors,
            successors=self.successors | other.successors,
            successor_ids=self.successor_ids | other.successor_ids,
            deployment_id=self.deployment_id or other.deployment_id,
            announced_urls=self.announced_urls | other.announced_urls,
        )


def is_writable(kit: Kit) -> bool:
    return os.access(kit.directory, os.W_OK)


def _get_fallback_directory(kit: Kit) -> Path:
    return get_state_directory(kit, get_user_state_directory())


def get_record_directory(kit: Kit) -> Path:
    """Return the kit's directory or, if that is not writable, the user's state directory."""
    if is_writable(kit):
        return kit.directory
    try:
        create_directory(directory := _get_fallback_directory(kit))
    except OSError as error:
        raise ConfigurationError(
            f"{kit.directory} is not writable, and neither is the state directory ({error}). A "
            "later restore needs this command's record, so make the kit writable, or set "
            "XDG_STATE_HOME to a writable directory that you keep"
        ) from error
    return directory


@contextmanager
def lock_records(directory: Path) -> Iterator[None]:
    """No request is sent under this lock, so a stalled command cannot delay a revocation."""
    with lock_file(directory / ".record.lock"):
        yield


def _read_file(directory: Path) -> KitRecord:
    path = directory / _FILE_NAME
    if not os.path.exists(path):  # Unlike Path.exists, also if a parent is not accessible.
        return KitRecord()
    try:
        record = decode_json(KitRecord, content := path.read_bytes(), is_partial=True)
        marks = json.loads(content).get("version_marks", ())  # Written by 0.4.
        return record.merge(KitRecord(highest_version=max([0, *(m["version"] for m in marks)])))
    except (ValueError, KeyError, TypeError) as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from None


def extend_file(directory: Path, addition: KitRecord) -> bool:
    """Return whether the record in `directory` has changed."""
    with lock_records(directory):
        if (merged := (record := _read_file(directory)).merge(addition)) != record:
            replace_file(directory / _FILE_NAME, encode_json(merged), inherits_owner=True)
    return merged != record


def encode_link(source_directory: Path, target_directory: Path) -> frozenset[str]:
    path = os.path.relpath(target_directory.resolve(), source_directory.resolve())
    return frozenset([quote(os.fsencode(path))])


def is_in_deployment(kit: Kit) -> bool:
    """Return whether `kit` is the administrator kit of a deployment directory."""
    directory = kit.directory.resolve()
    return directory.name == "admin" and os.path.isdir(directory.with_name("servers"))


def _resolve_links(directory: Path, links: frozenset[str]) -> set[Path]:
    return {
        Path(os.path.realpath(directory / os.fsdecode(unquote_to_bytes(link)))) for link in links
    }


def _is_successor(other: Kit, kit: Kit) -> bool:
    """Return whether `other`, at the path of a successor of `kit`, is that successor."""
    record = _read_file(other.directory)
    if record.deployment_id:
        return record.deployment_id in _read_file(kit.directory).successor_ids
    # 0.4 recorded no IDs, so its links count only if they are mutual.
    return kit.directory.resolve() in _resolve_links(other.directory, record.predecessors)


def _relink_moved_kit(kit: Kit, old_directory: Path) -> None:
    """Link `kit` again, in both directions, to the kits that it reached from `old_directory`."""
    record, certificate = _read_file(kit.directory), kit.ca_path.read_bytes()
    for link in record.predecessors | record.successors:
        with suppress(ValueError, OSError):  # Includes ConfigurationError.
            other = load_kit(os.path.normpath(old_directory / os.fsdecode(unquote_to_bytes(link))))
            saved = _read_file(other.directory)
            links = saved.successors if link in record.predecessors else saved.predecessors
            # Another directory may have reused the path.
            is_mutual = old_directory in _resolve_links(other.directory, links)
            if is_mutual and is_same_certificate(other.ca_path.read_bytes(), certificate):
                earlier, later = (other, kit) if link in record.predecessors else (kit, other)
                if is_writable(earlier):
                    links = encode_link(earlier.directory, later.directory)
                    extend_file(earlier.directory, KitRecord(successors=links))
                if is_writable(later):
                    links = encode_link(later.directory, earlier.directory)
                    extend_file(later.directory, KitRecord(predecessors=links))


def repair_links(kit: Kit) -> None:
    """Link a deployment directory's kit, if a release before 0.4 wrote it or it was renamed."""
    if not is_in_deployment(kit):
        return
    directory = kit.directory.resolve()
    with suppress(OSError, ConfigurationError):  # A read-only kit stays as it is.
        origin_path = directory / ORIGIN_FILE_NAME
        if not (origin_path.exists() and os.path.exists(origin_path.read_bytes())):
            if origin_path.exists():
                _relink_moved_kit(kit, Path(os.fsdecode(origin_path.read_bytes())))
            with lock_records(directory):
                replace_file(origin_path, os.fsencode(directory), inherits_owner=True)
        source_path = directory / MOVE_KIT_NAME / MOVE_SOURCE_FILE_NAME
        if source_path.exists() and not _read_file(directory).predecessors:
            source = load_kit(directory.parent / os.fsdecode(source_path.read_bytes()) / "admin")
            if is_same_certificate(source.ca_path.read_bytes(), kit.ca_path.read_bytes()):
                if is_writable(source):
                    link = encode_link(source.directory, directory)
                    extend_file(source.directory, KitRecord(successors=link))
                link = encode_link(directory, source.directory)
                urls = frozenset(source.server_urls)
                extend_file(directory, KitRecord(predecessors=link, announced_urls=urls))


def list_linked_kits(
    kit: Kit, includes_predecessors: bool = True, includes_originals: bool = True
) -> list[Kit]:
    """Return `kit` and the kits that its links reach, if they still exist with the same authority.

    A named credential's kit is linked to the administrator kit of the directory that holds it.
    A copy of an administrator kit is linked to its original.
    """
    certificate, kits = kit.ca_path.read_bytes(), [kit]
    visited = {kit.directory.resolve()}
    for current in kits:
        record = _read_file(current.directory)
        links = set(record.successors).union(record.predecessors if includes_predecessors else ())
        if includes_originals and (path := current.directory / ORIGIN_FILE_NAME).exists():
            links.add(quote(path.read_bytes()))
        if current.credential_name:
            links.add("../../admin")
        for link in sorted(links):
            with suppress(ValueError, OSError):  # Includes ConfigurationError.
                path = (current.directory / os.fsdecode(unquote_to_bytes(link))).resolve()
                if path not in visited:
                    linked = load_kit(path)
                    is_successor = not includes_predecessors and link in record.successors
                    if is_successor and not _is_successor(linked, current):
                        continue
                    visited.add(path)
                    if is_same_certificate(linked.ca_path.read_bytes(), certificate):
                        kits.append(linked)
    return kits


def list_record_directories(kit: Kit) -> list[Path]:
    """Return every directory in which a command may have recorded something for `kit`."""
    return [*(linked.directory for linked in list_linked_kits(kit)), _get_fallback_directory(kit)]


def read_record(kit: Kit) -> KitRecord:
    """Return the union of the linked kits' records, without the links."""
    union = KitRecord()
    for directory in list_record_directories(kit):
        union = union.merge(_read_file(directory))
    return KitRecord(
        revoked_hashes=union.revoked_hashes,
        highest_version=union.highest_version,
        issued_serials=union.issued_serials,
        announced_urls=union.announced_urls,
    )


def write_to_records(kit: Kit, write_file: Callable[[Path], bool], is_empty: bool = False) -> None:
    """Call `write_file` with the directories of `kit` and of the linked kits, which may outlive it.

    It returns whether it has changed a file. If no link leads to a deployment directory, a restore
    finds the file in the user's state directory, unless `is_empty`.
    """
    if write_file(directory := get_record_directory(kit)) and not is_writable(kit):
        logger.warning(
            "%s is not writable, so the change is recorded in %s. Only a restore by this user on "
            "this machine reads that, so take a new backup.",
            kit.directory,
            directory,
        )
    linked_kits = list(filter(is_writable, list_linked_kits(kit)))
    for linked in linked_kits:
        write_file(linked.directory)
    if not is_empty and not any(map(is_in_deployment, linked_kits)):
        with suppress(OSError, ConfigurationError):  # The deployment directory may be elsewhere.
            create_directory(directory := _get_fallback_directory(kit))
            write_file(directory)


def extend_record(kit: Kit, addition: KitRecord) -> None:
    """Add `addition` durably, wherever a restore reads it."""
    write_to_records(kit, lambda path: extend_file(path, addition), addition == KitRecord())
