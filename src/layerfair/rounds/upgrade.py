"""Convert metadata entries of earlier format versions to the current one, with no I/O.

Every field that a later version adds has a default, so most entries stay as they are. Credentials
of format 1 move to another prefix, so that a server of that format, which does not watch the
deployment's identity, authenticates nobody.
"""

import json

from layerfair.rounds import keys

FORMAT_1_CREDENTIALS = "credential/"


def upgrade_entry(key: str, value: str) -> tuple[str, str]:
    """Return the key and value in the current format, in which they may be already."""
    if key.startswith(FORMAT_1_CREDENTIALS):
        key = keys.CREDENTIALS + key.removeprefix(FORMAT_1_CREDENTIALS)
    elif key == keys.PUBLISHED and (fields := json.loads(value))["format_version"] < 3:
        value = json.dumps(fields | {"format_version": 3})
    return key, value
