"""Open files: Python's own buffering and text layers, over two kinds of raw file.

A file that is only written takes effect all at once, when it closes. One that is read, or read and written, lives in a
transaction: the caller's, or one of its own that commits when it closes.

Python has one `close` for "done" and for "clean up", and libraries call it for both. The rule here goes only by what
Python states. A file is discarded if an exception leaves its block, if it is closed while this thread or the one that
opened it handles a newer exception, if a finalizer closes it, or if it is never closed. Any other `close` saves it,
unless one of `_writers` still owes the file its end.

No exception tells the program of the last two. So the file's transaction refuses to commit. Outside one, the
process's next change fails, or else its exit (`_losses`).
"""

from __future__ import annotations

import contextlib
import functools
import gc
import io
import json
import operator
import os
import sys
import threading
import warnings
from collections.abc import Callable, Iterator
from typing import IO, TYPE_CHECKING, Any, NamedTuple, TypeVar, cast

from . import _callers, _losses, _native, _read_ahead, _writers, errors

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

Method = TypeVar("Method", bound=Callable[..., Any])

BUFFER_BYTES = 1 << 20
# Python itself catches these, and carries on as after a success.
_QUIET = (GeneratorExit, StopIteration, StopAsyncIteration)


def _failure() -> BaseException | None:
    """The exception that this thread is cleaning up after. At exit, that is the one that ended the script."""
    is_exiting = threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive()
    handled = sys.exc_info()[1] or _callers.leaving_failure()
    return handled or (getattr(sys, "last_value", None) if is_exiting else None)


def _locked(method: Method) -> Method:
    """As `with self._lock`, which on Python 3.14 keeps the lock for ever if Ctrl-C comes just after it is taken."""

    @functools.wraps(method)
    def locking(raw: Raw, /, *args: Any, **options: Any) -> Any:
        taken: list[bool] = []
        try:
            # One call into C takes it and notes that, so no signal handler runs in between.
            taken.extend(map(raw._lock.acquire, [True]))
            return method(raw, *args, **options)
        finally:
            if taken:
                raw._lock.release()

    return cast(Method, locking)


def _end_block(file: Any, kind: type[BaseException] | None, failure: BaseException | None, _: object) -> None:
    if kind:
        return raw_of(file).leave(failure)
    # No exception has left the block, so one that is being handled further out says nothing about this file.
    raw_of(file).allow_failure_here()
    file.close()


