"""A publication declares its objects before it knows whether the computation succeeds."""

import asyncio
from types import SimpleNamespace

import pytest

from layerfair.config import RoundSettings
from layerfair.coordinator import publication
from layerfair.errors import UnavailableError
from layerfair.rounds import keys
from layerfair.storage.catalog import INTENT_PREFIX
from layerfair.storage.layout import create_reference


async def test_failure_during_the_declaration_leaves_no_intent(store, monkeypatch):
    is_declared, has_failed, is_aborted = (asyncio.Event() for _ in range(3))

    async def delay_reply(transaction):
        revision = await store.commit(transaction)
        (is_declared if transaction.puts else is_aborted).set()
        await has_failed.wait()
        return revision

    async def fail_stage(*arguments):
        await is_declared.wait()
        raise UnavailableError("injected failure")

    monkeypatch.setattr(publication, "_compute_round", fail_stage)
    monkeypatch.setattr(publication, "create_row_reference", lambda *_: create_reference("row", 1))
    term = SimpleNamespace(metadata=SimpleNamespace(commit=delay_reply), schema=None)
    state = SimpleNamespace(settings=RoundSettings())
    with pytest.raises(UnavailableError, match="injected failure"):
        await publication.publish_closed_round(term, None, None, state, None, None)
    assert (await store.read(keys.build_range(INTENT_PREFIX))).list(INTENT_PREFIX)
    has_failed.set()
    await asyncio.wait_for(is_aborted.wait(), 30)
    assert (await store.read(keys.build_range(INTENT_PREFIX))).list(INTENT_PREFIX) == []
