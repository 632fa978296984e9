"""Change the round settings of a running deployment."""

import time
from typing import Any

from layerfair.admin.kit_record import (
    KitRecord,
    VersionMark,
    extend_record,
    is_in_deployment,
    list_linked_kits,
)
from layerfair.admin.session import AdminSession
from layerfair.admin.version_estimate import MIN_UNRECORDED_ROUND_SECONDS
from layerfair.config import RoundSettings, parse_settings
from layerfair.errors import ConfigurationError

_SETTINGS_PATH = "/v1/admin/settings"


def fetch_configured_settings(session: AdminSession) -> dict[str, Any]:
    """Return the `[rounds]` values on which the servers' files agree. Empty before 0.4."""
    configured: dict[str, Any] = session.get(_SETTINGS_PATH).get("configured", {})
    return configured


def _check_round_seconds(session: AdminSession, round_seconds: float) -> None:
    """Refuse a value that a restore must know, if the kit reaches no deployment directory."""
    kit, current = session.transport.kit, session.get(_SETTINGS_PATH)["settings"]["round_seconds"]
    limit = min(current, MIN_UNRECORDED_ROUND_SECONDS)
    if round_seconds < limit and not any(map(is_in_deployment, list_linked_kits(kit))):
        raise ConfigurationError(
            f"{kit.directory} is linked to no deployment directory, so it cannot lower "
            f"round_seconds below {limit:g}: the restore of an earlier backup would not know of "
            "that, and could reuse version numbers. Nothing was changed. Run the command with a "
            "kit in the directory that `layerfair init`, a restore or a move wrote"
        )


def _record_round_seconds(session: AdminSession, round_seconds: float) -> None:
    now, version = time.time(), session.transport.get_status()["published_version"]
    mark = VersionMark(version, now, round_seconds)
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
            settings = parse_settings(RoundSettings, {"round_seconds": expected}, "invalid setting")
            _check_round_seconds(session, settings.round_seconds)
            _record_round_seconds(session, settings.round_seconds)
    result = session.apply("PATCH", _SETTINGS_PATH, patch)
    if "round_seconds" in patch:  # A backup may have been taken since the first mark.
        _record_round_seconds(session, result["settings"]["round_seconds"])
    return result
