import pytest

from layerfair import Client
from layerfair.errors import ConfigurationError


def test_syntax_error_in_an_edited_kit_names_the_file_and_the_line(tmp_path):
    for name in ("ca.pem", "credential"):
        (tmp_path / name).touch()
    (tmp_path / "kit.json").write_text('{\n"format_version": 1\n"server_urls": []}')
    with pytest.raises(ConfigurationError, match=r"kit\.json is not valid JSON: .* line 3"):
        Client(tmp_path)
