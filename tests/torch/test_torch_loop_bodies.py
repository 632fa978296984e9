"""Through any wrapper, only a request for the next version uploads a training."""

from functools import partial
from itertools import count, islice

import pytest
from support.gradients import capture_uploads, create_model
from support.torch_models import adapter, create_cluster, evaluate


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
        for _ in islice(create_generator(), 1):
            pass
    assert not uploads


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
