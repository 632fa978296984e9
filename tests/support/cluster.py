"""Real local clusters for tests.

with start_cluster(tmp_path, weights, server_count=3, round_seconds=0.5) as cluster:
    cluster.servers[0].kill()  # Also: pause, resume, wipe, stop, start, wait_until_ready.
    Client(cluster.member_kits["member-001"])
"""

import json
import shutil
import time
from contextlib import contextmanager

import numpy as np
import psutil
import tomlkit

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.cluster.provisioning import Deployment
from layerfair.config import RoundSettings
from layerfair.tensors.grouping import find_equal_names
from layerfair.tensors.model_file import TIED_METADATA_KEY, write_model


def create_small_weights():
    generator = np.random.default_rng(0)
    shapes = {"fc1.weight": (32, 16), "fc1.bias": (32,), "fc2.weight": (4, 32), "fc2.bias": (4,)}
    return {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}


def start_cluster(directory, weights=None, server_count=1, member_count=3, **settings):
    """Return a provisioned LocalCluster, which runs inside a `with` block.

    `settings` are fields of RoundSettings or arguments of LocalCluster.create.
    Equal tensors of `weights` are declared tied.
    """
    directory.mkdir(parents=True, exist_ok=True)
    model_path = directory / "initial.safetensors"
    weights = create_small_weights() if weights is None else weights
    groups = find_equal_names(weights)
    write_model(weights, model_path, {TIED_METADATA_KEY: json.dumps(groups)} if groups else None)
    round_values = {"round_seconds": 1, "evaluation_timeout": 1} | {
        name: settings.pop(name) for name in RoundSettings.model_fields if name in settings
    }
    settings = {"cpu_count": 2, "rounds": RoundSettings(**round_values)} | settings
    member_ids = generate_member_ids(member_count)
    return LocalCluster.create(directory, model_path, server_count, member_ids, **settings)


def copy_deployment(cluster, directory):
    """Return the operator's copy, which the running servers do not read."""
    shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data", "logs"))
    return Deployment(directory)


@contextmanager
def edit_file(path, edit_document):
    original, module = path.read_text(), tomlkit if path.suffix == ".toml" else json
    edit_document(document := module.loads(original))
    path.write_text(module.dumps(document))
    try:
        yield
    finally:
        path.write_text(original)


def restart_server(server):
    server.kill()
    server.start()
    server.wait_until_ready()


def wait_until(get_result, timeout=60.0, interval=0.05):
    """Return the first truthy result of `get_result()`."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{get_result} returned {result!r} for {timeout} s")
        time.sleep(interval)
    return result


def get_control_process(server):
    children = psutil.Process(server.pid).children(recursive=True)
    return next(child for child in children if child.name() == "etcd").parent()
