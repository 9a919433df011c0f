"""fsspec's `simplecache` and `filecache`, when they lie over pactfs. They do the reading, and we do all the writing.

Their own writers share one local file with each other and with readers, and upload it whatever has happened. So such a
cache becomes an instance of a subclass, whose files are `_drafts` and whose transaction reads through an `Overlay`.
Caches of other filesystems are left alone.

Only a cache that `_is_direct` may go round the filesystem that it was given. Any other hands it one file at a time, as
fsspec does, and refuses what would need more: mode `x`, several files at once, and writes in its own transaction.
"""

from __future__ import annotations

import contextlib
import functools
import inspect
import os
import threading
from collections.abc import Callable, Iterable
from typing import IO, Any

import fsspec.transaction
from fsspec.core import get_compression
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.spec import make_instance

from . import _drafts, _io, _layers, _losses, _nesting, _parquet, _wrappers, errors
from ._backend import Backend, BoundFileSystem, on_top_of
from ._client import Client
from ._drafts import Draft, Finished
from ._overlay import Overlay
from .fsspec import PactFileSystem


def adopt(cache: Any) -> None:
    if isinstance(cache, WholeFileCacheFileSystem) and not isinstance(cache, FileCache):
        cache.__class__ = _subclass_of(cache.__class__)
        _drafts.keep_temporary_folder(cache)


@functools.cache
def _subclass_of(theirs: Any) -> Any:
    """A program's own subclass stays first, so that its methods still count."""
    ours = SimpleCache if issubclass(theirs, SimpleCacheFileSystem) else FileCache
    bases = (ours,) if issubclass(ours, theirs) else (theirs, ours)
    return type(theirs)(theirs.__name__, bases, {"_adopted_from": theirs, "__module__": theirs.__module__})


def _only_adds_a_folder(filesystem: Any) -> bool:
    """A subclass of `DirFileSystem` that overrides a method may store something else, so it is never stepped over."""
    if not isinstance(filesystem, DirFileSystem):
        return False
    added = (kind for kind in type(filesystem).__mro__ if kind not in DirFileSystem.__mro__)
    overridden = (name for kind in added for name in vars(kind) if not name.startswith("__"))
    return not any(inspect.isroutine(getattr(DirFileSystem, name, None)) for name in overridden)


def _beneath(filesystem: Any, path: str = "") -> tuple[Any, str]:
    """The first filesystem that is neither a cache nor a plain `DirFileSystem`, and what it calls `path`."""
    while isinstance(filesystem, CachingFileSystem) or _only_adds_a_folder(filesystem):
        path = filesystem._join(path) if isinstance(filesystem, DirFileSystem) else path
        filesystem = filesystem.fs
    return filesystem, path


def _is_direct(cache: Any) -> bool:
    """Whether nothing beneath it can have a behaviour of its own, as a subclass, a wrapper or another cache may."""
    filesystem = cache.fs
    while _only_adds_a_folder(filesystem):
        filesystem = filesystem.fs
    return type(filesystem) in (PactFileSystem, BoundFileSystem, Overlay)


def _check_is_direct(cache: Any, what: str) -> None:
    if not _is_direct(cache):
        message = f"a cache cannot {what} through a subclass, a wrapper or another cache, so nothing is saved"
        raise errors._of("invalid", f"{message}; write with no cache")


def _rebased(filesystem: Any, base: Overlay) -> Any:
    if isinstance(filesystem, DirFileSystem):
        return DirFileSystem(filesystem.path, _rebased(filesystem.fs, base), skip_instance_cache=True)
    return base


def _upload(cache: Any, files: list[Finished]) -> None:
    """All at once. It disposes of the local files, whatever the result."""

    def store(filesystem: Backend) -> None:
        for file in files:
            path = _beneath(cache, file.path)[1]
            filesystem.put_file(file.local, path, mode="create" if file.is_exclusive else "overwrite")

    base = _beneath(cache)[0]
    try:
        target = base._files_to_change if isinstance(base, Backend) else None
        if len(files) > 1:
            _check_is_direct(cache, "save several files at once")
        if not _is_direct(cache):
            # The call that fsspec's own cache makes. What it stores need not be what the draft holds.
            cache.fs.put([files[0].local], [files[0].path])
        elif len(files) > 1 and isinstance(target, Client):
            target.transact(lambda txn: store(txn.filesystem()))
        else:
            store(base)
    except BaseException:
        for file in files:
            _drafts.remove(file.local)
            _forget_copy(cache, file.path)
        raise
    is_committed = _is_direct(cache) and target is not None and not target._in_transaction
    for file in files:
        # They are saved, so trouble with the cache's folder must not pass for a failure.
        with contextlib.suppress(OSError):
            _keep(cache, file, is_committed)


