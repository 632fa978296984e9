"""IDs pass from a table to its scores unchanged."""

import csv
import io

import pandas as pd
import pytest
from openpyxl import Workbook, load_workbook

from layerfair.errors import ConfigurationError
from layerfair.tables.identifiers import encode_results
from layerfair.tables.reading import read_columns

IDS = ["1.0", "1", "TRUE", "true", "a  b ", "007", "1e5", "NA", "", "e\u0301", "+1 (555) 0100"]
IDS += ["-7", '"a",b', "a\nb", "12345678901234567890"]


def read_identifiers(path, name, encoding):
    return read_columns(path, verbatim_columns=[name], encoding=encoding).texts[name]


def create_results(identifiers):
    return pd.DataFrame({"id": identifiers, "probability": 0.25})


@pytest.mark.parametrize("input_suffix", [".csv", ".xlsx"])
def test_ids_are_copied_exactly(tmp_path, input_suffix):
    (path := tmp_path / f"table{input_suffix}").write_bytes(
        encode_results(create_results(IDS), input_suffix)
    )
    assert read_identifiers(path, "ID", "utf-8") == IDS


def test_csv_output_quotes_only_the_ids():
    content = encode_results(create_results(identifiers := [*IDS, "a\rb"]), ".csv").decode()
    header, _, text = content.partition("\n")
    rows = csv.reader(io.StringIO(text, newline=""), quoting=csv.QUOTE_NONNUMERIC)
    assert (header, list(rows)) == ("id,probability", [[key, 0.25] for key in identifiers])


def test_typed_cells_of_a_workbook_are_written_as_a_spreadsheet_shows_them(tmp_path):
    workbook = Workbook()
    for cell in ("id", 7, 1.5, True, 123456789012345):
        workbook.active.append([cell])
    workbook.save(path := tmp_path / "table.xlsx")
    assert read_identifiers(path, "id", "utf-8") == ["7", "1.5", "TRUE", "123456789012345"]


@pytest.mark.parametrize("formula", ["=1+1", " =A1", "@SUM(A1)", "-2+cmd|' /C calc'!A0"])
def test_id_that_is_a_formula_is_written_only_as_a_workbooks_text(formula):
    with pytest.raises(ConfigurationError, match=r"as a formula; give --output the suffix \.xlsx"):
        encode_results(results := create_results(["007", formula]), ".csv")
    sheet = load_workbook(io.BytesIO(encode_results(results, ".XLSX"))).active
    assert [(cell.value, cell.data_type) for cell in sheet["A"][1:]] == [
        ("007", "s"),
        (formula, "s"),
    ]
    assert sheet["B2"].value == 0.25


def test_workbook_refuses_an_id_that_it_would_change():
    with pytest.raises(ConfigurationError, match="cannot hold the ID"):
        encode_results(create_results(["a\rb"]), ".xlsx")


def test_results_are_not_written_as_csv_under_another_formats_suffix():
    with pytest.raises(ConfigurationError, match=r"cannot write a \.xls file"):
        encode_results(create_results(["1"]), ".xls")
