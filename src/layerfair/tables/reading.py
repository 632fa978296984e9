"""Read columns of a CSV file, an Excel workbook or a DataFrame, as numbers or categories."""

from collections.abc import Sequence
from importlib.util import find_spec
from os import PathLike
from typing import TYPE_CHECKING, TypeAlias

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError

if TYPE_CHECKING:
    import pandas as pd

    from layerfair.tables.columns import Columns

TableSource: TypeAlias = "pd.DataFrame | str | PathLike[str]"


def describe_source(source: TableSource) -> str:
    return str(source) if isinstance(source, str | PathLike) else "the DataFrame"


def read_columns(
    source: TableSource,
    numeric_columns: Sequence[str] = (),
    categorical_columns: Sequence[str] = (),
    verbatim_columns: Sequence[str] = (),
    *,
    decimal: str | None = None,
    encoding: str = "utf-8",
) -> "Columns":
    """Read the columns from one header and sheet. A name may be in several of the lists."""
    if not (find_spec("pandas") and find_spec("openpyxl")):
        raise ConfigurationError("reading a table needs: pip install 'layerfair[tables]'")
    import pandas as pd

    from layerfair.tables.columns import ColumnRequest, read_frame_columns, read_sheet_columns
    from layerfair.tables.files import open_sheet

    if isinstance(numeric_columns, str) or isinstance(categorical_columns, str):
        raise ConfigurationError("numeric_columns and categorical_columns must be lists of names")
    request = ColumnRequest(numeric_columns, categorical_columns, verbatim_columns, decimal)
    if not request.names:
        raise ConfigurationError("name at least one of numeric_columns and categorical_columns")
    if decimal not in (None, ".", ","):
        raise ConfigurationError(f"decimal must be '.' or ',', received {decimal!r}")
    try:
        if isinstance(source, pd.DataFrame):
            return read_frame_columns(source, request)
        with open_sheet(source, request.names, encoding) as sheet:
            return read_sheet_columns(sheet, request)
    except ConfigurationError as error:
        raise ConfigurationError(f"{describe_source(source)}: {error}") from None


def read_table(
    source: TableSource,
    numeric_columns: Sequence[str] = (),
    categorical_columns: Sequence[str] = (),
    *,
    decimal: str | None = None,
    encoding: str = "utf-8",
) -> "pd.DataFrame":
    """Return the named columns: float64 with NaN for a missing number, and text with "".

    `decimal` is "." or ",", and is needed only where a number such as 1,234 is ambiguous.
    """
    columns = read_columns(
        source, numeric_columns, categorical_columns, decimal=decimal, encoding=encoding
    )
    import pandas as pd  # `read_columns` has reported its absence.

    categories = {name: np.array(cells, object) for name, cells in columns.categories.items()}
    index = source.index if isinstance(source, pd.DataFrame) else None
    return pd.DataFrame(columns.numbers | categories, index=index)


def get_complete_column(source: TableSource, columns: "Columns", name: str) -> NDArray[np.float64]:
    """Return a numeric column, such as that of the labels, in which no value may be missing."""
    if len(indexes := np.flatnonzero(np.isnan(values := columns.numbers[name]))):
        raise ConfigurationError(
            f"{describe_source(source)}: column {name!r} has no number in {len(indexes)} of its "
            f"{len(values)} rows, first in row {columns.rows[indexes[0]]}; complete or delete them"
        )
    return values
