"""A workbook gives the result of its CSV export, or is refused with the cause."""

import datetime
import zipfile

import numpy as np
import pytest
from openpyxl import Workbook
from openpyxl.styles import Font

from layerfair.errors import ConfigurationError
from layerfair.tables import Preprocessing, read_table
from layerfair.tables.reading import read_columns

HEADER = ["id", "amount", "channel", "fraud"]
RECORDS = [[index, 10.5 + index * 7 % 13, "web", index % 2] for index in range(1, 13)]
PREPROCESSING = Preprocessing(
    standardizations={"amount": {"mean": 0, "scale": 1}}, vocabularies={"channel": ["web"]}
)


def create_workbook(*sheets):
    (workbook := Workbook()).remove(workbook.active)
    for index, rows in enumerate(sheets or [[HEADER, *RECORDS]]):
        sheet = workbook.create_sheet(f"Sheet {index + 1}")
        for row in rows:
            sheet.append(row)
    return workbook


@pytest.fixture
def save_workbook(tmp_path):
    def save(workbook, old=b"", new=b""):
        workbook.save(original_path := tmp_path / "original.xlsx")
        path = tmp_path / "table.xlsx"
        with zipfile.ZipFile(original_path) as source, zipfile.ZipFile(path, "w") as target:
            assert any(old in source.read(name) for name in source.namelist())
            for name in source.namelist():
                target.writestr(name, source.read(name).replace(old, new))
        return path

    return save


@pytest.mark.parametrize(
    ("value", "number_format", "expected"),
    [
        (742, "0000", "0742"),
        (12345, "0000", "12345"),
        (12345678, r"00000\-0000", "01234-5678"),
        (7, '"T"000;@', "T007"),
        (5411, "#,##0.00", "5411"),
        (1.5, "0000", "1.5"),
        (datetime.date(2024, 1, 5), "m/d/yy", "2024-01-05"),
        ("a_x000D_b", "General", "a\rb"),
    ],
)
def test_code_has_its_displayed_digits(save_workbook, value, number_format, expected):
    workbook = create_workbook([["code"], [value]])
    workbook.active["A2"].number_format = number_format
    columns = read_columns(save_workbook(workbook), (), ["code"], ["code"])
    assert columns.texts["code"] == [expected]
    assert columns.categories["code"] == [expected.replace("\r", " ")]


def test_true_and_one_are_different_categories(save_workbook):
    path = save_workbook(create_workbook([["code"], [True], [1]]))
    assert read_table(path, (), ["code"])["code"].tolist() == ["true", "1"]


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ("#VALUE!", "row 3 has '#VALUE!' in column 'amount', which is not a number"),
        ("=B2*2", "row 3 has '=B2.2' in column 'amount', which has no saved result"),
        ("5.609", "row 3 has '5.609' .* is ambiguous"),
    ],
)
def test_unusable_cell_matters_only_in_a_requested_column(save_workbook, value, message):
    workbook = create_workbook()
    workbook.active["D3"], workbook.active["B4"], workbook.active["B4"].font = (
        value,
        None,
        Font(b=1),
    )
    amounts = read_table(save_workbook(workbook), ["amount"])["amount"]
    assert np.isnan(amounts).tolist() == [index == 2 for index in range(12)]
    workbook.active["B3"] = value
    with pytest.raises(ConfigurationError, match=message):
        read_table(save_workbook(workbook), ["amount"])


def test_merged_cell_is_refused_only_in_a_requested_column(save_workbook):
    (workbook := create_workbook()).active.merge_cells("C3:C5")
    path = save_workbook(workbook)
    assert len(read_table(path, ["amount"])) == 12
    with pytest.raises(ConfigurationError, match="rows 3 to 5 share a merged cell in column 'chan"):
        read_table(path, ["amount"], ["channel"])


def test_wrong_stored_dimensions_cut_off_no_row(save_workbook):
    path = save_workbook(create_workbook(), b'ref="A1:D13"', b'ref="A1:B2"')
    assert len(read_table(path, ["fraud"])) == 12


def test_workbook_that_openpyxl_cannot_parse_is_refused(save_workbook):
    path = save_workbook(create_workbook(), b"<fill><patternFill /></fill>", b"<fill/>")
    with pytest.raises(ConfigurationError, match=r"cannot read the workbook .* save it again"):
        read_table(path, ["amount"])


@pytest.mark.parametrize("header", [[], [["id", "amt", "channel", "fraud"]]])
def test_sheet_that_may_continue_the_table_is_refused(save_workbook, header):
    path = save_workbook(create_workbook([HEADER, *RECORDS], [*header, *RECORDS]))
    with pytest.raises(ConfigurationError, match="'Sheet 2' has similar rows"):
        PREPROCESSING.transform(path)


def test_labels_come_from_the_sheet_of_the_features(save_workbook):
    dictionary = [["Field", "Description"], *([name, "See the standard"] for name in HEADER)]
    pivot = [["channel", "amount", "Count"], ["web", 198, 12]]
    path = save_workbook(create_workbook(dictionary, pivot, [HEADER, *RECORDS]))
    features, labels = PREPROCESSING.transform_with_labels(path, "fraud")
    assert np.column_stack([features[:, 0], labels]).tolist() == [row[1::2] for row in RECORDS]
    outcomes = [[row[0], row[3]] for row in [HEADER, *RECORDS[::-1]]]
    path = save_workbook(create_workbook([row[:3] for row in [HEADER, *RECORDS]], outcomes))
    with pytest.raises(ConfigurationError, match="no columns are named 'fraud'"):
        PREPROCESSING.transform_with_labels(path, "fraud")
    with pytest.raises(ConfigurationError, match="'Sheet 1' has similar rows"):
        read_table(path, ["fraud"])


def test_missing_label_is_refused_with_its_row(save_workbook):
    (workbook := create_workbook()).active["D5"] = None
    with pytest.raises(ConfigurationError, match=r"xlsx: column 'fraud' .* first in row 5"):
        PREPROCESSING.transform_with_labels(save_workbook(workbook), "fraud")


def test_formatted_code_matches_a_vocabulary_of_displayed_or_stored_values(save_workbook):
    workbook = create_workbook([["code"], [5411], [5812]])
    workbook.active["A2"].number_format = workbook.active["A3"].number_format = r"00\-00"
    vocabularies = {"code": ["5411", "58-12", "5812"]}
    preprocessing = Preprocessing(standardizations={}, vocabularies=vocabularies)
    assert preprocessing.transform(save_workbook(workbook)).tolist() == [[1, 0, 0], [0, 1, 0]]


def test_sheet_of_equal_width_with_its_own_header_is_ignored(save_workbook):
    accounts = [["account", "limit", "owner", "zip"], [1001, 500, "Ann", 46992]]
    path = save_workbook(create_workbook([HEADER, *RECORDS], accounts))
    assert len(PREPROCESSING.transform(path)) == len(RECORDS)
