"""Open files: Python's own buffering and text layers, over two kinds of raw file.

A file that is only written takes effect all at once, when it closes. One that is read, or read and written, lives in a
transaction: the caller's, or one of its own that commits when it closes.

`close` alone does not show that a file is whole: fsspec, pandas, pyarrow and `io.TextIOWrapper` call it after an error
too, and so does the garbage collector. `_signs` recognises both beneath all of those layers, and nothing is published.
"""

from __future__ import annotations

import contextlib
import io
import json
import operator
import os
import sys
import threading
import warnings
import weakref
from collections.abc import Callable, Iterator
from typing import IO, TYPE_CHECKING, Any, cast

from . import _native, _signs, errors

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

BUFFER_BYTES = 1 << 20
# Python itself catches these, and carries on as after a success.
_QUIET = (GeneratorExit, StopIteration, StopAsyncIteration)


class Raw(io.RawIOBase):
    """What both kinds share: a position, and the two ways to end."""

    def __init__(self, name: str, mode: str, finish: Callable[[], None] | None) -> None:
        self.name = name
        self.mode = mode
        self._position = 0
        self._lock = threading.RLock()
        self._finish = finish
        self._unsaved = finish is not None
        self._owed_to: _native.Files | None = None
        self._collected = self.failed_to_close = False
        # One that fails or is interrupted stays counted. Buffers would repeat it, and compressors leave it out.
        self.writes_begun = 0
        # Whether the rest of its transaction must not commit: it was lost with nobody told, or a part has gone in.
        self.spoils = False
        self.loan = _signs.Loan()
        self.given_to_program: weakref.ref[Any] | None = None
        self._first_bytes = b""
        # A buffer drops what it had gathered for a read that fails, and the next would go on beyond that.
        self.is_buffered = self._has_lost_place = False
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
        with self._lock:
            origin = self.size() if whence == os.SEEK_END else self._position if whence == os.SEEK_CUR else 0
            if origin + offset < 0:
                raise errors._of("invalid", f"cannot seek before the start of {self.name}")
            self._position = origin + operator.index(offset)
            self._has_lost_place &= whence == os.SEEK_CUR
            return self._position

    def write(self, buffer: ReadableBuffer, /) -> int:
        data = bytes(memoryview(buffer))
        count = len(data)
        with self._lock:
            self._check_writable()
            self.writes_begun += 1
            if data:
                self._first_bytes = self._first_bytes or data[:2]
                self._write(data)
        # Python runs signal handlers only at calls and loops, so none can come between this and the return.
        self.writes_begun -= 1
        return count

    def close(self) -> None:
        """If it returns to anybody but a finalizer, the file has been saved, by this call or an earlier one."""
        with self._lock:
            if not self._unsaved:
                return self._end(None)
            if not self._finalizer_allowed and _signs.in_finalizer():
                self._dealloc_warn(self)
                return self._end(None)
            if self._collected and not self.closed:
                return self._end(None)
            failure = self._first_new(_signs.failures())
            elsewhere = self._first_new(self._opener.failures())
            finish, self._finish, self.failed_to_close = self._finish, None, True
            try:
                if failure:
                    self._speak_up(failure)
                    raise failure
                if elsewhere:
                    message = f"{self.name} is discarded: the code that opened it is handling {elsewhere!r}"
                    raise errors._of("invalid", message)
                if not finish:
                    raise errors._of("invalid", f"{self.name} was discarded, or failed to close; write it again")
                if self.writes_begun:
                    raise errors._of("invalid", f"a write to {self.name} did not finish; write the file again")
                given = self.given_to_program and self.given_to_program()
                if self.loan.lacks_footer or (given and _signs.beneath_a_compressor(given, self._first_bytes)):
                    raise errors._of("invalid", f"{self.name} lacks its footer; close its writer before the file")
                finish()
                self._unsaved = self.spoils = self.failed_to_close = False
            finally:
                self._end(failure or elsewhere)

    def discard(self, failure: BaseException | None = None) -> None:
        """Closes the file without letting it take effect. Buffers above it then have nowhere to flush to."""
        with self._lock:
            self._end(failure)

    def leave(self, failure: BaseException | None) -> None:
        """An exception is leaving the file's `with` block."""
        with self._lock:
            try:
                if self._finish:
                    self._speak_up(failure)
            finally:
                self._end(failure)

    def _speak_up(self, failure: BaseException | None) -> None:
        """The exception for which a file is discarded usually tells the program so. These would not."""
        message = f"{self.name} is discarded because of {failure!r}; close it outside that exception"
        if isinstance(failure, _QUIET):
            # Nobody hears even this from a generator that is being collected.
            self.spoils = True
            cause: BaseException | None = failure
            while isinstance(cause, _QUIET):
                cause = cause.__context__
            # It must not hide the failure for which a generator is closed, nor count on that being raised again.
            if cause and self._first_new([cause]):
                self._speak_up(cause)
                raise cause
            raise errors._of("invalid", message) from failure
        if isinstance(failure, SystemExit) and not failure.code:
            # An error in its place could be caught, and keep the process from ending.
            warnings.warn(message, RuntimeWarning)

    def allow_closing_here(self) -> None:
        """The exception that is being handled now, or the finalizer that is running, says nothing about this file."""
        if self._unsaved:
            self._failures_allowed = _signs.failures()
            self._finalizer_allowed = _signs.in_finalizer()
            self._opener = _signs.Opener()

    def prepare_for_text(self, encoding: str | None) -> None:
        """Called before a text layer asks where it is, which decides whether it writes a byte order mark."""

    def owe_to(self, joined: _native.Files) -> None:
        """That transaction will not commit if this file is lost with nobody told, however the process ends."""
        joined.owe(self.name)
        self._owed_to = joined

    def _first_new(self, failures: list[BaseException]) -> BaseException | None:
        return next((each for each in failures if not any(each is old for old in self._failures_allowed)), None)

    def _end(self, failure: BaseException | None) -> None:
        self._finish = None
        self._release()
        super().close()
        joined, self._owed_to = self._owed_to, None
        passes_for_success = isinstance(failure, SystemExit) and not failure.code
        if joined and not self.spoils and not passes_for_success:
            # Either the transaction has ended, or we were forked and the file is the parent's.
            with contextlib.suppress(errors.Error):
                joined.settle(self.name)

    def _dealloc_warn(self, _: object) -> None:
        """Python's buffered and text layers call this on the file beneath them, when they are collected unclosed."""
        finish, self._finish = self._finish, None
        if finish:
            self.spoils = self._collected = True
            warnings.warn(f"{self.name} was never closed, so what was written to it is discarded", RuntimeWarning)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.discard()

    def _write(self, data: bytes) -> None:
        raise NotImplementedError

    def _release(self) -> None:
        """Drops the native handles, which ends a transaction that only they hold."""
        raise NotImplementedError

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"{self.name} is closed")

    def _check_writable(self) -> None:
        self._check_open()
        if not self.writable():
            raise io.UnsupportedOperation(f"{self.name} is open only for reading")

    def __exit__(self, kind: type[BaseException] | None, failure: BaseException | None, *_: object) -> None:
        self.leave(failure) if kind else _end_block(self)


