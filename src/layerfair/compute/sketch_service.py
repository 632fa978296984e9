"""One server's part in a sketched round. It keeps the sketches of its own layers between passes."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field, replace

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from layerfair.aggregation import LayerShape, LayerSolution, partition_layers, solve_layers
from layerfair.aggregation.geometry import compute_cosines, compute_norms, invert_norms
from layerfair.aggregation.rounding import MIN_COSINE, estimate_product_error
from layerfair.aggregation.sketch import correct_direction, join_sketches
from layerfair.compute import messages, sketch_tasks, tasks
from layerfair.compute.assignment import get_vector_layout, split_share
from layerfair.compute.worker import WorkerPool
from layerfair.concurrency import gather_or_cancel
from layerfair.errors import UnavailableError
from layerfair.peers import PeerClient
from layerfair.serialization import encode_json
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema

Matrix = NDArray[np.float32]


@dataclass
class _Pass:
    request: messages.GramRequest
    sketches: dict[int, Matrix]
    parts: dict[tuple[int, int], Matrix] = field(default_factory=dict)
    grams: dict[int, Matrix] = field(default_factory=dict)
    is_live: NDArray[np.bool_] = field(default_factory=lambda: np.zeros(0, np.bool_))


class SketchService:
    def __init__(
        self,
        schema: ModelSchema,
        server_index: int,
        control: PeerClient,
        scratch: Scratch,
        pool: WorkerPool,
    ) -> None:
        self._server_index = server_index
        self._control = control
        self._scratch = scratch
        self._pool = pool
        self._layout = get_vector_layout(schema, control.table.server_count)
        self._layers = [LayerShape(one.name, one.size, one.is_buffer) for one in schema.layers]
        self._pass: _Pass | None = None

    async def sketch_rows(self, request: messages.GramRequest) -> bytes:
        """Unlike new Gram rows, new sketches need none of the earlier rows."""
        kept_count = len(request.kept_positions)
        previous = self._get_pass(request.session).sketches if kept_count else {}
        current = self._pass = _Pass(request, previous)
        seed = int(request.session.session_id, 16)
        if new_ids := request.row_ids[kept_count:]:
            for parts in await gather_or_cancel(
                self._pool.run(sketch_tasks.sketch_rows, new_ids, seed, chunks)
                for chunks in self._split_share(request.owner_indexes)
            ):
                current.parts |= parts
        return b""

    async def get_parts(self, request: messages.PartialsRequest) -> bytes:
        parts = self._get_pass(request.session).parts
        return safetensors.numpy.save(
            {
                f"{i}.{chunk}": part
                for (i, chunk), part in parts.items()
                if i in request.layer_indexes
            }
        )

    async def gather_sketches(self, request: messages.ReduceRequest) -> bytes:
        """Extend this server's layers by the new rows. A final pass returns their summary."""
        session, current = request.session, self._get_pass(request.session)
        rank, stride = session.server_indexes.index(self._server_index), len(session.server_indexes)
        partitions = partition_layers(self._layers, session.max_row_count)[rank::stride]
        layer_indexes = tuple(index for partition in partitions for index in partition)
        parts: dict[int, dict[int, Matrix]] = defaultdict(dict)

        async def fetch_parts(owner: int) -> None:
            if owner == self._server_index:
                for (index, chunk), part in current.parts.items():
                    parts[index][chunk] = part
                return
            body = encode_json(messages.PartialsRequest(session, layer_indexes))
            response = await self._control.request(owner, messages.SKETCH_PARTS_PATH, body)
            for key, part in safetensors.numpy.load(response).items():
                index, chunk = map(int, key.split("."))
                parts[index][chunk] = part

        def extend_layer(index: int) -> None:
            kept = list(current.request.kept_positions)
            pieces = [current.sketches[index][kept]] if kept else []
            if layer_parts := parts.pop(index, None):
                pieces.append(join_sketches([layer_parts[chunk] for chunk in sorted(layer_parts)]))
            current.sketches[index] = np.vstack(pieces)
            if request.final_order is not None:
                ordered = current.sketches[index][list(request.final_order)]
                current.grams[index] = ordered @ ordered.T

        await gather_or_cancel(map(fetch_parts, current.request.owner_indexes))
        await gather_or_cancel(asyncio.to_thread(extend_layer, index) for index in layer_indexes)
        grams = [gram for i, gram in sorted(current.grams.items()) if not self._layers[i].is_buffer]
        return safetensors.numpy.save({"summary": np.asarray(sum(grams))} if grams else {})

    async def solve_layers(self, request: messages.SolveRequest) -> bytes:
        current, plan = self._get_pass(request.session), request.plan
        current.parts, outlier_ids = {}, request.assessment.outlier_member_ids
        current.is_live = np.array(
            [row.kind == "live" and row.member_id not in outlier_ids for row in plan.rows]
        )

        def solve_partition(partition: range) -> dict[int, LayerSolution]:
            layers = [self._layers[index] for index in partition]
            grams = [current.grams[index].astype(np.float64) for index in partition]
            solutions = solve_layers(plan, request.assessment, layers, grams)
            return dict(zip(partition, solutions, strict=True))

        results = await gather_or_cancel(
            asyncio.to_thread(solve_partition, partition)
            for partition in partition_layers(self._layers, len(plan.rows))
            if partition[0] in current.grams
        )
        return encode_json({k: v for result in results for k, v in result.items()})

    async def measure_direction(self, request: messages.MeasureRequest) -> bytes:
        """Replaces the combine stage. A later call overwrites the layers that were corrected."""
        with tasks.get_direction_path(self._scratch, request.job_id).open("ab") as file:
            file.truncate(self._layout.size)
        coefficients = {index: np.array(values) for index, values in request.coefficients.items()}
        results = await gather_or_cancel(
            self._pool.run(
                sketch_tasks.measure_direction,
                request.job_id,
                request.row_ids,
                coefficients,
                chunks,
            )
            for chunks in self._split_share(request.owner_indexes)
        )
        return safetensors.numpy.save({"products": np.asarray(sum(results))} if results else {})

    async def check_layers(self, request: messages.CheckRequest) -> bytes:
        current, groups = self._get_pass(request.session), defaultdict(list)
        for index, solution in request.solutions.items():
            if index in current.grams and solution.report:
                groups[solution.report.layer_names].append(index)
        verdicts = await gather_or_cancel(
            asyncio.to_thread(self._check_group, current, request, indexes)
            for indexes in groups.values()
        )
        return encode_json(
            {i: v for g, v in zip(groups.values(), verdicts, strict=True) for i in g}
        )

    def _check_group(
        self, current: _Pass, request: messages.CheckRequest, indexes: list[int]
    ) -> messages.Verdict:
        solution = request.solutions[indexes[0]]
        if solution.report is None or solution.report.status == "frozen":
            return messages.Verdict(True, solution)
        *products, square = np.sum([request.products[index] for index in indexes], axis=0)
        if solution.report.status == "blocked" or not square > 0:
            return messages.Verdict(False, None)
        size, length = sum(self._layers[index].size for index in indexes), np.sqrt(square)
        gram = np.asarray(sum(current.grams[index].astype(np.float64) for index in indexes))
        norms = compute_norms(gram, size)
        is_constraint = (norms > 0) & current.is_live
        exact_cosines = np.array(products) * invert_norms(norms) / length
        min_cosine = float(exact_cosines[is_constraint].min())
        if min_cosine - estimate_product_error(np.ones(1), size) >= MIN_COSINE:
            report = replace(solution.report, min_cosine=min_cosine)
            return messages.Verdict(True, replace(solution, report=report), min_cosine)
        correction = correct_direction(compute_cosines(gram, norms), is_constraint, exact_cosines)
        if correction is None:
            return messages.Verdict(False, None, min_cosine)
        coefficients = solution.coefficients + correction * length * invert_norms(norms)
        corrected = replace(solution, coefficients=tuple(coefficients.tolist()))
        return messages.Verdict(False, corrected, min_cosine)

    def _split_share(self, owner_indexes: tuple[int, ...]) -> list[list[int]]:
        return split_share(self._layout, owner_indexes, self._server_index, self._pool.task_count)

    def _get_pass(self, session: messages.Session) -> _Pass:
        if self._pass is None or self._pass.request.session != session:
            raise UnavailableError(
                f"session {session.session_id} was replaced, or the server has restarted"
            )
        return self._pass