_block_exit: Any = _native.BlockExit(_end_block, lambda file, failure: raw_of(file).discard(failure))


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
        self._collected = self._was_let_go = self.failed_to_close = self._was_written = False
        # Whether dropping it loses nothing that the program believes saved.
        self._may_be_dropped = False
        self._close_error: BaseException | None = None
        # One that fails or is interrupted stays counted. Buffers would repeat it, and compressors leave it out.
        self.writes_begun = 0
        self.open_writers = _writers.OpenWriters()
        # Whether the rest of its transaction must not commit: it was lost with nobody told, or a part has gone in.
        self.spoils = False
        # A buffer drops what it had gathered for a read that fails, and the next would go on beyond that.
        self.is_buffered = self._has_lost_place = False
        # A file that is opened in an `except` block or a finalizer, as to write a report, may be closed there too.
        self.allow_failure_here()
        self._finalizer_allowed = self._unsaved and _callers.in_finalizer()
        self._opener = _callers.Opener() if self._unsaved else None
        self._is_arrows = self._unsaved and _callers.is_within("pyarrow", "pandas")

    def size(self) -> int:
        raise NotImplementedError

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    @_locked
    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._check_open()
        if whence not in (os.SEEK_SET, os.SEEK_CUR, os.SEEK_END):
            raise ValueError(f"whence is 0, 1 or 2, not {whence}")
        origin = self.size() if whence == os.SEEK_END else self._position if whence == os.SEEK_CUR else 0
        if origin + offset < 0:
            raise errors._of("invalid", f"cannot seek before the start of {self.name}")
        self._position = origin + operator.index(offset)
        self._has_lost_place &= whence == os.SEEK_CUR
        return self._position

    def write(self, buffer: ReadableBuffer, /) -> int:
        data = bytes(memoryview(buffer))
        count = len(data)
        self._begin_write(data)
        # Python runs signal handlers only at calls and loops, so none can come between this and the return.
        self.writes_begun -= 1
        return count

    @_locked
    def _begin_write(self, data: bytes) -> None:
        self._check_writable()
        self.writes_begun += 1
        if data:
            self._was_written = True
            self._write(data)

    @_locked
    def close(self) -> None:
        """If it returns to anybody but a finalizer, the file has been saved, by this call or an earlier one."""
        if not self._unsaved:
            return self._end(None)
        if self._is_closed_by_finalizer() or (self._collected and not self.closed):
            # pyarrow drops a blank file as it raises about a schema or an option. But the collector ends a cycle's
            # layers in any order, so one above may still hold bytes, unless nothing refers to our buffer any more.
            is_blank = self._is_arrows and self._was_let_go and not self._was_written
            self._dealloc_warn(self)
            self._may_be_dropped |= is_blank
            return self._end(None)
        failure = self._if_new(_failure()) or _callers.leaving_failure("fsspec.core")
        if _callers.is_leaving_by_exception():
            failure = failure or sys.exc_info()[1]
        finish, self._finish, self.failed_to_close = self._finish, None, True
        try:
            if failure:
                self._speak_up(failure)
                raise failure
            if not finish:
                raise errors._of("invalid", f"{self.name} was discarded, or failed to close; write it again")
            if self._opener and (elsewhere := self._opener.failure()):
                # Nobody may be waiting for this thread's error.
                self.spoils = True
                message = f"{self.name} is discarded, since the thread that opened it is handling {elsewhere!r}"
                raise errors._of("invalid", message)
            if self.writes_begun:
                raise errors._of("invalid", f"a write to {self.name} did not finish; write the file again")
            if writer := self.open_writers.unfinished():
                message = f"{self.name} is discarded, since the {writer} that writes it is still open; close that first"
                raise errors._of("invalid", message)
            finish()
            self._unsaved = self.spoils = self.failed_to_close = False
        finally:
            self._end(failure)

    @_locked
    def discard(self, failure: BaseException | None = None) -> None:
        """Closes the file without letting it take effect. Buffers above it then have nowhere to flush to."""
        self._end(failure)

    @_locked
    def note_failed_close(self, failure: BaseException) -> None:
        if self._unsaved:
            self.failed_to_close, self._close_error = True, failure
            self.spoils |= self._is_closed_by_finalizer()
        self._end(failure)

    def check_close_has_not_failed(self) -> None:
        """fsspec flushes and closes each layer, even after one above has failed, and reports the last error."""
        if self._close_error:
            raise self._close_error

    @_locked
    def leave(self, failure: BaseException | None) -> None:
        """An exception is leaving the file's `with` block."""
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
            if cause and self._if_new(cause):
                self._speak_up(cause)
                raise cause
            raise errors._of("invalid", message) from failure
        if isinstance(failure, SystemExit) and not failure.code:
            # An error in its place could be caught, and keep the process from ending.
            warnings.warn(message, RuntimeWarning)

    def allow_failure_here(self) -> None:
        self._opener = None
        self._failure_allowed = _failure() if self._unsaved else None

    def owe_to(self, joined: _native.Files) -> None:
        """That transaction will not commit if this file is lost with nobody told, however the process ends."""
        joined.owe(self.name)
        self._owed_to = joined

    def owe_to_process(self) -> None:
        """If this file is lost with nobody told, the process's next change fails, or else its exit."""
        advice = "close the file itself, best with `with`, and not only a compressor or an archive that writes to it"
        _losses.note_unsaved(id(self), f"{self.name} was left unfinished, so it is not saved; {advice}")

    def _is_closed_by_finalizer(self) -> bool:
        return not self._finalizer_allowed and _callers.in_finalizer()

    def _if_new(self, failure: BaseException | None) -> BaseException | None:
        return None if failure is self._failure_allowed else failure

    def _end(self, failure: BaseException | None) -> None:
        self._finish = None
        passes_for_success = isinstance(failure, SystemExit) and not failure.code
        _losses.note_ended(id(self), passes_for_success or (self.spoils and not self._may_be_dropped))
        self._release()
        super().close()
        joined, self._owed_to = self._owed_to, None
        if joined and not self.spoils and not passes_for_success:
            # Either the transaction has ended, or we were forked and the file is the parent's.
            with contextlib.suppress(errors.Error):
                joined.settle(self.name)

    def _dealloc_warn(self, layer: object) -> None:
        """Python's buffered and text layers call this on the file beneath them, when they are collected unclosed."""
        finish, self._finish = self._finish, None
        if finish:
            # The collector marks an object before it runs its finalizer. One that lost its last reference is not yet.
            self._was_let_go = not gc.is_finalized(layer)
            self.spoils = self._collected = True
            # A write that failed has told the program.
            self._may_be_dropped = self.writes_begun > 0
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

    __exit__ = _block_exit


