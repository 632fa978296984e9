"""The cases of `decide_comparison` for server a of three, and the digest that it relies on."""

from base64 import b64encode

import pytest

from layerfair.supervisor.comparison import _check_digests
from layerfair.supervisor.comparison_decision import (
    DigestResult,
    Evidence,
    Outcome,
    Relation,
    decide_comparison,
    decide_digest_result,
)
from layerfair.supervisor.content_digest import ContentDigest, apply_events
from layerfair.supervisor.disk import DiskRecord
from layerfair.supervisor.peers import PeerReport

MATCH, MISMATCH = {"digest_result": DigestResult.MATCH}, {"digest_result": DigestResult.MISMATCH}
DISSENTER = {"stored_dissenter_names": ("c",)}


def get_comparison(
    relation_names, copy_names, database_state="verified", discarded_names="", **fields
):
    """`relation_names` are those to b and, unless that is absent, to c."""
    relations = {n: Relation[item] for n, item in zip("bc", relation_names.split(), strict=False)}
    reports = {
        name: PeerReport(
            server_name=name,
            record=DiskRecord(server_name=name),
            is_etcd_running=True,
            database_state=database_state,
            is_database_malformed=relations[name] is Relation.SAME_AS_MALFORMED,
            is_database_discarded=name in discarded_names,
        )
        for name in relations
    }
    return decide_comparison(
        Evidence("a", ("b", "c"), reports, relations, frozenset(copy_names), **fields)
    )


@pytest.mark.parametrize(
    ("relation_names", "copy_names", "fields", "expected_outcome", "is_content_verified"),
    [
        ("", "", {}, "UNKNOWN", False),
        ("EQUAL", "", {}, "AGREED", True),
        ("EQUAL OTHER_HASH", "", {}, "AGREED", True),
        ("SAME_REVISIONS", "", {}, "PARTLY_AGREED", False),
        ("CORRUPT_THERE", "", {}, "AGREED", False),
        ("EQUAL CORRUPT_HERE", "", {}, "CORRUPT", False),
        ("OTHER_HASH", "", {}, "DISPUTED", False),
        ("OTHER_HASH", "", {"is_trusted": True}, "DISPUTED", False),
        ("OTHER_HASH", "", {"is_trusted": True, "database_state": "unverified"}, "AGREED", False),
        ("OTHER_HASH OTHER_HASH", "", {"is_outvoted": True}, "OUTVOTED", False),
        (
            "EQUAL OTHER_HASH",
            "b",
            {"is_trusted": True, "database_state": "unverified"},
            "DISPUTED",
            False,
        ),
        ("EQUAL", "b", DISSENTER, "DISPUTED", False),
        ("EQUAL", "b", DISSENTER | MISMATCH | {"empty_names": {"c"}}, "AGREED", True),
        ("EQUAL", "b", {"has_corrupt_keys": True}, "DISPUTED", False),
        ("EQUAL", "b", MISMATCH, "DISPUTED", False),
        ("EQUAL", "b", {}, "AGREED", False),
        ("EQUAL", "a", {}, "UNVERIFIED_COPY", False),
        ("EQUAL", "a", MATCH, "AGREED", True),
        ("EQUAL", "a", MISMATCH, "DISPUTED", False),
        ("EQUAL EQUAL", "a", {}, "AGREED", True),
        ("EQUAL SAME_REVISIONS", "a", {}, "UNVERIFIED_COPY", False),
        ("CORRUPT_THERE", "a", {}, "UNVERIFIED_COPY", False),
        ("CORRUPT_THERE CORRUPT_THERE", "", {}, "AGREED", True),
        ("CORRUPT_THERE CORRUPT_THERE", "a", {}, "UNVERIFIED_COPY", False),
        ("CORRUPT_THERE CORRUPT_THERE", "a", MATCH, "AGREED", True),
        ("CORRUPT_THERE CORRUPT_THERE", "a", MISMATCH, "UNVERIFIED_COPY", False),
        ("CORRUPT_THERE CORRUPT_THERE", "a", {"discarded_names": "bc"}, "AGREED", True),
        ("EQUAL SAME_AS_MALFORMED", "ac", MISMATCH, "UNVERIFIED_COPY", False),
        ("EQUAL CORRUPT_THERE", "bc", MISMATCH, "UNVERIFIED_COPY", False),
        ("EQUAL CORRUPT_THERE", "b", MISMATCH | {"discarded_names": "c"}, "AGREED", True),
        ("SAME_AS_MALFORMED SAME_AS_MALFORMED", "a", {}, "UNKNOWN", False),
        ("SAME_AS_MALFORMED SAME_AS_MALFORMED", "a", MATCH, "AGREED", True),
        ("SAME_AS_MALFORMED SAME_AS_MALFORMED", "a", MISMATCH, "UNVERIFIED_COPY", False),
        ("EQUAL EQUAL", "abc", {}, "AGREED", True),
        ("EQUAL EQUAL", "bc", MISMATCH, "UNVERIFIED_COPY", False),
    ],
)
def test_outcome(relation_names, copy_names, fields, expected_outcome, is_content_verified):
    comparison = get_comparison(relation_names, copy_names, **fields)
    assert comparison.outcome is Outcome[expected_outcome]
    assert comparison.is_content_verified == is_content_verified
    assert comparison.is_independent == (relation_names == "EQUAL EQUAL" and is_content_verified)


