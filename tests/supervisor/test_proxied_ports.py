import asyncio
from contextlib import closing, suppress

from support.metadata_cluster import (
    create_metadata_cluster,
    destroy_cluster,
    read_value,
    start_servers,
    write_value,
)

from layerfair.cluster.ports import LOOPBACK_HOST
from layerfair.config import CONFIG_FILE_NAME


async def test_etcd_replicates_through_a_port_forward(tmp_path):
    cluster = create_metadata_cluster(tmp_path, 3)
    proxied = cluster.servers[2]
    advertised_port = proxied.config.address.etcd_peer_port
    listen_port = advertised_port + 1  # Unused, and inside the reserved block.
    config_path = proxied.config.directory / CONFIG_FILE_NAME
    config_path.write_text(f"etcd_peer_listen_port = {listen_port}\n{config_path.read_text()}")
    chunk_sizes = []

    async def copy_stream(reader, writer):
        with closing(writer):
            while chunk := await reader.read(65536):
                chunk_sizes.append(len(chunk))
                writer.write(chunk)

    async def forward_connection(reader, writer):
        with closing(writer), suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(LOOPBACK_HOST, listen_port)
            await asyncio.gather(
                copy_stream(reader, target_writer), copy_stream(target_reader, writer)
            )

    proxy = await asyncio.start_server(forward_connection, LOOPBACK_HOST, advertised_port)
    try:
        await start_servers(cluster.servers)
        await write_value(proxied, b"1")
        proxied.wipe()
        proxied.start()
        assert await read_value(proxied) == b"1"
        assert chunk_sizes
    finally:
        destroy_cluster(cluster)
        proxy.close()
