import pytest

from layerfair.aggregation.records import ReleaseReference
from layerfair.rounds.records import LiveSettings, OpenRound, Published
from layerfair.rounds.releases.records import Release, Releases
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.transitions import freeze_inputs, list_close_ranges


@pytest.mark.parametrize(
    ("schema_version", "approval", "expected"),
    [(0, "automatic", ReleaseReference(2, 4)), (9, "automatic", None), (0, "manual", None)],
)
async def test_replacement_or_manual_approval_cancels_a_restore(
    store, schema_version, approval, expected
):
    """Either can take effect between a candidate's loss and the close of the round."""
    release = Release(2, model=None, version=4, released_at=0, origin="comparison", reason="")
    state = RoundState(
        settings=LiveSettings(release_approval=approval),
        open_round=OpenRound(10, opened_at=0, schema_version=schema_version),
        published=Published(9, model=None, published_at=0),
        committed_version=9,
        update_count=1,
        evaluation_count=1,
        have_participants_evaluated=True,
        rollback_version=None,
        releases=Releases(current=release, restore_round=10),
    )
    record = freeze_inputs(state, await store.read(*list_close_ranges(state)), now=1)
    assert record.restore_release == expected
