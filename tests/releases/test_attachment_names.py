"""What an attachment's name decides."""

import hashlib
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.attachments import refuse_later_attachments
from layerfair.backup.manifest import build_snapshot
from layerfair.client.attachments import check_versions_fit_rows
from layerfair.client.challengers import LoopComparison
from layerfair.errors import ConfigurationError, RequestError
from layerfair.protocol.attachments import Attachment, is_valid_on_windows
from layerfair.protocol.lineage import Lineage, LineageEntry
from layerfair.rounds import keys
from layerfair.rounds.records import Published
from layerfair.storage.layout import ObjectReference, StoredModel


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


def create_revision(name):
    return Attachment(name=name, digest="digest", size_bytes=1, first_version=5, attached_at=0.0)


def test_challenger_comparison_ignores_only_documents():
    revisions = [create_revision(name) for name in ("LICENSE", "scales.json")]
    transport = SimpleNamespace(request_json=lambda *_, **__: {"attachments": revisions})
    client, release = SimpleNamespace(transport=transport), SimpleNamespace(version=4)
    comparison = SimpleNamespace(client=client)
    assert LoopComparison._list_changed_attachments(comparison, release, release, client) == [
        "scales.json"
    ]


@pytest.mark.parametrize("name", ["LICENSE", "scales.json"])
def test_restored_weights_can_be_released_with_later_documents_only(name):
    model = StoredModel(ObjectReference("model-5", 1), "digest")
    published = Published(5, model, 0, lineage=Lineage((LineageEntry(5, 3, "restore"),)))
    values = {keys.PUBLISHED: published, keys.ATTACHMENTS: [create_revision(name)]}
    snapshot = build_snapshot({key: encode_json(value) for key, value in values.items()})
    refusal = pytest.raises(RequestError, match="trained with other attachments")
    with refusal if name.endswith(".json") else nullcontext():
        refuse_later_attachments(snapshot, 5)


@pytest.mark.parametrize("name", ["config.json", "auxiliary.txt", "com10", "vocabulary.aux"])
def test_names_that_resemble_devices_are_valid_on_windows(name):
    assert is_valid_on_windows(name)
