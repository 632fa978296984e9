"""The servers of a large deployment merge their metadata requests, and do not depend on that."""

import itertools
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
from support.cluster import get_control_process, start_cluster, wait_until
from support.injection import wait_until_healthy
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, assert_no_unexpected_errors, read_response

from layerfair.rounds import keys
from layerfair.rpc.handshake import IDENTITY_PATH
from layerfair.server.metadata_forwarding import MIN_MEMBER_COUNT
from layerfair.server.metadata_merger import ALPN_PROTOCOL
from layerfair.tls.contexts import create_peer_client_context


def list_mergers(server):
    """Return the other processes that hold a connection to the control process's port."""
    port = server.config.address.control_port
    return [
        process
        for process in get_control_process(server).children(recursive=True)
        if any(connection.laddr.port == port for connection in process.net_connections())
    ]


def test_updates_to_all_servers_share_revisions_and_survive_each_merger(tmp_path):
    with start_cluster(
        tmp_path, server_count=3, member_count=MIN_MEMBER_COUNT, round_seconds=3600
    ) as cluster:
        wait_until_healthy(cluster)
        kits = list(cluster.member_kits.values())[:12]
        members = [RawApi(kit, index % 3) for index, kit in enumerate(kits)]
        model, update_ids = members[0].fetch_model(), map(str, itertools.count())

        def upload_updates(senders):
            def upload_update(member):
                wait_until(lambda: member.put_update(update_id, model).status == 200, 120)
                return keys.build_key(keys.UPDATES, member.member_id, update_id)

            update_id = next(update_ids)
            with ThreadPoolExecutor(len(senders)) as executor:
                return list(executor.map(upload_update, senders))

        def have_servers_shared_a_revision():
            update_keys, snapshot = upload_updates(members), read_metadata(cluster)
            revisions = [
                {snapshot.get(key).revision for key in update_keys[i::3]} for i in range(3)
            ]
            return set.intersection(*revisions)

        wait_until(have_servers_shared_a_revision, timeout=120, interval=1.5)
        mergers = [process for server in cluster.servers for process in list_mergers(server)]
        assert mergers
        for process in mergers:
            process.kill()
        wait_until(have_servers_shared_a_revision, timeout=120, interval=1.5)
        for server in cluster.servers:  # One of them leads, unless the leadership moves.
            process = get_control_process(server)
            process.suspend()
            try:
                upload_updates([m for m in members if m.url.geturl() != server.url])
            finally:
                with suppress(psutil.NoSuchProcess):  # The monitor restarts a hung process.
                    process.resume()
            wait_until_healthy(cluster)
        assert_no_unexpected_errors(cluster)


def test_host_name_does_not_divert_a_connection_to_the_merger(tmp_path):
    with start_cluster(tmp_path) as cluster:
        config = cluster.servers[0].config
        tls = create_peer_client_context(config)
        tls.check_hostname = False
        for host in (ALPN_PROTOCOL, f"{ALPN_PROTOCOL}-1.example.org"):
            connection = socket.create_connection(
                (config.address.host, config.address.control_port)
            )
            with tls.wrap_socket(connection, server_hostname=host) as connection:
                connection.sendall(f"GET {IDENTITY_PATH} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
                assert read_response(connection).status == 200
