"""Clients of one member that share a state directory, behind proxies that count their bytes."""

import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

from support.proxies import TcpProxy, copy_kit

from layerfair import Client

MODEL_BYTES = 8_000_000
# TLS, headers and probes.
OVERHEAD_BYTES = 200_000
KILLED_MEMBER_PROGRAM = """
import os, signal, sys
from support.members import EVALUATION, perturb_weights
from layerfair import Client
from layerfair.client import partial_download

kit_directory, direction, byte_count, update_id = sys.argv[1:]
partial_download.SAVE_DELAY_SECONDS = 0

def kill_process(progress):
    if progress.direction == direction and progress.transferred_bytes >= int(byte_count):
        os.kill(os.getpid(), signal.SIGKILL)

client = Client(kit_directory, on_progress=kill_process, upload_dtype="float32")
model = client.fetch_model()
client.submit_update(model, perturb_weights(model), EVALUATION, update_id)
"""


@contextmanager
def open_client_factory(cluster, directory):
    """Yield a function that returns a client with `proxies` and its progress `events`."""
    with ExitStack() as stack:

        def create_client(proxy_class=TcpProxy, proxy_count=1, proxies=None):
            url = cluster.servers[0].url
            proxies = proxies or [stack.enter_context(proxy_class(url)) for _ in range(proxy_count)]
            urls = [proxy.url for proxy in proxies]
            kit_directory = copy_kit(cluster.member_kits["member-001"], directory, urls)
            client = stack.enter_context(Client(kit_directory, upload_dtype="float32"))
            client.proxies, client.events = proxies, []
            client.on_progress = client.events.append
            return client

        yield create_client


def run_killed_member(client, direction, byte_count, update_id="unused"):
    arguments = [client.transport.kit.directory, direction, str(byte_count), update_id]
    command = [sys.executable, "-c", KILLED_MEMBER_PROGRAM, *arguments]
    result = subprocess.run(command, cwd=Path(__file__).parents[1], check=False)
    assert result.returncode == -signal.SIGKILL


def list_partial_files(client):
    return list(client.transport.state_directory.glob("*.partial"))
