"""A release loads with the local tensors with which the member evaluated it."""

import pytest
from safetensors.numpy import load_file
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import run_command
from support.torch_models import adapter, nn, torch

from layerfair import Client, Evaluation
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import ConfigurationError, InvalidModelError

LOCAL = {"local_tensors": ["accuracy"]}


def create_model(width=2):
    """Its accuracy is a local tensor, and training leaves the shared ones unchanged."""
    model = nn.Linear(width, 1)
    model.register_buffer("accuracy", torch.full((width,), 0.25))
    return model


def evaluate(model):
    return Evaluation(2 - (accuracy := model.accuracy[0].item()), accuracy, 10_000)


def create_cluster(directory, **settings):
    adapter.save_initial_model(create_model(), path := directory / "initial.safetensors", **LOCAL)
    rounds = RoundSettings(
        round_seconds=0.1, evaluation_timeout=0.2, release_interval=2, **settings
    )
    return LocalCluster.create(directory / "cluster", path, 1, ["a"], rounds=rounds, cpu_count=2)


def train_until(kit_directory, change, is_complete, width=2):
    """Train until `is_complete` holds for the status of the releases, and return that."""
    with Client(kit_directory) as client:

        def run_round():
            version, model = client.fetch_model().version, create_model(width)
            for _ in adapter.iterate_rounds(kit_directory, model, evaluate, once=True, **LOCAL):
                model.accuracy += change * (model.accuracy if change < 0 else 1 - model.accuracy)
            client.fetch_model(after_version=version, timeout=60)
            return is_complete(status := client.get_status()["releases"]) and status

        return wait_until(run_round, timeout=180)


def has_release(number):
    return lambda status: status["current"] and status["current"]["number"] >= number


def has_winner(status):
    return status["recommended_candidate"]


def approve_winner(cluster, status):
    number = status["recommended_candidate"]
    run_command(cluster.admin_kit, "model", "release", "--candidate", number)


def has_decided(number):
    return lambda status: status["last_candidate"] and status["last_candidate"]["number"] >= number


def check_release(kit_directory):
    number = adapter.load_released_model(kit_directory, model := create_model(), 60, **LOCAL)
    with Client(kit_directory) as client:
        report = client.get_release_report(number)
    assert evaluate(model).loss == report["own_result"]["loss"]
    return report


def test_a_winner_keeps_its_tensors_until_it_is_approved(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.client.local_tensors._MAX_WINNER_BYTES", 0, raising=False)
    with create_cluster(tmp_path, release_approval="manual") as cluster:
        kit_directory = cluster.member_kits["a"]
        approve_winner(cluster, train_until(kit_directory, 0.1, has_winner))
        number = train_until(kit_directory, 0.1, has_winner)["recommended_candidate"]
        status = train_until(kit_directory, -0.9, has_decided(number + 4))
        assert len(list(kit_directory.rglob("local-*-*.safetensors"))) <= 4
        check_release(kit_directory)
        approve_winner(cluster, status)
        assert check_release(kit_directory)["number"] == 2


def test_each_release_of_one_digest_has_its_own_tensors_also_after_a_restore(tmp_path):
    with create_cluster(tmp_path) as cluster:
        train_until(kit_directory := cluster.member_kits["a"], 0.05, has_release(1))
        digest = check_release(kit_directory)["digest"]
        train_until(kit_directory, 0.05, has_release(2))
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        report = check_release(kit_directory)
        assert report["digest"] == digest
        train_until(kit_directory, 0.05, has_release(report["number"] + 4))
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored"):
        assert check_release(kit_directory)["origin"] == "backup"


def test_the_release_loads_after_the_new_model_has_replaced_the_local_tensors(tmp_path):
    adapter.save_initial_model(create_model(3), path := tmp_path / "new", **LOCAL)
    with create_cluster(tmp_path, release_approval="manual") as cluster:
        kit_directory = cluster.member_kits["a"]
        approve_winner(cluster, status := train_until(kit_directory, 0.05, has_winner))
        run_command(cluster.admin_kit, "model", "replace", path)
        next(kit_directory.rglob("local.safetensors")).unlink()
        train_until(kit_directory, 0.05, has_decided(status["recommended_candidate"] + 4), width=3)
        check_release(kit_directory)


def test_a_failed_load_changes_nothing(tmp_path):
    model, other_model = create_model(), create_model()
    other_model.weight = nn.Parameter(torch.zeros(3))
    with create_cluster(tmp_path) as cluster:
        train_until(kit_directory := cluster.member_kits["a"], 0.05, has_release(1))
        for load_model in (adapter.load_released_model, adapter.load_latest_model):
            with pytest.raises(InvalidModelError, match="does not match"):
                load_model(kit_directory, other_model, **LOCAL)
    with pytest.raises(TimeoutError):
        adapter.load_latest_model(kit_directory, model, 0.5, **LOCAL)
    assert model.accuracy.tolist() == other_model.accuracy.tolist() == [0.25] * 2


def train_rounds(kit_directory, accuracies, **options):
    """Set the local tensor to each of `accuracies`, and return its values before each training."""
    initial_accuracies, options = [], LOCAL | options
    with Client(kit_directory) as client:
        for accuracy in accuracies:
            version, model = client.fetch_model().version, create_model()
            for _ in adapter.iterate_rounds(kit_directory, model, evaluate, once=True, **options):
                initial_accuracies.append(model.accuracy[0].item())
                model.accuracy.fill_(accuracy)
            client.fetch_model(after_version=version, timeout=60)
    return initial_accuracies


def test_a_released_version_loads_with_the_tensors_of_its_evaluation(tmp_path, monkeypatch):
    with create_cluster(tmp_path, release_approval="manual") as cluster:
        train_rounds(kit_directory := cluster.member_kits["a"], [0.375, 0.5, 0.625])
        run_command(cluster.admin_kit, "model", "release", 1)
        assert check_release(kit_directory)["own_result"]["accuracy"] == 0.375
        monkeypatch.setattr("layerfair.client.version_tensors._MAX_TOTAL_BYTES", 0)
        train_rounds(kit_directory, [0.75] * 3)
        assert len(list(kit_directory.rglob("evaluated-*"))) == 4
        check_release(kit_directory)


def test_an_earlier_version_is_compared_with_the_tensors_of_its_evaluation(tmp_path):
    with (
        create_cluster(tmp_path) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.125], evaluate_candidates=False)
        train_rounds(kit_directory, [0.0625])
        assert wait_until(client.fetch_release).version == 2
        assert check_release(kit_directory)["own_result"]["accuracy"] == 0.5


