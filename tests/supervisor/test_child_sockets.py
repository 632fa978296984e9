import socket
import subprocess

import psutil
import pytest

from layerfair.supervisor.child_sockets import reset_accepted_connections


def test_only_connections_on_the_given_port_are_reset():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        client = socket.create_connection(listener.getsockname(), timeout=0.5)
        with listener.accept()[0] as accepted:
            child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=accepted)
    with client, child:
        for reset_port, expected_error in ((port + 1, TimeoutError), (port, ConnectionResetError)):
            reset_accepted_connections(psutil.Process(child.pid), reset_port)
            with pytest.raises(expected_error):
                client.recv(1)
