"""No row of a file is dropped, merged, shifted or invented without a refusal."""

import csv
import io

import numpy as np
import pandas as pd
import pytest
from openpyxl import Workbook

from layerfair.errors import ConfigurationError
from layerfair.tables import read_table
from layerfair.tables.reading import read_columns

HEADER = ["id", "amount", "count", "merchant", "remark"]
MERCHANTS = [
    "Acme",
    "TOTAL",
    "Total Wine",
    "Bob's, Inc.",
    'The "Pub"',
    "a;b|c",
    "0742",
    "Caf\u00e9",
]
REMARKS = ["", "", "ok", "1 Main St, Apt 2\nTown, ST", "see\r\nabove", "amount"]


def draw_records(generator, row_count):
    """Small counts, signed amounts and missing cells invite false matches of sums."""
    missing_share = generator.choice([0, 0.02, 0.3])
    amounts = generator.normal(generator.choice([0, 100]), 30, row_count).round(2).tolist()
    counts = generator.poisson(generator.choice([0.05, 1, 500]), row_count).tolist()

    def draw_cell(value):
        return "" if generator.random() < missing_share else value

    texts = [generator.choice(choices, row_count).tolist() for choices in (MERCHANTS, REMARKS)]
    return [
        [f"T{index:05d}", *map(draw_cell, cells)]
        for index, cells in enumerate(zip(amounts, counts, *texts, strict=True))
    ]


def write_rows(directory, rows, style):
    if style == "xlsx":
        workbook = Workbook()
        for row in rows:
            workbook.active.append([cell if cell != "" else None for cell in row])
        workbook.save(path := directory / "table.xlsx")
        return path
    if style == ";":
        rows = [[str(c).replace(".", ",") if isinstance(c, float) else c for c in r] for r in rows]
    csv.writer(text := io.StringIO(), delimiter=style).writerows(rows)
    (path := directory / "table.csv").write_bytes(text.getvalue().encode())
    return path


def check_records(path, records):
    columns = read_columns(path, ["amount", "count"], ["merchant"], ["id"])
    assert columns.texts["id"] == [record[0] for record in records]
    for index, name in ((1, "amount"), (2, "count")):
        expected = [np.nan if record[index] == "" else record[index] for record in records]
        np.testing.assert_array_equal(columns.numbers[name], expected)
    assert columns.categories["merchant"] == [record[3] for record in records]


def create_total(label, records):
    sums = [round(sum(record[i] or 0 for record in records), 2) for i in (1, 2)]
    return [label, *sums, "", ""]


def draw_table(seed):
    generator = np.random.default_rng(seed)
    style = [",", ";", "\t", "|", "xlsx"][seed % 5]
    row_count = generator.choice([1, 2, 5, 30, 200, 300 if style == "xlsx" else 1500])
    return generator, style, draw_records(generator, row_count)


@pytest.mark.parametrize("seed", range(100))
def test_records_are_read_exactly_among_titles_headers_and_blank_rows(tmp_path, seed):
    generator, style, records = draw_table(seed)
    padding = [""] * (4 * (seed % 2))
    titles = [["Card transactions, March 2024", *padding], ["ID", 4711], []][: seed % 4]
    rows = list(records)
    for index in sorted(generator.integers(0, len(rows) + 1, 4), reverse=True):
        rows[index:index] = [[[]], [[""] * 5], [HEADER], [*titles, HEADER]][generator.integers(4)]
    check_records(write_rows(tmp_path, [*titles, HEADER, *rows], style), records)


@pytest.mark.parametrize("seed", range(300))
def test_damaged_table_is_refused_or_gives_its_records(tmp_path, seed):
    generator, style, records = draw_table(seed)
    records += draw_records(generator, 20)
    rows, index = [HEADER, *records], generator.integers(10, len(records) - 5)
    label = str(generator.choice(["", "Total", "Summe", "Report Total", "Total (20 rows)"]))
    match seed // 5 % 10:
        case 0:
            rows.append(create_total(label, records))
        case 1:
            rows.insert(1, create_total(label, records))
        case 2:
            rows.insert(index + 1, create_total(label, records[:index]))
        case 3:
            rows.insert(index + 1, create_total(label, records[index:]))
        case 4:
            rows += [
                create_total(label, records),
                *[[f"Note {i}", "", "", "", ""] for i in range(4)],
            ]
        case 5:
            note = generator.choice(["Confidential", "Generated on 2024-03-31", "Page 2 of 3"])
            rows.insert(index, [str(note), "", "", "", ""])
        case 6:
            rows.insert(index, rows.pop(0))
        case 7:
            rows[index:] = [[row[i] for i in (0, 2, 1, 3, 4)] for row in [HEADER, *rows[index:]]]
        case 8:
            rows.append(["", "", "", "", "End of report"])
        case 9:
            rows.append(["Rows:", len(records), "", "", ""])
    try:
        check_records(write_rows(tmp_path, rows, style), records)
    except ConfigurationError as error:
        assert "row" in str(error)  # noqa: PT017


