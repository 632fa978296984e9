"""A restore continues after an upgrade, although each release divides the metadata differently."""

import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from support.cluster import wait_until
from support.raw_api import RawApi
from support.released import extract_release, open_released_cluster
from support.released_checks import LAST_VERSION, assert_contains, get_when_available

from layerfair.backup.manifest import FORMAT_VERSION, Manifest
from layerfair.backup.restoration import SNAPSHOT_DIGEST_KEY, load_metadata
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.errors import RequestError
from layerfair.metadata import Transaction

LAYERFAIR_PATH = Path(sys.executable).with_name("layerfair")
BATCH_LINE = "        batch_key = get_batch_key(index)\n"
STALL_LINES = """\
        if index == 1:
            logger.error("stalled after one batch")
            await asyncio.Event().wait()
"""


def test_restore_that_the_previous_release_half_loaded_finishes(tmp_path):
    source, expected = open_released_cluster("0.5.0", tmp_path, 3)
    environment = extract_release("0.5.0", tmp_path / "old")
    path = tmp_path / "old/src/layerfair/backup/restoration.py"
    path.write_text(path.read_text().replace(BATCH_LINE, STALL_LINES + BATCH_LINE))
    ((port, reservation),) = reserve_free_blocks(1).items()

    def run_old_command(*arguments):
        command = [LAYERFAIR_PATH, *arguments, "--directory", tmp_path / "new"]
        subprocess.run(command, env=os.environ | environment, check=True)

    with closing(source):
        options = ("--from", source.directory, "--server", f"{LOOPBACK_HOST}:{port}")
        run_old_command("backup", "restore", tmp_path / "backup", *options)
        cluster = LocalCluster(Deployment(tmp_path / "new"), [reservation], is_new=True)
        (server,) = cluster.servers
        with closing(cluster):
            server.start(environment)
            run_old_command("cluster", "activate")
            wait_until(lambda: "stalled after one batch" in server.log_path.read_text())
            server.kill()
            server.start()
            server.wait_until_ready()
            admin = RawApi(cluster.admin_kit)
            for path in (f"/v1/reports/{number}" for number in range(1, LAST_VERSION + 1)):
                assert_contains(get_when_available(admin, path), expected["responses"][path])


def create_manifest(value):
    return Manifest(FORMAT_VERSION, 0, 1, "", "", {}, (), (("key", value, 1),))


async def test_first_batch_is_written_although_0_3_has_written_another(store):
    await store.commit(Transaction(puts={SNAPSHOT_DIGEST_KEY: b""}))
    await load_metadata(create_manifest("value"), store)
    assert (await store.read("key")).get("key").value == b"value"


async def test_two_snapshots_are_not_mixed(store):
    await load_metadata(create_manifest("first"), store)
    with pytest.raises(RequestError, match="can never finish"):
        await load_metadata(create_manifest("second"), store)
    assert (await store.read("key")).get("key").value == b"first"
