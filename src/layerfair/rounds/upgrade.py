"""Convert metadata entries of earlier format versions to the current one, with no I/O.

Every field that a later version adds has a default, so most entries stay as they are. Credentials
of format 1 move to another prefix, so that a server of that format, which does not watch the
deployment's identity, authenticates nobody. Format 3 gives the administrator's credential a name.
"""

import json

from layerfair._support.serialization import encode_json
from layerfair.rounds import keys
from layerfair.rounds.credentials import create_initial_credential

FORMAT_1_CREDENTIALS = "credential/"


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
