"""Planned moves between real clusters."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest
from support.cluster import edit_file, start_cluster, wait_until
from support.commands import add_credential, read_json, run_command
from support.injection import Injector
from support.members import (
    EVALUATION,
    create_large_weights,
    list_committed_updates,
    perturb_weights,
    publish_next_version,
)
from support.metadata_cluster import read_metadata
from support.moves import finish_move, list_server_options, prepare_move
from support.raw_api import (
    RawApi,
    assert_no_unexpected_errors,
    connect_members,
    encode_delta,
    read_response,
)
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster
from support.released import extract_release

from layerfair import Client
from layerfair.admin_actions.audit import Origin, apply_action
from layerfair.admin_actions.moves import change_move
from layerfair.backup.seal import MovedError, SealableStore
from layerfair.backup.snapshot import EXCLUDED_PREFIXES
from layerfair.client import StaleUpdateError
from layerfair.protocol.moves import Move
from layerfair.rounds import keys
from layerfair.supervisor.activation import create_metadata
from layerfair.supervisor.stores import open_metadata_store
from layerfair.tensors.model_file import write_model

FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}
# Runs `move finish`, and kills it after the first request whose line and body contain a text.
KILLED_COMMAND = """
import os, signal, sys
from layerfair.cli.main import main
from layerfair.client.transport import Transport

def hook_method(name, text):
    def call_and_kill(self, *arguments, **options):
        result = method(self, *arguments, **options)
        if text in f"{arguments} {options}":
            os.kill(os.getpid(), signal.SIGKILL)
        return result
    method = getattr(Transport, name)
    setattr(Transport, name, call_and_kill)

hook_method("execute", sys.argv[1])
hook_method("request_json", sys.argv.pop(1))
main()
"""
STEPS = (
    "'copying'",
    "PUT /v1/admin/backups/",
    "PUT /move/objects/",
    "/move/archive",
    "'sealed'",
    "PUT /v1/admin/backups/",
    "/move/metadata",
    "'activated'",
    "/move/open",
)


def finish_until(target, step):
    command = [sys.executable, "-c", KILLED_COMMAND, step, "move", "finish", target.directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == -signal.SIGKILL, (step, result.stdout, result.stderr)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@contextmanager
def train_members(clients):
    """Yield each member's acknowledged receipts. `Client` raises if a version is older (P2)."""
    stop, receipts = threading.Event(), {client: [] for client in clients}

    def train(client):
        after_version = None
        while not stop.is_set():
            try:
                model = client.fetch_model(after_version, timeout=2)
            except TimeoutError:
                continue
            with suppress(StaleUpdateError):
                weights = perturb_weights(model, model.version)
                receipts[client].append(client.submit_update(model, weights, EVALUATION))
            after_version = model.version

    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(train, client) for client in clients]
        try:
            yield receipts
        finally:
            stop.set()
            for future in futures:
                future.result()


def wait_for_receipts(receipts, count=3):
    expected = {client: len(items) + count for client, items in receipts.items()}
    wait_until(lambda: all(len(receipts[client]) >= expected[client] for client in receipts), 120)


def test_one_to_three_to_five_servers_while_members_train_and_the_command_is_killed(
    tmp_path, stack
):
    source = stack.enter_context(start_cluster(tmp_path / "1", round_seconds=0.3))
    clients = [stack.enter_context(Client(kit)) for kit in source.member_kits.values()]
    with train_members(clients) as receipts:
        for server_count in (3, 5):
            target = prepare_move(stack, source, tmp_path / str(server_count), server_count)
            wait_for_receipts(receipts)
            for step in STEPS:
                finish_until(target, step)
            assert "The move is complete" in finish_move(target)
            assert_no_unexpected_errors(source)
            source.close()  # The members keep their first kits, and need no old server.
            wait_for_receipts(receipts)
            source = target

    def commit_last_round():  # A round is committed only once a member has evaluated it.
        clients[0].submit_evaluation(clients[0].fetch_model(), EVALUATION)
        return clients[0].get_report(last_round)

    last_round = max(items[-1].round_number for items in receipts.values())
    wait_until(commit_last_round)
    for client, acknowledged in receipts.items():
        committed_ids = list_committed_updates(client, last_round)
        assert len(committed_ids) == len(set(committed_ids)) >= 6
        for original in acknowledged:
            receipt = client.get_receipt(original.update_id)
            assert receipt.round_number == original.round_number
            if receipt.state == "rejected":
                assert "superseded" in receipt.reason
            else:
                assert (receipt.state, receipt.update_id in committed_ids) == ("committed", True)
    assert "All 5 servers are healthy" in run_command(source.admin_kit, "cluster", "wait")
    actions = [entry["action"] for entry in read_json(source.admin_kit, "audit")]
    assert actions == ["backup.start", "move.prepare", "move.seal", "move.activate"] * 2
    assert_no_unexpected_errors(source)


