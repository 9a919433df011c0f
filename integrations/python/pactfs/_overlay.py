"""What `simplecache` has beneath it during its own transaction: pactfs, with the files that await the commit on top.

All of `Backend`'s reading is built on the calls that are overridden here, so none of it can miss those files.
"""

from __future__ import annotations

import hashlib
import os
import posixpath
from typing import IO, Any, NoReturn

from . import _layers, _wrappers, errors
from ._backend import Backend, _Refused
from ._drafts import Finished
from ._files import Files


class Overlay(Backend):
    cachable = False
    transaction_type = _Refused

    def __init__(self, base: Backend, cache: object) -> None:
        super().__init__()
        self.base, self.client, self._has_ended = base, getattr(base, "client", None), False
        self._cache = cache
        # Both are by paths with no symbolic links in them. Readers take no lock, so no path ever leaves them.
        self.waiting: dict[str, Finished] = {}
        self._names_in: dict[str, set[str]] = {}
        # The paths that wait, in the order of their last closes.
        self._order: dict[str, None] = {}
        # For each stored file that has several names, the one by which it was last written.
        self._last_names: dict[str, str] = {}

    def real_path(self, path: str) -> str:
        return self._files._real_path(self._strip_protocol(path))

    def add(self, real: str, file: Finished) -> None:
        inode = self._shared_inode(real)
        self._order.pop(real, None)
        self._order[real], self.waiting[real] = None, file
        if inode:
            self._last_names[inode] = real
        while real != "/":
            real, name = posixpath.split(real)
            self._names_in.setdefault(real, set()).add(name)

    def end(self) -> list[Finished]:
        """Gives up its files. From then on it is just pactfs, for a program that has kept the cache's `fs`."""
        files = [self.waiting[real] for real in self._order]
        self._order = {}
        self.waiting, self._names_in, self._last_names, self._cache, self._has_ended = {}, {}, {}, None, True
        return files

    def draft_of(self, path: str) -> str | None:
        if not self.waiting:
            return None
        real = self.real_path(path)
        if self._last_names and (inode := self._shared_inode(real)):
            real = self._last_names.get(inode, real)
        return file.local if (file := self.waiting.get(real)) else None

    def draft_to_read(self, path: str) -> str | None:
        if local := self.draft_of(path):
            _layers.check_may_cache(path, is_joined=False, exempt=self._cache)
        return local

    def _shared_inode(self, real: str) -> str | None:
        try:
            found = self._files._basic_stat(real)
            return self._files._resolve(real)[1] if found.kind == "file" and found.links > 1 else None
        except (errors.NotFound, errors.NotADirectory):
            return None

    @property
    def _files(self) -> Files:
        return self.base._files

    @property
    def _files_for_this_work(self) -> Files:
        return self.base._files_for_this_work

    @property
    def _files_to_change(self) -> Files:
        if not self._has_ended:
            raise _wrappers.could_not_undo("SimpleCacheFileSystem")
        return self.base._files_to_change

    def _check_may_leave(self) -> NoReturn:
        raise errors._of("invalid", "a cache's transaction cannot be sent to another process")

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        if local := self.draft_of(path):
            found = os.stat(local)
            return _describe(path, "file", found.st_size, found.st_mtime)
        try:
            return super().info(path)
        except errors.NotFound:
            if self.real_path(path) not in self._names_in:
                raise
            return _describe(path, "directory", 0, 0)

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        real = self.real_path(path)
        if self.draft_of(path):
            return [self.info(path) if detail else path]
        try:
            found = {info["name"]: info for info in super().ls(path, True, **options)}
        except errors.NotFound:
            if real not in self._names_in:
                raise
            found = {}
        for name, it in found.items():
            if it["type"] == "file" and (it["islink"] or self._last_names) and (local := self.draft_of(name)):
                it.update(size=os.path.getsize(local), mtime=os.path.getmtime(local))
        for name in self._names_in.get(real, set()).copy():
            found[posixpath.join(path, name)] = self.info(posixpath.join(path, name))
        return [found[name] if detail else name for name in sorted(found)]

    def _version_of(self, path: str) -> str:
        if not (local := self.draft_of(path)):
            return super()._version_of(path)
        # A tool may still change it by its name, twice within one tick of the clock.
        with open(local, "rb") as file:
            key = hashlib.sha256(repr((local, os.fstat(file.fileno()).st_ctime_ns)).encode())
            while data := file.read(self.blocksize):
                key.update(data)
        return key.hexdigest()

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        if not (local := self.draft_to_read(path)):
            return super().cat_file(path, start, end)
        with open(local, "rb") as file:
            start, end, _step = slice(start, end).indices(os.fstat(file.fileno()).st_size)
            file.seek(start)
            return file.read(max(end - start, 0))

    def _open(self, path: str, mode: str = "rb", *more: Any, **options: Any) -> IO[Any]:
        if mode == "rb" and (local := self.draft_to_read(path)):
            return open(local, "rb")
        return super()._open(path, mode, *more, **options)


def _describe(path: str, kind: str, size: int, mtime: float) -> dict[str, Any]:
    """The rest is decided by the upload."""
    unknown = dict.fromkeys(["mode", "owner", "group", "destination"])
    return {"name": path, "type": kind, "size": size, "mtime": mtime, "islink": False, **unknown}
