"""A release's report covers absent members, and the evaluations of a released version."""

from support.cluster import wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_releases import put_pair

from layerfair.rounds.records import get_archive
from layerfair.rounds.releases.records import get_releases


def test_headline_has_the_last_known_scores_of_absent_members(driver):
    absent = driver.members.pop()
    absent.put_evaluation(absent.fetch_model(), accuracy=0.3)
    notice = driver.open_candidate()
    for member in driver.members:
        assert put_pair(member, notice, 0.95, None).status == 204
    wait_until(lambda: driver.complete_round() and driver.get_status()["current"])
    for path in ("/v1/releases/1", "/v1/candidates/1"):
        report = driver.admin.get_json(path)
        groups = [report["headline"][name] for name in ("all_members", "evaluated")]
        assert [(g["member_count"], g["worst_decile"]) for g in groups] == [(3, 0.3), (2, 0.95)]
        assert report["last_known_members"][absent.member_id]["last_known_accuracy"] == 0.3
        assert driver.member.get_json(path)["last_known_members"] == {}


def test_released_version_gains_its_later_evaluations_and_keeps_them(driver, cluster):
    initial = driver.member.fetch_model()
    for member in driver.members:
        member.put_evaluation(initial, accuracy=0.6)
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    driver.member.put_update("first", initial)
    model = driver.member.fetch_model(0)
    run_command(cluster.admin_kit, "model", "release", 1)
    assert driver.get_status()["current"]["headline"] is None
    for count, member in enumerate(driver.members, 1):
        member.put_evaluation(model, accuracy=0.7)
        headline = driver.get_status()["current"]["headline"]
        assert headline["evaluated"]["member_count"] == count
        assert headline["all_members"]["member_count"] == 3

    while driver.complete_round().version < 40:
        pass
    wait_until(lambda: get_archive(read_metadata(cluster)).watermark)
    run_command(cluster.admin_kit, "model", "release", 0)
    for number, accuracy in ((1, 0.7), (2, 0.6)):
        members = driver.admin.get_json(f"/v1/releases/{number}")["members"]
        assert [entry["accuracy"] for entry in members.values()] == [accuracy] * 3


def test_release_records_whether_its_candidate_was_a_single_version(driver, cluster):
    for number, release_accuracy in ((1, None), (2, 0.5)):
        notice = driver.open_candidate()
        for member in driver.members:
            assert put_pair(member, notice, 0.9, release_accuracy).status == 204
        wait_until(
            lambda number=number: (
                driver.complete_round()
                and (driver.get_status()["current"] or {}).get("number") == number
            )
        )
        assert get_releases(read_metadata(cluster)).current.is_single_version == (number == 1)
