"""What the member loop counts, saves and restores, through late updates and interruptions."""

from itertools import islice

import pytest
from support.commands import run_command
from support.gradients import capture_uploads, create_model
from support.members import list_committed_updates, publish_next_version
from support.torch_models import adapter, create_cluster, evaluate, torch, train

from layerfair import Client
from layerfair.client import member
from layerfair.client.errors import UpdateRefusedError
from layerfair.client.state import StateFile
from layerfair.errors import InvalidModelError


@pytest.mark.parametrize(("outcome", "committed_count"), [("late", 2), ("rejected", 1)])
def test_round_count_counts_late_and_rejected_updates(
    tmp_path, monkeypatch, outcome, committed_count
):
    model, fetch_model, versions = create_model(), Client.fetch_model, []

    def set_min_updates(count):
        run_command(cluster.admin_kit, "cluster", "set", f"min_updates={count}")

    def close_round_and_fetch(client, after_version=None, timeout=None):
        """Keep round 2 open until the loop waits for it."""
        if client.member_id == "a" and after_version == 1:
            if outcome == "rejected":
                run_command(cluster.admin_kit, "model", "rollback", 0)
            set_min_updates(1)
        return fetch_model(client, after_version, timeout)

    monkeypatch.setattr(Client, "fetch_model", close_round_and_fetch)
    with create_cluster(tmp_path, model) as cluster, Client(cluster.member_kits["a"]) as client:
        for version in adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, round_count=2
        ):
            versions.append(version)
            model[0].bias.data += 0.01
            if version == 0:
                with Client(cluster.member_kits["b"]) as other_client:
                    publish_next_version(other_client)
                set_min_updates(2)
        assert len(list_committed_updates(client, client.fetch_model().version)) == committed_count
    assert versions == [0, 2]


def test_a_refused_update_counts(tmp_path, monkeypatch):
    model, uploads, versions = create_model(), capture_uploads(monkeypatch), []
    with (
        create_cluster(tmp_path, model, max_staleness=1) as cluster,
        Client(cluster.member_kits["b"]) as other_client,
    ):
        for version in adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, round_count=2
        ):
            versions.append(version)
            for _ in range(3 if version == 0 else 0):
                publish_next_version(other_client)
    assert (versions, len(uploads)) == ([0, 3], 2 + 3)


def test_a_loop_whose_last_update_is_refused_ends_with_the_published_weights(tmp_path, monkeypatch):
    def refuse_update(*arguments):
        raise UpdateRefusedError("the update is invalid", 422, "invalid_update")

    monkeypatch.setattr(Client, "submit_file", refuse_update)
    with create_cluster(tmp_path, model := create_model()) as cluster:
        adapter.run_member(cluster.member_kits["a"], model, train, evaluate, round_count=1)
    assert torch.equal(model[0].bias, create_model()[0].bias)


@pytest.mark.parametrize(
    "limit_rounds",
    [lambda rounds: islice(rounds, 2), lambda rounds: zip(range(2), rounds, strict=False)],
    ids=["islice", "zip"],
)
def test_islice_and_zip_end_the_loop_like_break(tmp_path, monkeypatch, limit_rounds):
    model, uploads = create_model(), capture_uploads(monkeypatch)
    with create_cluster(tmp_path, model) as cluster:
        kit_directory = cluster.member_kits["a"]
        rounds = adapter.iterate_rounds(kit_directory, model, evaluate)
        for number, _ in enumerate(limit_rounds(rounds), 1):
            model[0].bias.data += number
        for version in adapter.iterate_rounds(kit_directory, model, evaluate, round_count=1):
            assert version == 1
            model[0].bias.data += 3
    assert [upload["0.bias"][0] for upload in uploads] == pytest.approx([1, 3])


