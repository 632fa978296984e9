"""Release what the metadata proves unreachable. Each server then deletes its own files."""

import time
from dataclasses import dataclass, field

from layerfair.metadata import MAX_TRANSACTION_OPERATIONS, Transaction
from layerfair.rounds import keys
from layerfair.rounds.context import Term
from layerfair.rounds.records import (
    OpenRound,
    Published,
    RetainedVersion,
    Update,
    find_record,
    get_archive,
    get_record,
    get_revisions,
    get_settings,
    list_records,
)
from layerfair.storage.catalog import INTENT_PREFIX, OBJECT_PREFIX

_INTENT_TIMEOUT_SECONDS = 300.0
_MAX_DELETES = MAX_TRANSACTION_OPERATIONS // 2


async def expire_versions(term: Term) -> None:
    """Drop old versions that are neither pinned nor needed for a restore."""
    guards = (keys.OPEN_ROUND, keys.ROLLBACK, keys.SETTINGS)
    snapshot = await term.metadata.read(*guards, keys.PUBLISHED, keys.build_range(keys.VERSIONS))
    published = find_record(snapshot, keys.PUBLISHED, Published)
    if published is None:
        return
    required_versions = {
        (await term.load_checkpoint(published)).state.last_good_version,
        find_record(snapshot, keys.ROLLBACK, int),
        get_record(snapshot, keys.OPEN_ROUND, OpenRound).restoring_version,
    }
    last_expired = published.version - get_settings(snapshot, term.config.rounds).retained_versions
    expired = [
        keys.build_key(keys.VERSIONS, retained.version)
        for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion)
        if retained.version <= last_expired
        and retained.version not in required_versions
        and not retained.is_pinned
    ][:_MAX_DELETES]
    if expired:
        await term.commit(Transaction(get_revisions(snapshot, *guards, *expired), deletes=expired))


async def release_objects(term: Term) -> None:
    """An object that one snapshot shows to be unreachable never becomes reachable again."""
    snapshot = await term.metadata.read(
        keys.PUBLISHED,
        keys.ARCHIVE,
        keys.build_range(keys.VERSIONS),
        keys.build_range(keys.ADMISSIONS),
        keys.build_range(OBJECT_PREFIX, keys_only=True),
    )
    if (published := find_record(snapshot, keys.PUBLISHED, Published)) is None:
        return
    references = [
        published.model.reference,
        published.checkpoint,
        published.direction,
        *(await term.load_checkpoint(published)).history.values(),
        *(segment.reference for segment in get_archive(snapshot).segments),
        *(one.model.reference for one in list_records(snapshot, keys.VERSIONS, RetainedVersion)),
        *(update.reference for update in list_records(snapshot, keys.ADMISSIONS, Update)),
    ]
    reachable = {OBJECT_PREFIX + reference.object_id for reference in references if reference}
    unreachable = [
        entry.key for entry in snapshot.list(OBJECT_PREFIX) if entry.key not in reachable
    ]
    if unreachable:
        await term.commit(Transaction(deletes=unreachable[:_MAX_DELETES]))


@dataclass
class IntentCollector:
    term: Term
    _first_seen_at: dict[str, float] = field(default_factory=dict)

    async def abort_abandoned_intents(self) -> None:
        """Abort the writes of servers that died. A writer that is merely slow starts again."""
        snapshot, now = (
            await self.term.metadata.read(keys.build_range(INTENT_PREFIX)),
            time.monotonic(),
        )
        self._first_seen_at = {
            entry.key: self._first_seen_at.get(entry.key, now)
            for entry in snapshot.list(INTENT_PREFIX)
        }
        abandoned = [
            key
            for key, seen_at in self._first_seen_at.items()
            if now - seen_at > _INTENT_TIMEOUT_SECONDS
        ][:_MAX_DELETES]
        # This term's own publication may take longer than the timeout, and must be able to finish.
        if abandoned and not self.term.is_publishing:
            await self.term.commit(
                Transaction(get_revisions(snapshot, *abandoned), deletes=abandoned)
            )
