"""Tables as spreadsheets, databases and people save them."""

from decimal import Decimal
from fractions import Fraction

import numpy as np
import pandas as pd
import pytest

from layerfair.errors import ConfigurationError
from layerfair.tables import Preprocessing, read_table

PLAIN = "id,amount,channel\n1,1234.5,web\n2,,007\n3,-0.25,\n4,7,NA\n"
EXPECTED = pd.DataFrame({"amount": [1234.5, np.nan, -0.25, 7], "channel": ["web", "007", "", "NA"]})


def read_text(tmp_path, text, encoding="utf-8", **options):
    (path := tmp_path / "table.csv").write_bytes(text.encode(encoding))
    return read_table(path, ["amount"], ["channel"], **options)


@pytest.mark.parametrize(
    "text",
    [
        PLAIN,
        "\ufeff" + PLAIN.replace("\n", "\r\n"),
        '\ufeff"amount","channel"\n1234.5,web\n,007\n-0.25,\n7,NA',
        PLAIN.replace(",", ";").replace(".", ","),
        PLAIN.replace(",", ";").replace(".", ",").replace("1234", "1.234"),
        PLAIN.replace(",", "\t"),
        PLAIN.replace("1234.5", '"$1,234.50"').replace("-0.25", "($0.25)"),
        PLAIN.replace(",", ", "),
        PLAIN.replace("1234.5", '"1,234.50"').replace("2,,", "2,N/A,").replace("-", "\u2212"),
        "Transactions, March\n\n" + PLAIN.replace("amount", " Amount ") + ",,\n\n",
        "sep=;\n" + PLAIN.replace(",", ";"),
        PLAIN.replace("3,", "\nid,amount,channel\n3,"),
        PLAIN.replace("\n", ",\n"),
        PLAIN.replace("web", "web\0"),
    ],
)
def test_spellings_of_a_csv_file_give_the_same_table(tmp_path, text):
    pd.testing.assert_frame_equal(read_text(tmp_path, text), EXPECTED)


def test_workbook_is_read_from_the_sheet_with_the_columns(tmp_path):
    with pd.ExcelWriter(path := tmp_path / "table.xlsx") as writer:
        pd.DataFrame({"note": ["March"]}).to_excel(writer, sheet_name="Notes")
        EXPECTED.to_excel(writer, sheet_name="Rows", startrow=2)
    pd.testing.assert_frame_equal(read_table(path, ["amount"], ["channel"]), EXPECTED)
    with pd.ExcelWriter(path, mode="a") as writer:
        EXPECTED.to_excel(writer, sheet_name="April")
    with pytest.raises(ConfigurationError, match=r"the sheets \['Rows', 'April'\]"):
        read_table(path, ["amount"])


def test_categories_are_the_same_from_a_dataframe_and_from_its_csv_file(tmp_path):
    frame = pd.DataFrame({"code": [5411, None, 12], "flag": [True, False, True], "n": [1, 2, 3]})
    frame.to_csv(path := tmp_path / "table.csv")
    for source in (frame, path):
        table = read_table(source, categorical_columns=["code", "flag", "n"])
        assert table.to_numpy().tolist() == [
            ["5411", "true", "1"],
            ["", "false", "2"],
            ["12", "true", "3"],
        ]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "the table is empty"),
        (PLAIN.replace("amount", "amt"), "no columns are named 'amount'; the header is .*'amt'"),
        (PLAIN.replace("id", "AMOUNT"), "2 columns are named 'amount'"),
        (PLAIN.replace(",7,", ",7 kg,"), r"row 5 has '7 kg' in column 'amount', which is not a n"),
        (PLAIN.replace(",7,", ",inf,"), "row 5 has 'inf'"),
        (PLAIN.replace(",7,", ",1e200,"), "row 5 .* exceeds 1e"),
        (PLAIN.replace(",7,", ',"7,5",'), "row 5 has '7,5'"),
        (PLAIN.replace("1234.5", "1,234.5"), "row 2 has 4 of the header's 3 cells"),
        (PLAIN + "5,1", "row 6 has 2 of the header's 3 cells"),
        (PLAIN + "Total,1241.25,\n", r"row 6 \('Total'\) looks like a summary"),
        (PLAIN.replace("web", '"web'), "cannot read the table"),
        ("amount;channel\n1.234;web\n", "row 2 has '1.234' .* is ambiguous"),
        ('amount,channel\n"1,234",web\n', "row 2 has '1,234' .* is ambiguous"),
    ],
)
def test_doubtful_table_is_refused_with_its_cause(tmp_path, text, message):
    with pytest.raises(ConfigurationError, match=f"table.csv: .*{message}"):
        read_text(tmp_path, text)


