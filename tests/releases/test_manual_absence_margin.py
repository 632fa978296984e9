"""Only a release restarts the margin for absent members."""

import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster


def decide_gain(driver, gain):
    notice = driver.open_candidate()
    for member in driver.members[:3]:
        assert put_pair(member, notice, 0.8 + gain, 0.8).status == 204
    for _ in range(3):  # The decision waits this long for the absent members.
        driver.complete_round()
    path = f"/v1/candidates/{notice.number}"
    wait_until(lambda: driver.admin.request("GET", path).status == 200)
    return driver.admin.get_json(path)


def grow_margin(cluster):
    """Return a driver, once the margin exceeds a gain of 0.002."""
    driver = ReleaseDriver(cluster)
    driver.decide_candidate()
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    reports = [decide_gain(driver, 0.002) for _ in range(4)]
    assert [report["outcome"] for report in reports] == ["won", "won", "won", "lost"]
    return driver


def test_margin_grows_until_a_winner_is_approved(tmp_path):
    with start_release_cluster(tmp_path, member_count=5) as cluster:
        driver = grow_margin(cluster)
        number = decide_gain(driver, 0.02)["number"]
        run_command(cluster.admin_kit, "model", "release", "--candidate", number)
        assert decide_gain(driver, 0.002)["outcome"] == "won"


@pytest.mark.parametrize(("select_version", "outcome"), [(max, "won"), (min, "lost")])
def test_release_of_a_recent_version_restarts_the_margin(tmp_path, select_version, outcome):
    with start_release_cluster(tmp_path, member_count=5, retained_versions=50) as cluster:
        driver = grow_margin(cluster)
        run_command(cluster.admin_kit, "model", "release", select_version(driver.versions))
        assert decide_gain(driver, 0.002)["outcome"] == outcome
