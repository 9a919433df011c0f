"""fsspec's filesystems that wrap ours. A cache only reads, and no wrapper may begin a transaction of its own.

A cache's writers share one local file with each other and with its readers, and upload it whatever has happened. A
wrapper's transaction only sets a flag on the wrapper, and can undo nothing. So both are refused.

A wrapper calls the filesystem beneath it as it is made. We find it on the stack then, and make it an instance of a
subclass that refuses. Wrappers of other filesystems are left alone.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Any, NoReturn

from fsspec import AbstractFileSystem
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.spec import make_instance
from fsspec.transaction import Transaction

from . import _callers, _checked_copies, _parquet, errors

# A wrapper is no further up the stack than this from its first call on us, even through other wrappers.
_FRAMES_MAX = 12
# fsspec's methods that change a filesystem, with their aliases. A cache would hand most of them straight to us.
_CHANGES = frozenset(
    "copy cp cp_file delete makedir makedirs mkdir mkdirs move mv pipe pipe_file put put_file rename rm _rm rm_file "
    "rmdir touch upload write_bytes write_text".split()
)


class Protocol:
    """A filesystem's `protocol`. That is all that a cache asks of a filesystem that it is given."""

    def __init__(self, names: Any) -> None:
        self._names = names

    def __get__(self, *_: object) -> Any:
        restrict_callers()
        return self._names


def restrict_callers() -> None:
    is_over_a_cache = False
    for wrapper in _wrappers_in(itertools.islice(_callers.frames(), _FRAMES_MAX)):
        is_cache = isinstance(wrapper, CachingFileSystem)
        if is_cache and is_over_a_cache:
            raise errors._of("invalid", "a cache over another cache could give that one's old copies; use only one")
        if not is_cache and not isinstance(wrapper, DirFileSystem):
            is_over_a_cache = False
            continue
        is_over_a_cache |= is_cache
        if not isinstance(wrapper, _Restricted):
            wrapper.__class__ = _restricted_subclass(wrapper.__class__)


def check_may_change() -> None:
    """For the wrappers that we could not restrict beforehand, as when one of the program's own lies between."""
    frames = list(_callers.frames())
    for frame in frames:
        if frame.f_globals.get("__name__") == CachingFileSystem.__module__:
            restrict_callers()
            _remove_local_copies(frames)
            _refuse_write()
    if any(wrapper._intrans for wrapper in _wrappers_in(frames)):
        _refuse_transaction()


def _remove_local_copies(frames: Iterable[FrameType]) -> None:
    """A cache that is uploading has already written the new bytes where its readers look."""
    for frame in frames:
        caller = frame.f_locals.get("self")
        files = caller.files if isinstance(caller, Transaction) else frame.f_locals.get("open_files", [caller])
        for file in files if frame.f_globals.get("__name__") == CachingFileSystem.__module__ else []:
            if isinstance(file, LocalTempFile):
                with contextlib.suppress(FileNotFoundError):
                    os.remove(file.fn)


def _refuse_write(*_: object, **__: object) -> NoReturn:
    advice = "write to the pactfs:// URL with no cache before it, or to a mount if a library needs a local file"
    raise errors._of("invalid", f"a cache over pactfs only reads, so nothing is changed; {advice}")


def _refuse_transaction() -> NoReturn:
    advice = "use that of the pactfs filesystem beneath it, as in `with wrapper.fs.transaction`"
    raise errors._of("invalid", f"a wrapper's transaction could undo nothing; {advice}")


class _RefusedTransaction(Transaction):
    def start(self) -> NoReturn:
        _refuse_transaction()


class _Restricted:
    transaction_type = _RefusedTransaction

    def start_transaction(self) -> NoReturn:
        _refuse_transaction()

    def __reduce__(self: Any) -> Any:
        return make_instance, (type(self).__bases__[-1], self.storage_args, self.storage_options)


class _ReadingCache(_Restricted, CachingFileSystem):
    def __getattribute__(self, name: str) -> Any:
        return _refuse_write if name in _CHANGES else super().__getattribute__(name)

    def open(self, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        _check_only_reads(mode)
        file = super().open(path, mode, *arguments, **options)
        is_plain_copy = isinstance(self, WholeFileCacheFileSystem) and mode == "rb" and not options.get("compression")
        if is_plain_copy and (footers := _parquet.footers_of_caller()) is not None:
            return _parquet.reader_of_copy(file, self._strip_protocol(path), footers)
        return file

    def _open(self, path: str, mode: str = "rb", **options: Any) -> Any:
        """`blockcache` needs files of fsspec's own class, and could mix versions in its copy. So it keeps none."""
        _check_only_reads(mode)
        file = self.fs._open(self._strip_protocol(path), mode, **options)
        compression = get_compression(path, self.compression)
        return compr[compression](file, mode="rb") if compression else file

    # fsspec's own three answer "no" to any error.
    def exists(self, path: str, **_: Any) -> bool:
        return bool(self.fs.exists(path))

    def isdir(self, path: str) -> bool:
        return bool(self.fs.isdir(path))

    def isfile(self, path: str) -> bool:
        return bool(self.fs.isfile(path))


class _ReadingFileCache(_ReadingCache):
    def _check_file(self, path: str) -> Any:
        """All of fsspec's ways to read ask this first. For a checked cache it fetches, so that they never do."""
        if self.check_files:
            return _checked_copies.current(self, self._strip_protocol(path))
        return super()._check_file(path)

    def _open(self, path: str, mode: str = "rb", **options: Any) -> Any:
        _check_only_reads(mode)
        theirs = super(_ReadingCache, self)._open
        return _checked_copies.despite_evictions(functools.partial(theirs, path, mode, **options))

    def open_many(self, open_files: Any, **options: Any) -> Any:
        """fsspec opens several files at once only through a cache that has this method."""
        _check_only_reads(open_files.mode)
        return _checked_copies.despite_evictions(functools.partial(super().open_many, open_files, **options))

    def cat(self, *arguments: Any, **options: Any) -> Any:
        return _checked_copies.despite_evictions(functools.partial(super().cat, *arguments, **options))

    def pop_from_cache(self, path: str) -> None:
        _checked_copies.forget(self, self._strip_protocol(path))
        super().pop_from_cache(path)


def _check_only_reads(mode: str) -> None:
    if "r" not in mode or "+" in mode:
        _refuse_write()


@functools.cache
def _restricted_subclass(theirs: Any) -> Any:
    kinds = {WholeFileCacheFileSystem: _ReadingFileCache, CachingFileSystem: _ReadingCache, object: _Restricted}
    ours = next(ours for kind, ours in kinds.items() if issubclass(theirs, kind))
    members = {"protocol": Protocol(theirs.protocol), "__module__": theirs.__module__}
    return type(theirs)(theirs.__name__, (ours, theirs), members)


def _wrappers_in(frames: Iterable[FrameType]) -> Iterator[Any]:
    """From the innermost outwards, each once."""
    callers = (it.f_locals.get("self") for it in frames if it.f_globals.get("__package__") == "fsspec.implementations")
    yield from {id(it): it for it in callers if isinstance(it, AbstractFileSystem)}.values()
