import asyncio
import os
import time
from types import SimpleNamespace

from layerfair.server.spool import Spool

PIECES = [bytes([index]) * 1000 for index in range(6)]


async def test_concurrent_waiters_append_buffered_bytes_in_order(tmp_path, monkeypatch):
    """Several batches of one upload wait for a slot while its extra shards catch up."""
    write_vector = os.pwritev

    def write_slowly(*arguments):
        time.sleep(0.02)
        return write_vector(*arguments)

    monkeypatch.setattr(os, "pwritev", write_slowly)
    body, content = SimpleNamespace(read_nowait=iter(PIECES).__next__), b"".join(PIECES)
    with (tmp_path / "upload").open("w+b") as file:
        spool = Spool(file.fileno(), body, 0, len(content))
        await asyncio.gather(*(spool.receive_buffered() for _ in PIECES))
        assert spool.received_size == len(content)
        assert file.read() == content
