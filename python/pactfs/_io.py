"""Open files: Python's own buffering and text layers, over two kinds of raw file.

A file that is only written takes effect all at once, when it closes. One that is read, or read and written, lives in a
transaction: the caller's, or one of its own that commits when it closes.

`close` alone does not show that a file is whole: fsspec, pandas, pyarrow and `io.TextIOWrapper` call it after an error
too, and so does the garbage collector. Both cases are recognised here, beneath all of those layers, and publish nothing.
"""

from __future__ import annotations

import contextlib
import io
import json
import operator
import os
import sys
import traceback
import warnings
from collections.abc import Callable
from typing import IO, TYPE_CHECKING, Any, cast

from . import _native

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

BUFFER_BYTES = 1 << 20


class Raw(io.RawIOBase):
    """What both kinds share: a position, and the two ways to end."""

    def __init__(self, name: str, mode: str, finish: Callable[[], None] | None) -> None:
        self.name = name
        self.mode = mode
        self._position = 0
        self._finish = finish
        # A file that is opened in an `except` block or a finalizer, as to write a report, may be closed there too.
        self.allow_closing_here()

    def size(self) -> int:
        raise NotImplementedError

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._check_open()
        if whence not in (os.SEEK_SET, os.SEEK_CUR, os.SEEK_END):
            raise ValueError(f"whence is 0, 1 or 2, not {whence}")
        origin = self.size() if whence == os.SEEK_END else self._position if whence == os.SEEK_CUR else 0
        if origin + offset < 0:
            raise ValueError(f"cannot seek before the start of {self.name}")
        self._position = origin + operator.index(offset)
        return self._position

    def close(self) -> None:
        if self._finish and not self._finalizer_allowed and _in_finalizer():
            self._dealloc_warn(self)
        finish, self._finish = self._finish, None
        try:
            if finish:
                # Raised again rather than ignored, so that a `close` that returns has always saved the file.
                if (error := sys.exc_info()[1]) and error is not self._error_allowed:
                    raise error
                finish()
        finally:
            self._release()
            super().close()

    def discard(self) -> None:
        """Closes the file without letting it take effect. Buffers above it then have nowhere to flush to."""
        self._finish = None
        self.close()

    def allow_closing_here(self) -> None:
        """The exception that is being handled now, or the finalizer that is running, says nothing about this file."""
        self._error_allowed = sys.exc_info()[1]
        self._finalizer_allowed = _in_finalizer()

    def _dealloc_warn(self, _: object) -> None:
        """Python's buffered and text layers call this on the file beneath them, when they are collected unclosed."""
        finish, self._finish = self._finish, None
        if finish:
            warnings.warn(f"{self.name} was never closed, so what was written to it is discarded", RuntimeWarning)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()

    def _release(self) -> None:
        """Drops the native handles, which ends a transaction that only they hold."""
        raise NotImplementedError

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"{self.name} is closed")

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        discard(self) if kind else publish(self)


class Blind(Raw):
    """Modes `w`, `x` and `a`. An appender does not know where its bytes will land, so it counts from 0."""

    def __init__(self, writer: _native.Writer, name: str, mode: str) -> None:
        super().__init__(name, mode, writer.finish)
        self._writer = writer
        self._appends = "a" in mode
        self._size = 0

    def size(self) -> int:
        return self._size

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return not self._appends

    def write(self, buffer: ReadableBuffer, /) -> int:
        self._check_open()
        if data := bytes(memoryview(buffer)):
            self._writer.write(None if self._appends else self._position, data)
            self._position += len(data)
            self._size = max(self._size, self._position)
        return len(data)

    def truncate(self, size: int | None = None, /) -> int:
        self._check_open()
        if size is None and self._appends:
            raise io.UnsupportedOperation("an appender has no position to truncate at; give a size")
        self._size = self._position if size is None else size
        self._writer.truncate(self._size)
        return self._size

    def _release(self) -> None:
        self.__dict__.pop("_writer", None)


