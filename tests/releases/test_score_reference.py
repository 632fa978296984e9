"""On real servers, every published score equals that of a naive reference.

Set LAYERFAIR_SCORE_SEEDS to run more seeds.
"""

import os
import re

import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.backups import restore_cluster
from support.cluster import start_cluster
from support.commands import run_command
from support.injection import Injector
from support.raw_api import RawModel
from support.score_history import EvaluationGenerator, ScoreHistory, create_weights, list_tags
from support.score_reference import ReferenceReport, list_differences

from layerfair import Evaluation
from layerfair.rounds.evaluations import reduce_evaluation
from layerfair.rounds.last_known import apply_evaluations
from layerfair.rounds.score_table import build_score_table

# The evaluation window closes after 40 rounds.
ROUND_COUNT = 44
RESTORED_ROUND_COUNT = 8
EVENTS = {"update": 16, "rollback": 2, "replacement": 0.5, "rejection": 1, "failure": 1}


def assert_equal(actual, expected, title):
    differences = list_differences(actual, expected)
    if differences:
        pytest.fail("\n".join([title, *differences]))


class Checker:
    def __init__(self, history):
        self.history = history
        # By version: the evaluations of its ancestors at its commit.
        self.earlier = {0: history.list_evaluations([])}
        self.candidates = {}

    @property
    def admin(self):
        return self.history.admin

    def run_rounds(self, round_count):
        history = self.history
        for _ in range(round_count):
            event = history.draw_key(EVENTS)
            self.check_commit(history.commit_round(event))
            history.send_late_evaluations(event)
            history.evaluate_candidate()
            if history.random.random() < 0.06:
                history.send("POST", "releases", {"version": history.draw_recent_version()})
            self.check_lists()
            self.check_metrics()
            self.check_releases()
            self.check_released_weights()

    def create_reference(self, version):
        return ReferenceReport(self.history.evaluations[version], self.earlier[version])

    def check_commit(self, report):
        history, version = self.history, report["version"]
        lineage = history.list_lineage(history.parents[version])
        self.earlier[version] = history.list_evaluations(lineage)
        self.check_report(report)
        assert list_tags(history.models[version]) <= history.allowed_tags[version], version

    def check_report(self, report):
        reference = self.create_reference(report["version"])
        expected = reference.summarize_round() | {
            "behind_member_ids": reference.list_behind_member_ids(),
            "members": {key: reference.describe_member(key) for key in self.history.members},
        }
        assert_equal(report, expected, f"report {report['version']}.{report['revision']}")

    def check_lists(self):
        history, version = self.history, self.history.version
        self.check_report(self.admin.get_json(f"/v1/reports/{version}"))
        for summary in self.admin.get_json("/v1/report-summaries?limit=6")["summaries"]:
            expected = self.create_reference(summary["version"]).summarize_round()
            assert_equal(summary, expected, f"summary {summary['version']}")
        for entry in self.admin.get_json("/v1/admin/versions")["versions"]:
            if entry["version"] > max(0, version - 6):
                expected = self.create_reference(entry["version"]).summarize_model()
                names = ("headline", "metrics", "evaluation_count", "failed_evaluation_count")
                assert_equal(entry, {name: expected[name] for name in names}, "versions")
            assert entry["version"] in history.list_lineage(version) or not entry["is_best"]
        reference = ReferenceReport({}, history.list_evaluations(history.list_lineage(version)))
        for member in self.admin.get_json("/v1/admin/members")["members"]:
            expected = reference.describe_member(member["member_id"])
            names = expected.keys() & {"last_known_accuracy", "last_known_version"}
            assert_equal(member, {name: expected[name] for name in names}, f"members at {version}")

    def read_gauges(self, pattern):
        text = self.admin.request("GET", "/metrics").body.decode()
        return {
            (sample.name.removeprefix("layerfair_"), *sorted(sample.labels.values())): sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
            if re.match(f"layerfair_({pattern})", sample.name)
        }

    def check_metrics(self):
        actual = self.read_gauges("headline|coverage|score|named_score|fairness")
        summary = self.create_reference(self.history.version).summarize_round()
        headline = summary["headline"] or {"all_members": {}}
        expected = {
            ("coverage_ratio",): summary["coverage"],
            ("fairness_score",): summary["fairness_score"],
            ("headline_fairness_score",): headline.get("fairness_score"),
        }
        for name in ("worst_decile", "mean", "gap_points"):
            expected[f"headline_{name}",] = headline["all_members"].get(name)
        if summary["headline"]:
            none_known = {"member_count": 0, "oldest_version": self.history.version}
            known = headline.get("last_known", none_known)
            expected["headline_last_known_members",] = known["member_count"]
            expected["headline_oldest_score_version",] = known["oldest_version"]
        names = {"headline": headline.get("metric"), "fairness": summary["fairness_metric"]}
        expected |= {(f"{gauge}_metric", name): 1 for gauge, name in names.items() if name}
        for gauge, scores in (("score", summary["scores"]), ("named_score", summary["metrics"])):
            for name, groups in scores.items():
                for group, statistics in (groups or {}).items():
                    for statistic, value in (statistics or {}).items():
                        labels = sorted((name, group.removesuffix("_members"), statistic))
                        expected[gauge, *labels] = value
        assert_equal(actual, dict.fromkeys(actual) | expected, f"metrics at {self.history.version}")

    def check_candidate(self, report):
        """Each side has the scores up to its own version."""
        self.candidates[report["number"]] = self.check_side(report, "candidate", report["version"])
        if number := report["release_number"]:
            release = self.admin.get_json(f"/v1/releases/{number}")
            self.check_side(report, "release", release["version"])

    def check_side(self, report, side, version):
        """A decision is asynchronous, so it may have seen the late evaluations up to any time."""
        pairs = self.history.candidate_evaluations[report["number"]]
        evaluations = {key: pair[side] for key, pair in pairs.items()}
        actual = report["release"] if side == "release" else report
        metric = (report["headline"] or {}).get("metric") if side == "release" else None
        attempts = [
            ReferenceReport(evaluations, earlier, metric).summarize_model()
            for earlier in self.history.list_states(version, since=report["version"])
        ]
        expected = min(attempts, key=lambda attempt: len(list_differences(actual, attempt)))
        assert_equal(
            actual, expected, f"{side} in candidate {report['number']}: {report['reason']}"
        )
        return expected

    def check_releases(self):
        status = self.admin.get_json("/v1/status")["releases"]
        gauges = self.read_gauges("release_")
        releases = self.admin.get_json("/v1/releases")["releases"]
        for summary in self.admin.get_json("/v1/candidates")["candidates"]:
            if summary["number"] not in self.candidates:
                self.check_candidate(self.admin.get_json(f"/v1/candidates/{summary['number']}"))
            assert_equal(summary, self.candidates[summary["number"]], "candidates")
        for summary in releases[-3:]:
            if summary["candidate_number"] is None:
                expected = self.create_reference(summary["version"]).summarize_model()
            else:
                expected = self.candidates[summary["candidate_number"]]
            title = f"release of {summary['origin']}, version {summary['version']}"
            assert_equal(summary, expected, title)
            assert_equal(self.admin.get_json(f"/v1/releases/{summary['number']}"), expected, title)
            if summary["number"] == (status["current"] or {}).get("number"):
                assert_equal(status["current"], {"headline": expected["headline"]}, "status")
                if gauges["release_number",] == summary["number"]:
                    figures = (expected["headline"] or {}).get("all_members", {})
                    for name in ("worst_decile", "mean"):
                        assert_equal(
                            gauges.get((f"release_headline_{name}",)), figures.get(name), title
                        )

    def check_released_weights(self):
        response = next(iter(self.history.members.values())).request("GET", "/v1/release")
        if response.status != 404:
            version = int(response.headers["Layerfair-Version"])
            tags = list_tags(RawModel(version, "", response.body))
            assert tags <= self.history.allowed_tags[version], f"release of version {version}"


