"""Compares the local etcd database with those of the other servers.

etcd's own check raises an alarm that stops the whole cluster; this one costs a rejoin.
"""

import random
from dataclasses import dataclass
from enum import Enum, auto

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.quorum import get_majority_count
from layerfair.config import ServerAddress
from layerfair.errors import UnavailableError
from layerfair.metadata import CorruptValueError, Range
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.etcd_cluster import POSITIONS_PREFIX
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.value_digests import list_corrupt_keys

_POSITIONS = Range(POSITIONS_PREFIX, is_prefix=True)


class _Relation(Enum):
    EQUAL = auto()
    SAME_REVISIONS = auto()  # The hashes cannot be compared, as during a compaction.
    OTHER_HASH = auto()
    LOWER_REVISIONS = auto()
    OTHER_REVISIONS = auto()
    UNKNOWN = auto()
    CORRUPT_HERE = auto()
    CORRUPT_THERE = auto()
    SAME_AS_MALFORMED = auto()


class Outcome(Enum):
    AGREED = auto()
    PARTLY_AGREED = auto()  # A peer has the same revisions, and no hash could be compared.
    UNKNOWN = auto()
    DISPUTED = auto()  # Peers differ, and nothing shows which database is damaged.
    OUTVOTED = auto()
    CORRUPT = auto()  # The file is malformed, or a value fails its checksum only here.


@dataclass(frozen=True)
class Comparison:
    outcome: Outcome
    differing_names: tuple[str, ...] = ()
    better_name: str | None = None
    """A peer whose database is more likely intact. A leader copies its own to lagging members."""
    is_independent: bool = False
    """The database equals those of all peers, or those of a majority that are no copies."""


async def _compare_members(
    peers: Peers, first: ServerAddress, first_store: EtcdStore, second: ServerAddress
) -> _Relation:
    async with peers.connect_to_server(second) as second_store:
        # Each read is an entry in the Raft log, so equal histories give increasing revisions.
        min_revision = (await second_store.read()).revision
        try:
            snapshot = await first_store.read(_POSITIONS)
        except CorruptValueError:
            return _Relation.OTHER_HASH
        if snapshot.revision < min_revision:
            return _Relation.LOWER_REVISIONS
        if snapshot.revision > (await second_store.read()).revision:
            return _Relation.OTHER_REVISIONS
        # Concurrent writes widen those bounds, and also renew these keys and their revisions.
        try:
            other = await second_store.read_at_revision(snapshot.revision, _POSITIONS)
        except CorruptValueError:
            return _Relation.OTHER_HASH
    if snapshot.list("") != other.list(""):
        return _Relation.OTHER_REVISIONS
    first_hash = await peers.fetch_database_hash(first, snapshot.revision)
    second_hash = await peers.fetch_database_hash(second, snapshot.revision)
    if not (first_hash and second_hash and first_hash[1] == second_hash[1]):
        return _Relation.SAME_REVISIONS
    return _Relation.EQUAL if first_hash == second_hash else _Relation.OTHER_HASH


async def _do_peers_agree(peers: Peers, servers: list[ServerAddress]) -> bool:
    """Return whether a majority of all servers has the database of one of `servers`."""
    majority_count = get_majority_count(len(peers.servers))
    for index, first in enumerate(servers[: max(0, len(servers) - majority_count + 1)]):
        async with peers.connect_to_server(first) as store:
            relations = [
                await _compare_members(peers, first, store, other) for other in servers[index + 1 :]
            ]
        if 1 + relations.count(_Relation.EQUAL) >= majority_count:
            return True
    return False


async def _judge_peer(
    address: ServerAddress, store: EtcdStore, peers: Peers, voter: ServerAddress, report: PeerReport
) -> _Relation:
    """Snapshots copy damage, so a peer with a damaged database neither confirms nor outvotes."""
    try:
        relation = await _compare_members(peers, address, store, voter)
        is_similar = relation in (_Relation.EQUAL, _Relation.SAME_REVISIONS)
        if report.is_database_malformed:
            return _Relation.SAME_AS_MALFORMED if is_similar else _Relation.CORRUPT_THERE
        if is_similar:
            return relation
        async with peers.connect_to_server(voter) as peer_store:
            peer_corrupt_keys = await list_corrupt_keys(peer_store)
        if await list_corrupt_keys(store) - peer_corrupt_keys:
            return _Relation.CORRUPT_HERE
    except UnavailableError:
        return _Relation.UNKNOWN
    if peer_corrupt_keys:
        return _Relation.CORRUPT_THERE if relation is _Relation.OTHER_HASH else _Relation.UNKNOWN
    return relation