def test_kits_of_named_credentials_work_after_the_old_server_stops(tmp_path, stack):
    source = stack.enter_context(start_cluster(tmp_path / "old"))
    old_kits = [add_credential(source.admin_kit, "alice", "administrator")]
    target = prepare_move(stack, source, tmp_path / "new", 1)
    old_kits.append(add_credential(source.admin_kit, "bob", "auditor"))
    finish_move(target)
    for kit in old_kits:
        wait_until(
            lambda kit=kit: target.servers[0].config.address.url in run_command(kit, "status")
        )
    source.close()
    for kit in old_kits:
        for directory in (kit, target.directory / "credentials" / kit.name):
            assert read_json(directory, "audit")[-1]["action"] == "move.activate"


def test_sealed_state_arrives_unchanged_through_crashes_of_both_deployments(
    tmp_path, stack, monkeypatch
):
    injector = Injector(tmp_path, monkeypatch)
    source = stack.enter_context(start_cluster(tmp_path / "old", **FAST_ROUNDS))
    (member, *others), admin = connect_members(source), RawApi(source.admin_kit)
    model = [member.complete_round() for _ in range(42)][-1]  # Some rounds are archived.
    admin.wait_for_report(42)
    for other in reversed(others):  # The revisions are not in key order.
        other.put_evaluation(model)
    target = prepare_move(stack, source, tmp_path / "new", 1)
    run_command(source.admin_kit, "cluster", "pause")
    run_command(source.admin_kit, "member", "rotate", "member-003")
    run_command(source.admin_kit, "cluster", "rotate-admin")
    admin = RawApi(source.admin_kit)
    receipt = member.put_update("pending", model).json
    paths = ["/v1/reports/1", *(f"/v1/reports/42?revision={n}" for n in (1, 2, 3))]
    reports = [admin.get_json(path) for path in paths]
    content = encode_delta(model.create_delta())
    with others[0].start_update("unfinished", model, content, len(content) - 1) as connection:
        finish_until(target, "'sealed'")
        connection.sendall(content[-1:])
        assert read_response(connection).problem == (503, "unavailable")
    source.servers[0].kill()
    source.start()
    assert others[0].put_update("late", model).problem == (503, "unavailable")
    assert admin.request("PUT", "/v1/admin/versions/1/pin").problem == (503, "unavailable")
    assert not admin.get_json("/v1/status")["is_accepting_updates"]
    assert "sealed" in run_command(source.admin_kit, "status")
    expected = read_metadata(source)

    with ThreadPoolExecutor() as pool:
        for point in (points := ("after_commit", "before_publish", "after_publish")):
            injector.arm(point, "crash")
        finished = pool.submit(finish_move, target)
        for point in points:
            server = injector.wait_for_fault(target, point, "crash")
            server.kill()
            server.start()
        finished.result()

    moved = read_metadata(target)
    for entry in expected.list(""):
        if not entry.key.startswith((*EXCLUDED_PREFIXES, "audit-count")):
            # The reports below check the order, which the move writes into each evaluation.
            assert re.sub(rb',"arrival_index":\d+', b"", moved.get(entry.key).value) == entry.value
    assert [RawApi(target.admin_kit).get_json(path) for path in paths] == reports
    new_member, _, rotated = connect_members(target)
    assert rotated.fetch_model() == model
    source.servers[0].kill()
    source.start()
    for api in (new_member, member):  # The old server forwards.
        assert api.put_update("pending", model).json == receipt
        assert api.get_receipt("based-on-0")["round_number"] == 1
    assert others[1].request("GET", "/v1/model").problem == (401, "unauthenticated")


