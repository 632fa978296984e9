"""`cluster replace` and `cluster wait`, when replacements are prepared, repeated and chained."""

from contextlib import ExitStack, closing

import pytest
import tomlkit
from support.backups import restore_cluster
from support.cluster import copy_deployment, edit_file, start_cluster, wait_until
from support.commands import add_credential, read_json, run_command
from support.released import extract_release

from layerfair.cluster import maintenance
from layerfair.cluster.local import LocalServer
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.protocol import kit as kit_module
from layerfair.protocol.kit import load_kit
from layerfair.protocol.status import Status


def replace_server(deployment, index, *options):
    arguments = (f"server-{index + 1}", "--directory", deployment.directory, "--timeout", 120)
    run_command(None, "cluster", "replace", *arguments, *options)
    return deployment.load_server_configs()[index]


def list_generations(config):
    return [server.generation for server in config.configured_servers]


def test_only_a_started_replacement_retires_a_machine_and_wait_awaits_it(tmp_path):
    def get_wait_error(kit):
        return run_command(kit, "cluster", "wait", "--timeout", 0, expected_code=1)

    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path / "running", server_count=3))
        deployment = copy_deployment(cluster, tmp_path / "operator")
        kit, (_, old, unreplaced) = deployment.admin_kit, cluster.servers
        named_kit = add_credential(kit, "monitor", "auditor")
        run_command(kit, "cluster", "wait")
        ((port, reservation),) = reserve_free_blocks(1).items()
        stack.enter_context(reservation)

        replace_server(deployment, 2)  # At the same address, and never started.
        for directory in (kit, named_kit):
            wait_until(lambda d=directory: "new machine of server-3" in get_wait_error(d))
        config = replace_server(deployment, 1, "--host", f"127.0.0.1:{port}")
        assert list_generations(config) == [0, 1, 0]
        cluster.servers.append(new := LocalServer(config, tmp_path / "new.log"))
        new.start()
        wait_until(lambda: not old.is_running(), 180)
        record_path = kit / "replacements" / "server-3.json"
        wait_until(lambda: f"delete {record_path}" in get_wait_error(kit), 180)
        record_path.unlink()
        assert "All 3 servers are healthy" in run_command(kit, "cluster", "wait", "--timeout", 300)
        assert new.is_ready()
        assert unreplaced.is_running()

        following = replace_server(deployment, 0)
        assert list_generations(following) == [1, 1, 0]
        assert following.configured_servers[1] == config.address


def test_replacement_drops_the_unconfirmed_generations_that_0_3_wrote(tmp_path):
    with start_cluster(tmp_path / "single") as single:
        status = Status.model_validate(read_json(single.admin_kit, "status"))
    start_cluster(tmp_path / "three", server_count=3).close()
    deployment = Deployment(tmp_path / "three")
    addresses = deployment.list_addresses()
    servers = [
        status.servers[0].model_copy(update={"name": a.name, "url": a.url}) for a in addresses
    ]
    status = status.model_copy(update={"servers": servers, "deployment_id": None})
    prepared = maintenance.replace_machine(deployment, "server-3", "mistyped.example")
    text = (prepared.directory / "layerfair.toml").read_text()
    for config in deployment.load_server_configs():
        own_text = text.replace('name = "server-3"', f'name = "{config.address.name}"', 1)
        (config.directory / "layerfair.toml").write_text(own_text)
    config = maintenance.replace_machine(deployment, "server-2", None, status)
    assert list_generations(config) == [0, 1, 0]
    assert config.configured_servers[2] == addresses[2]


@pytest.mark.parametrize("second_host", ["first.example", "second.example"])
def test_interrupted_replacement_is_completed_in_every_kit(tmp_path, monkeypatch, second_host):
    def replace_one_kit(path, *arguments):
        replace_file(path, *arguments)
        raise KeyboardInterrupt

    start_cluster(tmp_path, server_count=3).close()
    deployment, replace_file = Deployment(tmp_path), kit_module.replace_file
    with monkeypatch.context() as context:
        context.setattr(kit_module, "replace_file", replace_one_kit)
        with pytest.raises(KeyboardInterrupt):
            maintenance.replace_machine(deployment, "server-2", "first.example")
    config = maintenance.replace_machine(deployment, "server-2", second_host)
    kits = [*deployment.load_member_kits(), load_kit(deployment.admin_kit)]
    assert {kit.server_urls for kit in kits} == {tuple(server.url for server in config.servers)}


def test_restore_has_the_addresses_of_all_replacements_and_forgets_their_generations(tmp_path):
    with start_cluster(tmp_path / "cluster", server_count=3) as cluster:
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    ((port, reservation),) = reserve_free_blocks(1).items()
    deployment = Deployment(cluster.directory)
    config = maintenance.replace_machine(deployment, "server-3", f"127.0.0.1:{port}")
    reservation.close()
    with closing(restore_cluster(cluster, tmp_path / "backup", tmp_path / "new")) as restored:
        assert restored.servers[2].url == config.address.url
        restored.start()
        assert "All 3" in run_command(restored.admin_kit, "cluster", "wait", "--timeout", 300)
        arguments = ("server-1", "--directory", cluster.directory, "--timeout", 120)
        error = run_command(None, "cluster", "replace", *arguments, expected_code=1)
        assert "has moved or was restored" in error


