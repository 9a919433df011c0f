"""The operations on files, written once for a client, a transaction and a snapshot."""

from __future__ import annotations

import hashlib
import json
import os
import posixpath
from collections.abc import Callable, Iterator
from typing import IO, TYPE_CHECKING, Any, BinaryIO, Literal, TextIO, cast, overload

from . import _io, _losses, _native, errors
from ._records import Stat, record

if TYPE_CHECKING:
    from ._backend import BoundFileSystem

Path = str | os.PathLike[str]
Data = bytes | bytearray | memoryview
BinaryMode = Literal["rb", "wb", "xb", "ab", "r+b", "w+b", "x+b", "a+b", "rb+", "wb+", "xb+", "ab+"]
TextMode = Literal["r", "w", "x", "a", "r+", "w+", "x+", "a+", "rt", "wt", "xt", "at"]

_LINKS_MAX = 40


class Files:
    """The filesystem. Each call takes effect wholly or not at all, and any number of threads may make them.

    Paths are absolute.
    """

    def __init__(self, native: _native.Files, in_transaction: bool = False) -> None:
        self._native = native
        self._in_transaction = in_transaction
        self._ended = False

    def at(self, snapshot: str) -> Files:
        """The filesystem at a named snapshot, for reading. If there is no such snapshot, its calls raise `Invalid`."""
        return Files(self._native.at(snapshot))

    def filesystem(self) -> BoundFileSystem:
        """These files as an fsspec filesystem, for pandas, pyarrow and zarr.

        A transaction's is bound to it for life, on every thread. Once that has ended, each call raises `Invalid`.
        """
        # Importing fsspec takes time, which most tasks need not spend.
        from ._backend import BoundFileSystem

        return BoundFileSystem(self)

    def stat(self, path: Path, *, follow_symlinks: bool = True) -> Stat:
        return record(Stat, json.loads(self._native.stat(os.fspath(path), follow_symlinks, "posix")))

    def _basic_stat(self, path: str, *, follow_symlinks: bool = True) -> Stat:
        """For a caller that does not use the count of links, and so need not conflict with a change to it."""
        return record(Stat, json.loads(self._native.stat(path, follow_symlinks)))

    def exists(self, path: Path) -> bool:
        """True for a symbolic link too, wherever it points."""
        try:
            self._native.stat(os.fspath(path), False)
        except (errors.NotFound, errors.NotADirectory):
            return False
        return True

    def listdir(self, path: Path) -> list[str]:
        """The names in a folder, sorted bytewise."""
        return [entry["name"] for entry in json.loads(self._native.list(os.fspath(path), "", False))]

    def scandir(self, path: Path, *, prefix: str = "") -> dict[str, Stat]:
        """As `listdir`, with what each name stands for. It reads only the names that begin with `prefix`."""
        entries = json.loads(self._native.list(os.fspath(path), prefix, True))
        return {entry["name"]: record(Stat, entry["stat"]) for entry in entries}

    def iterdir(self, path: Path, *, prefix: str = "") -> Iterator[tuple[str, Stat]]:
        """The items of `scandir`, in bounded memory. They are of one snapshot, which is held until the last is read."""
        files, after = self._native.consistent(), None
        while True:
            page = json.loads(files.list_page(os.fspath(path), prefix, after))
            yield from ((entry["name"], record(Stat, entry["stat"])) for entry in page["entries"])
            if not page["more"]:
                return
            after = page["entries"][-1]["name"]

    def read(self, path: Path, offset: int = 0, length: int | None = None) -> bytes:
        """Cut short at the end of the file."""
        return self._native.read(os.fspath(path), offset, length)

    def put(self, path: Path, data: Data) -> None:
        """Makes `data` the file's whole content, and makes its missing parents."""
        self._to_change().put(os.fspath(path), _as_bytes(data))

    def write(self, path: Path, offset: int, data: Data) -> None:
        """Creates the file if it is missing, but not its parents. A gap reads as zeros."""
        self._to_change().write(os.fspath(path), offset, _as_bytes(data))

    def append(self, path: Path, data: Data) -> None:
        """Writes wherever the file ends at commit, so appends never conflict. Creates the file if it is missing."""
        self._to_change().append(os.fspath(path), _as_bytes(data))

    def truncate(self, path: Path, size: int) -> None:
        self._to_change().truncate(os.fspath(path), size)

    def mkdir(self, path: Path, *, parents: bool = False) -> None:
        """With `parents`, as `mkdir -p`."""
        self._to_change().mkdir(os.fspath(path), parents)

    def rename(self, source: Path, target: Path, *, replace: bool = True) -> None:
        """As rename(2). Without `replace`, fails if `target` exists."""
        self._to_change().rename(os.fspath(source), os.fspath(target), replace, None)

    def copy(self, source: Path, target: Path, *, recursive: bool = False) -> None:
        """Shares blocks, and copies no bytes. Replaces a file, never a folder. Follows a link, unless `recursive`."""
        self._to_change().copy(os.fspath(source), os.fspath(target), recursive, None)

    def remove(self, path: Path, *, recursive: bool = False) -> None:
        """Removes a file, a link or an empty folder; or with `recursive`, anything."""
        self._to_change().remove(os.fspath(path), recursive)

    def link(self, target: Path, path: Path) -> None:
        self._to_change().link(os.fspath(target), os.fspath(path))

    def symlink(self, target: Path, path: Path) -> None:
        self._to_change().symlink(os.fspath(target), os.fspath(path))

    def chmod(self, path: Path, mode: int) -> None:
        self._to_change().chmod(os.fspath(path), mode)

    def chown(self, path: Path, owner: str | None = None, group: str | None = None) -> None:
        self._to_change().chown(os.fspath(path), owner, group)

    def create_snapshot(self, name: str) -> None:
        """Refused inside a transaction, whose changes it would lack."""
        self._to_change().create_snapshot(name)

    def delete_snapshot(self, name: str) -> None:
        self._to_change().delete_snapshot(name)

    @overload
    def open(self, path: Path, mode: BinaryMode, *, buffering: int = ..., parents: bool = ...) -> BinaryIO: ...

    @overload
    def open(
        self,
        path: Path,
        mode: TextMode = ...,
        *,
        buffering: int = ...,
        parents: bool = ...,
        encoding: str = ...,
        newline: str | None = ...,
    ) -> TextIO: ...

    def open(
        self,
        path: Path,
        mode: str = "r",
        *,
        buffering: int = -1,
        parents: bool = False,
        encoding: str = "utf-8",
        newline: str | None = None,
    ) -> IO[Any]:
        """As Python's `open`, and seekable. With `parents`, a new file's missing folders are made.

        Outside a transaction, a file reads as it was when it was opened, and what is written to it appears all at
        once when it closes; or never, if it is closed because of an exception, or not closed at all.
        """

        def layers(raw: _io.Raw) -> IO[Any]:
            if "b" not in mode:
                return _io.text(_io.buffered(raw, buffering), encoding, None, newline)
            return _io.buffered(raw, buffering) if buffering else cast(IO[bytes], raw)

        return self._open(os.fspath(path), mode, parents, layers)

    def _open(self, path: str, mode: str, parents: bool, layers: Callable[[_io.Raw], IO[Any]]) -> IO[Any]:
        letters = [letter for letter in mode if letter in "rwxa"]
        if len(letters) != 1 or not set(mode) <= set("rwxa+bt") or {"b", "t"} <= set(mode):
            raise ValueError(f"invalid mode: {mode!r}")
        if letters != ["r"] or "+" in mode:
            _losses.report()
        if letters == ["r"] or "+" in mode:
            raw: _io.Raw = self._open_transactional(path, letters[0], "+" in mode, parents)
        else:
            raw = self._open_blind(path, letters[0], parents)
        try:
            # In a transaction, an appender that has seen the size conflicts with every other.
            if letters == ["a"] and "+" in mode:
                raw.seek(0, os.SEEK_END)
            elif letters == ["a"] and not self._in_transaction:
                cast(_io.Blind, raw).find_end(is_outside_transaction=True)
            file = layers(raw)
        except BaseException:
            raw.discard()
            raise
        if raw.writable():
            self._opened_for_writing(file)
            if not self._in_transaction:
                raw.owe_to_process()
        return file

    def _open_blind(self, path: str, letter: str, parents: bool) -> _io.Blind:
        # Closing decides. These checks only spare the caller a long write that is doomed already.
        if letter == "x" and self.exists(path):
            raise errors._of("exists", f"{path} exists")
        if not parents:
            self._basic_stat(posixpath.dirname(path) or path)
        return _io.Blind(_native.Writer(self._native, path, letter, parents), path, letter + "b", self._native)

    def _open_transactional(self, path: str, letter: str, both_ways: bool, parents: bool) -> _io.Transactional:
        files, commit = self._for_updating() if both_ways else (self._native.consistent(), None)
        pin = None
        if letter != "r":
            _native.Writer(files, path, letter, parents).finish()
            pin = self._resolve(path) if self._in_transaction else None
        elif self._in_transaction:
            pin = self._resolve_for_reading(path)
        else:
            # It takes the snapshot and checks the path, and puts no byte in the read set.
            files.read(path, 0, 0)
        return _io.Transactional(files, path, letter + "b" + "+" * both_ways, commit, pin)

    def _resolve_for_reading(self, path: str) -> tuple[str, str]:
        """As `_resolve`, for a file that may be read. A `stat` of it would conflict with any change of its size."""
        inode = json.dumps(json.loads(self._native.version(path))["inode"])
        for _ in range(_LINKS_MAX + 1):
            try:
                self._native.expect(path, inode)
                return path, inode
            except errors.NotFound:
                if (target := self._basic_stat(path, follow_symlinks=False).target) is None:
                    # Another thread or process of this transaction has just replaced the file.
                    break
            path = posixpath.join(posixpath.dirname(path), self._native.link_destination(target))
            path = posixpath.join(self._real_path(posixpath.dirname(path)), posixpath.basename(path))
        return self._resolve(path)

    def _resolve(self, path: str) -> tuple[str, str]:
        """A path, with no link at its end, to what `path` leads to; and the inode there."""
        stat = json.loads(self._native.stat(path, False))
        if stat["target"] is None:
            return path, json.dumps(stat["inode"])
        self._basic_stat(path)
        return self._resolve(self._real_path(path))

    def _real_path(self, path: str) -> str:
        """As `os.path.realpath`: names that are missing stay as they are."""
        real, names, links = "/", path.split("/"), 0
        while names:
            real = posixpath.normpath(posixpath.join(real, names.pop(0)))
            try:
                target = self._basic_stat(real, follow_symlinks=False).target
            except (errors.NotFound, errors.NotADirectory):
                continue
            if target is not None:
                if (links := links + 1) > _LINKS_MAX:
                    raise errors._of("invalid", f"{path} leads through too many links")
                target = self._native.link_destination(target)
                real = "/" if target.startswith("/") else posixpath.dirname(real)
                names[:0] = target.split("/")
        return real

    def _version(self, path: str) -> str:
        """Equal only for equal bytes, whether or not their transaction commits."""
        stat = json.loads(self._native.stat(path, True, "all"))
        parts = [stat["inode"], stat["changed"], stat["changed_by"], stat["size"]]
        # `changed` tells only of commits, and this transaction may have written the file since.
        if self._in_transaction and stat["kind"] == "file":
            parts.append(self._native.extents(path))
        return hashlib.sha256(json.dumps(parts).encode()).hexdigest()

    def _to_change(self) -> _native.Files:
        """A program that believes a lost file saved may be about to remove its source, or to mark it as done."""
        _losses.report()
        return self._native

    def _consistent(self) -> Files:
        """The same, for reads that must all see one moment."""
        return Files(self._native.consistent(), self._in_transaction)

    def _for_updating(self) -> tuple[_native.Files, Callable[[], None] | None]:
        """The transaction in which a file is read and written, and what closing that file must do."""
        return self._native, None

    def _opened_for_writing(self, file: IO[Any]) -> None:
        """For a transaction, which must not commit without it."""


def _as_bytes(data: Data) -> bytes:
    # Not bytes(data), which makes zeros of an int.
    return data if isinstance(data, bytes) else bytes(memoryview(data))
