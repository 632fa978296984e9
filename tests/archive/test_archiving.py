import pytest
from support.cluster import restart_server, start_cluster, wait_until
from support.committed_rounds import create_round
from support.injection import Injector, wait_until_healthy
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, connect_members, encode_delta, read_response

from layerfair.archive.frames import ArchivedRound, encode_frame
from layerfair.archive.index import ArchiveIndex, prepare_index
from layerfair.coordinator.archiving import EVALUATION_WINDOW_ROUNDS
from layerfair.protocol.receipts import Receipt
from layerfair.rounds import keys
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import Published, get_archive, get_record
from layerfair.rounds.releases.records import get_releases

FAST_ROUNDS = {"round_seconds": 0.01, "evaluation_timeout": 0}
FIRST_ARCHIVING_ROUND = EVALUATION_WINDOW_ROUNDS + 8


def run_rounds(member, last_version):
    while (model := member.complete_round()).version < last_version:
        pass
    member.wait_for_report(last_version)
    return model


def wait_for_watermark(cluster, watermark):
    wait_until(lambda: get_archive(read_metadata(cluster)).watermark >= watermark)


def read_answers(member):
    paths = [
        *(f"/v1/updates/{update_id}" for update_id in ("superseded", "kept")),
        *(f"/v1/reports/1{query}" for query in ("", "?revision=1", "?revision=2", "?format=csv")),
        "/v1/report-summaries?first_round=1&limit=30",
    ]
    responses = {path: member.request("GET", path) for path in paths}
    assert {response.status for response in responses.values()} == {200}
    return {path: response.body for path, response in responses.items()}


@pytest.mark.parametrize("server_count", [1, 3])
def test_archived_rounds_answer_as_before(tmp_path, server_count):
    with start_cluster(tmp_path, server_count=server_count, **FAST_ROUNDS) as cluster:
        member, trainer, late = connect_members(cluster)
        administrator, initial = RawApi(cluster.admin_kit), member.fetch_model()
        administrator.request("PATCH", "/v1/admin/settings", b'{"paused": true}')
        for update_id in ("superseded", "kept"):
            assert member.put_update(update_id, initial).json["round_number"] == 1
        administrator.request("PATCH", "/v1/admin/settings", b'{"paused": false}')
        first = member.fetch_model(after_version=0)
        member.put_evaluation(first)
        member.wait_for_report(1)
        run_rounds(trainer, 1 + EVALUATION_WINDOW_ROUNDS)
        assert late.put_evaluation(first, accuracy=0.25).status == 204
        expected = read_answers(member)

        def check_answers():
            for server_index in range(server_count):
                reader = RawApi(member.kit.directory, server_index)
                wait_until(lambda r=reader: r.request("GET", "/v1/updates/kept").status == 200)
                assert read_answers(reader) == expected
                for update_id, state in (("kept", "committed"), ("superseded", "rejected")):
                    receipt = reader.put_update(update_id, initial).json
                    assert (receipt["state"], receipt["round_number"]) == (state, 1)
                conflict = reader.put_update("kept", initial, initial.create_delta(1))
                assert conflict.problem == (409, "update_id_conflict")

        run_rounds(trainer, FIRST_ARCHIVING_ROUND + 8)
        wait_for_watermark(cluster, 16)
        assert read_metadata(cluster).get(keys.build_key(keys.ROUNDS, 1)) is None
        check_answers()
        assert late.get_receipt("kept") is None
        assert late.put_update("kept", initial).problem == (409, "stale_update")
        assert late.put_evaluation(initial).problem == (410, "evaluation_window_closed")
        assert trainer.put_evaluation(first).problem == (410, "evaluation_window_closed")
        summaries = member.get_json("/v1/report-summaries")["summaries"]
        assert [summary["round_number"] for summary in summaries] == list(range(1, 49))

        server = cluster.servers[0]
        server.wipe() if server_count > 1 else server.kill()
        (server.data_directory / "archive-index-v1.sqlite").write_bytes(b"corrupt" * 1000)
        for path in server.data_directory.glob("archive-index-v1.sqlite-*"):
            path.unlink()
        restart_server(server)
        wait_until_healthy(cluster)
        check_answers()


def test_server_that_is_still_indexing_admits_each_update_once(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, server_count=3, **FAST_ROUNDS) as cluster:
        member, trainer, _ = connect_members(cluster)
        initial = member.fetch_model()
        assert member.put_update("archived", initial).json["round_number"] == 1
        member.put_evaluation(member.fetch_model(after_version=0))
        latest = run_rounds(trainer, FIRST_ARCHIVING_ROUND)
        wait_for_watermark(cluster, 8)
        for index in (1, 2):
            reader = RawApi(member.kit.directory, index)
            wait_until(lambda r=reader: r.request("GET", "/v1/reports/1").status == 200)
        injector.arm("before_index", "fail_always")
        cluster.servers[0].wipe()
        restart_server(cluster.servers[0])
        wait_until_healthy(cluster)
        receipt = member.put_update("archived", initial).json
        assert (receipt.get("state"), receipt.get("round_number")) == ("committed", 1)
        assert member.put_update("archived", latest).problem == (409, "update_id_conflict")
        assert member.put_update("new", latest).status == 200

        # An incomplete index on another server must not pass for proof that the ID is unused.
        for server in cluster.servers[1:]:
            server.kill()
            for path in server.data_directory.glob("archive-index-v1.sqlite*"):
                path.unlink()
            server.start()
        wait_until_healthy(cluster)
        response = member.put_update("archived", latest)
        assert response.status == 503
        assert "still indexing" in response.json["detail"]