class _End(NamedTuple):
    """Where a file ended, and when it came to."""

    size: int
    mtime_ns: int | None

    @staticmethod
    def of(files: _native.Files, path: str) -> _End:
        try:
            stat = json.loads(files.stat(path, True))
        except errors.NotFound:
            return _End(0, None)
        return _End(stat["size"], stat["mtime_ns"])


class Blind(Raw):
    """Modes `w`, `x` and `a`. An appender reads the file's size only if it is asked its position, and then can seek."""

    def __init__(self, writer: _native.Writer, name: str, mode: str, files: _native.Files) -> None:
        super().__init__(name, mode, writer.finish)
        self._writer = writer
        self._appends = "a" in mode
        self._seekable = not self._appends
        self._files = files
        self._seen_outside: _End | None = None
        self._size = 0

    @_locked
    def find_end(self, is_outside_transaction: bool = False) -> None:
        if not self._seekable:
            self._check_open()
            end = _End.of(self._files, self.name)
            self._seen_outside = end if is_outside_transaction else None
            self._position = self._size = self._size + end.size
            self._seekable = True

    def tell(self) -> int:
        # A buffer asks as it is made, and does not use the answer. `_Writer` sees to the program's own question.
        if not self.is_buffered:
            self.find_end()
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        # A buffer seeks at every flush.
        if not self.is_buffered:
            self.find_end()
        return super().seek(offset, whence)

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

    @_locked
    def truncate(self, size: int | None = None, /) -> int:
        if size is None and self._appends:
            raise io.UnsupportedOperation("an appender has no position to truncate at; give a size")
        self._check_open()
        size = self._position if size is None else size
        # The size may come from `tell`, and must not cut off what others have appended since, or do before the close.
        if self._seen_outside and _End.of(self._writer.files(), self.name) != self._seen_outside:
            self.writes_begun += 1
            raise errors._of("conflict", f"{self.name} has changed since it was opened, so it is not truncated")
        self._writer.truncate(size)
        self.open_writers.forget()
        self._size = size
        if not self._seekable:
            self._position, self._seekable = size, True
        return size

    def _release(self) -> None:
        self.__dict__.pop("_writer", None)
        self.__dict__.pop("_files", None)


