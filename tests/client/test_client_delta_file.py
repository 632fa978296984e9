import subprocess
import sys

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.numpy import save

from layerfair import Evaluation, InvalidUpdateError, Model
from layerfair.client.delta_file import create_delta_file
from layerfair.client.outbox import load_update, save_update
from layerfair.errors import ConfigurationError

GENERATOR = np.random.default_rng(0)
BASE = {
    "z.weight": GENERATOR.standard_normal((300, 500), np.float32),
    "a.half": GENERATOR.standard_normal(9).astype(np.float16),
    "b.brain": GENERATOR.standard_normal(9).astype(ml_dtypes.bfloat16),
    "c.double": GENERATOR.standard_normal(9),
    "d.count": np.array(2**40, np.int64),
    "e.empty": np.zeros((0, 3), np.float32),
}
TRAINED = {name: np.asarray(array + array.dtype.type(3)) for name, array in BASE.items()}
DELTA = {
    name: np.asarray(TRAINED[name].astype(np.float64) - array.astype(np.float64), np.float32)
    for name, array in BASE.items()
}
CONTENT = save(DELTA)
MODEL = Model(4, "abc", BASE)


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 600) | st.integers(0, len(CONTENT)) | st.just(len(CONTENT)))
def test_every_suffix_equals_the_safetensors_library_output(offset):
    assert (
        b"".join(create_delta_file(MODEL, TRAINED, "float32").iterate_blocks(offset))
        == CONTENT[offset:]
    )


def test_tensor_order_and_memory_layout_do_not_change_the_file():
    trained = dict(reversed(TRAINED.items())) | {"z.weight": np.asfortranarray(TRAINED["z.weight"])}
    assert b"".join(create_delta_file(MODEL, trained, "float32").iterate_blocks()) == CONTENT


def test_a_file_with_a_bad_last_value_is_never_complete():
    trained = TRAINED | {"z.weight": TRAINED["z.weight"].copy()}
    trained["z.weight"][-1, -1] = np.nan
    blocks = []
    with pytest.raises(InvalidUpdateError, match=r"'z.weight'.*nan"):
        blocks.extend(create_delta_file(MODEL, trained, "float32").iterate_blocks())
    assert 0 < sum(map(len, blocks)) < len(CONTENT)


def test_a_saved_update_produces_the_same_upload(tmp_path):
    path = tmp_path / "update.safetensors"
    save_update(path, MODEL, TRAINED, Evaluation(np.float32(0.5), 1, 3), "float32")
    update = load_update(path, "int4")
    assert (update.base.version, update.base.digest) == (4, "abc")
    assert update.evaluation == Evaluation(0.5, 1, 3)
    assert b"".join(update.file.iterate_blocks()) == CONTENT

    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(ConfigurationError, match=r"update\.safetensors"):
        load_update(path, "int4")


def test_an_invalid_update_is_not_saved(tmp_path):
    trained = TRAINED | {"c.double": np.full(9, 1e300)}
    with pytest.raises(InvalidUpdateError, match=r"c\.double"):
        save_update(tmp_path / "update", MODEL, trained, Evaluation(0.5, 1, 3), "float32")
    assert not list(tmp_path.iterdir())


def test_importing_the_client_loads_no_server_code():
    code = "import sys; from layerfair import Client; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert "layerfair.client" in modules
    assert not modules & {"aiohttp", "scipy", "torch", "layerfair.server", "layerfair.aggregation"}


@pytest.mark.parametrize("offset", [0, 501, 100_001])
def test_a_bfloat16_file_holds_the_rounded_delta(offset):
    expected = save({name: array.astype(ml_dtypes.bfloat16) for name, array in DELTA.items()})
    blocks = create_delta_file(MODEL, TRAINED, "bfloat16").iterate_blocks(offset)
    assert b"".join(blocks) == expected[offset:]


def test_importing_the_transport_loads_no_numpy():
    code = "import sys; from layerfair.client import Transport; print(*sys.modules)"
    assert "numpy" not in subprocess.check_output([sys.executable, "-c", code], text=True).split()
