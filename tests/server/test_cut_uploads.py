import http.client
import json
import socket
import ssl
from contextlib import closing, suppress
from hashlib import sha256
from urllib.parse import urlsplit

from safetensors.numpy import save
from support.cluster import start_cluster, wait_until
from support.members import create_large_weights

from layerfair import Client

CUT_BYTES, UPLOAD_ID = 12_000, "u" * 16  # With the header, one TLS record.


def test_bytes_that_arrive_before_the_body_is_read_survive_a_cut(tmp_path):
    content = save(weights := create_large_weights(50_000))
    with (
        start_cluster(tmp_path, weights, server_count=3) as cluster,
        Client(cluster.member_kits["member-001"]) as client,
    ):
        kit, url = client.transport.kit, client.transport.pool.urls[0]
        context = ssl.create_default_context(cafile=kit.ca_path)
        evaluation = {"digest": client.get_status()["digest"], "loss": 1, "sample_count": 10}

        def open_connection():
            return closing(http.client.HTTPSConnection(urlsplit(url).netloc, context=context))

        def get_offset():
            with open_connection() as connection:
                headers = {"Authorization": f"Bearer {kit.credential}"}
                connection.request("GET", f"/v1/uploads/{UPLOAD_ID}", headers=headers)
                return json.load(connection.getresponse()).get("offset")

        for offset in range(0, 3 * CUT_BYTES, CUT_BYTES):
            header = (
                "PUT /v1/updates/a HTTP/1.1\r\nHost: a\r\n"
                f"Authorization: Bearer {kit.credential}\r\n"
                f"Layerfair-Base-Version: 0\r\nLayerfair-Evaluation: {json.dumps(evaluation)}\r\n"
                f"Layerfair-Upload-Id: {UPLOAD_ID}\r\nLayerfair-Upload-Offset: {offset}\r\n"
                f"Layerfair-Upload-Prefix-Digest: {sha256(content[:offset]).hexdigest()}\r\n"
                f"Content-Length: {len(content) - offset}\r\n\r\n"
            )
            with open_connection() as connection:
                connection.connect()
                connection.send(header.encode() + content[offset : offset + CUT_BYTES])
                connection.sock.shutdown(socket.SHUT_WR)
                with suppress(OSError):
                    while connection.sock.recv(65536):
                        pass
            wait_until(lambda offset=offset: get_offset() == offset + CUT_BYTES)