class Transactional(Raw):
    """Modes `r` and those with `+`.

    Operations name a file by its path. In a transaction that others share they may give that path to another file, so
    `pin` has the file's path, with no link at its end, and its inode, which each operation then expects there.

    They may also rewrite the file, which keeps its inode. So each read names the version that the first one found.
    """

    def __init__(
        self, files: _native.Files, name: str, mode: str, commit: Callable[[], None] | None, pin: tuple[str, str] | None
    ) -> None:
        super().__init__(name, mode, commit or (lambda: None) if "+" in mode else None)
        self._files = files
        self._path = pin[0] if pin else name
        self._inode = pin[1] if pin else None
        self._version: str | None = None
        self._first_read = 0
        self._ahead = None if pin or "+" in mode else _read_ahead.ReadAhead(name)
        self._shared = commit is None
        self.spoils = self._shared and mode[0] in "wx"

    def size(self) -> int:
        self._check_open()
        with self._in_place():
            size = int(json.loads(self._files.stat(self._path, True))["size"])
            self._expect()
        return size

    def content_version(self) -> tuple[str, int]:
        """Differs once the file's bytes have changed, by a commit or within this transaction, whose edits it counts."""
        with self._in_place():
            stat = json.loads(self._files.stat(self._path, True, "all"))
        return json.dumps([stat["inode"], stat["changed_by"]]), stat["edits"]

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return "+" in self.mode

    def read(self, size: int | None = -1, /) -> bytes:
        data = b"".join(map(bytes, self._read(size)))
        self._has_lost_place = False
        return data

    @_locked
    def _read(self, size: int | None) -> list[bytes | _native.Piece]:
        """The caller has its place again only as it returns, so that an interrupt on the way cannot lose it unseen."""
        with self._in_place():
            self._check_open()
            self._check_place()
            self._has_lost_place = self.is_buffered
            length = None if size is None or size < 0 else size
            if self._inode and not self._version:
                self._version, self._first_read = self._files.version(self._path), self._position
            if self._ahead and length:
                pieces = self._ahead.read(self._files, self._position, length)
            else:
                pieces = [self._files.read(self._path, self._position, length, self._version)]
            self._expect()
            self._position += sum(map(len, pieces))
            return pieces

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        view = memoryview(buffer).cast("B")
        count = 0
        for piece in self._read(len(view)):
            if isinstance(piece, bytes):
                view[count : count + len(piece)] = piece
            else:
                piece.copy_to(view[count : count + len(piece)])
            count += len(piece)
        self._has_lost_place = False
        return count

    def _write(self, data: bytes) -> None:
        appends = "a" in self.mode
        if not appends:
            self._check_place()
        self.spoils |= self._shared
        with self._editing():
            self._files.write_open(self._path, self._inode, None if appends else self._position, data)
        self._position = self.size() if appends else self._position + len(data)

    @_locked
    def truncate(self, size: int | None = None, /) -> int:
        self._check_writable()
        size = self._position if size is None else size
        self.spoils |= self._shared
        with self._editing():
            self._files.truncate_open(self._path, self._inode, size)
        self.open_writers.forget()
        return size

    def _check_place(self) -> None:
        if self._has_lost_place:
            raise errors._of("invalid", f"a read of {self.name} failed part of the way; seek to where it should go on")

    def _expect(self) -> None:
        if self._inode:
            self._files.expect(self._path, self._inode)

    @contextlib.contextmanager
    def _editing(self) -> Iterator[None]:
        """Its own edit makes the version that it reads from then on. That must not cover up another's rewrite."""
        with self._in_place():
            if self._version and self._files.version(self._path) != self._version:
                self._files.read(self._path, self._first_read, 1, self._version)
            yield
            if self._version:
                self._version = self._files.version(self._path)

    @contextlib.contextmanager
    def _in_place(self) -> Iterator[None]:
        try:
            yield
        except (errors.NotFound, errors.NotADirectory, errors.IsADirectory):
            message = f"{self.name} was renamed, removed or replaced while it was open; close it first"
            raise errors._of("invalid", message) from None

    def _release(self) -> None:
        self.__dict__.pop("_files", None)
        self._ahead = None


class Writers:
    """The files that a transaction has opened for writing. Its commit closes none: a library may hold their ends."""

    def __init__(self) -> None:
        self._files: list[Any] = []

    def add(self, file: Any) -> None:
        self._files.append(file)

    def check_finished(self) -> None:
        for raw in map(raw_of, self._files):
            if not raw.closed:
                raise errors._of("invalid", f"{raw.name} is still open; close it before the commit, best with `with`")
            if raw.spoils:
                raise errors._of("invalid", f"{raw.name} was left unfinished, so its transaction cannot commit")

    def discard(self, failure: BaseException | None = None) -> None:
        for raw in map(raw_of, self._files):
            raw.discard(failure)


def raw_of(file: Any) -> Raw:
    buffered = getattr(file, "buffer", file)
    return cast(Raw, getattr(buffered, "raw", buffered))


class _AllOrNothing:
    @property
    def closed(self) -> bool:
        """Not after a `close` that failed, or a library's layer above us would return at once from the next."""
        raw = raw_of(self)
        return raw.closed and not raw.failed_to_close

    def close(self: Any) -> None:
        """Python's own closes the raw file even if the last flush fails, and does nothing when it is tried again."""
        raw = raw_of(self)
        # Python sets this when it collects us.
        if getattr(self, "_finalizing", False):
            raw._dealloc_warn(self)
            return raw.discard()
        if raw.closed:
            return raw.close()
        try:
            self._drain()
        except BaseException as failure:
            raw.note_failed_close(failure)
            raise

    def _drain(self: Any) -> None:
        """Passes on all that this layer holds, and closes the next."""
        self.flush()
        super().close()  # type: ignore[misc]

    __exit__ = _block_exit


