"""`Lineage` agrees with explicit sets of versions, and with the records that it replaces."""

import json
import random

import pytest

from layerfair._support.ranges import join_ranges
from layerfair._support.serialization import decode_json, encode_json
from layerfair.protocol.lineage import Lineage, LineageEntry
from layerfair.rounds.records import Published
from layerfair.storage.layout import ObjectReference, StoredModel

MODEL = StoredModel(ObjectReference("model-1", 1), "digest")


@pytest.mark.parametrize("replacement_rate", [0, 0.03])
@pytest.mark.parametrize(("round_count", "can_undo"), [(100, True), (600, False), (600, True)])
def test_lineage_agrees_with_sets_of_ancestors(round_count, can_undo, replacement_rate):
    for generator in map(random.Random, range(10)):
        lineage, ancestors, discarded = Lineage(), [{0}], set()
        for version in range(1, round_count):
            inherited = ancestors[-1]
            if generator.random() < 0.3:
                choices = range(min(inherited), version) if can_undo else sorted(inherited)
                parent = generator.choice(choices[-5:])
                lineage = lineage.add_entries(LineageEntry(version, parent, "restore"))
                inherited = ancestors[parent]
            elif replacement_rate and generator.random() < replacement_rate:
                lineage = lineage.add_entries(LineageEntry(version, None, "replacement"))
                inherited = set()
            ancestors.append(latest := inherited | {version})
            discarded |= ancestors[-2] - latest
            expected = join_ranges((n, n) for n in range(min(latest), version) if n not in latest)
            assert lineage.list_discarded_ranges(version) == expected
        assert set(filter(lineage.is_discarded, range(round_count))) == discarded
        version = generator.randrange(round_count)
        found = {n for n in range(round_count) if lineage.is_ancestor(n, version)}
        assert found == ancestors[version]


def test_skipped_versions_are_never_enumerated():
    first_version = 10**15
    lineage = Lineage().add_entries(LineageEntry(first_version, 7, "backup"))
    assert lineage.list_discarded_ranges(first_version) == ((8, first_version - 1),)
    assert lineage.is_discarded(first_version - 1)
    assert lineage.is_ancestor(7, first_version)
    assert not lineage.is_ancestor(8, first_version)
    assert lineage.restart_version == 0


@pytest.mark.parametrize(
    ("fields", "expected_entries"),
    [
        pytest.param({}, [], id="format 1"),
        pytest.param(
            {"lineage_version": 12, "schema_version": 3, "discarded_versions": [[5, 6], [9, 11]]},
            [(3, None, "replacement"), (7, 4, "unknown"), (12, 8, "restore")],
            id="format 3",
        ),
        pytest.param({"lineage_version": 4}, [(4, 3, "restore")], id="format 3, nothing discarded"),
        pytest.param(
            {
                "lineage_version": 15,
                "discarded_versions": [[3, 14], [18, 119]],
                "restores": [[10, 2], [15, 7], [120, 17]],
            },
            [(10, 2, "unknown"), (15, 7, "restore"), (120, 17, "unknown")],
            id="format 4, undone rollback and backup",
        ),
        pytest.param(
            {"lineage_version": 9, "schema_version": 9, "restores": [[5, 2]]},
            [(5, 2, "unknown"), (9, None, "replacement")],
            id="format 4, replacement",
        ),
    ],
)
def test_published_record_of_an_earlier_format_keeps_its_lineage(fields, expected_entries):
    stored = {"version": 200, "model": json.loads(encode_json(MODEL)), "published_at": 0} | fields
    published = decode_json(Published, json.dumps(stored).encode())
    lineage, schema_version = published.lineage, fields.get("schema_version", 0)
    assert list(lineage.entries) == expected_entries
    assert lineage.restart_version == fields.get("lineage_version", 0)
    assert lineage.schema_version == schema_version
    discarded = join_ranges((n, n) for n in range(200) if lineage.is_discarded(n))
    assert discarded == join_ranges(
        [(0, schema_version - 1), *map(tuple, fields.get("discarded_versions", ()))]
    )
    assert decode_json(Published, encode_json(published)) == published
