"""Applying adjacent records together gives the bytes of the function in docs/encodings.md."""

import re
from pathlib import Path

import numpy as np
import pytest

from layerfair.tensors.schema import DTYPE_BY_CODE
from layerfair.tensors.step_file import (
    PayloadEncoder,
    StepRecord,
    apply_step_files,
    encode_table,
    get_table_size,
)

RECORD_COUNT = 200
FINITE_VALUES = [0.0, -0.0, 1e-42, -1e-42, 1.0, -0.3, 6e4]


def create_model_and_step(generator, base_values, step_sizes, has_padding=True):
    model, payloads, records, code, is_variance = b"", b"", [], "F32", False
    table_size = get_table_size(RECORD_COUNT, is_dithered=True)
    for _ in range(RECORD_COUNT):
        if generator.random() < 0.15:
            code = str(generator.choice(["F32", "F32", "F64", "F16", "BF16", "I32"]))
        is_variance ^= generator.random() < 0.1
        model += bytes(8 * (generator.random() < 0.1))  # An unchanged tensor.
        count, bit_count = int(generator.integers(1, 9000)), int(generator.choice([4, 8, 12, 32]))
        if not has_padding:
            count, bit_count = count + -count % 64, 4
        encoder, direction = PayloadEncoder(bit_count), generator.normal(0, 3, count).astype("f4")
        encoder.append_values(direction * (generator.random(count) < 0.7))
        payload, step_size = encoder.build_payload(), float(generator.choice(step_sizes))
        extent, dither = (table_size + len(payloads), len(payload)), int(generator.integers(2**32))
        records.append(
            StepRecord(len(model), count, code, is_variance, bit_count, step_size, *extent, dither)
        )
        values = generator.choice([-2, 0, 5] if code == "I32" else base_values, count)
        model += values.astype(DTYPE_BY_CODE[code]).tobytes()
        payloads += payload
    return model, encode_table(records, table_size + len(payloads)) + payloads


@pytest.mark.parametrize(
    ("base_values", "step_sizes"),
    [
        (FINITE_VALUES, [0.0, 1e-44, 0.1, 1 / 3]),
        (FINITE_VALUES, [0.1, 3e38]),
        ([*FINITE_VALUES, np.inf, -np.inf, np.nan], [0.0, 0.1]),
    ],
)
@pytest.mark.parametrize("has_padding", [True, False])
def test_steps_give_the_documented_bytes(base_values, step_sizes, has_padding):
    text, namespace = (Path(__file__).parents[2] / "docs" / "encodings.md").read_text(), {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    model, step = create_model_and_step(
        np.random.default_rng(0), base_values, step_sizes, has_padding=has_padding
    )
    with np.errstate(all="ignore"):
        namespace["apply_steps"](expected := bytearray(model), 2 * step)
    apply_step_files(memoryview(2 * step), actual := np.frombuffer(model, np.uint8).copy())
    assert expected != model
    np.testing.assert_array_equal(actual, np.frombuffer(expected, np.uint8))
