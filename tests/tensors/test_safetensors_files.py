import json
import tempfile

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from layerfair.errors import InvalidModelError
from layerfair.tensors import build_schema, flatten_delta
from layerfair.tensors.header import encode_header
from layerfair.tensors.model_file import import_model, view_weights, write_model
from layerfair.tensors.schema import CODE_BY_DTYPE
from layerfair.tensors.tiles import get_tiling
from layerfair.tensors.update_file import UpdateFile, get_max_file_size

seeded = settings(derandomize=True, deadline=None, database=None)
layouts = st.dictionaries(
    st.text(st.characters(exclude_categories=["Cs"]), max_size=6),
    st.tuples(st.sampled_from(list(CODE_BY_DTYPE)), st.lists(st.integers(0, 3), max_size=3)),
    max_size=6,
)


def create_weights(layout):
    generator = np.random.default_rng(0)
    return {
        name: np.array(generator.integers(0, 100, shape), dtype)
        for name, (dtype, shape) in (layout | {"nonempty": (np.float32, [5])}).items()
    }


@seeded
@given(layouts)
def test_header_is_byte_identical_to_the_librarys(layout):
    weights = create_weights(layout)
    content = safetensors.numpy.save(weights)
    header = encode_header((n, CODE_BY_DTYPE[a.dtype], a.shape) for n, a in weights.items())
    assert (content[: len(header.encoded)], len(content)) == (header.encoded, header.file_size)
    viewed, _ = view_weights(np.frombuffer(content, np.uint8))
    assert viewed.keys() == weights.keys()
    for name, array in weights.items():
        np.testing.assert_array_equal(viewed[name], array, strict=True)


@seeded
@given(layouts, st.data())
def test_any_tile_range_is_read_from_the_required_prefix(layout, data):
    delta = create_weights(layout)
    schema, content = build_schema(delta), safetensors.numpy.save(delta)
    assert len(content) <= get_max_file_size(schema)
    tiles = get_tiling(schema).tiles
    first = data.draw(st.integers(0, len(tiles) - 1))
    indexes = range(first, data.draw(st.integers(first + 1, len(tiles))))
    first_piece, last_piece = tiles[first][0], tiles[indexes[-1]][-1]
    start, stop = (
        first_piece.tensor.start + first_piece.start,
        last_piece.tensor.start + last_piece.stop,
    )
    with tempfile.TemporaryFile(buffering=0) as file:
        header = view_weights(np.frombuffer(content, np.uint8))[1]
        update_file = UpdateFile(schema, header, file.fileno())
        file.write(content[: update_file.get_required_size(indexes)])
        values = np.frombuffer(b"".join(update_file.read_tiles(indexes)[1]), np.float32)
    np.testing.assert_array_equal(values, flatten_delta(schema, delta)[start:stop], strict=True)


def test_non_contiguous_arrays_are_written_by_value(tmp_path):
    array = np.arange(24, dtype=np.float32).reshape(4, 6)
    weights = {"transposed": array.T, "strided": array[::-1, ::2], "scalar": np.array(3)}
    write_model(weights, tmp_path / "model")
    expected = safetensors.numpy.save({name: value.copy() for name, value in weights.items()})
    assert (tmp_path / "model").read_bytes() == expected


@pytest.mark.parametrize(
    ("weights", "metadata", "message"),
    [
        ({"a": np.array([1, np.nan], "f4")}, None, "'a'.*nan"),
        ({"a": np.zeros(0, "f4")}, None, "no parameters"),
        ({"a": np.ones(2, "f4")}, {"layerfair.tied": "5"}, "layerfair.tied.*'5'"),
        ({"a": np.ones(2, "f4")}, {"layerfair.buffers": "{"}, "layerfair.buffers"),
        ({"a": np.ones(2, "f4")}, {"layerfair.buffers": json.dumps(["b*"])}, "matches no tensor"),
    ],
)
def test_unusable_model_names_the_cause(tmp_path, weights, metadata, message):
    write_model(weights, tmp_path / "model", metadata)
    with pytest.raises(InvalidModelError, match=message):
        import_model(tmp_path / "model", tmp_path / "imported")
    assert not (tmp_path / "imported").exists()


@pytest.mark.parametrize("content", [b"", b"PK\x03\x04" + bytes(100), b"\x80\x04\x95" * 9])
def test_file_of_another_format_is_refused(tmp_path, content):
    (tmp_path / "model.pt").write_bytes(content)
    with pytest.raises(InvalidModelError, match=r"model\.pt"):
        import_model(tmp_path / "model.pt", tmp_path / "imported")
