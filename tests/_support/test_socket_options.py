import asyncio
import socket

import pytest
import uvloop

from layerfair._support import sockets

SO_BUF_LOCK, RECEIVE_LOCK = 72, 2


@pytest.fixture
def connection():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as connection,
    ):
        yield connection


def set_option_or_skip(connection, *option):
    try:
        connection.setsockopt(*option)
    except OSError as error:
        pytest.skip(f"the kernel refuses the socket option {option}: {error}")


@pytest.mark.parametrize("locks", [0, RECEIVE_LOCK])
def test_receive_buffer_is_unlocked_and_then_restored(connection, locks):
    set_option_or_skip(connection, socket.SOL_SOCKET, SO_BUF_LOCK, locks)
    with sockets.unlock_receive_buffer(connection):
        assert connection.getsockopt(socket.SOL_SOCKET, SO_BUF_LOCK) == 0
    assert connection.getsockopt(socket.SOL_SOCKET, SO_BUF_LOCK) == locks


def test_connection_may_close_while_or_before_its_buffer_is_unlocked(connection):
    set_option_or_skip(connection, socket.SOL_SOCKET, SO_BUF_LOCK, RECEIVE_LOCK)

    async def close_connection():
        _, writer = await asyncio.open_connection(sock=connection)
        transport_socket = writer.get_extra_info("socket")
        with sockets.unlock_receive_buffer(transport_socket):
            writer.close()
            await writer.wait_closed()
        with sockets.unlock_receive_buffer(transport_socket):
            assert transport_socket.fileno() == -1

    uvloop.run(close_connection())


@pytest.mark.parametrize(
    ("initial", "max_rtt_microseconds", "expected"),
    [(b"bbr", 10**7, b"reno"), (b"bbr", 1, b"bbr"), (b"cubic", 10**7, b"cubic")],
)
def test_only_bbr_is_replaced_and_only_on_a_short_path(
    connection, monkeypatch, initial, max_rtt_microseconds, expected
):
    monkeypatch.setattr(sockets, "_MAX_LOCAL_RTT_MICROSECONDS", max_rtt_microseconds)
    set_option_or_skip(connection, socket.IPPROTO_TCP, socket.TCP_CONGESTION, initial)
    sockets.replace_bbr_on_short_path(connection)
    actual = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    assert actual.rstrip(b"\0") == expected


@pytest.mark.parametrize(("max_rtt_microseconds", "expected"), [(10**7, b"cubic"), (0, b"bbr")])
def test_peers_use_bbr_only_when_connected_over_a_long_path(
    connection, monkeypatch, max_rtt_microseconds, expected
):
    monkeypatch.setattr(sockets, "_MAX_LOCAL_RTT_MICROSECONDS", max_rtt_microseconds)
    for name in (b"bbr", b"cubic", b"reno"):
        set_option_or_skip(connection, socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
    with socket.socket() as unconnected:
        names = [
            sockets.configure_peer_socket(item)
            .getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
            .rstrip(b"\0")
            for item in (connection, unconnected)
        ]
    assert names == [expected, b"cubic"]