@pytest.mark.parametrize("seed", range(int(os.environ.get("LAYERFAIR_SCORE_SEEDS", "1"))))
def test_scores_equal_the_reference_and_discarded_updates_stay_out(tmp_path, monkeypatch, seed):
    injector = Injector(tmp_path, monkeypatch)
    settings = {"round_seconds": 0.01, "release_interval": 3, "step_encoding": "float32"}
    with start_cluster(tmp_path / "a", create_weights(), member_count=8, **settings) as cluster:
        checker = Checker(history := ScoreHistory(cluster, injector, seed))
        checker.run_rounds(ROUND_COUNT)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "b", server_count=1) as restored:
        checker.check_commit(history.continue_restored(restored))
        checker.run_rounds(RESTORED_ROUND_COUNT)
    assert any(map(list_tags, history.models.values()))


@pytest.mark.parametrize("seed", range(20))
def test_statistics_equal_the_reference_without_servers(seed):
    """A server's history has too few reports to reliably include a rare combination of scores."""
    generator = EvaluationGenerator(member_ids := [f"m{index}" for index in range(8)], seed)
    earlier, last_known = {key: [] for key in member_ids}, {}
    for version in range(ROUND_COUNT):
        current, stored = {}, []
        for key in generator.draw_members():
            fields = generator.draw_evaluation(key, quality=generator.random.choice((0.5, 0.8)))
            current[key] = fields | {"version": version}
            evaluation = Evaluation(**{"accuracy": None} | fields)
            stored.append(reduce_evaluation(key, version, evaluation))
        table = build_score_table(stored, last_known, primary_metric="auc")
        reference = ReferenceReport(current, earlier)
        expected = reference.summarize_model()
        del expected["evaluation_count"], expected["failed_evaluation_count"]
        assert_equal(table.compute_statistics(), expected, f"version {version}")
        assert table.list_behind_members(table) == reference.list_behind_member_ids(), version
        last_known = apply_evaluations(last_known, stored)
        for key, fields in current.items():
            earlier[key].append(fields)
