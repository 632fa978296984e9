"""Pooled statistics against those of the pooled rows, and what a result withholds."""

import itertools
import statistics

import numpy as np
import pandas as pd
import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair.errors import ConfigurationError, RequestError
from layerfair.pooling.columns import StatisticsPool
from layerfair.pooling.differencing import can_isolate_members
from layerfair.protocol.statistics import Contribution, StatisticsRequest, parse_document
from layerfair.tables import Preprocessing, read_table
from layerfair.tables.summary import summarize_table


def pool_tables(tables, extreme_columns=(), **fields):
    pool = StatisticsPool(request := StatisticsRequest(min_member_count=3, **fields))
    for index, columns in enumerate(tables):
        frame = pd.DataFrame(columns)
        table = read_table(frame, request.numeric_columns, request.categorical_columns)
        (contribution := summarize_table(table, request)).check_against(request)
        pool.add_contribution(f"member-{index}", contribution)
    return pool.compute_result(extreme_columns)


@pytest.mark.parametrize(("offset", "scale"), [(0, 1), (1e12, 1e-2), (-1e90, 1e85), (5, 0)])
def test_mean_and_variance_are_exact_in_any_order(offset, scale):
    generator = np.random.default_rng(0)
    columns = [
        offset + scale * generator.normal(index % 3, 1, size)
        for index, size in enumerate([5000, 1, 2, 30, 7, 400])
    ]
    values = np.concatenate(columns).tolist()
    tables = [{"x": [*column, np.nan]} for column in columns]
    result = pool_tables(tables, numeric_columns=["x"])
    assert result == pool_tables(tables[::-1], numeric_columns=["x"])
    pooled = result.numeric["x"]
    assert (result.row_count, pooled.count, pooled.missing_count) == (5446, 5440, 6)
    # The standard library computes these with exact fractions.
    assert pooled.mean == pytest.approx(statistics.mean(values), rel=1e-14)
    assert pooled.variance == pytest.approx(statistics.pvariance(values), rel=1e-13, abs=0)


@pytest.mark.parametrize("seed", range(30))
def test_every_bin_is_exact_and_has_the_minimum_of_members(seed):
    generator = np.random.default_rng(seed)
    columns = [generator.normal(10, 4, generator.integers(1, 9)).round() for _ in range(6)]
    result = pool_tables(
        [{"x": column} for column in columns],
        numeric_columns=["x"],
        histogram_edges={"x": list(range(0, 21, 2))},
    )
    histogram = result.numeric["x"].histogram
    counts = np.array([np.histogram(c, [-np.inf, *histogram.edges, np.inf])[0] for c in columns])
    assert histogram.counts == counts.sum(0).tolist()
    assert (counts > 0).sum(0).min() >= 3
    assert histogram.edges


def test_histogram_does_not_locate_one_members_extremes():
    def compute_histogram(minimum, maximum):
        tables = [{"x": [45, 55]}, {"x": [45, 55]}, {"x": [45, 55, minimum, maximum]}]
        edges = {"x": list(range(0, 101, 10))}
        return pool_tables(tables, numeric_columns=["x"], histogram_edges=edges).numeric["x"]

    assert compute_histogram(-5, 65).histogram == compute_histogram(25, 1e6).histogram


def test_categories_and_columns_of_too_few_members_are_withheld():
    tables = [
        {"kind": ["a", "b", *["secret"] * 900], "x": 1.0, "y": "only"},
        {"kind": ["a", "b", "secret", None], "x": 2.0, "y": None},
        {"kind": ["a", "b", "b"], "x": None, "y": None},
    ]
    result = pool_tables(tables, numeric_columns=["x"], categorical_columns=["kind", "y"])
    assert (result.numeric, result.withheld_columns) == ({}, ["x", "y"])
    assert result.categorical["kind"].model_dump() == {
        "count": 908,
        "missing_count": 1,
        "frequencies": {"b": 4, "a": 3},
        "other_count": 901,
    }


@pytest.mark.parametrize(
    ("results", "is_unsafe"),
    [
        (["abcd"], False),
        (["abcd", "abcd"], False),
        (["abcd", "abcde"], True),
        (["abcd", "abcD"], True),
        (["abcd", "abcdefg"], False),
        (["abcd", "ABCd"], False),
        (["abc", "def", "abcdefg"], True),
    ],
)
def test_differences_of_results(results, is_unsafe):
    assert can_isolate_members(results, 3) == is_unsafe


