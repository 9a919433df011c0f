"""What `simplecache` has beneath it during its own transaction: pactfs, with the files that await the commit on top.

All of `Backend`'s reading is built on the calls that are overridden here, so none of it can miss those files.
"""

from __future__ import annotations

import os
import posixpath
import uuid
from typing import IO, Any, NoReturn

from . import _wrappers, errors
from ._backend import Backend, _Refused
from ._drafts import Finished
from ._files import Files


class Overlay(Backend):
    cachable = False
    transaction_type = _Refused

    def __init__(self, base: Backend) -> None:
        super().__init__()
        self.base, self.client, self._has_ended = base, getattr(base, "client", None), False
        # Both are by paths with no links in them.
        self.waiting: dict[str, Finished] = {}
        self._names_in: dict[str, set[str]] = {}

    def real_path(self, path: str) -> str:
        return self._files._real_path(self._strip_protocol(path))

    def add(self, real: str, file: Finished) -> None:
        self.waiting[real] = file
        while real != "/":
            real, name = posixpath.split(real)
            self._names_in.setdefault(real, set()).add(name)

    def end(self) -> list[Finished]:
        """Gives up its files. From then on it is just pactfs, for a program that has kept the cache's `fs`."""
        files = list(self.waiting.values())
        self.waiting, self._names_in, self._has_ended = {}, {}, True
        return files

    def draft_of(self, path: str) -> str | None:
        file = self.waiting.get(self.real_path(path)) if self.waiting else None
        return file.local if file else None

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
        if (real := self.real_path(path)) in self.waiting:
            return [self.info(path) if detail else path]
        try:
            found = {info["name"]: info for info in super().ls(path, True, **options)}
        except errors.NotFound:
            if real not in self._names_in:
                raise
            found = {}
        for name in self._names_in.get(real, set()).copy():
            found[posixpath.join(path, name)] = self.info(posixpath.join(path, name))
        return [found[name] if detail else name for name in sorted(found)]

    def ukey(self, path: str) -> str:
        return uuid.uuid4().hex if self.draft_of(path) else super().ukey(path)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        if not (local := self.draft_of(path)):
            return super().cat_file(path, start, end)
        with open(local, "rb") as file:
            start, end, _step = slice(start, end).indices(os.fstat(file.fileno()).st_size)
            file.seek(start)
            return file.read(max(end - start, 0))

    def _open(self, path: str, mode: str = "rb", *more: Any, **options: Any) -> IO[Any]:
        if mode == "rb" and (local := self.draft_of(path)):
            return open(local, "rb")
        return super()._open(path, mode, *more, **options)


def _describe(path: str, kind: str, size: int, mtime: float) -> dict[str, Any]:
    """The rest is decided by the upload."""
    unknown = dict.fromkeys(["mode", "owner", "group", "destination"])
    return {"name": path, "type": kind, "size": size, "mtime": mtime, "islink": False, **unknown}
