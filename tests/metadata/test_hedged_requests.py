import asyncio
from collections import defaultdict

from layerfair.metadata.hedging import HedgedRequests


async def test_surplus_request_is_not_cancelled():
    """A cancellation would close its connection."""
    requests, replies, finished = HedgedRequests([0, 1], 1), defaultdict(asyncio.Event), []

    async def send_request(index):
        try:
            await replies[index].wait()
        finally:
            finished.append(index)

    replies[1].set()
    await requests.wait_for_replies(send_request, lambda: asyncio.sleep(0))
    for _ in range(3):
        await asyncio.sleep(0)
    assert (finished, requests.server_indexes) == ([1], [1, 0])
    requests.close()
    await asyncio.sleep(0)
    assert finished == [1, 0]


async def test_hedge_delay_follows_the_duration_of_recent_calls():
    async def send_request(index):
        asked_indexes.append(index)
        await asyncio.sleep(0.1)

    requests, asked_indexes = HedgedRequests([0, 1, 2], 1), []
    async with asyncio.timeout(60):
        while len(asked_indexes) != 1:
            asked_indexes = []
            await requests.wait_for_replies(send_request, lambda: asyncio.sleep(0))
    requests.close()


async def test_nearest_server_is_preferred_although_no_request_is_hedged():
    async def send_request(index):
        asked_indexes.append(index)
        for _ in range(20 * (2 - index)):
            await asyncio.sleep(0)

    requests, asked_indexes = HedgedRequests([0, 1, 2], 1), []
    for _ in range(50):
        await requests.wait_for_replies(send_request, asyncio.Event().wait)
    requests.close()
    assert asked_indexes[0] == 0
    assert asked_indexes[-10:] == [2] * 10