def test_no_small_combination_of_accepted_results_isolates_members():
    generator, accepted_count = np.random.default_rng(0), 0
    coefficients = np.array([c for c in itertools.product(range(-2, 3), repeat=3) if any(c)])
    for _ in range(300):
        incidence = generator.random((3, 12)) < generator.uniform(0.4, 0.9)
        if not can_isolate_members([map(str, np.flatnonzero(row)) for row in incidence], 3):
            accepted_count += 1
            assert not {1, 2} & set(np.count_nonzero(coefficients @ incidence, axis=1))
    assert accepted_count > 0


@pytest.mark.parametrize(
    ("document", "message"),
    [
        ("{}", "it has 0 columns"),
        ('{"numeric_columns": "x"}', "numeric_columns = 'x'"),
        ('{"numeric_columns": ["x"], "categorical_columns": ["X "]}', "'x' is listed twice"),
        ('{"numeric_columns": ["x"], "histogram_edges": {"x": [2, 2]}}', "increase strictly"),
        ('{"numeric_columns": ["x"], "histogram_edges": {"x": [NaN]}}', "edges.x.0 = nan"),
        ('{"numeric_columns": ["x"], "histogram_edges": {"y": [1]}}', "'y' has histogram edges"),
        ('{"numeric_columns": ["x"], "min_member_count": 2}', "min_member_count = 2"),
    ],
)
def test_invalid_request_is_refused_with_its_cause(document, message):
    with pytest.raises(ConfigurationError, match=message):
        parse_document(StatisticsRequest, document, "the request")


@pytest.mark.parametrize(
    ("changes", "message"),
    [({"count": 3}, "3 values, and row_count is 2"), ({"bin_counts": [1, 0]}, "with the sum 1")],
)
def test_inconsistent_contribution_is_refused(changes, message):
    request = StatisticsRequest(numeric_columns=["x"], histogram_edges={"x": [0]})
    summary = {"count": 2, "mean": 0, "squared_deviation_sum": 2, "bin_counts": [1, 1]}
    with pytest.raises(ConfigurationError, match=message):
        Contribution(row_count=2, numeric={"x": summary | changes}).check_against(request)
    with pytest.raises(ConfigurationError, match="differ in the numeric column 'x'"):
        Contribution(row_count=2).check_against(request)


def test_column_of_identifiers_is_refused_before_it_is_sent():
    with pytest.raises(ConfigurationError, match="Column 'id' has 30000 categories"):
        pool_tables([{"id": range(30_000)}], categorical_columns=["id"])


def create_preprocessing():
    """Of 300 rows, 297 have no refund, and 150 a branch that only one member has."""
    tables = [
        {
            "amount": range(100),
            "refund": [5, *[None] * 99],
            "channel": ["atm", "web"] * 50,
            "branch": ["main", f"branch {index}"] * 50,
        }
        for index in range(3)
    ]
    result = pool_tables(
        tables, numeric_columns=["amount", "refund"], categorical_columns=["channel", "branch"]
    )
    return Preprocessing.from_json(Preprocessing.from_statistics(result).to_json())


def create_table(row_count, **columns):
    cells = {"amount": 3, "refund": 1, "channel": "ATM", "branch": "main"} | columns
    return pd.DataFrame(cells, index=range(row_count))


@pytest.mark.parametrize(
    ("name", "cell", "min_row_count", "message"),
    [
        ("amount", None, 10, "no number in 10 of its 10 rows, against 0.0%"),
        ("amount", "N/A", 10, "no number"),
        ("channel", "", 10, "no published category"),
        ("channel", "01", 10, r"no published .* has \['01'\] instead of \['atm', 'web'\]"),
        ("branch", "branch 1", 20, "no published .* against 50.0%"),
        ("refund", None, 1375, "no number .* against 99.0%"),
    ],
)
def test_column_without_a_value_is_refused_unless_chance_explains_it(
    name, cell, min_row_count, message
):
    preprocessing, table = create_preprocessing(), create_table(min_row_count, **{name: cell})
    with pytest.raises(ConfigurationError, match=f"column '{name}' has {message}"):
        preprocessing.transform(table)
    features = preprocessing.transform(table, optional_columns=[name.upper()])
    for row_count in (0, 1, min_row_count - 1):
        assert np.array_equal(preprocessing.transform(table.head(row_count)), features[:row_count])


