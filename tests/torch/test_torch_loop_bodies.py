"""A training is uploaded if and only if the body of its `for` statement ended."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import chain, islice

import pytest
from tqdm import tqdm

Rounds = pytest.importorskip("layerfair.torch.rounds").Rounds


def create_rounds(outcomes, round_count=3):
    def generate_versions():
        while outcomes.count("completed") < round_count and "last" not in outcomes:
            assert len(outcomes) < 10, "the rounds do not advance"
            outcomes.append((yield outcomes.count("completed")))

    return Rounds(generate_versions())


def pass_versions(rounds):
    for _ in rounds:
        yield


def delegate_versions(rounds):
    yield from rounds


class IteratorWrapper:
    def __init__(self, rounds):
        self.rounds = iter(rounds)

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.rounds)


WRAPPERS = {
    "none": lambda rounds: rounds,
    "enumerate": enumerate,
    "zip": lambda rounds: zip(range(100), rounds, strict=False),
    "chain": lambda rounds: chain([], rounds),
    "generator": pass_versions,
    "expression": lambda rounds: (version for version in enumerate(rounds)),
    "delegation": delegate_versions,
    "class": IteratorWrapper,
    "tqdm": lambda rounds: enumerate(tqdm(rounds)),
}
each_wrapper = pytest.mark.parametrize("wrap", WRAPPERS.values(), ids=WRAPPERS)


@pytest.fixture(autouse=True)
def check_tracer():
    tracer = sys.gettrace()
    sys.settrace(None)
    yield
    remaining_tracer = sys.gettrace()
    sys.settrace(tracer)
    assert remaining_tracer is None


@each_wrapper
def test_a_retry_discards_only_the_interrupted_training(wrap):
    rounds, errors = wrap(create_rounds(outcomes := [])), [None, OSError, None, OSError, None]
    while errors:
        with suppress(OSError):
            for _ in rounds:
                if error := errors.pop(0):
                    raise error
    assert outcomes == ["completed", "interrupted", "completed", "interrupted", "completed"]


@each_wrapper
def test_a_second_call_after_a_break_discards_the_training(wrap):
    def run_loop(should_break):
        for _ in rounds:
            if should_break:
                break

    rounds = wrap(create_rounds(outcomes := [], 1))
    run_loop(True)
    run_loop(False)
    assert outcomes == ["interrupted", "completed"]


@each_wrapper
def test_next_after_a_break_discards_the_training(wrap):
    rounds = wrap(create_rounds(outcomes := [], 1))
    for _ in rounds:
        break
    next(rounds)
    next(rounds, None)
    assert outcomes == ["interrupted", "completed"]


@each_wrapper
def test_a_handled_exception_and_continue_end_the_body(wrap):
    for _ in wrap(create_rounds(outcomes := [])):
        try:
            raise OSError
        except OSError:
            continue
    assert outcomes == ["completed"] * 3


@each_wrapper
def test_slices_upload_every_training(wrap):
    rounds = wrap(create_rounds(outcomes := []))
    for _ in range(4):
        for _ in islice(rounds, 1):
            pass
    assert outcomes == ["completed"] * 3


@pytest.mark.parametrize("name", WRAPPERS)
def test_the_end_of_a_temporary_slice_uploads_unless_a_wrapper_has_code_left(name, caplog):
    has_code_left = name in ("generator", "delegation", "class")
    for _ in islice(WRAPPERS[name](create_rounds(outcomes := [])), 2):
        pass
    for _ in zip(range(2), WRAPPERS[name](create_rounds(zip_outcomes := [])), strict=False):
        pass
    assert outcomes == zip_outcomes == (["completed"] if has_code_left else ["completed", "last"])
    assert caplog.text.count("the last training was not uploaded") == 2 * has_code_left


def test_no_training_is_uploaded_before_the_code_after_a_generators_yield():
    def add_noise(rounds):
        for version in rounds:
            yield version
            events.append("noise")

    for _ in islice(add_noise(create_rounds(events := [])), 2):
        pass
    assert events == ["noise", "completed"]
    for _ in islice(add_noise(rounds := create_rounds(events := [])), 2):
        pass
    rounds.close()
    assert events == ["noise", "completed"]


@each_wrapper
def test_a_version_that_a_wrapper_consumes_is_completed(wrap):
    for _ in islice(wrap(create_rounds(outcomes := [])), 1, None, 2):
        pass
    assert outcomes == ["completed"] * 3


@each_wrapper
def test_an_interrupted_slice_uploads_nothing(wrap):
    for _ in islice(wrap(create_rounds(outcomes := [])), 1):
        break
    with suppress(OSError):
        for _ in islice(wrap(create_rounds(outcomes)), 1):
            raise OSError
    assert outcomes == []


def test_a_kept_iterator_uploads_on_close_but_not_when_it_is_collected(caplog):
    closed, collected = create_rounds(outcomes := []), create_rounds(lost_outcomes := [])
    for _ in islice(zip(closed, collected, strict=True), 2):
        pass
    closed.close()
    del collected
    assert (outcomes, lost_outcomes) == (["completed", "last"], ["completed"])
    assert "the last training was not uploaded" in caplog.text


def test_a_body_that_fails_after_its_yield_is_discarded():
    def train_rounds(rounds, errors):
        while errors:
            with suppress(OSError):
                for version in rounds:
                    yield version
                    if error := errors.pop(0):
                        raise error

    for _ in train_rounds(create_rounds(outcomes := [], 1), [OSError, None]):
        pass
    assert outcomes == ["interrupted", "completed"]


@pytest.mark.parametrize("yield_counts", [(0, 0, 0), (2, 0, 3)])
def test_a_generator_may_yield_any_number_of_values_in_a_round(yield_counts):
    def generate_batches(rounds):
        for version in rounds:
            yield from range(yield_counts[version])

    for _ in generate_batches(create_rounds(outcomes := [])):
        pass
    assert outcomes == ["completed"] * 3


def test_each_round_of_a_generator_may_run_in_another_thread():
    rounds = pass_versions(create_rounds(outcomes := []))
    for _ in range(4):
        with ThreadPoolExecutor(1) as executor:
            executor.submit(next, rounds, None).result()
    assert outcomes == ["completed"] * 3


def test_a_body_may_await():
    async def run_loop():
        for _ in enumerate(create_rounds(outcomes)):
            await asyncio.sleep(0)

    outcomes = []
    asyncio.run(run_loop())
    assert outcomes == ["completed"] * 3


@pytest.mark.parametrize("wrapper", ["iter", "enumerate"])
@pytest.mark.parametrize("body", [" str(_)", "\n    str(_)" * 300], ids=["one-line", "long"])
def test_a_body_at_module_level_ends(wrapper, body):
    source = f"for _ in {wrapper}(rounds):{body}"
    exec(source, {"rounds": create_rounds(outcomes := [])})
    assert outcomes == ["completed"] * 3


def test_a_loop_without_a_wrapper_is_not_traced():
    for _ in create_rounds([]):
        assert sys.gettrace() is None


def test_the_tracer_of_a_debugger_stays_in_place():
    sys.settrace(tracer := lambda *_: None)
    for _ in enumerate(create_rounds(outcomes := [])):
        assert sys.gettrace() is tracer
    sys.settrace(None)
    assert outcomes == ["completed"] * 3


def test_under_a_debugger_another_statement_discards_the_training(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("sys.gettrace", lambda: print)
        rounds = enumerate(create_rounds(outcomes := [], 1))
        for _ in rounds:
            break
        list(rounds)
    assert outcomes == ["interrupted", "completed"]
