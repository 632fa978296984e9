from dataclasses import replace

from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import connect_members

from layerfair.rounds.records import get_archive


def test_update_of_an_archived_version_is_admitted_after_max_staleness_is_raised(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, evaluation_timeout=0) as cluster:
        trainer, slow, _ = connect_members(cluster)
        base = trainer.complete_round()
        while trainer.complete_round().version < 40:
            pass
        wait_until(lambda: get_archive(read_metadata(cluster)).watermark)
        run_command(cluster.admin_kit, "cluster", "set", "max_staleness=100")
        assert slow.put_update("wrong", replace(base, digest="0" * 64)).status == 422
        assert slow.put_update("late", base).status == 200
        trainer.put_evaluation(trainer.fetch_model(40))
        assert [update["update_id"] for update in slow.wait_for_report(41)["updates"]] == ["late"]
