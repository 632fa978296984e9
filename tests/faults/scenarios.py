"""The kinds of fault in a campaign: which servers fail, for how long, and what must hold."""

import hashlib
import random
import time
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from faults import injectors
from faults.deposed_leader import depose_etcd_leader
from faults.mismatches import inject_mismatch
from faults.namespaces import find_libfaketime
from faults.release_scenarios import RELEASE_SCENARIOS
from faults.silent_faults import QUOTA_KIND, SILENT_NETWORK_SCENARIOS, exceed_quota
from faults.testbed import RECOVERY_TIMEOUT_SECONDS, Testbed, create_weights
from faults.topology_scenarios import TOPOLOGY_SCENARIOS
from support.cluster import wait_until
from support.processes import PROCESS_KINDS
from typer.testing import CliRunner

from layerfair.admin.model_upload import upload_model
from layerfair.admin.session import open_session
from layerfair.cli.main import app
from layerfair.protocol.kit import load_kit
from layerfair.tensors.model_file import write_model
from layerfair.verification import Workload

PROGRESS_TIMEOUT_SECONDS = 60
_OUTAGE_SECONDS = 3

PORTABLE_INJECTORS = {
    "kill": injectors.inject_kill,
    "pause": injectors.inject_pause,
    "empty_disk": injectors.inject_empty_disk,
    "old_disk": injectors.inject_old_disk,
    "corrupt_fragments": injectors.inject_corrupt_fragments,
}
NAMESPACE_INJECTORS = {
    "power_loss": injectors.inject_power_loss,
    "full_disk": injectors.inject_full_disk,
    "slow_disk": injectors.inject_slow_disk,
    "one_way_partition": injectors.inject_one_way_partition,
    "lost_replies": injectors.inject_lost_replies,
}


@dataclass
class Trial:
    """One fault. A scenario fills in the fields that have defaults."""

    testbed: Testbed
    workload: Workload
    generator: random.Random
    hold_seconds: float
    failed_servers: list = field(default_factory=list)
    isolated_servers: list = field(default_factory=list)
    isolation_interval: tuple | None = None
    outage_interval: tuple | None = None
    member_waits: dict | None = None
    stalls: list = field(default_factory=list)
    notes: list = field(default_factory=list)

    def choose_servers(self, count, includes_coordinator=None):
        """Return `count` servers. By default the coordinator is first in half of the cases."""
        servers = self.generator.sample(self.testbed.servers, len(self.testbed.servers))
        if includes_coordinator or self.generator.random() < 0.5:
            coordinator = self.testbed.get_coordinator(servers[0])
            servers.sort(key=lambda server: server is not coordinator)
        self.failed_servers = servers[:count]
        return servers[:count]

    def choose_minority(self):
        largest = self.testbed.minority_count
        return self.choose_servers(
            self.generator.choice([largest, self.generator.randint(1, largest)])
        )

    def list_other_servers(self, servers):
        return [server for server in self.testbed.servers if server not in servers]

    def inject_faults(self, injector, servers):
        stack = ExitStack()
        for server in servers:
            stack.enter_context(injector(self.testbed, server, self.generator))
        return stack

    def expect_progress(self, version_count=3):
        """With three versions, at least one round began and committed during the fault."""
        try:
            self.workload.wait_for_rounds(version_count, PROGRESS_TIMEOUT_SECONDS)
        except TimeoutError as error:
            statuses = [
                self.testbed.get_document(server, "/v1/status")
                for server in self.list_other_servers(self.failed_servers)[:1]
            ]
            self.stalls.append(f"no progress during the fault: {error}; {statuses}")

    def hold_fault(self):
        """Usually until rounds go on; otherwise so briefly that recovery overlaps the failover."""
        is_brief, seconds = self.generator.random() < 0.25, self.generator.uniform(0, 2)
        time.sleep(seconds)
        if not is_brief:
            self.expect_progress()

    def expect_isolation(self, servers, wait):
        """Record that `servers` have no majority while `wait()` runs, for the checker."""
        start = self.workload.writer.get_time()
        wait()
        self.isolated_servers = servers
        self.isolation_interval = (start, self.workload.writer.get_time())

    @contextmanager
    def record_outage(self):
        """Record that no majority is healthy in the block, and until restarted servers listen."""
        start = self.workload.writer.get_time()
        yield

        def has_running_majority():
            running = [server for server in self.testbed.servers if server.is_running()]
            responses = [self.testbed.send_admin_request(server, "/healthz") for server in running]
            return all(responses) and len(running) > self.testbed.minority_count

        wait_until(has_running_majority)
        self.outage_interval = (start, self.workload.writer.get_time())

    def expect_outage(self):
        self.expect_isolation(self.testbed.servers, partial(time.sleep, _OUTAGE_SECONDS))


