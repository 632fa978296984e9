"""Convert a column's cells to numbers or to categories."""

import re
import unicodedata
from collections import Counter
from collections.abc import Sequence
from enum import IntEnum
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError
from layerfair.tables.sheets import NumberCell

MISSING_NUMBERS = ("", "na", "n/a", "#n/a", "nan", "null", "none")
_INTEGER_AS_FLOAT = re.compile(r"(-?[0-9]+)\.0")
_SEPARATORS = ",. '\u2019\u00a0\u202f"
_TRAILING_ZERO = re.compile(r"[.,][0-9]{2}0\b")
_DIGIT_CLASSES = str.maketrans("23456789", "11111111")
# A few mistyped cells must not decide the meaning of many ambiguous ones.
_MIN_DECISIVE_SHARE = 0.02


class _Kind(IntEnum):
    INTEGER, POINT, COMMA, AMBIGUOUS, MISSING, ZERO, ONE, INVALID = range(8)


_KINDS_BY_MARK = {".": _Kind.POINT, ",": _Kind.COMMA}


def _build_number_pattern(decimal: str) -> re.Pattern[str]:
    integer = rf"(?:[0-9]+|[1-9][0-9]{{0,2}}(?:[{_SEPARATORS.replace(decimal, '')}][0-9]{{3}})+)"
    return re.compile(
        rf"[-+]?(?:{integer}(?:[{decimal}][0-9]*)?|[{decimal}][0-9]+)(?:e[-+]?[0-9]+)?"
    )


_POINT_NUMBER, _COMMA_NUMBER = map(_build_number_pattern, ".,")


@lru_cache(2**14)
def _classify_number(text: str) -> _Kind:
    text = text.strip().lower().replace("\u2212", "-")
    if text in MISSING_NUMBERS:
        return _Kind.MISSING
    # Spreadsheets' accounting format writes 0 as $ -, and -7 as ($7.00) or $ (7.00).
    if text == "false" or re.fullmatch(r"\$ *-", text):
        return _Kind.ZERO
    if text == "true":
        return _Kind.ONE
    text = re.sub(r"^\((.+)\)$", r"-\1", re.sub(r"^([-(]?)\$ *", r"\1", text))
    if not _POINT_NUMBER.fullmatch(text):
        return _Kind.COMMA if _COMMA_NUMBER.fullmatch(text) else _Kind.INVALID
    if not _COMMA_NUMBER.fullmatch(text):
        return _Kind.POINT
    return _Kind.AMBIGUOUS if "." in text or "," in text else _Kind.INTEGER


def _has_decimal_commas(cells: Sequence[str]) -> bool:
    """Return whether the cells are numbers, and only a decimal comma can explain them."""
    kinds = {_classify_number(cell.translate(_DIGIT_CLASSES)) for cell in cells}
    return _Kind.COMMA in kinds and not kinds & {_Kind.POINT, _Kind.INVALID}


def may_be_localized(columns: Sequence[Sequence[str]], delimiter: str | None) -> bool:
    """Return whether a sample of all columns leaves the point in doubt.

    An unrequested column cannot confirm the point, because 47.91 may be a code in any locale.
    """
    return delimiter != "," or any(map(_has_decimal_commas, columns))


def _convert_numbers(text: str, is_selected: NDArray[np.bool_], decimal: str) -> NDArray[Any]:
    """Convert the selected lines of `text`, which are numbers with this decimal mark."""
    table = str.maketrans(f"{decimal}(\u2212", ".--", f"$){_SEPARATORS.replace(decimal, '')}")
    return np.array(text.translate(table).split("\n"), object)[is_selected].astype(np.float64)


def create_cell_error(name: str, row: object, cell: object, problem: str) -> ConfigurationError:
    return ConfigurationError(
        f"row {row} has {str(cell)!r:.80} in column {name!r}, which {problem}"
    )