class _Reader(io.BufferedReader):
    @property
    def size(self) -> int:
        """As fsspec's files have."""
        return cast(Raw, self.raw).size()


class _Random(_AllOrNothing, io.BufferedRandom):
    write, _plain_write = _writers.write, io.BufferedRandom.write

    def flush(self) -> None:
        raw_of(self).check_close_has_not_failed()
        super().flush()


class _Text(_AllOrNothing, io.TextIOWrapper):
    pass


class _Layer(_AllOrNothing, io.BufferedIOBase):
    """Passes writes to `inner`, which leads to `raw`."""

    def __init__(self, inner: IO[bytes], raw: Raw) -> None:
        self.raw, self.name, self.mode = raw, raw.name, raw.mode
        self._inner = inner

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return self._inner.seekable()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return self._inner.seek(offset, whence)

    def tell(self) -> int:
        return self._inner.tell()

    def _dealloc_warn(self, source: object) -> None:
        self.raw._dealloc_warn(source)


class _Writer(_Layer):
    """No subclass of `io.BufferedWriter`: pandas 2 takes one of those for a local file, and writes to its name."""

    raw: Blind
    # A text layer asks for the position as it is made. Ours needs no true one, which would cost a read of the size.
    is_getting_our_text = False
    write, _plain_write = _writers.write, io.BufferedIOBase.write

    def __init__(self, raw: Raw, buffer_bytes: int) -> None:
        super().__init__(io.BufferedWriter(raw, buffer_bytes), raw)
        # Straight into C, since a text layer loses what it holds if a `write` in Python is interrupted.
        vars(self).update(_plain_write=self._inner.write, truncate=self._inner.truncate)

    def flush(self) -> None:
        self.raw.check_close_has_not_failed()
        self._inner.flush()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self.raw.find_end()
        return self._inner.seek(offset, whence)

    def tell(self) -> int:
        if not self.is_getting_our_text:
            self.raw.find_end()
        return self._inner.tell()

    def seekable(self) -> bool:
        """Another's text layer asks this as it is made, and its encoding may have a byte order mark."""
        if not self.is_getting_our_text:
            self.raw.find_end()
        return True

    def _drain(self) -> None:
        self._inner.flush()
        self._inner.close()

    def __del__(self) -> None:
        """The buffer tells the file once it is collected too. Until then somebody holds its `write`."""


class Compressed(_Layer):
    """A compressor and the file that it writes to, closed together. Compressors leave their file open."""

    def __init__(self, compressor: IO[bytes], file: IO[bytes]) -> None:
        super().__init__(compressor, raw_of(file))
        self._file = file

    def write(self, buffer: ReadableBuffer, /) -> int:
        data = bytes(memoryview(buffer))
        self.raw._check_open()
        self.raw.writes_begun += 1
        count = self._inner.write(data)
        self.raw.writes_begun -= 1
        return count

    def _drain(self) -> None:
        self._inner.close()
        self._file.close()

    def __del__(self) -> None:
        self._dealloc_warn(self)
        self.raw.discard()
        # It would otherwise complain, as it is collected, that its file is closed.
        with contextlib.suppress(ValueError):
            self._inner.close()


def buffered(raw: Raw, buffering: int) -> IO[bytes]:
    layer = _Writer if not raw.readable() else _Random if raw.writable() else _Reader
    raw.is_buffered = True
    return cast(IO[bytes], layer(raw, buffering if buffering > 1 else BUFFER_BYTES))


def text(file: IO[bytes], encoding: str | None, errors: str | None, newline: str | None) -> IO[str]:
    if isinstance(file, _Writer):
        file.is_getting_our_text = True
        # The position decides whether a byte order mark is written.
        if encoding and "".encode(encoding):
            file.raw.find_end()
    # Text that this layer held back could be lost to another thread's write, or to an interrupt.
    layer = _Text(file, encoding, errors, newline, write_through=True)
    if isinstance(file, _Writer):
        file.is_getting_our_text = False
    return layer
