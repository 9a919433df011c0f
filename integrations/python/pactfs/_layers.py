"""Guards against the ways in which fsspec's compressors, archives and caches would lose data, or give old bytes.

Those layers make the same calls as a sound program does, so only the call stack tells them apart.
"""

from __future__ import annotations

import contextlib
import os
import threading
import uuid
from collections.abc import Callable, Iterable

import fsspec
from fsspec.core import OpenFile, open_files
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.zip import ZipFileSystem

from . import _callers, errors

_ARCHIVES_CLOSE_THEIR_FILES = int(fsspec.__version__.split(".")[0]) >= 2027
_last_download = threading.local()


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
    if call := _callers.call_of(WholeFileCacheFileSystem.open_many):
        # Each call has a list of its own.
        _last_download.noted = call.f_locals["paths"], {path: version(path) for path in paths}


def key_for_cache(path: str, version: Callable[[str], str]) -> str:
    """A cache must never file old bytes under a new key."""
    many = _callers.call_of(WholeFileCacheFileSystem.open_many)
    if many and not _callers.call_of(CachingFileSystem._check_file):
        noted: tuple[object, dict[str, str]] = getattr(_last_download, "noted", (None, {}))
        paths, keys = noted
        # A download that we did not see, as through another cache, gets a key that nothing will match.
        return keys[path] if paths is many.f_locals["paths"] and path in keys else uuid.uuid4().hex
    # This records the key before a download that may fail.
    if (call := _callers.call_of(WholeFileCacheFileSystem._make_local_details)) and "fn" in call.f_locals:
        with contextlib.suppress(FileNotFoundError):
            os.remove(call.f_locals["fn"])
    return version(path)