def fail_minority(injector, trial):
    with trial.inject_faults(injector, trial.choose_minority()):
        trial.hold_fault()


def rely_on_repaired_servers(injector, trial):
    """After the repair, kill f other servers, so that every read needs the rebuilt shards."""
    fail_minority(injector, trial)
    trial.testbed.wait_until_healthy()
    repaired = trial.failed_servers
    others = trial.list_other_servers(repaired)[: trial.testbed.minority_count]
    trial.failed_servers = repaired + others
    with trial.inject_faults(injectors.inject_kill, others):
        trial.expect_progress()
        trial.testbed.export_retained_versions(repaired[0])


def fail_one_server(injector, trial):
    with trial.inject_faults(injector, trial.choose_servers(1)):
        trial.hold_fault()


def fail_components(injector, trial):
    """Fail a part of each server of a minority, always until four more versions exist."""
    with trial.inject_faults(injector, trial.choose_minority()):
        trial.expect_progress(4)


def fail_minority_differently(trial):
    choices = PORTABLE_INJECTORS | NAMESPACE_INJECTORS | {"isolation": injectors.inject_isolation}
    with ExitStack() as stack:
        for server in trial.choose_servers(trial.testbed.minority_count):
            trial.notes.append(name := trial.generator.choice(sorted(choices)))
            stack.enter_context(trial.inject_faults(choices[name], [server]))
        trial.hold_fault()


def pause_coordinator(trial):
    """Wake the coordinator only after its successor has published versions."""
    [coordinator] = trial.choose_servers(1, includes_coordinator=True)
    observer = trial.list_other_servers([coordinator])[0]
    time.sleep(trial.generator.uniform(0, 0.5))  # Varies the step of the round.
    with trial.inject_faults(injectors.inject_pause, [coordinator]):
        wait_until(lambda: trial.testbed.get_coordinator(observer) is not coordinator)
        trial.expect_progress()


def run_admin_command(trial, *arguments):
    arguments = [*map(str, arguments), "--kit", str(trial.testbed.cluster.admin_kit)]
    assert CliRunner().invoke(app, arguments, catch_exceptions=False).exit_code == 0


def send_extreme_values(member_count, trial):
    """Members send legal but extreme deltas and evaluations, in half of the cases during a kill.

    A majority of members can ruin the model, so the operator then rolls back.
    """
    version = trial.workload.latest_version - 1
    servers = trial.choose_minority() if trial.generator.random() < 0.5 else []
    with (
        trial.workload.send_extreme_values(member_count),
        trial.inject_faults(injectors.inject_kill, servers),
    ):
        trial.expect_progress(6)
    if member_count is None:
        run_admin_command(trial, "model", "rollback", version)
    trial.expect_progress(6)


def rotate_credential_during_fault(trial):
    """No server accepts the old credential afterwards, not even one that missed the rotation."""
    testbed, statuses = trial.testbed, set()
    member_id, kit_directory = list(testbed.cluster.member_kits.items())[-1]
    old_credential = load_kit(kit_directory).credential

    def is_refused(server):
        if response := testbed.send_request(server, "/v1/model", old_credential):
            statuses.add(response.status)
        return response and response.status == 401

    for server in testbed.servers:
        assert testbed.send_request(server, "/v1/model", old_credential).status == 200
    trial.notes.append(name := trial.generator.choice(["kill", "old_disk", "pause"]))
    with trial.inject_faults(PORTABLE_INJECTORS[name], servers := trial.choose_minority()):
        run_admin_command(trial, "member", "rotate", member_id)
        for server in trial.list_other_servers(servers):
            wait_until(partial(is_refused, server))
    for server in servers:
        wait_until(partial(is_refused, server), RECOVERY_TIMEOUT_SECONDS)
    assert statuses <= {401, 503}


