import pickle
import stat
import unicodedata

import pytest

from layerfair.config import CONFIG_FILE_NAME, load_server_config
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import derive_directory_name, load_kit, validate_member_id, write_kit

MINIMAL_CONFIG = """\
format_version = 1
name = "b"
{settings}
[[servers]]
name = "a"
host = "a.example"
[[servers]]
name = "b"
host = "2001:db8::1"
base_port = 9000
peer_port = 443
"""


def load_config(directory, text, encoding="utf-8"):
    (directory / CONFIG_FILE_NAME).write_text(text, encoding=encoding)
    return load_server_config(directory)


def test_defaults_and_ports_in_a_file_saved_on_windows(tmp_path):
    text = MINIMAL_CONFIG.format(settings="").replace("\n", "\r\n")
    config = load_config(tmp_path, text, "utf-8-sig")
    assert (config.server_index, config.data_directory) == (1, tmp_path / "data")
    assert [s.url for s in config.servers] == [
        "https://a.example:7400",
        "https://[2001:db8::1]:9000",
    ]
    assert (config.address.peer_port, config.address.control_port) == (443, 9002)
    assert config.rounds.round_seconds == 600
    assert pickle.loads(pickle.dumps(config)) == config


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("{settings}", "[rounds]\nround_seconds = -5", "rounds.round_seconds = -5"),
        ("{settings}", "[rounds]\nround_seconds = nan", "rounds.round_seconds = nan"),
        ("{settings}", "[rounds]\nmin_updates = true", "rounds.min_updates = True"),
        ("{settings}", "[rounds]\nround_second = 5", "rounds.round_second = 5: unknown setting"),
        ("{settings}", '[rounds]\nstrategy = "mean"', "'mean'.*'min-norm' or 'average'"),
        ("{settings}", 'listen_host = "any"', "listen_host = 'any'"),
        ("{settings}", 'data_directory = ""', "contains the server directory"),
        ("{settings}", 'data_directory = ".."', "contains the server directory"),
        ("{settings}", "cpu_count = ", "line 3"),
        ("format_version = 1", "format_version = 2", "format_version = 2"),
        ("format_version = 1", "", "format_version is missing"),
        ('1\nname = "b"', '1\nname = "c"', "name is 'c'"),
        ('name = "a"', 'name = "b"', "duplicate name"),
        ("a.example", "https://a.example", "servers.0.host = 'https://a.example'"),
        ("9000", "65535", "base_port is 65535"),
        ("443", "9000", "api_port of b and peer_port of b"),
    ],
)
def test_wrong_setting_is_named_with_its_value(tmp_path, old, new, message):
    with pytest.raises(ConfigurationError, match=message):
        load_config(tmp_path, MINIMAL_CONFIG.replace(old, new).replace("{settings}", ""))


def test_data_directory_may_start_at_the_home_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    config = load_config(tmp_path, MINIMAL_CONFIG.format(settings='data_directory = "~/data"'))
    assert config.data_directory == tmp_path / "home" / "data"


def test_unreadable_config_names_the_cause(tmp_path):
    with pytest.raises(ConfigurationError, match="not a server directory"):
        load_server_config(tmp_path)
    with pytest.raises(ConfigurationError, match="must be saved as UTF-8"):
        load_config(tmp_path, MINIMAL_CONFIG, "utf-16")


def test_kit_round_trips_and_hides_its_credential(tmp_path):
    write_kit(tmp_path, "Crédit", ["https://a:1"], b"certificate", "first")
    kit = write_kit(tmp_path, "Crédit", ["https://a:1"], b"certificate", "lf_secret")
    assert (kit.member_id, kit.server_urls, kit.credential) == (
        "Crédit",
        ("https://a:1",),
        "lf_secret",
    )
    assert stat.S_IMODE((tmp_path / "credential").stat().st_mode) == 0o600
    assert "lf_secret" not in repr(kit)
    (tmp_path / "credential").write_text("lf_secret\r\n", encoding="utf-8-sig")
    assert load_kit(tmp_path) == kit


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("kit.json", '{"format_version": 9}', "format_version 9"),
        ("kit.json", '{"format_version": 1, "server_urls": ["http://a"]}', "https://"),
        ("kit.json", "{", r"kit\.json is not valid JSON"),
        ("credential", "", "one line"),
    ],
)
def test_damaged_kit_names_the_cause(tmp_path, name, content, message):
    write_kit(tmp_path, None, ["https://a:1"], b"certificate", "secret")
    (tmp_path / name).write_text(content)
    with pytest.raises(ConfigurationError, match=message):
        load_kit(tmp_path)


def test_member_ids_are_normalized_and_bounded():
    assert validate_member_id(unicodedata.normalize("NFD", "Crédit Union")) == "Crédit Union"
    for member_id in ("", "x" * 65, "a\nb", "a\0", " a", "\u202eabc", "\ud800"):
        with pytest.raises(ConfigurationError, match="member ID"):
            validate_member_id(member_id)


def test_directory_names_are_distinct_single_components(tmp_path):
    member_ids = ["a", "A", "../a", "..", ".", "/a", "á", "信用", "組合", "<script>", "=SUM(", "-a"]
    names = [derive_directory_name(member_id) for member_id in member_ids]
    assert len({name.casefold() for name in names}) == len(member_ids)
    assert all(
        (tmp_path / name).resolve().parent == tmp_path and name[0].isalnum() for name in names
    )
