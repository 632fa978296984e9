"""Time FairAggregator rounds, and verify each step against the updates in float64.

    taskset -c 0-7 python benchmarks/aggregator.py --live 400 --parameters 25000000

The aggregator keeps a copy of every update: 40 GB in that run. To avoid a second 40 GB, the inputs
are partly overlapping windows of larger arrays. Their noise is uncorrelated, and the minority's
shared component opposes the majority's.
"""

import argparse
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from layerfair import Encodings, FairAggregator, MemberUpdate
from layerfair._support.cpus import count_usable_cpus
from layerfair.tensors.quantization import BIT_COUNTS, MIN_QUANTIZED_SIZE, round_values

WINDOWS_PER_UPDATE = 8


def create_vectors(count, size, signal, generator):
    """Return `count` windows of `size` values: the periodic `signal` plus unit noise."""
    pool = generator.standard_normal((count + WINDOWS_PER_UPDATE, len(signal)), np.float32)
    pool += signal
    return [pool.ravel()[index * len(signal) :][:size] for index in range(count)]


def create_layer_slices(layer_count, size, is_even, generator):
    shares = np.ones(layer_count) if is_even else generator.lognormal(0, 1.2, layer_count)
    stops = np.rint(np.cumsum(shares) / shares.sum() * size).astype(int)
    return {
        f"layer{index:03}.weight": slice(start, stop)
        for index, (start, stop) in enumerate(zip([0, *stops], stops, strict=False))
    }


def compute_min_cosine(result, base_weights, updates, bit_count, thread_count):
    def compute_layer_minimum(layer):
        (name,) = layer.tensor_names
        step = result.weights[name].astype(np.float64) - base_weights[name]
        layer_bit_count = bit_count if len(step) >= MIN_QUANTIZED_SIZE else BIT_COUNTS["float32"]
        if not step.any():
            raise SystemExit(f"{layer.layer_names} did not move")
        deltas = (np.float64(round_values(u.delta[name], layer_bit_count)) for u in updates)
        return min(d @ step / np.linalg.norm(d) for d in deltas) / np.linalg.norm(step)

    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as executor:
        return min(executor.map(compute_layer_minimum, result.layers))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--live", type=int, default=100, help="updates per round")
    parser.add_argument("--members", type=int, help="default: the same as --live")
    parser.add_argument("--parameters", type=int, default=2_500_000)
    parser.add_argument("--layers", type=int, default=40)
    parser.add_argument("--even-layers", action="store_true")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--strategy", default="projected")
    parser.add_argument("--no-copy", action="store_true", help="pass copy_updates=False")
    parser.add_argument("--encoding", default="float32", help="of updates and steps")
    parser.add_argument("--threads", type=int, help="default: one per core")
    arguments = parser.parse_args()
    member_count, size = arguments.members or arguments.live, arguments.parameters

    generator = np.random.default_rng(0)
    slices = create_layer_slices(arguments.layers, size, arguments.even_layers, generator)
    signal = generator.standard_normal(size // WINDOWS_PER_UPDATE + 1, np.float32)
    minority_count = member_count * 3 // 10
    vectors = create_vectors(member_count - minority_count, size, signal, generator)
    vectors += create_vectors(minority_count, size, -0.3 * signal, generator)
    weights = {name: np.zeros(part.stop - part.start, np.float32) for name, part in slices.items()}
    aggregator = FairAggregator(
        weights,
        strategy=arguments.strategy,
        encodings=Encodings(arguments.encoding, arguments.encoding),
        copy_updates=not arguments.no_copy,
        thread_count=arguments.threads,
    )

    for _ in range(arguments.rounds):
        updates = [
            MemberUpdate(
                f"member-{index}",
                {name: vectors[index][part] for name, part in slices.items()},
                loss=generator.uniform(0.4, 0.6),
                sample_count=100,
            )
            for index in generator.choice(member_count, arguments.live, replace=False)
        ]
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        result = aggregator.aggregate(updates)
        seconds = time.perf_counter() - start_time
        cpu_seconds = time.process_time() - start_cpu_time
        min_cosine = compute_min_cosine(
            result,
            weights,
            updates,
            BIT_COUNTS[arguments.encoding],
            arguments.threads or count_usable_cpus(),
        )
        if result.rejections or not min_cosine >= -1e-6:
            raise SystemExit(f"min_cosine={min_cosine}, rejections={result.rejections}")
        weights = result.weights
        peak_gigabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
        print(
            f"round {result.version}: {seconds:.3f} s, {cpu_seconds:.2f} core-seconds, "
            f"verified min cosine {min_cosine:.1e}, peak memory {peak_gigabytes:.1f} GB",
            flush=True,
        )


if __name__ == "__main__":
    main()
