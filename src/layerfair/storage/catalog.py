"""The metadata that keeps objects from being collected.

An object's intent is recorded before its first byte is written. The transaction that references
the object requires that intent and replaces it with an object record. Servers delete the files of
any object that has neither, so deleting an intent aborts the write.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, replace

from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.storage.layout import ObjectReference

INTENT_PREFIX = "intent/"
OBJECT_PREFIX = "object/"


@dataclass
class Intent:
    references: tuple[ObjectReference, ...]
    revision: int
    is_consumed: bool = False

    @property
    def keys(self) -> list[str]:
        return [INTENT_PREFIX + reference.object_id for reference in self.references]

    async def commit(self, store: MetadataStore, transaction: Transaction) -> bool:
        """Commit `transaction` and the object records atomically, unless a comparison fails."""
        records = {OBJECT_PREFIX + r.object_id: str(r.size).encode() for r in self.references}
        revision = await store.commit(
            replace(
                transaction,
                expected_revisions={
                    **transaction.expected_revisions,
                    **dict.fromkeys(self.keys, self.revision),
                },
                puts={**transaction.puts, **records},
                deletes=[*transaction.deletes, *self.keys],
            )
        )
        self.is_consumed = revision is not None
        return self.is_consumed


@asynccontextmanager
async def declare_intent(
    store: MetadataStore, *references: ObjectReference
) -> AsyncIterator[Intent]:
    """Record an intent, and abort it on exit unless it was consumed.

    Aborting is safe when the outcome of a commit is unknown: either that commit came first and
    the object records exist, or its comparison fails.
    """
    intent = Intent(references, revision=0)
    intent.revision = await store.commit(Transaction({}, dict.fromkeys(intent.keys, b""))) or 0
    try:
        yield intent
    finally:
        if not intent.is_consumed:
            with suppress(UnavailableError):
                await store.commit(Transaction({}, deletes=intent.keys))


def list_objects(snapshot: Snapshot) -> list[ObjectReference]:
    return [
        ObjectReference(entry.key.removeprefix(OBJECT_PREFIX), int(entry.value))
        for entry in snapshot.list(OBJECT_PREFIX)
    ]
