"""Reads every entry of one etcd member as it is stored, without verifying its checksum."""

from base64 import b64decode, b64encode
from collections.abc import AsyncIterator
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from layerfair.metadata.etcd import LARGE_READ_TIMEOUT_SECONDS, EtcdStore
from layerfair.metadata.gateway import Json

ALL_KEYS: Json = {"key": "AA==", "range_end": "AA=="}
_PAGE_KEY_COUNT = 1000


class StoredEntry(NamedTuple):
    key: bytes
    value: bytes
    revision: int

    def compute_hash(self) -> int:
        return xxh3_64_intdigest(b"%b\0%b" % (self.key, self.value), self.revision)


def decode_entry(entry: Json) -> StoredEntry:
    key, value = b64decode(entry["key"]), b64decode(entry.get("value", ""))
    return StoredEntry(key, value, int(entry.get("mod_revision", 0)))


async def scan_entries(store: EtcdStore, revision: int = 0) -> AsyncIterator[StoredEntry]:
    """Read in pages, since decoding one large reply would delay this process's heartbeats."""
    body = ALL_KEYS | {"serializable": True, "limit": _PAGE_KEY_COUNT, "revision": revision}
    start_key = b"\0"
    while True:
        body["key"] = b64encode(start_key).decode()
        reply = await store.gateway.call("kv/range", body, LARGE_READ_TIMEOUT_SECONDS)
        for entry in map(decode_entry, reply.get("kvs", ())):
            yield entry
        # A damaged key must not move the scan backward.
        if not reply.get("more") or entry.key < start_key:
            return
        start_key = entry.key + b"\0"
