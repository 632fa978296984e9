import asyncio

import pytest
from support.etcd_versions import OLDER_ETCD, requires_older_etcd
from support.metadata_cluster import (
    connect,
    create_metadata_cluster,
    destroy_cluster,
    retry_until,
    start_servers,
)

from layerfair.metadata import Range, Transaction
from layerfair.metadata.etcd import MAX_PAGE_SIZE


@pytest.fixture(params=["etcd", pytest.param(OLDER_ETCD, marks=requires_older_etcd)])
def cluster(request, tmp_path):
    cluster = create_metadata_cluster(tmp_path, 2, etcd_executable=request.param)
    try:
        asyncio.run(start_servers(cluster.servers))
        yield cluster
    finally:
        destroy_cluster(cluster)


async def test_large_range_is_decoded_in_pages_of_one_revision(cluster):
    values = {f"t/{index:05d}": b"old" for index in range(2 * MAX_PAGE_SIZE + 1)}
    async with connect(cluster.servers[0]) as store, connect(cluster.servers[1]) as other_store:
        items = list(values.items())
        for start in range(0, len(items), 1000):
            await retry_until(
                lambda i=start: store.commit(Transaction(puts=dict(items[i : i + 1000])))
            )
        call, entry_counts = store.gateway.call, []

        async def count_entries(*arguments):
            reply = await call(*arguments)
            if entry_count := str(reply).count("'mod_revision'"):
                entry_counts.append(entry_count)
                await retry_until(
                    lambda: other_store.commit(Transaction(puts={max(values): b"new"}))
                )
            return reply

        store.gateway.call = count_entries
        snapshot = await store.read(Range("t/", is_prefix=True), Range("t", True, count_only=True))
    assert {entry.key: entry.value for entry in snapshot.list("t/")} == values
    assert snapshot.count("t") == len(values)
    assert max(entry_counts) <= MAX_PAGE_SIZE
