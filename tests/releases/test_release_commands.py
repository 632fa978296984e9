"""What the operator's commands print about releases, candidates and discarded versions."""

import json
import re

from support.commands import read_json, run_command


def test_report_compares_the_candidate_that_awaits_approval_with_the_release(driver, cluster):
    kit, member_kit = cluster.admin_kit, cluster.member_kits["member-001"]
    assert "no release yet" in run_command(kit, "report", "--release", expected_code=1)
    driver.decide_candidate(0.6)
    run_command(kit, "cluster", "set", "release_approval=manual")
    winner = driver.decide_candidate(0.9, 0.7)
    assert "layerfair report --candidate 2" in run_command(kit, "status")
    assert read_json(kit, "report", "--candidate") == winner

    text = run_command(kit, "report", "--candidate", 2)
    assert re.findall(r"^(Candidate 2|Release 1|Accuracy +\S+)", text, re.MULTILINE) == [
        "Candidate 2",
        "Accuracy      90.0%",
        "Release 1",
        "Accuracy      70.0%",
    ]
    assert re.findall(r"^member-001 +(\S+)", text, re.MULTILINE) == ["90.0%", "70.0%"]
    text = run_command(member_kit, "report", "--candidate", 2)
    assert re.findall(r"member-\d+", text) == ["member-001"] * 2
    assert re.search(r"member-001 +60.0%", run_command(member_kit, "report", "--release"))
    assert "--csv" in run_command(kit, "report", "--release", "--csv", expected_code=1)


def test_rollback_marks_discarded_versions_and_names_a_release_that_stays(driver, cluster):
    kit = cluster.admin_kit
    run_command(kit, "cluster", "set", "release_approval=manual")
    for _ in range(3):
        driver.complete_round()
    run_command(kit, "model", "release", 2)
    assert "still deploy" not in run_command(kit, "model", "rollback", 2)
    driver.member.fetch_model(3)
    assert "still deploy release 1 (version 2)" in run_command(kit, "model", "rollback", 1)
    driver.member.fetch_model(4)
    lines = run_command(kit, "model", "list").splitlines()
    assert [line.split()[0] for line in lines if " discarded " in line] == ["2", "3", "4"]


def test_report_shows_the_interval_of_the_score_that_decides_who_is_behind(driver, cluster):
    base = driver.member.fetch_model()
    driver.member.put_update("first", base, base.create_delta())
    evaluation = {
        "digest": driver.member.fetch_model(0).digest,
        "loss": 0.3,
        "accuracy": 0.88,
        "sample_count": 500,
        "confusion_matrix": [[430, 20], [40, 10]],
    }
    driver.member.request("PUT", "/v1/evaluations/1", json.dumps(evaluation).encode())
    result = driver.member.wait_for_report(1)["members"]["member-001"]
    low, high = result["balanced_confidence_interval"]
    assert f"57.8%  {low:.1%} to {high:.1%}" in run_command(cluster.admin_kit, "report")


def test_report_lists_members_without_a_loss_after_those_with_negative_ones(driver, cluster):
    base = driver.member.fetch_model()
    driver.member.put_update("first", base, base.create_delta())
    evaluation = {"digest": driver.member.fetch_model(0).digest, "loss": -6, "sample_count": 50}
    driver.member.request("PUT", "/v1/evaluations/1", json.dumps(evaluation).encode())
    driver.member.wait_for_report(1)
    assert re.search(r"member-\d+", run_command(cluster.admin_kit, "report"))[0] == "member-001"
