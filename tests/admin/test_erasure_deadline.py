"""Short rounds cannot take an erasure past the 50 rounds of docs/erasure.md."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.models import add_model, connect_to_model
from support.raw_api import RawApi

from layerfair._support.serialization import encode_json
from layerfair.config import RoundSettings
from layerfair.coordinator.erasure_deadline import ErasureDeadline
from layerfair.metadata import Entry, Range, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.erasures import Erasure

_MAX_ROUND_COUNT = 50


def is_erasure_finished(cluster):
    (erasure,) = RawApi(cluster.admin_kit).request("GET", "/v1/admin/erasures").json["erasures"]
    return erasure["finished_at"] is not None


def test_erasure_finishes_within_fifty_short_rounds_of_the_slowest_model(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.001, evaluation_timeout=0) as cluster:
        add_model(cluster, "slow")
        fast_member, fast_leaver, _ = connect_to_model(cluster, "default")
        slow_member, slow_leaver, _ = connect_to_model(cluster, "slow")
        fast_leaver.complete_round()
        for _ in range(8):  # The next round starts a batch of the archive, which takes longest.
            slow_leaver.complete_round()
        run_command(cluster.admin_kit, "member", "erase", "member-002", "--yes")
        wait_until(lambda: "'slow' must" in run_command(cluster.admin_kit, "member", "erasures"))
        for _ in range(_MAX_ROUND_COUNT):
            fast_member.complete_round()
        assert not is_erasure_finished(cluster)
        assert "stays open for an erasure" not in cluster.servers[0].log_path.read_text()
        for _ in range(_MAX_ROUND_COUNT):
            slow_member.complete_round()
        assert is_erasure_finished(cluster)


@pytest.mark.parametrize(
    ("round_number", "open_seconds", "has_pending_request", "is_delayed"),
    [
        (54, 600, False, False),
        (55, 600, False, True),
        (57, 659, False, True),
        (57, 661, False, False),
        (58, 600, False, False),
        (55, 600, True, False),
    ],
)
def test_erasure_that_never_finishes_delays_three_rounds_by_a_minute_each(
    round_number, open_seconds, has_pending_request, is_delayed
):
    erasure = Erasure("erased-1", "north", 0.0, open_round_numbers={"default": 10})
    entries = [Entry(erasure.key, encode_json(erasure), 1), Entry(keys.ERASURE_COUNT, b"0", 1)]
    snapshot = Snapshot(1, {Range("", is_prefix=True): entries})
    store = SimpleNamespace(read=AsyncMock(return_value=snapshot), wait_for_change=AsyncMock())
    deadline = ErasureDeadline(SimpleNamespace(metadata=store, model_name="default"))
    state = SimpleNamespace(
        open_round=SimpleNamespace(number=round_number),
        settings=RoundSettings(round_seconds=600),
        has_pending_request=has_pending_request,
    )
    assert asyncio.run(deadline.delay_close(state, snapshot, open_seconds)) == is_delayed
