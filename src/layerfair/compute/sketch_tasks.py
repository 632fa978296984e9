"""Worker tasks of a sketched round: sketch new rows, and measure a direction exactly."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation import combine_rows
from layerfair.aggregation.sketch import sketch_block
from layerfair.compute.assignment import COORDINATE_BYTES, get_coordinate_range
from layerfair.compute.rows import RowLoader
from layerfair.compute.tasks import get_direction_path
from layerfair.compute.worker import Worker

_BATCH_ROWS = 64


async def sketch_rows(
    worker: Worker, row_ids: Sequence[str], seed: int, chunk_indexes: Sequence[int]
) -> dict[tuple[int, int], NDArray[np.float32]]:
    """Return the sketches by (layer index, chunk index)."""
    sketches: dict[tuple[int, int], NDArray[np.float32]] = {}
    with RowLoader(worker, row_ids, chunk_indexes) as loader:
        block = loader.allocate_block(len(row_ids))
        for chunk_index in chunk_indexes:
            await loader.load(chunk_index, range(len(row_ids)), block)
            offset, chunk_stop = get_coordinate_range(worker.layout, chunk_index)
            for layer_index, start, stop in worker.schema.list_segments(offset, chunk_stop):
                part = sketch_block(
                    block[:, start - offset : stop - offset],
                    worker.schema.layers[layer_index].size,
                    (seed, start),
                )
                key = (layer_index, chunk_index)
                if key in sketches:  # A layer with several segments in one chunk.
                    norms = np.hypot(sketches[key][:, -1:], part[:, -1:])
                    part = np.hstack([sketches[key][:, :-1], part[:, :-1], norms])
                sketches[key] = part
    return sketches


async def measure_direction(
    worker: Worker,
    job_id: str,
    row_ids: Sequence[str],
    coefficients: Mapping[int, NDArray[np.float64]],
    chunk_indexes: Sequence[int],
) -> NDArray[np.float64]:
    """Write the direction of the layers in `coefficients`, reading each chunk once.

    Returns by layer the direction's products with every row, and then with itself.
    """
    row_count = len(row_ids)
    products = np.zeros((len(worker.schema.layers), row_count + 1))
    with (
        RowLoader(worker, row_ids, chunk_indexes) as loader,
        get_direction_path(worker.scratch, job_id).open("r+b") as file,
    ):
        block = loader.allocate_block(row_count)
        for chunk_index in chunk_indexes:
            offset, chunk_stop = get_coordinate_range(worker.layout, chunk_index)
            segments = worker.schema.list_segments(offset, chunk_stop)
            segments = [segment for segment in segments if segment[0] in coefficients]
            if segments:
                await loader.load(chunk_index, range(row_count), block)
            for layer_index, start, stop in segments:
                columns, total = block[:, start - offset : stop - offset], np.zeros(stop - start)
                for first_row in range(0, row_count, _BATCH_ROWS):
                    rows = slice(first_row, first_row + _BATCH_ROWS)
                    total += combine_rows(coefficients[layer_index][rows], columns[rows])
                direction = total.astype(np.float32)
                products[layer_index, :-1] += columns @ direction
                products[layer_index, -1] += total @ total
                file.seek(start * COORDINATE_BYTES)
                file.write(direction.data)
    return products
