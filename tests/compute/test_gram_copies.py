"""A copy of a Gram matrix equals its owner's, whichever passes it has missed."""

import asyncio
from types import SimpleNamespace

import numpy as np

from layerfair._support.serialization import decode_json
from layerfair.compute import messages
from layerfair.compute.gram_copies import GramCopies, export_new_rows
from layerfair.compute.growing_gram import GrowingGram, count_new_entries
from layerfair.errors import UnavailableError

SESSION = messages.GramSession("session", (0,), (0,), (), ((1,),))


async def test_copy_receives_only_the_rows_that_it_lacks():
    generator, total, kept_counts = np.random.default_rng(0), GrowingGram(), []

    async def send_request(server_index, path, body):
        if is_missed:
            raise UnavailableError("the owner is unreachable")
        request = decode_json(messages.CopyRequest, body)
        kept_counts.append(request.kept_counts[0])
        return export_new_rows({0: total}, request)

    copies, copied_ids = GramCopies(1, SimpleNamespace(request=send_request), {}), set()
    for number, is_missed in enumerate((True, False, False, True, True, False, False)):
        kept = np.flatnonzero(generator.random(len(total.row_ids)) < 0.8).tolist()
        row_ids = (*(total.row_ids[i] for i in kept), *(f"{number}-{i}" for i in range(30)))
        entries = generator.random(count_new_entries(len(kept), len(row_ids)), np.float32)
        total.replace_rows(row_ids, kept, [entries])
        copies.start_update(messages.GramRequest(SESSION, row_ids, tuple(kept), (0, 1), (0,)))
        await asyncio.gather(*copies._updates)
        if not is_missed:
            assert kept_counts[-1] == len(copied_ids.intersection(row_ids))
            assert copies.matrices[0].row_ids == row_ids
            assert np.array_equal(copies.matrices[0].export_rows(), total.export_rows())
            copied_ids = set(row_ids)