def _keep(cache: Any, file: Finished, is_committed: bool) -> None:
    """Readers may be given only committed bytes, and a checked copy must stay the version that it is filed under."""
    name = cache._mapper(file.path)
    if is_committed and not cache.check_files and not cache.compression:
        os.makedirs(os.path.dirname(shared := os.path.join(cache.storage[-1], name)), exist_ok=True)
        file.move(shared)
    else:
        _forget_copy(cache, file.path)
        file.move(_drafts.private_name(cache.storage[-1], os.path.join("saved", name)))


def _forget_copy(cache: Any, path: str) -> None:
    if not cache.check_files:
        _drafts.remove(os.path.join(cache.storage[-1], cache._mapper(path)))


class _Transaction(fsspec.transaction.Transaction):
    """It keeps the files that close within it, and uploads them all at once."""

    fs: Any
    _usual: Any
    overlay: Overlay | None = None
    _is_entered = _has_ended = False

    def __enter__(self) -> _Transaction:
        self.start()
        self._is_entered = True
        return self

    def start(self) -> None:
        if self._is_entered or (self.overlay and self.overlay.waiting):
            self.complete(commit=False)
            raise errors._of("invalid", "transactions do not nest; the one that was open is now aborted")
        cache = self.fs
        cache._intrans = True
        if not self.overlay and _is_direct(cache):
            self.writers, self._lock, self._usual = _io.Writers(), threading.RLock(), cache.fs
            # For each path, the local names of its superseded drafts. The first is a link to the newest, and the
            # others are links to the first.
            self._superseded: dict[str, list[str]] = {}
            self.overlay = Overlay(_beneath(cache)[0], cache)
            cache.fs = _rebased(cache.fs, self.overlay)

    def keep(self, file: Finished) -> None:
        try:
            with self._lock:
                if not (overlay := self.overlay):
                    raise errors._of("invalid", f"{file.path} is not saved, since its transaction has ended")
                path = _beneath(self.fs, file.path)[1]
                if file.is_exclusive and overlay.exists(path):
                    raise errors._of("exists", f"{file.path} exists")
                older = overlay.waiting.get(real := overlay.real_path(path))
                overlay.add(real, file._replace(is_exclusive=(older or file).is_exclusive))
                if older:
                    names = self._superseded.setdefault(real, [])
                    names.append(older.local)
                    _drafts.link(names[0], file.local)
                    if len(names) > 1:
                        _drafts.link(older.local, names[0])
                _losses.note_unended(self)
        except BaseException:
            _drafts.remove(file.local)
            raise

    def complete(self, commit: bool = True) -> None:
        if self._has_ended:
            if commit:
                raise errors._of("invalid", "this transaction has already ended")
            return
        cache, overlay = self.fs, self.overlay
        with self._lock if overlay else contextlib.nullcontext():
            if overlay:
                cache.fs = self._usual
            cache._intrans, cache._transaction = False, None
            self.fs, self.overlay, self._has_ended = None, None, True
        if not overlay:
            return
        _losses.note_ended(id(self), is_lost=False)
        files = overlay.end()
        try:
            if commit:
                self.writers.check_finished()
                self._check_superseded_drafts()
                whole, files = files, []
                if whole:
                    _upload(cache, whole)
        finally:
            self.writers.discard()
            for file in files:
                _drafts.remove(file.local)

    def _check_superseded_drafts(self) -> None:
        for path, names in self._superseded.items():
            if any(os.path.exists(name) and not os.path.islink(name) for name in names):
                message = f"an earlier local file of {path} was replaced, so nothing is saved"
                raise errors._of("invalid", f"{message}; use the name of the file that was closed last")


def _own_transaction(cache: Any) -> _Transaction | None:
    transaction = cache._transaction
    return transaction if isinstance(transaction, _Transaction) and transaction.overlay else None


def _check_mode(path: str, mode: str) -> None:
    if "a" in mode or {"r", "+"} <= set(mode):
        message = f"a cache would change its own copy of {path}, which may be old"
        raise errors._of("invalid", f"{message}; append to it or patch it with no cache")