class Transactional(Raw):
    """Modes `r` and those with `+`."""

    def __init__(self, files: _native.Files, name: str, mode: str, commit: Callable[[], None] | None) -> None:
        super().__init__(name, mode, commit)
        self._files = files

    def size(self) -> int:
        return int(json.loads(self._files.stat(self.name, True))["size"])

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return "+" in self.mode

    def read(self, size: int | None = -1, /) -> bytes:
        self._check_open()
        data = self._files.read(self.name, self._position, None if size is None or size < 0 else size)
        self._position += len(data)
        return data

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        view = memoryview(buffer).cast("B")
        data = self.read(len(view))
        view[: len(data)] = data
        return len(data)

    def write(self, buffer: ReadableBuffer, /) -> int:
        self._check_writable()
        data = bytes(memoryview(buffer))
        if "a" in self.mode:
            self._position = self.size()
        self._files.write(self.name, self._position, data)
        self._position += len(data)
        return len(data)

    def truncate(self, size: int | None = None, /) -> int:
        self._check_writable()
        size = self._position if size is None else size
        self._files.truncate(self.name, size)
        return size

    def _check_writable(self) -> None:
        self._check_open()
        if not self.writable():
            raise io.UnsupportedOperation(f"{self.name} is open only for reading")

    def _release(self) -> None:
        self.__dict__.pop("_files", None)


def publish(file: Any) -> None:
    """Closes a file that is known to be whole."""
    _raw_of(file).allow_closing_here()
    file.close()


def discard(file: Any) -> None:
    _raw_of(file).discard()


def _in_finalizer() -> bool:
    """pyarrow's ParquetWriter, for one, completes its file in `__del__`, which would pass half a table off as whole."""
    return any(frame.f_code.co_name == "__del__" for frame, _ in traceback.walk_stack(sys._getframe()))


def _raw_of(file: Any) -> Raw:
    buffered = getattr(file, "buffer", file)
    return cast(Raw, getattr(buffered, "raw", buffered))


class _AllOrNothing:
    def close(self: Any) -> None:
        """Python's own closes the raw file even if the last flush fails, which would publish it without its end."""
        try:
            if not self.closed:
                self.flush()
        except BaseException:
            discard(self)
            raise
        super().close()  # type: ignore[misc]

    def __exit__(self: Any, kind: type[BaseException] | None, *_: object) -> None:
        discard(self) if kind else publish(self)


class _Reader(io.BufferedReader):
    @property
    def size(self) -> int:
        """As fsspec's files have."""
        return cast(Raw, self.raw).size()


class _Writer(_AllOrNothing, io.BufferedWriter):
    pass


class _Random(_AllOrNothing, io.BufferedRandom):
    pass


class _Text(_AllOrNothing, io.TextIOWrapper):
    pass


class Compressed(io.BufferedIOBase):
    """A compressor and the file that it writes to, closed together. Compressors leave their file open."""

    def __init__(self, compressor: IO[bytes], file: IO[bytes]) -> None:
        self._raw = _raw_of(file)
        self._compressor = compressor
        self._file = file

    def writable(self) -> bool:
        return True

    def write(self, buffer: ReadableBuffer, /) -> int:
        return self._compressor.write(buffer)

    def close(self) -> None:
        super().close()
        with contextlib.closing(self._file):
            self._compressor.close()

    def _dealloc_warn(self, source: object) -> None:
        self._raw._dealloc_warn(source)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.close()


def wrap(raw: Raw, text: bool, buffering: int, encoding: str, newline: str | None) -> IO[Any]:
    if buffering == 0 and not text:
        return cast(IO[Any], raw)
    layer = _Writer if not raw.readable() else _Random if raw.writable() else _Reader
    try:
        buffered = layer(raw, buffering if buffering > 1 else BUFFER_BYTES)
        return _Text(buffered, encoding, newline=newline) if text else buffered
    except BaseException:
        raw.discard()
        raise
