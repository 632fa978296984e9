"""Time and verify the rounds of `round.py local` on Flower's gRPC server, with FedAvg.

    taskset -c 0-7 python benchmarks/flower_round.py --members 20

The model and the members' work are the same, and each member is a process. The differences favour
Flower: there is one server, no TLS, no disk write, and no second download for the evaluation.
"""

import argparse
import multiprocessing
import os
import resource
import socket
import time

os.environ |= {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_LOG_LEVEL": "ERROR",
    "no_grpc_proxy": "127.0.0.1",
}

import numpy as np
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg
from round_support.arguments import parse_count
from round_support.workload import Workload

FORK_CONTEXT = multiprocessing.get_context("fork")


class GeneratingClient(NumPyClient):
    """Returns the generated update as its weights, as members of `round.py` do with a zero base."""

    def __init__(self, workload, index):
        self.workload, self.index = workload, index

    def fit(self, parameters, config):
        return list(self.workload.generate_delta(self.index, config["round"]).values()), 1, {}


class TimedFedAvg(FedAvg):
    def __init__(self, workload):
        weights = list(workload.generate_initial_weights().values())
        super().__init__(
            fraction_evaluate=0,
            min_fit_clients=workload.member_count,
            min_available_clients=workload.member_count,
            accept_failures=False,
            initial_parameters=ndarrays_to_parameters(weights),
            on_fit_config_fn=lambda server_round: {"round": server_round},
        )
        self.is_listening = FORK_CONTEXT.Event()

    def configure_fit(self, server_round, parameters, client_manager):
        self.is_listening.set()
        instructions = super().configure_fit(server_round, parameters, client_manager)
        self.started_at = time.monotonic()  # All members have connected.
        return instructions

    def aggregate_fit(self, server_round, results, failures):
        self.parameters, metrics = super().aggregate_fit(server_round, results, failures)
        if self.parameters is None:
            raise SystemExit(f"error: round {server_round} failed: {failures}")
        print(f"Round {server_round}: {time.monotonic() - self.started_at:.3f} s", flush=True)
        return self.parameters, metrics


def run_member(workload, index, address, is_listening):
    is_listening.wait()  # This transport does not retry a refused connection.
    start_client(server_address=address, client=GeneratingClient(workload, index).to_client())


def verify_last_round(workload, arrays):
    sums = workload.split_layers(np.zeros(workload.parameter_count))
    for index in range(workload.member_count):
        for name, delta in workload.generate_delta(index, workload.round_count).items():
            sums[name] += delta
    for array, total in zip(arrays, sums.values(), strict=True):
        expected = total / workload.member_count
        np.testing.assert_allclose(array, expected, atol=1e-5 * np.abs(expected).max())
    print(f"Version {workload.round_count} matches the float64 mean")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=parse_count, default=Workload.member_count)
    parser.add_argument("--rounds", type=parse_count, default=Workload.round_count)
    parser.add_argument("--parameters", type=parse_count, default=Workload.parameter_count)
    arguments = parser.parse_args()
    member_count = arguments.members
    workload = Workload(member_count, member_count, arguments.rounds, arguments.parameters)
    workload.build_update(0, 1)  # Builds the pools, which the forked processes then share.
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
    strategy = TimedFedAvg(workload)
    for index in range(member_count):
        FORK_CONTEXT.Process(
            target=run_member, args=(workload, index, address, strategy.is_listening), daemon=True
        ).start()
    start_server(server_address=address, config=ServerConfig(arguments.rounds), strategy=strategy)
    peak_gigabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
    print(f"Peak memory of the server: {peak_gigabytes:.1f} GB")
    verify_last_round(workload, parameters_to_ndarrays(strategy.parameters))


if __name__ == "__main__":
    main()