class Blind(Raw):
    """Modes `w`, `x` and `a`. Until an appender has asked for the file's size it counts from 0, and cannot seek."""

    def __init__(self, writer: _native.Writer, name: str, mode: str, ask_size: Callable[[], int]) -> None:
        super().__init__(name, mode, writer.finish)
        self._writer = writer
        self._appends = "a" in mode
        self._seekable = not self._appends
        self._ask_size = ask_size
        self._size = 0

    def find_end(self) -> None:
        self._position = self._size = self._size + self._ask_size()
        self._seekable = True

    def prepare_for_text(self, encoding: str | None) -> None:
        if not self._seekable and encoding and "".encode(encoding):
            self.find_end()

    def size(self) -> int:
        return self._size

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return self._seekable

    def _write(self, data: bytes) -> None:
        self._writer.write(None if self._appends else self._position, data)
        self._position = (self._size if self._appends else self._position) + len(data)
        self._size = max(self._size, self._position)

    def truncate(self, size: int | None = None, /) -> int:
        if size is None and self._appends:
            raise io.UnsupportedOperation("an appender has no position to truncate at; give a size")
        with self._lock:
            self._check_open()
            size = self._position if size is None else size
            self._writer.truncate(size)
            self.loan.note_truncated(size)
            self._size = size
            return size

    def _release(self) -> None:
        self.__dict__.pop("_writer", None)


