"""A move belongs to one old deployment and one snapshot of it."""

import asyncio
import json
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tomlkit
from support.backups import rehearse_restore, restore_cluster
from support.cluster import restart_server, wait_until
from support.commands import add_credential, run_command
from support.moves import finish_move, list_server_options, prepare_move
from support.raw_api import RawApi, connect_members

from layerfair._support.sockets import listen_on_port
from layerfair.admin import move
from layerfair.client import Transport
from layerfair.cluster.activation import activate_cluster
from layerfair.cluster.maintenance import replace_machine
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment, parse_addresses
from layerfair.config import CONFIG_FILE_NAME
from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.rounds import keys
from layerfair.server.forwarding import _wait_until_port_is_free
from layerfair.supervisor.stores import open_metadata_store


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def finish_until(target, monkeypatch, text):
    """Run `move finish` until just before the first request that contains `text`."""
    request_json = Transport.request_json

    def send_unless_interrupted(*arguments, **options):
        if text in f"{arguments} {options}":
            raise UnavailableError("interrupted")
        return request_json(*arguments, **options)

    with monkeypatch.context() as context:
        context.setattr(Transport, "request_json", send_unless_interrupted)
        with pytest.raises(UnavailableError, match="interrupted"):
            move.finish_move(Deployment(target.directory), 120, print, lambda *_: None)


@pytest.mark.parametrize("is_prepared_by_0_3", [False, True])
def test_move_is_refused_after_its_source_was_restored(
    cluster, tmp_path, stack, monkeypatch, is_prepared_by_0_3
):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    connect_members(cluster)[0].complete_round()
    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    if is_prepared_by_0_3:
        (target.admin_kit / "move" / "source-id").unlink(missing_ok=True)
    finish_until(target, monkeypatch, "'activated'")
    cluster.close()
    restored = restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored")
    stack.callback(restored.close)
    restored.servers[0].start()
    activate_cluster(Deployment(restored.directory), 120, seals_running=True)  # `target` runs.
    restored.wait_until_ready()
    assert "can never finish" in finish_move(target, expected_code=1)
    arguments = ("--from", cluster.directory, "--directory", target.directory)
    arguments += (*list_server_options([target.servers[0].config.address.base_port]),)
    assert "was restored" in run_command(None, "move", "prepare", *arguments, expected_code=1)
    assert not target.servers[0].is_ready()
    assert connect_members(restored)[0].complete_round().version > 100


def test_two_snapshots_are_never_mixed(cluster, tmp_path, stack, monkeypatch):
    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    earlier = RawApi(cluster.admin_kit).request("PUT", "/v1/admin/backups/earlier").body
    finish_until(target, monkeypatch, "'activated'")
    response = RawApi(target.admin_kit / "move").request("PUT", "/move/metadata", earlier)
    assert response.problem == (409, "conflict")
    assert "The move is complete" in finish_move(target)


async def test_published_version_does_not_count_as_an_opened_move(cluster, tmp_path, stack):
    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    activate_cluster(Deployment(target.directory), 120)
    with Transport(target.admin_kit / "move", retry_timeout=120) as transport:
        transport.pool.probe_path = "/healthz"
        assert not transport.request_json("GET", "/move/progress")["is_open"]
    source, store = (open_metadata_store(c.servers[0].config) for c in (cluster, target))
    published = (await source.read(keys.PUBLISHED)).get(keys.PUBLISHED).value
    await store.commit(Transaction(puts={keys.PUBLISHED: published}))
    await source.close()
    await store.close()
    assert "this move did not open" in finish_move(target, "--timeout", 60, expected_code=1)
    assert connect_members(cluster)[0].complete_round().version == 1


def test_old_server_answers_only_administrators_about_the_move(
    cluster, tmp_path, stack, monkeypatch
):
    def request_state(api, **options):
        body = json.dumps({"state": "copying", "server_urls": record["server_urls"]}).encode()
        return api.request("PUT", f"/v1/admin/moves/{record['move_id']}", body, **options).status

    admin, member = RawApi(cluster.admin_kit), connect_members(cluster)[0]
    former = RawApi(add_credential(cluster.admin_kit, "former", "administrator"))
    unknown = {"headers": {"Authorization": "Bearer unknown"}}
    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    record = admin.get_json("/v1/status")["move"]
    finish_until(target, monkeypatch, "/move/open")
    wait_until(lambda: "forwarding to" in cluster.servers[0].log_path.read_text())
    assert request_state(admin) == 200
    assert {request_state(member), request_state(member, **unknown)} <= {401, 503}
    finish_move(target)
    run_command(target.admin_kit, "credential", "revoke", "former")
    target.wait_until_ready()
    assert [request_state(api) for api in (admin, member, former)] == [200, 403, 401]
    assert request_state(member, **unknown) == 401


