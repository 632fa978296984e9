"""Measure what releases cost a local cluster and its members, when every candidate wins.

    python benchmarks/release_cost.py bytes
    python benchmarks/release_cost.py latency

`bytes` follows a sample of 600 members with rotating attendance, and counts the bodies that their
clients transfer. `latency` times close to download, alternately without and with candidates.
"""

import argparse
import statistics
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
from round_support.workload import Workload

from layerfair import Client, Evaluation
from layerfair.client.errors import EvaluationWindowClosedError
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.simulation.attendance import Attendance, Outage
from layerfair.tensors.model_file import write_model

ROUNDS_PER_DAY = 144
GROUP_SIZE = 6
NO_CANDIDATES = 10**6


class Member:
    def __init__(self, kit, workload, index):
        self.workload, self.index, self.byte_counts = workload, index, Counter()
        self.client = Client(kit, on_progress=self.count_bytes)

    def count_bytes(self, progress):
        if progress.transferred_bytes == progress.total_bytes:
            self.byte_counts[progress.kind] += progress.total_bytes

    def fetch_model(self, after_version=None):
        self.model = self.client.fetch_model(after_version)
        self.received_at = time.time()
        self.evaluation = self.workload.generate_evaluation(self.index, self.model.version)
        self.client.submit_evaluation(self.model, self.evaluation)

    def send_update(self):
        delta = self.workload.generate_delta(self.index, self.model.version + 1)
        self.client.submit_delta(self.model, delta, self.evaluation)

    def compare_candidate(self):
        if candidate := self.client.fetch_candidate():
            worse = candidate.release and Evaluation(0.6, 0.8, 5000)
            better = Evaluation(0.5, 0.9, 5000)
            with suppress(EvaluationWindowClosedError):  # It may be decided after the download.
                self.client.submit_candidate_evaluation(candidate, better, worse)

    def get_added_share(self):
        return self.byte_counts.total() / self.byte_counts["version"] - 1


@contextmanager
def start_members(workload, server_count, **settings):
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        write_model(workload.generate_initial_weights(), path := Path(directory, "initial"))
        rounds = RoundSettings(round_seconds=0.01, evaluation_timeout=0, **settings)
        cluster = stack.enter_context(
            LocalCluster.create(
                path.parent, path, server_count, workload.member_ids, rounds, cpu_count=2
            )
        )
        members = [Member(kit, workload, i) for i, kit in enumerate(cluster.member_kits.values())]
        for member in members:
            stack.enter_context(member.client)
        yield members, stack.enter_context(Client(cluster.admin_kit))


def draw_groups(round_count, seed):
    """Return a (rounds, members) mask of presence for each kind of member."""
    generator, is_small = np.random.default_rng(seed), np.arange(600) >= 480
    usual = Attendance().draw_presence(generator, is_small.astype(int), round_count)
    outage = Outage(1 / ROUNDS_PER_DAY, 1 / 40, 2 * ROUNDS_PER_DAY)
    vanishing = replace(Attendance(), member_outage=outage, group_outage=Outage())
    rounds = np.arange(round_count)[:, None]
    print(f"{usual.sum(axis=1).min()} to {usual.sum(axis=1).max()} of 600 members attend a round")
    return {
        "every round": usual[:, :3],
        "rotating": usual[:, 5 : 5 + GROUP_SIZE],
        "absent for hours": usual[:, -GROUP_SIZE:],
        "absent for days": vanishing.draw_presence(generator, is_small.astype(int), round_count)[
            :, -GROUP_SIZE:
        ],
        "once an hour": rounds % 6 == np.arange(3),
        "once a day": rounds % ROUNDS_PER_DAY == 23 * np.arange(GROUP_SIZE),
    }


def measure_bytes(arguments):
    groups = draw_groups(arguments.rounds, arguments.seed)
    presence = np.hstack(list(groups.values()))
    count = presence.shape[1]
    # Layers of this size have as few bits per value as those of the 100 MB model.
    workload = Workload(count, count, parameter_count=1_000_000, layer_sizes="1,1")
    with start_members(workload, 1) as (members, admin):
        for version, mask in enumerate(presence):
            live = [members[index] for index in np.flatnonzero(mask)]
            members[0].client.fetch_model(version - 1 if version else None)
            admin.transport.request_json(
                "PATCH", "/v1/admin/settings", body={"min_updates": len(live)}
            )
            for member in live:
                member.fetch_model()
                member.compare_candidate()
            for member in live:
                member.send_update()
        print(f"{admin.get_status()['releases']['current']['number']} releases")
    for name, mask in groups.items():
        group, members = members[: mask.shape[1]], members[mask.shape[1] :]
        print(
            f"{name:18}", *(f"{share:6.1%}" for share in sorted(map(Member.get_added_share, group)))
        )


def wait_for_report(client, version):
    while (report := client.get_report(version)) is None:
        time.sleep(0.05)
    return report


def time_rounds(arguments, interval):
    """Return the seconds from each close until a member holds the version, and the added bytes."""
    workload, seconds = Workload(4, 4, parameter_count=int(arguments.parameters)), []
    with start_members(workload, 3, min_updates=4, release_interval=interval) as (members, admin):
        for version in range(arguments.rounds):
            for member in members:
                member.fetch_model(version - 1 if version else None)
            if version > 3:
                seconds.append(
                    members[0].received_at - wait_for_report(admin, version)["closed_at"]
                )
            for member in members:
                member.compare_candidate()
                member.send_update()
    return seconds, members[0].get_added_share()


def measure_latency(arguments):
    for interval in arguments.intervals * arguments.repeats:
        seconds, share = time_rounds(arguments, interval)
        print(
            f"release_interval={interval:<8} close to download: "
            f"median {statistics.median(seconds):.2f} s, "
            f"worst {max(seconds):.2f} s; {share:.1%} more bytes",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("bytes")
    command.add_argument("--rounds", type=int, default=5 * ROUNDS_PER_DAY)
    command.add_argument("--seed", type=int, default=0)
    command.set_defaults(measure=measure_bytes)
    command = commands.add_parser("latency")
    command.add_argument("--rounds", type=int, default=16)
    command.add_argument("--intervals", type=int, nargs="+", default=[NO_CANDIDATES, 2])
    command.add_argument("--parameters", type=float, default=25e6)
    command.add_argument("--repeats", type=int, default=3)
    command.set_defaults(measure=measure_latency)
    arguments = parser.parse_args()
    arguments.measure(arguments)
