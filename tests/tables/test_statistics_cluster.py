"""Statistics on running servers: through faults, a backup and a move."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pandas as pd
import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import add_credential, read_json, run_command
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi

from layerfair.client.errors import ApiError
from layerfair.errors import LayerfairError
from layerfair.tables import Preprocessing, StatisticsClient


def create_table(seed):
    generator = np.random.default_rng(seed)
    row_count = 40 + 30 * seed
    channels = generator.choice(["web", "atm", f"own-{seed}"], row_count)
    return pd.DataFrame({"amount": generator.lognormal(3, 1, row_count), "channel": channels})


def contribute(kit, name, seed, **options):
    with StatisticsClient(kit) as client:
        return client.contribute_table(name, create_table(seed), **options)


def check_result(result, seeds):
    rows = pd.concat(map(create_table, seeds))
    assert (result.member_count, result.row_count) == (len(seeds), len(rows))
    assert result.numeric["amount"].mean == pytest.approx(rows.amount.mean(), rel=1e-13)
    assert result.numeric["amount"].variance == pytest.approx(rows.amount.var(ddof=0), rel=1e-13)
    expected = rows.channel.value_counts()[["web", "atm"]].to_dict()
    assert result.categorical["channel"].frequencies == expected


def list_contribution_files(cluster):
    return list(cluster.directory.glob("servers/*/data/shards-v1/**/statistics-*"))


def test_commands_pool_the_tables_once_although_a_server_is_lost(tmp_path):
    with start_cluster(tmp_path / "cluster", server_count=3, member_count=4) as cluster:
        admin_kit, kits = cluster.admin_kit, list(cluster.member_kits.values())
        options = ("--histogram", "amount=10,50", "--categorical", "channel", "--min-members", 3)
        run_command(admin_kit, "statistics", "request", "march", *options)
        create_table(0).to_csv(path := tmp_path / "table.csv", sep=";", decimal=",")
        run_command(kits[0], "statistics", "contribute", "march", path)
        error = run_command(admin_kit, "statistics", "publish", "march", expected_code=1)
        assert "contributions of 1 member, and need 3" in error
        with ThreadPoolExecutor() as executor:
            seeds = [0, 1, 2, 3] * 2
            list(executor.map(lambda seed: contribute(kits[seed], "march", seed), seeds))
        assert read_json(kits[0], "statistics", "list")[0]["member_count"] == 4
        assert list_contribution_files(cluster)
        cluster.servers[0].wipe()

        def publish(_):
            return run_command(admin_kit, "statistics", "publish", "march")

        with ThreadPoolExecutor() as executor:
            first_output, second_output = executor.map(publish, range(2))
        assert first_output == second_output
        assert "own-" not in first_output
        with StatisticsClient(kits[1]) as client:
            check_result(result := client.fetch_result("march"), range(4))
        rows = pd.concat(map(create_table, range(4)))
        expected_counts = np.histogram(rows.amount, [0, 10, 50, np.inf])[0].tolist()
        assert result.numeric["amount"].histogram.counts == expected_counts
        actions = [entry["action"] for entry in read_json(admin_kit, "audit")]
        assert [a for a in actions if "statistics" in a] == [
            "statistics.request",
            "statistics.publish",
        ]
        run_command(kits[0], "statistics", "export", "march", tmp_path / "preprocessing.json")
        features = Preprocessing.from_json((tmp_path / "preprocessing.json").read_bytes())
        assert features.feature_names == ["amount", "channel=atm", "channel=web"]
        amounts = features.transform(rows)[:, 0]
        assert (amounts.mean(), amounts.std()) == pytest.approx((0, 1), abs=1e-5)
        contribute(kits[1], "march", 1)  # The retry of a contribution whose reply was lost.
        with pytest.raises(ApiError, match="published without this contribution"):
            contribute(kits[1], "march", 9)
        wait_until(lambda: not list_contribution_files(cluster), timeout=120)


def test_replacement_revocation_and_differencing(tmp_path):
    with (
        start_cluster(tmp_path, member_count=5) as cluster,
        StatisticsClient(cluster.admin_kit) as admin,
    ):
        kits = list(cluster.member_kits.values())
        for name in ("first", "second", "third"):
            admin.create_request(name, ["amount"], ["channel"], min_member_count=3)
        with pytest.raises(ApiError, match="'first' are open; choose another name"):
            admin.create_request("first", ["age"])
        mistake = contribute(kits[0], "first", 9)
        with pytest.raises(ApiError, match="has contributed other values"):
            contribute(kits[0], "first", 0)
        contribute(kits[0], "first", 0, replace=True)
        body = mistake.model_dump_json().encode()
        delayed = RawApi(kits[0]).request("PUT", "/v1/statistics/first/contribution", body)
        assert delayed.problem == (409, "conflict")
        for seed in range(1, 5):
            contribute(kits[seed], "first", seed)
        run_command(cluster.admin_kit, "member", "revoke", "member-005")
        with pytest.raises(LayerfairError, match="4 of at least 3 members have contributed"):
            admin.fetch_result("first")
        check_result(admin.publish_result("first"), range(4))

        for seed in range(3):
            contribute(kits[seed], "second", seed)
        with pytest.raises(ApiError, match="and 'first' would disclose the values of fewer than 3"):
            admin.publish_result("second")
        with StatisticsClient(kits[3]) as client:  # One changed value is a difference too.
            (table := create_table(3)).loc[0, "amount"] = 1e6
            client.contribute_table("second", table)
            with pytest.raises(ApiError, match="the values of 'member-004' multiply"):
                admin.publish_result("second")
            table.loc[0, "amount"] = 100
            client.contribute_table("second", table, replace=True)
        with pytest.raises(ApiError, match="in column 'amount', the difference"):
            admin.publish_result("second")
        contribute(kits[3], "second", 3, replace=True)
        assert admin.publish_result("second") == admin.fetch_result("first")

        admin.create_request("extreme", ["net amount"], min_member_count=3)
        for index, kit in enumerate(kits[:4]):
            table = create_table(index).rename(columns={"amount": "net amount"})
            table.loc[0, "net amount"] = 1e7 if index == 3 else 5
            with StatisticsClient(kit) as client:
                client.contribute_table("extreme", table)
        with pytest.raises(ApiError, match="--allow-extreme 'net amount'"):
            admin.publish_result("extreme", allow_extreme=["amount"])
        options = ("--allow-extreme", "amount", "--allow-extreme", "net amount")
        run_command(cluster.admin_kit, "statistics", "publish", "extreme", *options)
        assert admin.fetch_result("extreme").numeric["net amount"].variance > 1e9

        with pytest.raises(ApiError, match="published, which is final"):
            admin.cancel_request("first")
        contribute(kits[0], "third", 0)
        admin.cancel_request("third")
        with pytest.raises(ApiError, match="'third' are cancelled"):
            contribute(kits[0], "third", 0)
        assert [item.member_count for item in admin.list_requests()] == [4, 4, 0, 4]


def test_contributions_survive_a_restore_and_a_move(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        kits = list(source.member_kits.values())
        with StatisticsClient(source.admin_kit) as admin:
            admin.create_request("march", ["amount"], ["channel"], min_member_count=3)
        contribute(kits[0], "march", 0)
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
    with ExitStack() as stack:
        restored = restore_cluster(
            source, tmp_path / "backup", tmp_path / "restored", server_count=1
        )
        kits = list(stack.enter_context(restored).member_kits.values())
        contribute(kits[1], "march", 1)
        finish_move(target := prepare_move(stack, restored, tmp_path / "moved", 1))
        contribute(target.member_kits["member-003"], "march", 2)
        with StatisticsClient(target.admin_kit) as admin:
            check_result(admin.publish_result("march"), range(3))


def test_restores_repeat_later_publications(tmp_path):
    """The second restore has only the first one's directory."""
    with (
        start_cluster(tmp_path / "source", member_count=4) as source,
        StatisticsClient(source.admin_kit) as admin,
    ):
        kits = list(source.member_kits.values())
        admin.create_request("open", ["amount"], ["channel"], min_member_count=3)
        admin.create_request("other", ["amount"], ["channel"], min_member_count=3)
        for seed in range(3):
            contribute(kits[seed], "open", seed)
            contribute(kits[seed], "other", seed)
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        contribute(kits[3], "open", 3)
        admin.create_request("later", ["amount"], min_member_count=3)
        for seed in range(4):
            contribute(kits[seed], "later", seed)
        results = {name: admin.publish_result(name) for name in ("open", "later")}
    for name in ("first", "second"):
        restored = restore_cluster(source, tmp_path / "backup", tmp_path / name, server_count=1)
        with restored, StatisticsClient(restored.admin_kit) as admin:
            assert {key: admin.fetch_result(key) for key in results} == results
            with pytest.raises(ApiError, match="would disclose the values of fewer than 3"):
                admin.publish_result("other")
            member = RawApi(restored.member_kits["member-001"])
            assert member.request("GET", "/v1/admin/statistics/open/publication").status == 403
        shutil.rmtree(source.directory)
        source = restored


def test_restore_repeats_a_publication_with_an_unlinked_kit(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with start_cluster(tmp_path / "source") as source:
        named_kit = add_credential(source.admin_kit, "alice", "administrator")
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        with StatisticsClient(shutil.copytree(named_kit, tmp_path / "kit")) as admin:
            admin.create_request("march", ["amount"], min_member_count=3)
            for seed, kit in enumerate(source.member_kits.values()):
                contribute(kit, "march", seed)
            result = admin.publish_result("march")
    restored = restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1)
    with restored, StatisticsClient(restored.admin_kit) as admin:
        assert admin.fetch_result("march") == result
