"""Faults around releases. The workload compares candidates during every other fault too."""

import hashlib
import time

from faults import injectors
from support.cluster import wait_until

from layerfair.admin.session import open_session

_TIMEOUT_SECONDS = 60


def download_release(testbed, server):
    """Return the current release's number and the SHA-256 of its content."""

    def find_release():
        response = testbed.send_admin_request(server, "/v1/release")
        if response and response.status == 200:
            digest = hashlib.sha256(response.data).hexdigest()
            return int(response.headers["Layerfair-Release"]), digest
        return None

    return wait_until(find_release, _TIMEOUT_SECONDS)


def release_version_then_destroy_minority(trial):
    """An acknowledged release survives the loss of the disks of f servers."""
    servers = trial.choose_servers(trial.testbed.minority_count, includes_coordinator=True)
    version = trial.workload.latest_version - 1
    with open_session(trial.testbed.cluster.admin_kit, _TIMEOUT_SECONDS) as session:
        number = session.apply("POST", "/v1/admin/releases", {"version": version})["number"]
        with trial.inject_faults(injectors.inject_empty_disk, servers):
            for server in trial.list_other_servers(servers):
                received_number, digest = download_release(trial.testbed, server)
                assert received_number >= number
                assert session.get(f"/v1/releases/{received_number}")["digest"] == digest
            trial.hold_fault()
        report = session.get(f"/v1/releases/{number}")
    assert (report["origin"], report["version"]) == ("administrator", version)


def fail_coordinator_during_comparison(trial):
    """The coordinator fails while a candidate is open. Its successor builds and releases one."""
    servers = trial.choose_servers(trial.testbed.minority_count, includes_coordinator=True)
    observer = trial.list_other_servers(servers)[0]

    def get_document(path):
        return wait_until(lambda: trial.testbed.get_document(observer, path), _TIMEOUT_SECONDS)

    candidate = wait_until(lambda: get_document("/v1/status")["releases"]["open_candidate"])
    time.sleep(trial.generator.uniform(0, 0.5))
    injector = trial.generator.choice([injectors.inject_kill, injectors.inject_pause])
    with trial.inject_faults(injector, servers):
        wait_until(
            lambda: (
                (get_document("/v1/releases/latest")["candidate_number"] or 0) > candidate["number"]
            ),
            2 * _TIMEOUT_SECONDS,
            interval=0.25,
        )


RELEASE_SCENARIOS = {
    "release_then_empty_disk": release_version_then_destroy_minority,
    "comparison_then_fault": fail_coordinator_during_comparison,
}
