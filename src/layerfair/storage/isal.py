"""The arithmetic of ISA-L, the library behind pyeclib's Cauchy code.

pyeclib copies every byte three times. This module computes the same fragments in place.
"""

import ctypes
import os
import struct
from collections.abc import Mapping
from contextlib import suppress
from functools import cache, lru_cache, reduce
from operator import xor

from pyeclib.ec_iface import ECDriver

BACKEND_NAME = "isa_l_rs_cauchy"
_LIBRARY_NAMES = ("libisal-pyeclib.so.2", "libisal.so.2")
_TABLE_BYTES_PER_COEFFICIENT = 32


@cache
def _load_library() -> ctypes.PyDLL:
    """Return the copy that pyeclib loads, which is bundled or the system's.

    Its calls keep the GIL. Each takes microseconds, which is less than a switch of threads.
    """
    driver = ECDriver(k=1, m=1, ec_type=BACKEND_NAME)
    for name in _LIBRARY_NAMES:
        with suppress(OSError):
            return ctypes.PyDLL(name, os.RTLD_NOLOAD)
    raise ImportError(f"{driver!r} of pyeclib has loaded none of {_LIBRARY_NAMES}")


@lru_cache(maxsize=4096)
def _build_tables(source_indexes: tuple[int, ...], output_indexes: tuple[int, ...]) -> bytes:
    """Multiply the outputs' rows of the code's matrix by the inverse of the sources' rows."""
    library, data_count = _load_library(), len(source_indexes)
    fragment_count = max(*source_indexes, *output_indexes) + 1
    matrix = ctypes.create_string_buffer(fragment_count * data_count)
    library.gf_gen_cauchy1_matrix(matrix, fragment_count, data_count)
    rows = [matrix.raw[index * data_count :][:data_count] for index in range(fragment_count)]
    sources = ctypes.create_string_buffer(b"".join(rows[index] for index in source_indexes))
    inverse = ctypes.create_string_buffer(data_count * data_count)
    if library.gf_invert_matrix(sources, inverse, data_count):
        raise ValueError(f"source_indexes must be distinct, received {source_indexes}")
    products = bytes(
        reduce(xor, map(library.gf_mul, rows[index], inverse.raw[column::data_count])) & 0xFF
        for index in output_indexes
        for column in range(data_count)
    )
    tables = ctypes.create_string_buffer(_TABLE_BYTES_PER_COEFFICIENT * len(products))
    library.ec_init_tables(data_count, len(output_indexes), products, tables)
    return tables.raw


def compute_fragments(
    chunk_size: int, source_addresses: Mapping[int, int], output_addresses: Mapping[int, int]
) -> None:
    """Write fragments of one stripe, from any k others. The keys are fragment indexes.

    The caller keeps `chunk_size` bytes at every address alive.
    """
    source_count, output_count = len(source_addresses), len(output_addresses)
    _load_library().ec_encode_data(
        chunk_size,
        source_count,
        output_count,
        _build_tables(tuple(source_addresses), tuple(output_addresses)),
        struct.pack(f"{source_count}P", *source_addresses.values()),
        struct.pack(f"{output_count}P", *output_addresses.values()),
    )
