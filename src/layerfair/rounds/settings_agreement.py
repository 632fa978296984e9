"""Derive the deployment's `[rounds]` settings from every server's file, with no I/O.

Each server records its file's values in the metadata, and all of them use only the agreed values.
"""

import json
import statistics
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from layerfair._support.quorum import get_majority_count
from layerfair._support.serialization import encode_json
from layerfair.config import CONFIG_FILE_NAME, RoundSettings
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revisions

AGREEMENT_KEYS = (keys.SETTINGS_FILES, keys.CONFIGURED_SETTINGS)
# Any other value of these settings applies only if every server's file has it.
_SAFE_VALUES = {"report_visibility": "anonymous"}
# For other settings, the most common value applies. Neither a deleted version nor an automatic
# release can be undone, and "manual" sorts after "automatic".
_CHOICE_FUNCTIONS: dict[str, Callable[[list[Any]], Any]] = {
    "retained_versions": max,
    "retained_releases": max,
    "release_approval": max,
}


def _get_files(snapshot: Snapshot) -> dict[str, RoundSettings]:
    return find_record(snapshot, keys.SETTINGS_FILES, dict[str, RoundSettings]) or {}


def _choose_initial_value(name: str, values: list[Any], server_count: int) -> Any:
    if name in _SAFE_VALUES and values != values[:1] * server_count:
        return _SAFE_VALUES[name]
    return _CHOICE_FUNCTIONS.get(name, statistics.mode)(values)


def _choose_settings(
    files: Mapping[str, RoundSettings], server_names: Sequence[str], previous: RoundSettings | None
) -> RoundSettings:
    """A value of `previous` changes only to one that all `files` have."""
    chosen = {}
    for name in RoundSettings.model_fields:
        values = [getattr(files[server], name) for server in server_names if server in files]
        if previous is None:
            chosen[name] = _choose_initial_value(name, values, len(server_names))
        else:
            chosen[name] = values[0] if len(set(values)) == 1 else getattr(previous, name)
    return RoundSettings(**chosen)


def plan_file_record(
    snapshot: Snapshot, server_names: Sequence[str], server_name: str, settings: RoundSettings
) -> Transaction | None:
    """Return the transaction that records one server's file, or None if it is recorded already.

    The agreed settings exist once a majority of files is recorded. They are chosen anew until all
    files are, so the result does not depend on the order in which the servers start.
    """
    previous_files = _get_files(snapshot)
    if server_name in previous_files and dict(previous_files[server_name]) == dict(settings):
        return None
    files = previous_files | {server_name: settings}
    puts = {keys.SETTINGS_FILES: encode_json(files)}
    if len(files) >= get_majority_count(len(server_names)):
        previous = None
        if len(previous_files) == len(server_names):
            previous = find_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings)
        agreed = _choose_settings(files, server_names, previous)
        puts[keys.CONFIGURED_SETTINGS] = encode_json(agreed)
    return Transaction(get_revisions(snapshot, *AGREEMENT_KEYS), puts)


def find_settled_values(snapshot: Snapshot, server_count: int) -> dict[str, Any] | None:
    """Return the values that a server's first start can change only to a safer one, by name.

    Until all files are recorded, the agreed settings are provisional. Then these are the values
    that every recorded file has. Return None if no majority of files is recorded.
    """
    if (agreed := find_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings)) is None:
        return None
    first, *others = (settings.model_dump() for settings in _get_files(snapshot).values())
    if 1 + len(others) == server_count:
        return agreed.model_dump()
    return {name: value for name, value in first.items() if all(o[name] == value for o in others)}


def describe_differing_files(snapshot: Snapshot) -> dict[str, str]:
    """Return, by server name, how that server's file differs from the agreed settings."""
    agreed = find_record(snapshot, keys.CONFIGURED_SETTINGS, RoundSettings)
    descriptions = {}
    for server_name, settings in _get_files(snapshot).items():
        if differences := [
            f"{name} = {json.dumps(getattr(settings, name))} (agreed: {json.dumps(value)})"
            for name, value in agreed or ()
            if getattr(settings, name) != value
        ]:
            descriptions[server_name] = (
                f"its {CONFIG_FILE_NAME} has {', '.join(differences)}, which has no effect until "
                "every server has started with the same value"
            )
    return descriptions