def test_options_resolve_the_decimal_mark_and_the_encoding(tmp_path):
    text = "amount;channel\n1.234;caf\u00e9\n"
    with pytest.raises(ConfigurationError, match="not utf-8 text"):
        read_text(tmp_path, text, "cp1252")
    for decimal, amount in ((",", 1234), (".", 1.234)):
        table = read_table(
            tmp_path / "table.csv", ["amount"], ["channel"], decimal=decimal, encoding="cp1252"
        )
        assert table.to_numpy().tolist() == [[amount, "caf\u00e9"]]


def test_preprocessing_matches_a_category_in_another_case_unless_that_is_ambiguous():
    preprocessing = Preprocessing(standardizations={}, vocabularies={"code": ["AB", "ab", "Web"]})
    features = preprocessing.transform(pd.DataFrame({"code": ["WEB", "web", "AB", "ab", "Ab"]}))
    assert features.tolist() == [[0, 0, 1], [0, 0, 1], [1, 0, 0], [0, 1, 0], [0, 0, 0]]
    assert preprocessing.transform(pd.DataFrame({"code": ["\uff57eb"]})).tolist() == [[0, 0, 1]]


def test_preprocessing_standardizes_and_encodes_in_a_fixed_order():
    preprocessing = Preprocessing(
        standardizations={"amount": {"mean": 7, "scale": 0.5}},
        vocabularies={"channel": ["007", "web"]},
    )
    preprocessing = Preprocessing.from_json(preprocessing.to_json())
    assert preprocessing.feature_names == ["amount", "channel=007", "channel=web"]
    features = preprocessing.transform(EXPECTED.iloc[:, ::-1].set_axis([9, 9, 3, 1]))
    assert features.dtype == np.float32
    assert features.tolist() == [[2455, 0, 1], [0, 1, 0], [-14.5, 0, 0], [0, 0, 0]]
    with pytest.raises(ConfigurationError, match=r"standardizations\.amount\.scale = 0"):
        Preprocessing.from_json(preprocessing.to_json().replace(b"0.5", b"0"))


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        (['"228,19",5.609', '"3,5",12'], [[228.19, 5609], [3.5, 12]]),
        (['12.50,"$6,178"'], [[12.5, 6178]]),
        (["1.234,5.609"], [[1.234, 5.609]]),
        (['"2,5",0.25'], [[2.5, 0.25]]),
        ([" $-   ,TRUE", " $(7.00),false"], [[0, 1], [-7, 0]]),
        (['"1.234,5",1', *["1.000,2"] * 3, '"0,5",3'], [[1234.5, 1], *[[1000, 2]] * 3, [0.5, 3]]),
        (['"2,5",0.25', "1,5.609"], "row 3 has '5.609' .* beside '0.25' in 'b' and '2,5' in 'a'"),
        (['"1,234",1', '"1,20",2', '"12,500",3'], "row 2 has '1,234' .* is ambiguous"),
    ],
)
def test_whole_table_decides_the_decimal_mark(tmp_path, rows, expected):
    (path := tmp_path / "table.csv").write_text("\n".join(["a,b", *rows]))
    if isinstance(expected, str):
        with pytest.raises(ConfigurationError, match=expected):
            read_table(path, ["a", "b"])
    else:
        assert read_table(path, ["a", "b"]).to_numpy().tolist() == expected


