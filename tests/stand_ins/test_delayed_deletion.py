"""A commit that has timed out can still be applied, as when a paused merging server resumes."""

from types import SimpleNamespace

import pytest

from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.server.references import delete_reference

KEY = keys.build_key(keys.REFERENCES, "member")


def create_context(store, commit):
    return SimpleNamespace(metadata=SimpleNamespace(read=store.read, commit=commit))


async def test_delayed_deletion_keeps_a_later_reference(store):
    async def delay_commit(transaction):
        delayed_transactions.append(transaction)
        raise UnavailableError("no reply")

    delayed_transactions = []
    await store.commit(Transaction(puts={KEY: b"first"}))
    with pytest.raises(UnavailableError):
        await delete_reference(create_context(store, delay_commit), "member")
    await delete_reference(create_context(store, store.commit), "member")
    assert (await store.read(KEY)).get(KEY) is None

    await store.commit(Transaction(puts={KEY: b"second"}))
    (transaction,) = delayed_transactions
    assert await store.commit(transaction) is None
    assert (await store.read(KEY)).get(KEY).value == b"second"


async def test_deletion_is_repeated_after_a_concurrent_upload(store):
    async def commit_after_upload(transaction):
        if uploads:
            await store.commit(uploads.pop())
        return await store.commit(transaction)

    uploads = [Transaction(puts={KEY: b"second"})]
    await store.commit(Transaction(puts={KEY: b"first"}))
    await delete_reference(create_context(store, commit_after_upload), "member")
    assert (await store.read(KEY)).get(KEY) is None
