"""Libraries' writers that still owe a file its end, such as gzip's trailer or Parquet's footer.

Each is the `self` of a frame that asks the file for its `write`, and says for itself whether it is open. A writer of
another kind, or one with a buffer of its own between it and the file, is not seen.
"""

from __future__ import annotations

import sys
import weakref
from typing import Any, NamedTuple

from . import _callers, _native

# By its module: each class, and the attribute that holds its file, or `True`, until it is closed.
_KINDS = {
    "gzip": ("GzipFile", "fileobj"),
    "bz2": ("BZ2File", "_fp"),
    "lzma": ("LZMAFile", "_fp"),
    "zipfile": ("ZipFile", "fp"),
    "pyarrow.parquet.core": ("ParquetWriter", "is_open"),
}


class _Seen(NamedTuple):
    writer: weakref.ref[Any]
    attribute: str
    file_id: int

    def is_open(self) -> bool:
        held = getattr(self.writer(), self.attribute, None)
        return held is True or id(held) == self.file_id


class OpenWriters:
    """Those of one file. It keeps none of them alive."""

    def __init__(self) -> None:
        self._seen: list[_Seen] = []

    def note(self, writer: object, attribute: str, file: object) -> None:
        others = [seen for seen in self._seen if seen.writer() is not writer and seen.is_open()]
        self._seen = [*others, _Seen(weakref.ref(writer), attribute, id(file))]

    def forget(self) -> None:
        self._seen = []

    def unfinished(self) -> str | None:
        """The class of one that is open. One that is closing the file itself has written its end."""
        for writer in [seen.writer() for seen in self._seen if seen.is_open()]:
            closes = (frame for frame in _callers.frames() if frame.f_code.co_name == "close")
            if not any(frame.f_locals.get("self") is writer for frame in closes):
                return type(writer).__name__
        return None


def _note_caller(file: Any) -> None:
    frame = sys._getframe(1)
    name, attribute = _KINDS[frame.f_globals["__name__"]]
    writer = frame.f_locals.get("self")
    if any(kind.__name__ == name for kind in type(writer).__mro__):
        file.raw.open_writers.note(writer, attribute, file)


write: Any = _native.WatchedWrite(frozenset(_KINDS), _note_caller)
