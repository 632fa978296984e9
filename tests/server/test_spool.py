import asyncio
import os
from unittest.mock import Mock

from aiohttp import StreamReader

from layerfair.server.spool import Spool


async def test_queued_upload_is_read_in_order_and_256_kib_at_a_time(tmp_path):
    content = os.urandom(1 << 20)
    body = StreamReader(Mock(), len(content), loop=asyncio.get_running_loop())
    body.feed_data(content)
    with (tmp_path / "upload").open("w+b") as file:
        spool = Spool(file.fileno(), body, 0, 2 * len(content))
        for expected_kib in (256, 512, 768, 1024, 1024):
            await spool.receive_buffered()
            assert spool.received_size == expected_kib * 1024
        assert file.read() == content
