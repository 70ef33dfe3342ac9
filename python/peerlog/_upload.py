"""Files and DataFrames as the parts of one upload."""

import csv
import io
import os
import tempfile
from collections.abc import Iterable, Mapping
from contextlib import ExitStack
from dataclasses import dataclass, field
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


def read_report(reply: dict[str, Any]) -> LoadReport:
    warnings = [located(each) for each in reply.get("warnings", [])]
    return LoadReport(reply["version"], reply["added"], reply["removed"], warnings, reply["relations"])


def open_parts(role: str, data: Data, cleanup: ExitStack) -> list[Part]:
    if hasattr(data, "itertuples"):
        raise TypeError("say which relation a DataFrame is for, as in {'bom': frame}")
    if isinstance(data, Mapping):
        named = [(f"{relation}.csv", source) for relation, source in data.items()]
    else:
        named = [(Path(path).name, path) for path in ([data] if isinstance(data, str | os.PathLike) else data)]
    return [(role, (name, open_csv(source, cleanup))) for name, source in named]


def open_csv(source: "File | pandas.DataFrame", cleanup: ExitStack) -> IO[bytes]:
    if isinstance(source, str | os.PathLike):
        return cleanup.enter_context(open(source, "rb"))
    if not hasattr(source, "itertuples"):
        raise TypeError(f"a relation's rows must be a DataFrame or a CSV file's path, not a {type(source).__name__}")
    text = io.TextIOWrapper(cleanup.enter_context(tempfile.TemporaryFile()), encoding="utf-8", newline="")
    writer = csv.writer(text)
    writer.writerow(source.columns)
    for row, blanks in zip(source.itertuples(index=False, name=None), source.isna().to_numpy(), strict=True):
        writer.writerow("" if is_blank else cell(value) for value, is_blank in zip(row, blanks, strict=True))
    return text.detach()


def cell(value: object) -> str:
    """A frame may have flags, in columns that the node ignores or that a mapping file tests."""
    return str(value) if isinstance(value, bool) else plain_text(value)
