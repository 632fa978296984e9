import asyncio

from layerfair.metadata.changes import Change, ChangeNotifier


async def test_wait_on_more_prefixes_than_the_stream_limit_misses_no_change():
    prefixes = [f"prefix-{index}/" for index in range(100)]
    queues = {prefix: asyncio.Queue() for prefix in prefixes}

    async def stream_changes(prefix, revision):
        while True:
            yield await queues[prefix].get()

    notifier = ChangeNotifier(stream_changes)
    for revision, prefix in enumerate(prefixes, 1):
        queues[prefix].put_nowait(Change(revision))
        assert await notifier.wait_for_change(prefixes, revision - 1, 10, 1), prefix
    await notifier.close()
