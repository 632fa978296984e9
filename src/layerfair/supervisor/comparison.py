"""Compares the local etcd database with those of the other servers.

etcd's own check raises an alarm that stops the whole cluster; this one costs a rejoin.
"""

import random
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.quorum import get_majority_count
from layerfair.config import ServerAddress
from layerfair.errors import UnavailableError
from layerfair.metadata import CorruptValueError, Range
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.comparison_decision import (
    DIFFERING,
    SIMILAR,
    Comparison,
    DigestResult,
    Evidence,
    Relation,
    decide_comparison,
    decide_digest_result,
)
from layerfair.supervisor.content_digest import ContentDigest, compute_digest_value
from layerfair.supervisor.etcd_cluster import POSITIONS_PREFIX
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.provenance import Provenance
from layerfair.supervisor.value_digests import list_corrupt_keys

_POSITIONS = Range(POSITIONS_PREFIX, is_prefix=True)


async def _compare_members(
    peers: Peers, first: ServerAddress, first_store: EtcdStore, second: ServerAddress
) -> Relation:
    async with peers.connect_to_server(second) as second_store:
        # Each read is an entry in the Raft log, so equal histories give increasing revisions.
        min_revision = (await second_store.read()).revision
        try:
            snapshot = await first_store.read(_POSITIONS)
        except CorruptValueError:
            return Relation.OTHER_HASH
        if snapshot.revision < min_revision:
            return Relation.LOWER_REVISIONS
        if snapshot.revision > (await second_store.read()).revision:
            return Relation.OTHER_REVISIONS
        # Concurrent writes widen those bounds, and also renew these keys and their revisions.
        try:
            other = await second_store.read_at_revision(snapshot.revision, _POSITIONS)
        except CorruptValueError:
            return Relation.OTHER_HASH
    if snapshot.list("") != other.list(""):
        return Relation.OTHER_REVISIONS
    first_hash = await peers.fetch_database_hash(first, snapshot.revision)
    second_hash = await peers.fetch_database_hash(second, snapshot.revision)
    if not (first_hash and second_hash and first_hash[1] == second_hash[1]):
        return Relation.SAME_REVISIONS
    return Relation.EQUAL if first_hash == second_hash else Relation.OTHER_HASH


async def _do_peers_agree(peers: Peers, servers: list[ServerAddress]) -> bool:
    """Return whether a majority of all servers has the database of one of `servers`."""
    majority_count = get_majority_count(len(peers.servers))
    for index, first in enumerate(servers[: max(0, len(servers) - majority_count + 1)]):
        async with peers.connect_to_server(first) as store:
            relations = [
                await _compare_members(peers, first, store, other) for other in servers[index + 1 :]
            ]
        if 1 + relations.count(Relation.EQUAL) >= majority_count:
            return True
    return False


async def _classify_peer(
    address: ServerAddress, store: EtcdStore, peers: Peers, voter: ServerAddress, report: PeerReport
) -> Relation:
    """Snapshots copy damage, so a peer with a damaged database neither confirms nor outvotes."""
    try:
        relation = await _compare_members(peers, address, store, voter)
        is_similar = relation in SIMILAR
        if report.is_database_malformed:
            return Relation.SAME_AS_MALFORMED if is_similar else Relation.CORRUPT_THERE
        if is_similar:
            return relation
        async with peers.connect_to_server(voter) as peer_store:
            peer_corrupt_keys = await list_corrupt_keys(peer_store)
        if await list_corrupt_keys(store) - peer_corrupt_keys:
            return Relation.CORRUPT_HERE
    except UnavailableError:
        return Relation.UNKNOWN
    if peer_corrupt_keys:
        return Relation.CORRUPT_THERE if relation is Relation.OTHER_HASH else Relation.UNKNOWN
    return relation


async def _check_digests(
    store: EtcdStore, evidence: Evidence, own_digest: ContentDigest | None
) -> DigestResult:
    names = evidence.list_peers(*SIMILAR, Relation.SAME_AS_MALFORMED)
    if not (own_digest and own_digest.inode):  # The source may be one of those.
        names += evidence.list_peers(Relation.CORRUPT_THERE)
    reported = (evidence.reports[name].content_digest for name in names)
    digests, local_values = [digest for digest in (own_digest, *reported) if digest], {}
    for revision in {digest.revision for digest in digests}:
        with suppress(UnavailableError):  # The revision may be compacted.
            local_values[revision] = await compute_digest_value(store, revision)
    checks = [(d, local_values[d.revision]) for d in digests if d.revision in local_values]
    return decide_digest_result(checks, evidence.majority_count)


async def _classify_peers(
    address: ServerAddress, store: EtcdStore, peers: Peers, evidence: Evidence
) -> Evidence:
    """Ask only as many voters as a majority needs, since each hash reads a whole database."""
    reports = evidence.reports
    voters = [
        voter
        for voter in peers.list_voters(reports)
        if reports[voter.name].is_database_malformed is not None
    ]
    random.shuffle(voters)
    while batch := voters[len(evidence.relations) :][
        : evidence.count_missing_votes(Relation.EQUAL)
    ]:
        results = await gather_or_cancel(
            _classify_peer(address, store, peers, voter, reports[voter.name]) for voter in batch
        )
        added = {voter.name: result for voter, result in zip(batch, results, strict=True)}
        evidence = replace(evidence, relations={**evidence.relations, **added})
    return evidence


async def compare_with_peers(
    address: ServerAddress,
    store: EtcdStore,
    peers: Peers,
    provenance: Provenance,
    is_trusted: bool,
    own_digest: ContentDigest | None = None,
) -> Comparison:
    """Collect the `Evidence`, which describes `is_trusted`, and return the decision on it."""

    def list_copy_names(latest_reports: Mapping[str, PeerReport]) -> frozenset[str]:
        independent = (name for name, item in latest_reports.items() if not item.is_database_copy)
        own_names = [address.name] if provenance.is_copy() else []
        return frozenset([*reports, *own_names]).difference(independent)

    reports = await peers.fetch_reports()
    peer_names = tuple(server.name for server in peers.list_others())
    evidence = Evidence(address.name, peer_names, reports, {}, list_copy_names(reports))
    evidence = await _classify_peers(address, store, peers, evidence)
    evidence = replace(
        evidence,
        # A snapshot may have arrived during the comparison.
        copy_names=evidence.copy_names
        | list_copy_names(await peers.fetch_named_reports(evidence.relations)),
        empty_names=frozenset(filter(peers.is_known_empty, peer_names)),
        stored_dissenter_names=provenance.dissenter_names,
        is_trusted=is_trusted,
    )
    if evidence.list_peers(Relation.CORRUPT_HERE):
        return decide_comparison(evidence)
    if evidence.needs_checksum_scan() and await list_corrupt_keys(store):
        evidence = replace(evidence, has_corrupt_keys=True)
    if provenance.acceptance_path.exists():
        evidence = replace(evidence, digest_result=DigestResult.MATCH)
    elif evidence.needs_digest_check():
        evidence = replace(
            evidence, digest_result=await _check_digests(store, evidence, own_digest)
        )
    names = set(evidence.list_peers(*DIFFERING)) - evidence.copy_names
    is_outvoted = await _do_peers_agree(peers, [s for s in peers.servers if s.name in names])
    return decide_comparison(replace(evidence, is_outvoted=is_outvoted))
