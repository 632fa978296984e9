"""Several member loops of one member."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import start_cluster, wait_until
from support.member_loops import ArrayModel
from support.members import EVALUATION, perturb_weights

from layerfair import Client
from layerfair.client.member import iterate_versions
from layerfair.client.outbox import save_update


@pytest.fixture
def kit_directory(tmp_path):
    with start_cluster(tmp_path / "cluster", min_updates=2) as cluster:
        yield cluster.member_kits["member-001"]


def test_a_loop_on_a_copied_kit_reports_its_discarded_update(
    kit_directory, tmp_path, capsys, caplog
):
    loops = []
    for change, directory in enumerate(
        [kit_directory, shutil.copytree(kit_directory, tmp_path / "copy")], 1
    ):
        model = ArrayModel()
        loops.append(iterate_versions(directory, model, once=True))
        assert next(loops[-1]) == 0
        model.add_to_weights(change)
    assert list(loops[0]) == []
    assert "acknowledged" in capsys.readouterr().err
    assert list(loops[1]) == []
    assert "acknowledged" not in capsys.readouterr().err
    assert "a copy of this kit" in caplog.text
    assert not list(tmp_path.rglob("update.safetensors"))


def test_a_saved_update_that_was_admitted_is_acknowledged_again(kit_directory, capsys):
    with Client(kit_directory) as client:
        base, path = client.fetch_model(), client.transport.state_directory / "update.safetensors"
    for _ in range(2):
        save_update(path, base, perturb_weights(base), EVALUATION, "int4")
        assert list(iterate_versions(kit_directory, ArrayModel(), once=True)) == []
        assert "acknowledged for round 1" in capsys.readouterr().err


@pytest.mark.parametrize("once", [False, True])
def test_a_new_loop_replaces_an_interrupted_one(kit_directory, once):
    loops = [iterate_versions(kit_directory, ArrayModel(), once=once) for _ in range(3)]
    assert [next(loop) for loop in loops] == [0, 0, 0]
    with pytest.raises(RuntimeError, match="version 0 was not sent"):
        next(loops[0])
    loops[1].close()
    with ThreadPoolExecutor() as executor:  # The last loop still holds the lock.
        other_loop = iterate_versions(kit_directory, ArrayModel(), once=True)
        assert executor.submit(list, other_loop).result() == []


def test_a_loop_waits_for_one_in_another_thread(kit_directory, caplog):
    first, second = (iterate_versions(kit_directory, ArrayModel()) for _ in range(2))
    assert next(first) == 0
    with ThreadPoolExecutor() as executor:
        version = executor.submit(next, second)
        wait_until(lambda: "waiting for it to exit" in caplog.text)
        assert not version.done()
        first.close()
        assert version.result() == 0
