"""The metadata keys. The record types named in the comments are in `records`."""

from urllib.parse import quote, unquote

from layerfair.metadata import ERASURE_COUNT_KEY, Range

TERM = "term"  # The coordinator's server index. Its revision fences every transition.
DEPLOYMENT = "deployment"  # DeploymentIdentity. No server is ready while it is absent.
HEARTBEAT = "heartbeat"  # The coordinator's lease in formats 1 and 2. Nothing reads it.
OPEN_ROUND = "open-round"  # OpenRound
PUBLISHED = "published"  # Published
COMMITTED = "committed"  # The last committed version
SETTINGS = "settings"  # The administrator's overrides of the configured round settings
CONFIGURED_SETTINGS = "cluster/configured-settings"  # RoundSettings, agreed from SETTINGS_FILES
SETTINGS_FILES = "cluster/settings-files"  # The RoundSettings in each server's file, by name
SETTINGS_KEYS = (SETTINGS, CONFIGURED_SETTINGS)  # What `records.get_settings` reads
MOVE = "cluster/move"  # protocol.moves.Move, unless it was abandoned
SEAL = "cluster/seal"  # Empty, while the move is sealed or activated, and with FINAL_SEAL
FINAL_SEAL = "cluster/final-seal"  # final_seal.FinalSeal. It is never deleted.
SEAL_ORDER = "seal-order"  # backup.seal_order.SealOrder, of the latest restore
SUSPENSION = "suspension"  # Empty, from a restore until the operator confirms the member list
ABANDONED_SERIALS = "cluster/abandoned-serials"  # A list, of the certificates of abandoned moves
MEMBER_SETTINGS = "member-settings"  # A JSON object that members receive with each download
ROLLBACK = "rollback"  # The version whose weights the next round restores
REVOCATIONS = "revocations"  # The IDs of the members revoked since the last aggregated round
REPLACEMENT = "replacement"  # Replacement, until it is published
ARCHIVE = "archive"  # Archive
RELEASES = "releases"  # releases.Releases
DECISION_STATE = "decision-state"  # aggregation.releases.ReleaseState
CANDIDATE_EVALUATED = "candidate-evaluated"  # Prefix of the keys that evaluations rewrite
RELEASE_ARCHIVE = "release-archive"  # Archive, of the reports of old releases
ATTACHMENTS = "attachments"  # A list of protocol.attachments.Attachment, oldest first
INTENT_MARK = "intent-mark"  # When it was written. Intents of earlier revisions time out together.
AUDIT_COUNT = "audit-count"  # The number of the last audit entry

MODELS = "model/"  # models.ModelRecord, by name, except for the default model
MODEL_DATA = "model-data/"  # The keys of those models, by name. See `models.scope_key`.
MEMBERS = "member/"  # Member
CREDENTIALS = "credential-hash/"  # A member's Identity, by credential hash
NAMED_CREDENTIALS = "credential-hash/named/"  # credentials.NamedCredential, by credential hash
# By the hash of a rotated or revoked credential. Empty, or a rotated member's Identity.
RETIRED_HASHES = "retired-hash/"
CERTIFICATES = "certificate/"  # A server's name, by the serial of a certificate that it has used
REFUSALS = "refusal/"  # A list of refusals.Refusal, by member, until its next admission
SERVED_VERSIONS = "served/"  # The newest version that a member has been given
LATEST_EVALUATIONS = "latest-evaluation/"  # StoredEvaluation, by member
LATEST_FAILURES = "latest-failure/"  # A failed StoredEvaluation, by member
SCHEMAS = "schema/"  # ModelSchema, by the first version that has it
VERSIONS = "version/"  # RetainedVersion
ADMISSIONS = "admission/"  # Update, by round and member, until the round is published
CANDIDATE_EVALUATIONS = "candidate-evaluation/"  # EvaluationPair, by member, while one is open
RELEASE_EVALUATIONS = "release-evaluation/"  # The latest ReleaseEvaluation, by member
COMPARISONS = "comparison/"  # comparisons.StoredComparison, by member, in a challenger
CANDIDATE_RESULTS = "candidate-results/"  # CandidateResults of recent candidates, by number
RELEASE_RESULTS = "release-results/"  # ReleaseResults, by number, until they are archived
RETAINED_RELEASES = "retained-release/"  # releases.Release, by number, while its weights are kept
ATTACHMENT_CONTENTS = "attachment-content/"  # Base64, by SHA-256 digest
AUDIT_ENTRIES = "audit/"  # audit.AuditEntry, by number
AUDIT_REQUESTS = "audit-request/"  # The requests that were applied, by request ID
HOLDS = "hold/"  # holds.Hold, by backup ID
LOADED_OBJECTS = "loaded-object/"  # Empty, by object ID, while a restore or a move loads them
ERASURES = "erasure/"  # erasures.Erasure, by pseudonym
ERASED_HASHES = "erased-hash/"  # The pseudonym, by the hash of an erased member's credential
ERASURE_COUNT = ERASURE_COUNT_KEY  # Grows when erasures finish, which outdates archive indexes.
INVITATIONS = "invitation/"  # invitations.StoredInvitation, by member, until it is enrolled

STATISTICS_REQUESTS = "statistics/request/"  # statistics.StoredRequest, by name
STATISTICS_CONTRIBUTIONS = "statistics/contribution/"  # StoredContribution, by name and member
STATISTICS_RESULTS = "statistics/result/"  # protocol.statistics.StatisticsResult, by name
STATISTICS_FINGERPRINTS = "statistics/fingerprints/"  # statistics.Fingerprints, by name

STAND_INS = "stand-in/"  # The prefix of the next six keys, which a retirement deletes
REFERENCES = "stand-in/reference/"  # stand_ins.StoredReference, by member
STAND_IN_TARGETS = "stand-in/targets/"  # stand_ins.StoredTargets, by member
STAND_IN_RESULTS = "stand-in/result/"  # stand_ins.StoredResult, by base version
STAND_IN_STATE = "stand-in/state"  # stand_ins.StandInState
STAND_IN_REVOCATION = "stand-in/revocation"  # Rewritten by each revocation and model replacement
REFERENCE_DELETION = "stand-in/deletion"  # Rewritten whenever a reference is withdrawn

# These are deleted when their round is archived.
UPDATES = "update/"  # Update, by member and update ID
ROUNDS = "round/"  # RoundRecord
REJECTIONS = "rejection/"  # Reasons by member, for a round that rejected updates
DIGESTS = "digest/"  # A version's digest. Evaluations are accepted while this key exists.
EVALUATIONS = "evaluation/"  # StoredEvaluation, by version and member


def build_key(prefix: str, *parts: str | int) -> str:
    """Join `parts` into a key. Numbers are zero-padded, and text is percent-encoded."""
    return prefix + "/".join(
        f"{part:012d}" if isinstance(part, int) else quote(part, safe="") for part in parts
    )


def build_prefix(prefix: str, number: int) -> str:
    return build_key(prefix, number) + "/"


def build_range(
    prefix: str, number: int | None = None, *, keys_only: bool = False, count_only: bool = False
) -> Range:
    key = prefix if number is None else build_prefix(prefix, number)
    return Range(key, is_prefix=True, keys_only=keys_only, count_only=count_only)


def parse_last_part(key: str) -> str:
    return unquote(key.rpartition("/")[2])
