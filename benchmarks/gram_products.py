"""Compare float32 and integer products for the Gram rows of 4-bit updates.

    pip install onnx onnxruntime
    python benchmarks/gram_products.py

Prints the CPU time per tile, then how often each Gram matrix gives a step that fails verification.
"""

import time

import numpy as np
import onnxruntime
from onnx import TensorProto, helper
from round_support.workload import Workload
from solvers import create_plan

from layerfair import aggregation
from layerfair.aggregation.step_rounding import StepRounding, accumulate_products, plan_steps
from layerfair.tensors import quantization
from layerfair.tensors.quantization import BLOCK_SIZE

TILE_SIZE = 32768
BLOCK_BYTES = quantization.get_encoded_size(BLOCK_SIZE, "int4")


def create_session():
    declare = helper.make_tensor_value_info
    nodes = [
        helper.make_node("Transpose", ["new_rows"], ["columns"]),
        helper.make_node("MatMulInteger", ["rows", "columns", "zero_point"], ["products"]),
    ]
    inputs = [declare("rows", TensorProto.UINT8, None), declare("new_rows", TensorProto.INT8, None)]
    outputs = [declare("products", TensorProto.INT32, None)]
    zero_point = helper.make_tensor("zero_point", TensorProto.UINT8, [], [128])
    graph = helper.make_graph(nodes, "gram", inputs, outputs, [zero_point])
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=9)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(model.SerializeToString(), options)


SESSION = create_session()


def split_columns(content, column_count):
    return np.split(content, content.shape[1] // (column_count // BLOCK_SIZE * BLOCK_BYTES), axis=1)


def compute_float32_gram(content, new_count):
    gram_columns = np.zeros((len(content), new_count))
    column_count = 512 if new_count <= 64 else 2048
    for part in split_columns(content, column_count):
        block = quantization.decode_values(part, "int4", column_count)
        aggregation.accumulate_gram(gram_columns, block)
    return gram_columns.T


def compute_integer_gram(content, new_count):
    """Convert each run of columns to 8-bit codes with one scale per row, and multiply those."""
    gram_rows = np.zeros((new_count, len(content)))
    for part in split_columns(content, 1024 if new_count <= 64 else 2048):
        scales = quantization.expand_scales(part.view("<u2")[:, :: BLOCK_BYTES // 2])
        row_scales = scales.max(axis=1) / 18  # 18 times the largest 4-bit code fits 8 bits.
        pairs = part.astype("<u2")
        pairs *= 0x1001
        pairs &= 0xF0F0
        codes = pairs.view(np.int8)
        codes >>= 4
        fixed = codes.reshape(*scales.shape, -1)[..., -BLOCK_SIZE:].astype(np.int16)
        fixed *= np.rint(scales * (256 / row_scales[:, None])).astype(np.int16)[..., None]
        unsigned = fixed.view(np.uint16).reshape(len(part), -1)
        unsigned += 0x8080
        unsigned >>= 8
        rows = unsigned.astype(np.uint8)
        new_rows = (rows[-new_count:] ^ 128).view(np.int8)
        (products,) = SESSION.run(None, {"rows": rows, "new_rows": new_rows})
        scaled = products.astype(np.float32)
        scaled *= row_scales[:, None]
        scaled *= row_scales[-new_count:]
        gram_rows += scaled.T
    return gram_rows


METHODS = {"float32": compute_float32_gram, "integer": compute_integer_gram}


def encode_updates(row_count, size, seed):
    workload = Workload(row_count, row_count, 1, size, 1, "even", seed=seed)
    deltas = (workload.generate_delta(index, 1).popitem()[1] for index in range(row_count))
    return np.stack([quantization.encode_values(delta, "int4") for delta in deltas])


def compare_times():
    for row_count, new_count in ((600, 32), (600, 200), (600, 600), (2000, 64)):
        content = encode_updates(row_count, TILE_SIZE, 0)
        durations = {name: [] for name in METHODS}
        for name in [*METHODS] * 5:
            started_at = time.thread_time()
            METHODS[name](content, new_count)
            durations[name].append(round(1000 * (time.thread_time() - started_at)))
        print(f"{new_count} new rows of {row_count}, ms per tile: {durations}", flush=True)


def compare_steps(seed, size=4 * TILE_SIZE):
    content, layer = encode_updates(600, size, seed), aggregation.LayerShape("layer", size)
    rows = quantization.decode_values(content, "int4", size)
    plan = create_plan("projected", 400, 200, np.random.default_rng(seed))
    for name, compute_gram in METHODS.items():
        gram = compute_gram(content, len(content))
        assessment = aggregation.assess_round(plan, gram)
        (solution,) = aggregation.solve_layers(plan, assessment, [layer], [gram])
        for bit_count in (8, 4):
            step = plan_steps(plan.rows, {0: solution}, {0: layer}, {0: gram}, [bit_count])[0]
            direction = aggregation.combine_rows(step.coefficients, rows)
            direction = quantization.round_values(direction, step.bit_count, step.max_scale)
            products = np.zeros(len(rows) + 1)
            accumulate_products(products, rows, direction)
            cosines = products[:-1] * step.inverse_norms / np.sqrt(products[-1])
            has_failed = bool(StepRounding({0: step}).verify_steps({0: products}))
            print(
                f"seed {seed}, {name}, {bit_count} bits: margin {step.margin:.1e}, "
                f"minimum cosine {cosines[:400].min():.1e}, {'fails' if has_failed else 'passes'}"
            )


if __name__ == "__main__":
    compare_times()
    for seed in range(8):
        compare_steps(seed)
