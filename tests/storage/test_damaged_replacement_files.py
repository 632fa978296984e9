"""A bit that flips in the receiving server's scratch files never enters a replacement model."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest
from safetensors.numpy import load, save_file
from support.cluster import start_cluster
from support.commands import run_command
from support.raw_api import RawApi

OFFSET = 1 << 20


@pytest.mark.parametrize("file_index", [0, 1])
def test_flip_in_a_scratch_file_does_not_change_the_model(tmp_path, file_index):
    """The upload is the first file. A second one, if there is any, is derived from it."""
    weights = {"weight": np.full(20_000_000, 0.5, np.float32)}
    save_file(weights, model_path := tmp_path / "new.safetensors")
    with start_cluster(tmp_path / "cluster", evaluation_timeout=0) as cluster:
        scratch, seen_paths = cluster.servers[0].data_directory / "scratch", []
        with ThreadPoolExecutor(1) as executor:
            command = executor.submit(
                run_command, cluster.admin_kit, "model", "replace", model_path
            )
            while not command.done() and len(seen_paths) <= file_index:
                with suppress(OSError):
                    for path in set(scratch.glob("tmp*/*")).difference(seen_paths):
                        if path.stat().st_size > OFFSET:
                            if len(seen_paths) == file_index:
                                with path.open("r+b") as file:
                                    byte = os.pread(file.fileno(), 1, OFFSET)[0]
                                    os.pwrite(file.fileno(), bytes([byte ^ 1]), OFFSET)
                            seen_paths.append(path)
            command.result()
        content = RawApi(cluster.admin_kit).request("GET", "/v1/model").body
    assert np.array_equal(load(content)["weight"], weights["weight"])
