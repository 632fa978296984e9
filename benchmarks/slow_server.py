"""Measure rounds while one of five servers is slow, off or healthy.

    PYTHONPATH=tests python benchmarks/slow_server.py --faults off cpu=20 link=100 loss=5 fsync=80

Each fault follows a healthy control. Its first seconds, which include the detection, are reported
separately from the rest. `fsync` needs strace.
"""

import os
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import psutil
from faults.injectors import repeat_in_background
from health_support.cluster import (
    SERVER_COUNT,
    create_parser,
    create_testbed,
    enter_namespaces,
    limit_bandwidth,
    observe_health,
    print_result,
)
from health_support.members import run_members

THROTTLE_PERIOD_SECONDS = 0.1


@contextmanager
def stop_server(testbed, server, _):
    server.kill()
    yield
    server.start()


def throttle_cpu(testbed, server, percent):
    def run_periods():
        for _ in range(50):  # Each repetition is followed by a short pause.
            os.killpg(server.pid, signal.SIGSTOP)
            time.sleep(THROTTLE_PERIOD_SECONDS * (1 - percent / 100))
            os.killpg(server.pid, signal.SIGCONT)
            time.sleep(THROTTLE_PERIOD_SECONDS * percent / 100)

    return repeat_in_background(run_periods)


@contextmanager
def throttle_link(testbed, server, megabits_per_second):
    limit_bandwidth(testbed.networks[server], megabits_per_second, queue_milliseconds=100)
    yield
    testbed.networks[server].heal()


@contextmanager
def drop_packets(testbed, server, percent):
    """Drop at the receiving end, since a sender learns of the drops in its own firewall."""
    address = testbed.networks[server].address
    for other, network in testbed.networks.items():
        match = "iifname eth0" + ("" if other is server else f" ip saddr {address}")
        network.drop_packets(incoming=f"{match} numgen random mod 100 < {percent}")
    yield
    for network in testbed.networks.values():
        network.heal()


@contextmanager
def delay_syncs(testbed, server, milliseconds):
    def restart_server(command):
        server.kill()
        server.command = command
        server.start()
        server.wait_until_ready()

    command, calls = server.command, "fsync,fdatasync"
    tracer = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", os.devnull, f"--trace={calls}"]
    restart_server([*tracer, f"--inject={calls}:delay_enter={milliseconds}ms", *command])
    yield
    restart_server(command)


@contextmanager
def starve_all_servers(testbed, _, loop_count):
    """Confine all servers to two CPUs, which they share with `loop_count` busy processes."""
    cpus = sorted(os.sched_getaffinity(0))

    def set_affinity(pids, selected_cpus):
        for leader in map(psutil.Process, pids):
            for process in (leader, *leader.children(recursive=True)):
                for thread in process.threads():
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(thread.id, selected_cpus)

    command = ["sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(command, start_new_session=True) for _ in range(loop_count)]
    set_affinity([item.pid for item in (*loops, *testbed.servers)], cpus[-2:])
    yield
    for loop in loops:
        loop.kill()
        loop.wait()
    set_affinity([server.pid for server in testbed.servers], cpus)


INJECTORS = {
    "off": stop_server,
    "cpu": throttle_cpu,
    "link": throttle_link,
    "loss": drop_packets,
    "fsync": delay_syncs,
    "starve": starve_all_servers,
}


def main():
    parser = create_parser(__doc__)
    parser.add_argument(
        "--faults",
        nargs="+",
        default=["off", "cpu=20", "link=100", "loss=5", "fsync=80"],
        help="off, cpu=PERCENT, link=MBIT_PER_SECOND, loss=PERCENT, fsync=MILLISECONDS, "
        "or starve=PROCESS_COUNT, which affects all servers",
    )
    parser.add_argument("--coordinator", action="store_true", help="instead of a follower")
    parser.add_argument("--onset-seconds", type=float, default=15)
    parser.add_argument("--seconds", type=float, default=20)
    enter_namespaces(arguments := parser.parse_args())
    testbed = create_testbed(arguments)
    with run_members(testbed) as members:
        for fault in arguments.faults:
            kind, _, value = fault.partition("=")
            index = testbed.servers.index(testbed.get_coordinator(testbed.servers[0]))
            index = index if arguments.coordinator else (index + 2) % SERVER_COUNT
            server, observer = testbed.servers[index], testbed.servers[index - 1]

            def measure_phase(name, min_round_count, min_seconds, observer=observer):
                with observe_health(testbed, observer) as counts:
                    result = members.measure_rounds(min_round_count, min_seconds)
                print_result(name, result | counts)

            measure_phase("control", 2, arguments.seconds / 2)
            with INJECTORS[kind](testbed, server, int(value or 0)):
                measure_phase(f"{fault} onset", 1, arguments.onset_seconds)
                measure_phase(fault, 3, arguments.seconds)
            started_at = time.monotonic()
            testbed.wait_until_healthy()
            print_result("recovery", {"seconds": time.monotonic() - started_at})
            members.measure_rounds(1)


if __name__ == "__main__":
    main()
