"""A seeded chain of the operator's procedures, each as the manual describes it.

Every machine runs from its own copy of a server directory. Each change of the servers overlaps a
change of access or a backup, and a server crash.
"""

import itertools
import random
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import tomlkit
from chains.checks import Ledger, RevocationProbe
from chains.commands import CommandRunner
from chains.members import TrainingMember
from support.cluster import create_small_weights, wait_until
from support.released import extract_release

from layerfair.client import Transport
from layerfair.cluster.local import LocalServer, stop_servers
from layerfair.cluster.ports import LOOPBACK_HOST, reserve_free_blocks
from layerfair.config import load_server_config
from layerfair.protocol.kit import load_kit
from layerfair.tensors.model_file import write_model

_TIMEOUT_SECONDS = 180
_PERMANENT_IDS = ("member-001", "member-002", "member-003")
_EXISTING_DIRECTORY_ERROR = "choose another --directory"


@dataclass(frozen=True)
class BackupRecord:
    directory: Path
    start: float
    lost_intervals: tuple


class Chain:
    def __init__(self, root, seed, first_release=None):
        """With `first_release`, the deployment starts on that release, and is upgraded."""
        self.root, self.seed = root, seed
        self.generator = random.Random(seed)
        environment = extract_release(first_release, root / "release") if first_release else {}
        self.commands = CommandRunner(environment)
        self.counts, self.ledger = self.commands.counts, Ledger()
        self.directory = root / "deployment"
        self.servers, self.members, self.backups = [], {}, []
        self.all_servers, self.all_members = [], []
        self._server_environment = environment
        self._numbers = itertools.count(1)
        self._process_lock = threading.RLock()
        self._stack = ExitStack()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self._stack.close()
        stop_servers(self.all_servers)

    def run_steps(self, step_count):
        steps = [self.replace_machine, self.move_deployment, self.restore_backup]
        steps.append(self.renew_certificates)
        side_steps = [self.revoke_member, self.rotate_member, self.revoke_credential]
        side_steps += [self.rotate_administrator, self.create_backup]
        plan = list(itertools.islice(self._iterate_shuffled(steps), step_count))
        if self.commands.environment:
            plan.insert(self.generator.randrange(step_count // 2), self.upgrade_servers)
        self._provision()
        for step, side_step in zip(plan, self._iterate_shuffled(side_steps), strict=False):
            self._run_step(step, side_step)
        self._check_final_state()

    def _iterate_shuffled(self, items):
        while True:
            yield from self.generator.sample(items, len(items))

    def _create_generator(self):
        return random.Random(self.generator.getrandbits(64))

    def _run_step(self, step, side_step):
        self.commands.log(f"== {step.__name__} with {side_step.__name__}")
        self.counts.update([step.__name__, side_step.__name__])
        generator, side_generator, crash_generator = (self._create_generator() for _ in range(3))
        run_side_step = side_step(side_generator)
        if self.commands.environment and step != self.upgrade_servers:
            run_side_step()  # Earlier releases have known bugs under overlap and crashes.
            step(generator)
        else:
            with ThreadPoolExecutor() as pool:
                delay = side_generator.uniform(0, 6)
                futures = [
                    pool.submit(lambda: time.sleep(delay) or run_side_step()),
                    pool.submit(self._crash_servers, crash_generator),
                ]
                step(generator)
                for future in futures:
                    future.result()
        self._wait_until_healthy()
        self._wait_for_training()
        self._check_state()

    # Machines

    def _create_path(self, name):
        return self.root / f"{name}-{next(self._numbers)}"

    def _reserve_addresses(self, count):
        reservations = reserve_free_blocks(count)
        for reservation in reservations.values():
            self._stack.enter_context(reservation)
        return [f"{LOOPBACK_HOST}:{port}" for port in reservations]

    def _start_machine(self, server_directory):
        directory = shutil.copytree(server_directory, self._create_path("machine"))
        server = LocalServer(load_server_config(directory), directory.with_suffix(".log"))
        self.commands.log(f"starting {directory.name} as {server_directory.name} at {server.url}")
        self.all_servers.append(server)
        server.start(self._server_environment)
        return server

    def _start_machines(self, directory):
        return [self._start_machine(path) for path in sorted(directory.glob("servers/*"))]

    def _destroy_machines(self, servers):
        with self._process_lock:
            for server in servers:
                server.wipe()

    def _crash_servers(self, generator):
        """Kill and restart one running machine or, less often, all of them."""
        time.sleep(generator.uniform(0, 8))
        with self._process_lock:
            running = [server for server in self.all_servers if server.is_running()]
            if running and generator.random() < 0.75:
                running = [generator.choice(running)]
            for server in running:
                self.commands.log(f"killing {server.config.directory.name}")
                server.kill()
            for server in running:
                server.start(self._server_environment)
            self.counts["killed servers"] += len(running)

    def _run_with_kit(self, *arguments, **options):
        return self.commands.run_until_confirmed(
            lambda: (*arguments, "--kit", self.directory / "admin"), **options
        )

    def _run_with_directory(self, *arguments, **options):
        return self.commands.run_until_confirmed(
            lambda: (*arguments, "--directory", self.directory), **options
        )

    def _wait_until_healthy(self):
        self._run_with_kit("cluster", "wait", "--timeout", _TIMEOUT_SECONDS)

    def _provision(self):
        write_model(create_small_weights(), model_path := self.root / "initial.safetensors")
        addresses = ",".join(self._reserve_addresses(3))
        arguments = ("--model", model_path, "--members", len(_PERMANENT_IDS), "--server", addresses)
        self._run_with_directory("init", *arguments, "--round-seconds=1", "--evaluation-timeout=1")
        for path in self.directory.glob("servers/*/layerfair.toml"):
            document = tomlkit.parse(path.read_text())
            document.update(listen_host=LOOPBACK_HOST, cpu_count=2)
            document["rounds"].update(retained_versions=10_000, release_interval=5)
            path.write_text(tomlkit.dumps(document))
        self.servers = self._start_machines(self.directory)
        if not self.commands.environment:
            self._run_with_directory("cluster", "activate")
        self._wait_until_healthy()
        for member_id in _PERMANENT_IDS:
            self._start_member(member_id)
        self.probe = RevocationProbe(
            self.directory / "admin" / "ca.pem",
            lambda: {server.url for server in self.all_servers if server.is_running()},
        )
        self.probe.start()
        self._stack.callback(self.probe.stop)
        self._wait_for_training()
        self.create_backup(self._create_generator())()

    # Changes of the servers

    def replace_machine(self, generator):
        if len(self.servers) < 3:
            self.move_deployment(generator, server_count=3)
        index = generator.randrange(len(self.servers))
        old, options = self.servers[index], {"generator": generator, "call_count": 25}
        arguments = ("cluster", "replace", name := old.config.address.name)
        mode = generator.choice(["running", "running", "destroyed", "same address", "cancelled"])
        if self.commands.environment:
            mode = "destroyed"  # Earlier releases lose data if the old machine runs.
        self.commands.log(f"replacing {old.config.directory.name}: {mode}")
        if mode in ("destroyed", "same address"):
            self._destroy_machines([old])
        if mode != "same address":
            arguments += ("--host", *self._reserve_addresses(1))
        self._run_with_directory(*arguments, **options)
        if mode == "cancelled":
            self._run_with_directory(*arguments[:3], "--cancel", **options)
            return
        self.servers[index] = self._start_machine(self.directory / "servers" / name)
        self._wait_until_healthy()
        self._destroy_machines([old])

    def move_deployment(self, generator, server_count=None):
        old_servers, directory = self.servers, None
        if generator.random() < 0.3:
            directory, servers = self._prepare_move(generator, server_count or 1)
            if not self.commands.environment:
                self.commands.run_once(("move", "finish", directory), generator.randint(1, 30))
            options = {"generator": generator, "call_count": 6, "final_error": "is activated"}
            if self._run_with_kit("move", "abandon", **options).returncode == 0:
                self.counts["abandoned moves"] += 1
                self._destroy_machines(servers)
                directory = None
        if directory is None:
            server_count = server_count or generator.choice([1, 3, 3, 5])
            directory, servers = self._prepare_move(generator, server_count)
        self.commands.run_until_confirmed(lambda: ("move", "finish", directory), generator, 150)
        self.directory, self.servers = directory, servers
        if generator.random() < 0.5:
            self._send_addresses()
        else:
            self._wait_for_training()
        self._wait_until_healthy()
        self._destroy_machines(old_servers)

    def _write_directory(self, generator, name, *arguments):
        """Return the directory, and the output of the command that wrote it."""
        while True:
            paths = ("--from", self.directory, "--directory", self._create_path(name))
            result = self.commands.run_until_confirmed(
                partial(tuple, arguments + paths), generator, 60, _EXISTING_DIRECTORY_ERROR
            )
            if result.returncode == 0:
                return result.arguments[-1], result.stdout

    def _prepare_move(self, generator, server_count):
        arguments = ("move", "prepare", "--server", ",".join(self._reserve_addresses(server_count)))
        directory, _ = self._write_directory(generator, "moved", *arguments)
        return directory, self._start_machines(directory)

    def restore_backup(self, generator):
        backup = generator.choice([*self.backups, self.backups[-1]])
        self._destroy_machines(self.servers)
        lost_intervals = (*backup.lost_intervals, (backup.start, time.monotonic()))
        arguments = ("backup", "restore", backup.directory)
        if has_new_addresses := generator.random() < 0.5:
            addresses = self._reserve_addresses(generator.choice([1, 3, 3, 5]))
            arguments += ("--server", ",".join(addresses))
        directory, output = self._write_directory(generator, "restored", *arguments)
        self.ledger.lost_intervals = lost_intervals
        first_version = int(re.search(r"continues as version (\d+)", output)[1])
        self._collect_digests()
        assert all(n < first_version for kind, n in self.ledger.digests if kind == "version")
        self.ledger.restored_versions.add(first_version)
        self.directory, self.servers = directory, self._start_machines(directory)
        if not self.commands.environment:
            self._run_with_directory("cluster", "activate", generator=generator, call_count=12)
            self._run_with_kit("member", "confirm", generator=generator, call_count=6)
        if has_new_addresses or "Every address is new" in output:
            self._send_addresses()

    def renew_certificates(self, generator):
        self._run_with_directory("cluster", "renew-certificates", generator=generator, call_count=6)
        for server in self.servers:
            path = self.directory / "servers" / server.config.address.name / "server.pem"
            shutil.copyfile(path, server.config.identity_path)

    def upgrade_servers(self, generator):
        servers, self._server_environment = generator.sample(self.servers, len(self.servers)), {}
        for group in generator.choice([[servers], [[server] for server in servers]]):
            with self._process_lock:
                stop_servers(group)
                for server in group:
                    server.start()
            time.sleep(generator.uniform(0, 4))
        self.commands.environment = {}

    # Changes of access, and backups. Each prepares, and returns the part that overlaps.

    def _start_member(self, member_id):
        source_kit, kit = self.directory / "members" / member_id, self._create_path("kit")
        member = self.members[member_id] = TrainingMember(member_id, source_kit, kit, self.seed)
        self.all_members.append(member)
        member.start()
        self._stack.callback(member.stop)
        return member

    def _send_addresses(self):
        for member in list(self.members.values()):
            member.receive_file(self.directory / "members" / member.member_id / "kit.json")

    def _open_transport(self, kit_directory=None):
        return Transport(
            kit_directory or self.directory / "admin",
            retry_timeout=_TIMEOUT_SECONDS,
            state_directory=None if kit_directory else self._create_path("state"),
        )

    def revoke_member(self, generator):
        member_id, options = f"leaver-{next(self._numbers)}", {"generator": generator}
        arguments = ("member", "add", member_id)
        self._run_with_kit(*arguments, call_count=15, final_error="already enrolled", **options)
        member = self._start_member(member_id)
        self._wait_for_training()
        self.create_backup(generator)()  # It has the member's credential and pending update.
        credential = load_kit(member.kit_directory).credential

        def run_command():
            del self.members[member_id]  # It keeps sending requests.
            is_current_release = not self.commands.environment
            self._run_with_kit("member", "revoke", member_id, call_count=12, **options)
            self.probe.credentials[f"the revoked {member_id}"] = credential
            if is_current_release:  # Earlier releases still applied a pending update.
                self.ledger.last_version_by_revoked_id[member_id] = self._find_last_version()

        return run_command

    def _find_last_version(self):
        """Return an upper bound of the versions that are published now."""
        result = self._run_with_kit("status", "--json", "--timeout", 2)
        return int(re.search(r'"published_version": (\d+)', result.stdout)[1])

    def rotate_member(self, generator):
        member = self.members[generator.choice(_PERMANENT_IDS)]
        credential = load_kit(member.kit_directory).credential

        def run_command():
            arguments = ("member", "rotate", member.member_id)
            kit = self._run_with_kit(*arguments, generator=generator, call_count=18).arguments[-1]
            self.probe.credentials[f"{member.member_id} before {next(self._numbers)}"] = credential
            member.receive_file(kit.parent / "members" / member.member_id / "credential")

        return run_command

    def revoke_credential(self, generator):
        name, role = f"named-{next(self._numbers)}", generator.choice(["administrator", "auditor"])
        options = {"generator": generator, "call_count": 12}
        self._run_with_kit("credential", "add", name, "--role", role, **options)
        credential = load_kit(self.directory / "credentials" / name).credential
        self.create_backup(generator)()

        def run_command():
            self._run_with_kit("credential", "revoke", name, final_error="no credential", **options)
            self.probe.credentials[f"the revoked {name}"] = credential

        return run_command

    def rotate_administrator(self, generator):
        credential = load_kit(self.directory / "admin").credential

        def run_command():
            self._run_with_kit("cluster", "rotate-admin", generator=generator, call_count=12)
            self.probe.credentials[f"the administrator before {next(self._numbers)}"] = credential

        return run_command

    def create_backup(self, generator):
        def run_command():
            record = BackupRecord(
                self._create_path("backup"), time.monotonic(), self.ledger.lost_intervals
            )
            options = {"call_count": 60, "final_error": "already holds a backup"}
            self._run_with_kit("backup", "create", record.directory, generator=generator, **options)
            self.backups.append(record)

        return run_command

    # Checks

    def _wait_for_training(self):
        start = time.monotonic()
        for member in list(self.members.values()):
            wait_until(lambda member=member: member.has_trained_since(start), _TIMEOUT_SECONDS)

    def _collect_digests(self):
        for member in self.all_members:
            if member.error:
                raise member.error
            for digest in member.digests.copy():
                self.ledger.add_digest(*digest)

    def _check_state(self):
        self._collect_digests()
        self.probe.probe_servers()
        assert not self.probe.violations
        with self._open_transport() as transport:
            self.ledger.check_reports(transport)

    def _check_final_state(self):
        """Destroy a minority of the machines, and read everything from the others."""
        for member in self.all_members:
            member.stop()
        self._wait_until_healthy()
        self._destroy_machines(self.generator.sample(self.servers, (len(self.servers) - 1) // 2))
        with self._open_transport() as transport:
            self._finish_rounds(transport)
            self._check_state()
            self.counts["verified models"] = self.ledger.check_models(transport)
        for member in self.members.values():
            with self._open_transport(member.kit_directory) as transport:
                self.counts["verified receipts"] += self.ledger.check_receipts(transport, member)
        self.counts["refusals of revoked credentials"] = self.probe.status_counts[401]

    def _finish_rounds(self, transport):
        def is_finished():
            self.members[_PERMANENT_IDS[0]].evaluate_latest_version()
            status = transport.get_status()
            is_committed = status["committed_version"] == status["open_round"] - 1
            return is_committed and status["update_count"] == 0

        wait_until(is_finished, _TIMEOUT_SECONDS, interval=0.5)
