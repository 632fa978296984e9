"""Drive rounds and candidates through the HTTP API, with scores that a test chooses."""

import hashlib
import json

import numpy as np
from support.cluster import start_cluster, wait_until
from support.raw_api import RawApi, RawModel, connect_members

from layerfair.protocol.release_headers import parse_candidate_notice
from layerfair.tensors.step_file import apply_step_files


def start_release_cluster(directory, weights=None, **settings):
    defaults = {"round_seconds": 0.01, "evaluation_timeout": 0, "release_interval": 2}
    return start_cluster(directory / "cluster", weights, **defaults | settings)


def create_scores(digest, accuracy):
    return {"digest": digest, "loss": 1 - accuracy, "accuracy": accuracy, "sample_count": 10_000}


def download_weights(api, path, *held):
    """Return the verified model at `path`, and the response, which may be steps from `held`."""
    query = f"?held_digest={','.join(model.digest for model in held)}" if held else ""
    response = api.request("GET", path + query)
    assert response.status == 200, response
    content, headers = response.body, response.headers
    if base_digest := headers["Layerfair-Base-Digest"]:
        base = next(model for model in held if model.digest == base_digest)
        apply_step_files(memoryview(content), values := np.frombuffer(base.content, "u1").copy())
        content = values.tobytes()
    assert hashlib.sha256(content).hexdigest() == headers["Layerfair-Digest"]
    return RawModel(
        int(headers["Layerfair-Version"]), headers["Layerfair-Digest"], content
    ), response


def put_pair(member, notice, candidate_accuracy, release_accuracy):
    body = {"candidate": create_scores(notice.digest, candidate_accuracy)}
    if notice.release_digest:
        body["release"] = create_scores(notice.release_digest, release_accuracy)
    path = f"/v1/candidates/{notice.number}/evaluation"
    return member.request("PUT", path, json.dumps(body).encode())


def find_notice(member):
    return parse_candidate_notice(member.request("GET", "/v1/model").headers.get)


class ReleaseDriver:
    def __init__(self, cluster, server_index=0):
        self.members = connect_members(cluster, server_index)
        self.member = self.members[0]
        self.admin = RawApi(cluster.admin_kit, server_index)
        self.versions = {}
        self.create_delta = lambda model: model.create_delta(model.version)

    def get_status(self, api=None):
        return (api or self.admin).get_json("/v1/status")["releases"]

    def complete_round(self, accuracy=0.8, loss=0.5):
        base = self.member.fetch_model()
        response = self.member.put_update(f"u{base.version}", base, self.create_delta(base))
        assert response.status == 200, response
        model = self.member.fetch_model(response.json["round_number"] - 1)
        for member in self.members:
            assert member.put_evaluation(model, accuracy=accuracy, loss=loss).status == 204
        self.member.wait_for_report(model.version)
        self.versions[model.version] = model
        return model

    def open_candidate(self):
        """Complete rounds until a candidate is due, and return its notice."""
        while not (notice := find_notice(self.member)):
            model, status = self.complete_round(), self.admin.get_json("/v1/status")
            release, last = status["releases"]["current"], status["releases"]["last_candidate"]
            is_built = release and release["version"] >= (status["replacement_version"] or 0)
            age = model.version - (last["version"] if last else 0)
            if is_built and age >= status["settings"]["release_interval"]:
                return wait_until(lambda: find_notice(self.member))
        return notice

    def decide_candidate(self, candidate_accuracy=0.9, release_accuracy=0.8):
        """Have all members evaluate the next candidate, and return its report."""
        notice = self.open_candidate()
        for index, member in enumerate(self.members):
            offset = index / 97
            response = put_pair(
                member, notice, candidate_accuracy + offset, release_accuracy + offset
            )
            assert response.status == 204, response
        path = f"/v1/candidates/{notice.number}"
        wait_until(lambda: self.admin.request("GET", path).status == 200, interval=0.01)
        return self.admin.get_json(path)

    def fetch_release(self, *held):
        return download_weights(self.member, "/v1/release", *held)[0]
