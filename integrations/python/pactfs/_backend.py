"""fsspec's calls, made on `Files`. Those that would hide an error or take the wrong files are overridden."""

from __future__ import annotations

import contextlib
import datetime
import fnmatch
import glob
import os
import posixpath
import re
import uuid
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from pathlib import PurePosixPath
from typing import IO, Any, NoReturn, cast

from fsspec import AbstractFileSystem, FSMap
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.transaction import Transaction
from fsspec.utils import isfilelike, stringify_path, tokenize

from . import _io, _layers, _parquet, _wrappers, errors
from ._copying import Local, check_may_name_file, check_removable, make_draft, named, places, stopping_at
from ._files import Files
from ._records import Stat

_TYPES = {"file": "file", "dir": "directory", "symlink": "other", "fifo": "other", "socket": "other"}
_MISSING = (errors.NotFound, errors.NotADirectory, errors.IsADirectory)


class Backend(AbstractFileSystem):
    """As in object stores, writing a file makes its missing folders. A subclass says which `Files` a call is for."""

    # pyarrow finds us only by the second, so that one must mean the same everywhere else.
    protocol = _wrappers.Protocol(("pactfs", "fsspec+pactfs"))
    root_marker = "/"

    @property
    def _files(self) -> Files:
        raise NotImplementedError

    @property
    def _files_for_this_work(self) -> Files:
        """Raises if the caller's change may be meant for a transaction that it would not be part of."""
        return self._files

    @property
    def _files_to_change(self) -> Files:
        _wrappers.check_may_change()
        return self._files_for_this_work

    def start_transaction(self) -> None:
        """fsspec's own only sets a flag. Each of our transactions refuses this, with its reason."""
        self.transaction.start()

    def _check_may_leave(self) -> None:
        """Raises unless a copy in another process would mean the same."""
        raise NotImplementedError

    def __reduce__(self) -> Any:
        self._check_may_leave()
        return super().__reduce__()

    def to_dict(self, **options: Any) -> Any:
        self._check_may_leave()
        return super().to_dict(**options)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """`pactfs://a/b` and `pactfs:///a/b` are both `/a/b`."""
        _wrappers.restrict_callers()
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return "/" + re.sub(r"^(fsspec\+)?pactfs://", "", stringify_path(path)).strip("/")

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        try:
            return _describe(self._files, path, self._files._basic_stat(path, follow_symlinks=False))
        except errors.NotADirectory as error:
            raise errors._of("not_found", str(error)) from None

    # fsspec's own three answer "no" to any error, which would make an outage look like a missing file.
    def exists(self, path: str, **_: Any) -> bool:
        return self._type_of(path) is not None

    def isdir(self, path: str) -> bool:
        return self._type_of(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._type_of(path) == "file"

    def ls(
        self, path: str, detail: bool = True, *, _view: Files | None = None, _prefix: str = "", **_: Any
    ) -> list[Any]:
        path, files = self._strip_protocol(path), _view or self._files
        try:
            if not detail:
                return [posixpath.join(path, name) for name in files.listdir(path)]
            stats = files.scandir(path, prefix=_prefix)
            return [_describe(files, posixpath.join(path, name), it) for name, it in stats.items()]
        except errors.NotADirectory:
            info = self.info(path)
            return [info if detail else path]

    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], None] | None = None,
        *,
        detail: bool = False,
        follow_links: bool = False,
        _enters: Callable[[str], bool] = lambda _: True,
        _prefix_in: Callable[[str], str] = lambda _: "",
        _for_dataset: bool = False,
        **_: Any,
    ) -> Iterator[tuple[str, Any, Any]]:
        """The tree at one moment. As in `os.walk`, a link to a folder is listed among the folders, and not entered.

        fsspec's own enters links, and leaves out whatever it fails to list. Here a missing `path` is empty, and any
        other error is raised. `on_error` can pass over folders that the user may not read, but never over an outage.
        """
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        view = self._files._consistent()
        dataset = _parquet.DatasetLinks(self._strip_protocol(path), view._real_path)

        def visit(folder: str, depth: int, links: tuple[str, ...]) -> Iterator[tuple[str, Any, Any]]:
            try:
                listing = self.ls(folder, detail=True, _view=view, _prefix=_prefix_in(folder))
            except (errors.NotFound, errors.Denied) as error:
                if callable(on_error):
                    on_error(error)
                elif on_error == "raise" or (on_error is None and isinstance(error, errors.Denied)):
                    raise
                return
            by_name = {"" if info["name"] == folder else posixpath.basename(info["name"]): info for info in listing}
            folders = {name: info for name, info in by_name.items() if name and info["type"] == "directory"}
            files = {name: info for name, info in by_name.items() if name not in folders}
            if _for_dataset:
                for info in files.values():
                    if info["islink"] and dataset.is_read(info["name"]):
                        # It may be a partition. This raises if it leads through a folder that is closed to the user.
                        with contextlib.suppress(errors.NotFound, errors.NotADirectory, errors.Invalid):
                            view._basic_stat(info["name"])
                # Of two links to one folder, the one that has a partition's key must be entered.
                folders = dict(sorted(folders.items(), key=lambda it: "=" not in it[0]))
            step = (folder, dict(folders), files) if detail else (folder, list(folders), list(files))
            if topdown:
                yield step
            # The caller may have pruned them.
            for info in [folders[name] for name in step[1] if depth != maxdepth and _enters(folders[name]["name"])]:
                if not info["islink"] or (_for_dataset and dataset.enters(info["name"])):
                    yield from visit(info["name"], depth + 1, links)
                elif follow_links:
                    if (target := view._resolve(info["name"])[0]) in links:
                        raise errors._of("invalid", f"the link {info['name']} leads in a circle")
                    yield from visit(info["name"], depth + 1, (*links, target))
            if not topdown:
                yield step

        yield from visit(self._strip_protocol(path), 1, ())

    def find(self, path: str, *args: Any, **options: Any) -> Any:
        """pyarrow would take a link to a folder for an empty folder, and leave out its rows."""
        if _parquet.is_listing():
            options["_for_dataset"] = True
        return super().find(path, *args, **options)

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """fsspec's own lists names and folders that cannot match too. Those may be millions, or closed to the user."""
        patterns = self._strip_protocol(path).split("**")[0].split("/")
        patterns[-1] += "*"

        def may_match(folder: str) -> bool:
            return all(map(fnmatch.fnmatchcase, folder.split("/"), patterns))

        def literal_start(folder: str) -> str:
            rest = patterns[folder.rstrip("/").count("/") + 1 :]
            return re.split(r"[*?[]", rest[0])[0] if rest else ""

        return super().glob(path, maxdepth, _enters=may_match, _prefix_in=literal_start, **options)

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, follow_links: bool = True, **more: Any
    ) -> list[str]:
        """What a call on many files acts on. A recursive copy takes what links lead to, and a pattern never does.

        fsspec's own takes an existing name such as `a[1]` for a pattern, drops missing names from a list, and lets
        `*/` match files.
        """
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        found: set[str] = set()
        withdirs = more.get("withdirs", True)
        for each in map(stringify_path, [path] if isinstance(path, (str, os.PathLike)) else path):
            is_one = self._is_one(each)
            tops = [named(self, each)] if is_one else self.glob(each, maxdepth)
            depth = maxdepth if is_one or maxdepth is None else maxdepth - 1
            found.update(top for top in tops if withdirs or not recursive or not self.isdir(top))
            for top in tops if recursive and depth != 0 else []:
                info = self.info(top)
                if info["type"] == "directory" and (follow_links or not info["islink"]):
                    found.update(self.find(top, depth, withdirs=withdirs, follow_links=follow_links))
        if not found:
            raise errors._of("not_found", f"nothing matches {path}")
        return sorted(found)

    def du(
        self, path: str, total: bool = True, maxdepth: int | None = None, withdirs: bool = False, **options: Any
    ) -> Any:
        """fsspec's own asks for each size at another moment."""
        found = self.find(path, maxdepth, withdirs, detail=True, **options)
        sizes = {name: (info or self.info(name))["size"] for name, info in found.items()}
        return sum(sizes.values()) if total else sizes

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def ukey(self, path: str) -> str:
        """Equal only for equal bytes, so `filecache` with `check_files=True` never gives old or aborted ones."""
        return _layers.key_for_cache(self._strip_protocol(path), self._version_of)

    def checksum(self, path: str) -> int:
        """fsspec's own goes by size and time, and all files of one commit have one time."""
        info = self.info(path)
        version = self._version_of(self._strip_protocol(path)) if info["type"] == "file" else None
        return int(tokenize(info, version), 16)

    def _version_of(self, path: str) -> str:
        return self._files._version(path)

    def _at_one_moment(self) -> Backend:
        return BoundFileSystem(self._files._consistent())

    def get_mapper(
        self, root: str = "", check: bool = False, create: bool = False, missing_exceptions: Any = None
    ) -> Mapper:
        return Mapper(root, self, check, create, missing_exceptions)

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if create_parents:
            self.makedirs(self._parent(path), exist_ok=True)
        self._files_to_change.mkdir(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if not exist_ok:
            return self.mkdir(path)
        try:
            self._files_to_change.mkdir(self._strip_protocol(path), parents=True)
        except errors.OutcomeUnknown:
            # Libraries do this before they write a file, and its outcome must not pass for the file's.
            message = f"contact was lost while making the folder {path}, which may now exist; repeat the call"
            raise errors._of("unavailable", message) from None

    def rmdir(self, path: str) -> None:
        if self.isfile(path) or self._is_link(path):
            raise errors._of("not_a_directory", f"{path} is not a folder")
        self.rm_file(path)

    def rm_file(self, path: str) -> None:
        self._files_to_change.remove(self._strip_protocol(path))

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        check_removable(path)
        if recursive and maxdepth is None and self._is_one(path):
            self._files_to_change.remove(named(self, path), recursive=True)
        else:
            paths = self.expand_path(path, recursive, maxdepth, follow_links=False)
            for each in reversed(stopping_at(self._is_link, paths)):
                self.rm_file(each)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        """fsspec's own passes over the files that have gone from a tree since it was listed."""
        sources, targets = places(self, path1, self, path2, recursive, maxdepth)
        super().copy(sources, targets, on_error=on_error or "raise", **options)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        info = self.info(path1)
        if info["type"] == "directory":
            return self.makedirs(path2, exist_ok=True)
        check_may_name_file(path2)
        source = self._files._resolve(info["name"])[0] if info["islink"] and info["type"] == "file" else info["name"]
        target = self._strip_protocol(path2)
        files = self._files_to_change._to_change()
        if info["type"] == "file" and self.isfile(target):
            files.copy_over(source, target, self._leads_into_closed_folder(target))
        else:
            files.copy(source, target, info["type"] != "file", self._parent(target))

    def _leads_into_closed_folder(self, path: str) -> bool:
        """A copy replaces a link, and so is not guarded by the folders that guard what that led to."""
        if not self._is_link(path):
            return False
        file, link = PurePosixPath(self._files._real_path(path)), PurePosixPath(self._place(path, False))
        guards = set(file.parents) - set(link.parents)
        return not all(self._files._native.is_open_to_all(str(folder)) for folder in guards)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """One name moves to another atomically, whatever it holds. Globs, lists and merged folders move name by name.

        fsspec's own copies and then removes all that `path1` matches by then, whether or not that was copied.
        """
        check_removable(path1)
        plain = not any(isinstance(path, list) or os.fspath(path).endswith("/") for path in (path1, path2))
        if plain and self._is_one(path1) and maxdepth is None and not self.isdir(path2):
            return self._rename(self._strip_protocol(path1), self._strip_protocol(path2))
        recursive = recursive or (self._is_one(path1) and maxdepth is None)
        pairs = places(self, path1, self, path2, recursive, maxdepth, follow_links=False)
        moves = set(zip(*map(self._strip_protocol, pairs)))
        if len(dict(moves)) < len(moves):
            raise errors._of("invalid", "one name cannot be moved to two")
        self._move_all({source: target for source, target in moves if source != target})

    def _move_all(self, targets: dict[str, str]) -> None:
        def merges(source: str) -> bool:
            return self.isdir(source) and self.isdir(targets[source]) and not self._is_link(source)

        reached = {source: merges(source) for source in stopping_at(lambda source: not merges(source), targets)}
        moved = [source for source, is_merged in reached.items() if not is_merged]
        for source in targets.keys() - reached.keys():
            folder = next(str(each) for each in PurePosixPath(source).parents if str(each) in reached)
            if targets[source] != targets[folder] + source[len(folder) :]:
                raise errors._of("invalid", f"{source} would go with {folder}, and one name cannot be moved to two")
        if self._collide(targets, moved):
            raise errors._of("invalid", "one of these moves would replace the source or the target of another")
        for source in moved:
            self._rename(source, targets[source])
        for source in reversed(reached):
            if reached[source]:
                self.rm_file(source)

    def _collide(self, targets: dict[str, str], moved: list[str]) -> bool:
        """Whether one would land on or in another's source, on its target, or on a name that it brings along."""
        taken = {self._place(source, False) for source in targets}
        filled = {self._place(targets[source], False): source for source in moved}
        if any(str(folder) in taken for place in filled for folder in PurePosixPath(place).parents):
            return True
        brought = (
            filled[str(folder)] + place[len(str(folder)) :]
            for place in filled
            for folder in PurePosixPath(place).parents
            if str(folder) in filled
        )
        return len(filled) < len(moved) or not taken.isdisjoint(filled) or any(map(self.exists, brought))

    def _rename(self, source: str, target: str) -> None:
        self._files_to_change._to_change().rename(source, target, True, self._parent(target))

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """Only a missing file can be omitted, or returned as an error: callers take either for an absence."""
        if recursive and not (self._is_one(path) and self.isfile(path)):
            path = self.expand_path(path, recursive, options.pop("maxdepth", None), withdirs=False)
        found = super().cat(path, False, "raise" if on_error == "raise" else "return", **options)
        if not isinstance(found, dict):
            return found
        for each in found.values():
            if isinstance(each, Exception) and not isinstance(each, _MISSING):
                raise each
        return {name: each for name, each in found.items() if on_error == "return" or isinstance(each, bytes)}

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        path, files, start = self._strip_protocol(path), self._files, start or 0
        if start < 0 or (end or 0) < 0:
            files = files._consistent()
            start, end, _step = slice(start, end).indices(files._basic_stat(path).size)
        return files.read(path, start, None if end is None else max(end - start, 0))

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        sources, targets = places(self, rpath, Local(), lpath, recursive, maxdepth)
        _layers.note_download(map(self._strip_protocol, sources), self._version_of)
        super().get(sources, targets, callback=callback, **options)

    def get_file(self, rpath: str, lpath: Any = None, *args: Any, **options: Any) -> None:
        """fsspec's own empties the local file first, and leaves half of one after an error."""
        is_named = lpath is not None and not isfilelike(lpath) and options.get("outfile") is None
        if not is_named or self.isdir(rpath) or (os.path.exists(lpath) and not os.path.isfile(lpath)):
            super().get_file(rpath, lpath, *args, **options)
            return
        target = os.path.realpath(lpath)
        draft = os.path.join(os.path.dirname(target), f".pactfs-{uuid.uuid4().hex}")
        os.makedirs(os.path.dirname(target), exist_ok=True)
        try:
            make_draft(draft, target)
            super().get_file(rpath, draft, *args, **options)
            os.replace(draft, target)
        finally:
            if os.path.exists(draft):
                os.remove(draft)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """fsspec's own makes an empty folder of a local one that it cannot list, or that a link leads to."""
        sources, targets = places(Local(), lpath, self, rpath, recursive, maxdepth)
        if recursive and not isinstance(rpath, list):
            found = set(sources)
            # Under a limit of depth, the sources have no folders.
            for top in ([lpath] if isinstance(lpath, (str, os.PathLike)) else lpath) if maxdepth else []:
                found.update(Local().expand_path(stringify_path(top), True, maxdepth))
            for path in found - set(map(os.path.dirname, found)):
                if (maxdepth is None or os.path.islink(path)) and os.path.isdir(path) and os.listdir(path):
                    raise errors._of("invalid", f"{path} is a link to a folder, whose files would be left out")
        super().put(sources, targets, callback=callback, **options)

    def put_file(
        self, lpath: str, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **_: Any
    ) -> None:
        """fsspec's own replaces a file that appears during a `create`, and never ends if the local one shrinks."""
        if os.path.isdir(lpath):
            return self.makedirs(rpath, exist_ok=True)
        with open(lpath, "rb") as source, self._open(rpath, "xb" if mode == "create" else "wb") as target:
            callback.set_size(os.fstat(source.fileno()).st_size)
            while data := source.read(self.blocksize):
                callback.relative_update(target.write(data))

    def touch(self, path: str, truncate: bool = True, **_: Any) -> None:
        if not truncate and self.exists(path):
            raise NotImplementedError("a file's time cannot be set from here")
        # fsspec's own would empty a file that has appeared meanwhile.
        with self._open(path, "wb" if truncate else "ab"):
            pass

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
        """Every layer of a file for writing is ours, so that it ends whole or not at all, whoever closes it."""
        compression = get_compression(path, compression)
        if not options.get("autocommit", True) and not self._files._in_transaction:
            raise errors._of("invalid", "a file takes effect when it closes; to defer that, use a transaction")
        if "r" in mode and ("+" not in mode or compression):
            return super().open(path, mode, block_size, cache_options, compression, **options)
        return self._open(path, mode, block_size, compression=compression, **options)

    def _open(
        self, path: str, mode: str = "rb", block_size: int | None = None, compression: str | None = None, **options: Any
    ) -> IO[Any]:
        def layers(raw: _io.Raw) -> IO[Any]:
            if mode == "rb" and (footers := _parquet.footers_of_caller()) is not None:
                return _parquet.Reader(cast(_io.Transactional, raw), footers)
            beneath = _io.buffered(raw, block_size if isinstance(block_size, int) else -1)
            return on_top_of(beneath, mode, compression, options)

        check_may_name_file(path)
        if "r" in mode and "+" not in mode:
            if (files := self._files)._in_transaction:
                _layers.check_may_cache(path, getattr(files, "joined", False))
        else:
            files = self._files_to_change
            _layers.check_will_be_closed(path)
        return files._open(self._strip_protocol(path), mode, True, layers)

    def _is_one(self, path: Any) -> bool:
        """Whether it is a name rather than a list or a pattern."""
        return not isinstance(path, list) and (not glob.has_magic(os.fspath(path)) or self.exists(path))

    def _place(self, path: str, follow_links: bool) -> str:
        """The same for all names of one place, which need not exist."""
        folder, name = posixpath.split(self._strip_protocol(path))
        if follow_links:
            real = self._files._real_path(posixpath.join(folder, name))
            return self._files._resolve(real)[1] if self.isfile(real) else real
        return posixpath.join(self._files._real_path(folder), name)

    def _is_link(self, path: str) -> bool:
        return bool(self.info(path)["islink"])

    def _type_of(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except errors.NotFound:
            return None


class _Refused(Transaction):
    def start(self) -> NoReturn:
        raise errors._of("invalid", "no transaction begins on what filesystem() gives; use transaction().filesystem()")


class BoundFileSystem(Backend):
    """What `Files.filesystem` gives. It has no state, so no thread, queue or interrupt can send a call elsewhere."""

    cachable = False
    transaction_type = _Refused

    def __init__(self, files: Files) -> None:
        super().__init__()
        self._bound_to = files
        self._token = uuid.uuid4().hex

    @property
    def _fs_token(self) -> str:
        """For equality, and for dask. fsspec's own would hold an address, which a later transaction can have too."""
        return self._token

    @property
    def _files(self) -> Files:
        if self._bound_to._ended:
            raise errors._of("invalid", "this filesystem's transaction has ended; finish its work within the block")
        return self._bound_to

    def _check_may_leave(self) -> NoReturn:
        message = "what filesystem() gives cannot be sent to another process; use threads, or URLs under `pactfs run`"
        raise errors._of("invalid", message)


class Mapper(FSMap):
    """fsspec's own hides errors, and takes keys for patterns."""

    def clear(self) -> None:
        for path in self.fs.ls(self.root, detail=False) if self.fs.isdir(self.root) else []:
            self.fs.rm(path, recursive=True)

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            raise KeyError(key) from error

    def delitems(self, keys: Iterable[str]) -> None:
        for path in sorted(set(map(self._key_to_str, keys)), reverse=True):
            self.fs.rm_file(path)

    def __getitem__(self, key: str, default: Any = None) -> Any:
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is None:
                raise KeyError(key) from error
            return default

    # In some versions, fsspec's own raises `KeyError` in spite of a default of `None`.
    pop = MutableMapping.pop

    def getitems(self, keys: Iterable[str], on_error: str = "raise") -> dict[str, Any]:
        found = {}
        for key in keys:
            try:
                found[key] = self[key]
            except KeyError as error:
                if on_error == "raise":
                    raise
                if on_error == "return":
                    found[key] = error
        return found

    def __reduce__(self) -> Any:
        return Mapper, (self.root, self.fs, False, False, self.missing_exceptions)


def on_top_of(beneath: IO[bytes], mode: str, compression: str | None, options: dict[str, Any]) -> IO[Any]:
    """The compressor and the text layer that a file of fsspec's has been asked for."""
    file: Any = beneath
    if compression:
        file = _io.Compressed(compr[compression](beneath, mode=mode[0]), beneath)
    if "b" in mode:
        return cast(IO[bytes], file)
    return _io.text(file, options.get("encoding"), options.get("errors"), options.get("newline"))


def _describe(files: Files, path: str, stat: Stat) -> dict[str, Any]:
    link = stat.target
    if link is not None:
        try:
            stat = files._basic_stat(path)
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
