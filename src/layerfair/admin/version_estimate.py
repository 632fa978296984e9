"""Choose the version number at which a restored deployment continues."""

import math
from collections.abc import Iterable

from layerfair._support.text import format_duration
from layerfair.admin.kit_record import VersionMark
from layerfair.errors import ConfigurationError
from layerfair.rounds.releases.transitions import SKIPPED_VERSION_COUNT

_CLOCK_TOLERANCE_SECONDS = 60.0
MIN_UNRECORDED_ROUND_SECONDS = 30.0
"""An estimate allows for rounds this short, since `round_seconds` can change without a mark."""


def _estimate_last_version(mark: VersionMark, now: float) -> int:
    """Allow for twice the rounds that fit into the time since `mark`, or more."""
    if (age := now - mark.time) < -_CLOCK_TOLERANCE_SECONDS:
        raise ConfigurationError(
            f"version {mark.version} is dated {format_duration(-age)} in the future, so a clock is "
            "or was wrong, and the number of later versions cannot be estimated. Correct this "
            "machine's clock, or pass the highest version ever published as --last-version"
        )
    round_seconds = min(mark.round_seconds / 2, MIN_UNRECORDED_ROUND_SECONDS)
    return mark.version + math.ceil(max(0, age) / round_seconds)


def choose_first_version(
    backup: VersionMark,
    recorded_marks: Iterable[VersionMark],
    listed_version: int,
    last_version: int | None,
    now: float,
) -> int:
    """Return a number above every version that members may hold.

    The marks and `listed_version` prove that their versions were published, whatever the operator's
    `last_version` is. A mark below the backup's version is covered by the backup's own.
    """
    marks = [mark for mark in (backup, *recorded_marks) if mark.version >= backup.version]
    if last_version is not None:
        if last_version < backup.version:
            raise ConfigurationError(
                f"--last-version is {last_version}, but the backup has version {backup.version}"
            )
        marks = [mark for mark in marks if mark.version > last_version]
    estimates = (_estimate_last_version(mark, now) for mark in marks)
    return max(listed_version, last_version or 0, *estimates) + SKIPPED_VERSION_COUNT
