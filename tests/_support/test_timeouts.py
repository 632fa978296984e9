"""A timeout follows the overload factor while it runs."""

import asyncio
import ctypes

import pytest

from layerfair._support.timeouts import timeout_unless_overloaded


async def test_timeout_expires_only_once_the_overload_has_ended(monkeypatch):
    factor = ctypes.c_double(1e6)
    monkeypatch.setattr("layerfair._support.timeouts._overload_factor", factor)

    async def wait_forever():
        async with timeout_unless_overloaded(0.01):
            await asyncio.Future()

    task = asyncio.create_task(wait_forever())
    assert not (await asyncio.wait([task], timeout=0.3))[0]
    factor.value = 1
    with pytest.raises(TimeoutError):
        await task
