"""A seeded history of evaluations and administrative changes, driven through the HTTP API.

Each update has its own coordinate of the tensor `tags`, so weights show which updates they include.
"""

import json
import random
from collections import defaultdict
from contextlib import suppress
from http.client import HTTPException
from uuid import uuid4

import numpy as np
import safetensors.numpy
from support.cluster import wait_until
from support.raw_api import RawApi
from support.raw_releases import find_notice

TAG_COUNT = 512
FAULT_POINT = "after_compute_gram"
EVALUATION_KINDS = {
    "matrix": 10,
    "auc": 5,
    "accuracy": 2,
    "one_class": 3,
    "loss_only": 2,
    "failed": 1,
    "no_rows": 1,
}


def create_weights(width=4):
    shapes = {"tags.weight": (1, TAG_COUNT), "other.weight": (2, width)}
    weights = {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}
    weights["other.weight"] += np.arange(2 * width).reshape(2, width)
    return weights


def list_tags(model):
    return set(np.flatnonzero(np.abs(model.weights["tags.weight"]) > 1e-7).tolist())


class RetryingApi(RawApi):
    """A server closes its connections when it loads a replacement, and then answers 503."""

    def request(self, *arguments):
        def send_once():
            with suppress(OSError, HTTPException):
                response = RawApi.request(self, *arguments)
                return response.status not in (429, 503) and response

        return wait_until(send_once)


class EvaluationGenerator:
    def __init__(self, member_ids, seed):
        self.random = random.Random(seed)
        self.size_order = self.random.sample(member_ids, len(member_ids))
        self.attendance = {key: self.random.choice((0.15, 0.5, 0.9)) for key in member_ids}

    def draw_members(self):
        member_ids = [key for key, rate in self.attendance.items() if self.random.random() < rate]
        return member_ids or [self.random.choice(list(self.attendance))]

    def draw_key(self, weights):
        return self.random.choices(list(weights), list(weights.values()))[0]

    def draw_evaluation(self, member_id, kind=None, quality=0.7):
        kind = kind or self.draw_key(EVALUATION_KINDS)
        # The members' order by row count is constant, so `largest_members` is unambiguous.
        count = 100 * (1 + self.size_order.index(member_id)) + self.random.randrange(100)
        evaluation = {"loss": self.random.uniform(0.5, 0.55), "sample_count": count}
        if kind in ("failed", "no_rows"):
            return {"loss": None, "sample_count": count * (kind == "failed")}
        if kind == "loss_only":
            return evaluation
        positives = self.random.choice((0, 0, count)) if kind == "one_class" else count // 5
        totals = (count - positives, positives)
        hits = [round(total * (quality + self.random.uniform(-0.1, 0.1))) for total in totals]
        evaluation["accuracy"] = sum(hits) / count
        if kind != "accuracy":
            misses = [total - hit for total, hit in zip(totals, hits, strict=True)]
            evaluation["confusion_matrix"] = [[hits[0], misses[0]], [misses[1], hits[1]]]
        if kind == "auc":
            evaluation["metrics"] = {"auc": quality + self.random.uniform(0, 0.1)}
        return evaluation


