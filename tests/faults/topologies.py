"""Network topologies between servers, for the simulation of roles and for real clusters."""

import itertools
from dataclasses import dataclass

from layerfair.config import PORT_NAMES

SERVER_PORT_NAMES = PORT_NAMES[1:]
# Roles depend on the links of these. On the other two ports, a server needs any f peers.
ROUND_PORT_NAMES = ("peer_port", "control_port", "etcd_peer_port")
FAMILIES = ("symmetric", "one_way", "per_port", "slow_server", "slow_link", "mixed")
_RATES_KBIT = (256, 1000, 1000, 1000, 2000, 5000, 10_000)
_QUEUE_MILLISECONDS = (50, 400, 2000)


@dataclass(frozen=True)
class Cut:
    """Drops the packets from `source` to `target`: all, or those to `port_names`."""

    source: int
    target: int
    port_names: tuple = ()
    is_rejected: bool = False

    def __str__(self):
        ports = "".join(f":{name.removesuffix('_port')}" for name in self.port_names)
        return f"{self.source + 1}>{self.target + 1}{ports}{'(reset)' * self.is_rejected}"


@dataclass(frozen=True)
class Throttle:
    """Limits the rate from `source` to `target`. None is every other host, members included."""

    source: int | None
    target: int | None
    rate_kbit: int = 1000
    queue_milliseconds: int = 400
    port_name: str | None = None

    def __str__(self):
        source, target = ("*" if i is None else i + 1 for i in (self.source, self.target))
        port = f":{self.port_name.removesuffix('_port')}" if self.port_name else ""
        return f"{source}>{target}{port}({self.rate_kbit}kbit,{self.queue_milliseconds}ms)"


@dataclass(frozen=True)
class Topology:
    server_count: int
    cuts: tuple = ()
    throttles: tuple = ()

    def __str__(self):
        return " ".join(map(str, self.cuts + self.throttles))

    def can_connect(self, source, target, port_name):
        return not any(
            (cut.source, cut.target) == (source, target) and port_name in cut.port_names
            if cut.port_names
            else {cut.source, cut.target} == {source, target}
            for cut in self.cuts
        )

    def is_throttled(self, index, other_index):
        return index != other_index and any(
            {throttle.source, throttle.target} <= {index, other_index, None}
            for throttle in self.throttles
        )

    def is_connected(self, indexes, port_names=ROUND_PORT_NAMES):
        """Return whether all of `indexes` reach each other on these ports, at full speed."""
        return all(
            self.can_connect(*pair, port_name) and not self.is_throttled(*pair)
            for pair in itertools.permutations(indexes, 2)
            for port_name in port_names
        )

    def has_connected_majority(self):
        majorities = itertools.combinations(range(self.server_count), self.server_count // 2 + 1)
        return any(map(self.is_connected, majorities))


def cut_both_ways(*pairs):
    return tuple(Cut(*ends) for pair in pairs for ends in (pair, pair[::-1]))


def draw_topology(generator, server_count, family, faulty_indexes):
    """Return a topology in which every faulty link has an end among `faulty_indexes`."""
    pairs = [
        pair
        for pair in itertools.combinations(range(server_count), 2)
        if set(pair) & set(faulty_indexes)
    ]
    faults = []
    while not faults:
        for name in generator.sample(FAMILIES[:-1], 3) if family == "mixed" else [family]:
            share = generator.uniform(0.1, 0.4 if family == "mixed" else 0.9)
            chosen = [pair for pair in pairs if generator.random() < share]
            directed = [tuple(generator.sample(pair, 2)) for pair in chosen]
            faults += _draw_faults(generator, name, directed, faulty_indexes)
    cuts, throttles = (tuple(f for f in faults if type(f) is kind) for kind in (Cut, Throttle))
    return Topology(server_count, cuts, throttles)


def _draw_faults(generator, family, pairs, faulty_indexes):
    choose = generator.choice
    limits = choose(_RATES_KBIT), choose(_QUEUE_MILLISECONDS)
    match family:
        case "symmetric":
            return cut_both_ways(*pairs)
        case "one_way":
            return [Cut(*pair, choose([(), SERVER_PORT_NAMES])) for pair in pairs]
        case "per_port":
            names, is_rejected = ROUND_PORT_NAMES + SERVER_PORT_NAMES, generator.random() < 0.25
            names = choose([names, [choose(ROUND_PORT_NAMES)]])
            return [
                Cut(*pair, tuple(sorted({choose(names), choose(names)})), is_rejected)
                for pair in pairs
            ]
        case "slow_server":
            indexes = generator.sample(faulty_indexes, generator.randint(1, len(faulty_indexes)))
            pairs, port_name = [tuple(generator.sample([i, None], 2)) for i in indexes], None
        case _:
            port_name = choose([None, None, None, *ROUND_PORT_NAMES])
    return [
        Throttle(*ends, *limits, port_name)
        for pair in pairs
        for ends in choose([[pair], [pair, pair[::-1]]])
    ]