def create_lines(delimiter=","):
    rows = [["id", "amount", "channel"], *([i, f"{i * 37 % 90}.25", "web"] for i in range(1, 40))]
    return [delimiter.join(map(str, row)) for row in rows]


def read_lines(tmp_path, lines, numeric_columns=("amount",)):
    (path := tmp_path / "table.csv").write_text("\n".join(lines), encoding="utf-8")
    return read_table(path, numeric_columns, ["channel"])


@pytest.mark.parametrize(
    ("delimiter", "changes", "message"),
    [
        ("\t", {5: '5\t1.5\t"web', 8: '8\t2.5\t12"'}, "row 6 has a quoted cell that spans 4 lines"),
        ("\t", {5: '5\t1.5\t"Bob" Shop'}, "at row 6: .* double each quote"),
        (",", {0: "id,amount,channel,", 5: "5,1,234.50,web"}, "row 6 has 4 of the header's 3"),
        (",", {39: "Average,44.4,"}, "row 40 .* looks like a summary"),
        (",", {39: "Total,99999,web"}, r"row 40 \('Total'\) looks like a summary"),
        (",", {0: "\n" * 30 + "id,amount,channel"}, "One of the first 30 rows"),
    ],
)
def test_doubtful_row_is_refused_with_its_number(tmp_path, delimiter, changes, message):
    lines = [changes.get(index, line) for index, line in enumerate(create_lines(delimiter))]
    with pytest.raises(ConfigurationError, match=message):
        read_lines(tmp_path, lines)


@pytest.mark.parametrize("numeric_columns", [["amount"], []])
def test_concatenated_files_with_byte_order_marks_are_one_table(tmp_path, numeric_columns):
    header, *lines = create_lines()
    marked_header = '\ufeff"id, internal",amount,channel'
    table = read_lines(tmp_path, [marked_header, *lines, marked_header, *lines], numeric_columns)
    expected = read_lines(tmp_path, [header, *lines, *lines], numeric_columns)
    pd.testing.assert_frame_equal(table, expected)


def test_title_of_two_lines_does_not_hide_the_header(tmp_path):
    table = read_lines(tmp_path, ['"Transactions\nMarch";;', *create_lines(";")])
    pd.testing.assert_frame_equal(table, read_lines(tmp_path, create_lines()))


def test_unlabeled_total_of_a_table_without_empty_cells_is_refused(tmp_path):
    values = [index * 7 % 11 for index in range(30)]
    with pytest.raises(ConfigurationError, match=r"row 32 .* looks like a summary"):
        read_table(write_rows(tmp_path, [["n"], *zip(values), [sum(values)]], ","), ["n"])


def test_last_record_may_name_the_merchant_total(tmp_path):
    path = write_rows(
        tmp_path, [["merchant", "amount"], ["Acme", 5], ["Bob", 9], ["TOTAL", 7]], ","
    )
    assert read_table(path, ["amount"])["amount"].tolist() == [5, 9, 7]


@pytest.mark.parametrize("seed", range(10))
def test_signed_values_that_equal_a_running_sum_are_records(tmp_path, seed):
    generator = np.random.default_rng(seed)
    table = pd.DataFrame(generator.integers(-1, 2, (3000, 12))).add_prefix("x")
    table = table.mask(generator.random(table.shape) < 0.005)
    table.iloc[-1, 1:] = None
    table.to_csv(path := tmp_path / "table.csv", index_label="id")
    np.testing.assert_array_equal(read_table(path, ["x0"])["x0"], table["x0"])


def test_total_beside_means_is_refused(tmp_path):
    table = pd.DataFrame(np.random.default_rng(0).gamma(4, 25, (50, 3)).round(2), columns=[*"abc"])
    table.loc[50] = [table["a"].sum(), *table[["b", "c"]].mean()]
    table.to_csv(path := tmp_path / "table.csv", index=False)
    with pytest.raises(ConfigurationError, match=r"row 52 .* looks like a summary"):
        read_table(path, [*"abc"])


@pytest.mark.parametrize("line", ["--,------,-------", "Subtotal,5,"])
def test_row_that_is_no_record_is_refused_without_a_numeric_column(tmp_path, line):
    (lines := create_lines()).insert(9, line)
    with pytest.raises(ConfigurationError, match="row 10 "):
        read_lines(tmp_path, lines, numeric_columns=[])