class Transactional(Raw):
    """Modes `r` and those with `+`.

    Operations name a file by its path. In a transaction that others share they may give that path to another file, so
    `pin` has the file's path, with no link at its end, and its inode, which each operation then expects there.
    """

    def __init__(
        self, files: _native.Files, name: str, mode: str, commit: Callable[[], None] | None, pin: tuple[str, str] | None
    ) -> None:
        super().__init__(name, mode, commit or (lambda: None) if "+" in mode else None)
        self._files = files
        self._path = pin[0] if pin else name
        self._inode = pin[1] if pin else None
        self._shared = commit is None
        self.spoils = self._shared and mode[0] in "wx"

    def size(self) -> int:
        self._check_open()
        with self._in_place():
            size = int(json.loads(self._files.stat(self._path, True))["size"])
            self._expect()
        return size

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return "+" in self.mode

    def read(self, size: int | None = -1, /) -> bytes:
        data = self._read(size)
        self._has_lost_place = False
        return data

    def _read(self, size: int | None) -> bytes:
        """The caller has its place again only as it returns, so that an interrupt on the way cannot lose it unseen."""
        with self._lock, self._in_place():
            self._check_open()
            self._check_place()
            self._has_lost_place = self.is_buffered
            data = self._files.read(self._path, self._position, None if size is None or size < 0 else size)
            self._expect()
            self._position += len(data)
            return data

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        view = memoryview(buffer).cast("B")
        data = self._read(len(view))
        count = len(data)
        view[:count] = data
        self._has_lost_place = False
        return count

    def _write(self, data: bytes) -> None:
        appends = "a" in self.mode
        if not appends:
            self._check_place()
        self.spoils |= self._shared
        with self._in_place():
            self._files.write_open(self._path, self._inode, None if appends else self._position, data)
        self._position = self.size() if appends else self._position + len(data)

    def truncate(self, size: int | None = None, /) -> int:
        with self._lock, self._in_place():
            self._check_writable()
            size = self._position if size is None else size
            self.spoils |= self._shared
            self._files.truncate_open(self._path, self._inode, size)
            self.loan.note_truncated(size)
            return size

    def _check_place(self) -> None:
        if self._has_lost_place:
            raise errors._of("invalid", f"a read of {self.name} failed part of the way; seek to where it should go on")

    def _expect(self) -> None:
        if self._inode:
            self._files.expect(self._path, self._inode)

    @contextlib.contextmanager
    def _in_place(self) -> Iterator[None]:
        try:
            yield
        except (errors.NotFound, errors.NotADirectory, errors.IsADirectory):
            message = f"{self.name} was renamed, removed or replaced while it was open; close it first"
            raise errors._of("invalid", message) from None

    def _release(self) -> None:
        self.__dict__.pop("_files", None)


class _Unbuffered(Raw):
    """Handed out as it is, for writing. Beneath a buffer, a `closed` in Python would hide an interrupt."""

    @property
    def closed(self) -> bool:
        self.loan.note_asked(self, sys._getframe().f_back)
        return super().closed


class _UnbufferedBlind(_Unbuffered, Blind):
    pass


class _UnbufferedTransactional(_Unbuffered, Transactional):
    pass


class Writers:
    """The files that a transaction has opened for writing, each as the layer that was handed out."""

    def __init__(self) -> None:
        self._files: list[tuple[Any, Raw, bool]] = []

    def add(self, file: Any) -> None:
        raw_of(file).loan.may_be_left_open = True
        self._files.append((file, raw_of(file), _signs.called_by_pyarrow()))

    def publish(self) -> None:
        """Closes those still open, and raises unless all that would commit is whole."""
        left = [(file, raw, lent) for file, raw, lent in self._files if not raw.closed]
        binary = [file for file, _, _ in left if file.loan]
        is_lent = any(lent for _, _, lent in left) or any(file.loan.is_unfinished for file in binary)
        # Arrow's writers keep their file after they have completed it.
        unlent = [file for file in binary if not file.loan.is_lent]
        if is_lent or _signs.wrapped([file for file, _, _ in left]) or _signs.held_by_c(unlent):
            names = ", ".join(raw.name for _, raw, _ in left)
            raise errors._of("invalid", f"a library has not finished with one of {names}; close it before the commit")
        for file, _, _ in left:
            publish(file)
        for _, raw, _ in self._files:
            if raw.spoils:
                raise errors._of("invalid", f"{raw.name} was left unfinished, so its transaction cannot commit")

    def discard(self, failure: BaseException | None = None) -> None:
        for _, raw, _ in self._files:
            raw.discard(failure)


def watch_loans(file: Any) -> None:
    """`file` is the layer that is handed out for writing."""
    if not isinstance(file, _Text):
        file.loan = raw_of(file).loan
    if isinstance(file, Raw):
        file.__class__ = _UnbufferedBlind if isinstance(file, Blind) else _UnbufferedTransactional


