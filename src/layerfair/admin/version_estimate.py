"""Choose the version number at which a restored deployment continues.

The number follows the clock faster than rounds can, so it needs no record of what was published.
"""

from layerfair._support.text import format_duration
from layerfair.errors import ConfigurationError
from layerfair.rounds.releases.transitions import SKIPPED_VERSION_COUNT

VERSIONS_PER_SECOND = 100
MAX_LAST_VERSION = 99 * 10**9
"""Release numbers are ten times higher, and have 12 digits. The authority expires before that."""
_CLOCK_TOLERANCE_SECONDS = 60.0
# Restores in quick succession get ahead of the clock, by SKIPPED_VERSION_COUNT each.
_VERSION_TOLERANCE_SECONDS = 5.0


def choose_first_version(
    *,
    authority_start_time: float,
    backup_time: float,
    now: float,
    known_version: int,
    last_version: int | None = None,
) -> int:
    """Return a number above every version that members may hold.

    `known_version` is the highest version in any backup, kit or sealed deployment. `last_version`
    is the operator's upper bound, which only a wrong clock makes necessary.
    """
    clock_version = int(VERSIONS_PER_SECOND * (now - authority_start_time))
    if (version := max(clock_version, known_version, last_version or 0)) > MAX_LAST_VERSION:
        raise ConfigurationError(
            f"numbering would continue above version {version}, and the limit is "
            f"{MAX_LAST_VERSION}. Check this machine's clock and --last-version"
        )
    backup_lag, version_lag = backup_time - now, (version - clock_version) / VERSIONS_PER_SECOND
    is_behind = backup_lag > _CLOCK_TOLERANCE_SECONDS or version_lag > _VERSION_TOLERANCE_SECONDS
    if is_behind and last_version is None:
        lag = max(backup_lag, version_lag)
        raise ConfigurationError(
            f"the backup or version {known_version} is dated {format_duration(lag)} in the future, "
            "so a clock is or was wrong, and later versions cannot be bounded. Correct this "
            "machine's clock, or pass the highest version ever published as --last-version"
        )
    return version + SKIPPED_VERSION_COUNT
