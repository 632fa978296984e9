"""End the connections of a child process, and discard their unsent bytes."""

import ctypes
import errno
import os
import socket
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress

import psutil

_SYS_PIDFD_GETFD = 438  # Linux 5.6 and later. Python has no wrapper.
_UNSPECIFIED_ADDRESS = bytes(16)  # Connecting a TCP socket to AF_UNSPEC resets it; see connect(2).
_TCP_ESTABLISHED = b"\x01"  # The first byte of `struct tcp_info`.


def _reset_if_selected(
    libc: ctypes.CDLL, descriptor: int, is_selected: Callable[[socket.socket], bool]
) -> None:
    with suppress(OSError):  # It is no TCP connection, or was closed meanwhile.
        connection = socket.socket(fileno=descriptor)
        try:
            state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
            if state == _TCP_ESTABLISHED and is_selected(connection):
                libc.connect(descriptor, _UNSPECIFIED_ADDRESS, len(_UNSPECIFIED_ADDRESS))
        finally:
            connection.detach()


def reset_connections(process_id: int, is_selected: Callable[[socket.socket], bool]) -> bool:
    """Reset the selected TCP connections of a child. False if the platform forbids that."""
    if sys.platform != "linux" or not hasattr(os, "pidfd_open"):
        return False
    libc = ctypes.CDLL(None, use_errno=True)
    with suppress(OSError), ExitStack() as stack:
        stack.callback(os.close, process_descriptor := os.pidfd_open(process_id))
        for entry in stack.enter_context(os.scandir(f"/proc/{process_id}/fd")):
            with suppress(FileNotFoundError):  # It was closed meanwhile, as with EBADF.
                if not os.readlink(entry).startswith("socket:"):
                    continue
                descriptor = libc.syscall(_SYS_PIDFD_GETFD, process_descriptor, int(entry.name), 0)
                if descriptor >= 0:
                    _reset_if_selected(libc, descriptor, is_selected)
                    os.close(descriptor)
                elif ctypes.get_errno() != errno.EBADF:
                    return False
        return True
    return False


def reset_accepted_connections(child: psutil.Process, port: int) -> bool:
    """Reset the connections that `child` accepted on `port`. False if the platform forbids that."""
    return reset_connections(child.pid, lambda connection: connection.getsockname()[1] == port)
