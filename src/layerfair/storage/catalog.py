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
# Periodic scans of the catalog keep to this rate, so that their CPU use is bounded.
SCANNED_OBJECTS_PER_SECOND = 1000


async def commit_with_retry(store: MetadataStore, transaction: Transaction) -> int | None:
    """Retry once after a change of etcd's leader, which would otherwise fail a whole upload.

    The transaction must invalidate its own comparisons, so that it is applied at most once.
    """
    try:
        return await store.commit(transaction)
    except UnavailableError:
        await store.read(INTENT_PREFIX)  # Returns once there is a leader, or raises.
        return await store.commit(transaction)


def encode_object_records(*references: ObjectReference) -> dict[str, bytes]:
    return {
        OBJECT_PREFIX + reference.object_id: str(reference.size).encode()
        for reference in references
    }


@dataclass
class Intent:
    references: tuple[ObjectReference, ...]
    revision: int
    is_consumed: bool = False
    spare_ids: tuple[str, ...] = ()
    """Declared IDs that get an object record only from a writer that uses them."""

    @property
    def keys(self) -> list[str]:
        object_ids = (*(reference.object_id for reference in self.references), *self.spare_ids)
        return [INTENT_PREFIX + object_id for object_id in object_ids]

    def extend(self, transaction: Transaction) -> Transaction:
        """Add the comparisons and writes that replace this intent by object records."""
        return replace(
            transaction,
            expected_revisions={
                **transaction.expected_revisions,
                **dict.fromkeys(self.keys, self.revision),
            },
            puts={**transaction.puts, **encode_object_records(*self.references)},
            deletes=[*transaction.deletes, *self.keys],
        )

    async def renew(self, store: MetadataStore) -> None:
        """Restart the timeout after which the coordinator aborts this intent."""
        revisions, puts = dict.fromkeys(self.keys, self.revision), dict.fromkeys(self.keys, b"")
        if not (revision := await store.commit(Transaction(revisions, puts))):
            raise UnavailableError(f"{self.keys[0]} was aborted")
        self.revision = revision

    async def commit(self, store: MetadataStore, transaction: Transaction) -> bool:
        """Commit `transaction` and the object records atomically.

        False means that a comparison failed, possibly because a first attempt was applied.
        """
        revision = await commit_with_retry(store, self.extend(transaction))
        self.is_consumed = revision is not None
        return self.is_consumed


@asynccontextmanager
async def declare_intent(
    store: MetadataStore, *references: ObjectReference, spare_ids: tuple[str, ...] = ()
) -> AsyncIterator[Intent]:
    """Record an intent, and abort it on exit unless it was consumed.

    Aborting is safe when the outcome of a commit is unknown: either that commit came first and
    the object records exist, or its comparison fails.
    """
    intent = Intent(references, revision=0, spare_ids=spare_ids)
    declaration = Transaction(dict.fromkeys(intent.keys, 0), dict.fromkeys(intent.keys, b""))
    if revision := await commit_with_retry(store, declaration):
        intent.revision = revision
    elif entry := (await store.read(intent.keys[0])).get(intent.keys[0]):
        intent.revision = entry.revision
    else:
        raise UnavailableError(f"{intent.keys[0]} was aborted")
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
