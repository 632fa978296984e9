"""A repair restores exactly the damaged keys, and only if a digest confirms the result."""

import random
from base64 import b64encode

import pytest

from layerfair.supervisor.content_digest import (
    DIGEST_MODULUS,
    REPAIR_KEY,
    ContentDigest,
    apply_events,
)
from layerfair.supervisor.key_repair import plan_repair
from layerfair.supervisor.stored_entries import StoredEntry


def sum_hashes(entries):
    return sum(entry.compute_hash() for entry in entries) % DIGEST_MODULUS


def create_databases(seed):
    """Return an earlier database, and a later one with deletions, rewrites and new keys."""
    generator = random.Random(seed)
    keys = [b"key-%d" % index for index in generator.sample(range(40), 40)]
    earlier = {key: StoredEntry(key, b"old", 1 + index) for index, key in enumerate(keys[:30])}
    later = dict(earlier)
    for revision, key in enumerate(generator.sample(keys[:10] + keys[13:], 15), 31):
        later[key] = StoredEntry(key, b"new", revision)
        if generator.random() < 0.5:
            del later[key]
    return earlier, later, keys[10:13]


DAMAGES = {
    "value": lambda entries, keys: {keys[0]: entries[keys[0]]._replace(value=b"bad")},
    "revision": lambda entries, keys: {keys[0]: entries[keys[0]]._replace(revision=2**40)},
    "key": lambda entries, keys: {keys[0]: None, b"bad": entries[keys[0]]._replace(key=b"bad")},
    "page": lambda entries, keys: dict.fromkeys(keys),
    "deletion": lambda entries, keys: {b"deleted": StoredEntry(b"deleted", b"old", 3)},
}


def apply_changes(entries, changes):
    return {key: entry for key, entry in (entries | changes).items() if entry}


@pytest.mark.parametrize("damage_name", DAMAGES)
def test_repair_restores_the_damaged_keys_and_keeps_later_writes(damage_name):
    for seed in range(50):
        earlier, later, keys = create_databases(seed)
        damaged = apply_changes(later, DAMAGES[damage_name](later, keys))
        changes = plan_repair(earlier, damaged, sum_hashes(later.values()))
        assert apply_changes(damaged, {change.key: change.original for change in changes}) == later


@pytest.mark.parametrize("damage_name", DAMAGES)
def test_damaged_earlier_database_changes_nothing(damage_name):
    for seed in range(50):
        earlier, later, keys = create_databases(seed)
        earlier = apply_changes(earlier, DAMAGES[damage_name](earlier, keys))
        assert plan_repair(earlier, later, sum_hashes(later.values())) == []
        assert plan_repair(earlier, later, seed) == []


def test_digest_subtracts_the_entries_as_they_were_written():
    def encode_entry(entry):
        key, value = (b64encode(item).decode() for item in entry[:2])
        return {"key": key, "value": value, "mod_revision": entry.revision, "version": 1}

    original, other = StoredEntry(b"a", b"original", 2), StoredEntry(b"b", b"", 3)
    damaged, restored = original._replace(value=b"bad"), original._replace(revision=5)
    marker = StoredEntry(REPAIR_KEY, b"%d" % sum_hashes([original]), 5)
    pairs = [(other._replace(revision=4), other), (restored, damaged)]
    events = [{"kv": encode_entry(new), "prev_kv": encode_entry(old)} for new, old in pairs]
    digest = ContentDigest(3, sum_hashes([original, other]), 1)
    digest = apply_events(digest, [*events, {"kv": encode_entry(marker)}])
    assert digest.value == sum_hashes([pairs[0][0], restored, marker])