def test_a_restored_version_is_compared_with_the_tensors_of_its_evaluation(tmp_path):
    with (
        create_cluster(tmp_path) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.125])
        model, failure = create_model(), Evaluation(None, None, 10_000)
        list(adapter.iterate_rounds(kit_directory, model, lambda _: failure, once=True, **LOCAL))
        client.fetch_model(after_version=1, timeout=60)
        train_rounds(kit_directory, [0.0625])
        assert wait_until(client.fetch_release).version == 2
        assert check_release(kit_directory)["own_result"]["accuracy"] == 0.25


def test_an_earlier_version_is_compared_with_the_latest_tensors_if_they_are_better(tmp_path):
    with (
        create_cluster(tmp_path) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625], evaluate_candidates=False)
        train_rounds(kit_directory, [0.75])
        assert wait_until(client.fetch_release).version == 2
        assert check_release(kit_directory)["own_result"]["accuracy"] == 0.75


@pytest.mark.parametrize("later_accuracies", [[0.125], [0.125, 0.0625]])
def test_a_rollback_reverts_the_tensors_that_its_discarded_rounds_trained(
    tmp_path, later_accuracies
):
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.5, *later_accuracies])
        version = client.fetch_model().version
        run_command(cluster.admin_kit, "model", "rollback", 1)
        client.fetch_model(after_version=version, timeout=60)
        adapter.load_latest_model(kit_directory, model := create_model(), **LOCAL)
        assert model.accuracy[0] == 0.5
        assert train_rounds(kit_directory, [0.75, 0.875]) == [0.5, 0.75]
    (path,) = client.transport.state_directory.glob("discarded*.safetensors")
    assert load_file(path)["accuracy"][0] == later_accuracies[-1]


def test_a_release_that_was_never_evaluated_gets_no_discarded_tensors(tmp_path):
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.5])
        base = client.fetch_model()
        trained = {name: array + 0.01 for name, array in base.weights.items()}
        for _ in range(2):  # Versions 2 and 3, of which the member loop sees only the second.
            client.submit_delta(base, trained, evaluate(create_model()))
            base = client.fetch_model(after_version=base.version, timeout=60)
        train_rounds(kit_directory, [0.125], evaluate_candidates=False)
        for command in ("release", "rollback"):
            run_command(cluster.admin_kit, "model", command, 2)
        client.fetch_model(after_version=4, timeout=60)
        adapter.load_released_model(kit_directory, model := create_model(), **LOCAL)
    assert model.accuracy[0] == 0.5


