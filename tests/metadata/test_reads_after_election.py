"""A read that etcd forwarded to a failed leader is sent again once a commit shows a new one."""

import asyncio
from types import SimpleNamespace

from layerfair.metadata import Transaction
from layerfair.metadata.etcd import EtcdStore


async def test_only_a_commit_of_a_later_term_repeats_the_pending_read():
    raft_term, lost_reads = 1, asyncio.Queue()

    async def call_gateway(path, body, timeout=None):
        if "compare" not in body and raft_term == 1:
            lost_reads.put_nowait(body)
            await asyncio.Future()
        header = {"revision": "7", "raft_term": str(raft_term)}
        return {"header": header, "succeeded": True, "responses": [{}]}

    store, transaction = EtcdStore(SimpleNamespace(call=call_gateway)), Transaction(puts={"a": b""})
    await store.commit(transaction)
    read = asyncio.create_task(store.read())
    await lost_reads.get()
    for _ in range(3):
        await store.commit(transaction)
    assert lost_reads.empty()
    raft_term = 2
    await store.commit(transaction)
    assert (await read).revision == 7
