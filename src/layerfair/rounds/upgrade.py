"""Convert metadata entries of earlier format versions to the current one, with no I/O.

Every field that a later version adds has a default, so most entries stay as they are. Credentials
of format 1 move to another prefix, so that a server of that format, which does not watch the
deployment's identity, authenticates nobody. Format 3 gives the administrator's credential a name.
"""

import json
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.credentials import create_initial_credential
from layerfair.rounds.records import RetainedVersion, list_records

FORMAT_1_CREDENTIALS = "credential/"


def pin_older_versions(snapshot: Snapshot, retained_count: int) -> dict[str, bytes]:
    """Return the writes that pin what format 2 kept beyond `retained_count`, such as the best."""
    return {
        keys.build_key(keys.VERSIONS, retained.version): encode_json(
            replace(retained, is_pinned=True)
        )
        for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion)[:-retained_count]
    }


def upgrade_entry(key: str, value: str) -> tuple[str, str]:
    """Return the key and value in the current format, in which they may be already."""
    if key.startswith(FORMAT_1_CREDENTIALS):
        key = keys.CREDENTIALS + key.removeprefix(FORMAT_1_CREDENTIALS)
    if key.startswith(keys.CREDENTIALS) and json.loads(value) == {"member_id": None}:
        credential = create_initial_credential(keys.parse_last_part(key))
        key, value = credential.key, encode_json(credential).decode()
    elif key == keys.PUBLISHED and (fields := json.loads(value))["format_version"] < 3:
        value = json.dumps(fields | {"format_version": 3})
    return key, value
