"""NAME=VALUE arguments."""

from layerfair.errors import ConfigurationError


def parse_assignments(assignments: list[str] | None) -> dict[str, str | None]:
    """Return the values by name. The value "default" becomes None."""
    values = {}
    for assignment in assignments or ():
        name, separator, value = assignment.partition("=")
        if not separator:
            raise ConfigurationError(f"expected NAME=VALUE, received {assignment!r}")
        values[name] = None if value == "default" else value
    return values
