"""Released clients complete their transfers through dropped and cut connections."""

import os
import subprocess
import sys

from support.cluster import start_cluster, wait_until
from support.members import create_large_weights
from support.proxies import TcpProxy, copy_kit

from layerfair.config import Limits

SUBMIT_UPDATE = """
import sys
from layerfair import Client, Evaluation

client = Client(sys.argv[1])
model = client.fetch_model(timeout=60)
trained = {name: array + 1 for name, array in model.weights.items()}
print("downloaded", flush=True)
input()
client.submit_update(model, trained, Evaluation(0.5, 0.5, 10), timeout=60)
"""


def test_released_client_survives_a_dropped_download_and_a_cut_upload(
    tmp_path, release_environment
):
    weights, limits = create_large_weights(6_000_000), Limits(member_concurrency=1)
    with (
        start_cluster(tmp_path / "cluster", weights, limits=limits, min_updates=2) as cluster,
        TcpProxy(cluster.servers[0].config.address.url, bytes_per_second=1e6) as proxy,
    ):
        kit = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [proxy.url])
        command = [sys.executable, "-c", SUBMIT_UPDATE, kit]
        environment, pipe = os.environ | release_environment, subprocess.PIPE
        with subprocess.Popen(
            command, env=environment, stdin=pipe, stdout=pipe, bufsize=0
        ) as process:
            wait_until(lambda: proxy.downloaded_bytes > 500_000)
            proxy.stall_connections()
            proxy.bytes_per_second = None
            assert process.stdout.readline() == b"downloaded\n"
            proxy.cut_after_bytes = 2_500_000
            process.stdin.write(b"\n")
            wait_until(lambda: proxy.cut_count and proxy.uploaded_bytes > 2_600_000)
            proxy.cut_after_bytes = None
        assert process.returncode == 0
