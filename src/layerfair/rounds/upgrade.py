"""Convert metadata entries from format version 1 to 2, with no I/O.

Every field that version 2 adds has a default, so most entries stay as they are. Credentials move
to another prefix, so that a server of version 1 that is still running authenticates nobody.
"""

import json

from layerfair.rounds import keys

FORMAT_1_CREDENTIALS = "credential/"


def upgrade_entry(key: str, value: str) -> tuple[str, str]:
    """Return the key and value in format 2. An entry of format 2 is returned unchanged."""
    if key.startswith(FORMAT_1_CREDENTIALS):
        key = keys.CREDENTIALS + key.removeprefix(FORMAT_1_CREDENTIALS)
    elif key == keys.PUBLISHED and (fields := json.loads(value))["format_version"] == 1:
        value = json.dumps(fields | {"format_version": 2})
    return key, value
