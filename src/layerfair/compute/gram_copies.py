"""Copies of other servers' Gram matrices, so that a layer's next owner need not compute it again.

A copy follows its owner in the background. It may lag or be missing, which costs only time.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress

import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair._support.text import format_count
from layerfair.compute import messages
from layerfair.compute.growing_gram import GrowingGram
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient

logger = logging.getLogger(__name__)


def export_new_rows(totals: Mapping[int, GrowingGram], request: messages.CopyRequest) -> bytes:
    """Answer `request`, for the layers whose matrices still have its rows."""
    return safetensors.numpy.save(
        {
            str(index): totals[index].export_rows(kept_count)
            for index, kept_count in request.kept_counts.items()
            if index in totals and totals[index].row_ids == request.row_ids
        }
    )


class GramCopies:
    """One session's copies on one server. `matrices` omits those that are being changed."""

    def __init__(
        self, server_index: int, control: PeerClient, matrices: dict[int, GrowingGram]
    ) -> None:
        self.matrices = matrices
        self._server_index = server_index
        self._control = control
        self._lock = asyncio.Lock()
        self._updates: set[asyncio.Task[None]] = set()

    def start_update(self, request: messages.GramRequest) -> None:
        """Fetch the rows of this pass, once the owners have summed them.

        Copying a round's last rows would delay its publication by more than it is likely to save.
        """
        session, layers_by_owner = request.session, defaultdict(list)
        for index in request.layer_indexes:
            if session.has_copy(index, self._server_index):
                layers_by_owner[session.layer_owners[index]].append(index)
        if layers_by_owner and not request.is_last:
            self._updates.add(task := asyncio.create_task(self._update(request, layers_by_owner)))
            task.add_done_callback(self._updates.discard)

    def cancel_updates(self) -> None:
        for task in self._updates:
            task.cancel()

    async def _update(
        self, request: messages.GramRequest, layers_by_owner: Mapping[int, list[int]]
    ) -> None:
        async with self._lock:
            with suppress(UnavailableError):
                await gather_or_cancel(
                    self._copy_layers(request, *item) for item in layers_by_owner.items()
                )
                logger.info("copied Gram matrices of %s", format_count(len(request.row_ids), "row"))

    async def _copy_layers(
        self, request: messages.GramRequest, owner_index: int, layer_indexes: list[int]
    ) -> None:
        row_ids = request.row_ids
        copies = {index: self.matrices.get(index) or GrowingGram() for index in layer_indexes}
        kept = {i: copy.find_prefix(row_ids) for i, copy in copies.items()}
        kept_counts = {index: len(indexes) for index, indexes in kept.items()}
        body = encode_json(messages.CopyRequest(request.session, row_ids, kept_counts))
        response = await self._control.request(owner_index, messages.COPY_PATH, body)
        for key, entries in safetensors.numpy.load(response).items():
            self.matrices.pop(index := int(key), None)
            await asyncio.to_thread(copies[index].replace_rows, row_ids, kept[index], [entries])
            self.matrices[index] = copies[index]