def roll_back(cluster, client, version):
    """Score the latest version first: an aborted round cannot be recovered by a later rollback."""
    client.submit_evaluation(latest := client.fetch_model(), evaluate(create_model()))
    run_command(cluster.admin_kit, "model", "rollback", version)
    return client.fetch_model(after_version=latest.version, timeout=60).version


def publish_without_loop(client):
    """Publish a version with a new digest, which the member loop does not evaluate."""
    base = client.fetch_model()
    trained = {name: array + 0.01 for name, array in base.weights.items()}
    client.submit_delta(base, trained, evaluate(create_model()))
    client.fetch_model(after_version=base.version, timeout=60)


@pytest.mark.parametrize("missed_round_count", [0, 1])
def test_undoing_a_rollback_returns_the_tensors_that_it_discarded(tmp_path, missed_round_count):
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        publish_without_loop(client)
        train_rounds(kit_directory, [0.375, 0.5, 0.625])
        publish_without_loop(client)
        roll_back(cluster, client, 2)
        assert train_rounds(kit_directory, [0.125]) == [0.375]
        other_version = client.fetch_model().version
        roll_back(cluster, client, 5)
        for _ in range(missed_round_count):
            publish_without_loop(client)
        adapter.load_latest_model(kit_directory, model := create_model(), **LOCAL)
        assert model.accuracy[0] == 0.625
        assert train_rounds(kit_directory, [0.75]) == [0.625]
        roll_back(cluster, client, other_version)
        assert train_rounds(kit_directory, [0.875]) == [0.125]


def test_a_member_that_missed_a_rollback_and_its_undoing_keeps_its_tensors(tmp_path):
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625])
        roll_back(cluster, client, 1)
        roll_back(cluster, client, 3)
        publish_without_loop(client)
        assert train_rounds(kit_directory, [0.75]) == [0.625]


def test_a_rollback_before_a_replacement_reverts_the_tensors(tmp_path):
    adapter.save_initial_model(create_model(), path := tmp_path / "new", **LOCAL)
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625])
        version = roll_back(cluster, client, 1)
        run_command(cluster.admin_kit, "model", "replace", path)
        client.fetch_model(after_version=version, timeout=60)
        assert train_rounds(kit_directory, [0.75]) == [0.375]


def test_a_backup_restore_after_a_rollback_keeps_the_tensors_of_the_backup(tmp_path):
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625])
        publish_without_loop(client)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        roll_back(cluster, client, 1)
        assert train_rounds(kit_directory, [0.125]) == [0.375]
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored"):
        assert train_rounds(kit_directory, [0.75]) == [0.625]


def train_late(kit_directory, accuracy, publish_versions):
    """Call `publish_versions` during the training."""
    model = create_model()
    for _ in adapter.iterate_rounds(kit_directory, model, evaluate, once=True, **LOCAL):
        publish_versions()
        model.accuracy.fill_(accuracy)


@pytest.mark.parametrize("is_target_evaluated", [False, True])
def test_a_rollback_reverts_a_late_training_in_a_discarded_round(tmp_path, is_target_evaluated):
    def publish_and_pause():
        publish_without_loop(client)
        run_command(cluster.admin_kit, "cluster", "set", "paused=true")

    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.5])
        train_late(kit_directory, 0.125, publish_and_pause)  # From version 1, in round 3.
        if is_target_evaluated:
            for _ in adapter.iterate_rounds(kit_directory, create_model(), evaluate, **LOCAL):
                break
        client.submit_evaluation(client.fetch_model(), evaluate(create_model()))
        run_command(cluster.admin_kit, "cluster", "set", "paused=false")
        client.fetch_model(after_version=2, timeout=60)
        roll_back(cluster, client, 2)
        assert train_rounds(kit_directory, [0.75]) == [0.5]
        roll_back(cluster, client, 3)
        assert train_rounds(kit_directory, [0.875]) == [0.125]


def test_a_late_training_that_is_applied_after_a_rollback_to_its_base_is_kept(tmp_path):
    def publish_and_roll_back():
        publish_without_loop(client)
        client.submit_evaluation(client.fetch_model(), evaluate(create_model()))
        roll_back(cluster, client, 1)
        client.submit_evaluation(client.fetch_model(), evaluate(create_model()))

    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.5])
        train_late(kit_directory, 0.625, publish_and_roll_back)
        client.fetch_model(after_version=3, timeout=60)
        assert train_rounds(kit_directory, [0.75]) == [0.625]
        assert wait_until(lambda: client.get_report(4))["update_count"] == 1


