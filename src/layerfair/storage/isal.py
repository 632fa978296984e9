"""The encoder of ISA-L, the library behind pyeclib's Cauchy code.

pyeclib's own encoder copies every byte three times. This one computes the same parity in place.
"""

import ctypes
import os
import struct
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import cache, lru_cache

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


@lru_cache(maxsize=1024)
def _build_tables(data_count: int, parity_indexes: tuple[int, ...]) -> bytes:
    library, fragment_count = _load_library(), max(parity_indexes) + 1
    matrix = ctypes.create_string_buffer(fragment_count * data_count)
    library.gf_gen_cauchy1_matrix(matrix, fragment_count, data_count)
    rows = b"".join(matrix.raw[index * data_count :][:data_count] for index in parity_indexes)
    tables = ctypes.create_string_buffer(_TABLE_BYTES_PER_COEFFICIENT * len(rows))
    library.ec_init_tables(data_count, len(parity_indexes), rows, tables)
    return tables.raw


def compute_parity(
    chunk_size: int, chunk_addresses: Sequence[int], output_addresses: Mapping[int, int]
) -> None:
    """Write one stripe's parity to `output_addresses`, whose keys are fragment indexes.

    The caller keeps `chunk_size` bytes at every address alive.
    """
    data_count, parity_count = len(chunk_addresses), len(output_addresses)
    _load_library().ec_encode_data(
        chunk_size,
        data_count,
        parity_count,
        _build_tables(data_count, tuple(output_addresses)),
        struct.pack(f"{data_count}P", *chunk_addresses),
        struct.pack(f"{parity_count}P", *output_addresses.values()),
    )
