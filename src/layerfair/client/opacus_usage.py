"""Predict, before its first training, whether a program may start Opacus in the loop's body."""

import linecache
import re
import sys
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path

_IMPORT = re.compile(r"^[ \t]*(?:from|import) .*|\bimport_module\(.*", re.MULTILINE)
# These never start Opacus, and have most of a program's source.
_LARGE_LIBRARIES = {"flwr", "numpy", "pandas", "scipy", "sklearn", "sympy", "torch", "transformers"}
_IGNORED_PACKAGES = {"layerfair", *_LARGE_LIBRARIES, *sys.stdlib_module_names}


def may_start_opacus() -> bool:
    """Return whether Opacus is imported, or the program's source can import it later."""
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
    while pending_paths:
        if (path := pending_paths.pop()) in visited_paths:
            continue
        visited_paths.add(path)
        try:
            names = _list_imported_names(path.read_text("utf-8", "replace"))
        except OSError:
            continue
        yield from names
        for name in set(names) - _IGNORED_PACKAGES:
            pending_paths.add(path.parent / f"{name}.py")
            pending_paths.update(path.parent.glob(f"{name}/*.py"))


def _list_program_files() -> set[Path]:
    """Return the files of the loaded modules, since the program may be an installed package."""
    modules = [
        module
        for name, module in sys.modules.copy().items()
        if name.partition(".")[0] not in _IGNORED_PACKAGES
    ]
    # Reading the attribute would run a lazy module's imports.
    names = [getattr(module, "__dict__", {}).get("__file__") for module in modules]
    return {Path(name) for name in names if isinstance(name, str) and name.endswith(".py")}
