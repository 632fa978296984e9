"""Change the round settings of a running deployment."""

import time
from typing import Any

from layerfair.admin.kit_record import KitRecord, VersionMark, extend_record
from layerfair.admin.session import AdminSession

_SETTINGS_PATH = "/v1/admin/settings"


def fetch_configured_settings(session: AdminSession) -> dict[str, Any]:
    """Return the `[rounds]` values on which the servers' files agree. Empty before 0.4."""
    configured: dict[str, Any] = session.get(_SETTINGS_PATH).get("configured", {})
    return configured


def patch_settings(session: AdminSession, patch: dict[str, Any]) -> Any:
    """Return the settings afterwards. A restore needs `round_seconds` to estimate lost versions."""
    if not patch:
        return session.get(_SETTINGS_PATH)
    result = session.apply("PATCH", _SETTINGS_PATH, patch)
    if "round_seconds" in patch:
        now, version = time.time(), session.transport.get_status()["published_version"]
        mark = VersionMark(version, now, result["settings"]["round_seconds"])
        extend_record(session.transport.kit, KitRecord(version_marks=frozenset([mark])))
    return result
