"""Change the round settings of a running deployment."""

import time
from typing import Any

from layerfair.admin.kit_record import KitRecord, VersionMark, extend_record
from layerfair.admin.session import AdminSession
from layerfair.config import RoundSettings, parse_settings

_SETTINGS_PATH = "/v1/admin/settings"


def fetch_configured_settings(session: AdminSession) -> dict[str, Any]:
    """Return the `[rounds]` values on which the servers' files agree. Empty before 0.4."""
    configured: dict[str, Any] = session.get(_SETTINGS_PATH).get("configured", {})
    return configured


def _record_round_seconds(session: AdminSession, round_seconds: Any) -> None:
    settings = parse_settings(RoundSettings, {"round_seconds": round_seconds}, "invalid setting")
    now, version = time.time(), session.transport.get_status()["published_version"]
    mark = VersionMark(version, now, settings.round_seconds)
    extend_record(session.transport.kit, KitRecord(version_marks=frozenset([mark])))


def patch_settings(session: AdminSession, patch: dict[str, Any]) -> Any:
    """Return the settings afterwards.

    A restore needs `round_seconds` to estimate lost versions. The value is recorded first, because
    a request can take effect without a reply.
    """
    if not patch:
        return session.get(_SETTINGS_PATH)
    if "round_seconds" in patch:
        values = (patch["round_seconds"], fetch_configured_settings(session).get("round_seconds"))
        if (expected := next((value for value in values if value is not None), None)) is not None:
            _record_round_seconds(session, expected)
    result = session.apply("PATCH", _SETTINGS_PATH, patch)
    if "round_seconds" in patch:  # A backup may have been taken since the first mark.
        _record_round_seconds(session, result["settings"]["round_seconds"])
    return result