def test_a_training_is_kept_if_a_restored_backup_applies_its_update(tmp_path):
    with create_cluster(tmp_path, release_approval="manual") as cluster:
        train_rounds(kit_directory := cluster.member_kits["a"], [0.5])
        run_command(cluster.admin_kit, "cluster", "pause")
        train_late(kit_directory, 0.625, lambda: None)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with (
        restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored,
        Client(kit_directory) as client,
    ):
        client.submit_evaluation(base := client.fetch_model(), evaluate(create_model()))
        run_command(restored.admin_kit, "cluster", "resume")
        client.fetch_model(after_version=base.version, timeout=60)
        assert train_rounds(kit_directory, [0.75]) == [0.625]


def check_substitution_is_refused(kit_directory):
    with pytest.raises(ConfigurationError, match="substitute_local_tensors=True"):
        train_rounds(kit_directory, [0.75])
    with pytest.raises(ConfigurationError, match="substitute_local_tensors=True"):
        adapter.load_latest_model(kit_directory, create_model(), **LOCAL)


@pytest.mark.parametrize(
    ("cause", "substitute"), [("expired", 0.625), ("damaged", 0.375), ("deleted", 0.375)]
)
def test_a_rollback_substitutes_missing_tensors_only_on_request(
    tmp_path, monkeypatch, cause, substitute
):
    if cause == "expired":
        monkeypatch.setattr("layerfair.client.version_tensors._MAX_TOTAL_BYTES", 0)
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625, 0.75, 0.875, 0.9375])
        if cause == "damaged":
            next(kit_directory.rglob("evaluated-2-*")).write_bytes(b"damaged")
        elif cause == "deleted":
            next(kit_directory.rglob("evaluated-2-*")).unlink()
        roll_back(cluster, client, 2)
        check_substitution_is_refused(kit_directory)
        assert train_rounds(kit_directory, [0.75], substitute_local_tensors=True) == [substitute]
        assert train_rounds(kit_directory, [0.875]) == [0.75]


def test_a_rollback_to_the_oldest_kept_tensors_needs_no_substitution(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfair.client.version_tensors._MAX_TOTAL_BYTES", 0)
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625, 0.75, 0.875])
        roll_back(cluster, client, 2)
        assert train_rounds(kit_directory, [0.75]) == [0.5]


def test_without_the_discarded_file_an_undone_rollback_needs_a_substitution(tmp_path):
    with (
        create_cluster(tmp_path, release_approval="manual") as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        train_rounds(kit_directory, [0.375, 0.5, 0.625])
        roll_back(cluster, client, 1)
        train_rounds(kit_directory, [0.125])
        next(kit_directory.rglob("discarded-*")).unlink()
        roll_back(cluster, client, 3)
        check_substitution_is_refused(kit_directory)
        assert train_rounds(kit_directory, [0.75], substitute_local_tensors=True) == [0.5]


def test_a_training_is_kept_if_a_restored_backup_applies_its_second_update(tmp_path):
    with create_cluster(tmp_path, release_approval="manual") as cluster:
        train_rounds(kit_directory := cluster.member_kits["a"], [0.5])
        run_command(cluster.admin_kit, "cluster", "pause")
        train_late(kit_directory, 0.125, lambda: None)
        for command in ("revoke", "add"):
            run_command(cluster.admin_kit, "member", command, "a")
        train_late(kit_directory, 0.625, lambda: None)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with (
        restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored,
        Client(kit_directory) as client,
    ):
        client.submit_evaluation(base := client.fetch_model(), evaluate(create_model()))
        run_command(restored.admin_kit, "cluster", "resume")
        version = client.fetch_model(after_version=base.version, timeout=60).version
        assert train_rounds(kit_directory, [0.75]) == [0.625]
        assert client.get_report(version)["updates"][0]["update_id"].endswith("-2")


@pytest.mark.parametrize("later_values", [[], [0.875, 0.9375]])
@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_restored_update_keeps_its_training_after_lost_rounds(tmp_path, later_values, is_loaded):
    with create_cluster(tmp_path, release_approval="manual") as cluster:
        train_rounds(kit_directory := cluster.member_kits["a"], [0.5])
        run_command(cluster.admin_kit, "cluster", "pause")
        train_late(kit_directory, 0.625, lambda: None)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        if later_values:
            run_command(cluster.admin_kit, "cluster", "resume")
            train_rounds(kit_directory, later_values)
    with (
        restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored,
        Client(kit_directory) as client,
    ):
        client.submit_evaluation(base := client.fetch_model(), evaluate(create_model()))
        run_command(restored.admin_kit, "cluster", "resume")
        client.fetch_model(after_version=base.version, timeout=60)
        if is_loaded:
            adapter.load_latest_model(kit_directory, model := create_model(), **LOCAL)
            assert evaluate(model).accuracy == 0.625
        assert train_rounds(kit_directory, [0.75]) == [0.625]
