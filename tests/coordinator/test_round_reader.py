"""One read has the state and the inputs of its transition, since each costs many round trips."""

import pytest

from layerfair._support.serialization import encode_json
from layerfair.config import RoundSettings
from layerfair.coordinator.closed_round import list_round_ranges
from layerfair.coordinator.round_reader import RoundReader
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import OpenRound, Published, Update
from layerfair.rounds.transitions import list_close_ranges
from layerfair.storage.layout import StoredModel, create_reference


@pytest.mark.parametrize("numbers", [(9, 7), (8, 7), (3, 1), None])
async def test_expected_transition_needs_one_read_and_any_other_gets_its_inputs(
    store, monkeypatch, numbers
):
    reference = create_reference("model", 1)
    records = {
        keys.CONFIGURED_SETTINGS: RoundSettings(),
        keys.OPEN_ROUND: OpenRound(9, 0),
        keys.PUBLISHED: Published(7, StoredModel(reference, "0"), 0),
        keys.COMMITTED: 7,
    } | {
        keys.build_key(keys.ADMISSIONS, n, "a"): Update("a", "u", 7, 1.0, 1, n, "0", reference)
        for n in (8, 9)
    }
    await store.commit(Transaction(puts={k: encode_json(item) for k, item in records.items()}))
    read, requests = store.read, []
    monkeypatch.setattr(store, "read", lambda *ranges: requests.append(ranges) or read(*ranges))
    reader = RoundReader(store)
    if numbers:
        reader.expect_transition(*numbers)
    state, snapshot = await reader.read_state()
    inputs = await reader.read_inputs(snapshot, [*list_round_ranges(8), *list_close_ranges(state)])
    assert state.update_count == len(inputs.list(keys.build_prefix(keys.ADMISSIONS, 8))) == 1
    assert (len(requests) == 1) == (numbers == (9, 7))