def test_index_finds_outcomes_whatever_their_text_and_hash(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.archive.index.xxh3_64_intdigest", lambda _: 2**64 - 1)
    text = '],"fates":[Tromsø'
    outcomes = [
        UpdateOutcome(member_id, "digest", Receipt(f"update-{number}", "rejected", number, text))
        for number in (1, 2)
        for member_id in ("fates", text)
    ]
    segment = b"".join(
        encode_frame(ArchivedRound(create_round([0.5], 1, number), tuple(round_outcomes)))
        for number, round_outcomes in enumerate([outcomes[:2], outcomes[2:], []], 1)
    )
    prepare_index(tmp_path)
    index = ArchiveIndex(tmp_path)
    index._add_segment(segment, 0, 3)
    assert [index.find_outcome(o.member_id, o.receipt.update_id) for o in outcomes] == outcomes
    assert index.find_outcome("fates", "update-3") is None


def test_retries_that_were_paused_until_after_archiving_are_not_applied(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, **FAST_ROUNDS) as cluster:
        member, trainer, _ = connect_members(cluster)
        model = member.fetch_model()
        content, upload_id = encode_delta(model.create_delta()), "a" * 16
        headers = {"Layerfair-Upload-Id": upload_id}
        injector.arm("before_admit", "delay")
        # One attempt waits for its last byte, and another just before its transaction.
        with (
            member.start_update("retried", model, content, len(content) - 1, headers) as unfinished,
            member.start_update("retried", model, content, len(content)) as delayed,
        ):
            wait_until(lambda: member.get_json(f"/v1/uploads/{upload_id}")["offset"])
            injector.wait_for_fault(cluster, "before_admit", "delay")
            member.complete_round("retried", content)
            run_rounds(trainer, FIRST_ARCHIVING_ROUND)
            wait_for_watermark(cluster, 1)
            injector.resume()
            unfinished.sendall(content[-1:])
            for response in map(read_response, (delayed, unfinished)):
                assert (response.json["state"], response.json["round_number"]) == ("committed", 1)
        status = member.get_json("/v1/status")
        assert (status["open_round"], status["update_count"]) == (FIRST_ARCHIVING_ROUND + 1, 0)


def test_metadata_and_objects_stop_growing_and_a_pinned_version_stays(tmp_path):
    with start_cluster(tmp_path, retained_versions=3, **FAST_ROUNDS) as cluster:
        member, administrator = connect_members(cluster)[0], RawApi(cluster.admin_kit)
        pinned = member.complete_round()
        assert administrator.request("PUT", "/v1/admin/versions/1/pin").status < 300
        sealed_directory = cluster.servers[0].data_directory / "shards-v1" / "sealed"
        expected_kinds = ["checkpoint", "direction", *["model"] * 4, "update"]

        def has_only_retained_objects():
            kinds = sorted(path.name.partition("-")[0] for path in sealed_directory.iterdir())
            snapshot = read_metadata(cluster)
            published = get_record(snapshot, keys.PUBLISHED, Published)
            candidate = get_releases(snapshot).open_candidate
            has_expired = candidate is not None and candidate.version <= published.version - 3
            expected = sorted(
                expected_kinds + ["step"] * len(published.steps) + ["model"] * has_expired
            )
            return [kind for kind in kinds if kind != "archive"] == expected

        key_counts = []
        for last_version in (FIRST_ARCHIVING_ROUND, FIRST_ARCHIVING_ROUND + 64):
            run_rounds(member, last_version)
            wait_for_watermark(cluster, last_version - EVALUATION_WINDOW_ROUNDS)
            wait_until(has_only_retained_objects)
            entries = read_metadata(cluster).list("")
            # test_release_durability.py runs until the candidates' reports reach their limit.
            prefixes = ("intent", "object/", keys.CANDIDATE_RESULTS)
            key_counts.append(sum(not entry.key.startswith(prefixes) for entry in entries))
        assert key_counts[0] == key_counts[1]
        assert len(get_archive(read_metadata(cluster)).segments) <= 4
        assert administrator.request("GET", "/v1/admin/versions/1/model").body == pinned.content
        assert administrator.request("GET", "/v1/admin/versions/2/model").status == 404
