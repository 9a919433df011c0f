"""Guards against the ways in which fsspec's compressors, archives and caches would lose data, or give old bytes.

Those layers make the same calls as a sound program does, so only the call stack tells them apart.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import re
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import fsspec
from fsspec.core import OpenFile, OpenFiles, get_compression, open_files
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)
from fsspec.implementations.zip import ZipFileSystem

from . import _callers, _wrappers, errors

_ARCHIVES_CLOSE_THEIR_FILES = int(fsspec.__version__.split(".")[0]) >= 2027
_last_download = threading.local()
# For each path that is being written through a cache, the exception that is too old to be that file's failure.
_handled_at_open: dict[str, BaseException | None] = {}


def check_will_be_closed(path: str) -> None:
    """Raises if this file is being opened for a layer whose own `close` would return and leave it unsaved."""
    if (call := _callers.call_of(OpenFile.open)) and call.f_locals["self"].compression:
        advice = "use fsspec.open(...) in a `with` statement, or the filesystem's own open(..., compression=...)"
    elif not _ARCHIVES_CLOSE_THEIR_FILES and _callers.call_of(ZipFileSystem.__init__):
        advice = "open the file yourself, in a `with` statement, and give it to the zip filesystem as `fo`"
    elif _callers.call_of(open_files):
        advice = 'in place of the URL, use fsspec.filesystem("zip", fo=..., mode="w") and close that'
    else:
        return
    raise errors._of("invalid", f"fsspec would not close {path}, so it would not be saved; {advice}")


def check_cache_may_open() -> None:
    """A cache that has a copy makes no call on us as it opens it, except to have the path spelt."""
    _wrappers.adopt_calling_caches()
    for frame in itertools.islice(_callers.frames(), 2):
        if frame.f_code.co_name == "_un_chain" and (call := _callers.call_of(open_files)):
            if re.search(r"\b(simple|file)cache(://)?::", url := "::".join(frame.f_locals["bits"])):
                _check_mode(url, call.f_locals["mode"])
        elif frame.f_code.co_name == "_open" and isinstance(frame.f_locals.get("self"), WholeFileCacheFileSystem):
            _check_mode(frame.f_locals["path"], frame.f_locals["mode"])
            if "r" not in frame.f_locals["mode"]:
                _prepare_to_write(frame.f_locals["self"], frame.f_locals["path"])
        elif frame.f_code is SimpleCacheFileSystem.info.__code__:
            _wrappers.drop_replaced_drafts(frame.f_locals["self"])


def _check_mode(path: str, mode: str) -> None:
    if "a" in mode or {"r", "+"} <= set(mode):
        message = f"a cache would change its own copy of {path}, which may be old"
        raise errors._of("invalid", f"{message}; append to it or patch it with no cache")


def _prepare_to_write(cache: Any, path: str) -> None:
    check_will_be_closed(path)
    if cache.transaction_type is not WriteCachedTransaction:
        _wrappers.check_none_has_transaction(cache.fs)
    call = _callers.call_of(fsspec.AbstractFileSystem.open)
    if call and get_compression(path, call.f_locals["compression"]):
        raise errors._of("invalid", f"fsspec would not close {path}, so it would not be saved; use no cache")
    _handled_at_open[path] = sys.exc_info()[1]


def check_may_cache(path: str, is_joined: bool) -> None:
    """For a read in a transaction. Raises if a cache could give these bytes after that has failed."""
    for frame in _callers.frames():
        if frame.f_globals.get("__name__") != CachingFileSystem.__module__:
            continue
        cache = frame.f_locals.get("self")
        if isinstance(cache, CachingFileSystem) and not cache.check_files:
            # A joined transaction outlasts the process, and so outlasts a temporary cache.
            if not (is_joined and cache.storage_options.get("cache_storage", "TMP") == "TMP"):
                advice = "read it with no cache, or through filecache with check_files=True"
                raise errors._of("invalid", f"this cache would keep {path} even if the transaction failed; {advice}")


def note_download(paths: Iterable[str], version: Callable[[str], str]) -> None:
    """`open_many` asks for its files' keys only after it has downloaded them, by when they may have changed."""
    if _callers.call_of(WholeFileCacheFileSystem.open_many):
        _last_download.keys = {path: version(path) for path in paths}


