"""fsspec's caches and zip archives, where they lie on our files.

A cache writes a local copy, and uploads that as it closes, for whatever reason. An archive leaves its file to the
garbage collector. Their methods are wrapped here, and act as before on any other filesystem.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import hashlib
import io
import os
import shutil
import sys
import threading
import uuid
import warnings
import weakref
import zlib
from collections.abc import Callable, Iterator
from typing import IO, TYPE_CHECKING, Any, cast

from fsspec import AbstractFileSystem
from fsspec.core import OpenFile
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.zip import ZipFileSystem

from . import _io, _signs, errors

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from ._files import Files

_LOCKS = 64
# By process, since a fork may catch a lock held. The list is empty unless the lock's owner has the lock file too.
_turns: dict[tuple[int, int], tuple[threading.RLock, list[None]]] = {}
_cache_folders: set[str] = set()
_copies_of: weakref.WeakKeyDictionary[Files, list[str]] = weakref.WeakKeyDictionary()
_failed: weakref.WeakSet[Files] = weakref.WeakSet()


def _around(owner: type, name: str) -> Callable[[Callable[..., Any]], None]:
    """Ours is given the method that it replaces."""

    def replace(ours: Callable[..., Any]) -> None:
        theirs = getattr(owner, name)
        setattr(owner, name, functools.wraps(theirs)(lambda *args, **options: ours(theirs, *args, **options)))

    return replace


@contextlib.contextmanager
def _in_turn(cached_name: str) -> Iterator[None]:
    """Threads and processes replace a cache's copy one at a time."""
    folder, name = os.path.split(cached_name)
    number = zlib.crc32(os.fsencode(name)) % _LOCKS
    lock, held = _turns.setdefault((os.getpid(), number), (threading.RLock(), []))
    with lock, contextlib.ExitStack() as stack:
        if not held:
            stack.callback(held.clear)
            held.append(None)
            file = stack.enter_context(open(os.path.join(folder, f".pactfs-lock-{os.getuid()}-{number}"), "ab"))
            # Some filesystems have no locks.
            with contextlib.suppress(OSError):
                fcntl.flock(file, fcntl.LOCK_EX)
                # Closing would leave it to a child that was forked meanwhile.
                stack.callback(fcntl.flock, file, fcntl.LOCK_UN)
        yield


def download(spec: Any, fetch: Callable[[], object], draft: str, target: str) -> None:
    """Fetches `draft`, and puts it in its place."""
    before, txn = _version(target), spec._current_transaction()
    fetch()
    if os.path.dirname(target) not in _cache_folders:
        return os.replace(draft, target)
    with _in_turn(target):
        # Of this and a copy that has arrived meanwhile, either may be the newer.
        if _version(target) not in (before, ()) and not _are_alike(draft, target):
            fetch()
        _keep_copy(draft, target, txn)


def _are_alike(first: str, second: str) -> bool:
    try:
        with open(first, "rb") as one, open(second, "rb") as other:
            return _digest(one) == _digest(other)
    except FileNotFoundError:
        return False


def _keep_copy(draft: str, cached_name: str, txn: Files | None) -> None:
    os.replace(draft, cached_name)
    if txn:
        _copies_of.setdefault(txn, []).append(os.path.abspath(cached_name))
        if txn in _failed:
            drop_copies(txn)


def drop_copies(txn: Files) -> None:
    """What caches took in during a transaction that has failed may never have been in the cluster."""
    _failed.add(txn)
    names = _copies_of.get(txn, [])
    with contextlib.suppress(IndexError):
        while True:
            with contextlib.suppress(OSError):
                os.remove(names.pop())


class _Origin:
    """The cluster's file that an append or a patch begins from. A cache's copy may be old, or missing."""

    def __init__(self, spec: Any, path: str, draft: str, must_exist: bool) -> None:
        self._spec, self._path = spec, spec._strip_protocol(path)
        try:
            spec.get_file(path, draft)
        except errors.NotFound:
            if must_exist:
                raise
            open(draft, "xb").close()
        self._size = os.path.getsize(draft)
        with open(draft, "rb") as file:
            self._digest = _digest(file)

    def save(self, draft: str) -> None:
        files = self._spec._files_to_change
        is_alone = files is self._spec.client and not files.joined
        with files.transaction() if is_alone else contextlib.nullcontext(files) as txn:
            if not self._is_unchanged(txn):
                raise errors._of("conflict", f"{self._path} was changed while this was open; write it again")
            with open(draft, "rb") as source:
                has_only_grown = _digest(source, self._size) == self._digest
                source.seek(self._size if has_only_grown else 0)
                with txn.open(self._path, "ab" if has_only_grown else "wb", parents=True) as target:
                    shutil.copyfileobj(source, target, _io.BUFFER_BYTES)

    def _is_unchanged(self, txn: Files) -> bool:
        try:
            with txn.open(self._path, "rb") as file:
                return _digest(file) == self._digest
        except errors.NotFound:
            return self._size == 0