def test_abandoned_move_never_opens(tmp_path, stack):
    source = stack.enter_context(start_cluster(tmp_path / "old", **FAST_ROUNDS))
    member = connect_members(source)[0]
    target = prepare_move(stack, source, tmp_path / "new", 1)
    finish_until(target, "/move/metadata")
    arguments = ("--from", source.directory, "--directory", tmp_path / "other")
    arguments += (*list_server_options([source.servers[0].config.address.base_port]),)
    assert "is in progress" in run_command(None, "move", "prepare", *arguments, expected_code=1)
    move = RawApi(source.admin_kit).get_json("/v1/status")["move"]
    assert "is abandoned" in run_command(source.admin_kit, "move", "abandon")
    assert "No move" in run_command(source.admin_kit, "move", "abandon")
    for state in ("copying", "sealed", "activated"):  # As if the requests had been delayed.
        assert request_state(source, 0, move, state).problem == (409, "conflict")
    assert "is abandoned" in finish_move(target, expected_code=1)
    assert member.complete_round().version == 1
    assert not target.servers[0].is_ready()
    assert "another base port" in run_command(None, "move", "prepare", *arguments, expected_code=1)
    assert not (tmp_path / "other").exists()

    target = prepare_move(stack, source, tmp_path / "second", 1)
    target.servers[0].kill()
    assert "Start them" in finish_move(target, "--timeout", 1, expected_code=1)
    assert member.complete_round().version == 2
    target.servers[0].start()
    finish_until(target, "'activated'")
    assert "move finish" in run_command(
        source.admin_kit, "move", "abandon", "--timeout", 3, expected_code=1
    )
    assert member.request("GET", "/v1/model").problem == (503, "unavailable")
    finish_move(target)
    assert "is activated" in run_command(source.admin_kit, "move", "abandon", expected_code=1)
    assert "has moved" in run_command(source.admin_kit, "status")
    assert member.complete_round().version == 3


async def test_activated_deployment_refuses_reads_before_its_servers_notice(tmp_path):
    with closing(start_cluster(tmp_path)) as cluster:
        create_metadata(config := cluster.servers[0].config)
    store = SealableStore(open_metadata_store(config), network=None)
    for state in ("copying", "sealed", "activated"):
        await store.read(keys.PUBLISHED)
        move = Move("id", state, ("https://new.example.org:7400",))
        await apply_action(store, change_move(move), Origin(state, None))
    with pytest.raises(MovedError):
        await store.read(keys.PUBLISHED)
    await store.close()


def request_state(cluster, server_index, move, state):
    body = json.dumps({"state": state, "server_urls": move["server_urls"]}).encode()

    def send_request():
        with suppress(OSError):  # The listener restarts after an activation.
            api = RawApi(cluster.admin_kit, server_index)
            response = api.request("PUT", f"/v1/admin/moves/{move['move_id']}", body)
            return response.status != 503 and response

    return wait_until(send_request)


@pytest.mark.parametrize(
    ("delayed", "winner"), [("activated", "abandoned"), ("abandoned", "activated")]
)
def test_activating_and_abandoning_exclude_each_other(
    tmp_path, stack, monkeypatch, delayed, winner
):
    injector = Injector(tmp_path, monkeypatch)
    source = stack.enter_context(start_cluster(tmp_path / "old", server_count=3))
    target = prepare_move(stack, source, tmp_path / "new", 1)
    finish_until(target, "/move/metadata")
    move = RawApi(source.admin_kit).get_json("/v1/status")["move"]
    injector.arm("before_change_move", "delay")
    with ThreadPoolExecutor() as pool:
        response = pool.submit(request_state, source, 0, move, delayed)
        injector.wait_for_fault(source, "before_change_move", "delay")
        assert request_state(source, 1, move, winner).json["state"] == winner
        injector.resume()
        assert response.result().problem == (409, "conflict")
    finish_move(target, expected_code=0 if winner == "activated" else 1)
    assert connect_members(source)[0].complete_round().version == 1
    assert target.servers[0].is_ready() == (winner == "activated")


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 3), (3, 5)])
def test_servers_are_added_and_the_old_ones_keep_their_addresses(
    tmp_path, stack, old_count, new_count
):
    weights = create_large_weights(1_200_000)
    source = stack.enter_context(start_cluster(tmp_path / "old", weights, old_count, **FAST_ROUNDS))
    client = stack.enter_context(Client(source.member_kits["member-001"]))
    publish_next_version(client)
    target = prepare_move(stack, source, tmp_path / "new", new_count, shared_count=old_count)
    if old_count == 3:  # Two of the five are no majority.
        source.servers[0].stop()
        target.servers[0].start()
    finish_move(target)
    assert publish_next_version(client).version == 2
    for server in source.servers:
        server.stop()
    target.start()
    assert f"All {new_count} servers" in run_command(target.admin_kit, "cluster", "wait")
    assert connect_members(source)[1].complete_round().version == 3


