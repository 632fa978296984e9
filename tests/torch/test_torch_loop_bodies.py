"""Through any wrapper, only a request for the next version uploads a training."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain, count, islice

import pytest
from support.gradients import capture_uploads, create_model
from support.torch_models import adapter, create_cluster, evaluate
from tqdm import tqdm


@pytest.fixture
def uploads(monkeypatch):
    return capture_uploads(monkeypatch)


@pytest.fixture
def create_rounds(tmp_path):
    call_numbers = count()

    def evaluate_module(module):
        assert next(call_numbers) < 50, "the rounds do not advance"
        return evaluate(module)

    with create_cluster(tmp_path, model := create_model()) as cluster:
        yield partial(adapter.iterate_rounds, cluster.member_kits["a"], model, evaluate_module)


def test_finalizing_an_unfinished_generator_uploads_nothing(create_rounds, uploads):
    def pass_versions():
        for version in create_rounds():
            yield version
            pytest.fail("the slice resumed the generator")

    def delegate_versions():
        yield from create_rounds()

    for create_generator in (pass_versions, delegate_versions):
        assert list(islice(create_generator(), 1)) == [0]
    assert not uploads


WRAPPERS = {
    "none": lambda rounds: rounds,
    "enumerate": enumerate,
    "zip": lambda rounds: zip(range(100), rounds, strict=False),
    "chain": lambda rounds: chain([], rounds),
    "generator": lambda rounds: (version for version in rounds),
    "tqdm": lambda rounds: enumerate(tqdm(rounds)),
}


@pytest.mark.parametrize("wrap", WRAPPERS.values(), ids=WRAPPERS)
def test_a_retry_with_a_new_wrapper_uploads_only_completed_trainings(tmp_path, uploads, wrap):
    model, changes = create_model(), [1, None, 2, None, 3]
    with create_cluster(tmp_path, model) as cluster:
        rounds = adapter.iterate_rounds(
            cluster.member_kits["a"], model, evaluate, round_count=3, upload_dtype="float32"
        )
        attempt_changes = iter(changes)
        for _ in range(changes.count(None) + 1):
            with suppress(OSError):
                for _ in wrap(rounds):
                    change = next(attempt_changes)
                    model[0].bias.data += (change or 9) / 100
                    if change is None:
                        raise OSError
    assert [100 * upload["0.bias"][0] for upload in uploads] == pytest.approx([1, 2, 3], rel=1e-3)


def test_an_interrupted_slice_uploads_nothing(create_rounds, uploads):
    with pytest.raises(OSError, match="version 0"):  # noqa: PT012
        for version in islice(create_rounds(), 1):
            raise OSError(f"version {version}")
    assert next(create_rounds()) == 0
    assert not uploads


def test_each_round_may_run_in_another_thread(create_rounds, uploads):
    rounds, versions = create_rounds(round_count=2), []
    for _ in range(3):
        with ThreadPoolExecutor(1) as executor:
            versions.append(executor.submit(next, rounds, None).result())
    assert (versions, len(uploads)) == ([0, 1, None], 2)


def test_a_filter_may_skip_a_version(create_rounds):
    versions = [f"version {version}" for version in filter(None, create_rounds(round_count=2))]
    assert versions == ["version 1"]


def test_a_consumer_of_batches_may_break_after_each_round(create_rounds, uploads):
    batches = (index for _ in create_rounds(round_count=3) for index in range(4))
    for _ in range(4):
        for index in batches:
            if index == 3:
                break
    assert len(uploads) == 3


def test_an_iterator_that_has_raised_does_not_end_as_if_it_were_complete(tmp_path):
    def evaluate_module(module):
        raise ConnectionError

    with create_cluster(tmp_path, model := create_model()) as cluster:
        rounds = adapter.iterate_rounds(cluster.member_kits["a"], model, evaluate_module)
        with pytest.raises(ConnectionError):
            list(rounds)
        with pytest.raises(RuntimeError, match=r"ConnectionError.*call iterate_rounds again"):
            list(rounds)