def key_for_cache(path: str, version: Callable[[str], str]) -> str:
    """A cache must never file old bytes under a new key."""
    if _callers.call_of(WholeFileCacheFileSystem.open_many) and not _callers.call_of(CachingFileSystem._check_file):
        return str(_last_download.keys[path])
    # This records the key before a download that may fail.
    if (call := _callers.call_of(WholeFileCacheFileSystem._make_local_details)) and "fn" in call.f_locals:
        with contextlib.suppress(FileNotFoundError):
            os.remove(call.f_locals["fn"])
    return version(path)


@contextlib.contextmanager
def caches_upload(in_transaction: Callable[[], bool]) -> Iterator[list[Any]]:
    """Surrounds a `put`. Gives the drafts that a cache is uploading by it, if any, and then disposes of them."""
    copies, is_committed = _copies_being_uploaded(), False
    try:
        will_commit = bool(copies) and not in_transaction()
        yield copies
        is_committed = will_commit and not in_transaction()
        for copy in copies:
            copy.is_uploaded = True
            # Nothing would upload a later write.
            copy.fh.close()
    finally:
        for copy in copies:
            # `commit_many` would upload each file again as it closes it.
            copy.autocommit = False
            with contextlib.suppress(FileNotFoundError):
                _dispose_of(copy, is_committed)


def _dispose_of(draft: Any, is_committed: bool) -> None:
    many = _callers.call_of(WholeFileCacheFileSystem.commit_many)
    cache, shared = many.f_locals["self"] if many else draft.fs, _wrappers.shared_copy_of(draft.fn)
    # A checked copy must stay the version that it is filed under.
    if not shared or getattr(cache, "check_files", False):
        os.remove(draft.fn)
    elif is_committed and isinstance(cache, CachingFileSystem) and not cache.compression:
        os.replace(draft.fn, shared)
    else:
        os.remove(draft.fn)
        os.remove(shared)


def _copies_being_uploaded() -> list[Any]:
    if call := _callers.call_of(LocalTempFile.commit):
        return [call.f_locals["self"]]
    if call := _callers.call_of(WholeFileCacheFileSystem.commit_many):
        return list(call.f_locals["open_files"])
    if call := _callers.call_of(WriteCachedTransaction.complete):
        transaction = call.f_locals["self"]
        # It ends here. Older versions leave it open if the upload fails, and it would swallow later writes.
        transaction.fs._intrans, transaction.fs._transaction = False, None
        return list(transaction.files)
    return []


def check_draft_is_whole(copy: Any) -> None:
    in_block = any(_callers.call_of(layer.__exit__) for layer in (LocalTempFile, OpenFile, OpenFiles))
    failure = _callers.leaving_failure() if in_block else sys.exc_info()[1]
    if failure is _handled_at_open.pop(copy.path, None) and not _callers.is_leaving_by_exception():
        failure = _callers.leaving_failure("fsspec.")
    many = _callers.call_of(OpenFiles.__exit__)
    if isinstance(failure, (Exception, KeyboardInterrupt)) and not isinstance(failure, StopIteration):
        raise failure
    if failure or _callers.in_finalizer():
        why = "it was left unfinished"
    elif "a" in copy.mode:
        why = "a cache would put its own copy in place of what others have written"
    elif not _wrappers.shared_copy_of(copy.fn):
        why = "other users of this cache may have changed its local copy"
    elif not copy.fh.closed and _callers.call_of(WriteCachedTransaction.complete):
        why = "it is still open at the end of its transaction"
    elif many and any(file.compression for file in many.f_locals["self"]):
        why = "`open_files` does not compress what it writes through a cache"
    else:
        if not copy.fh.closed:
            copy.fh.flush()
        return
    raise errors._of("invalid", f"{copy.path} is not saved, since {why}; write it with no cache")
