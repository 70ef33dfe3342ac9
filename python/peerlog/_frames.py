"""Answers as DataFrames. Only this module needs pandas."""

from datetime import date
from decimal import Decimal

import pandas

from ._values import Value

# These keep their types in an audit that has no value for them.
AUDIT_COLUMNS: dict[str, type] = {"Expires": date, "DaysLeft": int, "Affected": int}


def to_frame(columns: list[str], rows: list[tuple[Value, ...]], is_audit: bool) -> pandas.DataFrame:
    series = {name: to_series(name, [row[i] for row in rows], is_audit) for i, name in enumerate(columns)}
    return pandas.DataFrame(series, index=range(len(rows)))


def to_series(name: str, values: list[Value], is_audit: bool) -> pandas.Series:
    present = [None if is_audit and value == "" else value for value in values]
    kinds: set[type] = {type(value) for value in present if value is not None}
    if is_audit and not kinds:
        kinds = {AUDIT_COLUMNS.get(name, str)}
    if kinds == {date}:
        return pandas.Series(present, dtype="datetime64[s]")  # Nanoseconds would not reach the year 9999.
    if kinds == {int}:
        return pandas.Series(present, dtype="Int64" if None in present else "int64")
    if kinds == {int, Decimal}:
        return pandas.Series([Decimal(value) if isinstance(value, int) else value for value in present])
    return pandas.Series(values, dtype=str if kinds == {str} else object)
