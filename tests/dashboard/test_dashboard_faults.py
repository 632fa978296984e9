"""The dashboard, the command line and the metrics during real partitions and disk faults."""

import os
import re
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
from faults.injectors import inject_isolation, repeat_in_background
from faults.namespaces import UNSHARE_COMMAND, can_create_namespaces
from faults.testbed import RESERVED_DISK_BYTES, start_testbed
from playwright.sync_api import expect
from support.browser import CHROMIUM_PATH, TIMEOUT_MILLISECONDS, sign_in
from support.commands import run_command
from support.processes import list_processes
from support.raw_api import RawApi, connect_members

IN_NAMESPACES_VARIABLE = "LAYERFAIR_TEST_IN_NAMESPACES"
expect.set_options(timeout=TIMEOUT_MILLISECONDS)


def kill_etcd_processes(testbed):
    for server in testbed.servers:
        for process in list_processes(server, "etcd"):
            with suppress(psutil.NoSuchProcess):
                process.kill()


def check_partition(page, testbed):
    with inject_isolation(testbed, testbed.servers[0], None):
        expect(page.locator("#status-bar .badge")).to_have_text("No majority")
        expect(page.locator("#status-bar")).to_contain_text("server-1 reaches only server-1")
        expect(page.locator("#server-rows .badge")).to_have_text(["reachable", "down", "down"])
        assert not re.search("healthy|Tolerates", page.inner_text("main"))


def check_full_disks(page, testbed):
    kit, member = testbed.cluster.admin_kit, connect_members(testbed.cluster)[0]
    model = member.fetch_model()
    testbed.disks[testbed.servers[2]].fill(RESERVED_DISK_BYTES // 2)
    expect(page.locator("#server-rows tr").last).to_contain_text("too little disk space")
    expect(page.locator("#status-bar .badge")).to_have_text("2 of 3 servers healthy")
    for disk in testbed.disks.values():
        disk.fill(RESERVED_DISK_BYTES // 2)
    reason = "too little disk space is free on server-1, server-2, server-3"
    expect(page.locator("#status-bar")).to_contain_text(reason)
    expect(page.locator("#status-bar")).to_contain_text("0 of 3 servers healthy")
    assert member.put_update("a", model).problem == (507, "insufficient_storage")
    assert reason in run_command(kit, "status")
    metrics = RawApi(kit).request("GET", "/metrics").body.decode()
    assert "layerfair_accepting_updates 0.0" in metrics
    assert 'layerfair_server_problem{code="disk_full"} 1.0' in metrics

    # With no free block etcd exits at some later write, and then only /readyz can give the reason.
    for disk in testbed.disks.values():
        assert disk.fill() < 65536
    with repeat_in_background(lambda: kill_etcd_processes(testbed)):
        expect(page.locator("#status-bar")).to_have_text(re.compile("^Not ready.*too little disk"))
    for disk in testbed.disks.values():
        disk.free_space()


def check_stalled_disk(page, testbed):
    disk = testbed.disks[testbed.servers[2]]
    disk.freeze()
    try:
        expect(page.locator("#server-rows tr").last).to_contain_text("writes to the disk take")
    finally:
        disk.unfreeze()


def test_status_is_true_during_a_partition_and_disk_faults(request, tmp_path):
    if IN_NAMESPACES_VARIABLE not in os.environ:
        if CHROMIUM_PATH is None or not can_create_namespaces():
            pytest.skip("needs chromium, root, nftables and iproute2")
        arguments = [f"{__file__}::{request.node.name}", f"--basetemp={tmp_path / 'inner'}"]
        environment = os.environ | {IN_NAMESPACES_VARIABLE: "1", "no_proxy": "*", "NO_PROXY": "*"}
        command = [*UNSHARE_COMMAND, sys.executable, "-m", "pytest", "--tb=short", *arguments]
        assert subprocess.call(command, env=environment) == 0
        return
    page = request.getfixturevalue("page")
    with start_testbed(tmp_path, 3, 20_000, use_namespaces=True) as testbed:
        sign_in(page, testbed.servers[0].url, testbed.cluster.admin_kit, "cluster")
        badges = ["3 of 3 servers healthy"]
        for check_fault in (check_partition, check_full_disks, check_stalled_disk):
            check_fault(page, testbed)
            if check_fault is check_full_disks:  # That member sends no further upload.
                badges.append("Uploads of 1 member refused")
            expect(page.locator("#status-bar .badge")).to_have_text(badges)
            expect(page.locator("#outage")).to_be_hidden()
