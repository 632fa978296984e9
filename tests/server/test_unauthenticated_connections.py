import resource
import socket
from contextlib import ExitStack, suppress

import psutil
from support.cluster import start_cluster
from support.raw_api import connect_members, read_response

DESCRIPTOR_LIMIT = 400


def wait_for_close(connection, timeout):
    """Raise TimeoutError unless the server closes the connection."""
    connection.settimeout(timeout)
    with suppress(ConnectionError):
        while connection.recv(4096):
            pass


def test_unfinished_headers_are_cut_off_at_the_size_limit(member):
    sent_count = 0
    with member.connect() as connection, suppress(OSError):
        connection.sendall(b"GET /v1/status HTTP/1.1\r\n")
        for sent_count in range(60):
            connection.sendall(b"Padding-%d: %s\r\n" % (sent_count, b"x" * 200_000))
    assert sent_count < 59


def test_connections_without_a_request_time_out(member):
    with (
        socket.create_connection((member.url.hostname, member.url.port)) as without_handshake,
        member.connect() as with_partial_header,
    ):
        with_partial_header.sendall(b"\r\n\r\nGET /v1/status HTTP/1.1\r\n")
        wait_for_close(without_handshake, 30)
        wait_for_close(with_partial_header, 30)


def test_only_an_authenticated_connection_is_kept_alive(member):
    with member.start_request("GET", "/healthz", headers={"Authorization": None}) as connection:
        assert read_response(connection).headers["Connection"] == "close"
    with member.start_request("GET", "/v1/status") as connection:
        assert read_response(connection).status == 200
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
        assert read_response(connection).headers["Connection"] is None


def test_idle_connections_do_not_exhaust_the_descriptors(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01) as cluster, ExitStack() as connections:
        server, member = cluster.servers[0], connect_members(cluster)[0]
        control = psutil.Process(server.pid)
        for process in (control, *control.children(recursive=True)):
            process.rlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
        address = server.config.address
        for port in (address.api_port, address.peer_port, address.control_port):
            for _ in range(DESCRIPTOR_LIMIT):
                connections.enter_context(socket.create_connection((address.host, port)))
        assert member.complete_round().version == 1
        assert "Too many open files" not in server.log_path.read_text()
