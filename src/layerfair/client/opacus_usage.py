"""Predict, before its first training, whether a program may start Opacus in the loop's body."""

import linecache
import re
import site
import sys
import sysconfig
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path

_IMPORT = re.compile(r"^[ \t]*(?:from|import) .*|\bimport_module\(.*", re.MULTILINE)


def may_start_opacus() -> bool:
    """Return whether Opacus is imported, or the program's own source can import it later."""
    if sys.modules.get("opacus") is not None:
        return True
    return find_spec("opacus") is not None and "opacus" in _iterate_imported_names()


def _list_imported_names(source: str) -> list[str]:
    return re.findall(r"\w+", " ".join(_IMPORT.findall(source)))


def _iterate_imported_names() -> Iterator[str]:
    """Yield the words of the program's imports, also in modules that it has not loaded yet."""
    for entry in [*linecache.cache.values()]:
        if len(entry) == 4 and entry[1] is None:  # A notebook's cell has no modification time.
            yield from _list_imported_names("".join(entry[2]))
    pending_paths, visited_paths = _list_program_files(), set[Path]()
    while pending_paths := pending_paths - visited_paths:
        visited_paths.add(path := pending_paths.pop())
        try:
            names = _list_imported_names(path.read_text("utf-8", "replace"))
        except OSError:
            continue
        yield from names
        for name in names:
            pending_paths.update(path.parent.glob(f"{name}.py"), path.parent.glob(f"{name}/*.py"))


def _list_program_files() -> set[Path]:
    """Return the files of the loaded modules that are not installed libraries."""
    library_directories: list[str | Path] = [
        Path(__file__).parents[1],
        sysconfig.get_path("stdlib"),
        site.getusersitepackages(),
        *site.getsitepackages(),
    ]
    # Reading the attribute would run a lazy module's imports.
    names = [getattr(module, "__dict__", {}).get("__file__") for module in [*sys.modules.values()]]
    paths = {Path(name) for name in names if isinstance(name, str) and name.endswith(".py")}
    return {path for path in paths if not any(map(path.is_relative_to, library_directories))}
