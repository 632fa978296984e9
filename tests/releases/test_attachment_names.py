"""What an attachment's name decides."""

import hashlib
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from layerfair.client.attachments import check_versions_fit_rows
from layerfair.errors import ConfigurationError
from layerfair.protocol.attachments import is_valid_on_windows


@pytest.mark.parametrize("name", ["LICENSE", "Licence.md", "NOTICE.txt", "license_types.json"])
@pytest.mark.parametrize("change", ["added", "replaced", "replaced-and-not-passed"])
def test_only_documents_change_without_stopping_comparisons(name, change):
    contents = {5: b"Apache-2.0"} if change == "added" else {0: b"MIT", 5: b"Apache-2.0"}
    revisions = [
        {"name": name, "digest": hashlib.sha256(content).hexdigest(), "first_version": version}
        for version, content in contents.items()
    ]
    transport = SimpleNamespace(request_json=lambda *_, **__: {"attachments": revisions})
    attachments = None if change == "replaced-and-not-passed" else {name: contents[5]}
    with pytest.raises(ConfigurationError, match=name) if name.endswith(".json") else nullcontext():
        check_versions_fit_rows(transport, attachments, {"release 1": 4})


@pytest.mark.parametrize("name", ["config.json", "auxiliary.txt", "com10", "vocabulary.aux"])
def test_names_that_resemble_devices_are_valid_on_windows(name):
    assert is_valid_on_windows(name)
