"""Trains through the HTTP API, and checks that the servers still have all that they confirmed."""

import hashlib
import http.client
import json

from support.cluster import wait_until
from support.raw_api import RawApi, RawModel
from support.raw_releases import find_notice, put_pair

TIMEOUT_SECONDS = 180
RETAINED_VERSION_COUNT = 4
_SAMPLED_PATH_COUNT = 12


class RetryingApi(RawApi):
    """Repeats a request after a broken connection or the documented 500 and 503."""

    def __init__(self, kit_directory, server_index, on_retry):
        super().__init__(kit_directory, server_index)
        self._on_retry = on_retry

    def try_request(self, *arguments):
        try:
            response = super().request(*arguments)
        except (OSError, http.client.HTTPException):
            return None
        return None if response.status in (500, 503) else response

    def request(self, *arguments):
        def send_request():
            return self.try_request(*arguments) or self._on_retry()

        return wait_until(send_request, TIMEOUT_SECONDS, interval=0.1)


class ConfirmedData:
    """Needs two members and `min_updates=2`, so that an update is pending between the calls."""

    def __init__(self, cluster, generator, on_retry):
        self._cluster, self._generator, self._on_retry = cluster, generator, on_retry
        self._digest_by_version = {}
        self._json_by_path = {}
        self._pending_receipt = None
        self.version = 0

    def _connect(self, server):
        """Return the two members and the administrator."""
        kits = [*self._cluster.member_kits.values(), self._cluster.admin_kit]
        return [RetryingApi(kit, server.config.server_index, self._on_retry) for kit in kits]

    def _check_model(self, model, version):
        assert model.version == version
        assert hashlib.sha256(model.content).hexdigest() == model.digest
        assert self._digest_by_version.setdefault(version, model.digest) == model.digest

    def _submit_update(self, member, model):
        update_id = f"{member.member_id}-{model.version}"
        response = member.put_update(update_id, model, model.create_delta(model.version))
        assert response.status == 200, response
        assert response.json["round_number"] == model.version + 1, response
        return response.json

    def complete_round(self, server):
        first, second, admin = self._connect(server)
        self._check_model(model := first.fetch_model(), self.version)
        receipts = [
            self._pending_receipt or self._submit_update(first, model),
            self._submit_update(second, model),
        ]
        path = f"/v1/model?after_version={self.version}&wait=1"
        wait_until(lambda: first.request("GET", path).status == 200, TIMEOUT_SECONDS)
        self.version += 1
        self._check_model(model := first.fetch_model(), self.version)
        for member in (first, second):
            assert member.put_evaluation(model).status == 204
        report = admin.wait_for_report(self.version)
        assert report["digest"] == model.digest
        update_ids = [receipt["update_id"] for receipt in receipts]
        assert sorted(update["update_id"] for update in report["updates"]) == update_ids
        self._json_by_path[2, f"/v1/reports/{self.version}?revision={report['revision']}"] = report
        for index, receipt in enumerate(receipts):
            path = f"/v1/updates/{receipt['update_id']}"
            self._json_by_path[index, path] = receipt | {"state": "committed"}
        self._decide_candidate(first, second, admin)
        self._pending_receipt = self._submit_update(first, model)

    def _decide_candidate(self, first, second, admin):
        if notice := find_notice(first):
            for member in (first, second):
                assert put_pair(member, notice, 0.9, 0.8).status in (204, 410)
            path = f"/v1/candidates/{notice.number}"
            wait_until(lambda: admin.request("GET", path).status == 200, TIMEOUT_SECONDS)
        response = first.request("GET", "/v1/release")
        if response.status == 200:
            path = f"/v1/releases/{response.headers['Layerfair-Release']}"
            self._json_by_path.setdefault((2, path), admin.get_json(path))

    def check_server(self, server, is_complete=False, may_be_unavailable=False):
        """Check the latest data, and a sample or all of the earlier reports and receipts."""
        apis = self._connect(server)

        def read_path(api_index, path):
            api = apis[api_index]
            response = (api.try_request if may_be_unavailable else api.request)("GET", path)
            assert response is None or response.status == 200, (path, response)
            return response

        if response := read_path(0, "/v1/model"):
            version, digest = (response.headers[f"Layerfair-{n}"] for n in ("Version", "Digest"))
            self._check_model(RawModel(int(version), digest, response.body), self.version)
        elif may_be_unavailable:
            return
        for version in range(self.version - RETAINED_VERSION_COUNT + 1, self.version):
            if response := read_path(2, f"/v1/admin/versions/{version}/model"):
                assert hashlib.sha256(response.body).hexdigest() == self._digest_by_version[version]
        if response := read_path(0, "/v1/release"):
            number, digest = (response.headers[f"Layerfair-{n}"] for n in ("Release", "Digest"))
            assert hashlib.sha256(response.body).hexdigest() == digest
            paths = (path for _, path in self._json_by_path if path.startswith("/v1/releases/"))
            assert int(number) >= max(int(path.rpartition("/")[2]) for path in paths)
        pending_key = (0, f"/v1/updates/{self._pending_receipt['update_id']}")
        expected = self._json_by_path | {pending_key: self._pending_receipt}
        keys = list(expected)
        if not is_complete:
            keys = keys[-_SAMPLED_PATH_COUNT:] + self._generator.sample(keys, _SAMPLED_PATH_COUNT)
        for key in keys:
            if response := read_path(*key):
                assert json.loads(response.body) == expected[key], key
