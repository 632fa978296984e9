"""Five servers in private network namespaces. Needs root, iproute2, nftables and etcd."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from faults import namespaces
from faults.injectors import repeat_in_background
from faults.testbed import Testbed

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids
from layerfair.cluster.provisioning import DeploymentPlan, parse_addresses, provision_deployment
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

SERVER_COUNT = 5
_LAYER_COUNT = 40
_LOG_PATTERNS = {
    "coordinator_changes": "is now the coordinator",
    "leader_changes": "transferred etcd's leadership",
    "servers_left_out_of_writes": "a server is left out of",
    "degradations": "this server is degraded",
    "missed_heartbeats": " is down: ",
}


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--members", type=int, default=10)
    parser.add_argument("--parameters", type=int, default=25_000_000)
    parser.add_argument("--log-directory", type=Path, help="receives the servers' logs")
    parser.add_argument("--directory", type=Path, help=argparse.SUPPRESS)
    return parser


def enter_namespaces(arguments):
    """Run this program again in new namespaces, whose processes all end with it, and exit."""
    if arguments.directory is None:
        with tempfile.TemporaryDirectory() as directory:
            command = [sys.executable, "-u", *sys.argv, "--directory", directory]
            variables = {"NO_PROXY": "*", "no_proxy": "*", "XDG_STATE_HOME": directory}
            command = [*namespaces.UNSHARE_COMMAND, *command]
            sys.exit(subprocess.call(command, env=os.environ | variables))


def print_result(name, result):
    rounded = json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 2))
    print(name, json.dumps(rounded))


def create_testbed(arguments, server_count=SERVER_COUNT, worker_count=2, rounds=None):
    """Return a cluster that is not started. By default, rounds close at the last update."""
    generator, model_path = np.random.default_rng(0), arguments.directory / "initial.safetensors"
    size = arguments.parameters // _LAYER_COUNT
    weights = {
        f"layer{index:02}.weight": 0.01 * generator.standard_normal(size, np.float32)
        for index in range(_LAYER_COUNT)
    }
    write_model(weights, model_path)
    rounds = rounds or RoundSettings(
        round_seconds=0.05,
        min_updates=arguments.members,
        retained_versions=2,
        release_interval=100_000,
    )
    plan = DeploymentPlan(
        model_path,
        parse_addresses(list(map(namespaces.get_server_address, range(server_count)))),
        generate_member_ids(arguments.members),
        {"http_worker_count": worker_count, "compute_worker_count": worker_count, "rounds": rounds},
    )
    deployment = provision_deployment(arguments.directory / "cluster", plan)
    testbed = Testbed(arguments.directory, LocalCluster(deployment, [], is_new=True))
    namespaces.create_bridge()
    for index, server in enumerate(testbed.servers):
        testbed.networks[server] = namespaces.Network(arguments.directory, index)
        server.command = testbed.networks[server].command_prefix + server.command
        if arguments.log_directory:
            server.log_path = arguments.log_directory / server.log_path.name
    return testbed


def limit_bandwidth(network, megabits_per_second, queue_milliseconds):
    for is_incoming in (False, True):
        network.limit_rate(1000 * megabits_per_second, queue_milliseconds, is_incoming)


def _count_log_events(testbed):
    text = "".join(server.log_path.read_text() for server in testbed.servers)
    return Counter({name: text.count(pattern) for name, pattern in _LOG_PATTERNS.items()})


@contextmanager
def observe_health(testbed, observer):
    """Yield a counter of the logged events, and of the states other than `healthy`."""
    counts, initial_counts = Counter(), _count_log_events(testbed)

    def sample_status():
        status = testbed.get_document(observer, "/v1/status")
        counts["status_samples" if status else "failed_status_requests"] += 1
        for server in status["servers"] if status else ():
            if server["state"] != "healthy":
                codes = [problem["code"] for problem in server["problems"]]
                counts[" ".join([server["name"], server["state"], *codes])] += 1
        time.sleep(1)

    with repeat_in_background(sample_status):
        yield counts
    counts.update(_count_log_events(testbed) - initial_counts)
