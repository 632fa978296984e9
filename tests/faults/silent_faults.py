"""Faults that leave every server running, and that the servers must notice by themselves."""

import time
from base64 import b64encode
from contextlib import ExitStack
from functools import partial

from faults import injectors
from faults.namespaces import run_command
from faults.topology_scenarios import call_etcd
from support.cluster import wait_until

from layerfair.config import PORT_NAMES

LONG_PARTITION_SECONDS = 65
"""TCP's next retransmission is then about 40 s away."""
_DNS_TIMEOUT_SECONDS = 10  # glibc makes two attempts of 5 s.
QUOTA_KIND, QUOTA_BYTES = "etcd_quota", 32 * 2**20
_FILLER_KEY = {"key": b64encode(b"cluster/filler").decode()}


def drop_open_connections(port_names, trial):
    """As a firewall does that has lost its state. New connections work."""
    testbed = trial.testbed
    addresses = {network.address for network in testbed.networks.values()}
    ports = {str(getattr(testbed.servers[0].config.address, name)) for name in port_names}
    trial.failed_servers, networks = list(testbed.servers), []
    for network in testbed.networks.values():
        output = run_command(*network.command_prefix, "ss", "-Htn4", "state", "established")
        pairs = [[end.split(":") for end in line.split()[2:4]] for line in output.splitlines()]
        elements = [
            " . ".join([*remote, local[1]])
            for local, remote in pairs
            if remote[0] in addresses - {network.address} and ports & {local[1], remote[1]}
        ]
        if elements:
            network.drop_packets(f"ip saddr . tcp sport . tcp dport {{ {', '.join(elements)} }}")
            networks.append(network)
    trial.expect_progress(6)
    assert any(network.count_dropped_packets() for network in networks)
    testbed.wait_until_healthy()
    for network in networks:
        network.heal()


def rely_on_reconnected_servers(trial):
    """After a long partition, kill f other servers, so that every majority needs the minority."""
    minority = trial.choose_servers(trial.testbed.minority_count)
    majority = trial.list_other_servers(minority)
    with ExitStack() as stack:
        for server in minority:
            stack.enter_context(injectors.cut_off_server(trial.testbed, server, majority))
        trial.expect_isolation(minority, partial(time.sleep, LONG_PARTITION_SECONDS))
    time.sleep(5)
    trial.failed_servers = minority + (others := majority[: len(minority)])
    with trial.inject_faults(injectors.inject_kill, others):
        trial.expect_progress()


def exceed_quota(trial):
    """Fill etcd's database with old revisions, in half of the cases while a minority is down."""

    def count_cleared_alarms():
        return sum(s.log_path.read_text().count("cleared etcd's NOSPACE alarm") for s in servers)

    def put_until_cleared():
        call_etcd(trial.testbed, index, "kv/put", body)
        return count_cleared_alarms() > previous_count

    servers, body = trial.testbed.servers, _FILLER_KEY | {"value": "A" * 2**19}
    killed = trial.choose_minority() if trial.generator.random() < 0.5 else []
    index = servers.index(trial.list_other_servers(killed)[0])
    previous_count = count_cleared_alarms()
    with trial.inject_faults(injectors.inject_kill, killed):
        wait_until(put_until_cleared, 120)
        wait_until(lambda: call_etcd(trial.testbed, index, "kv/deleterange", _FILLER_KEY))
        trial.expect_progress()


def lose_servers_with_names(includes_all_names, trial):
    """Kill a minority while the lookups of its names, or of all servers' names, time out."""
    testbed, lost = trial.testbed, trial.choose_servers(trial.testbed.minority_count)
    names = [s.config.address.host for s in (testbed.servers if includes_all_names else lost)]
    with ExitStack() as kills, testbed.name_server.drop_queries(names):
        kills.enter_context(trial.inject_faults(injectors.inject_kill, lost))
        time.sleep(_DNS_TIMEOUT_SECONDS)
        trial.expect_progress()
        assert testbed.name_server.dropped_query_count


DNS_SCENARIOS = {
    "lost_dns_names": partial(lose_servers_with_names, False),
    "dns_outage": partial(lose_servers_with_names, True),
}
_INTERNAL_PORT_NAMES = [name for name in PORT_NAMES if name != "api_port"]
SILENT_NETWORK_SCENARIOS = {
    f"dropped_{name}": partial(drop_open_connections, [name]) for name in _INTERNAL_PORT_NAMES
} | {
    "dropped_all_ports": partial(drop_open_connections, _INTERNAL_PORT_NAMES),
    "long_partition": rely_on_reconnected_servers,
    **DNS_SCENARIOS,
}