def _digest(file: IO[bytes], length: int = sys.maxsize) -> bytes:
    digest = hashlib.sha256()
    while length and (data := file.read(min(length, _io.BUFFER_BYTES))):
        digest.update(data)
        length -= len(data)
    return digest.digest()


class CachedFile(LocalTempFile):  # type: ignore[misc]
    """It heeds the same signs as our own files, and is a draft that nobody else sees until it has closed whole."""

    closed: bool
    fn: str

    def note_opened(self, cached_name: str, origin: _Origin | None) -> None:
        self._cached_name, self._origin = cached_name, origin
        self._failures_allowed = _signs.failures()
        self._finalizer_allowed = _signs.in_finalizer()
        self.is_discarded = self._is_uploaded = False
        # A `with` hands out the local file itself, so that is where a write that fails must be seen.
        raw = _io.raw_of(self.fh)
        self._writes_begun: list[None] = []
        vars(raw)["write"] = functools.partial(_counted_write, weakref.ref(raw), self._writes_begun)

    def close(self) -> None:
        if self.closed:
            return
        if not self._finalizer_allowed and (_signs.in_finalizer() or _signs.is_being_collected(self)):
            return self.note_dropped()
        try:
            self._check_whole()
            with _in_turn(self._cached_name):
                txn = _layers_down_to_ours(self.fs)[-1]._current_transaction()
                super().close()
                _keep_copy(self.fn, self._cached_name, txn)
                self.fn = self._cached_name
        except BaseException:
            # Or the next `close` would return as if it had been saved.
            self.closed = False
            self.discard()
            raise

    def commit(self) -> None:
        if self.is_discarded or not self.closed:
            raise errors._of("invalid", f"{self.path} was not closed, so it is not uploaded")
        # A transaction of `filecache` asks again, though the close has uploaded it.
        if not self._is_uploaded:
            self._origin.save(self.fn) if self._origin else super().commit()
            self._is_uploaded = True

    def note_dropped(self) -> None:
        was_open, self.closed = not self.closed, True
        if was_open and not self.is_discarded:
            self.discard()
            warnings.warn(f"{self.path} was never closed, so what was written to it is discarded", RuntimeWarning)

    def discard(self) -> None:
        # Once only, since after its close it has the name that the next file for this path will get.
        if not self.is_discarded:
            self.is_discarded = True
            with contextlib.suppress(OSError):
                self.fh.close()
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.fn)

    def _check_whole(self) -> None:
        for failure in _signs.failures():
            if not any(failure is old for old in self._failures_allowed):
                message = f"{self.path} is not uploaded: its cached copy was closed during {failure!r}"
                raise errors._of("invalid", message) if isinstance(failure, (Exception, GeneratorExit)) else failure
        if self.is_discarded:
            raise errors._of("invalid", f"{self.path} was discarded, or failed to close; write it again")
        self.fh.close()
        if self._writes_begun:
            raise errors._of("invalid", f"a write to {self.path} did not finish; write the file again")

    def __reduce__(self) -> Any:
        raise TypeError(f"{self.path} is open for writing, and cannot be sent to another process")

    def __del__(self) -> None:
        self.note_dropped()


def _version(name: str) -> tuple[int, ...]:
    """Of a cache's copy, or nothing if there is none."""
    try:
        stat = os.stat(name)
    except FileNotFoundError:
        return ()
    return stat.st_ino, stat.st_size, stat.st_mtime_ns


def _counted_write(raw: weakref.ref[Any], begun: list[None], data: ReadableBuffer) -> int:
    begun.append(None)
    count = io.FileIO.write(cast(io.FileIO, raw()), data)
    del begun[-1]
    return count


class CompressedCopy(io.BufferedIOBase):
    """A compressor and the cached file that it writes to, closed together. Compressors leave their file open."""

    def __init__(self, compressor: IO[bytes], file: CachedFile) -> None:
        self._compressor, self._file = compressor, file

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return self._compressor.seekable()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return self._compressor.seek(offset, whence)

    def tell(self) -> int:
        return self._compressor.tell()

    def write(self, buffer: ReadableBuffer, /) -> int:
        return self._compressor.write(buffer)

    @property
    def closed(self) -> bool:
        return self._file.closed

    def close(self) -> None:
        with contextlib.closing(self._file):
            if not self._file.is_discarded:
                self._compressor.close()

    def _dealloc_warn(self, _: object) -> None:
        """A text layer calls this as it is collected unclosed."""
        # It would otherwise complain, as it is collected, that its file is closed.
        with contextlib.suppress(OSError, ValueError):
            self._compressor.close()
        self._file.note_dropped()

    def __del__(self) -> None:
        self._dealloc_warn(self)


