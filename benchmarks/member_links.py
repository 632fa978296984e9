"""Count the bytes that member loops repeat on slow links with a fault every 30 to 60 s.

    PYTHONPATH=tests python benchmarks/member_links.py --cases none:2:2 reset:2:2 restart:1:1

A case is FAULT:MBIT:UPDATE_COUNT. FAULT is none, reset, drop (open connections are silently
dropped) or restart (the process is killed). Each member starts with no state, and runs until
UPDATE_COUNT updates are acknowledged. The default model and its float32 update have 12 MB, like
the default encoding of a 100 MB model's update.

`download_ratio` and `upload_ratio` divide the bytes on the link by those of the completed
transfers. The cases without faults show the share of the protocols' overhead.
"""

import ctypes
import json
import logging
import multiprocessing
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.namespaces import Network, run_command
from health_support.cluster import (
    create_parser,
    create_testbed,
    enter_namespaces,
    limit_bandwidth,
    print_result,
)
from support.cluster import wait_until
from support.members import PerturbedModel

from layerfair import Client
from layerfair.client.member import iterate_versions
from layerfair.client.progress import ConsoleReporter
from layerfair.config import RoundSettings

CLONE_NEWNET = 0x40000000
FIRST_NETWORK_INDEX = 10
FORK_CONTEXT = multiprocessing.get_context("fork")
VERDICT_BY_FAULT = {"reset": "reject with tcp reset", "drop": "drop"}
DEFAULT_CASES = [
    f"{fault}:{rate}:{rate}" for rate in (2, 1) for fault in ("none", "reset", "drop", "restart")
]


class LinkedMember:
    """A member loop in a network namespace. Its events are in a file, which outlives a restart."""

    def __init__(self, directory, index, kit_directory, case):
        self.case, self.index, self.kit_directory = case, index, kit_directory
        self.fault, rate, update_count = case.split(":")
        self.update_count, self.fault_count = int(update_count), 0
        self.network = Network(directory, FIRST_NETWORK_INDEX + index)
        self.events_path = directory / f"events-{index}"
        self.events_path.touch()
        limit_bandwidth(self.network, int(rate), queue_milliseconds=200)
        # A queue that holds few large segments would drop most of a burst.
        run_command(*self.network.command_prefix, "ip", "link", "set", "eth0", "gso_max_segs", 1)

    def record_event(self, *fields):
        with self.events_path.open("a") as file:
            print(json.dumps(fields), file=file)

    def list_events(self, name):
        events = map(json.loads, self.events_path.read_text().splitlines())
        return sorted({tuple(fields) for event_name, *fields in events if event_name == name})

    def run_loop(self):
        path = self.network.command_prefix[1].removeprefix("--net=")
        if ctypes.CDLL(None).setns(os.open(path, os.O_RDONLY), CLONE_NEWNET):
            raise OSError(f"cannot enter {path}")
        logging.basicConfig(format=f"%(asctime)s {self.case} #{self.index}: %(message)s")
        logging.getLogger("layerfair").setLevel(os.environ.get("LOG_LEVEL", "WARNING"))
        submit_file = Client.submit_file

        def record_progress(_, progress):
            if progress.transferred_bytes == progress.total_bytes:
                self.record_event(progress.direction, progress.version, progress.total_bytes)

        def record_receipt(*arguments):
            receipt = submit_file(*arguments)
            self.record_event("receipt", receipt.round_number, receipt.update_id)
            if len(self.list_events("receipt")) == self.update_count:
                os._exit(0)
            return receipt

        ConsoleReporter.print_progress, Client.submit_file = record_progress, record_receipt
        options = {"show_progress": False, "upload_dtype": "float32"}
        for _ in iterate_versions(self.kit_directory, PerturbedModel(), **options):
            pass

    def start_process(self):
        self.process = FORK_CONTEXT.Process(target=self.run_loop, daemon=True)
        self.process.start()

    def inject_fault(self):
        self.fault_count += 1
        if self.fault == "restart":
            self.process.kill()
            self.process.join()
            self.start_process()
            return
        commands = ["add table ip faults"]
        rows = map(str.split, Path(f"/proc/{self.process.pid}/net/tcp").read_text().splitlines())
        ports = [int(row[1].split(":")[1], 16) for row in rows if row[3] == "01"]
        for hook, field in (("input", "dport"), ("output", "sport")):
            commands.append(f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}")
            for port in ports:
                rule = f"add rule ip faults {hook} tcp {field} {port}"
                commands += [f"{rule} tcp flags rst accept"] if self.fault == "reset" else []
                commands.append(f"{rule} {VERDICT_BY_FAULT[self.fault]}")
        run_command(*self.network.command_prefix, "nft", "-f", "-", input_text="\n".join(commands))

    def measure_transfers(self, timeout):
        generator, started_at = random.Random(self.index), time.monotonic()
        while (
            self.process.is_alive() and (remaining := started_at + timeout - time.monotonic()) > 0
        ):
            self.process.join(min(interval := generator.uniform(30, 60), remaining))
            if self.process.is_alive() and interval < remaining and self.fault != "none":
                self.inject_fault()
        self.process.kill()
        output = run_command(*self.network.command_prefix, "ip", "-s", "-j", "link", "show", "eth0")
        result = {"seconds": time.monotonic() - started_at, "fault_count": self.fault_count}
        for direction, key in (("download", "rx"), ("upload", "tx")):
            link_bytes = json.loads(output)[0]["stats64"][key]["bytes"]
            size = sum(size for _, size in self.list_events(direction))
            result[f"{direction}_megabytes"] = link_bytes / 1e6
            result[f"{direction}_ratio"] = link_bytes / size if size else None
        return result

    def list_outcomes(self):
        """Return the round and the state of each acknowledged update, once it is decided."""

        def get_outcome(update_id):
            receipt = client.get_receipt(update_id)
            return receipt.state != "pending" and [receipt.round_number, receipt.state]

        with Client(self.kit_directory) as client:
            update_ids = [update_id for _, update_id in self.list_events("receipt")]
            return [wait_until(lambda i=i: get_outcome(i), 300, 1) for i in update_ids]


