import csv
import gzip
import io
import json

import pytest
from support.cluster import create_small_weights
from support.raw_api import connect_members

from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.tensors.model_file import write_model

MEMBER_IDS = ["=SUM(A1:A9)", "../../etc", "<script>alert(1)</script>", 'Crédit "Nord", 2', "-1+2"]


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    """Round 1 is committed with the first member's evaluation, and the next two follow it."""
    directory = tmp_path_factory.mktemp("reports")
    write_model(create_small_weights(), directory / "model")
    settings = RoundSettings(round_seconds=0.01, evaluation_timeout=0, report_visibility="named")
    with LocalCluster.create(directory, directory / "model", 1, MEMBER_IDS, settings) as cluster:
        members = sorted(connect_members(cluster), key=lambda m: MEMBER_IDS.index(m.member_id))
        assert members[3].put_evaluation(members[3].fetch_model(), accuracy=0.1).status == 204
        model = members[0].complete_round()
        members[0].wait_for_report(1)
        for member, accuracy in ((members[1], 0.4), (members[2], 0.6), (members[1], 1.0)):
            assert member.put_evaluation(model, accuracy=accuracy).status == 204
        yield members


def test_late_evaluations_add_revisions_and_the_first_one_stands(members):
    reports = [members[4].get_json(f"/v1/reports/1?revision={number}") for number in (1, 2, 3)]
    assert [report["coverage"] for report in reports] == [0.2, 0.4, 0.6]
    assert [report["mean_accuracy"] for report in reports] == pytest.approx([0.8, 0.6, 0.6])
    assert reports[2]["fairness_score"] == pytest.approx(1.8**2 / (3 * 1.16))
    assert members[4].get_json("/v1/reports/latest") == reports[2]
    assert reports[2]["members"].keys() == set(MEMBER_IDS)
    last_known = {"accuracy": None, "last_known_version": 0, "last_known_accuracy": 0.1}
    assert reports[2]["members"][MEMBER_IDS[3]] == last_known


@pytest.mark.parametrize("target", ["0", "2", "1?revision=0", "1?revision=4"])
def test_absent_report_is_not_found(members, target):
    assert members[0].request("GET", f"/v1/reports/{target}").problem == (404, "report_not_found")


def test_summary_has_the_callers_own_accuracy(members):
    summaries = [member.get_json("/v1/report-summaries")["summaries"] for member in members]
    assert [summary["own_accuracy"] for (summary,) in summaries] == [0.8, 0.4, 0.6, None, None]


def test_summaries_are_compressed_on_request(members):
    response = members[0].request("GET", "/v1/report-summaries", b"", {"Accept-Encoding": "gzip"})
    assert json.loads(gzip.decompress(response.body)) == members[0].get_json("/v1/report-summaries")


def test_csv_keeps_member_ids_as_text(members):
    body = members[0].request("GET", "/v1/reports/1?format=csv").body
    assert body.startswith(b"\xef\xbb\xbf")
    rows = csv.DictReader(io.StringIO(body.decode("utf-8-sig")))
    assert {row["member_id"]: row["accuracy"] for row in rows} == {
        "'=SUM(A1:A9)": "0.8",
        "../../etc": "0.4",
        "<script>alert(1)</script>": "0.6",
        'Crédit "Nord", 2': "",
        "'-1+2": "",
    }


def test_csv_with_text_ids_has_string_formulas(members):
    body = members[0].request("GET", "/v1/reports/1?format=csv-text-ids").body
    cells = {row["member_id"] for row in csv.DictReader(io.StringIO(body.decode("utf-8-sig")))}
    assert {'="=SUM(A1:A9)"', '="Crédit ""Nord"", 2"', '="-1+2"'} < cells
