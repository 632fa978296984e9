"""The regression guard proposes candidates, and paired evaluations confirm its restores."""

from support.cluster import wait_until
from support.commands import run_command
from support.raw_releases import download_weights, find_notice, put_pair


def test_pretrained_model_that_training_makes_worse_is_the_first_release(driver):
    initial = driver.member.fetch_model()
    for member in driver.members:
        assert member.put_evaluation(initial, loss=0.2).status == 204
    for loss in (0.21, 0.22):
        driver.complete_round(loss=loss)
    assert download_weights(driver.member, "/v1/candidates/1/model")[0] == initial
    assert driver.decide_candidate()["outcome"] == "won"
    assert driver.fetch_release() == initial


def test_version_before_a_lasting_decline_becomes_a_candidate(driver, cluster):
    run_command(cluster.admin_kit, "cluster", "set", "retained_versions=2")
    driver.decide_candidate()
    best = driver.complete_round(loss=0.1)
    driver.complete_round(loss=0.101)
    wait_until(lambda: find_notice(driver.member))
    driver.decide_candidate()
    for loss in (0.102, 0.103):
        driver.complete_round(loss=loss)
    assert driver.decide_candidate()["outcome"] == "won"
    assert driver.fetch_release() == best
    driver.complete_round(loss=0.104)
    assert driver.decide_candidate()["digest"] == driver.fetch_release(best).digest != best.digest


def test_doubled_losses_restore_only_once_a_paired_evaluation_confirms_them(driver, cluster):
    driver.decide_candidate()
    run_command(cluster.admin_kit, "cluster", "set", "release_interval=20")
    good = driver.complete_round(loss=0.1)
    driver.complete_round(loss=5)
    suspected = driver.complete_round(loss=5)
    assert find_notice(driver.member).digest == suspected.digest != good.digest
    assert driver.decide_candidate(0.3, 0.9)["outcome"] == "lost"
    assert driver.complete_round(loss=0.1).digest == good.digest

    # After a shift of all data, the release is no better than the latest version.
    models = [driver.complete_round(loss=loss) for loss in (0.09, 0.08, 0.07, 0.06, 5, 5)]
    assert driver.decide_candidate(0.3, 0.3)["digest"] == models[-1].digest
    models += [driver.complete_round(loss=5) for _ in range(3)]
    assert len({model.digest for model in models}) == len(models)


def test_candidate_stays_open_during_frequent_restores(driver, cluster):
    run_command(cluster.admin_kit, "cluster", "set", "release_interval=6")
    good = [driver.complete_round(loss=loss) for loss in (0.2, 0.1)][-1]
    for _ in range(3):
        driver.complete_round(loss=50)
        assert driver.complete_round(loss=0.1).digest == good.digest
    notice = find_notice(driver.member)
    for member in driver.members:
        assert put_pair(member, notice, 0.9, None).status == 204
    wait_until(lambda: driver.get_status()["current"])
    assert driver.fetch_release().digest == good.digest


def test_first_candidate_that_is_worse_than_the_initial_model_loses(driver):
    report = driver.decide_candidate(0.1)
    assert report["outcome"] == "lost"
    assert "initial model" in report["reason"]
    good = driver.versions[report["version"]]
    driver.complete_round()
    assert driver.decide_candidate()["outcome"] == "won"
    assert driver.fetch_release() == good
