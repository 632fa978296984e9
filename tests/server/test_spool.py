import asyncio
import os
import socket
from unittest.mock import Mock

import pytest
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


@pytest.mark.parametrize(
    ("remaining_kib", "expected_size"), [(1024, 192 * 1024), (100, 83 * 1024), (17, 1)]
)
async def test_wakeup_is_delayed_only_for_bytes_that_must_arrive_and_not_after_a_stall(
    tmp_path, remaining_kib, expected_size
):
    body = StreamReader(Mock(), 1 << 20, loop=asyncio.get_running_loop())
    body.feed_data(bytes(1024))
    with (tmp_path / "upload").open("w+b") as file, socket.socket() as connection:

        def get_low_water_mark():
            return connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT)

        spool = Spool(file.fileno(), body, 0, (1 + remaining_kib) * 1024, connection=connection)
        receiving = asyncio.create_task(spool.receive_until(2048))
        await asyncio.sleep(0)
        assert get_low_water_mark() == expected_size
        async with asyncio.timeout(20):
            while get_low_water_mark() > 1:
                await asyncio.sleep(0.01)
        for _ in range(2):
            body.feed_data(bytes(512))
            await asyncio.sleep(0)
        await receiving
        assert (spool.received_size, get_low_water_mark()) == (2048, 1)


async def test_connection_lost_before_the_handler_starts_keeps_its_bytes(tmp_path):
    """aiohttp then sets no exception on the body, and raises RuntimeError from a read."""
    body = StreamReader(Mock(connected=False), 1 << 20, loop=asyncio.get_running_loop())
    body.feed_data(b"prefix")
    with (tmp_path / "upload").open("w+b") as file:
        with pytest.raises(ConnectionResetError):
            await Spool(file.fileno(), body, 0, 100).receive_until(100)
        assert file.read() == b"prefix"