def test_mostly_empty_column_is_reported_unless_it_was_so_in_the_statistics(caplog):
    preprocessing = create_preprocessing()
    preprocessing.transform(create_table(1, amount=None))
    preprocessing.transform(create_table(100, refund=None))
    assert not caplog.records
    preprocessing.transform(create_table(100, amount=[1, *[None] * 99]))
    assert "column 'amount' has no number in 99 of its 100 rows" in caplog.text
    preprocessing.transform(create_table(40, channel=["atm", "www", "atm", "atm"] * 10))
    assert "has ['www'] instead of ['atm', 'web']" in caplog.text


@pytest.mark.parametrize(
    ("values", "scale"),
    [
        ([0.3, 0.1 + 0.2], 1),
        ([0.1, float(np.float32(0.1))], 1),
        ([0, 0.1 + 0.2 - 0.3], 1),
        ([1.7e9, 1.7e9 + 100], 50),
        ([1e-6, 3e-6], 1e-6),
    ],
)
def test_rounding_errors_are_not_amplified(values, scale):
    result = pool_tables([{"x": values}] * 3, numeric_columns=["x"])
    assert Preprocessing.from_statistics(result).standardizations["x"].scale == pytest.approx(scale)


def test_final_period_is_a_spelling_of_a_category():
    tables = [{"x": ["atm", "Acme Inc."]}] * 3 + [{"x": ["atm.", "Acme Inc"]}]
    result = pool_tables(tables, categorical_columns=["x"])
    assert result.categorical["x"].frequencies == {"Acme Inc.": 4, "atm": 4}
    features = Preprocessing.from_statistics(result).transform(pd.DataFrame(tables[-1]))
    assert features.tolist() == [[0, 1], [1, 0]]


def test_spellings_of_a_category_are_pooled_unless_members_distinguish_them():
    tables = [
        *[{"x": ["atm", "5411.0", "0742", "AB", "ab"]}] * 3,
        *[{"x": ["ATM", "5411,0", "742", "AB", "ab", "Web"]}] * 2,
        {"x": ["ATM", "atm", "5411.00", '="0742"', "WEB"]},
    ]
    result = pool_tables(tables, categorical_columns=["x"])
    assert result == pool_tables(tables[::-1], categorical_columns=["x"])
    # Neither spelling of "web" has enough members to be shown.
    expected = {"atm": 7, "0742": 6, "5411": 6, "AB": 5, "ab": 5, "web": 3}
    assert result.categorical["x"].frequencies == expected
    preprocessing = Preprocessing.from_statistics(result)
    features = [preprocessing.transform(pd.DataFrame(table)) for table in tables]
    assert np.concatenate(features).sum(axis=0).tolist() == [6, 6, 5, 5, 7, 3]


@pytest.mark.parametrize(
    ("changes", "member_ids"),
    [
        ({1: lambda x: [*x, 1e7]}, "'member-1'"),
        ({0: lambda x: 100 * x}, "'member-0'"),
        ({2: lambda x: [*x, 1e9], 4: lambda x: [*x, -2e9]}, "'member-4', 'member-2'"),
    ],
)
def test_variance_of_too_few_members_is_refused_with_their_ids(changes, member_ids):
    generator = np.random.default_rng(0)
    sizes = [20_000, 2000, 300, 40, 12]
    columns = [generator.gamma(4, 10 * (5 - index), size) for index, size in enumerate(sizes)]
    assert pool_tables([{"x": x} for x in columns], numeric_columns=["x"]).numeric
    tables = [{"x": changes.get(index, list)(x)} for index, x in enumerate(columns)]
    with pytest.raises(RequestError, match=f"column 'x', the values of {member_ids} multiply"):
        pool_tables(tables, numeric_columns=["x"])


