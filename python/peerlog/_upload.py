"""Files and DataFrames as the parts of one upload."""

import io
import os
import shutil
import tempfile
from collections.abc import Collection, Iterable, Mapping
from contextlib import ExitStack
from dataclasses import dataclass, field
from datetime import date, datetime, time
from decimal import Decimal
from enum import Enum
from numbers import Real
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, TypeAlias

from ._errors import located
from ._values import plain_text

if TYPE_CHECKING:
    import pandas

File: TypeAlias = str | os.PathLike[str]
Data: TypeAlias = "File | Iterable[File] | Mapping[str, File | pandas.DataFrame]"
Part: TypeAlias = tuple[str, tuple[str, IO[bytes]]]


@dataclass(frozen=True)
class LoadReport:
    """What a load changed, or in a dry run would change. `relations` has each one's counts and first rows."""

    version: int
    added: int
    removed: int
    warnings: list[str]
    relations: dict[str, Any] = field(repr=False)


def read_report(reply: dict[str, Any], makers_warnings: Iterable[str]) -> LoadReport:
    warnings = [located(each) for each in reply.get("warnings", [])]
    if more := reply.get("more_warnings"):
        warnings.append(f"and {more} more")
    warnings += makers_warnings
    return LoadReport(reply["version"], reply["added"], reply["removed"], warnings, reply["relations"])


def open_parts(role: str, data: Data, cleanup: ExitStack, frame_role: str | None = None) -> list[Part]:
    if hasattr(data, "itertuples"):
        raise TypeError("say which relation a DataFrame is for, as in {'bom': frame}")
    if isinstance(data, Mapping):
        named = [(f"{relation}.csv", source) for relation, source in data.items()]
    else:
        named = [(Path(path).name, path) for path in ([data] if isinstance(data, str | os.PathLike) else data)]
    return [
        (role, (name, open_file(source, cleanup)))
        if isinstance(source, str | os.PathLike)
        else (frame_role or role, (name, write_frame(source, cleanup)))
        for name, source in named
    ]


def open_file(path: File, cleanup: ExitStack) -> IO[bytes]:
    """A pipe is copied, since a part's length must be known, and a busy node is sent it again."""
    file = cleanup.enter_context(open(path, "rb"))
    if os.path.isfile(path):
        return file
    copy = cleanup.enter_context(tempfile.TemporaryFile())
    shutil.copyfileobj(file, copy)
    copy.flush()
    return copy


def write_frame(frame: "pandas.DataFrame", cleanup: ExitStack) -> IO[bytes]:
    if not hasattr(frame, "itertuples"):
        raise TypeError(f"a relation's rows must be a DataFrame or a CSV file's path, not a {type(frame).__name__}")
    levels = [level for level, name in enumerate(frame.index.names) if name is not None and name not in frame.columns]
    if levels:
        frame = frame.reset_index(level=levels)
    # A column's own array keeps a float32 from being widened into other digits.
    columns = [column.array if column.dtype != "float32" else column.to_numpy() for _, column in frame.items()]
    have_times = [any(map(has_time_of_day, column)) for column in columns]
    text = io.TextIOWrapper(cleanup.enter_context(tempfile.TemporaryFile()), encoding="utf-8", newline="")
    print(*(quoted(name if isinstance(name, str) else str(name)) for name in frame.columns), sep=",", file=text)
    for row, blanks in zip(zip(*columns, strict=True), frame.isna().to_numpy(), strict=False):
        cells = zip(row, blanks, have_times, strict=True)
        print(*("" if blank else cell(value, has_times) for value, blank, has_times in cells), sep=",", file=text)
    return text.detach()


def has_time_of_day(value: object) -> bool:
    # NaT is a datetime too, and equals nothing.
    return isinstance(value, datetime) and value == value and value.time() != time()


def cell(value: object, column_has_times: bool) -> str:
    """Only a text has quotes, so only a text is read in the mapping file's style of numbers.

    Times are written as `to_csv` writes them. The node drops the time of day where it reads a day.
    """
    if isinstance(value, Enum):
        value = value.value
    if isinstance(value, datetime) and value.tzinfo:
        return value.isoformat()
    if isinstance(value, datetime) and column_has_times:
        return value.isoformat(" ")
    if isinstance(value, date | Real | Decimal) and not isinstance(value, bool):
        return plain_text(value)
    if isinstance(value, bytes | bytearray | memoryview):
        # The node refuses a name that has lost a letter, and a binary column may be one that it ignores.
        return quoted(bytes(value).decode(errors="replace"))
    if isinstance(value, Collection) and not isinstance(value, str):
        raise TypeError(f"{value!r} is not one value; give each a row of its own, or drop its column")
    return quoted(value if isinstance(value, str) else str(value))


def quoted(text: str) -> str:
    return '"' + text.replace('"', '""') + '"'
