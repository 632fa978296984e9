"""A member that follows docs/encodings.md, without the product's encoders or decoders."""

import base64
import hashlib
import json
import re
import zlib
from pathlib import Path

import numpy as np
import safetensors.numpy
from support.cluster import start_cluster
from support.compact import create_weights
from support.raw_api import connect_members

from layerfair.tensors.schema import DTYPE_BY_CODE
from layerfair.tensors.step_file import iterate_records

SCALE_BYTES = (0x00, 0x3F)  # 0.5 in bfloat16.


def encode_random_update(generator, weights, quantized_flags):
    tensors = {}
    for name, is_quantized in zip(sorted(weights), quantized_flags, strict=True):
        array = weights[name]
        if is_quantized:
            tensors[name] = generator.integers(256, size=(-(-array.size // 64), 34), dtype=np.uint8)
            tensors[name][:, :2] = SCALE_BYTES
        else:
            tensors[name] = np.asarray(generator.normal(0, 40, array.shape))
    del tensors["tied.weight"]
    aliases = json.dumps({"tied.weight": "float32.weight"})
    return safetensors.numpy.save(
        tensors, {"layerfair.encoding": "int4", "layerfair.aliases": aliases}
    )


def test_documented_apply_rebuilds_every_dtype_from_documented_updates(tmp_path):
    text, namespace = (Path(__file__).parents[2] / "docs" / "encodings.md").read_text(), {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    weights = create_weights() | {
        f"small.{code}": np.arange(70).astype(dtype) for code, dtype in DTYPE_BY_CODE.items()
    }
    weights["small.saturated"] = np.full(70, np.finfo(np.float16).max)
    generator = np.random.default_rng(0)
    with start_cluster(tmp_path, weights, round_seconds=0.01, evaluation_timeout=0) as cluster:
        member = connect_members(cluster)[0]
        whole = member.request("GET", "/v1/model")
        flags = zlib.decompress(base64.b64decode(whole.headers["Layerfair-Quantized-Tensors"]))
        for _ in range(3):
            latest = member.complete_round(delta=encode_random_update(generator, weights, flags))
        steps = member.request("GET", f"/v1/model?held_digest={whole.headers['Layerfair-Digest']}")
    assert steps.headers.get_content_type() == "application/vnd.layerfair.steps"
    records = [record for record, _ in iterate_records(memoryview(steps.body))]
    assert {record.dtype_code for record in records} == DTYPE_BY_CODE.keys()
    model = bytearray(whole.body)
    namespace["apply_steps"](model, steps.body)
    assert model == latest.content
    assert hashlib.sha256(model).hexdigest() == steps.headers["Layerfair-Digest"]
