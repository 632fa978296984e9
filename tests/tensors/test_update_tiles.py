from contextlib import contextmanager

import numpy as np
import pytest

from layerfair import InvalidUpdateError, Model
from layerfair.client.delta_file import create_delta_file
from layerfair.tensors import build_schema
from layerfair.tensors.quantization import encode_values
from layerfair.tensors.tiles import get_tiling
from layerfair.tensors.update_file import UpdateFile

# Tensors that share a tile, span many, end within a block, and begin a tile since they may be tied.
SIZES = {"a.bias": 7, "a.weight": 100_001, "b.first": 270_000, "b.second": 270_000, "c.bias": 900}
DELTA = {
    name: np.random.default_rng(index).standard_normal(size, np.float32)
    for index, (name, size) in enumerate(SIZES.items())
}
SCHEMA = build_schema(DELTA)
TILING = get_tiling(SCHEMA)


@contextmanager
def open_update(path, encoding, edit_content=lambda content, header: None):
    base = {name: np.zeros_like(array) for name, array in DELTA.items()}
    names = frozenset(tensor.name for tensor in SCHEMA.tensors if SCHEMA.is_quantized(tensor))
    update = create_delta_file(Model(0, "", base, quantized_names=names), DELTA, encoding)
    content = bytearray().join(update.iterate_blocks())
    edit_content(content, update.header)
    path.write_bytes(content)
    with path.open("rb") as file:
        yield UpdateFile(SCHEMA, update.header, file.fileno())


@pytest.mark.parametrize("encoding", ["int4", "int8", "float32"])
def test_tiles_hold_each_piece_at_its_offset_and_zeros_elsewhere(tmp_path, encoding):
    expected = np.zeros((len(TILING.tiles), TILING.tile_sizes[encoding]), np.uint8)
    unpadded = [b""] * len(expected)
    for piece in TILING.pieces:
        values = DELTA[piece.tensor.name][piece.start : piece.stop]
        encoded = encode_values(values, piece.get_encoding(encoding))
        expected[piece.tile_index, piece.get_byte_range(encoding)] = encoded
        unpadded[piece.tile_index] += encoded.tobytes()
    with open_update(tmp_path / "update", encoding) as file:
        for start, stop in [(0, len(expected)), (1, 2), (2, 13), (13, len(expected))]:
            content, parts = file.read_tiles(range(start, stop))
            assert content == expected[start:stop].tobytes()
            assert b"".join(parts) == b"".join(unpadded[start:stop])


@pytest.mark.parametrize("block_index", [0, 700, 1562])
def test_nan_scale_in_any_tile_of_a_tensor_is_refused(tmp_path, block_index):
    def write_nan_scale(content, header):
        offset = header.locations["a.weight"].start + 34 * block_index
        content[offset : offset + 2] = b"\xc0\x7f"

    with (
        open_update(tmp_path / "update", "int4", write_nan_scale) as file,
        pytest.raises(InvalidUpdateError, match=r"'a\.weight' changes by nan"),
    ):
        file.read_tiles(range(len(TILING.tiles)))