def roll_back_and_kill_coordinator(trial):
    """An acknowledged rollback takes effect exactly once. The replay checks its weights."""
    [coordinator] = trial.choose_servers(1, includes_coordinator=True)
    observer = trial.list_other_servers([coordinator])[0]
    version = trial.workload.latest_version - 1
    run_admin_command(trial, "model", "rollback", version)
    time.sleep(trial.generator.uniform(0, 0.2))
    with trial.inject_faults(injectors.inject_kill, [coordinator]):
        trial.expect_progress()
        trial.expect_progress()
        reports = [
            wait_until(partial(trial.testbed.get_document, observer, f"/v1/reports/{number}"))
            for number in range(version + 1, trial.workload.latest_version)
        ]
    assert [report["restore_version"] for report in reports].count(version) == 1


@contextmanager
def request_replacement(trial):
    """Request a model of another shape. After the block, exactly one version must have it."""
    seed = trial.generator.getrandbits(32)
    weights = create_weights(trial.generator.randrange(10_000, 30_000))
    weights[f"adapter-{seed}.weight"] = np.random.default_rng(seed).standard_normal(
        1100, np.float32
    )
    write_model(weights, path := trial.testbed.directory / "replacement.safetensors")
    with open_session(trial.testbed.cluster.admin_kit, PROGRESS_TIMEOUT_SECONDS) as session:
        version = upload_model(session, path, {})["new_version"]
        yield
        wait_until(lambda: trial.workload.latest_version > version + 2, PROGRESS_TIMEOUT_SECONDS)
        reports = [session.get(f"/v1/reports/{version + offset}") for offset in range(-1, 3)]
    assert [report["is_replacement"] for report in reports] == [False, True, False, False]
    assert reports[1]["digest"] == hashlib.sha256(path.read_bytes()).hexdigest()


def replace_model_during_fault(trial):
    """A minority misses the replacement, and returns with the old schema."""
    trial.notes.append(name := trial.generator.choice(sorted(PORTABLE_INJECTORS)))
    servers = trial.choose_minority()
    with trial.inject_faults(PORTABLE_INJECTORS[name], servers), request_replacement(trial):
        trial.hold_fault()


def replace_model_before_fault(trial):
    """The coordinator fails at some step between the request and the change of schema."""
    injector = trial.generator.choice([injectors.inject_kill, injectors.inject_pause])
    servers = trial.choose_servers(trial.testbed.minority_count, includes_coordinator=True)
    with request_replacement(trial):
        time.sleep(trial.generator.uniform(0, 1) ** 2)
        with trial.inject_faults(injector, servers):
            trial.hold_fault()


def partition_minority(trial):
    minority = trial.choose_minority()
    majority = trial.list_other_servers(minority)
    with ExitStack() as stack:
        for server in minority:
            stack.enter_context(injectors.cut_off_server(trial.testbed, server, majority))
        trial.expect_isolation(minority, trial.hold_fault)


def cut_link_bypassing_coordinator(trial):
    """The coordinator reaches every server, but two of the others cannot reach each other."""
    _, *endpoints = trial.choose_servers(3, includes_coordinator=True)
    trial.failed_servers = endpoints
    with injectors.cut_off_server(trial.testbed, endpoints[0], endpoints[1:]):
        trial.expect_progress()


def fail_majority(injector, trial):
    servers = trial.testbed.servers
    count = trial.generator.randint(trial.testbed.minority_count + 1, len(servers) - 1)
    failed_servers = trial.choose_servers(count)
    with trial.record_outage(), trial.inject_faults(injector, failed_servers):
        trial.expect_outage()


def fail_all_servers(injector, trial):
    servers = trial.choose_servers(len(trial.testbed.servers))
    with trial.record_outage():
        for server in servers:
            server.pause()  # So that all fail at the same step.
        with trial.inject_faults(injector, servers):
            trial.expect_outage()


def exhaust_all_disks(trial):
    """Uploads must stop while every disk is below its reserve."""

    def has_stopped_acknowledging():
        count = trial.workload.acknowledgement_count
        time.sleep(2)
        return trial.workload.acknowledgement_count == count

    servers = trial.choose_servers(len(trial.testbed.servers))
    with trial.record_outage(), trial.inject_faults(injectors.inject_low_disk, servers):
        wait_until(has_stopped_acknowledging)


def destroy_after_degraded_writes(trial):
    """Write while f servers are down. They return only after f others are destroyed."""
    size = trial.testbed.minority_count
    servers = trial.choose_servers(2 * size)
    injector = trial.generator.choice([injectors.inject_kill, injectors.inject_pause])
    with trial.inject_faults(injector, servers[:size]):
        trial.expect_progress()
        for server in servers[size:]:
            server.pause()
        for server in servers[size:]:
            injectors.wipe_server(server)
    trial.expect_progress()
    for server in servers[size:]:
        server.start()


