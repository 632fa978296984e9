"""Only an approved winner restarts the margin for absent members."""

from support.cluster import wait_until
from support.commands import run_command
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster


def test_margin_grows_until_a_winner_is_approved(tmp_path):
    def decide_gain(gain):
        notice = driver.open_candidate()
        for member in driver.members[:3]:
            assert put_pair(member, notice, 0.8 + gain, 0.8).status == 204
        for _ in range(3):  # The decision waits this long for the absent members.
            driver.complete_round()
        path = f"/v1/candidates/{notice.number}"
        wait_until(lambda: driver.admin.request("GET", path).status == 200)
        return driver.admin.get_json(path)

    with start_release_cluster(tmp_path, member_count=5) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
        reports = [decide_gain(0.002) for _ in range(4)]
        assert [report["outcome"] for report in reports] == ["won", "won", "won", "lost"]
        number = decide_gain(0.02)["number"]
        run_command(cluster.admin_kit, "model", "release", "--candidate", number)
        assert decide_gain(0.002)["outcome"] == "won"
