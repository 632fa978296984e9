"""A publication declares its objects before it knows whether the computation succeeds."""

import asyncio
import gc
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


async def test_declaration_that_fails_after_a_stage_logs_no_traceback(monkeypatch, caplog):
    has_failed = asyncio.Event()

    async def fail_request(_):
        await has_failed.wait()
        raise UnavailableError("no majority")

    async def fail_stage(*arguments):
        raise UnavailableError("injected failure")

    monkeypatch.setattr(publication, "_compute_round", fail_stage)
    monkeypatch.setattr(publication, "create_row_reference", lambda *_: create_reference("row", 1))
    metadata = SimpleNamespace(commit=fail_request, read=fail_request)
    term, state = SimpleNamespace(metadata=metadata, schema=None), SimpleNamespace()
    state.settings = RoundSettings()
    with pytest.raises(UnavailableError, match="injected failure"):
        await publication.publish_closed_round(term, None, None, state, None, None)
    has_failed.set()
    await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
    await asyncio.sleep(0)
    gc.collect()
    assert "never retrieved" not in caplog.text
