"""Build the part of the status that all members, or all administrators, share."""

import time
from collections.abc import Iterator, Sequence
from functools import cache

from layerfair._support.quorum import get_majority_count
from layerfair._support.text import format_count, format_duration
from layerfair.admin_actions.moves import list_abandoned_serials
from layerfair.deployment_id import read_deployment_id
from layerfair.metadata import Snapshot
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.moves import Move
from layerfair.protocol.status import PendingRollback, ServerStatus, Status
from layerfair.rounds import keys
from layerfair.rounds.members import MEMBER_COUNT_RANGES, count_members
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.records import find_record, get_archive
from layerfair.rounds.schedule import RoundState, decide_action
from layerfair.rounds.settings_agreement import AGREEMENT_KEYS, describe_differing_files
from layerfair.rounds.stand_ins import get_stand_in_state
from layerfair.rpc.reports import ModelProgress
from layerfair.server.api.server_states import list_server_statuses
from layerfair.server.health import WRITE_FAILED_DETAIL
from layerfair.server.node import Node

_OVERDUE_SECONDS = 60
# A server's failure during a round causes fewer failed attempts than this.
_PERSISTENT_FAILURE_COUNT = 5
STATUS_RANGES = (
    keys.TERM,
    keys.MOVE,
    keys.ABANDONED_SERIALS,
    keys.ARCHIVE,
    keys.STAND_IN_STATE,
    keys.build_range(keys.REFUSALS, count_only=True),
    *MEMBER_COUNT_RANGES,
    *AGREEMENT_KEYS,
)
get_deployment_id = cache(read_deployment_id)


def _list_storage_reasons(servers: Sequence[ServerStatus]) -> Iterator[str]:
    """Yield the reasons why no update can be stored."""
    running = [server for server in servers if server.state != "down"]
    full_names = [server.name for server in running if server.has_problem("disk_full")]
    failing_names = [
        server.name
        for server in running
        if any(problem.detail.startswith(WRITE_FAILED_DETAIL) for problem in server.problems)
    ]
    if len(running) - len({*full_names, *failing_names}) < get_majority_count(len(servers)):
        if full_names:
            yield f"updates are refused: too little disk space is free on {', '.join(full_names)}"
        if failing_names:
            yield f"updates are refused: writes to the disk fail on {', '.join(failing_names)}"
    yield from {
        f"updates are refused: {problem.detail}"
        for server in running
        for problem in server.problems
        if problem.code == "metadata_alarm"
    }


def _list_delay_reasons(node: Node, closed_seconds: float) -> Iterator[str]:
    yield f"it closed {format_duration(closed_seconds)} ago"
    for index, server in enumerate(node.config.servers):
        if shard_count := node.table.get_health(index).missing_shard_count:
            yield f"{server.name} has {format_count(shard_count, 'missing or corrupt shard')}"
    yield "see the coordinator's log"


def _describe_failed_attempts(
    coordinator: ModelProgress, number: int, has_details: bool, model_name: str
) -> str:
    """Describe the failures. The last error can name a member, so it needs `has_details`."""
    description = f"its computation has failed {coordinator.failed_attempt_count} times"
    if not has_details:
        return description
    option = "" if model_name == DEFAULT_MODEL else f" --model {model_name}"
    return (
        f"{description} ({coordinator.last_attempt_error}); "
        f"`layerfair cluster reject-round {number}{option}` rejects its updates"
    )


def _find_pending_rollback(state: RoundState) -> PendingRollback | None:
    number, restoring_version = state.open_round.number, state.open_round.restoring_version
    if state.rollback_version is not None:
        return PendingRollback(version=state.rollback_version, new_version=number)
    if state.has_closed_round and restoring_version is not None:
        return PendingRollback(version=restoring_version, new_version=number - 1)
    return None


def build_status(
    node: Node, state: RoundState, snapshot: Snapshot, is_administrator: bool, model_name: str
) -> Status:
    """Describe `state` and a snapshot of `STATUS_RANGES`, without the caller and the releases."""
    coordinator_index, now = find_record(snapshot, keys.TERM, int), time.time()
    open_seconds = now - state.open_round.opened_at
    decision = decide_action(state, open_seconds, now - state.published.published_at)
    servers = list_server_statuses(node, describe_differing_files(snapshot), is_administrator)
    storage_reasons = list(_list_storage_reasons(servers))
    reasons, failed_attempt_count = [*storage_reasons, decision.reason], 0
    if decision.action == "publish" and coordinator_index is not None:
        coordinator = node.table.get_health(coordinator_index).get_progress(model_name)
        number = state.published.version + 1
        failed_attempt_count = coordinator.failed_attempt_count
        if failed_attempt_count >= _PERSISTENT_FAILURE_COUNT:
            reasons.append(
                _describe_failed_attempts(coordinator, number, is_administrator, model_name)
            )
        if open_seconds > _OVERDUE_SECONDS:
            reasons += _list_delay_reasons(node, open_seconds)
    if rollback := _find_pending_rollback(state):
        reasons.insert(0, f"a rollback to version {rollback.version} is pending")
    return Status(
        published_version=state.published.version,
        digest=state.published.model.digest,
        committed_version=state.committed_version,
        open_round=state.open_round.number,
        update_count=state.update_count,
        waiting_reason="; ".join(reasons),
        pending_rollback=rollback,
        discarded_versions=state.published.lineage.list_discarded_ranges(state.published.version),
        restores=state.published.lineage.restores,
        skipped_versions=tuple(
            (restored_version + 1, version - 1)
            for version, restored_version, cause in state.published.lineage.entries
            if cause == "backup" and restored_version is not None
        ),
        replacement_version=state.replacement_version or state.open_round.schema_version or None,
        published_replacement_version=state.published.lineage.schema_version or None,
        move=find_record(snapshot, keys.MOVE, Move),
        lost_rounds=get_archive(snapshot).lost_rounds,
        is_accepting_updates=not (storage_reasons or state.is_sealed or state.is_suspended),
        failed_attempt_count=failed_attempt_count,
        blocked_layer_count=state.published.blocked_layer_count,
        stand_in_coverage=get_stand_in_state(snapshot).coverage,
        member_id=None,
        member_count=count_members(snapshot),
        refused_member_count=snapshot.count(keys.REFUSALS) if is_administrator else None,
        settings=state.settings.model_dump(),
        deployment_id=get_deployment_id(node.config),
        coordinator=None if coordinator_index is None else servers[coordinator_index].name,
        servers=servers,
        revoked_serials=(
            *(serial for server in node.config.servers for serial in server.revoked_serials),
            *list_abandoned_serials(snapshot),
        ),
    )


async def add_model_state(status: Status, store: ModelStore, audit_revision: int) -> Status:
    """Describe a named model, whose `store` has just been read."""
    record = (store.last_seen_state or await store.read_state()).record
    fields: dict[str, object] = {"model_name": record.name}
    if record.member_ids is not None:
        fields["member_count"] = await store.count_enrolled_members(audit_revision)
    if not record.is_active:
        fields["waiting_reason"] = f"an administrator retired model {record.name!r}"
        fields["is_accepting_updates"] = False
    return status.model_copy(update=fields)
