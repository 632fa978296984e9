"""Confirm a snapshot of the metadata on a second server, before it causes a deletion.

A checksum exposes neither a missing key, a wrong revision, nor damage to a value that has none.
"""

import asyncio
import random
from dataclasses import dataclass
from operator import attrgetter

from xxhash import xxh3_128

from layerfair._support.serialization import encode_json
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Range, Snapshot
from layerfair.metadata.etcd import EtcdStore
from layerfair.rpc import PeerError
from layerfair.storage.network import ShardNetwork

DIGEST_PATH = "/metadata/digest"


@dataclass(frozen=True)
class DigestQuery:
    revision: int
    ranges: tuple[Range, ...]


def _compute_digest(snapshot: Snapshot, ranges: tuple[Range, ...]) -> bytes:
    digest = xxh3_128()
    for result in map(snapshot.results.__getitem__, ranges):
        if isinstance(result, int):
            digest.update(f"{result} keys\n".encode())
            continue
        digest.update(f"{len(result)} entries\n".encode())
        for entry in sorted(result, key=attrgetter("key")):
            digest.update(f"{entry.revision} {len(entry.value)} {entry.key}\n".encode())
            digest.update(entry.value)
    return digest.digest()


async def answer_digest_query(backend: MetadataStore, query: DigestQuery) -> bytes:
    if not isinstance(backend, EtcdStore):
        raise UnavailableError("a single server keeps no earlier revisions of its metadata")
    snapshot = await backend.read_committed_revision(query.revision, query.ranges)
    return await asyncio.to_thread(_compute_digest, snapshot, query.ranges)


async def confirm_snapshot(network: ShardNetwork, snapshot: Snapshot) -> None:
    """Raise UnavailableError unless another server has the same entries at that revision.

    A single server has only its checksums.
    """
    if network.table.server_count == 1:
        return
    query = DigestQuery(snapshot.revision, tuple(snapshot.results))
    expected_digest = await asyncio.to_thread(_compute_digest, snapshot, query.ranges)
    preferred, reasons = network.list_preferred(), []
    indexes = set(network.list_reachable()) - {network.server_index}
    for index in sorted(indexes, key=lambda index: (index not in preferred, random.random())):
        try:
            digest = await network.peers.request(index, DIGEST_PATH, encode_json(query))
        except PeerError as error:
            reasons.append(str(error))
            continue
        if digest == expected_digest:
            return
        reasons.append(f"server-{index + 1} has different metadata, so one copy is corrupt")
    detail = "; ".join(sorted(reasons)) or "none is reachable"
    raise UnavailableError(f"no other server has confirmed the metadata for a deletion: {detail}")