@pytest.mark.parametrize(
    ("digests", "expected"),
    [
        ([], "UNKNOWN"),
        ([(5, 0, 1)], "MATCH"),
        ([(5, 9, 1)], "MISMATCH"),
        ([(5, 0, None)], "UNKNOWN"),
        ([(5, 0, None), (6, 0, None)], "MATCH"),
        ([(5, 0, None), (5, 9, 1)], "MISMATCH"),
        ([(4, 0, 1), (5, 9, 1)], "MISMATCH"),
        ([(5, 0, 1), (5, 9, 1)], "MATCH"),
    ],
)
def test_digest_result_of_a_database_with_value_zero(digests, expected):
    checks = [(ContentDigest(*fields), 0) for fields in digests]
    assert decide_digest_result(checks, 2) is DigestResult[expected]


def create_entry(value, revision, version):
    return {"key": "YQ==", "value": b64encode(value), "mod_revision": revision, "version": version}


def test_digest_depends_only_on_the_current_entries():
    first, second = create_entry(b"1", 2, 1), create_entry(b"2", 3, 2)
    digest = apply_events(ContentDigest(1, 0, 7), [{"kv": first}, {"kv": second, "prev_kv": first}])
    assert digest == apply_events(ContentDigest(2, 0, 7), [{"kv": create_entry(b"2", 3, 1)}])
    assert digest != apply_events(ContentDigest(2, 0, 7), [{"kv": create_entry(b"3", 3, 1)}])
    deletion = {"type": "DELETE", "kv": create_entry(b"", 4, 0), "prev_kv": second}
    assert apply_events(digest, [deletion]) == ContentDigest(4, 0, 7)


@pytest.mark.parametrize(("revision", "version"), [(3, 1), (2, 2)])
def test_missing_revision_or_previous_entry_ends_the_digest(revision, version):
    events = [{"kv": create_entry(b"", revision, version)}]
    assert apply_events(ContentDigest(1, 0, 7), events) is None


def test_no_key_is_repaired_while_a_database_could_not_be_compared():
    assert get_comparison("EQUAL EQUAL", "abc", **MISMATCH).has_only_damaged_copies
    assert not get_comparison("EQUAL SAME_REVISIONS", "ab", **MISMATCH).has_only_damaged_copies


def test_unverifiable_copy_of_a_damaged_database_is_repaired_or_rebuilt():
    assert get_comparison("CORRUPT_THERE CORRUPT_THERE", "a").has_only_damaged_copies
    assert not get_comparison("CORRUPT_THERE", "a").has_only_damaged_copies


@pytest.mark.parametrize(("own_inode", "peer_value"), [(None, 0), (7, 9)])
async def test_digest_of_a_damaged_peer_counts_only_for_a_new_copy(
    monkeypatch, own_inode, peer_value
):
    async def compute_zero(*_):
        return 0

    monkeypatch.setattr("layerfair.supervisor.comparison.compute_digest_value", compute_zero)
    digest = ContentDigest(6, peer_value, 1)
    report = PeerReport(server_name="b", record=None, is_etcd_running=True, content_digest=digest)
    evidence = Evidence("a", ("b", "c"), {"b": report}, {"b": Relation.CORRUPT_THERE})
    result = await _check_digests(None, evidence, ContentDigest(5, 0, own_inode))
    assert result is DigestResult.MATCH
