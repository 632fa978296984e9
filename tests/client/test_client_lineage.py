"""In random histories, local tensors have the trainings that the version descends from."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from layerfair._support.ranges import join_ranges
from layerfair.client import Model
from layerfair.client.lineage import read_lineage, record_update_round
from layerfair.client.member import LocalModel
from layerfair.client.outbox import get_update_id
from layerfair.client.version_tensors import track_local_tensors

STEP_COUNT = 40


class TrainingSet(LocalModel):
    """Its local tensor has a flag for each training that it includes."""

    def __init__(self):
        self.flags = np.zeros(STEP_COUNT, np.int8)

    def get_local_weights(self):
        return {"flags": self.flags.copy()}

    def stage_local_weights(self, local_weights):
        self.flags = local_weights["flags"].copy()


@pytest.mark.parametrize("seed", range(40))
def test_local_tensors_follow_rollbacks_and_late_updates(tmp_path, seed):
    generator, local_model = random.Random(seed), TrainingSet()
    status = {"discarded_versions": (), "restores": []}
    client = SimpleNamespace(
        transport=SimpleNamespace(state_directory=tmp_path),
        get_status=lambda: status,
        get_receipt=lambda *_: None,
    )
    trainings_by_version, pending, base_version, last_base_version = [set()], set(), None, -1
    prerequisites = {}  # By accepted training: those in the tensors from which it started.
    for step in range(STEP_COUNT):
        version, action = len(trainings_by_version) - 1, generator.random()
        if action < 0.15:
            target = generator.randint(0, version)
            trainings_by_version.append(trainings_by_version[target])
            ranges = [*status["discarded_versions"], (target + 1, version)]
            status["discarded_versions"], pending = join_ranges(ranges), set()
            status["restores"].append((version + 1, target))
        elif action < 0.45:
            trainings_by_version.append(trainings_by_version[-1] | pending)
            pending = set()
        elif base_version is not None:
            local_model.flags[step] = 1
            record_update_round(tmp_path, base_version, version + 1)
            if not any(a <= base_version <= b for a, b in status["discarded_versions"]):
                pending.add(step)
                prerequisites[step] = prerequisites.keys() & set(np.flatnonzero(local_model.flags))
            base_version = None
        elif version > last_base_version:
            track_local_tensors(
                client, local_model, Model(version, f"{version:064}", {}), may_substitute=False
            )
            included = trainings_by_version[-1] | pending
            expected = {training for training in included if prerequisites[training] <= included}
            assert prerequisites.keys() & set(np.flatnonzero(local_model.flags)) == expected
            last_base_version = version
            base_version = version if generator.random() < 0.8 else None


@pytest.mark.parametrize("is_resent", [False, True])
@pytest.mark.parametrize("is_restored_twice", [False, True])
def test_update_of_a_renumbered_round_is_in_its_first_version(
    tmp_path, is_resent, is_restored_twice
):
    """The backup holds version 2 before its commit, so that round's receipts are renumbered."""
    status, receipts, local_model = {"restores": []}, {}, TrainingSet()
    client = SimpleNamespace(
        transport=SimpleNamespace(state_directory=tmp_path),
        get_status=lambda: status,
        get_receipt=lambda update_id, _: receipts.get(update_id),
    )

    def load_version(version):
        track_local_tensors(
            client, local_model, Model(version, f"{version:064}", {}), may_substitute=False
        )

    for version in range(3):
        load_version(version)
    status["restores"] = [(102, 2), (202, 102)] if is_restored_twice else [(202, 2)]
    receipts[get_update_id(1, f"{1:064}", 1)] = SimpleNamespace(state="committed", round_number=202)
    if is_resent:
        record_update_round(tmp_path, 1, 202)
    for version, target in ((203, 1), (204, 2)):
        status["restores"].append((version, target))
        load_version(version)
        assert read_lineage(tmp_path, version, status).includes_trained_state(1) == (target == 2)


def test_repeated_records_of_one_update_evict_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.client.lineage._MAX_LATE_UPDATE_COUNT", 3)
    record_update_round(tmp_path, 1, 3)
    for round_number in (7, 107, 7):
        record_update_round(tmp_path, 5, round_number)
    assert read_lineage(tmp_path, 107, {}).round_by_base_version == {1: 3, 5: 7}
