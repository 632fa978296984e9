"""Backups and moves copy large attachments as objects, so that no process holds all of them."""

import random

from support.cluster import start_cluster
from support.commands import run_command
from support.models import add_model
from support.raw_api import RawApi

from layerfair._support.serialization import encode_json
from layerfair.backup.manifest import FORMAT_VERSION, Manifest
from layerfair.backup.restoration import load_metadata
from layerfair.metadata import Entry
from layerfair.rounds import keys
from layerfair.storage.large_values import OWNER_PREFIX
from layerfair.storage.layout import create_reference

_ATTACHMENT_BYTES = 1 << 20


def test_manifest_lists_the_attachments_of_all_models_as_objects(tmp_path):
    path = tmp_path / "vocabulary.bin"
    with start_cluster(tmp_path / "cluster") as cluster:
        add_model(cluster, "named")
        for seed, model_name in enumerate(("default", "default", "named")):
            path.write_bytes(random.Random(seed).randbytes(_ATTACHMENT_BYTES))
            run_command(cluster.admin_kit, "attachment", "add", path, "--model", model_name)
        response = RawApi(cluster.admin_kit).request("PUT", f"/v1/admin/backups/{'a' * 32}")
    assert response.status == 200
    assert len(response.body) < _ATTACHMENT_BYTES
    assert sum(item["size"] > _ATTACHMENT_BYTES for item in response.json["objects"]) == 3


async def test_loaded_attachment_is_owned_by_its_key_unless_its_object_was_lost(store):
    stored, lost = (create_reference("value", 100) for _ in range(2))
    entries = tuple(
        (f"{keys.ATTACHMENT_CONTENTS}{name}", f"\0zlib-object-v1 {encode_json(item).decode()}", 1)
        for name, item in (("stored", stored), ("lost", lost))
    )
    await load_metadata(Manifest(FORMAT_VERSION, 0.0, 0, "", "", {}, (stored,), entries), store)
    snapshot = await store.read(*map(keys.build_range, (keys.ATTACHMENT_CONTENTS, OWNER_PREFIX)))
    (value,), (owner,) = snapshot.list(keys.ATTACHMENT_CONTENTS), snapshot.list(OWNER_PREFIX)
    assert (value.key, value.value.decode()) == entries[0][:2]
    assert owner == Entry(OWNER_PREFIX + stored.object_id, value.key.encode(), value.revision)
