"""Measure rounds and health in three sites of 2, 2 and 1 servers, with a delay between the sites.

    PYTHONPATH=tests python benchmarks/three_sites.py --round-trips 0 40 80 --link-mbit 200

A round trip of 0 is the control: its packets take the same path without a delay.
"""

import fcntl
import itertools
import multiprocessing
import os
import select
import struct
import time
from collections import deque
from contextlib import suppress

from faults.namespaces import MEMBER_ADDRESS, run_command
from health_support.cluster import (
    create_parser,
    create_testbed,
    enter_namespaces,
    limit_bandwidth,
    observe_health,
    print_result,
)
from health_support.members import run_members

SITE_INDEXES = (0, 0, 1, 1, 2)
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TUN_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
OFFLOAD_FLAGS = 0x01 | 0x02  # TUN_F_CSUM | TUN_F_TSO4
MAX_PACKET_BYTES = 66_000


def forward_packets(descriptor, delay_seconds):
    os.setsid()  # Linux's autogroups would make it share one CPU quota with all members.
    queue = deque()
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        select.select([descriptor], [], [], timeout)
        with suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(descriptor, MAX_PACKET_BYTES)
                queue.append((time.monotonic() + delay_seconds.value, packet))
        while queue and queue[0][0] <= time.monotonic():
            with suppress(OSError):
                os.write(descriptor, queue.popleft()[1])


def start_packet_delay(networks):
    """Route the packets between sites through a TUN device, and return its one-way delay.

    Unlike netem, this needs no kernel module.
    """
    context = multiprocessing.get_context("fork")
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"delay0", TUN_FLAGS))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, OFFLOAD_FLAGS)
    settings = [f"net.ipv4.conf.{name}.rp_filter=0" for name in ("all", "delay0")]
    run_command("sysctl", "-qw", "net.ipv4.ip_forward=1", *settings)
    commands = [
        "link set delay0 up txqueuelen 20000",
        "route add default dev delay0 table 100",
        "rule add iif bridge0 lookup 100",
    ]
    run_command("ip", "-batch", "-", input_text="\n".join(commands))
    for source, target in itertools.permutations(range(len(networks)), 2):
        if SITE_INDEXES[source] != SITE_INDEXES[target]:
            route = "route", "add", networks[target].address, "via", MEMBER_ADDRESS
            run_command(*networks[source].command_prefix, "ip", *route)
    delay_seconds = context.RawValue("d", 0)
    context.Process(target=forward_packets, args=(descriptor, delay_seconds), daemon=True).start()
    return delay_seconds


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--round-trips", nargs="+", type=int, default=[0, 80], help="milliseconds")
    parser.add_argument("--link-mbit", type=int, help="limits every server, also in the control")
    parser.add_argument("--rounds", type=int, default=4)
    enter_namespaces(arguments := parser.parse_args())
    testbed = create_testbed(arguments)
    networks = list(testbed.networks.values())
    delay_seconds = start_packet_delay(networks)
    for network in networks if arguments.link_mbit else ():
        limit_bandwidth(network, arguments.link_mbit, queue_milliseconds=50)
    with run_members(testbed) as members:
        for milliseconds in arguments.round_trips:
            delay_seconds.value = milliseconds / 2000
            # BBR, which etcd may use, keeps its minimum round-trip time for 10 s.
            for name, round_count, seconds in ((" onset", 1, 11), ("", arguments.rounds, 0)):
                with observe_health(testbed, testbed.servers[0]) as counts:
                    result = members.measure_rounds(round_count, seconds)
                print_result(f"rtt={milliseconds}{name}", result | counts)


if __name__ == "__main__":
    main()
