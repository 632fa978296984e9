"""Repeat, in a renumbered backup, the later changes of eligible members and the retirements."""

from collections.abc import Iterable

from layerfair.admin_actions.models import plan_member_change, plan_retirement
from layerfair.backup.access_list import ModelAccess
from layerfair.backup.manifest import build_snapshot
from layerfair.metadata import Transaction
from layerfair.rounds.models import get_model_record, list_model_names


def apply_transaction(values: dict[str, bytes], transaction: Transaction) -> dict[str, bytes]:
    deleted_keys, prefixes = set(transaction.deletes), (*transaction.delete_prefixes,)
    kept = {k: v for k, v in values.items() if k not in deleted_keys and not k.startswith(prefixes)}
    return {**kept, **transaction.puts}


def repeat_model_changes(
    values: dict[str, bytes], models: Iterable[ModelAccess]
) -> dict[str, bytes]:
    """Return `values`, which have the keys of all models, with `models` in force.

    A retirement follows the renumbering, because members may hold later releases (P2).
    """
    active_names = list_model_names(build_snapshot(values), includes_retired=False)
    for model in (model for model in models if model.name in active_names):
        record = get_model_record(snapshot := build_snapshot(values), model.name)
        if record.member_ids != model.member_ids:
            values = apply_transaction(
                values, plan_member_change(snapshot, record, model.member_ids).transaction
            )
        if model.is_retired:
            record = get_model_record(snapshot := build_snapshot(values), model.name)
            values = apply_transaction(values, plan_retirement(snapshot, record).transaction)
    return values
