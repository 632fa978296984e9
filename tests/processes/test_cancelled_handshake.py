import asyncio
import logging
import select
import socket
from contextlib import suppress

import uvloop
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.processes.startup import configure_logging
from layerfair.tls.contexts import create_peer_client_context, create_peer_server_context


async def cancel_as_handshake_ends(config):
    def accept_connection():
        with suppress(OSError):
            tls = create_peer_server_context(config)
            tls.wrap_socket(listener.accept()[0], server_side=True).close()

    def cancel_once_answered():
        """Block the loop, as a lack of CPU time would, until the server's handshake is readable."""
        select.select([client], [], [], 20)
        connecting.cancel()

    loop, host = asyncio.get_running_loop(), config.address.host
    options = {"ssl": create_peer_client_context(config), "server_hostname": host}
    with socket.create_server((host, 0)) as listener:
        accepting = loop.run_in_executor(None, accept_connection)
        client = socket.create_connection(listener.getsockname())
        connecting = loop.create_task(
            loop.create_connection(asyncio.Protocol, sock=client, **options)
        )
        loop.call_soon(loop.call_soon, cancel_once_answered)
        await asyncio.wait([connecting, accepting])
    assert connecting.cancelled()


def test_connection_cancelled_as_its_handshake_ends_logs_no_error(tmp_path, capsys, monkeypatch):
    cluster = create_metadata_cluster(tmp_path, 3)
    config = cluster.servers[0].config
    destroy_cluster(cluster)
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.root, "level", logging.root.level)
    configure_logging(config)
    uvloop.run(cancel_as_handshake_ends(config))
    assert capsys.readouterr().err == ""
    logging.getLogger("asyncio").error("another failure", exc_info=RuntimeError("cause"))
    assert "another failure" in capsys.readouterr().err
