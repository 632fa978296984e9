"""The warnings about sites whose loss would take the majority."""

import pytest
from support.cluster import create_small_weights, start_cluster, wait_until
from typer.testing import CliRunner

from layerfair.cli.main import app
from layerfair.cli.sites import list_site_warnings
from layerfair.cluster.maintenance import replace_machine
from layerfair.cluster.provisioning import Deployment, parse_address
from layerfair.errors import ConfigurationError
from layerfair.tensors.model_file import write_model


def run_init(directory, servers):
    write_model(create_small_weights(), model_path := directory / "model.safetensors")
    options = ["--model", str(model_path), "--directory", str(directory / "deployment")]
    result = CliRunner().invoke(app, ["init", *options, "--members", "2", "--server", servers])
    assert result.exit_code == 0, result.output
    return result.output


@pytest.mark.parametrize(
    ("sites", "down_index", "expected_sites"),
    [
        ("aabbc", None, ""),
        ("aaabc", None, "a"),
        ("aabb", None, "ab"),
        ("aabbc", 4, "ab"),
        ("aabbc", 0, "b"),
        ([None, None, None], None, ""),
        (["a", "a", None], None, "a"),
    ],
)
def test_warnings_name_each_site_that_a_majority_needs(sites, down_index, expected_sites):
    warnings = list_site_warnings([(site, i != down_index) for i, site in enumerate(sites)])
    assert [warning.split()[3] for warning in warnings] == list(expected_sites)


def test_init_warns_and_a_replacement_keeps_or_changes_its_site(tmp_path):
    output = run_init(tmp_path, "a.example@east,b.example:9000@east,[::1]:9000@west")
    assert "Losing the site east would stop the rounds: that leaves 1 of 3 servers" in output
    assert "site west" not in output
    deployment = Deployment(tmp_path / "deployment")
    assert [server.site for server in deployment.list_addresses()] == ["east", "east", "west"]
    assert replace_machine(deployment, "server-1", "d.example").address.site == "east"
    assert replace_machine(deployment, "server-1", "e.example@north").address.site == "north"


@pytest.mark.parametrize("text", ["a.example@", "a.example@two words", "a.example@b@c"])
def test_invalid_site_is_refused(text):
    with pytest.raises(ConfigurationError, match="site = "):
        parse_address("server-1", text)


def test_address_without_a_site_is_stored_as_before():
    assert "site" not in parse_address("server-1", "a.example").model_dump_json()


def test_status_warns_once_a_server_is_down(tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        for server in cluster.servers:
            path = server.config.directory / "layerfair.toml"
            text = path.read_text()
            for number, site in enumerate(("east", "west", "north"), 1):
                entry = f'[[servers]]\nname = "server-{number}"\n'
                text = text.replace(entry, f'{entry}site = "{site}"\n')
            path.write_text(text)
            server.stop()
            server.start()
            server.wait_until_ready()

        def get_output():
            return CliRunner().invoke(app, ["status", "--kit", str(cluster.admin_kit)]).output

        output = wait_until(lambda: "3 of 3 healthy" in (output := get_output()) and output)
        assert "(north)" in output
        assert "Losing" not in output
        cluster.servers[2].kill()
        wait_until(lambda: get_output().count("Losing the site") == 2)