def advance_rounds(kit_directory):
    for _ in iterate_versions(kit_directory, PerturbedModel(), show_progress=False):
        pass


def main():
    parser = create_parser(__doc__)
    parser.set_defaults(parameters=3_000_000)
    parser.add_argument("--cases", nargs="+", default=DEFAULT_CASES)
    parser.add_argument("--repeats", type=int, default=2, help="of each case with faults")
    parser.add_argument("--round-seconds", type=float, default=40)
    parser.add_argument("--timeout", type=float, default=290)
    enter_namespaces(arguments := parser.parse_args())
    cases = [
        case
        for case in arguments.cases
        for _ in range(1 if case.startswith("none") else arguments.repeats)
    ]
    arguments.members = len(cases) + 1
    rounds = RoundSettings(
        round_seconds=arguments.round_seconds, evaluation_timeout=5, release_interval=100_000
    )
    testbed = create_testbed(arguments, server_count=3, worker_count=1, rounds=rounds)
    fast_kit, *kits = testbed.cluster.member_kits.values()
    members = [
        LinkedMember(arguments.directory, index, kit, case)
        for index, (kit, case) in enumerate(zip(kits, cases, strict=True))
    ]
    with testbed.cluster:
        FORK_CONTEXT.Process(target=advance_rounds, args=(fast_kit,), daemon=True).start()
        for member in members:
            member.start_process()
        with ThreadPoolExecutor(len(members)) as executor:
            results = list(executor.map(lambda m: m.measure_transfers(arguments.timeout), members))
        for member, result in zip(members, results, strict=True):
            print_result(member.case, result | {"updates": member.list_outcomes()})


if __name__ == "__main__":
    main()
