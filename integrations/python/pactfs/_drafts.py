"""Files that are written through a cache of fsspec's. Each is a local file of its own, which ends by the rules of `_io`.

Programs give a file's local name to other libraries, before its close and after. So a draft stays where it is
until it has been uploaded or superseded, and then leaves a link.
"""

from __future__ import annotations

import contextlib
import io
import itertools
import os
import uuid
import weakref
from collections.abc import Callable
from typing import IO, TYPE_CHECKING, Any, NamedTuple, cast

from . import _io, _native, _writers, errors

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# By process, and by the folder of the cache that they are in.
_folders: dict[tuple[int, str], str] = {}
_numbers = itertools.count()


def private_name(storage: str, name: str) -> str:
    """A place in the cache's folder that no other process uses, and that goes when this one ends."""
    storage = os.path.abspath(storage)
    fresh = os.path.join(storage, f"pactfs-drafts-{uuid.uuid4().hex}")
    if (folder := _folders.setdefault((os.getpid(), storage), fresh)) == fresh:
        _native.remove_at_exit(folder)
    os.makedirs(os.path.dirname(place := os.path.join(folder, name)), exist_ok=True)
    return place


def new_name(storage: str, name: str) -> str:
    return private_name(storage, f"{next(_numbers)}-{os.path.basename(name)}")


def keep_temporary_folder(cache: Any) -> None:
    """fsspec would remove it, with its drafts, before the `atexit` handlers that may close those."""
    for reference in weakref.getweakrefs(cache):
        finalizer = getattr(reference, "__callback__", None) if isinstance(reference, weakref.ref) else None
        if isinstance(finalizer, weakref.finalize) and (call := finalizer.peek()) and call[2] == (cache.storage[-1],):
            finalizer.atexit = False
            _native.remove_at_exit(os.path.abspath(cache.storage[-1]))


def link(name: str, target: str) -> None:
    """In one step, since another thread may be opening `name`."""
    try:
        os.symlink(os.path.abspath(target), fresh := os.path.join(os.path.dirname(name), f"link-{next(_numbers)}"))
        os.replace(fresh, name)
    except OSError:
        # Not every disk has links.
        remove(name)


def remove(local: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(local)


class Finished(NamedTuple):
    """A whole file that awaits its upload. `path` is the cache's name for it."""

    path: str
    local: str
    is_exclusive: bool

    def move(self, target: str) -> None:
        os.replace(self.local, target)
        link(self.local, target)


class Draft(_io.Raw):
    """`save` is given it if it closes whole, and must then dispose of the local file."""

    def __init__(self, path: str, mode: str, local: str, save: Callable[[Finished], None]) -> None:
        self._file = io.FileIO(local, "x+")
        self.local, self.save = local, save
        self._removed_by: int | None = os.getpid()
        super().__init__(path, mode, self._hand_over)

    def _hand_over(self) -> None:
        self._file.close()
        self._removed_by = None
        self.save(Finished(self.name, self.local, "x" in self.mode))

    def note_not_saved(self) -> None:
        """For a `save` that put the upload off."""
        self._unsaved = self.failed_to_close = True

    def readable(self) -> bool:
        return "+" in self.mode

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._file.fileno()

    def tell(self) -> int:
        return self._file.tell()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return self._file.seek(offset, whence)

    def truncate(self, size: int | None = None, /) -> int:
        self.open_writers.forget()
        return self._file.truncate(size)

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        return self._file.readinto(buffer)

    def _write(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._file.write(rest) :]

    def _release(self) -> None:
        self._file.close()
        if self._removed_by == os.getpid():
            remove(self.local)

    def __del__(self) -> None:
        # The local file could not be made otherwise.
        if hasattr(self, "_file"):
            super().__del__()


class _AsFsspecs(_io._AllOrNothing):
    """What programs use of fsspec's `LocalTempFile`."""

    raw: Any
    fs: Any
    size = None
    autocommit = True

    @property
    def fh(self) -> _AsFsspecs:
        return self

    @property
    def name(self) -> str:
        """Once it is uploaded this is the copy itself, since an archiver would store a link as such."""
        local = str(self.raw.local)
        real = os.path.realpath(local)
        return local if os.path.dirname(real) == os.path.realpath(os.path.dirname(local)) else real

    fn = name

    @property
    def path(self) -> str:
        return str(self.raw.name)

    def flush(self) -> None:
        self.raw.check_close_has_not_failed()
        super().flush()  # type: ignore[misc]

    def commit(self) -> None:
        self.close()

    def discard(self) -> None:
        if not self.raw._unsaved:
            raise errors._of("invalid", f"{self.path} took effect as it closed; to take it back, use a transaction")
        self.raw.discard()


class _Writer(_AsFsspecs, io.BufferedWriter):
    write, _plain_write = _writers.write, io.BufferedWriter.write


class _Random(_AsFsspecs, io.BufferedRandom):
    write, _plain_write = _writers.write, io.BufferedRandom.write


def buffered(draft: Draft, cache: Any) -> IO[bytes]:
    file = (_Random if draft.readable() else _Writer)(draft)
    file.fs = cache
    return cast(IO[bytes], file)
