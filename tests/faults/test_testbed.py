"""The campaign's check of exports and its diagnosis, against a scripted server."""

import hashlib
import json
from functools import partial
from types import SimpleNamespace

import pytest
from faults import testbed as testbed_module
from faults.diagnosis import print_diagnosis
from faults.testbed import Testbed
from support.cluster import wait_until

RETAINED_COUNT = 24


class ScriptedTestbed(Testbed):
    """During each listing, `rounds_per_listing` versions are published and as many expire."""

    def __init__(self, rounds_per_listing, status_by_version):
        super().__init__(None, None)
        self.rounds_per_listing, self.status_by_version = rounds_per_listing, status_by_version
        self.oldest_version = 0

    def send_admin_request(self, server, path):
        if path == "/v1/admin/versions":
            versions = [{"version": self.oldest_version + i} for i in range(RETAINED_COUNT)]
            self.oldest_version += self.rounds_per_listing
            return SimpleNamespace(status=200, data=json.dumps({"versions": versions}))
        version = int(path.split("/")[-2])
        status = 404 if version < self.oldest_version else self.status_by_version.get(version, 200)
        return SimpleNamespace(status=status, data=bytes([version]))


@pytest.mark.parametrize("rounds_per_listing", [0, 1, 3])
def test_every_unexpired_version_is_exported_however_slow_the_listing_is(rounds_per_listing):
    testbed = ScriptedTestbed(rounds_per_listing, {})
    testbed.export_retained_versions(None)
    assert testbed.exported_digests == [
        (version, hashlib.sha256(bytes([version])).hexdigest())
        for version in range(rounds_per_listing, RETAINED_COUNT)
    ]


@pytest.mark.parametrize(
    ("rounds_per_listing", "status_by_version", "error_type", "message"),
    [
        (1, {5: 404}, AssertionError, r"versions \[5\] are listed"),
        (1, {5: 503}, TimeoutError, "export_version"),
        (RETAINED_COUNT, {}, AssertionError, "none of the versions"),
    ],
)
def test_failed_export_is_reported(
    monkeypatch, rounds_per_listing, status_by_version, error_type, message
):
    monkeypatch.setattr(testbed_module, "wait_until", partial(wait_until, timeout=0))
    with pytest.raises(error_type, match=message):
        ScriptedTestbed(rounds_per_listing, status_by_version).export_retained_versions(None)


def test_diagnosis_has_the_failed_responses_and_the_log_entries_of_the_fault(tmp_path, capsys):
    def format_entry(second, level, message, **fields):
        entry_time = f"1970-01-01T00:00:{second:02}.000+00:00"
        entry = {"time": entry_time, "level": level, "server": "server-1", "message": message}
        return json.dumps(entry | fields)

    lines = [
        format_entry(9, "error", "before the fault"),
        format_entry(10, "warning", "object 1a is lost"),
        '{"time": "1970',
        format_entry(11, "warning", "object 2b is lost"),
        format_entry(12, "error", "unexpected error", exception="KeyError"),
        format_entry(21, "error", "after the fault"),
    ]
    (log_path := tmp_path / "server-1.log").write_text("\n".join(lines))
    servers = [SimpleNamespace(log_path=log_path)]
    print_diagnosis(SimpleNamespace(servers=servers, failed_responses=["GET /: 503"]), 10, 20)
    assert capsys.readouterr().out.splitlines() == [
        "The last failed responses:",
        "  GET /: 503",
        "The servers' logs of these 10.0 s:",
        "  00:00:10.000 server-1 warning (2x) object 1a is lost",
        "  00:00:12.000 server-1 error (1x) unexpected error",
        "KeyError",
    ]
