"""A cluster whose two rural members send references, and are then absent until they are overdue."""

import base64
import json
import threading
from contextlib import contextmanager

import numpy as np
import pytest
from support.cluster import wait_until
from support.raw_api import RawApi

from layerfair import Client, Evaluation
from layerfair.aggregation import AggregationSettings
from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.protocol.stand_in_tasks import TASK_PATH
from layerfair.tensors.reference_file import decode_reference
from layerfair.tensors.stand_in_targets import compute_targets, decode_targets

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("layerfair.torch")
nn = torch.nn

PRESENT_IDS = ["city-1", "city-2", "city-3"]
ABSENT_IDS = ["rural-1", "rural-2"]
ALL_IDS = PRESENT_IDS + ABSENT_IDS
# The members that attend only round 1 are overdue on this version.
OVERDUE_VERSION = int(AggregationSettings().staleness_half_life) + 1
EVALUATION = Evaluation(0.5, 0.8, 100)


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Linear(8, 64), nn.BatchNorm1d(64), nn.Tanh(), nn.Linear(64, 64), nn.Linear(64, 2)
    )


def create_rows(member_id):
    generator = np.random.default_rng(list(member_id.encode()))
    return (generator.standard_normal((600, 8)) + 3 * (member_id in ABSENT_IDS)).astype(np.float32)


def compute_outputs(weights, rows):
    model = create_model().eval()
    model.load_state_dict({name: torch.tensor(array) for name, array in weights.items()})
    with torch.no_grad():
        return model(torch.tensor(rows)).numpy()


def write_initial_model(path, has_program):
    """No example inputs are inferred for a `forward` with two parameters."""
    model = create_model()
    if not has_program:
        model.forward = lambda features, unused: None
    adapter.save_initial_model(model, path)
    return path


def create_cluster(directory, has_program=False, server_count=1, model_path=None):
    directory.mkdir(parents=True, exist_ok=True)
    path = model_path or write_initial_model(directory / "initial.safetensors", has_program)
    rounds = RoundSettings(
        round_seconds=0.01, evaluation_timeout=0, release_interval=1000, report_visibility="named"
    )
    member_ids = PRESENT_IDS + ABSENT_IDS
    return LocalCluster.create(
        directory, path, server_count, member_ids, rounds=rounds, cpu_count=2
    )


@contextmanager
def run_worker_thread(kit, model=None):
    stop, errors = threading.Event(), []

    def run_worker():
        try:
            adapter.run_worker(kit, model, stop=stop)
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=run_worker)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    assert errors == []


class Federation:
    """Runs one round at a time, with updates that move the model in a common direction."""

    def __init__(self, cluster, member_kits=None):
        self.cluster, self.admin = cluster, Transport(cluster.admin_kit)
        kits = member_kits or cluster.member_kits
        self.clients = {member_id: Client(kit) for member_id, kit in kits.items()}
        self.deltas, self.reports, self.weights = {}, [], []
        self.fetch_model()

    def fetch_model(self, after_version=None):
        self.model = self.clients[PRESENT_IDS[0]].fetch_model(after_version, timeout=120)
        self.weights.append(self.model.weights)
        self.clients[PRESENT_IDS[0]].submit_evaluation(self.model, EVALUATION)

    def apply_action(self, method, path, body):
        query = {"request_id": f"{self.model.version}-{np.random.default_rng().integers(2**60)}"}
        return self.admin.request_json(method, f"/v1/admin/{path}", body=body, query=query)

    def run_round(self, member_ids=PRESENT_IDS, evaluations=None):
        """Return the round's report. `evaluations` replaces `EVALUATION`, by member ID."""
        self.apply_action("PATCH", "settings", {"min_updates": len(member_ids)})
        version = self.model.version
        for member_id in member_ids:
            common, own = (
                np.random.default_rng(0),
                np.random.default_rng([version, *member_id.encode()]),
            )
            delta = {
                name: np.array(
                    0.003
                    * ("weight" in name)
                    * (common.normal(size=a.shape) + own.normal(size=a.shape)),
                    np.float32,
                )
                for name, a in sorted(self.model.published_weights.items())
            }
            receipt = self.clients[member_id].submit_delta(
                self.model, delta, (evaluations or {}).get(member_id, EVALUATION), timeout=120
            )
            self.deltas[member_id, receipt.update_id] = delta
        self.fetch_model(version)
        client = self.clients[PRESENT_IDS[0]]
        self.reports.append(
            wait_until(lambda: client.get_report(self.model.version), interval=0.01)
        )
        return self.reports[-1]

    def send_references(self, member_ids):
        """Release the latest version, and send the members' references."""
        self.apply_action("POST", "releases", {"version": self.model.version})
        release = self.clients[PRESENT_IDS[0]].fetch_release()
        for member_id in member_ids:
            assert self.clients[member_id].submit_reference(create_rows(member_id))
        return release

    def run_until_overdue(self, sender_ids=PRESENT_IDS + ABSENT_IDS):
        last_version = self.model.version + OVERDUE_VERSION
        self.run_round(PRESENT_IDS + ABSENT_IDS)
        release = self.send_references(sender_ids)
        while self.model.version < last_version:
            self.run_round()
        return release

    def get_task(self):
        return self.admin.request_json("GET", TASK_PATH)

    def wait_for_result(self):
        wait_until(lambda: self.get_task() is None, timeout=180)

    def read_files(self):
        body = {"member_ids": PRESENT_IDS + ABSENT_IDS}
        return self.apply_action("POST", "stand-in/references", body)

    def list_reference_ids(self):
        return sorted(self.read_files()["references"])

    def count_shards(self, kind):
        directory = self.cluster.servers[0].data_directory / "shards-v1"
        return len(list(directory.rglob(f"{kind}-*")))


def put_result(kit, task, member_ids=(), content=b"", **fields):
    summary = {"base_version": task["request"]["version"], "member_ids": list(member_ids)}
    result = {key: task[key] for key in ("digest", "revocation_token")} | {"summary": summary}
    document = json.dumps(result | fields).encode()
    api = kit if isinstance(kit, RawApi) else RawApi(kit)
    headers = {"Layerfair-Result-Size": len(document)}
    return api.request("PUT", "/v1/admin/stand-in/result", document + content, headers)


def get_missing_counts(report):
    return report["stand_in_coverage"]["missing_counts"]


def run_represented_round(federation, member_ids=ABSENT_IDS):
    federation.wait_for_result()
    version, report = federation.model.version, federation.run_round()
    assert report["stand_in"] == {"base_version": version, "member_ids": member_ids}
    assert report["stand_in_coverage"]["step_share"] > 0
    return report


def check_targets(federation, release, member_ids=ABSENT_IDS):
    """The stored targets must be the outputs of `release`."""
    files = federation.read_files()
    assert sorted(files["targets"]) == member_ids
    for member_id, text in files["targets"].items():
        reference = decode_reference(base64.b64decode(files["references"][member_id]))
        expected = compute_targets(
            member_id, reference, lambda rows: compute_outputs(release.weights, rows["0"])
        )
        np.testing.assert_allclose(decode_targets(base64.b64decode(text)), expected, atol=1e-4)
