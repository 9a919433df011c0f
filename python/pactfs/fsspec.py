"""`pactfs://` for fsspec, and so for pandas, pyarrow, dask and xarray. Installing the package registers it."""

from __future__ import annotations

import datetime
import os
import posixpath
import re
from collections.abc import Callable, Iterable
from typing import IO, Any

import fsspec.transaction
from fsspec import AbstractFileSystem
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.utils import stringify_path

from . import _io, errors
from ._client import Transaction, connect
from ._files import Files
from ._records import Stat

_TYPES = {"file": "file", "dir": "directory", "symlink": "other"}


class _RealTransaction(fsspec.transaction.Transaction):
    """fsspec's own defers each file and then commits them one by one. Ours covers every operation, and is atomic."""

    def start(self) -> None:
        if self.fs._open_transaction:
            raise errors._of("invalid", "transactions do not nest")
        self.fs._open_transaction = self.fs.client.transaction()
        super().start()

    def complete(self, commit: bool = True) -> None:
        txn, self.fs._open_transaction = self.fs._open_transaction, None
        self.files.clear()
        super().complete(commit)
        txn.commit() if commit else txn.abort()


class _Rehearsal:
    """Stands in for a filesystem in fsspec's `copy`, which alone knows where each path goes, and copies nothing."""

    def __init__(self, fs: PactFileSystem) -> None:
        self._fs = fs
        self.targets: dict[str, str] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        self.targets[self._fs._strip_protocol(path1)] = self._fs._strip_protocol(path2)


