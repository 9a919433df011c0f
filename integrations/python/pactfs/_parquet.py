"""pyarrow opens a Parquet file once for its footer and again, on another thread, for the pages that the footer locates.

Both must be of one version. A call that is given a URL reads at one snapshot. Otherwise only pyarrow's handler ties the
two opens together, and a read of pages fails if the file has changed since that handler read its footer.
"""

from __future__ import annotations

import hashlib
import io
import itertools
import os
import uuid
from collections.abc import Callable
from pathlib import PurePosixPath
from typing import IO, NamedTuple, cast

from . import _callers, _io, errors

_WHOLE_READS = {("pandas.io.parquet", "read_parquet"), ("pyarrow.parquet.core", "read_table")}
_MAGIC = (b"PAR1", b"PARE")


class Footer(NamedTuple):
    version: tuple[str, int]
    digest: bytes | None
    """Only for an uncommitted file, whose commit will give the same bytes another version."""


def is_for_one_read() -> bool:
    """Whether the filesystem that is being made will serve a single call that only reads."""
    for frame in _callers.frames():
        module = str(frame.f_globals.get("__name__"))
        if (module, frame.f_code.co_name) in _WHOLE_READS:
            return True
        # A wrapper, or anybody else, might keep it.
        if not module.startswith(("fsspec.core", "fsspec.registry", "pandas.", "pyarrow.")):
            break
    return False


def is_listing() -> bool:
    """Whether a handler of pyarrow's is asking what a folder holds."""
    calls = ((frame.f_globals.get("__name__"), frame.f_code.co_name) for frame in _callers.frames())
    return ("pyarrow.fs", "get_file_info_selector") in calls


class DatasetLinks:
    """Which links to folders a listing must enter, so that pyarrow reads each folder's rows once."""

    def __init__(self, top: str, resolve: Callable[[str], str]) -> None:
        self._top, self._resolve = PurePosixPath(top), resolve
        self._entered: set[PurePosixPath] = set()
        self._above: set[PurePosixPath] = set()

    def is_read(self, path: str) -> bool:
        return _is_read(PurePosixPath(path), self._top)

    def enters(self, link: str) -> bool:
        if not self.is_read(link):
            return False
        top, target = (PurePosixPath(self._resolve(it)) for it in (str(self._top), link))
        if target in self._entered and "=" in PurePosixPath(link).name:
            raise errors._of("invalid", f"the link {link} leads where another does, so its rows would have two keys")
        listed = (it for it in (target, *target.parents) if it == top or it in self._entered)
        if target in top.parents or any(_is_read(target, it) for it in listed):
            return False
        if target in self._above:
            raise errors._of("invalid", f"the link {link} leads above where another does, so rows would be read twice")
        self._entered.add(target)
        self._above.update(target.parents)
        return True


def _is_read(path: PurePosixPath, top: PurePosixPath) -> bool:
    """pyarrow passes over hidden names."""
    return not any(name.startswith((".", "_")) for name in path.parts[len(top.parts) :])


def footers_of_caller() -> dict[str, Footer] | None:
    """If a handler of pyarrow's is opening a file, the version of each path's footer that it last read."""
    for frame in itertools.islice(_callers.frames(), 4):
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) == ("pyarrow.fs", "open_input_file"):
            return cast("dict[str, Footer]", vars(frame.f_locals["self"]).setdefault("_pactfs_footers", {}))
    return None


class Reader(_io._Reader):
    """Its first read shows what it was opened for: a footer ends the file, and pages neither begin nor end it."""

    raw: _io.Transactional

    def __init__(self, raw: _io.Transactional, footers: dict[str, Footer]) -> None:
        raw.is_buffered = True
        super().__init__(raw, _io.BUFFER_BYTES)
        self._footers, self._is_checked = footers, False

    def read(self, size: int | None = -1, /) -> bytes:
        if self._is_checked or size is None or size <= 0:
            return super().read(size)
        start, data, path = self.tell(), super().read(size), self.raw.name
        if (data.endswith(_MAGIC) or path in self._footers) and start + size == self.size:
            if data.endswith(_MAGIC):
                self._note_footer(self.raw.content_version())
        elif start > 0 and (known := self._footers.get(path)) and known.version != (now := self.raw.content_version()):
            if not known.digest or known.digest != self._digest_of_footer():
                raise errors._of("conflict", f"{path} has changed since pyarrow read its footer; open the dataset again")
            self._note_footer(now)
        self._is_checked = True
        return data

    def _note_footer(self, version: tuple[str, int]) -> None:
        _, edits = version
        self._footers[self.raw.name] = Footer(version, self._digest_of_footer() if edits else None)

    def _digest_of_footer(self) -> bytes:
        """A file ends with its footer, the footer's length in four bytes, and the magic."""
        place = self.tell()
        self.seek(max(0, self.size - 8))
        length = int.from_bytes(super().read(4), "little") + 8
        self.seek(max(0, self.size - length) if super().read(4) in _MAGIC else self.size)
        digest = hashlib.sha256(super().read()).digest()
        self.seek(place)
        return digest


class _Copy(io.FileIO):
    """A cache's local file. It has no version, so footers are compared."""

    def size(self) -> int:
        return os.fstat(self.fileno()).st_size

    def content_version(self) -> tuple[str, int]:
        return uuid.uuid4().hex, 1


def reader_of_copy(file: IO[bytes], path: str, footers: dict[str, Footer]) -> Reader:
    with file:
        copy = _Copy(os.dup(file.fileno()))
    copy.name = path
    return Reader(cast(_io.Transactional, copy), footers)
