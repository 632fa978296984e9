"""Names the steps of a server, so that a test can inject a fault before or after any of them.

A test arms a point by creating the file `POINT.ACTION` in the control directory. The first process
to reach the point claims the file by renaming it, so the fault fires exactly once.
"""

import asyncio
import importlib
import json
import os
import signal
import stat
import time
from contextlib import suppress
from contextvars import ContextVar
from functools import wraps
from pathlib import Path

from layerfair.archive.index import ArchiveIndex
from layerfair.compute.on_demand_pool import OnDemandPool
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.metadata.sqlite import SqliteStore
from layerfair.rpc import PeerClient
from layerfair.server.api import peer_routes
from layerfair.storage.maintenance import ShardMaintainer
from layerfair.storage.shards import ShardStore

CONTROL_DIRECTORY = Path(os.environ["LAYERFAIR_TEST_CONTROL"])
# The first entry that matches a key of the transaction names it.
STEP_BY_PUT_PREFIX = {
    "cluster/move": "change_move",
    "deployment": "store_identity",
    "replacement": "request_replacement",
    "published": "publish",
    "committed": "commit",
    "open-round": "close",
    "archive": "archive",
    "admission/": "admit",
    "evaluation/": "evaluate",
    "intent/update-": "declare_update",
    "intent/reference-": "declare_reference",
    "intent/model-": "declare_model",
    "intent/archive-": "declare_archive",
}
STEP_BY_DELETE_PREFIX = {
    "cluster/move": "change_move",
    "digest/": "close_window",
    "version/": "expire_versions",
    "object/": "release_objects",
    "intent-mark": "abort_intents",
}
IDLE_RESPONSES = (b"", b'{"solutions":{},"unsolved_indexes":[],"payloads":{},"timings":{}}')
_is_repairing = ContextVar("is_repairing", default=False)


def wrap_attribute(owner, name):
    """Replace `owner.name` by the decorated function, whose first argument is the original."""

    def decorate(wrapper):
        original = getattr(owner, name)
        setattr(owner, name, wraps(original)(lambda *a, **k: wrapper(original, *a, **k)))

    return decorate


def name_transaction(transaction):
    if "committed" in transaction.puts and "open-round" not in transaction.puts:
        return "commit"  # An abort also rewrites "published".
    for keys, step_by_prefix in (
        (transaction.puts, STEP_BY_PUT_PREFIX),
        (transaction.deletes, STEP_BY_DELETE_PREFIX),
    ):
        for prefix, step in step_by_prefix.items():
            if any(key.startswith(prefix) for key in keys):
                return step
    return "other"


def claim_fault(point, action):
    armed_path = CONTROL_DIRECTORY / f"{point}.{action}"
    with suppress(FileNotFoundError):
        armed_path.rename(f"{armed_path}.fired.{os.getpgrp()}")
        return True
    return False


def reach_point(point):
    if claim_fault(point, "crash"):
        os.killpg(0, signal.SIGKILL)
    if claim_fault(point, "fail"):
        raise UnavailableError(f"injected failure at {point}")


def fail_while_armed(point):
    """Raise, and append one byte to the point's file, for as long as that file exists."""
    for name in (f"{point}.fail_always", f"{point}.fail_always.{os.getpgrp()}"):
        with suppress(FileNotFoundError):
            descriptor = os.open(CONTROL_DIRECTORY / name, os.O_WRONLY | os.O_APPEND)
            os.write(descriptor, b".")
            os.close(descriptor)
            raise ArithmeticError(f"injected failure at {point}")


def check_connected():
    if (CONTROL_DIRECTORY / f"isolated.{os.getpgrp()}").exists():
        raise UnavailableError("injected partition from the metadata majority")


async def deliver_commit(commit, store, transaction):
    """Repeat until the store has decided, as a delayed message survives its sender's timeout."""
    while True:
        with suppress(UnavailableError):
            revision = await commit(store, transaction)
            (CONTROL_DIRECTORY / "delivered").touch()
            return revision
        await asyncio.sleep(0.1)