def _open_draft(cache: Any, path: str, mode: str, compression: str | None, options: dict[str, Any]) -> IO[Any]:
    transaction, base = _own_transaction(cache), _beneath(cache)[0]
    if cache._intrans and not transaction:
        raise _wrappers.could_not_undo(type(cache).__name__)
    if not transaction:
        _wrappers.check_none_has_transaction(base)
    if "x" in mode and not _is_direct(cache):
        if cache.exists(path):
            raise errors._of("exists", f"{path} exists")
        _check_is_direct(cache, f"create {path} exclusively")
    _layers.check_will_be_closed(path)
    _losses.report()
    files = base._files if isinstance(base, Backend) else None
    cache._mkcache()
    save: Callable[[Finished], None] = transaction.keep if transaction else lambda file: _upload(cache, [file])
    local = _drafts.new_name(cache.storage[-1], cache._mapper(path))
    draft = Draft(path, mode.replace("t", "").replace("b", "") + "b", local, save)
    try:
        file = on_top_of(_drafts.buffered(draft, cache), mode, compression, options)
    except BaseException:
        draft.discard()
        raise
    if transaction:
        transaction.writers.add(file)
    elif files and files._in_transaction:
        files._opened_for_writing(file)
    else:
        # Text too: fsspec's own is uploaded as it is collected, and a program may have counted on that.
        draft.owe_to_process()
    return file


class FileCache(WholeFileCacheFileSystem):
    """A cache hands all attributes but those that fsspec lists to the filesystem beneath, so helpers are functions."""

    transaction_type: Any = _nesting.WrappersTransaction

    def __reduce__(self) -> Any:
        return make_instance, (type(self)._adopted_from, self.storage_args, self.storage_options)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        _check_mode(path, mode)
        if "r" not in mode and (compression or "b" not in mode):
            return self._open(path, mode, compression=get_compression(path, compression), **options)
        # A file takes effect as it closes, or with its transaction.
        options["autocommit"] = True
        file = super().open(path, mode, block_size, cache_options, compression, **options)
        if mode == "rb" and not compression and (footers := _parquet.footers_of_caller()) is not None:
            return _parquet.reader_of_copy(file, self._strip_protocol(path), footers)
        return file

    def _open(self, path: str, mode: str = "rb", **options: Any) -> Any:
        _check_mode(path, mode)
        if "r" in mode:
            return super()._open(path, mode, **options)
        return _open_draft(self, self._strip_protocol(path), mode, options.get("compression"), options)

    def pipe_file(self, path: str, value: Any = None, mode: str = "overwrite", **_: Any) -> None:
        with self.open(path, "xb" if mode == "create" else "wb") as file:
            file.write(value)

    def open_many(self, open_files: Any, **options: Any) -> list[Any]:
        for each in open_files:
            _check_mode(each.path, open_files.mode)
        if "r" in open_files.mode:
            return list(super().open_many(open_files, **options))
        if len(open_files) > 1:
            _check_is_direct(self, "save several files at once")
        files = []
        try:
            for each in open_files:
                text = {} if "b" in each.mode else {key: getattr(each, key) for key in ("encoding", "errors", "newline")}
                files.append(each.fs.open(each.path, each.mode, compression=each.compression, **text))
        except BaseException:
            for file in files:
                _io.raw_of(file).discard()
            raise
        return files

    def commit_many(self, open_files: Iterable[Any]) -> None:
        whole: list[Finished] = []
        drafts = [raw for raw in map(_io.raw_of, open_files) if isinstance(raw, Draft) and not raw.closed]
        for draft in [] if self._intrans else drafts:
            draft.save = whole.append
        try:
            with contextlib.ExitStack() as stack:
                for file in reversed(list(open_files)):
                    stack.callback(file.close)
            if whole:
                _upload(self, whole)
        except BaseException:
            for draft in drafts if whole else []:
                draft.note_not_saved()
                _drafts.remove(draft.local)
            raise

    def cache_size(self) -> int:
        """fsspec's own would follow the links that drafts leave."""
        paths = (os.path.join(folder, name) for folder, _, names in os.walk(self.storage[-1]) for name in [".", *names])
        return sum(os.path.getsize(path) for path in paths if not os.path.islink(path))

    # fsspec's own three answer "no" to any error.
    def exists(self, path: str, **_: Any) -> bool:
        return bool(self.fs.exists(path))

    def isdir(self, path: str) -> bool:
        return bool(self.fs.isdir(path))

    def isfile(self, path: str) -> bool:
        return bool(self.fs.isfile(path))


class SimpleCache(FileCache, SimpleCacheFileSystem):
    transaction_type = _Transaction

    def start_transaction(self) -> Any:
        """fsspec's own only sets a flag."""
        transaction = self.transaction
        transaction.start()
        return transaction

    def _check_file(self, path: str) -> Any:
        base, its_path = _beneath(self, path)
        if not isinstance(base, Overlay) or not (local := base.draft_to_read(its_path)):
            return super()._check_file(path)
        if self.compression:
            raise errors._of("invalid", f"this cache cannot decompress {path} before its transaction has committed")
        return local