def get_announced_urls(member):
    return set(member.request("GET", "/healthz").headers["Layerfair-Servers"].split())


def is_listening(member):
    with suppress(OSError):
        return member.request("GET", "/healthz").status == 200


def test_old_server_follows_the_replacement_of_new_machines(cluster, tmp_path, stack):
    finish_move(target := prepare_move(stack, cluster, tmp_path / "moved", 3))
    wait_until(lambda: "forwarding to" in cluster.servers[0].log_path.read_text())
    member, retired = connect_members(cluster)[0], target.servers[2]
    target.wait_until_ready()
    retired.wipe()
    ((port, reservation),) = reserve_free_blocks(1).items()
    stack.enter_context(reservation)
    config = replace_machine(Deployment(target.directory), "server-3", f"127.0.0.1:{port}")
    retired.start()  # Its directory is now that of the new machine.
    wait_until(lambda: config.address.url in get_announced_urls(member), 180)
    wait_until(
        lambda: (
            member.request("GET", "/v1/status") and retired.url not in get_announced_urls(member)
        )
    )
    restart_server(cluster.servers[0])
    assert config.address.url in get_announced_urls(member)


def test_old_server_sends_no_credential_to_a_replaced_machine(cluster, tmp_path, stack):
    """No member has used the old server since the replacement, so it has relayed no status."""

    class RecordingHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            credentials.append(self.headers["Authorization"])
            self.send_error(503)

    finish_move(target := prepare_move(stack, cluster, tmp_path / "moved", 3))
    forwarder, retired, credentials = cluster.servers[0], target.servers[0], []
    wait_until(lambda: "forwarding to" in forwarder.log_path.read_text())
    target.wait_until_ready()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(retired.config.identity_path)
    retired.wipe()
    ((port, reservation),) = reserve_free_blocks(1).items()
    stack.enter_context(reservation)
    config = replace_machine(Deployment(target.directory), "server-1", f"127.0.0.1:{port}")
    retired.start()  # Its directory is now that of the new machine.
    member = connect_members(cluster)[0]
    wait_until(lambda: config.address.url in get_announced_urls(member), 180)

    server = ThreadingHTTPServer(("127.0.0.1", retired.config.address.api_port), RecordingHandler)
    server.socket = context.wrap_socket(stack.enter_context(server).socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
    for other in (retired, *target.servers[1:]):
        other.kill()  # The old server now tries every address.
    for _ in range(2):
        assert {member.request("GET", "/v1/model").status for _ in range(8)} == {503}
        assert not any(credentials)
        forwarder.kill()
        forwarder.start()
        wait_until(lambda: is_listening(member))


def test_rotation_with_the_old_kit_reaches_the_moved_directory(cluster, tmp_path, stack):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    rehearsal = rehearse_restore(cluster, tmp_path / "backup", tmp_path / "rehearsal")
    stack.enter_context(rehearsal)
    finish_move(target := prepare_move(stack, cluster, tmp_path / "moved", 1))
    run_command(cluster.admin_kit, "cluster", "rotate-admin", "--timeout", 120)
    for deployment in (target, rehearsal):
        run_command(deployment.admin_kit, "member", "list", "--timeout", 120)


def test_overlapping_preparations_write_one_directory(cluster, tmp_path, stack):
    ((port, reservation),) = reserve_free_blocks(1).items()
    stack.enter_context(reservation)
    arguments = (Deployment(cluster.directory), tmp_path / "moved")
    arguments += (parse_addresses([f"127.0.0.1:{port}"]), 120)
    with ThreadPoolExecutor() as pool:
        for future in [pool.submit(move.prepare_move, *arguments) for _ in range(3)]:
            future.result()


@pytest.mark.parametrize("next_request", ["'sealed'", "'activated'"])
def test_objects_that_the_new_servers_have_lost_are_copied_again(
    cluster, tmp_path, stack, monkeypatch, next_request
):
    model = connect_members(cluster)[0].complete_round()
    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    finish_until(target, monkeypatch, next_request)
    (server,) = target.servers
    server.kill()
    assert [path.unlink() for path in server.data_directory.glob("shards-v1/sealed/model-*")]
    server.start()
    finish_move(target)
    cluster.close()
    for version in (0, 1):
        options = (version, "-o", tmp_path / f"{version}.safetensors")
        run_command(target.admin_kit, "model", "export", *options)
    assert (tmp_path / "1.safetensors").read_bytes() == model.content


def test_directory_of_a_finished_move_is_not_reused(cluster, tmp_path, stack):
    finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
    cluster.close()
    run_command(moved.admin_kit, "backup", "create", tmp_path / "backup")
    moved.servers[0].kill()
    with restore_cluster(moved, tmp_path / "backup", tmp_path / "new", server_count=1) as restored:
        options = list_server_options([moved.servers[0].config.address.base_port])
        options += ["--from", restored.directory, "--directory", moved.directory]
        error = run_command(None, "move", "prepare", *options, expected_code=1)
        assert "choose another --directory" in error


def test_move_does_not_revert_settings_edited_after_its_preparation(cluster, tmp_path, stack):
    def retain_more_versions(server):
        document = tomlkit.parse((path := server.config.directory / CONFIG_FILE_NAME).read_text())
        document["rounds"]["retained_versions"] = 123
        path.write_text(tomlkit.dumps(document))
        server.stop()
        server.start()

    def has_edited_value(cluster):
        return (
            RawApi(cluster.admin_kit).get_json("/v1/status")["settings"]["retained_versions"] == 123
        )

    def has_target_agreed():
        with Transport(target.admin_kit / "move") as transport:
            transport.pool.probe_path = "/healthz"
            return (
                transport.request_json("GET", "/move/progress")["settings"]["retained_versions"]
                == 123
            )

    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    retain_more_versions(cluster.servers[0])
    cluster.wait_until_ready()
    wait_until(lambda: has_edited_value(cluster))
    assert "retained_versions = 123" in finish_move(target, expected_code=1)
    connect_members(cluster)[0].complete_round()
    retain_more_versions(target.servers[0])
    wait_until(has_target_agreed)
    finish_move(target)
    assert has_edited_value(target)


def test_move_does_not_rely_on_a_visibility_that_a_late_server_would_change(
    cluster, tmp_path, stack
):
    def restart_with_visibility(server, value):
        document = tomlkit.parse((path := server.config.directory / CONFIG_FILE_NAME).read_text())
        document["rounds"]["report_visibility"] = value
        server.stop()
        path.write_text(tomlkit.dumps(document))
        server.start()

    def edit_source(value):
        restart_with_visibility(cluster.servers[0], value)
        cluster.wait_until_ready()
        admin = RawApi(cluster.admin_kit)
        wait_until(lambda: admin.get_json("/v1/status")["settings"]["report_visibility"] == value)

    def get_target_visibility():
        with Transport(target.admin_kit / "move") as transport:
            transport.pool.probe_path = "/healthz"
            settings = transport.request_json("GET", "/move/progress")["settings"]
        return settings.get("report_visibility")

    edit_source("named")
    target = prepare_move(stack, cluster, tmp_path / "moved", 3, shared_count=1)
    edit_source("anonymous")
    assert 'report_visibility = "anonymous"' in finish_move(target, expected_code=1)
    for server in target.servers[1:]:
        restart_with_visibility(server, "anonymous")
    wait_until(lambda: get_target_visibility() == "anonymous")
    finish_move(target)
    cluster.close()
    target.servers[0].start()
    target.wait_until_ready()
    settings = RawApi(target.admin_kit).get_json("/v1/status")["settings"]
    assert settings["report_visibility"] == "anonymous"


def test_object_that_changed_on_a_disk_is_not_loaded(cluster, tmp_path, stack, monkeypatch):
    def download_and_damage(source, reference, path):
        digest = download_object(source, reference, path)
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        return digest

    model = connect_members(cluster)[0].complete_round()
    target = prepare_move(stack, cluster, tmp_path / "moved", 1)
    activate_cluster(Deployment(target.directory), 120)
    wait_until(lambda: "now the coordinator" in target.servers[0].log_path.read_text())
    download_object = move.SnapshotSource.download_object
    with monkeypatch.context() as context:
        context.setattr(move.SnapshotSource, "download_object", download_and_damage)
        with pytest.raises(UnavailableError, match="changed on a disk"):
            move.finish_move(Deployment(target.directory), 10, print, lambda *_: None)
    finish_move(target)
    assert RawApi(target.admin_kit).request("GET", "/v1/model").body == model.content


async def test_forwarder_waits_until_the_workers_have_closed_the_port():
    with listen_on_port("127.0.0.1", 0, is_shared=True) as listener:
        listener.listen()
        task = asyncio.create_task(_wait_until_port_is_free(*listener.getsockname(), timeout=300))
        assert not (await asyncio.wait([task], timeout=0.2))[0]
    await asyncio.wait_for(task, 120)
