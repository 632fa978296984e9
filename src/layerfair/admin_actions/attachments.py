"""The administrator's action on the files that travel with the model."""

import base64
import hashlib
import time
from dataclasses import dataclass

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore, Range, Snapshot, Transaction
from layerfair.protocol.attachments import (
    Attachment,
    is_valid_on_windows,
    select_digests,
    select_input_digests,
    validate_attachment_name,
)
from layerfair.protocol.lineage import Lineage
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record, get_record, get_revisions
from layerfair.rounds.releases.records import RETAINED_RANGES, list_retained_releases

_COMPARED_KEYS = (keys.ATTACHMENTS, keys.PUBLISHED, keys.RELEASES)


def list_revisions(snapshot: Snapshot) -> list[Attachment]:
    return find_record(snapshot, keys.ATTACHMENTS, list[Attachment]) or []


@dataclass(frozen=True)
class AttachmentCopy:
    """The files of one version, for another model. `contents` has their keys and values."""

    revisions: list[Attachment]
    contents: dict[str, bytes]

    def plan_writes(self, current: list[Attachment], first_version: int) -> dict[str, bytes]:
        """Return the puts that follow `current` by exactly these files, from `first_version` on."""
        now, copies = time.time(), {item["name"]: item for item in self.revisions}
        added: list[Attachment] = [
            {**item, "first_version": first_version, "attached_at": now} for item in self.revisions
        ]
        removed = [
            Attachment(
                name=name, digest=None, size_bytes=0, first_version=first_version, attached_at=now
            )
            for name in select_digests(current)
            if name not in copies
        ]
        return {keys.ATTACHMENTS: encode_json([*current, *removed, *added]), **self.contents}


async def read_attachments(metadata: MetadataStore, version: int) -> AttachmentCopy:
    revisions = list_revisions(await metadata.read(keys.ATTACHMENTS))
    latest = {item["name"]: item for item in revisions if item["first_version"] <= version}
    revisions = [item for item in latest.values() if item["digest"]]
    content_keys = [keys.build_key(keys.ATTACHMENT_CONTENTS, str(r["digest"])) for r in revisions]
    entries = (await metadata.read(*content_keys)).list(keys.ATTACHMENT_CONTENTS)
    return AttachmentCopy(revisions, {entry.key: entry.value for entry in entries})


def _is_untrained(lineage: Lineage, version: int) -> bool:
    """A restore of a backup renumbers a version. Only training makes a range longer."""
    return all(len(item) == 1 for item in lineage.list_ancestor_ranges(version))


def refuse_later_attachments(snapshot: Snapshot, version: int) -> None:
    """Raise RequestError if `version` republishes weights that were trained with other files."""
    lineage = get_record(snapshot, keys.PUBLISHED, Published).lineage
    if _is_untrained(lineage, version):
        return
    ranges, revisions = lineage.list_ancestor_ranges(version), list_revisions(snapshot)
    trained_version = next(item[-1] for item in ranges if len(item) > 1)
    if select_input_digests(revisions, version) != select_input_digests(revisions, trained_version):
        raise RequestError(
            "conflict",
            f"version {version} has the weights of version {trained_version}, which were trained "
            "with other attachments; release that version, or one that training has continued",
        )


def _choose_first_version(snapshot: Snapshot) -> int:
    """Return the next version, or a model's untrained first one. No release's files ever change."""
    published = get_record(snapshot, keys.PUBLISHED, Published)
    version = published.version
    is_untrained = _is_untrained(published.lineage, version)
    is_released = any(release.version == version for release in list_retained_releases(snapshot))
    return version if is_untrained and not is_released else version + 1


def change_attachment(name: str, content: bytes | None) -> Action:
    """Add a revision of the file `name`. With a `content` of None, it removes the file."""
    validate_attachment_name(name)
    digest = None if content is None else hashlib.sha256(content).hexdigest()
    content_key = keys.build_key(keys.ATTACHMENT_CONTENTS, digest or "")

    def plan_change(snapshot: Snapshot) -> Change | None:
        current = select_digests(revisions := list_revisions(snapshot))
        if content is None and name not in current:
            raise RequestError(
                "not_found", f"{name} is not attached; the files are {list(current)}"
            )
        if name not in current and not is_valid_on_windows(name):
            raise RequestError(
                "invalid_request",
                f"members on Windows could not export {name}, which is the name of a device or "
                "ends with '.'; use another name",
            )
        if others := [
            other for other in current if other != name and other.lower() == name.lower()
        ]:
            raise RequestError(
                "conflict", f"{name} and the attached {others[0]} are one file on Windows and macOS"
            )
        puts = {}
        if content and not snapshot.get(content_key):  # It is new, or damaged disks lost it.
            puts[content_key] = base64.b64encode(content)
        details: dict[str, object] = {"name": name, "digest": digest}
        if current.get(name) != digest:
            details["first_version"] = first_version = _choose_first_version(snapshot)
            revision = Attachment(
                name=name,
                digest=digest,
                size_bytes=len(content or b""),
                first_version=first_version,
                attached_at=time.time(),
            )
            puts[keys.ATTACHMENTS] = encode_json([*revisions, revision])
        transaction = Transaction(get_revisions(snapshot, *_COMPARED_KEYS, content_key), puts)
        return Change(transaction, details) if puts else None

    content_range = Range(content_key, keys_only=True)
    ranges = (keys.ATTACHMENTS, keys.PUBLISHED, *RETAINED_RANGES, content_range)
    action_name = "attachment.add" if digest else "attachment.remove"
    return Action(action_name, [name, digest], ranges, plan_change)
