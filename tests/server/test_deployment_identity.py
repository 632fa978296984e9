"""A server that disagrees with its deployment, or cannot read its format, is refused."""

import json
import sqlite3
from contextlib import closing

import pytest
from support.cluster import edit_file, start_cluster, wait_until
from support.commands import run_command
from support.injection import wait_until_healthy
from support.raw_api import connect_members

from layerfair._support.checksummed_json import add_checksum
from layerfair._support.serialization import decode_json
from layerfair.metadata.checksums import verify_entry
from layerfair.rounds.records import Member


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory, server_count=3, round_seconds=0.05) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def single_server(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("single")) as cluster:
        cluster.servers[0].stop()
        yield cluster.servers[0]


def assert_refused(server, expected_text):
    for options in (["--check"], []):
        error = run_command(None, "server", server.config.directory, *options, expected_code=1)
        assert expected_text in error


def swap_first_servers(field):
    def swap_values(document):
        first, second, _ = document["servers"]
        first[field], second[field] = second[field], first[field]

    return swap_values


def remove_first_server(document):
    del document["servers"][0]


def check_edits_are_refused(server):
    for file_name, edit_document, expected_text in (
        ("layerfair.toml", remove_first_server, "is [server-2, server-3] for this server"),
        ("layerfair.toml", swap_first_servers("name"), "is [server-2, server-1, server-3] for"),
        ("schema.json", lambda schema: schema["layers"][0].update(is_buffer=True), "schema.json"),
    ):
        with edit_file(server.config.directory / file_name, edit_document):
            assert_refused(server, expected_text)


def test_edited_server_is_refused_by_its_files_or_else_by_its_peers(cluster):
    server = cluster.servers[2]
    server.stop()
    check_edits_are_refused(server)
    # A server directory of format 1 has no identity file.
    (server.config.directory / "deployment.json").unlink()
    server.wipe()
    check_edits_are_refused(server)
    server.start()
    wait_until_healthy(cluster)
    connect_members(cluster, 2)[0].complete_round()


def test_server_with_swapped_addresses_is_refused_by_its_peers(cluster):
    server = cluster.servers[2]
    server.stop()
    with edit_file(server.config.directory / "layerfair.toml", swap_first_servers("base_port")):
        server.start()
        wait_until(lambda: "has for server-1 reaches server-2" in server.log_path.read_text())
        assert not server.is_ready()
        connect_members(cluster)[0].complete_round()
        server.stop()
    server.start()
    wait_until_healthy(cluster)


@pytest.mark.parametrize(
    ("key", "fields", "expected_text"),
    [
        (
            "deployment",
            {"format_version": 7, "region": 1},
            "format_version 7; expected 2, 3, 4, 5 or 6",
        ),
        ("deployment", {"protocol_version": 6}, "protocol version is 5 for this server, but 6"),
        ("deployment", {"policy_version": 99}, "for this server, but 99"),
        ("published", {"format_version": 4}, "has format_version 4; expected 1, 2 or 3"),
        ("published", {"signature": ""}, "has the unknown field 'signature'"),
    ],
)
def test_newer_metadata_is_refused(single_server, key, fields, expected_text):
    path = single_server.config.metadata_directory / "metadata.sqlite"
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        query = "SELECT value FROM entries WHERE key = ?"
        (original,) = database.execute(query, [key.encode()]).fetchone()
        update = "UPDATE entries SET value = ? WHERE key = ?"
        document = json.loads(verify_entry(key.encode(), original)[1]) | fields
        database.execute(update, [json.dumps(document).encode(), key.encode()])
        try:
            assert_refused(single_server, expected_text)
        finally:
            database.execute(update, [original, key.encode()])


@pytest.mark.parametrize("name", ["schema.json", "bootstrap.json", "data/deployment.json"])
def test_newer_file_is_refused(single_server, name):
    def raise_format_version(document):
        document["format_version"] = 7
        if document.pop("checksum", None):
            document.update(json.loads(add_checksum(json.dumps(document).encode())))

    with edit_file(single_server.config.directory / name, raise_format_version):
        assert_refused(single_server, f"{name} has format_version 7")


def test_record_with_an_unknown_field_is_not_decoded():
    with pytest.raises(ValueError, match="expires_at"):
        decode_json(
            Member, b'{"member_id":"a","credential_hash":"","enrolled_at":0,"expires_at":1}'
        )


@pytest.mark.parametrize("damage", ["flip", "truncate"])
def test_damaged_initial_model_is_refused_at_the_first_start(tmp_path, damage):
    cluster = start_cluster(tmp_path, server_count=3)
    path = cluster.servers[0].config.initial_model_path
    content = path.read_bytes()
    path.unlink()  # The servers' files are hard links.
    path.write_bytes(content[:-1] + (bytes([content[-1] ^ 1]) if damage == "flip" else b""))
    with closing(cluster):
        output = run_command(None, "server", path.parent, "--check", expected_code=1)
        assert "is damaged" in output
        for server in cluster.servers:
            server.start()
        wait_until(lambda: not cluster.servers[0].is_running())
        path.write_bytes(content)
        cluster.servers[0].start()
        cluster.wait_until_ready()
        assert connect_members(cluster)[0].fetch_model().content == content