def _layers_down_to_ours(fs: Any) -> list[Any]:
    """`fs` and those beneath it, the last being ours; or none."""
    from .fsspec import PactFileSystem

    layers = []
    while isinstance(fs, AbstractFileSystem):
        layers.append(fs)
        if issubclass(type(fs), PactFileSystem):
            return layers
        fs = getattr(fs, "fs", None)
    return []


def _path_beneath(layers: list[Any], path: str) -> str:
    for layer in layers[:-1]:
        if issubclass(type(layer), DirFileSystem):
            path = layer._join(path)
        elif not issubclass(type(layer), CachingFileSystem) or layer.compression:
            raise errors._of("invalid", f"{path} cannot be appended to or patched through these layers; use no cache")
    return path


@_around(WholeFileCacheFileSystem, "_mkcache")
def _make_folder(theirs: Callable[..., None], cache: Any) -> None:
    theirs(cache)
    _cache_folders.add(os.path.realpath(cache.storage[-1]))


@_around(LocalTempFile, "__init__")
def _open_cached(
    theirs: Callable[..., None], file: Any, fs: Any, path: str, fn: str, mode: str = "wb", *args: Any, **options: Any
) -> None:
    if not (layers := _layers_down_to_ours(fs)):
        return theirs(file, fs, path, fn, mode, *args, **options)
    if "x" in mode and fs.exists(path):
        raise errors._of("exists", f"{path} exists")
    draft = f"{fn}.{uuid.uuid4().hex}"
    origin = None
    if "a" in mode or "r" in mode:
        if not options.get("autocommit", True):
            message = f"a cache's transaction cannot append to {path}, or patch it; use that of pactfs beneath it"
            raise errors._of("invalid", message)
        origin = _Origin(layers[-1], _path_beneath(layers, path), draft, must_exist="r" in mode)
    theirs(file, fs, path, draft, mode, *args, **options)
    if "x" in mode:
        file.kwargs["mode"] = "create"
    CachedFile.note_opened(file, fn, origin)
    file.__class__ = CachedFile


@_around(WholeFileCacheFileSystem, "open_many")
def _open_many(theirs: Callable[..., Any], cache: Any, files: Any, **options: Any) -> Any:
    """In mode `r+`, fsspec's own hands out the cache's copies, and uploads nothing."""
    if "r" in files.mode and "+" in files.mode and _layers_down_to_ours(cache):
        return [cache._open(file.path, files.mode, **options) for file in files]
    return theirs(cache, files, **options)


@_around(WholeFileCacheFileSystem, "commit_many")
def _commit_many(theirs: Callable[..., None], cache: Any, files: list[Any]) -> None:
    """fsspec's own uploads them before it has flushed them, and then again as it closes them."""
    if not any(isinstance(file, CachedFile) for file in files):
        return theirs(cache, files)
    cache._cache_size = None
    with contextlib.ExitStack() as stack:
        for file in files:
            stack.callback(file.discard)
        for file in files:
            file.close()


@_around(WriteCachedTransaction, "complete")
def _complete(theirs: Callable[..., None], transaction: Any, commit: bool = True) -> None:
    """fsspec's own uploads whatever has reached the local copies."""
    ours = [file for file in transaction.files if isinstance(file, CachedFile)]
    unfinished = [file.path for file in ours if file.is_discarded or not file.closed]
    for file in ours if unfinished or not commit else []:
        file.discard()
    theirs(transaction, commit and not unfinished)
    if commit and unfinished:
        raise errors._of("invalid", f"{unfinished[0]} was not closed, so its cache's transaction uploads nothing")


def _owes_a_close(archive: Any) -> bool:
    return isinstance(archive.of, OpenFile) and (_io.is_writer(archive.fo) or isinstance(archive.fo, CachedFile))


@_around(ZipFileSystem, "close")
def _close_archive(theirs: Callable[..., None], archive: Any) -> None:
    theirs(archive)
    if _owes_a_close(archive):
        archive.of.fobjects.clear()
        archive.fo.close()


@_around(OpenFile, "__enter__")
def _open_by_url(theirs: Callable[..., Any], file: Any) -> Any:
    if isinstance(file.fs, ZipFileSystem) and "r" not in file.mode and _owes_a_close(file.fs):
        message = "nothing would close an archive that a URL names; use fsspec.filesystem('zip', ...), and close that"
        raise errors._of("invalid", message)
    return theirs(file)
