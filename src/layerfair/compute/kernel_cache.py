"""Numba runs the machine code in its disk cache unverified, so digests are stored beside it."""

import hashlib
from contextlib import suppress
from pathlib import Path
from typing import Any


def compile_or_load(kernel: Any, signature: str) -> None:
    """Load `kernel` from its cache if those files are intact, and otherwise compile it."""
    directory, name = Path(kernel.stats.cache_path), kernel.__name__
    digest_path = directory / f"compiled_kernels.{name}.sha256"

    def list_files() -> list[Path]:
        return sorted(directory.glob(f"compiled_kernels.{name}-*.nb[ci]"))

    def compute_digests() -> bytes:
        return b"".join(hashlib.sha256(path.read_bytes()).digest() for path in list_files())

    is_intact = False
    with suppress(OSError):
        is_intact = digest_path.read_bytes() == compute_digests()
    if not is_intact:
        for path in list_files():
            path.unlink(missing_ok=True)
    with suppress(OSError):  # On a full disk, the kernel is compiled and not saved.
        kernel.compile(signature)
        if kernel.stats.cache_misses:
            digest_path.write_bytes(compute_digests())