def hook_metadata_store(store_type):
    @wrap_attribute(store_type, "read")
    async def read_ranges(read, store, *ranges):
        check_connected()
        return await read(store, *ranges)

    @wrap_attribute(store_type, "commit")
    async def commit_transaction(commit, store, transaction):
        check_connected()
        step, resume_path = name_transaction(transaction), CONTROL_DIRECTORY / "resume"
        reach_point(f"before_{step}")
        fail_while_armed(f"before_{step}")
        if claim_fault(f"before_{step}", "pause"):
            while not resume_path.exists():
                time.sleep(0.05)  # Blocks the whole process, but not its etcd member.
            return await asyncio.shield(deliver_commit(commit, store, transaction))
        if claim_fault(f"before_{step}", "delay"):
            try:
                while not resume_path.exists():
                    await asyncio.sleep(0.05)
            except asyncio.CancelledError:  # The coordinator's retry is delayed too.
                (CONTROL_DIRECTORY / f"before_{step}.delay").touch()
                raise
        if claim_fault(f"before_{step}", "hang"):
            await asyncio.Event().wait()
        if (revision := await commit(store, transaction)) is not None:
            reach_point(f"after_{step}")
        return revision


def get_object_kind(object_id):
    return "repair" if _is_repairing.get() else object_id.partition("-")[0]


def hook_shard_store():
    @wrap_attribute(ShardMaintainer, "_rebuild_shard")
    async def rebuild_shard(rebuild, *arguments):
        _is_repairing.set(True)
        return await rebuild(*arguments)

    @wrap_attribute(ShardStore, "append")
    def append_records(append, store, write, *arguments):
        reach_point(f"before_store_{get_object_kind(write.reference.object_id)}")
        append(store, write, *arguments)
        reach_point(f"after_store_{get_object_kind(write.reference.object_id)}")

    @wrap_attribute(ShardStore, "delete_objects")
    def delete_objects(delete, store, object_ids):
        if len(object_ids) > 1:
            delete(store, {min(object_ids)})
            reach_point("during_delete_objects")
        delete(store, object_ids)

    @wrap_attribute(ShardStore, "delete_shard")
    def delete_extra_shard(delete, *arguments):
        reach_point("before_delete_extra_shard")
        delete(*arguments)
        reach_point("after_delete_extra_shard")


def sync_and_record(sync, descriptor):
    """Record what is durable, from which `Injector.discard_unsynced_data` emulates a power loss."""
    path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
    if "shards-v1" not in path.parts:
        return sync(descriptor)
    status, started_at = os.fstat(descriptor), time.time_ns()
    is_directory, object_id = stat.S_ISDIR(status.st_mode), path.name.partition(".")[0]
    if not is_directory:
        reach_point(f"before_sync_{get_object_kind(object_id)}")
    sync(descriptor)
    entry = [f"{object_id} {status.st_ino}", started_at if is_directory else status.st_size]
    with (CONTROL_DIRECTORY / "syncs").open("a") as journal:
        journal.write(json.dumps(entry) + "\n")
    if not is_directory:
        reach_point(f"after_sync_{get_object_kind(object_id)}")
    return None


def create_hooked_route(create_route, path, message_type, call):
    """The path /compute/solve gives the point after_compute_solve."""

    async def run_stage(request):
        response = await call(request)
        reach_point(point := "after" + path.replace("/", "_"))
        if getattr(request, "row_ids", None):
            fail_while_armed(point)
        slow_path = CONTROL_DIRECTORY / f"{point}.slow"
        if slow_path.exists() and response not in IDLE_RESPONSES:
            (CONTROL_DIRECTORY / "delayed").touch()
            await asyncio.sleep(float(slow_path.read_text()))
        return response

    return create_route(path, message_type, run_stage)


def install_hooks():
    for store_type in (EtcdStore, SqliteStore):
        hook_metadata_store(store_type)
    wrap_attribute(peer_routes, "create_route")(create_hooked_route)
    for name in ("fsync", "fdatasync"):
        wrap_attribute(os, name)(sync_and_record)
    hook_shard_store()

    @wrap_attribute(PeerClient, "_connect_stream")
    def count_stream(connect, *arguments):
        with suppress(OSError), (CONTROL_DIRECTORY / "streams").open("a") as file:
            file.write("+")
        return connect(*arguments)

    @wrap_attribute(OnDemandPool, "supervise_workers")
    async def supervise_workers(supervise, pool):
        reach_point("before_supervise_workers")
        await supervise(pool)

    @wrap_attribute(ArchiveIndex, "_add_segment")
    def add_segment(add, *arguments):
        reach_point("before_index")
        fail_while_armed("before_index")
        add(*arguments)
        reach_point("after_index")

    for qualified_name, value in json.loads(os.environ["LAYERFAIR_TEST_CONSTANTS"]).items():
        module_name, _, name = qualified_name.rpartition(".")
        module = importlib.import_module(f"layerfair.{module_name}")
        assert hasattr(module, name), qualified_name
        setattr(module, name, value)
