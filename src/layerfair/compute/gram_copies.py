"""Copies of other servers' Gram matrices, so that a layer's next owner need not compute it again.

A copy follows its owner in the background. It may lag or be missing, which costs only time.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress

import numpy as np
import safetensors.numpy

from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.text import format_count
from layerfair.compute import messages
from layerfair.compute.growing_gram import GrowingGram, MatrixLock, count_new_entries
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient

logger = logging.getLogger(__name__)

# Passes are frequent just before the close, and a copy of each would delay the publication.
_DELAY_SECONDS = 2.0
# A request for several layers has at most about this many entries.
_MAX_REQUEST_ENTRIES = 4_000_000


def export_new_rows(totals: Mapping[int, GrowingGram], request: messages.CopyRequest) -> bytes:
    """Return the rows that the copy lacks, for the layers that have the first one's rows."""
    matrices = {index: totals[index] for index in request.layer_indexes if index in totals}
    row_ids = next((matrix.row_ids for matrix in matrices.values()), ())
    copied_ids = set(request.row_ids)
    kept_count = next((i for i, key in enumerate(row_ids) if key not in copied_ids), len(row_ids))
    entries = {
        str(index): matrix.export_rows(kept_count)
        for index, matrix in matrices.items()
        if matrix.row_ids == row_ids
    }
    return safetensors.numpy.save(entries | {"rows": np.frombuffer(encode_json(row_ids), "u1")})


class GramCopies:
    """One session's copies on one server. They change only while `lock` is held."""

    def __init__(
        self,
        server_index: int,
        control: PeerClient,
        matrices: dict[int, GrowingGram],
        lock: MatrixLock,
    ) -> None:
        self.matrices = matrices
        self._lock = lock
        self._server_index = server_index
        self._control = control
        self._request: messages.GramRequest | None = None
        self._task: asyncio.Task[None] | None = None

    def start_update(self, request: messages.GramRequest) -> None:
        """Soon fetch the owners' rows, which by then are those of this pass or of a later one."""
        self._request = request
        if request.session.copy_holders and (not self._task or self._task.done()):
            self._task = asyncio.create_task(self._follow_owners())

    def cancel_updates(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    async def _follow_owners(self) -> None:
        while self._request:
            await asyncio.sleep(_DELAY_SECONDS)
            request, self._request = self._request, None
            session, groups = request.session, defaultdict(list)
            for index, owner in enumerate(session.layer_owners):
                if session.has_copy(index, self._server_index):
                    matrix = self.matrices.setdefault(index, GrowingGram())
                    groups[owner, matrix.row_ids].append(index)
            with suppress(UnavailableError):
                for (owner, _), indexes in groups.items():
                    await self._copy_layers(request, owner, indexes)
                if groups:
                    count = min(len(matrix.row_ids) for matrix in self.matrices.values())
                    logger.info("copied Gram matrices of %s", format_count(count, "row"))

    async def _copy_layers(
        self, request: messages.GramRequest, owner_index: int, layer_indexes: Sequence[int]
    ) -> None:
        """These copies have the same rows."""
        first = self.matrices[layer_indexes[0]]
        kept_count, copied_ids = len(first.find_prefix(request.row_ids)), first.row_ids
        entry_count = count_new_entries(kept_count, len(request.row_ids))
        length = max(1, _MAX_REQUEST_ENTRIES // max(1, entry_count))
        for start in range(0, len(layer_indexes), length):
            indexes = tuple(layer_indexes[start : start + length])
            body = encode_json(messages.CopyRequest(request.session, copied_ids, indexes))
            response = await self._control.request(owner_index, messages.COPY_PATH, body)
            await self._lock.run_in_thread(self._add_rows, response)

    def _add_rows(self, response: bytes) -> None:
        parts = safetensors.numpy.load(response)
        row_ids = decode_json(tuple[str, ...], parts.pop("rows").tobytes())
        for key, entries in parts.items():
            matrix = self.matrices[int(key)]
            matrix.replace_rows(row_ids, matrix.find_prefix(row_ids), [entries])
