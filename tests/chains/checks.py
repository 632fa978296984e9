"""Compare what members and the operator were told with what the deployment has now."""

import hashlib
import ssl
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection

from layerfair.client.errors import ApiError

_PROBED_PATHS = ("/v1/status", "/v1/model", "/v1/reports/latest", "/v1/admin/members")


class RevocationProbe(threading.Thread):
    """Presents each revoked credential to every server of the chain that runs, repeatedly."""

    def __init__(self, ca_path, list_urls):
        super().__init__(daemon=True)
        self.credentials = {}  # By description.
        self.violations = []
        self.status_counts = Counter()
        self._context = ssl.create_default_context(cafile=ca_path)
        self._list_urls = list_urls
        self._stop_event = threading.Event()

    def run(self):
        while not self._stop_event.wait(0.5):
            self.probe_servers()

    def stop(self):
        self._stop_event.set()
        self.join()

    def probe_servers(self):
        for description, credential in list(self.credentials.items()):
            for url in self._list_urls():
                path = _PROBED_PATHS[self.status_counts.total() % len(_PROBED_PATHS)]
                connection = HTTPSConnection(
                    url[len("https://") :], timeout=5, context=self._context
                )
                with closing(connection), suppress(OSError, HTTPException):
                    connection.request(
                        "GET", path, headers={"Authorization": f"Bearer {credential}"}
                    )
                    self.status_counts[status := connection.getresponse().status] += 1
                    if status != 401 and status < 500:
                        self.violations.append(f"{description} got {status} from {url}{path}")


def get_optional(transport, path):
    try:
        return transport.request_json("GET", path)
    except ApiError as error:
        if error.status != 404:
            raise
        return None


class Ledger:
    """What was confirmed, and when. A restore may lose only what `lost_intervals` covers."""

    def __init__(self):
        self.lost_intervals = ()
        self.restored_versions = set()
        self.last_version_by_revoked_id = {}
        self.digests = {}
        self._reports = {}  # By version: the time of the first read, the digest and the updates.
        self._committed_versions = {}  # By member and update ID, in the latest audit.

    def is_retained(self, start, end):
        return all(end < first or start > last for first, last in self.lost_intervals)

    def add_digest(self, kind, number, digest):
        assert self.digests.setdefault((kind, number), digest) == digest, f"{kind} {number} forked"

    def check_reports(self, transport):
        """Read every report. Each update is in at most one, and earlier reports are unchanged."""
        self._committed_versions, found_versions = {}, set()
        version, last_version = 1, transport.get_status()["committed_version"]
        while version <= last_version:
            if report := get_optional(transport, f"/v1/reports/{version}"):
                found_versions.add(version)
                self._check_report(version, report)
                version += 1
            else:  # Only a restore skips numbers.
                later_versions = [number for number in self.restored_versions if number > version]
                assert later_versions, f"version {version} has no report"
                version = min(later_versions)
        for version, (read_at, *_) in self._reports.items():
            if self.is_retained(read_at, read_at):
                assert version in found_versions, f"the report of version {version} is lost"

    def _check_report(self, version, report):
        updates = sorted((update["member_id"], update["update_id"]) for update in report["updates"])
        self.add_digest("version", version, report["digest"])
        content = (report["digest"], updates)
        first_read = self._reports.setdefault(version, (time.monotonic(), *content))
        assert first_read[1:] == content, f"the report of version {version} has changed"
        for update in updates:
            assert update not in self._committed_versions, f"{update} is applied twice"
            self._committed_versions[update] = version
            # A restore gives a new number to a version that was published before the backup.
            if version not in self.restored_versions:
                last_version = self.last_version_by_revoked_id.get(update[0], version)
                assert version <= last_version, f"version {version} applies the revoked {update}"

    def check_receipts(self, transport, member):
        """Return the count of acknowledgements that no restore may have lost."""
        retained = [a for a in member.acknowledgements if self.is_retained(a.start, a.end)]
        for acknowledgement in retained:
            update = (member.member_id, acknowledgement.update_id)
            receipt = get_optional(transport, f"/v1/updates/{acknowledgement.update_id}")
            assert receipt, f"the acknowledged {update} is lost"
            assert receipt["state"] != "pending", f"{update} is still pending"
            version = receipt["round_number"] if receipt["state"] == "committed" else None
            assert self._committed_versions.get(update) == version, f"{update} has {receipt}"
            assert version or receipt["reason"], f"{update} is rejected without a reason"
        return len(retained)

    def check_models(self, transport):
        """Download every retained version, and compare it with the digest that was published."""
        versions = transport.request_json("GET", "/v1/admin/versions")["versions"]
        for entry in versions:
            path = f"/v1/admin/versions/{entry['version']}/model"
            content = transport.request_bytes("GET", path)
            self.add_digest("version", entry["version"], hashlib.sha256(content).hexdigest())
        return len(versions)
