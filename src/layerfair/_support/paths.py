"""Diagnostics for a directory argument that is not the expected directory."""

from pathlib import Path

_MAX_SUGGESTION_COUNT = 3


def describe_missing_file(directory: Path, file_name: str) -> str:
    """Say why `directory` has no `file_name`, and name nearby directories that have one."""
    if not directory.exists():
        return "it does not exist"
    if not directory.is_dir():
        is_inside = (directory.parent / file_name).is_file()
        return f"it is a file; pass {directory.parent if is_inside else 'a directory'}"
    matches = sorted(directory.glob(f"*/{file_name}")) or sorted(directory.glob(f"*/*/{file_name}"))
    suggestions = ", ".join(str(path.parent) for path in matches[:_MAX_SUGGESTION_COUNT])
    ellipsis = ", ..." if len(matches) > _MAX_SUGGESTION_COUNT else ""
    return f"{file_name} is missing" + (f"; found in {suggestions}{ellipsis}" if matches else "")
