"""The case over 2 GiB needs 20 GB of disk and 10 GB of memory: run it with `-m large`."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import psutil
import pytest
from support.cluster import start_cluster
from support.members import EVALUATION

from layerfair import Client

MAX_GROWTH_BYTES = 400 * 2**20
# Seven times a power of two is a 4-bit level, so stochastic rounding does not change it.
EXACT_DELTA = np.float32(7 / 32)


def measure_memory(server):
    """Return the resident memory of the server's processes, without file-backed pages."""
    leader, total = psutil.Process(server.pid), 0
    for process in (leader, *leader.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            total += memory.rss - getattr(memory, "shared", 0)
    return total


def track_peak_memory(server, stop):
    peak = 0
    while not stop.wait(0.05):
        peak = max(peak, measure_memory(server))
    return peak


def train_one_round(kit):
    with Client(kit) as client:
        model = client.fetch_model()
        trained = {name: array + EXACT_DELTA for name, array in model.published_weights.items()}
        client.submit_update(model, trained, EVALUATION)
        del model, trained
        return client.fetch_model(after_version=0, timeout=500).published_weights


@pytest.mark.parametrize("size_mib", [520, pytest.param(2080, marks=pytest.mark.large)])
def test_model_of_one_large_tensor_trains_in_bounded_memory(tmp_path, size_mib):
    # The row length does not divide any chunk or block, so misplaced data changes the values.
    row = np.arange(1021, dtype=np.float32)
    embedding = np.broadcast_to(row, (size_mib * 2**18 // len(row), len(row)))
    weights = {"embedding.weight": embedding, "head.weight": row}
    stop = threading.Event()
    try:
        with start_cluster(tmp_path, weights) as cluster, ThreadPoolExecutor(1) as executor:
            idle_memory = measure_memory(cluster.servers[0])
            peak_memory = executor.submit(track_peak_memory, cluster.servers[0], stop)
            try:
                published = train_one_round(cluster.member_kits["member-001"])
            finally:
                stop.set()
    finally:
        shutil.rmtree(tmp_path)
    print(f"idle {idle_memory >> 20} MiB, peak {peak_memory.result() >> 20} MiB")
    assert peak_memory.result() - idle_memory < MAX_GROWTH_BYTES
    change = published["embedding.weight"][0, 0]
    assert change > 0.01
    # The head is exact. The embedding's scales are rounded in the update and in the step.
    np.testing.assert_allclose(published["head.weight"] - row, change, rtol=2**-6)
    for reduce in (np.min, np.max):
        actual = reduce(published["embedding.weight"], axis=0)
        np.testing.assert_allclose(actual, row + change, rtol=0, atol=1e-3)
