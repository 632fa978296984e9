"""A promotion must not silently end the protection of absent members."""

from urllib.parse import urlencode

import numpy as np
from support.cluster import start_cluster
from support.commands import run_command
from support.models import ModelApi, add_model, connect_to_model

from layerfair import Evaluation
from layerfair.client import compare_challenger
from layerfair.protocol.stand_in_tasks import TARGETS_PATH
from layerfair.tensors.reference_file import build_reference, encode_reference
from layerfair.tensors.stand_in_targets import encode_targets


def store_targets(cluster, model_name, member_index):
    """Store the member's reference, and targets for it as a worker would."""
    member, shards = (
        connect_to_model(cluster, model_name)[member_index],
        cluster.servers[0].data_directory / "shards-v1",
    )
    earlier_ids = {path.name.partition(".")[0] for path in shards.rglob("reference-*")}
    rows = {"0": np.random.default_rng(0).standard_normal((1000, 4), np.float32)}
    content = encode_reference(build_reference(rows, "values"))
    assert member.request("PUT", "/v1/reference", content).status == 204
    (reference_id,) = {
        path.name.partition(".")[0] for path in shards.rglob("reference-*")
    } - earlier_ids
    query = {"member_id": member.member_id, "reference_id": reference_id}
    query["release_digest"] = member.fetch_model().digest
    path, content = f"{TARGETS_PATH}?{urlencode(query)}", encode_targets(np.zeros(128, np.float32))
    assert ModelApi(cluster.admin_kit, model_name).request("PUT", path, content).status == 204


def test_promotion_waits_for_absent_members_that_have_a_stand_in_only_in_the_champion(tmp_path):
    with start_cluster(tmp_path, member_count=4, release_approval="manual") as cluster:
        admin, kits = cluster.admin_kit, list(cluster.member_kits.values())
        add_model(cluster, "wide", "--challenges", "default")
        for model_name in ("default", "wide"):
            run_command(admin, "model", "release", 0, "--model", model_name)
        for member_index in (1, 2, 3):
            store_targets(cluster, "default", member_index)

        def refuse_promotion():
            return run_command(admin, "models", "promote", "wide", expected_code=1)

        assert compare_challenger(kits[0], "wide", lambda *_: Evaluation(0.5, 0.8, 100))
        assert "may have forgotten 3 absent members" in refuse_promotion()
        store_targets(cluster, "wide", 1)
        assert "may have forgotten 2 absent members" in refuse_promotion()
        assert compare_challenger(kits[2], "wide", lambda *_: Evaluation(0.5, 0.8, 100))
        run_command(admin, "models", "promote", "wide")