def test_decimal_mark_is_decided_across_blocks_and_by_other_columns(tmp_path):
    (path := tmp_path / "table.csv").write_text("a,b\n" + "1.234,7\n" * 2000 + '"1,5",7\n' * 50)
    assert read_table(path, ["a"])["a"].tolist() == [1234] * 2000 + [1.5] * 50
    path.write_text('a,b\n1.234,"7,5"\n')
    with pytest.raises(ConfigurationError, match="is ambiguous"):
        read_table(path, ["a"])


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        (["1.085;12.75", "1.102;3.20"], None),
        (["1,643;7", "2,59;7", "4,252;7"], [1.643, 2.59, 4.252]),
        (["1.085;03.2024", "1.102;12.2024"], None),
        (["1.085;10.45", "1.102;23.59"], None),
        (["1.085;12.75", "1.102;3,20"], None),
        # Thousands beside industry codes, months of birth, or one typing error.
        (["45.000;47.91", "52.300;64.19"], None),
        (["45.000;12.98", "52.300;03.75"], None),
        (["5.609;47.91", "850;64.19", "12.400;1.11"], None),
        (["5.609;7", "850;7", "12.431;7", "12.5;7", "7.215;7"], None),
        (["1.085;7", "0;7", "0.975;7", "1.02;7"], [1.085, 0, 0.975, 1.02]),
    ],
)
def test_three_decimals_are_read_if_the_table_shows_its_mark(tmp_path, rows, expected):
    (path := tmp_path / "table.csv").write_text("\n".join(["rate;other", *rows]))
    if expected is None:
        with pytest.raises(ConfigurationError, match="is ambiguous"):
            read_table(path, ["rate"])
    else:
        assert read_table(path, ["rate"])["rate"].tolist() == expected


@pytest.mark.parametrize("is_file", [False, True])
def test_one_column_never_has_both_meanings_of_the_point(tmp_path, is_file):
    def read_incomes(incomes, **columns):
        table = pd.DataFrame({"income": incomes, **columns})
        table.to_csv(path := tmp_path / "table.csv", index=False)
        return read_table(path if is_file else table, ["income"])["income"].tolist()

    incomes = ["45.000", "850"] * 600
    with pytest.raises(ConfigurationError, match="is ambiguous"):
        read_incomes([*incomes, "1.234.567"])
    with pytest.raises(ConfigurationError, match="is ambiguous"):
        read_incomes(incomes, fee="12,50")
    assert read_incomes(incomes + ["1.234.567"] * 20) == [45_000, 850] * 600 + [1_234_567] * 20


@pytest.mark.parametrize("number_type", [Decimal, Fraction, np.float32])
def test_number_objects_need_no_decimal_mark(number_type):
    rates = pd.Series([number_type("3.125"), None, number_type("4.375")], dtype=object)
    table = read_table(pd.DataFrame({"rate": rates, "fee": "12,50"}), ["rate", "fee"])
    np.testing.assert_array_equal(table, [[3.125, 12.5], [np.nan, 12.5], [4.375, 12.5]])


def test_file_that_is_marked_as_utf8_is_refused_with_another_encoding(tmp_path):
    (path := tmp_path / "table.csv").write_text(PLAIN, encoding="utf-8-sig")
    with pytest.raises(
        ConfigurationError, match="marked as UTF-8 text, but the encoding is cp1252"
    ):
        read_table(path, ["amount"], encoding="cp1252")


def test_stored_vocabulary_matches_the_spellings_that_earlier_releases_read():
    vocabulary = ["2024-01-05 00:00:00", "5411", "5411,0", "742"]
    preprocessing = Preprocessing(standardizations={}, vocabularies={"code": vocabulary})
    table = pd.DataFrame({"code": ["2024-01-05", "5411.0", "5411,0", "0742"]})
    assert np.array_equal(preprocessing.transform(table), np.eye(4))


@pytest.mark.parametrize("unit", ["s", "D", "ns"])
def test_duration_in_an_object_column_is_refused(unit):
    frame = pd.DataFrame({"amount": pd.Series([1.5, np.timedelta64(3, unit)], dtype=object)})
    with pytest.raises(ConfigurationError, match="row 1 has '3 "):
        read_table(frame, ["amount"])