class PactFileSystem(AbstractFileSystem):
    """The options are those of `pactfs.connect`, and `at`, which names a snapshot to read.

    As in object stores, writing a file makes its missing folders.
    """

    # pyarrow finds us only by the second, so that one must mean the same everywhere else.
    protocol = ("pactfs", "fsspec+pactfs")
    root_marker = "/"
    transaction_type = _RealTransaction

    def __init__(
        self, cluster: str | None = None, timeout: float = 30, join: bool = True, at: str | None = None, **options: Any
    ) -> None:
        super().__init__(**options)
        self.client = connect(cluster, timeout=timeout, join=join)
        self._snapshot = None if at is None else self.client.at(at)
        self._open_transaction: Transaction | None = None

    @property
    def _files(self) -> Files:
        return self._snapshot or self._open_transaction or self.client

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """`pactfs://a/b` and `pactfs:///a/b` are both `/a/b`."""
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return "/" + re.sub(r"^(fsspec\+)?pactfs://", "", stringify_path(path)).strip("/")

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        try:
            return self._describe(path, self._files.stat(path, follow_symlinks=False))
        except errors.NotADirectory as error:
            raise errors._of("not_found", str(error)) from None

    # fsspec's own three answer "no" to any error, which would make an outage look like a missing file.
    def exists(self, path: str, **_: Any) -> bool:
        return self._type_of(path) is not None

    def isdir(self, path: str) -> bool:
        return self._type_of(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._type_of(path) == "file"

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            if not detail:
                return [posixpath.join(path, name) for name in self._files.listdir(path)]
            return [self._describe(posixpath.join(path, name), it) for name, it in self._files.scandir(path).items()]
        except errors.NotADirectory:
            info = self.info(path)
            return [info if detail else path]

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if create_parents:
            self._files.mkdir(self._parent(path), parents=True)
        self._files.mkdir(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok:
            self._files.mkdir(self._strip_protocol(path), parents=True)
        else:
            self.mkdir(path)

    def rmdir(self, path: str) -> None:
        if self.isfile(path):
            raise errors._of("not_a_directory", f"{path} is not a folder")
        self.rm_file(path)

    def rm_file(self, path: str) -> None:
        self._files.remove(self._strip_protocol(path))

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        if recursive and maxdepth is None and _is_one(path):
            self._files.remove(self._strip_protocol(path), recursive=True)
        else:
            # fsspec's own would also empty the folders that links point at.
            for each in reversed(_stopping_at(self._is_link, self.expand_path(path, recursive, maxdepth))):
                self.rm_file(each)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        if self.isdir(path1):
            return self.makedirs(path2, exist_ok=True)
        self.makedirs(self._parent(path2), exist_ok=True)
        self._files.copy(self._strip_protocol(path1), self._strip_protocol(path2))

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """One name moves to another atomically, whatever it holds. Globs, lists and merged folders move name by name.

        fsspec's own copies and then removes all that `path1` matches by then, whether or not that was copied.
        """
        plain = all(_is_one(path) and not os.fspath(path).endswith("/") for path in (path1, path2))
        if plain and maxdepth is None and not self.isdir(path2):
            return self._rename(self._strip_protocol(path1), self._strip_protocol(path2))
        rehearsal = _Rehearsal(self)
        path1, path2 = (path if isinstance(path, list) else os.fspath(path) for path in (path1, path2))
        recursive = recursive or (_is_one(path1) and maxdepth is None)
        AbstractFileSystem.copy(rehearsal, path1, path2, recursive, maxdepth, on_error="raise")
        self._move_all({source: target for source, target in rehearsal.targets.items() if source != target})

    def _move_all(self, targets: dict[str, str]) -> None:
        def merges(source: str) -> bool:
            return self.isdir(source) and self.isdir(targets[source]) and not self._is_link(source)

        reached = {source: merges(source) for source in _stopping_at(lambda source: not merges(source), targets)}
        moved = [source for source, is_merged in reached.items() if not is_merged]
        if len({*targets, *(targets[source] for source in moved)}) < len(targets) + len(moved):
            raise errors._of("invalid", "one of these moves would replace the source or the target of another")
        for source in moved:
            self._rename(source, targets[source])
        for source in reversed(reached):
            if reached[source]:
                self.rm_file(source)

    def _rename(self, source: str, target: str) -> None:
        self.makedirs(self._parent(target), exist_ok=True)
        self._files.rename(source, target)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        start = start or 0
        if start < 0 or (end or 0) < 0:
            # The size and the bytes must come from one snapshot, which an open file has.
            return bytes(super().cat_file(path, start, end, **options))
        return self._files.read(self._strip_protocol(path), start, None if end is None else max(end - start, 0))

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **_: Any) -> None:
        with self._open(path, "xb" if mode == "create" else "wb") as file:
            file.write(value)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """fsspec's own leaves the file beneath a compressor to the garbage collector, which publishes nothing here."""
        compression = get_compression(path, compression)
        if compression is None or "r" in mode or "b" not in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        file = super().open(path, mode, block_size, cache_options, **options)
        return _io.Compressed(compr[compression](file, mode=mode[0]), file)

    def _open(self, path: str, mode: Any = "rb", block_size: int | None = None, **_: Any) -> IO[bytes]:
        buffering = block_size if isinstance(block_size, int) and block_size > 0 else -1
        file: IO[bytes] = self._files.open(self._strip_protocol(path), mode, buffering=buffering, parents=True)
        return file

    def _is_link(self, path: str) -> bool:
        return bool(self.info(path)["islink"])

    def _type_of(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except errors.NotFound:
            return None

    def _describe(self, path: str, stat: Stat) -> dict[str, Any]:
        link = stat.target
        if link is not None:
            try:
                stat = self._files.stat(path)
            except (errors.NotFound, errors.NotADirectory, errors.Invalid, errors.Denied):
                pass
        return {
            "name": path,
            "type": _TYPES[stat.kind],
            "size": stat.size,
            "mtime": stat.mtime_ns / 1e9,
            "mode": stat.mode,
            "owner": stat.owner,
            "group": stat.group,
            "islink": link is not None,
            "destination": link,
        }


def _stopping_at(is_last: Callable[[str], bool], paths: Iterable[str]) -> list[str]:
    """`paths` with each folder before its content, but for all that lies beneath one that `is_last`."""
    kept: list[str] = []
    beneath = None
    for path in sorted(paths, key=lambda path: path.split("/")):
        if beneath is None or not path.startswith(beneath):
            kept.append(path)
            beneath = f"{path}/" if is_last(path) else None
    return kept


def _is_one(path: Any) -> bool:
    return not isinstance(path, list) and not set(os.fspath(path)) & set("*?[")