def test_missing_value_of_the_only_column_is_a_record(tmp_path):
    (table := pd.DataFrame({"x": [1, None, 2]})).to_csv(path := tmp_path / "x.csv", index=False)
    pd.testing.assert_frame_equal(read_table(path, ["x"]), table)


@pytest.mark.parametrize(
    "last_row",
    [
        ["ACH", 48.59, 7, "web", ""],
        ["PENDING", 999.5, "", "web", ""],
        ["", "", "", "wire", ""],
        ["", 48.59, "", "web", ""],
        ["", "", "", "web", "rent"],
    ],
)
def test_unusual_last_record_is_no_summary(tmp_path, last_row):
    rows = [[100 + i, i * 37 % 90 + 0.25, i % 7, "web", ["rent", ""][i % 2]] for i in range(200)]
    path = write_rows(tmp_path, [HEADER, *rows, last_row], ",")
    assert len(read_table(path, ["amount", "count"], ["merchant"])) == 201


@pytest.mark.parametrize("value", [200, 44.25, 12_345.5])
def test_unlabeled_footer_with_a_count_a_mean_or_another_sum_is_refused(tmp_path, value):
    rows = [[100 + i, 44.25 + (-1) ** i * 30, i % 7, "web", "rent"] for i in range(200)]
    with pytest.raises(ConfigurationError, match=r"row 202 .* looks like a summary"):
        read_table(write_rows(tmp_path, [HEADER, *rows, ["", value, "", "", ""]], ","), ["amount"])


def test_last_record_with_a_word_as_id_and_no_optional_cells_is_no_summary(tmp_path):
    rows = [[key, 9.99, "web", *[""] * 6] for key in [*range(100, 111), "Pending"]]
    header = ["id", "fee", "channel", *map("note{}".format, range(6))]
    assert len(read_table(write_rows(tmp_path, [header, *rows], ","), ["fee"])) == 12


@pytest.mark.parametrize("name", ["Zed", "Shop G"])
def test_record_that_has_only_a_name_is_refused_until_a_cell_is_marked_missing(tmp_path, name):
    rows = [[f"Shop {letter}", 5.5, "web", "rent", "a"] for letter in "ABCDEF" * 5]
    rows = [["name", *HEADER[1:]], *rows, [f"{name} 7", "", "", "", ""]]
    with pytest.raises(ConfigurationError, match=r"row 32 .* write NA for a missing number"):
        read_table(write_rows(tmp_path, rows, ","), ["amount"])
    rows[-1][1] = "NA"
    assert len(read_table(write_rows(tmp_path, rows, ","), ["amount"])) == 31


@pytest.mark.parametrize(
    "cells", [["March subtotal", 987.5, "N/A"], ["Average", "#N/A", ""], ["Filter:", "", "None"]]
)
def test_summary_or_note_with_a_missing_value_is_refused(tmp_path, cells):
    rows = [[100 + i, i**2 + 0.25, i % 7, "web", "rent", "a"] for i in range(60)]
    rows.insert(30, [*cells, "", "", ""])
    with pytest.raises(ConfigurationError, match=r"row 32 .* looks like a summary or a note"):
        read_table(write_rows(tmp_path, [[*HEADER, "note"], *rows], ","), ["amount"])


@pytest.mark.parametrize(
    ("header", "address"),
    [
        (["channel", "address"], "12 Main St\nSpringfield, IL"),
        (["name", "address", "channel"], "12 Main St, Apt 4\nSpringfield, IL"),
        (["channel", "address", "amount"], "12 Main St,\nSpringfield, IL"),
        (["amount", "address", "channel"], "Main St, 12\n62701, Springfield"),
    ],
)
def test_address_of_two_lines_is_one_cell(tmp_path, header, address):
    cells = {"name": "Bob", "channel": "web", "amount": 5.5, "address": address}
    path = write_rows(tmp_path, [header, *[[cells[name] for name in header]] * 30], ",")
    assert len(read_table(path, [], ["channel"])) == 30


@pytest.mark.parametrize("separator", [",", ", "])
def test_stray_quotes_are_refused_with_any_spacing(tmp_path, separator):
    lines = [separator.join([name, "web"]) for name in ("name", *["Bob"] * 30, '"Al', "Jo")]
    (path := tmp_path / "table.csv").write_text("\n".join(lines).replace("Jo", 'Jo"'))
    with pytest.raises(ConfigurationError, match="row 32 has a quoted cell that spans 2 lines"):
        read_table(path, [], ["web"])