def test_released_client_learns_the_new_servers_from_one_old_server(tmp_path, stack):
    weights = create_large_weights(1_200_000)
    source = stack.enter_context(start_cluster(tmp_path / "old", weights, 3, **FAST_ROUNDS))
    finish_move(prepare_move(stack, source, tmp_path / "new", 1))
    script = """
import sys, layerfair
with layerfair.Client(sys.argv[1]) as client:
    model, evaluation = client.fetch_model(), layerfair.Evaluation(0.5, 0.5, 10)
    client.submit_update(model, {k: v + 0.01 for k, v in model.weights.items()}, evaluation)
    print(client.fetch_model(model.version).version)
    client.get_status()
"""
    environment = os.environ | extract_release("0.2.0", tmp_path / "release")
    command = [sys.executable, "-c", script, source.member_kits["member-001"]]
    wait_until(lambda: "forwarding to" in source.servers[1].log_path.read_text())
    for server in source.servers:
        server.kill()
    source.servers[1].start()
    assert subprocess.check_output(command, env=environment, timeout=120) == b"1\n"
    source.servers[1].kill()
    assert subprocess.check_output(command, env=environment, timeout=120) == b"2\n"


def test_replaced_model_moves_and_an_old_server_forwards_requests_unchanged(
    tmp_path, stack, monkeypatch
):
    Injector(tmp_path, monkeypatch, constants={"tls.acceptor._RESPONSE_TIMEOUT_SECONDS": 5})
    source = stack.enter_context(start_cluster(tmp_path / "old", **FAST_ROUNDS))
    target = prepare_move(stack, source, tmp_path / "new", 1)
    write_model(create_large_weights(3_000_000), tmp_path / "large.safetensors")
    content = (tmp_path / "large.safetensors").read_bytes()
    RawApi(source.admin_kit).request("PUT", "/v1/admin/model?request_id=a", content)
    old = connect_members(source)[0]
    finish_move(target)
    new = connect_members(target)[0]
    model = new.fetch_model(0)
    source.wait_until_ready()

    for method, path, headers in [
        ("GET", "/v1/model", {"Range": "bytes=9-"}),
        ("GET", "/v1/model", {"If-None-Match": f'"{model.digest}"'}),
        ("GET", "/v1/model", {"Authorization": None}),
        ("GET", "/", {}),
    ]:
        responses = [api.request(method, path, headers=headers) for api in (old, new)]
        assert len({(r.status, r.headers["Content-Length"], r.body) for r in responses}) == 1
    with old.start_request("HEAD", "/v1/model") as connection:
        assert f"Content-Length: {len(model.content)}".encode() in connection.recv(4096)
    for path in ("/v1/status", "/v1/model", "/healthz"):
        assert old.request("GET", path).headers.get_all("Cache-Control") == ["no-store"], path
    assert old.request("GET", "/v1/model?after_version=1&wait=7").status == 204
    stale = {"Layerfair-Base-Version": "0"}
    assert old.put_update("stale", model, headers=stale).problem == (409, "stale_update")
    update_id = "a/../b %2F?é"
    assert old.put_update(update_id, model).json["round_number"] == 2
    assert new.get_receipt(update_id)["round_number"] == 2


def test_release_open_candidate_and_named_credentials_move(tmp_path, stack):
    source = stack.enter_context(start_release_cluster(tmp_path))
    old = ReleaseDriver(source)
    old.decide_candidate()
    release, notice = old.fetch_release(), old.open_candidate()
    put_pair(old.member, notice, 0.9, 0.8)
    credential = {"name": "auditor", "role": "auditor", "credential_hash": "a" * 64}
    old.admin.request("POST", "/v1/admin/credentials", json.dumps(credential).encode())
    finish_move(target := prepare_move(stack, source, tmp_path / "new", 1))

    new = ReleaseDriver(target)
    assert credential in new.admin.get_json("/v1/admin/credentials")["credentials"]
    assert new.fetch_release() == release
    for member in new.members[1:]:
        put_pair(member, notice, 0.9, 0.8)
    wait_until(lambda: new.get_status()["current"]["number"] == 2)
    assert new.fetch_release(release).digest == notice.digest


def test_move_does_not_seal_while_the_new_servers_lack_their_reserved_disk_space(cluster, tmp_path):
    def reserve_whole_disk(document):
        document.setdefault("limits", {})["reserved_disk_bytes"] = 1 << 60

    with ExitStack() as stack:
        target = prepare_move(stack, cluster, tmp_path / "moved", 1)
        (server,) = target.servers
        server.kill()
        with edit_file(server.config.directory / "layerfair.toml", reserve_whole_disk):
            server.start()
            wait_until(
                lambda: "Free disk space" in finish_move(target, "--timeout", 5, expected_code=1)
            )
            server.kill()
        assert read_json(cluster.admin_kit, "status")["move"]["state"] == "copying"
        server.start()
        finish_move(target)
        connect_members(target)[0].complete_round()
