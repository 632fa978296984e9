"""The operator's settings for members' training, which every model download carries."""

import json
import math
import re
from typing import Any

from layerfair.errors import ConfigurationError
from layerfair.metadata import Snapshot
from layerfair.rounds import keys

# They are sent in a response header, and nginx limits all headers together to 4 KiB by default.
MAX_ENCODED_BYTES = 2048
NAME_PATTERN = r"^[A-Za-z_][A-Za-z0-9_.-]{0,63}$"


def get_encoded_settings(snapshot: Snapshot) -> str:
    """Return the settings as one line of ASCII JSON. `snapshot` has `keys.MEMBER_SETTINGS`."""
    entry = snapshot.get(keys.MEMBER_SETTINGS)
    return entry.value.decode() if entry else "{}"


def _is_valid_value(value: object) -> bool:
    """Return whether `value` is a scalar that both JSON and Flower's config can hold."""
    if isinstance(value, float):
        return math.isfinite(value)
    if isinstance(value, int):
        return -(2**63) <= value < 2**63
    return isinstance(value, str) and not re.search("[\ud800-\udfff]", value)


def encode_settings(settings: dict[str, Any]) -> str:
    """Return `settings` as one line of ASCII JSON, or raise ConfigurationError."""
    for name, value in settings.items():
        if not re.fullmatch(NAME_PATTERN, name):
            raise ConfigurationError(
                "a setting's name must be 1 to 64 ASCII letters, digits, '_', '.' or '-', "
                f"starting with a letter or '_', received {name!r:.80}"
            )
        if not _is_valid_value(value):
            raise ConfigurationError(
                f"setting {name} must be a finite float, a 64-bit integer, a boolean or Unicode "
                f"text, received {value!r:.80}"
            )
    encoded = json.dumps(settings, separators=(",", ":"), sort_keys=True)
    if len(encoded) > MAX_ENCODED_BYTES:
        raise ConfigurationError(
            f"the settings would take {len(encoded)} bytes as JSON; "
            f"the limit is {MAX_ENCODED_BYTES}"
        )
    return encoded