@pytest.mark.parametrize("compute_statistic", [np.median, np.min, np.std])
@pytest.mark.parametrize("filled_count", [1, 2])
def test_unlabeled_footer_with_another_statistic_is_refused(
    tmp_path, compute_statistic, filled_count
):
    rows = [[100 + i, i**2 + 0.25, i % 7, "web", "rent"] for i in range(201)]
    numbers = compute_statistic([row[1 : 1 + filled_count] for row in rows], axis=0).tolist()
    path = write_rows(tmp_path, [HEADER, *rows, ["", *numbers, "", "", ""][:5]], ",")
    with pytest.raises(ConfigurationError, match=r"row 203 .* looks like a summary"):
        read_table(path, ["amount"])


@pytest.mark.parametrize("label", ["", "Median"])
@pytest.mark.parametrize("row_count", [30, 201])
def test_row_of_medians_without_a_gap_is_refused(tmp_path, label, row_count):
    rows = [[100 + i, i**2, i % 7] for i in range(row_count)]
    footer = [label, *np.median(rows, axis=0)[1:].tolist()]
    with pytest.raises(ConfigurationError, match="looks like a summary"):
        read_table(write_rows(tmp_path, [HEADER[:3], *rows, footer], ","), ["amount"])


def test_last_record_without_an_id_may_have_the_usual_fee(tmp_path):
    rows = [[100 + i, [9.99, 9.99, 4.5][i % 3], "web"] for i in range(30)]
    path = write_rows(tmp_path, [["id", "fee", "channel"], *rows, ["", 9.99, "web"]], ",")
    assert len(read_table(path, ["fee"])) == 31


def test_thousands_beside_codes_of_varying_width_are_no_decimals(tmp_path):
    path = write_rows(tmp_path, [["income", "code"], ["45.000", "47.91"], ["52.300", "1.11"]], ";")
    with pytest.raises(ConfigurationError, match=r"'45\.000' .* is ambiguous; .* --decimal"):
        read_table(path, ["income"])
    assert read_table(path, ["income"], decimal=",")["income"].tolist() == [45_000, 52_300]


@pytest.mark.parametrize("style", [",", "xlsx"])
@pytest.mark.parametrize(("filler_count", "has_ids"), [(2, False), (1200, False), (30, True)])
def test_rows_of_filled_down_formulas_are_refused(tmp_path, style, filler_count, has_ids):
    header = ["id", "amount", "age", "fraud"]
    rows = [[i, i * 37 % 90 + 0.25, i % 7, i % 2] for i in range(50)]
    rows += [[50 + i if has_ids else "", "", "", 0] for i in range(filler_count)]
    with pytest.raises(ConfigurationError, match=r"from row 52 on .* filled down"):
        read_table(write_rows(tmp_path, [header, *rows], style), header[1:])
    rows[-1][:2] = 99, "NA"
    assert len(read_table(write_rows(tmp_path, [header, *rows], style), header[1:])) == len(rows)


@pytest.mark.parametrize("is_concatenated", [False, True])
@pytest.mark.parametrize("filler_count", [10, 1200])
def test_equal_rows_of_formulas_are_refused_anywhere(tmp_path, is_concatenated, filler_count):
    records = [[i, i * 37 % 90 + 0.25, i % 7, "web", "rent"] for i in range(50)]
    rows = [HEADER, *records, *[["", "", 0, "other", "other"]] * filler_count]
    rows += [HEADER, *records] * is_concatenated
    with pytest.raises(ConfigurationError, match=f"rows 52 to {51 + filler_count} are equal"):
        read_table(write_rows(tmp_path, rows, ","), ["amount"])
    rows[50 + filler_count] = ["", "NA", 0, "other", "other"]
    table = read_table(write_rows(tmp_path, rows, ","), ["amount"])
    assert len(table) == 50 * (1 + is_concatenated) + filler_count


def test_records_that_are_sorted_with_missing_values_last_are_read(tmp_path):
    rows = [[i, i + 0.25 if i < 50 else "", i % 7, "web", "rent" * (i < 50)] for i in range(90)]
    assert len(read_table(write_rows(tmp_path, [HEADER, *rows], ","), ["amount"])) == 90


def test_row_of_means_is_refused(tmp_path):
    rows = [[100 + i, i * 37 % 90 + 0.25, i % 7, "web", "rent"] for i in range(200)]
    means = np.mean([row[1:3] for row in rows], axis=0).round(2).tolist()
    with pytest.raises(ConfigurationError, match=r"row 202 .* looks like a summary"):
        read_table(
            write_rows(tmp_path, [HEADER, *rows, ["Mean", *means, "", "-"]], ","), ["amount"]
        )