def test_replacement_listens_where_its_new_address_is(tmp_path):
    def replace_host(host):
        return maintenance.replace_machine(deployment, "server-1", host)

    start_cluster(tmp_path, server_count=3).close()
    deployment = Deployment(tmp_path)
    hosts = ("localhost", "[2001:db8::1]", "192.0.2.1")
    assert [replace_host(host).listen_host for host in hosts] == ["127.0.0.1", "::", "0.0.0.0"]
    path = deployment.servers_directory / "server-1" / "layerfair.toml"
    with edit_file(path, lambda document: document.update(listen_host="192.0.2.1")):
        assert replace_host(None).listen_host == "192.0.2.1"
        assert replace_host("192.0.2.2").listen_host == "0.0.0.0"


def test_replacement_gets_the_settings_of_the_running_machines(tmp_path):
    cluster = start_cluster(tmp_path / "running", retained_versions=3)
    deployment = copy_deployment(cluster, tmp_path / "operator")
    values = {"retained_versions": 1000, "release_approval": "manual"}
    path = cluster.servers[0].config.directory / "layerfair.toml"
    with edit_file(path, lambda document: document["rounds"].update(values)), cluster:
        run_command(cluster.admin_kit, "cluster", "set", "retained_versions=7")
        assert replace_server(deployment, 0).rounds.model_dump(include=set(values)) == values


def test_cancellation_restores_the_listening_address(tmp_path):
    with start_cluster(tmp_path) as cluster:
        status = Status.model_validate(read_json(cluster.admin_kit, "status"))
    deployment = Deployment(tmp_path)
    for host in ("[2001:db8::1]", "192.0.2.1"):  # These functions open no connection.
        assert maintenance.replace_machine(deployment, "server-1", host).listen_host != "127.0.0.1"
    assert maintenance.cancel_replacement(deployment, "server-1", status).listen_host == "127.0.0.1"


def test_cancellation_undoes_a_replacement_that_0_3_prepared(tmp_path, monkeypatch):
    with start_cluster(tmp_path / "running", server_count=3) as cluster:
        deployment = copy_deployment(cluster, tmp_path / "operator")
        addresses = deployment.list_addresses()
        for path in deployment.servers_directory.glob("*/layerfair.toml"):
            del (document := tomlkit.parse(path.read_text()))["rounds"]  # 0.3 lacks some settings.
            path.write_text(tomlkit.dumps(document))
        ((port, reservation),) = reserve_free_blocks(1).items()
        with reservation, monkeypatch.context() as context:
            context.setenv("PYTHONPATH", extract_release("0.3.0", tmp_path / "old")["PYTHONPATH"])
            options = ("--host", f"127.0.0.1:{port}", "--directory", deployment.directory)
            run_command(None, "cluster", "replace", "server-3", *options)
            assert list_generations(deployment.load_server_configs()[0]) == [0, 0, 1]
            context.undo()
            replace_server(deployment, 2, "--cancel")
    assert {config.servers for config in deployment.load_server_configs()} == {addresses}
    assert load_kit(deployment.admin_kit).server_urls == tuple(item.url for item in addresses)


def test_single_server_that_runs_gets_no_replacement_at_another_address(tmp_path):
    with start_cluster(tmp_path) as cluster:
        arguments = ("server-1", "--host=new.example", "--directory", tmp_path, "--timeout", 120)
        assert "still runs" in run_command(None, "cluster", "replace", *arguments, expected_code=1)
    assert load_kit(cluster.admin_kit).server_urls == (cluster.servers[0].url,)
    assert Deployment(tmp_path).list_addresses()[0].generation == 0


def test_single_server_that_refuses_the_kit_gets_no_replacement_at_another_address(tmp_path):
    with start_cluster(directory := tmp_path / "deployment") as cluster:
        named_kit = add_credential(cluster.admin_kit, "alice", "administrator")
        run_command(named_kit, "credential", "revoke", "admin")
        arguments = ("cluster", "replace", "server-1", "--host=127.0.0.2", "--directory", directory)
        assert "still runs" in run_command(None, *arguments, "--timeout", 120, expected_code=1)
        assert Deployment(directory).list_addresses()[0].generation == 0
        cluster.servers[0].stop()
        run_command(None, *arguments, "--timeout", 0)


def test_kits_get_the_explicit_api_port_of_a_replacement(tmp_path):
    start_cluster(tmp_path, server_count=3).close()
    path = (deployment := Deployment(tmp_path)).servers_directory / "server-3" / "layerfair.toml"
    with edit_file(path, lambda document: document["servers"][2].update(api_port=443)):
        config = maintenance.replace_machine(deployment, "server-3", "127.0.0.2")
    assert config.address.url == "https://127.0.0.2:443"
    assert config.address.url in load_kit(deployment.admin_kit).server_urls
