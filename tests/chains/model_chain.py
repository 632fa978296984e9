"""A seeded chain of changes to models and members, with erasures, restores, moves and crashes."""

import json
import os
import random
import sqlite3
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from chains.chain import Chain
from chains.checks import Ledger, get_optional
from support.cluster import wait_until
from support.metadata_cluster import read_metadata

from layerfair import Client, Evaluation
from layerfair.archive.frames import split_frames
from layerfair.errors import UnavailableError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.storage.catalog import INTENT_PREFIX

_TIMEOUT_SECONDS = 180
_ERASABLE_PREFIX = "zzyzx-"
_EVALUATION = Evaluation(loss=0.5, accuracy=0.8, sample_count=100)
# The manual leaves the ID in these. A backup has the metadata's current content.
_UNSEARCHED_DIRECTORIES = {"metadata", "members", "invitations"}
_SHARD_DIRECTORY_NAME = "shards-v1"
# These can name members, and a search of a shard would miss a compressed or divided ID.
_RECORD_KINDS = ("archive-", "checkpoint-", "value-")


def _mask_id(member_id):
    return "erasable" if member_id.startswith((_ERASABLE_PREFIX, "erased-")) else member_id


def _summarize_report(report):
    """Return what no erasure, restore or move may change in a report's first revision."""
    members = sorted((_mask_id(key), json.dumps(row)) for key, row in report["members"].items())
    updates = sorted((_mask_id(item["member_id"]), item["update_id"]) for item in report["updates"])
    return report["digest"], report["headline"], members, updates


def _get_object_id(shard_path):
    return shard_path.name.partition(".")[0]


def _iterate_files(root):
    for directory, names, file_names in os.walk(root):
        names[:] = set(names) - _UNSEARCHED_DIRECTORIES
        yield from (Path(directory, name) for name in file_names)


class _MaskingLedger(Ledger):
    def _check_report(self, version, report):
        updates = [item | {"member_id": _mask_id(item["member_id"])} for item in report["updates"]]
        super()._check_report(version, report | {"updates": updates})