class ScoreHistory(EvaluationGenerator):
    def __init__(self, cluster, injector, seed):
        super().__init__(list(cluster.member_kits), seed)
        self.injector = injector
        self.connect(cluster)
        self.models = {0: self.fetch_model()}
        self.version = 0
        # The version that each version continues: None for the first one of a model.
        self.parents = {0: None}
        # The versions of the current model that members may still train on.
        self.first_base_version = 0
        self.evaluations = defaultdict(dict)
        # The latest version, the evaluated version and the member of each evaluation.
        self.arrivals = []
        self.candidate_evaluations = defaultdict(dict)
        # The base version of each tag, and the tags that each version may include.
        self.base_versions, self.allowed_tags = [], {0: set()}

    def connect(self, cluster):
        self.members = {key: RetryingApi(kit) for key, kit in cluster.member_kits.items()}
        self.admin = RetryingApi(cluster.admin_kit)

    def fetch_model(self, after_version=None):
        return next(iter(self.members.values())).fetch_model(after_version)

    def send(self, method, path, body=b"", statuses=(200, 204)):
        content = body if isinstance(body, bytes) else json.dumps(body).encode()
        response = self.admin.request(method, f"/v1/admin/{path}?request_id={uuid4()}", content)
        assert response.status in statuses, response
        return response

    def list_lineage(self, version):
        """Return the versions up to `version` that are neither discarded nor replaced."""
        return [] if version is None else [*self.list_lineage(self.parents[version]), version]

    def list_evaluations(self, versions):
        return {
            key: [self.evaluations[v][key] for v in versions if key in self.evaluations[v]]
            for key in self.members
        }

    def list_states(self, version, since):
        """Return the evaluations of `version` and its ancestors at each time from `since` on."""
        states, arrived = [], set()
        evaluations = self.list_evaluations(self.list_lineage(version))
        for latest_version, *key in self.arrivals:
            for is_included in (False, True):
                arrived |= {tuple(key)} if is_included else set()
                if latest_version >= since:
                    states.append(
                        {
                            member_id: [e for e in items if (e["version"], member_id) in arrived]
                            for member_id, items in evaluations.items()
                        }
                    )
        return states

    def evaluate(self, member_id, version, kind=None):
        """Send and return an evaluation. Only a member's first one of `version` counts."""
        evaluation = self.draw_evaluation(member_id, kind) | {"digest": self.models[version].digest}
        path = f"/v1/evaluations/{version}"
        response = self.members[member_id].request("PUT", path, json.dumps(evaluation).encode())
        assert response.status == 204, response
        self.evaluations[version].setdefault(member_id, evaluation | {"version": version})
        self.arrivals.append((self.version, version, member_id))
        return evaluation

    def draw_recent_version(self):
        return self.random.randint(max(self.first_base_version, self.version - 4), self.version)

    def submit_updates(self):
        """Return the tags of the updates that were acknowledged and not superseded."""
        tags = {}
        for member_id in [*self.draw_members(), self.random.choice(list(self.members))]:
            is_late = tags and self.random.random() < 0.25
            model = self.models[self.draw_recent_version() if is_late else self.version]
            delta = {name: np.zeros_like(array) for name, array in model.weights.items()}
            delta["tags.weight"][0, tag := len(self.base_versions)] = 0.01
            delta["other.weight"] += 0.01
            self.base_versions.append(model.version)
            headers = {"Layerfair-Evaluation": json.dumps(self.evaluate(member_id, model.version))}
            response = self.members[member_id].put_update(f"u{tag}", model, delta, headers)
            assert response.status == 200, response
            tags[member_id] = tag
        return set(tags.values())

    def publish_version(self, event):
        """Close a round with `event`, and return the tags of its updates."""
        self.send("PATCH", "settings", {"paused": True, "evaluation_timeout": 3600})
        tags, number = self.submit_updates(), self.version + 1
        if event == "rollback":
            retained = [v for v in self.models if v >= self.list_lineage(self.version)[0]]
            self.send(
                "POST",
                "rollback",
                {"version": self.random.choice(retained[-self.random.choice((8, 50)) :])},
            )
        elif event == "replacement":
            content = safetensors.numpy.save(create_weights(self.random.choice((4, 5))))
            self.send("PUT", "model", content)
            self.first_base_version = number
        elif event == "rejection":
            self.injector.arm(FAULT_POINT, "fail_always")
            self.send("PATCH", "settings", {"paused": False})
            wait_until(lambda: self.admin.get_json("/v1/status")["open_round"] > number)
            # A round that restores a version computes nothing, so it may be published already.
            is_rejected = self.send("POST", f"rounds/{number}/reject", statuses=(204, 409))
            tags = set() if is_rejected.status == 204 else tags
        else:
            self.send("PATCH", "settings", {"paused": False})
        self.models[number], self.version = self.fetch_model(self.version), number
        if event == "rejection":
            self.injector.disarm(FAULT_POINT, "fail_always")
        return tags

    def commit_round(self, event):
        """Publish and commit the next version, and return its report."""
        tags, number = self.publish_version(event), self.version
        first_id = self.draw_members()[0]
        self.send("PATCH", "settings", {"paused": True})  # The guard could close the next round.
        self.evaluate(first_id, number, "failed" if event == "failure" else None)
        self.send("PATCH", "settings", {"evaluation_timeout": 0})
        report = self.admin.wait_for_report(number)
        parent = number - 1 if report["restored_version"] is None else report["restored_version"]
        if report["restored_release"] is not None:
            parent = report["restore_release"]["version"]
        self.parents[number] = None if event == "replacement" else parent
        lineage = self.list_lineage(self.parents[number])
        tags = {tag for tag in tags if self.base_versions[tag] in lineage}
        self.allowed_tags[number] = tags | (self.allowed_tags[parent] if lineage else set())
        return report

    def continue_restored(self, cluster):
        """Continue on a restored backup of the latest version, and return the first report."""
        self.connect(cluster)
        model, previous = self.fetch_model(), self.version
        number = self.version = self.first_base_version = model.version
        self.models[number], self.parents[number] = model, previous
        self.allowed_tags[number] = self.allowed_tags[previous]
        for member_id, evaluation in self.evaluations[previous].items():  # Of the same digest.
            self.evaluations[number][member_id] = evaluation | {"version": number}
            self.arrivals.append((number, number, member_id))
        return self.admin.wait_for_report(number)

    def send_late_evaluations(self, event):
        for member_id in self.members if event == "failure" else self.draw_members():
            self.evaluate(member_id, self.version, "failed" if event == "failure" else None)
        for member_id in self.random.sample(list(self.members), 2):
            self.evaluate(member_id, self.draw_recent_version())

    def evaluate_candidate(self):
        qualities = self.random.choice(((0.8, 0.7), (0.8, 0.7), (0.5, 0.8), (0.7, 0.7)))
        for member_id in self.draw_members() + self.draw_members():
            # Drawn unconditionally, so that the later draws do not depend on the open candidate.
            kind = self.draw_key(EVALUATION_KINDS)
            evaluations = [self.draw_evaluation(member_id, kind, quality) for quality in qualities]
            if not (notice := find_notice(member := self.members[member_id])):
                continue
            digests = {"candidate": notice.digest, "release": notice.release_digest}
            pair = {
                name: evaluation | {"digest": digest}
                for (name, digest), evaluation in zip(digests.items(), evaluations, strict=True)
                if digest
            }
            path = f"/v1/candidates/{notice.number}/evaluation"
            response = member.request("PUT", path, json.dumps(pair).encode())
            assert response.status in (204, 410), response
            if response.status == 204:
                self.candidate_evaluations[notice.number][member_id] = pair
