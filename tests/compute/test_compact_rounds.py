"""Quantized uploads and step downloads through real servers."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
from support.cluster import restart_server, start_cluster, wait_until
from support.commands import run_command
from support.compact import Member, create_weights
from support.injection import wait_until_healthy
from support.members import EVALUATION
from support.raw_api import RawApi, connect_members

from layerfair.client.delta_file import create_delta_file
from layerfair.client.held_model import HeldModel
from layerfair.cluster.local import LocalCluster
from layerfair.config import Limits, RoundSettings
from layerfair.storage.scratch import Scratch
from layerfair.tensors.model_file import write_model
from layerfair.tensors.quantization import round_values

FAST_ROUNDS = {"round_seconds": 0.01, "evaluation_timeout": 0, "step_encoding": "int8"}


def test_models_built_from_steps_equal_whole_downloads(tmp_path):
    with start_cluster(tmp_path, create_weights(), 3, **FAST_ROUNDS) as cluster:
        active, absent, long_absent = (Member(cluster, number) for number in (1, 2, 3))
        assert absent.fetch_model()[1] == long_absent.fetch_model()[1] == 1
        assert absent.fetch_model()[1] == 0
        fractions = [active.complete_round()[1] for _ in range(2)]
        assert 0 < max(fractions) < 0.3
        for server in cluster.servers:
            restart_server(server)
        model, fraction = absent.fetch_model()
        assert fraction == pytest.approx(sum(fractions))
        assert model.weights["tied.weight"].tobytes() == model.weights["float32.weight"].tobytes()
        assert model.weights["norm.count"] == 7

        with HeldModel(active.client.transport.state_directory).path.open("r+b") as file:
            file.seek(50_000)
            file.write(b"corrupt!")
        assert active.fetch_model()[1] == 1
        for _ in range(9):
            model, _ = active.complete_round()
        assert long_absent.fetch_model()[1] == 1

        run_command(cluster.admin_kit, "model", "rollback", 1)
        assert active.fetch_model(model.version)[1] == 1
        assert active.complete_round()[1] < 0.3
        run_command(cluster.admin_kit, "cluster", "set", "step_encoding=float32")
        model, fraction = active.complete_round()
        assert fraction > 0.3
        assert active.raw.wait_for_report(model.version)["step_encoding"] == "float32"


def test_step_download_resumes_until_the_member_is_given_a_newer_version(tmp_path):
    with start_cluster(tmp_path, create_weights(), **FAST_ROUNDS) as cluster:
        active, slow = Member(cluster, 1), connect_members(cluster)[1]
        path = f"/v1/model?held_digest={slow.fetch_model().digest}"
        for _ in range(2):
            model, _ = active.complete_round()
        steps = slow.request("GET", path)
        assert steps.headers["Layerfair-Digest"] == model.digest != steps.headers["ETag"].strip('"')
        active.complete_round()
        for offset in (100, len(steps.body) - 100):
            headers = {"Range": f"bytes={offset}-", "If-Match": steps.headers["ETag"]}
            assert slow.request("GET", path, b"", headers).body == steps.body[offset:]
        assert slow.request("GET", path).headers["Layerfair-Version"] == "3"
        assert slow.request("GET", path, b"", headers).problem == (412, "model_superseded")


@pytest.mark.parametrize("killed_count", [0, 2])
def test_one_round_mixes_encodings_and_conflicts_with_no_update(tmp_path, killed_count):
    weights = {"a.weight": np.zeros(90_001, np.float32), "b.weight": np.zeros(1024, np.float32)}
    bit_counts = {"int4": 4, "int8": 8, "float32": 32}
    generator, decoded = np.random.default_rng(0), []
    shared = {name: generator.standard_t(3, array.size) for name, array in weights.items()}
    with start_cluster(tmp_path, weights, 5, min_updates=3, **FAST_ROUNDS) as cluster:
        for number, (dtype, sign) in enumerate(zip(bit_counts, (1, 1, -1), strict=True), 1):
            for server in cluster.servers[1 : 1 + killed_count] if number == 3 else ():
                server.kill()
            member = Member(cluster, number, upload_dtype=dtype)
            delta = {
                name: (sign * values + generator.standard_normal(values.size)).astype(np.float32)
                for name, values in shared.items()
            }
            member.client.submit_update(member.client.fetch_model(), delta, EVALUATION)
            assert 0 < 8 * member.byte_counts["upload"] / 91_025 - bit_counts[dtype] < 0.3
            decoded.append({name: round_values(v, bit_counts[dtype]) for name, v in delta.items()})
        model, _ = member.fetch_model(0)
        report = RawApi(cluster.admin_kit).wait_for_report(1)
    assert [update["encoding"] for update in report["updates"]] == list(bit_counts)
    assert report["step_bytes"] == member.byte_counts["download"]
    for layer in report["layers"]:
        (name,) = layer["tensor_names"]
        rows = np.array([*(delta[name] for delta in decoded), model.weights[name]], np.float64)
        rows /= np.linalg.norm(rows, axis=1, keepdims=True)
        min_cosine = (rows[:-1] @ rows[-1]).min()
        assert -1e-6 <= min_cosine == pytest.approx(layer["min_cosine"], abs=1e-6)
        assert layer["conflict_count"] == 1
        assert layer["step_bit_count"] < 32


def test_frozen_tensors_never_travel_and_tied_ones_travel_once(tmp_path):
    embedding = np.random.default_rng(0).standard_normal(300_001, np.float32)
    weights = {"base.weight": np.ones(2_000_000, np.float32), "a.bias": np.zeros(3, np.float32)}
    weights |= {"input.weight": embedding, "output.weight": embedding}
    metadata = {
        "layerfair.frozen": json.dumps(["base.weight"]),
        "layerfair.tied": json.dumps([["input.weight", "output.weight"]]),
    }
    write_model(weights, tmp_path / "model", metadata)
    rounds = RoundSettings(**FAST_ROUNDS)
    with LocalCluster.create(
        tmp_path, tmp_path / "model", 1, ["member-001"], rounds=rounds, cpu_count=2
    ) as cluster:
        member = Member(cluster, 1)
        model, _ = member.complete_round()
    assert member.byte_counts["upload"] < 0.54 * embedding.size
    assert member.byte_counts["download"] < 1.04 * embedding.size
    assert (model.weights["base.weight"] == 1).all()
    assert (model.weights["input.weight"] != embedding).any()
    assert (model.weights["input.weight"] == model.weights["output.weight"]).all()


def test_malformed_compact_updates_are_refused_with_the_cause(tmp_path):
    weights = {"a.weight": np.zeros(2000, np.float32), "b.running_mean": np.zeros(2000, np.float32)}
    with start_cluster(tmp_path, weights, round_seconds=1e6) as cluster:
        member = Member(cluster, 1)
        trained = {name: np.full(2000, 1e15 - 1e8, np.float32) for name in weights}
        file = create_delta_file(member.client.fetch_model(), trained, "int4")
        valid, model = (
            safetensors.numpy.load(b"".join(file.iterate_blocks())),
            member.raw.fetch_model(),
        )

        def set_scale(bits, code_pair=0x77):
            blocks = valid["a.weight"].copy()
            blocks[-1] = code_pair
            blocks.view("<u2")[-1, 0] = bits
            return {"a.weight": blocks}

        for tensors, metadata, cause in [
            (set_scale(0x7FC0), {}, "'a.weight' changes by nan"),
            (set_scale(0xFF80), {}, "'a.weight' changes by -inf"),
            (set_scale(0x5800), {}, "at most 1e+15"),
            (set_scale(0x5702), {}, "'a.weight' changes by 1.00056e+15"),
            (set_scale(0x5700, code_pair=0x88), {}, "'a.weight' changes by -1.1259e+15"),
            ({"a.weight": valid["a.weight"][1:]}, {}, "expected shape (32, 34)"),
            ({"a.weight": valid["a.weight"].astype(np.float32)}, {}, "expected U8"),
            ({"b.running_mean": valid["a.weight"]}, {}, "expected shape (2000,)"),
            ({}, {"layerfair.encoding": "int8"}, "expected shape (32, 66)"),
            ({}, {"layerfair.encoding": "int3"}, "received 'int3'"),
            ({}, {"layerfair.aliases": '{"a.weight": "other"}'}, "layerfair.aliases"),
            ({}, {"layerfair.aliases": "[]"}, "layerfair.aliases"),
        ]:
            content = safetensors.numpy.save(valid | tensors, file.header.metadata | metadata)
            response = member.raw.put_update("malformed", model, content)
            assert response.problem == (422, "invalid_update")
            assert cause in response.json["detail"]
        assert member.raw.put_update("valid", model, b"".join(file.iterate_blocks())).status == 200


def test_a_degraded_round_without_disk_space_leaves_no_copy_of_an_update(tmp_path):
    limits = Limits(reserved_disk_bytes=int(0.7 * shutil.disk_usage(tmp_path).free))
    weights = {"a.weight": np.zeros(90_001, np.float32)}
    with start_cluster(
        tmp_path, weights, 3, min_updates=2, limits=limits, **FAST_ROUNDS
    ) as cluster:
        wait_until_healthy(cluster)
        scratches = [Scratch(server.data_directory) for server in cluster.servers]
        first, second, _ = connect_members(cluster)
        model = first.fetch_model()
        assert first.put_update("before", model).status == 200
        cluster.servers[2].kill()
        wait_until(lambda: second.put_update("after", model).status == 200)
        assert first.fetch_model(after_version=0).weights["a.weight"].any()
        assert not any(path.stat().st_size for s in scratches for path in s.tiles.iterdir())
        shards = cluster.servers[0].data_directory.glob("shards-v1/sealed/update-*")
        object_ids = {path.name.partition(".")[0] for path in shards}
    assert len(object_ids) == 2
    assert not object_ids & {path.name for path in Path("/dev/shm").rglob("update-*")}