class ModelChain(Chain):
    """Only the default model trains throughout. The erasable members train in single steps."""

    def __init__(self, root, seed):
        super().__init__(root, seed)
        self.ledger = _MaskingLedger()
        self.erased_ids, self.retired_names = set(), set()
        self._kill_generator = random.Random(f"coordinator {seed}")
        self._reports = {}  # By model and version: the time of the first read, and the summary.

    def run_steps(self, step_count):
        steps = [self.add_model, self.promote_model, self.retire_model, self.toggle_pause]
        steps += [self.enroll_member, self.erase_member, self.revoke_erasable_member] * 2
        steps += [self.finish_erasures, self.take_backup, self.restore_backup, self.move_deployment]
        self._provision()
        for step in (self.add_model, self.enroll_member):
            step(self._create_generator())
        for _, step in zip(range(step_count), self._iterate_shuffled(steps), strict=False):
            self._train_models()
            self._check_model_reports()
            self.commands.log(f"== {step.__name__}")
            self.counts[step.__name__] += 1
            generator, crash_generator = self._create_generator(), self._create_generator()
            with ThreadPoolExecutor() as pool:
                crash = pool.submit(self._crash_servers, crash_generator)
                step(generator)
                crash.result()
            self._wait_until_healthy()
        self.finish_erasures(self._create_generator())
        self._check_model_reports()
        self._run_with_kit("cluster", "resume")
        self._check_final_state()

    def _fetch_json(self, path):
        with self._open_transport() as transport:
            return get_optional(transport, path)

    def _list_models(self, *states):
        models = self._fetch_json("/v1/models")["models"]
        return [model["name"] for model in models if model["state"] in states]

    def _list_named_models(self):
        return [name for name in self._list_models("training", "paused") if name != DEFAULT_MODEL]

    def _list_erasable_members(self):
        members = self._fetch_json("/v1/admin/members")["members"]
        return [member for member in members if member["member_id"].startswith(_ERASABLE_PREFIX)]

    def _open_client(self, member_id, model_name):
        kit = self.directory / "members" / member_id
        return Client(kit, model_name=model_name, state_directory=self._create_path("state"))

    def _train_models(self):
        """Paused models then have pending updates, and the others get a round."""
        members = [m["member_id"] for m in self._list_erasable_members() if not m["revoked_at"]]
        for name in self._list_models("training", "paused"):
            for member_id in [*members, *([] if name == DEFAULT_MODEL else ["member-001"])]:
                with self._open_client(member_id, name) as client:
                    model = client.fetch_model(timeout=_TIMEOUT_SECONDS)
                    client.submit_evaluation(model, _EVALUATION, _TIMEOUT_SECONDS)
                    delta = {key: np.full_like(value, 0.01) for key, value in model.weights.items()}
                    update_id = f"single-{next(self._numbers)}"
                    client.submit_delta(model, delta, _EVALUATION, update_id, _TIMEOUT_SECONDS)

    def add_model(self, generator):
        arguments = ("models", "add", f"model-{next(self._numbers)}", "--challenges", DEFAULT_MODEL)
        source = [self.root / "initial.safetensors"]
        if generator.random() < 0.5:
            source = ["--from", DEFAULT_MODEL, "--with-history"]
        options = {"generator": generator, "call_count": 12, "final_error": "exists"}
        self._run_with_kit(*arguments, *source, **options)

    def promote_model(self, generator):
        for name in self._list_named_models()[:1]:
            version = self._fetch_json(f"/v1/models/{name}/status")["committed_version"]
            kit = ("--kit", self.directory / "admin")
            # Either can be refused, as for a model without a round.
            self.commands.run_once(("model", "release", version, "--model", name, *kit))
            result = self.commands.run_once(("models", "promote", name, "--force", *kit))
            self.counts["promotions"] += result.returncode == 0

    def retire_model(self, generator):
        for name in self._list_named_models()[-1:]:
            options = {"generator": generator, "call_count": 8, "final_error": "retired"}
            self._run_with_kit("models", "retire", name, **options)
            self.retired_names.add(name)

    def toggle_pause(self, generator):
        for name in self._list_models("training", "paused"):
            action = generator.choice(["pause", "resume"])
            self._run_with_kit("cluster", action, "--model", name)

    def enroll_member(self, generator):
        member_id = f"{_ERASABLE_PREFIX}{next(self._numbers)}-x"
        options = {"generator": generator, "call_count": 15, "final_error": "already enrolled"}
        self._run_with_kit("member", "add", member_id, **options)

    def revoke_erasable_member(self, generator):
        for member in self._list_erasable_members()[:1]:
            self._run_with_kit("member", "revoke", member["member_id"])

    def erase_member(self, generator):
        if members := self._list_erasable_members():
            member_id = generator.choice(members)["member_id"]
            options = {"generator": generator, "call_count": 12, "final_error": "already erased"}
            self._run_with_kit("member", "erase", member_id, "--yes", **options)
            self.erased_ids.add(member_id)

    def take_backup(self, generator):
        self.create_backup(generator)()

    def move_deployment(self, generator, server_count=None):
        self._run_with_kit("cluster", "resume")  # A move waits for the members' next updates.
        super().move_deployment(generator, server_count)

    def restore_backup(self, generator):
        super().restore_backup(generator)
        assert self.retired_names.isdisjoint(self._list_named_models())
        assert self.erased_ids.isdisjoint(m["member_id"] for m in self._list_erasable_members())

    def _kill_coordinator(self):
        """The last pause has just started the rewrite of the records and the archives."""
        name = self._fetch_json("/v1/status")["coordinator"]
        time.sleep(self._kill_generator.uniform(0, 0.5))
        with self._process_lock:
            for server in self.servers:
                if server.config.address.name == name:
                    self.commands.log(f"killing the coordinator {server.config.directory.name}")
                    server.kill()
                    server.start()
                    self.counts["killed coordinators"] += 1

    def finish_erasures(self, generator):
        """Pause each model, as the manual says for one that does not train."""
        training_names = self._list_models("training")
        for name in training_names:
            self._run_with_kit("cluster", "pause", "--model", name)
        if self.erased_ids:
            self._kill_coordinator()

        def are_erasures_finished():
            return all(e["finished_at"] for e in self._fetch_json("/v1/admin/erasures")["erasures"])

        wait_until(are_erasures_finished, _TIMEOUT_SECONDS, interval=1)
        earlier_ids = {_get_object_id(path) for path in self._list_shard_paths()}
        earlier_ids -= self._list_intent_ids()
        for name in training_names:
            self._run_with_kit("cluster", "resume", "--model", name)
        self._train_models()  # No later round may name them again.
        self.take_backup(generator)
        backup_contents = self._read_backup(self.backups[-1].directory)
        assert self._list_naming_parts(backup_contents) == []
        self._release_backup_holds()
        # An earlier record is either in the searched backup, or must be deleted.
        stale_ids = {key for key in earlier_ids if key.startswith(_RECORD_KINDS)}
        stale_ids -= backup_contents.keys()
        wait_until(lambda: not self._list_naming_parts(self._read_responses()), 60, interval=1)
        try:
            wait_until(lambda: not self._list_naming_files(stale_ids), _TIMEOUT_SECONDS, interval=1)
        except TimeoutError:
            assert self._list_naming_files(stale_ids) == []
        self.counts["verified stale objects"] += len(stale_ids)
        self.counts["verified erasures"] += len(self.erased_ids)

    def _list_naming_parts(self, contents):
        return [
            (name, member_id)
            for name, content in contents.items()
            for member_id in self.erased_ids
            if member_id.encode() in content
        ]

    def _read_metadata(self):
        """Read through any server, since others may be restarting."""

        def read_any_server():
            for server in self.servers:
                with suppress(UnavailableError, OSError, sqlite3.Error):
                    return read_metadata(SimpleNamespace(servers=[server]))
            return None

        return wait_until(read_any_server, _TIMEOUT_SECONDS, interval=1)

    def _release_backup_holds(self):
        """A killed command leaves its hold for 15 minutes."""
        with self._open_transport() as transport:
            for entry in self._read_metadata().list(keys.HOLDS):
                path = f"/v1/admin/backups/{keys.parse_last_part(entry.key)}"
                transport.request_bytes("DELETE", path)

    def _list_shard_paths(self):
        directories = (server.data_directory / _SHARD_DIRECTORY_NAME for server in self.servers)
        return [path for directory in directories for path in _iterate_files(directory)]

    def _list_naming_files(self, stale_ids):
        """Search the servers' and the operator's directories, and list shards of `stale_ids`."""
        contents = {}
        for directory in (self.directory, *(server.config.directory for server in self.servers)):
            for path in _iterate_files(directory):
                with suppress(FileNotFoundError):
                    contents[path] = os.fsencode(path) + path.read_bytes()
        found = self._list_naming_parts(contents)
        found += [(path, "stale") for path in contents if _get_object_id(path) in stale_ids]
        intent_ids = self._list_intent_ids()
        return [item for item in found if _get_object_id(item[0]) not in intent_ids]

    def _list_intent_ids(self):
        """The write of a killed server is aborted only after five minutes."""
        return {keys.parse_last_part(e.key) for e in self._read_metadata().list(INTENT_PREFIX)}

    def _read_backup(self, directory):
        entries = json.loads((directory / "backup.json").read_bytes())["entries"]
        contents = {key: f"{key} {value}".encode() for key, value, _ in entries}
        for path in (directory / "objects").iterdir():
            content = path.read_bytes()
            if path.name.startswith("archive"):
                content = b"".join(map(zlib.decompress, split_frames(content, 0).values()))
            contents[path.name] = content
        return contents

    def _read_responses(self):
        paths = ["/v1/status", "/v1/models", "/v1/admin/audit", "/v1/admin/members"]
        for name in self._list_models("training", "paused", "retired"):
            paths += [f"/v1/models/{name}/{path}" for path in ("status", "releases", "reports")]
        paths += [f"/v1/models/{name}/reports/{version}" for name, version in self._reports]
        with self._open_transport() as transport:
            return {path: json.dumps(get_optional(transport, path)).encode() for path in paths}

    def _check_model_reports(self):
        """Read each model's latest report, and all that were read before."""
        with self._open_transport() as transport:
            models = transport.request_json("GET", "/v1/models")["models"]
            latest = {(model["name"], model["committed_version"]) for model in models}
            for key in sorted(latest | self._reports.keys()):
                report = get_optional(transport, "/v1/models/{}/reports/{}?revision=1".format(*key))
                if report and key not in self._reports:
                    self._reports[key] = time.monotonic(), _summarize_report(report)
                elif key in self._reports:
                    read_at, summary = self._reports[key]
                    if self.ledger.is_retained(read_at, read_at):
                        assert report, f"the report {key} is lost"
                        assert _summarize_report(report) == summary, f"the report {key} changed"
                        self.counts["unchanged reports"] += 1
