"""The administrator's action on the settings for members."""

import json
from typing import Any

from layerfair.admin_actions.audit import Action, Change
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.member_settings import encode_settings, get_encoded_settings
from layerfair.rounds.records import get_revisions


def change_member_settings(patch: dict[str, Any]) -> Action:
    """Merge `patch` into the settings. A value of None removes that setting."""

    def plan_change(snapshot: Snapshot) -> Change | None:
        before = json.loads(get_encoded_settings(snapshot))
        after = {name: value for name, value in (before | patch).items() if value is not None}
        # The encodings are compared because 1, 1.0 and True are equal in Python.
        if (encoded := encode_settings(after)) == get_encoded_settings(snapshot):
            return None
        names = [name for name in patch if name in before or name in after]
        details = {
            "before": {name: before.get(name) for name in names},
            "after": {name: after.get(name) for name in names},
        }
        puts = {keys.MEMBER_SETTINGS: encoded.encode()}
        return Change(Transaction(get_revisions(snapshot, keys.MEMBER_SETTINGS), puts), details)

    return Action("member.settings", json.dumps(patch), [keys.MEMBER_SETTINGS], plan_change)
