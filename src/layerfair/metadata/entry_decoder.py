"""Decode the entries of etcd's replies. A confirmed read receives each from several members."""

import time
from binascii import a2b_base64
from collections.abc import Iterable
from dataclasses import dataclass, field

from layerfair.metadata.checksums import verify_entry
from layerfair.metadata.gateway import Json
from layerfair.metadata.store import Entry

# Longer than the confirmation of a large read usually takes.
_CACHE_SECONDS = 2.0


@dataclass
class EntryDecoder:
    """Reuses a recent result only if every field of the encoded entry is equal."""

    _cache: dict[str, tuple[Json, Entry]] = field(default_factory=dict)
    _expires_at: float = 0.0

    def decode_entries(self, encoded_entries: Iterable[Json]) -> list[Entry]:
        if (now := time.monotonic()) >= self._expires_at:
            self._cache, self._expires_at = {}, now + _CACHE_SECONDS
        cache, entries = self._cache, []
        for encoded in encoded_entries:
            pair = cache.get(encoded_key := encoded["key"])
            if pair is None or pair[0] != encoded:
                stored = a2b_base64(encoded.get("value", ""))
                key, value = verify_entry(a2b_base64(encoded_key), stored)
                pair = cache[encoded_key] = encoded, Entry(key, value, int(encoded["mod_revision"]))
            entries.append(pair[1])
        return entries
