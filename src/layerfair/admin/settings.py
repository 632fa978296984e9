"""Change the round settings of a running deployment."""

from typing import Any

from layerfair.admin.session import AdminSession

_SETTINGS_PATH = "/v1/admin/settings"


def fetch_configured_settings(session: AdminSession) -> dict[str, Any]:
    """Return the `[rounds]` values on which the servers' files agree. Empty before 0.4."""
    configured: dict[str, Any] = session.get(_SETTINGS_PATH).get("configured", {})
    return configured


def patch_settings(session: AdminSession, patch: dict[str, Any]) -> Any:
    """Return the settings afterwards."""
    return session.apply("PATCH", _SETTINGS_PATH, patch) if patch else session.get(_SETTINGS_PATH)
