"""The name server of a campaign's namespaces, which can stop answering the servers."""

import socket
import struct
import threading
from contextlib import contextmanager

from faults.namespaces import MEMBER_ADDRESS, get_server_address, run_command

_HEADER_BYTES = 12
_TYPE_A = b"\0\1"
_RESPONSE_FLAGS, _UNKNOWN_NAME_CODE = 0x8580, 3
# A pointer to the question's name, the type A, the class IN, no caching, and four bytes of data.
_ANSWER_PREFIX = struct.pack("!HHHIH", 0xC000 + _HEADER_BYTES, 1, 1, 0, 4)


def get_server_name(server_index):
    return f"server-{server_index + 1}.test"


class NameServer:
    """Serves until the process exits. It must run under `UNSHARE_COMMAND`, with a bridge."""

    def __init__(self, directory, server_count):
        self._addresses = {get_server_name(i): get_server_address(i) for i in range(server_count)}
        self._silent_names, self.dropped_query_count = frozenset(), 0
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((MEMBER_ADDRESS, 53))
        contents = {
            "resolv.conf": f"nameserver {MEMBER_ADDRESS}",
            "nsswitch.conf": "hosts: files dns",
        }
        for name, content in contents.items():
            (directory / name).write_text(content + "\n")
            run_command("mount", "--bind", directory / name, f"/etc/{name}")
        threading.Thread(target=self._answer_queries, daemon=True).start()

    @contextmanager
    def drop_queries(self, names):
        """Ignore the servers' queries for `names`. Members have another name server."""
        self._silent_names, self.dropped_query_count = frozenset(names), 0
        yield
        self._silent_names = frozenset()

    def _answer_queries(self):
        while True:
            query, sender = self._socket.recvfrom(512)
            labels, offset = [], _HEADER_BYTES
            while length := query[offset]:
                labels.append(query[offset + 1 : (offset := offset + 1 + length)].decode())
            name, question = ".".join(labels).lower(), query[_HEADER_BYTES : offset + 5]
            if name in self._silent_names and sender[0] != MEMBER_ADDRESS:
                self.dropped_query_count += 1
                continue
            address, answer = self._addresses.get(name), b""
            if address and question[-4:-2] == _TYPE_A:
                answer = _ANSWER_PREFIX + socket.inet_aton(address)
            flags = _RESPONSE_FLAGS | (0 if address else _UNKNOWN_NAME_CODE)
            header = query[:2] + struct.pack("!5H", flags, 1, bool(answer), 0, 0)
            self._socket.sendto(header + question + answer, sender)
