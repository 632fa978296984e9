"""Which traces of probes make a CPU, disk or link slow."""

import itertools
import json
import math
import random
from pathlib import Path

import pytest

from layerfair.rpc.lag import (
    Lag,
    Probe,
    ProbeRange,
    classify_traffic,
    get_congestion_factor,
    get_reference,
    get_starvation_factor,
    get_transfer_factor,
    judge_probe,
)

FAST = ProbeRange(0.004, 0.018)
# From `benchmarks/slow_server.py` and `three_sites.py`: each probe's fields, and its reference.
RECORDED_TRACES = json.loads(Path(__file__).with_name("lag_traces.json").read_text())


def replay_probes(resource, rows):
    """Return each server's verdicts. A row has one probe of each server, or its seconds."""
    lags, verdicts = [Lag()] * len(rows[0]), [[] for _ in rows[0]]
    for row in rows:
        for index, probe in enumerate(row):
            reference = get_reference([lag.get_range(resource) for lag in lags], len(row) // 2 + 1)
            probe = probe if isinstance(probe, Probe) else Probe(probe)
            lags[index] = judge_probe(lags[index], resource, probe, reference)
            verdicts[index].append(lags[index].is_slow)
    return verdicts


def list_run_lengths(verdicts):
    return [(is_slow, len(list(run))) for is_slow, run in itertools.groupby(verdicts)]


def draw_rows(seed, medians, sigma, row_count):
    generator = random.Random(seed)
    return [
        [generator.lognormvariate(math.log(median), sigma) for median in medians]
        for _ in range(row_count)
    ]


@pytest.mark.parametrize("trace", RECORDED_TRACES, ids=lambda trace: trace["name"])
def test_recorded_trace_has_one_verdict_or_none(trace):
    lag, verdicts = Lag(), []
    for seconds, round_trip_seconds, traffic, has_timed_out, *reference in trace["probes"]:
        probe = Probe(seconds, round_trip_seconds, frozenset(traffic), has_timed_out)
        lag = judge_probe(lag, trace["resource"], probe, ProbeRange(*reference))
        verdicts.append(lag.is_slow)
    expected = [False, True] if trace["is_slow"] else [False]
    assert [is_slow for is_slow, _ in list_run_lengths(verdicts)] == expected


@pytest.mark.parametrize("server_count", [2, 3, 5])
@pytest.mark.parametrize("resource", ["cpu", "timer", "disk", "link"])
def test_equal_servers_with_heavy_tails_are_never_slow(resource, server_count):
    rows = draw_rows(server_count, [0.03] * server_count, sigma=1.5, row_count=2000)
    assert not any(map(any, replay_probes(resource, rows)))


def test_slowdown_of_all_servers_is_no_fault():
    rows = [[0.005] * 5] * 20 + [[2.0] * 5] * 20 + [[0.005] * 5] * 20
    assert not any(map(any, replay_probes("disk", rows)))


@pytest.mark.parametrize(("slow_count", "expected_count"), [(1, 1), (2, 2), (3, 0)])
def test_only_a_minority_can_be_slow(slow_count, expected_count):
    medians = [0.08] * slow_count + [0.005] * (5 - slow_count)
    verdicts = replay_probes("disk", draw_rows(0, medians, sigma=0.5, row_count=500))
    assert [any(server) for server in verdicts] == [i < expected_count for i in range(5)]
    assert all(all(server[12:]) for server in verdicts[:expected_count])


def test_resource_between_the_two_limits_keeps_its_verdict():
    durations = [0.025] * 50 + [0.08] * 10 + [0.025] * 50 + [0.01] * 20
    verdicts = replay_probes("disk", [[seconds, 0.002, 0.002] for seconds in durations])
    assert list_run_lengths(verdicts[0]) == [(False, 57), (True, 60), (False, 13)]


def test_resource_that_is_slow_only_while_it_is_used_returns_ever_less_often():
    lag, verdicts = Lag(), []
    for _ in range(224):
        lag = judge_probe(lag, "disk", Probe(0.002 if lag.is_slow else 0.5), FAST)
        verdicts.append(lag.is_slow)
    lengths = [length for is_slow, length in list_run_lengths(verdicts) if is_slow]
    assert lengths[:5] == [8, 16, 32, 64, 64]
    for seconds in [0.002] * 400 + [0.5] * 8:
        lag = judge_probe(lag, "disk", Probe(seconds), FAST)
    assert (lag.is_slow, lag.score) == (True, 8)


@pytest.mark.parametrize(
    ("probe", "is_slow"),
    [
        (Probe(0.7), True),
        (Probe(0.7, round_trip_seconds=0.08), False),
        (Probe(3.0, round_trip_seconds=0.08), True),
        (Probe(3.0, traffic={"low", "saturated"}), False),
        (Probe(3.0, traffic={"saturated"}, has_timed_out=True), False),
    ],
)
def test_distance_and_own_traffic_are_no_faults(probe, is_slow):
    assert any(replay_probes("link", [[probe, 0.005, 0.005]] * 20)[0]) == is_slow


def test_timeout_is_a_stall_until_the_next_probe_finishes():
    lag = judge_probe(Lag(), "link", Probe(1.6, has_timed_out=True), FAST)
    assert (lag.is_slow, lag.is_stalled) == (True, True)
    lag = judge_probe(lag, "link", Probe(0.005), FAST)
    assert (lag.is_slow, lag.is_stalled) == (True, False)


@pytest.mark.parametrize(("traffic", "is_stalled"), [({"busy"}, False), ({"busy", "low"}, True)])
def test_one_timeout_between_two_busy_servers_is_no_verdict(traffic, is_stalled):
    lag = judge_probe(Lag(), "link", Probe(1.6, traffic=traffic, has_timed_out=True), FAST)
    assert (lag.is_slow, lag.is_stalled) == (is_stalled, is_stalled)


@pytest.mark.parametrize(
    ("megabits", "link_megabits", "expected"),
    [(180, 200, "saturated"), (40, 200, "low"), (180, 10_000, "busy")],
)
def test_saturation_is_relative_to_the_majoritys_links(megabits, link_megabits, expected):
    assert classify_traffic(megabits * 125_000, ProbeRange(8 / link_megabits, 1.0)) == expected


def test_timeouts_grow_with_the_lag_of_a_majority():
    one_long_probe, distant_link = ProbeRange(0.008, 5.0), ProbeRange(0.75, 1.0)
    assert get_transfer_factor(one_long_probe) == get_starvation_factor(one_long_probe) == 1
    assert (get_transfer_factor(distant_link), get_congestion_factor(distant_link)) == (6, 8)
    assert get_congestion_factor(FAST) == 1
    assert get_starvation_factor(ProbeRange(0.1, 0.3)) == 4
    assert get_starvation_factor(ProbeRange(100, 100)) == 16