def given_to_program(file: IO[Any]) -> IO[Any]:
    """Unlike a file that we fill ourselves, it may come to lie beneath a compressor."""
    if not isinstance(file, _Text):
        raw_of(file).given_to_program = weakref.ref(file)
    return file


def publish(file: Any) -> None:
    """Closes a file that is known to be whole."""
    raw_of(file).allow_closing_here()
    file.close()


def _end_block(file: Any) -> None:
    file.close() if _signs.exited_by_finalizer() else publish(file)


def raw_of(file: Any) -> Raw:
    buffered = getattr(file, "buffer", file)
    return cast(Raw, getattr(buffered, "raw", buffered))


class _AllOrNothing:
    # Only a binary file that has been handed out has one.
    loan: _signs.Loan | None = None

    @property
    def closed(self) -> bool:
        """Not after a `close` that failed, or a library's layer above us would return at once from the next."""
        if self.loan:
            self.loan.note_asked(self, sys._getframe().f_back)
        raw = raw_of(self)
        return raw.closed and not raw.failed_to_close

    def close(self: Any) -> None:
        """Python's own closes the raw file even if the last flush fails, and does nothing when it is tried again."""
        raw = raw_of(self)
        if raw.closed:
            # Python sets this when it collects us, and then nobody is left to tell.
            return None if getattr(self, "_finalizing", False) else raw.close()
        try:
            self._drain()
        except BaseException as failure:
            raw.failed_to_close = True
            raw.discard(failure)
            raise
        super().close()  # type: ignore[misc]

    def _drain(self: Any) -> None:
        self.flush()

    def __exit__(self: Any, kind: type[BaseException] | None, failure: BaseException | None, *_: object) -> None:
        raw_of(self).leave(failure) if kind else _end_block(self)


class _Reader(io.BufferedReader):
    @property
    def size(self) -> int:
        """As fsspec's files have."""
        return cast(Raw, self.raw).size()


class _Writer(_AllOrNothing, io.BufferedWriter):
    under_our_text = False

    @property
    def name(self) -> str:
        """Before version 3, pandas takes a `BufferedWriter` that has one for a local file, and writes there instead."""
        if sys._getframe(1).f_globals.get("__name__") == "pandas.io.parquet":
            raise AttributeError("name")
        return raw_of(self).name

    def seekable(self) -> bool:
        """A text layer asks this as it is made, and pandas and `fsspec.open` make their own."""
        raw = raw_of(self)
        if not raw.seekable() and not self.under_our_text:
            for encoding in _signs.encodings_over(self):
                raw.prepare_for_text(encoding)
        return raw.seekable()


class _Random(_AllOrNothing, io.BufferedRandom):
    pass


class _Text(_AllOrNothing, io.TextIOWrapper):
    pass


class Compressed(_AllOrNothing, io.BufferedIOBase):
    """A compressor and the file that it writes to, closed together. Compressors leave their file open."""

    def __init__(self, compressor: IO[bytes], file: IO[bytes]) -> None:
        self.raw = raw_of(file)
        self.name = self.raw.name
        self._compressor = compressor
        self._file = file

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return self._compressor.seekable()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return self._compressor.seek(offset, whence)

    def tell(self) -> int:
        return self._compressor.tell()

    def write(self, buffer: ReadableBuffer, /) -> int:
        data = bytes(memoryview(buffer))
        self.raw._check_open()
        self.raw.writes_begun += 1
        count = self._compressor.write(data)
        self.raw.writes_begun -= 1
        return count

    def _drain(self) -> None:
        self._compressor.close()
        self._file.close()

    def _dealloc_warn(self, source: object) -> None:
        self.raw._dealloc_warn(source)

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.raw.discard()
        # It would otherwise complain, as it is collected, that its file is closed.
        with contextlib.suppress(ValueError):
            self._compressor.close()


def is_writer(file: object) -> bool:
    return isinstance(file, (_Writer, _Random))


def buffered(raw: Raw, buffering: int) -> IO[bytes]:
    layer = _Writer if not raw.readable() else _Random if raw.writable() else _Reader
    raw.is_buffered = True
    return layer(raw, buffering if buffering > 1 else BUFFER_BYTES)


def text(file: IO[bytes], encoding: str | None, errors: str | None, newline: str | None) -> IO[str]:
    if isinstance(file, _Writer):
        file.under_our_text = True
        raw_of(file).prepare_for_text(encoding)
    # Text that this layer held back could be lost to another thread's write, or to an interrupt.
    return _Text(file, encoding, errors, newline, write_through=True)