@pytest.mark.parametrize(
    ("is_update_saved", "has_opacus"), [(False, False), (True, False), (True, True)]
)
def test_an_interrupted_round_is_kept_or_repeated_whole(
    tmp_path, monkeypatch, is_update_saved, has_opacus
):
    def run_round():
        model = create_model()
        for _ in adapter.iterate_rounds(kit_directory, model, evaluate, once=True, **options):
            model[0].bias.data += 1
            model[2].bias.data += 1

    def interrupt_saving(*arguments):
        if is_update_saved:
            save_update(*arguments)
        raise KeyboardInterrupt

    options, save_update = {"local_tensors": ["2.*"]}, member.save_update
    # The round stays open, so that the second run cannot train another version.
    with create_cluster(tmp_path, create_model(), min_updates=2) as cluster:
        kit_directory = cluster.member_kits["a"]
        monkeypatch.setattr(member, "save_update", interrupt_saving)
        with pytest.raises(KeyboardInterrupt):
            run_round()
        monkeypatch.undo()
        monkeypatch.setattr("layerfair.torch.local_model.may_start_opacus", lambda: has_opacus)
        run_round()
        adapter.load_latest_model(kit_directory, model := create_model(), **options)
    assert torch.equal(model[2].bias, create_model()[2].bias + 1)


def test_a_held_update_that_the_servers_have_keeps_its_round(tmp_path, monkeypatch):
    def lose_acknowledgement(client, *arguments):
        receipt = submit_file(client, *arguments)
        if client.member_id == "a":
            raise KeyboardInterrupt
        return receipt

    def close_round(model):
        with Client(cluster.member_kits["b"]) as other_client:
            publish_next_version(other_client)
        train(model)

    submit_file = Client.submit_file
    monkeypatch.setattr("layerfair.torch.local_model.may_start_opacus", lambda: True)
    with (
        create_cluster(tmp_path, create_model()) as cluster,
        Client(kit_directory := cluster.member_kits["a"]) as client,
    ):
        with monkeypatch.context() as patch:
            patch.setattr(Client, "submit_file", lose_acknowledgement)
            with pytest.raises(KeyboardInterrupt):
                adapter.run_member(kit_directory, create_model(), close_round, evaluate, once=True)
        client.fetch_model(after_version=1, timeout=60)
        adapter.run_member(kit_directory, create_model(), train, evaluate, once=True)
        # Without this record, a rollback to version 1 would keep that training's local tensors.
        late_updates = StateFile(client.transport.state_directory, "late-updates.json").read()
    assert dict(late_updates.get("rounds", ())) == {0: 2}


def test_a_held_update_of_an_earlier_version_follows_the_first_training(tmp_path, monkeypatch):
    events, submit_file = [], Client.submit_file

    def record_upload(client, base, *arguments):
        events.append(base.version)
        if len(events) == 1:
            raise KeyboardInterrupt
        return submit_file(client, base, *arguments)

    def record_training(model):
        events.append("training")
        train(model)

    monkeypatch.setattr("layerfair.torch.local_model.may_start_opacus", lambda: True)
    with create_cluster(tmp_path, create_model()) as cluster:
        kit_directory = cluster.member_kits["a"]
        with monkeypatch.context() as patch:
            patch.setattr(Client, "submit_file", record_upload)
            with pytest.raises(KeyboardInterrupt):
                adapter.run_member(kit_directory, create_model(), train, evaluate, once=True)
        with Client(cluster.member_kits["b"]) as other_client:
            publish_next_version(other_client)
        monkeypatch.setattr(Client, "submit_file", record_upload)
        adapter.run_member(kit_directory, create_model(), record_training, evaluate, once=True)
    assert events == [0, "training", 0, 1]


def test_a_removed_setting_returns_to_its_default_in_a_later_loop(tmp_path):
    model, settings, rates = create_model(), {"rate": 0.05}, []
    with create_cluster(tmp_path, model) as cluster:
        for value in ("5.0", "default"):
            run_command(cluster.admin_kit, "member", "settings", f"rate={value}")
            rounds = adapter.iterate_rounds(
                cluster.member_kits["a"], model, evaluate, settings=settings
            )
            next(rounds)  # The next loop replaces this suspended one.
            rates.append(settings["rate"])
        rounds.close()
    assert rates == [5.0, 0.05]


def test_damaged_local_tensors_are_refused(tmp_path):
    model, options = create_model(), {"local_tensors": ["2.*"]}
    with create_cluster(tmp_path, model) as cluster:
        list(
            adapter.iterate_rounds(
                kit_directory := cluster.member_kits["a"], model, evaluate, once=True, **options
            )
        )
        content = (path := next(kit_directory.rglob("local.safetensors"))).read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        with pytest.raises(InvalidModelError, match=r"local\.safetensors.*checksum"):
            adapter.load_latest_model(kit_directory, model, **options)