def count_refusals(member_count, change=list, extreme_columns=()):
    """Pool 200 columns of amounts with a Pareto tail. `change` applies to one member's values."""
    generator, refusal_count = np.random.default_rng(0), 0
    for _ in range(200):
        first, *others = 10 * (1 + generator.pareto(1.1, (member_count, 300)))
        try:
            tables = [{"x": x} for x in (change(first), *others)]
            assert pool_tables(tables, extreme_columns, numeric_columns=["x"]).numeric
        except RequestError:
            refusal_count += 1
    return refusal_count


@pytest.mark.parametrize("member_count", [5, 12])
def test_heavy_tail_is_rarely_refused(member_count):
    assert count_refusals(member_count) <= 8


@pytest.mark.parametrize("member_count", [3, 5, 12])
def test_confirmed_heavy_tail_is_never_refused(member_count):
    assert not count_refusals(member_count, extreme_columns=["X"])


@pytest.mark.parametrize("sigma", [1.5, 2])
def test_skewed_amounts_are_published_but_excuse_no_error(sigma):
    generator = np.random.default_rng(0)
    for _ in range(20):
        amounts = generator.lognormal(3, sigma, (12, 500))
        tables = [{"x": x} for x in amounts]
        assert pool_tables(tables, numeric_columns=["x"]).numeric
        tables[0] = {"x": [*amounts[0], 30 * amounts.std() * amounts.size**0.5]}
        with pytest.raises(RequestError, match=r"'member-0' multiply .* --allow-extreme x$"):
            pool_tables(tables, ["y"], numeric_columns=["x"])


@pytest.mark.parametrize(
    ("change", "min_count"), [(lambda x: [*x, 1e8], 198), (lambda x: 100 * x, 170)]
)
def test_heavy_tail_excuses_neither_an_implausible_value_nor_a_wrong_unit(change, min_count):
    assert count_refusals(5, change) >= min_count


@pytest.mark.parametrize(
    ("distribution", "location", "scale", "change"),
    [
        *(("normal", mean, 50, lambda x: 100 * x) for mean in (0, 0.3, 0.6)),
        ("normal", 0, 50, lambda x: np.append(x, 600_000)),
        ("lognormal", 3, 1.3, lambda x: np.append(x, x.sum())),
    ],
)
def test_dissimilar_members_excuse_no_error_in_a_signed_column_and_no_total(
    distribution, location, scale, change
):
    draw_values = getattr(np.random.default_rng(0), distribution)
    for _ in range(20):
        first, *others = draw_values(location, scale, (5, 20_000)) * np.c_[[1, 0.7, 1, 1.3, 1.6]]
        with pytest.raises(RequestError, match="multiply the other members"):
            pool_tables([{"x": x} for x in (change(first), *others)], numeric_columns=["x"])


def test_wrong_unit_in_a_column_with_a_small_mean_is_always_refused():
    tables = [{"x": scale * np.resize([1.2, -0.8], 400)} for scale in (0.7, 1, 1.3, 1.6)]
    tables.append({"x": 100 * np.resize([1.06, -0.94], 400)})
    with pytest.raises(RequestError, match="'member-4' multiply"):
        pool_tables(tables, numeric_columns=["x"])


@mark_known_issue("the moments cannot tell the most extreme draws of a heavy tail from an error")
def test_heavy_tail_is_never_refused():
    check_promise(not count_refusals(3), "a column of genuine amounts was refused")


def test_column_that_varies_at_too_few_members_is_withheld():
    tables = [{"x": [0] * 20, "y": 1}] * 4 + [{"x": [0, 73_500], "y": 1}]
    assert pool_tables(tables, numeric_columns=["x", "y"]).withheld_columns == ["x"]
    assert pool_tables(tables, ["x"], numeric_columns=["x", "y"]).withheld_columns == ["x"]


@mark_known_issue("exact counts can count the rows of fewer than the minimum of members")
def test_missing_count_does_not_count_one_members_rows():
    tables = [{"x": [1, 2]}, {"x": [1, 2]}, {"x": [1, 2, *[None] * 7]}]
    result = pool_tables(tables, numeric_columns=["x"])
    difference = result.row_count - result.numeric["x"].count
    check_promise(difference != 7, "row_count less count is one member's number of missing values")