def _has_database(peers: Peers, name: str, report: PeerReport | None) -> bool:
    """Return False only if the server says that its database is gone or about to be discarded."""
    if report is None:
        return not peers.is_known_empty(name)
    is_voter = report.record is not None and report.record.is_voter
    return is_voter and report.has_usable_disk and not report.is_database_malformed


async def compare_with_peers(
    address: ServerAddress, store: EtcdStore, peers: Peers, provenance: Provenance, is_trusted: bool
) -> Comparison:
    """Ask only as many voters as a majority needs, since each hash reads a whole database.

    `is_trusted` says that the database agreed in its previous comparison, in this run of etcd.
    """
    reports = await peers.fetch_reports()
    voters = [
        voter
        for voter in peers.list_voters(reports)
        if reports[voter.name].is_database_malformed is not None
    ]
    random.shuffle(voters)
    relations: dict[ServerAddress, _Relation] = {}
    copy_names = {name for name, report in reports.items() if report.is_database_copy}
    majority_count = get_majority_count(len(peers.servers))

    def list_peers(*selected: _Relation) -> list[ServerAddress]:
        return [voter for voter, relation in relations.items() if relation in selected]

    def omit_copies(servers: list[ServerAddress]) -> list[ServerAddress]:
        return [server for server in servers if server.name not in copy_names]

    def count_missing_votes(servers: list[ServerAddress]) -> int:
        return max(0, majority_count - len(omit_copies(servers)) - (not provenance.is_copy()))

    while batch := voters[len(relations) :][: count_missing_votes(list_peers(_Relation.EQUAL))]:
        results = await gather_or_cancel(
            _judge_peer(address, store, peers, voter, reports[voter.name]) for voter in batch
        )
        relations.update(zip(batch, results, strict=True))
    for voter in list_peers(_Relation.CORRUPT_HERE):
        return Comparison(Outcome.CORRUPT, (voter.name,), voter.name)
    differing = list_peers(
        _Relation.OTHER_HASH, _Relation.LOWER_REVISIONS, _Relation.OTHER_REVISIONS
    )
    if differing or provenance.dissenter_names or provenance.is_copy():
        later_reports = await peers.fetch_reports()  # A peer may just have received a snapshot.
        copy_names.update(
            name
            for name in reports
            if name not in later_reports or later_reports[name].is_database_copy
        )
    better_name = None
    for voter in differing:
        is_verified = reports[voter.name].database_state == "verified"
        if is_verified or relations[voter] is _Relation.LOWER_REVISIONS:
            better_name = voter.name
    equal = list_peers(_Relation.EQUAL)
    similar = list_peers(_Relation.EQUAL, _Relation.SAME_REVISIONS)
    settled_names = {s.name for s in list_peers(_Relation.EQUAL, _Relation.CORRUPT_THERE)}
    # A copy is party to the disputes of its source.
    stored_names = set(provenance.dissenter_names).union(
        *(reports[server.name].dissenter_names for server in similar)
    )
    # A copy has the corrupt keys of its source, and both would deny that the original ones exist.
    if similar and count_missing_votes(similar) and await list_corrupt_keys(store):
        stored_names.update(server.name for server in peers.servers if server not in similar)
    dissenter_names = {server.name for server in differing}.union(
        name
        for name in stored_names - {address.name}
        if name not in settled_names and _has_database(peers, name, reports.get(name))
    )
    # A database that has just been started is the suspect, not one that agreed while running.
    # But with a copy on its side, this one could continue without the only intact database.
    is_dismissed = (
        is_trusted
        and not (similar and (provenance.is_copy() or omit_copies(similar) != similar))
        and all(reports[server.name].database_state == "unverified" for server in differing)
    )
    if await _do_peers_agree(peers, omit_copies(differing)):
        outcome = Outcome.OUTVOTED
    elif dissenter_names and count_missing_votes(similar):
        outcome = Outcome.AGREED if is_dismissed else Outcome.DISPUTED
    elif settled_names:
        outcome = Outcome.AGREED
    else:
        outcome = Outcome.PARTLY_AGREED if similar else Outcome.UNKNOWN
    suspects = list_peers(_Relation.CORRUPT_THERE, _Relation.SAME_AS_MALFORMED)
    return Comparison(
        outcome,
        tuple(sorted(dissenter_names.union(server.name for server in suspects))),
        better_name,
        len(equal) == len(peers.servers) - 1 or len(omit_copies(equal)) >= majority_count,
    )
