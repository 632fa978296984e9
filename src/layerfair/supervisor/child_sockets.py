"""End the connections of a child process, and discard their unsent bytes."""

import ctypes
import errno
import os
import sys
from contextlib import ExitStack, suppress

import psutil

_SYS_PIDFD_GETFD = 438  # Linux 5.6 and later. Python has no wrapper.
_UNSPECIFIED_ADDRESS = bytes(16)  # Connecting a TCP socket to AF_UNSPEC resets it; see connect(2).


def reset_accepted_connections(child: psutil.Process, port: int) -> bool:
    """Reset the connections that `child` accepted on `port`. False if the platform forbids that."""
    if sys.platform != "linux" or not hasattr(os, "pidfd_open"):
        return False
    libc = ctypes.CDLL(None, use_errno=True)
    with suppress(OSError, psutil.Error), ExitStack() as stack:
        stack.callback(os.close, process_descriptor := os.pidfd_open(child.pid))
        for connection in child.net_connections("tcp"):
            if connection.status == psutil.CONN_ESTABLISHED and connection.laddr.port == port:
                descriptor = libc.syscall(_SYS_PIDFD_GETFD, process_descriptor, connection.fd, 0)
                if descriptor >= 0:
                    libc.connect(descriptor, _UNSPECIFIED_ADDRESS, len(_UNSPECIFIED_ADDRESS))
                    os.close(descriptor)
                elif ctypes.get_errno() != errno.EBADF:  # Else it was closed meanwhile.
                    return False
        return True
    return False
