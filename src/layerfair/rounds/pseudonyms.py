"""Replace members' IDs in a stored record.

The field decides what is an ID, since one such as "17" or "auc" can equal another string.
"""

from collections.abc import Mapping
from dataclasses import is_dataclass, replace
from typing import Any, TypeVar, cast

from layerfair.rounds.receipts import SUPERSEDED_PREFIX

T = TypeVar("T")
# Every other dict with text keys is keyed by member.
_OTHER_MAPPING_FIELDS = {
    "buffers",
    "metrics",
    "policy_settings",
    "ranking_scores",
    "round_settings",
    "stand_in_coverage",
    "timings",
}
_REASON_FIELDS = {"reason", "rejections", "restore_reason"}


def replace_quoted_ids(text: str, pseudonyms: Mapping[str, str]) -> str:
    for member_id, pseudonym in pseudonyms.items():
        text = text.replace(repr(member_id), repr(pseudonym))
    return text


def _replace_in_reason(reason: str, pseudonyms: Mapping[str, str]) -> str:
    """A reason names a member as `member 'ID'`. It can also quote a model or an update's ID."""
    if reason.startswith(SUPERSEDED_PREFIX):
        return reason
    for member_id, pseudonym in pseudonyms.items():
        reason = reason.replace(f"member {member_id!r}", f"member {pseudonym!r}")
    return reason


def replace_member_ids(value: T, pseudonyms: Mapping[str, str], field_name: str = "") -> T:
    """Return `value` with each ID replaced by its pseudonym. `field_name` is that of `value`."""

    def convert(item: Any, name: str) -> Any:
        if isinstance(item, str):
            if name.endswith(("member_id", "member_ids")):
                return pseudonyms.get(item, item)
            return _replace_in_reason(item, pseudonyms) if name in _REASON_FIELDS else item
        if type(item) in (tuple, list, frozenset):
            return type(item)(convert(element, name) for element in item)
        if isinstance(item, dict) and name not in _OTHER_MAPPING_FIELDS:
            return {pseudonyms.get(key, key): convert(entry, name) for key, entry in item.items()}
        if is_dataclass(item) and not isinstance(item, type):
            changes = {
                key: converted
                for key, entry in vars(item).items()
                if entry and not isinstance(entry, int | float)
                if (converted := convert(entry, key)) != entry
            }
            return replace(item, **changes) if changes else item
        return item

    return cast(T, convert(value, field_name))
