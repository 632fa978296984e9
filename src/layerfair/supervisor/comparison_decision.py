"""Decides what a comparison of etcd databases shows, without I/O. `comparison` supplies it."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from enum import Enum, auto

from layerfair._support.quorum import get_majority_count
from layerfair.supervisor.content_digest import ContentDigest
from layerfair.supervisor.peers import PeerReport


class Relation(Enum):
    """Between the local database and that of a peer."""

    EQUAL = auto()
    SAME_REVISIONS = auto()  # The hashes cannot be compared, as during a compaction.
    OTHER_HASH = auto()
    LOWER_REVISIONS = auto()
    OTHER_REVISIONS = auto()
    UNKNOWN = auto()
    CORRUPT_HERE = auto()
    CORRUPT_THERE = auto()
    SAME_AS_MALFORMED = auto()


SIMILAR = (Relation.EQUAL, Relation.SAME_REVISIONS)
DIFFERING = (Relation.OTHER_HASH, Relation.LOWER_REVISIONS, Relation.OTHER_REVISIONS)
_SETTLED = (Relation.EQUAL, Relation.CORRUPT_THERE)


class DigestResult(Enum):
    MATCH = auto()
    MISMATCH = auto()
    UNKNOWN = auto()


class Outcome(Enum):
    AGREED = auto()
    PARTLY_AGREED = auto()  # A peer has the same revisions, and no hash could be compared.
    UNKNOWN = auto()
    UNVERIFIED_COPY = auto()  # No peer differs, but a snapshot may have copied damage.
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
    is_content_verified: bool = False
    """By an independent majority, by a digest, or since no other database remains."""
    has_only_damaged_copies: bool = False
    """It fails a digest or may have a damaged source. Every other one equals it, or is damaged."""


@dataclass(frozen=True)
class Evidence:
    server_name: str
    peer_names: tuple[str, ...]
    reports: Mapping[str, PeerReport]
    relations: Mapping[str, Relation]
    copy_names: frozenset[str] = frozenset()
    """The servers, this one included, whose database may have come in a snapshot."""
    empty_names: frozenset[str] = frozenset()
    """The peers that have said in a request that they have no database."""
    stored_dissenter_names: tuple[str, ...] = ()
    is_trusted: bool = False
    """The database agreed in its previous comparison, in this run of etcd."""
    is_outvoted: bool = False
    """A majority of differing databases that are no copies equal each other."""
    has_corrupt_keys: bool = False
    digest_result: DigestResult = DigestResult.UNKNOWN

    @property
    def majority_count(self) -> int:
        return get_majority_count(1 + len(self.peer_names))

    def list_peers(self, *relations: Relation) -> list[str]:
        return [name for name, relation in self.relations.items() if relation in relations]

    def count_missing_votes(self, *relations: Relation) -> int:
        """Return how many votes this server and those peers lack. A copy has no vote."""
        names = {self.server_name, *self.list_peers(*relations)}
        return max(0, self.majority_count - len(names - self.copy_names))

    def has_similar_copy(self) -> bool:
        """Return whether this database or a similar one is a copy."""
        return not self.copy_names.isdisjoint([self.server_name, *self.list_peers(*SIMILAR)])

    def needs_checksum_scan(self) -> bool:
        """A copy has the corrupt keys of its source, and both lack the original ones."""
        return bool(self.list_peers(*SIMILAR) and self.count_missing_votes(*SIMILAR))

    def is_similar_only_to_malformed(self) -> bool:
        """This file may be intact, or a copy made after etcd had rewritten the damaged page."""
        has_other_evidence = self.list_peers(*SIMILAR, *_SETTLED)
        return bool(self.list_peers(Relation.SAME_AS_MALFORMED)) and not has_other_evidence

    def may_have_damaged_source(self) -> bool:
        """Return whether a copy can have the damage of a peer, although its file is well-formed.

        It can even differ from that peer, whose etcd has indexed the keys before the damage.
        """
        corrupt_names = self.list_peers(Relation.CORRUPT_THERE)
        return self.has_similar_copy() and any(
            (report.is_database_malformed or name in corrupt_names)
            and not report.is_database_discarded
            for name, report in self.reports.items()
        )

    def needs_digest_check(self) -> bool:
        if self.is_similar_only_to_malformed():
            return True
        may_agree = self.is_trusted or self.list_peers(*SIMILAR, *_SETTLED)
        return bool(
            may_agree and self.has_similar_copy() and self.count_missing_votes(Relation.EQUAL)
        )


def decide_digest_result(
    checks: Collection[tuple[ContentDigest, int]], majority_count: int
) -> DigestResult:
    """`checks` has a server's digest with the local database's value at that revision.

    The digest of a replaced file counts only in a majority, of which one server saw each write.
    A match says nothing about a mismatch at a later revision.
    """
    mismatch_revisions = [digest.revision for digest, value in checks if digest.value != value]
    min_revision = max(mismatch_revisions, default=0)
    matches = [d for d, value in checks if d.value == value and d.revision >= min_revision]
    if len(matches) >= majority_count or any(digest.inode for digest in matches):
        return DigestResult.MATCH
    return DigestResult.MISMATCH if mismatch_revisions else DigestResult.UNKNOWN


def decide_comparison(evidence: Evidence) -> Comparison:
    for name in evidence.list_peers(Relation.CORRUPT_HERE):
        return Comparison(Outcome.CORRUPT, (name,), name)
    mismatched_names, is_verified = _list_mismatched_peers(evidence), _is_content_verified(evidence)
    outcome = _decide_outcome(evidence, bool(mismatched_names))
    is_suspect = (
        evidence.server_name in evidence.copy_names
        or evidence.digest_result is DigestResult.MISMATCH
    )
    if outcome in (Outcome.AGREED, Outcome.PARTLY_AGREED) and is_suspect and not is_verified:
        outcome = Outcome.UNVERIFIED_COPY
    equal_names = set(evidence.list_peers(Relation.EQUAL))
    is_independent = is_verified and (
        len(equal_names) == len(evidence.peer_names)
        or len(equal_names - evidence.copy_names) >= evidence.majority_count
    )
    damaged_names = evidence.list_peers(Relation.CORRUPT_THERE, Relation.SAME_AS_MALFORMED)
    differing_names = tuple(sorted(mismatched_names.union(damaged_names)))
    is_unverifiable = evidence.may_have_damaged_source() and not _list_unsettled_peers(evidence)
    has_only_damaged_copies = (
        (evidence.digest_result is DigestResult.MISMATCH or is_unverifiable)
        and outcome is Outcome.UNVERIFIED_COPY
        and not evidence.list_peers(Relation.SAME_REVISIONS)  # That database may be intact.
    )
    return Comparison(
        outcome,
        differing_names,
        _find_better_peer(evidence),
        is_independent,
        is_verified,
        has_only_damaged_copies,
    )


def _has_database(evidence: Evidence, name: str) -> bool:
    """Return False only if the server says that its database is gone or about to be discarded."""
    if (report := evidence.reports.get(name)) is None:
        return name not in evidence.empty_names
    is_voter = report.record is not None and report.record.is_voter
    return is_voter and report.has_usable_disk and not report.is_database_malformed


def _list_unsettled_peers(evidence: Evidence) -> set[str]:
    """Return the peers that may have an intact database which differs from this one."""
    names = set(evidence.peer_names).difference(evidence.list_peers(*_SETTLED))
    return {name for name in names if _has_database(evidence, name)}


def _list_mismatched_peers(evidence: Evidence) -> set[str]:
    similar_names = evidence.list_peers(*SIMILAR)
    # A copy is party to the disputes of its source.
    names = set(evidence.stored_dissenter_names).union(
        *(evidence.reports[name].dissenter_names for name in similar_names)
    )
    if evidence.has_corrupt_keys or evidence.digest_result is DigestResult.MISMATCH:
        names |= set(evidence.peer_names).difference(similar_names)
    return (names & _list_unsettled_peers(evidence)).union(evidence.list_peers(*DIFFERING))


def _is_content_verified(evidence: Evidence) -> bool:
    if evidence.digest_result is DigestResult.MATCH or not evidence.count_missing_votes(
        Relation.EQUAL
    ):
        return True
    if len(evidence.list_peers(Relation.EQUAL)) == len(evidence.peer_names):
        return evidence.digest_result is not DigestResult.MISMATCH
    is_suspect = evidence.is_similar_only_to_malformed() or evidence.may_have_damaged_source()
    return not (is_suspect or _list_unsettled_peers(evidence))


def _decide_outcome(evidence: Evidence, has_mismatch: bool) -> Outcome:
    if evidence.is_outvoted:
        return Outcome.OUTVOTED
    has_similar_peer = bool(evidence.list_peers(*SIMILAR))
    if has_mismatch and evidence.count_missing_votes(*SIMILAR):
        # A database that has just been started is the suspect, not one that agreed while running.
        # But with a copy on its side, this one could continue without the only intact database.
        states = {evidence.reports[name].database_state for name in evidence.list_peers(*DIFFERING)}
        has_copy = has_similar_peer and evidence.has_similar_copy()
        is_dismissed = evidence.is_trusted and not has_copy and states <= {"unverified"}
        return Outcome.AGREED if is_dismissed else Outcome.DISPUTED
    if evidence.is_similar_only_to_malformed():
        is_checked = evidence.digest_result is not DigestResult.UNKNOWN
        return Outcome.AGREED if is_checked else Outcome.UNKNOWN
    if evidence.list_peers(*_SETTLED):
        return Outcome.AGREED
    return Outcome.PARTLY_AGREED if has_similar_peer else Outcome.UNKNOWN


def _find_better_peer(evidence: Evidence) -> str | None:
    for name in evidence.list_peers(*DIFFERING):
        is_verified = evidence.reports[name].database_state == "verified"
        if is_verified or evidence.relations[name] is Relation.LOWER_REVISIONS:
            return name
    return None