class NumberColumn:
    """Collects blocks of cells. Only the whole table decides the meaning of 1,234 and 1.234."""

    def __init__(self, name: str, decimal: str | None) -> None:
        self.name, self._decimal = name, decimal
        self.counts = Counter[int]()
        self.examples: dict[int, tuple[object, str]] = {}
        """The row and text of the first cell of each kind."""
        self.has_commas = self.has_ambiguous_zeros = False
        self._blocks: dict[str, list[NDArray[np.float64]]] = {".": [], ",": []}

    def add_values(self, values: NDArray[np.float64]) -> None:
        for blocks in self._blocks.values():
            blocks.append(values)

    def add_cells(self, rows: Sequence[object], cells: Sequence[str]) -> None:
        values, texts = np.full(len(cells), np.nan), cells
        if NumberCell in set(map(type, cells)):
            values[:] = [cell.value if isinstance(cell, NumberCell) else np.nan for cell in cells]
            texts = ["" if isinstance(cell, NumberCell) else cell for cell in cells]
        # One string for all cells, and few distinct patterns of digits, keep the loops in C.
        if (text := "\n".join(texts)).count("\n") >= len(texts):
            text = "\n".join(cell.replace("\n", "\r") for cell in texts)
        patterns = text.translate(_DIGIT_CLASSES).split("\n")
        kinds = np.frombuffer(bytes(map(_classify_number, patterns)), np.uint8)
        self.has_commas |= "," in text
        for kind, count in enumerate(np.bincount(kinds).tolist()):
            if count:
                index = int(np.argmax(kinds == kind))
                self.examples.setdefault(kind, (rows[index], cells[index]))
                self.counts[kind] += count
        self._check_kinds()
        values[kinds == _Kind.ZERO], values[kinds == _Kind.ONE] = 0, 1
        mark, is_number = "," if self.counts[_Kind.COMMA] else ".", kinds <= _Kind.AMBIGUOUS
        values[is_number] = _convert_numbers(text, is_number, mark)
        other_mark, other_values = ".,".replace(mark, ""), values
        if (is_ambiguous := kinds == _Kind.AMBIGUOUS).any():
            self.has_ambiguous_zeros |= bool(_TRAILING_ZERO.search(text))
            other_values = values.copy()
            other_values[is_ambiguous] = _convert_numbers(text, is_ambiguous, other_mark)
        self._blocks[mark].append(values)
        self._blocks[other_mark].append(other_values)

    def create_error(self, kind: _Kind, problem: str) -> ConfigurationError:
        return create_cell_error(self.name, *self.examples[kind], problem)

    def _check_kinds(self) -> None:
        if self.counts[_Kind.INVALID]:
            problem = "is not a number; write it without a unit, or leave a missing value empty"
            raise self.create_error(_Kind.INVALID, problem)
        mark = self._decimal or max(".,", key=lambda mark: self.counts[_KINDS_BY_MARK[mark]])
        if self.counts[kind := _KINDS_BY_MARK[".,".replace(mark, "")]]:
            origin = "that was named" if self._decimal else "of the column's other cells"
            raise self.create_error(
                kind, f"is not a number with the decimal mark {mark!r} {origin}"
            )

    def take_values(self, decimal: str) -> NDArray[np.float64]:
        """Return all values, and free the blocks."""
        blocks, self._blocks = self._blocks[decimal], {}
        return np.concatenate([np.empty(0), *blocks])


def choose_decimal_mark(columns: Sequence[NumberColumn], is_localized: bool) -> str:
    """Return the mark of the ambiguous cells, which the table's other cells must show.

    It is the point for a table without numbers such as 1,234 and 1.234.567, unless `is_localized`.
    """
    counts = sum((column.counts for column in columns), Counter[int]())
    is_localized |= bool(counts[_Kind.COMMA]) or any(column.has_commas for column in columns)
    if not counts[_Kind.AMBIGUOUS] or not is_localized:
        return "."
    problem = "is ambiguous; name the decimal mark with --decimal or decimal="
    # A writer that omits trailing zeros explains a single decisive cell, such as 2.59 for 2.590.
    # It would rarely write an integer, whereas a column of thousands has those below 1000.
    is_trimmed = not any(
        column.has_ambiguous_zeros or {_Kind.AMBIGUOUS, _Kind.INTEGER} <= column.counts.keys()
        for column in columns
    )
    if counts[_Kind.POINT] and counts[_Kind.COMMA]:
        examples = [
            next(f"{c.examples[kind][1]!r:.40} in {c.name!r}" for c in columns if c.counts[kind])
            for kind in (_Kind.POINT, _Kind.COMMA)
        ]
        problem = f"is ambiguous beside {' and '.join(examples)}; use one decimal mark in the table"
    elif counts[_Kind.POINT] + counts[_Kind.COMMA] >= max(
        min(1 if is_trimmed else 2, counts[_Kind.AMBIGUOUS]),
        _MIN_DECISIVE_SHARE * counts[_Kind.AMBIGUOUS],
    ):
        return "," if counts[_Kind.COMMA] else "."
    column = next(column for column in columns if column.counts[_Kind.AMBIGUOUS])
    raise column.create_error(_Kind.AMBIGUOUS, problem)


def _format_category(cell: str) -> str:
    """Write 5411.0 as 5411, since pandas converts integers to floats if one is missing."""
    text = " ".join(unicodedata.normalize("NFC", str(cell)).rstrip("\0").split())
    if text.lower() in ("true", "false"):  # Excel, Python and databases differ in their case.
        return text.lower()
    return match[1] if (match := _INTEGER_AS_FLOAT.fullmatch(text)) else text


def parse_categories(cells: Sequence[str]) -> list[str]:
    categories = {cell: _format_category(cell) for cell in set(cells)}
    return list(map(categories.__getitem__, cells))