def replay_lost_write(is_disk_empty, trial):
    """With f servers down, the other f + 1 commit rounds and are killed.

    One of them returns with an empty or old disk, together with the f that were down. That is a
    majority of machines that holds none of those rounds, so it must not answer.
    """
    size = trial.testbed.minority_count
    forgetful, *others = trial.choose_servers(len(trial.testbed.servers))
    lagging, informed = others[:size], others[size:]
    if not is_disk_empty:
        copy = injectors.copy_data_directory(trial.testbed, forgetful)
        # The peers must have recorded a later state, which the docs promise after about 1 s.
        trial.testbed.wait_until_healthy()
        time.sleep(3)
    for server in lagging:
        injectors.kill_running_server(server)
    trial.expect_progress()

    def run_false_majority():
        for server in [forgetful, *lagging]:
            server.start()
        for server in [forgetful, *lagging]:
            wait_until(partial(trial.testbed.send_admin_request, server, "/healthz"))
        time.sleep(8)  # Several election timeouts.

    with trial.record_outage():
        for server in [*informed, forgetful]:
            injectors.kill_running_server(server)
        if is_disk_empty:
            injectors.wipe_server(forgetful)
        else:
            injectors.restore_data_directory(forgetful, copy)
        trial.expect_isolation(trial.testbed.servers, run_false_majority)
        for server in informed:
            server.start()


def list_scenarios(use_namespaces):
    """Return {kind: function of a Trial}."""
    scenarios = {
        kind: partial(fail_minority, injector) for kind, injector in PORTABLE_INJECTORS.items()
    } | {
        "corrupt_fragments": partial(rely_on_repaired_servers, injectors.inject_corrupt_fragments),
        "empty_disk_then_kill": partial(rely_on_repaired_servers, injectors.inject_empty_disk),
        "paused_coordinator": pause_coordinator,
        "rollback_then_kill": roll_back_and_kill_coordinator,
        "model_replaced_during_fault": replace_model_during_fault,
        "model_replaced_then_fault": replace_model_before_fault,
        "mismatched_configuration": partial(fail_components, inject_mismatch),
        "credential_rotated": rotate_credential_during_fault,
        "extreme_member": partial(send_extreme_values, 1),
        "extreme_majority": partial(send_extreme_values, None),
        "majority_killed": partial(fail_majority, injectors.inject_kill),
        "majority_paused": partial(fail_majority, injectors.inject_pause),
        "cluster_restart": partial(fail_all_servers, injectors.inject_kill),
        "degraded_then_destroyed": destroy_after_degraded_writes,
        "lost_write_empty_disk": partial(replay_lost_write, True),
        "lost_write_old_disk": partial(replay_lost_write, False),
        QUOTA_KIND: exceed_quota,
    }
    scenarios |= RELEASE_SCENARIOS
    for kind in PROCESS_KINDS:
        for prefix, injector in (
            ("killed", injectors.inject_process_kill),
            ("paused", injectors.inject_process_pause),
        ):
            scenarios[f"{prefix}_{kind}"] = partial(fail_components, partial(injector, kind))
    if find_libfaketime():
        scenarios["clock_skew"] = partial(fail_one_server, injectors.inject_clock_skew)
    if use_namespaces:
        scenarios |= {
            kind: partial(fail_minority, injector) for kind, injector in NAMESPACE_INJECTORS.items()
        }
        scenarios |= SILENT_NETWORK_SCENARIOS
        scenarios |= TOPOLOGY_SCENARIOS | {
            "partition": partition_minority,
            "partial_partition": partial(fail_one_server, injectors.inject_partial_partition),
            "link_bypassing_coordinator": cut_link_bypassing_coordinator,
            "deposed_etcd_leader": depose_etcd_leader,
            "blocked_peer_port": partial(fail_components, injectors.inject_blocked_peer_port),
            "mixed_minority": fail_minority_differently,
            "majority_partitioned": partial(fail_majority, injectors.inject_isolation),
            "cluster_power_loss": partial(fail_all_servers, injectors.inject_power_loss),
            "all_disks_low": exhaust_all_disks,
        }
    return scenarios
