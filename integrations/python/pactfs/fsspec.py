"""`pactfs://` for fsspec, and so for pandas, pyarrow, dask and xarray. Installing the package registers it."""

from __future__ import annotations

import contextvars
import datetime
import fnmatch
import functools
import glob
import hashlib
import itertools
import multiprocessing.util
import operator
import os
import posixpath
import re
import shutil
import sys
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePosixPath
from typing import IO, Any, cast

import fsspec.transaction
from fsspec import AbstractFileSystem, FSMap
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr, register_compression
from fsspec.config import apply_config
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import isfilelike, stringify_path

from . import _io, _layers, _native, _signs, _workers, errors
from ._client import Transaction, cluster_file, connect
from ._files import Files
from ._records import Stat

<<<<<<< aside
_TYPES = {"file": "file", "dir": "directory", "symlink": "other", "fifo": "other", "socket": "other"}
||||||| base
_TYPES = {"file": "file", "dir": "directory", "symlink": "other"}
=======
_TYPES = {"file": "file", "dir": "directory", "symlink": "other"}
_MISSING = (errors.NotFound, errors.NotADirectory, errors.IsADirectory)

# Libraries that are given a URL make instances of their own, as zarr does on its own threads. Those must take part too.
_begun_here: contextvars.ContextVar[tuple[_RealTransaction, ...]] = contextvars.ContextVar("begun_here", default=())
# A forked process of `multiprocessing` never returns into the block. Like a spawned one, it goes by its work's marks.
multiprocessing.util.register_after_fork(sys.modules[__name__], lambda _: _begun_here.set(()))


def _compress(compressor: Callable[..., Any], file: Any, *args: Any, **options: Any) -> Any:
    """fsspec leaves the file beneath a compressor to the garbage collector, which publishes nothing here."""
    made = compressor(file, *args, **options)
    if isinstance(file, _layers.CachedFile) and made.writable():
        return _layers.CompressedCopy(made, file)
    return _io.Compressed(made, file) if _io.is_writer(file) and made.writable() else made


for _name in filter(None, list(compr)):
    register_compression(_name, functools.partial(_compress, compr[_name]), [], force=True)


class _SureExit:
    """Ctrl-C can be raised as `__exit__` begins, and a transaction that stayed open would swallow all later writes.

    A `with` statement takes its `__exit__` before it enters, and drops it however it ends. That is what is watched.
    """

    def __get__(self, transaction: _RealTransaction | None, _: object = None) -> Any:
        theirs = fsspec.transaction.Transaction.__exit__
        if transaction is None:
            return theirs
        held = functools.partial(theirs, transaction)
        if not transaction.is_open or transaction.awaits_block:
            weakref.finalize(held, transaction.abandon).atexit = False
        return held


class _Ending(functools.partial[None]):
    """One call of `end_transaction`. It is made and called by C alone, so no Ctrl-C can come before it exists."""

    def __del__(self) -> None:
        transaction = self.args[0]
        transaction.awaits_block = False
        transaction.abandon()

    @classmethod
    def calls(cls, transaction: _RealTransaction) -> Callable[[], None]:
        fs = transaction.fs
        each = map(cls, itertools.repeat(lambda _: type(fs).end_transaction(fs)), itertools.repeat(transaction))
        return map(operator.methodcaller("__call__"), each).__next__
>>>>>>> fixes


class _RealTransaction(fsspec.transaction.Transaction):
    """fsspec's own defers each file and then commits them one by one. Ours covers every operation, and is atomic."""

    awaits_block = is_open = failed = _must_leave = False
    __exit__ = _SureExit()

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self._outer: list[_signs.OuterBlock] = []

    def __enter__(self) -> _RealTransaction:
        if self.awaits_block or not self.is_open:
            self._outer = _signs.outer_blocks()
        if not self.awaits_block:
            self.start()
        self.awaits_block = False
        return self

    def start(self) -> None:
        if self.is_open:
            raise errors._of("invalid", "transactions do not nest")
        self.identity: str = self.fs._identity
        self.txn: Transaction = self.fs.client.transaction()
        self.watch = _workers.Watch(self.identity)
        self._must_leave = self.is_open = True
        self.watch.begin()
        _begun_here.set((self, *_begun_here.get()))
        super().start()

    def complete(self, commit: bool = True) -> None:
        if not self.is_open:
            if self.failed and not commit:
                # The wrapper of one that was abandoned is cleaning up at last.
                return self.abandon()
            raise errors._of("invalid", "no transaction is open")
        self._leave()
        try:
            self.txn.commit() if commit else self.txn.abort()
            self.failed = not commit
        finally:
            if self.failed:
                _layers.drop_copies(self.txn)
        if commit:
            self.watch.note_commit()

    def abandon(self) -> None:
        if self._must_leave and not self.awaits_block:
            self._leave()
        if self.failed:
            self.txn.abort()
            _layers.drop_copies(self.txn)

    def abandon_if_left(self) -> None:
        if any(each.is_over() for each in self._outer):
            self.awaits_block = False
            self.abandon()

    def _leave(self) -> None:
        """After an interrupt it can be done again."""
        # The watch ends first, so that no late change finds the block over and its work still free.
        self.watch.end()
        self.failed, self.is_open = True, False
        _begun_here.set(tuple(each for each in _begun_here.get() if each is not self))
        if self.fs:
            self.fs.__dict__.pop("end_transaction", None)
            self.fs._transaction = None
            super().complete(False)
        self._outer.clear()
        self._must_leave = False


def _begun_for(identity: str) -> _RealTransaction | None:
    """The transaction that this work began in. Once that has failed, what is left of the work must fail too."""
    for each in _begun_here.get():
        each.abandon_if_left()
    begun = (each for each in _begun_here.get() if each.identity == identity)
    return next((each for each in begun if each.is_open or each.failed), None)


def _in_place_of(theirs: Callable[..., Any]) -> Callable[[Callable[..., Any]], None]:
    """`FSMap` hides errors, and takes keys for patterns. `get_mapper` lets no filesystem choose another class."""

    def replace(ours: Callable[..., Any]) -> None:
        @functools.wraps(theirs)
        def choose(mapper: Any, *args: Any, **options: Any) -> Any:
            return (ours if isinstance(mapper.fs, PactFileSystem) else theirs)(mapper, *args, **options)

        setattr(FSMap, theirs.__name__, choose)

    return replace


@_in_place_of(FSMap.clear)
def _clear(mapper: Any) -> None:
    for path in mapper.fs.ls(mapper.root, detail=False) if mapper.fs.isdir(mapper.root) else []:
        mapper.fs.rm(path, recursive=True)


@_in_place_of(FSMap.__delitem__)
def _delete(mapper: Any, key: str) -> None:
    try:
        mapper.fs.rm_file(mapper._key_to_str(key))
    except mapper.missing_exceptions as error:
        raise KeyError(key) from error


@_in_place_of(FSMap.delitems)
def _delete_all(mapper: Any, keys: Iterable[str]) -> None:
    for path in sorted(set(map(mapper._key_to_str, keys)), reverse=True):
        mapper.fs.rm_file(path)


@_in_place_of(FSMap.__getitem__)
def _get(mapper: Any, key: str, default: Any = None) -> Any:
    try:
        return mapper.fs.cat_file(mapper._key_to_str(key))
    except mapper.missing_exceptions as error:
        if default is None:
            raise KeyError(key) from error
        return default


@_in_place_of(FSMap.getitems)
def _get_all(mapper: Any, keys: Iterable[str], on_error: str = "raise") -> dict[str, Any]:
    found = {}
    for key in keys:
        try:
            found[key] = mapper[key]
        except KeyError as error:
            if on_error == "raise":
                raise
            if on_error == "return":
                found[key] = error
    return found


class _CachedByCluster(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec caches and pickles an instance by its options as written, which can come to mean another cluster.

    So one more option says what they meant: which file's contents, or which joined transaction.
    """

    def __call__(cls, *args: Any, **options: Any) -> Any:
        options = apply_config(cls, dict(zip(["cluster", "timeout", "join", "at"], args), **options))
        file = cluster_file(options.get("cluster"))
        if options.get("cluster") is not None:
            options["cluster"] = file
        meant = b""
        if options.get("join", True) and _native.Files.join(file):
            meant = os.environb[b"PACTFS_TXN"]
        elif file and os.path.isfile(file) and os.access(file, os.R_OK):
            with open(file, "rb") as contents:
                meant = contents.read()
        identity = hashlib.sha256(meant).hexdigest()
        if options.setdefault("identity", identity) != identity:
            raise errors._of("invalid", "this filesystem was pickled for another cluster, user or joined transaction")
        begun = _begun_for(identity)
        if not begun or not begun.is_open:
            cached = super().__call__(**options)
            # Tasks share their thread's. To join another's transaction unawares would lose this work at its abort.
            return super().__call__(**options | {"skip_instance_cache": True}) if cached._intrans else cached
        # It must take part on every thread, as on pyarrow's. The cached one may be in use for other work.
        if options == begun.fs.storage_options:
            return begun.fs
        made = super().__call__(**options | {"skip_instance_cache": True})
        made._made_within = begun
        return made


class PactFileSystem(AbstractFileSystem, metaclass=_CachedByCluster):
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
        self._identity = options.pop("identity")
        super().__init__(**options)
        self.client = connect(cluster, timeout=timeout, join=join)
        self._snapshot = None if at is None else self.client.at(at)
        self._made_within: _RealTransaction | None = None
        self._stands_apart = not join

    @property
    def _files(self) -> Files:
        return self._snapshot or self._current_transaction() or self.client

    @property
    def _files_to_change(self) -> Files:
        """Python does not record who gave a thread its work, so that may belong to another thread's transaction.

        To commit it would break that transaction, and to join would lose a bystander's saved files at an abort.
        """
        is_open = not self._current_transaction() and _workers.is_open(self._identity)
        files = self._files
        if self._stands_apart:
            return files
        if files is self.client and is_open:
            message = (
                "another thread or task, or the parent process, has an fsspec transaction open, which this may be "
                "meant for; give threads its filesystem, run processes under `pactfs run`, or use join=False to stay "
                "outside"
            )
            raise errors._of("invalid", message)
        if _workers.is_stranded(self._identity) and not _begun_for(self._identity):
            message = "this work comes of an fsspec transaction that has not committed; if unrelated, use join=False"
            raise errors._of("invalid", message)
        return files

    def _current_transaction(self) -> Transaction | None:
        # Either may end at any moment, on another thread.
        if own := self._transaction:
            own.abandon_if_left()
        here = _begun_for(self._identity)
        if own and own.is_open and not (here and here.failed):
            return cast(Transaction, own.txn)
        if here:
            return here.txn
        return self._made_within.txn if self._made_within and self._made_within.is_open else None

    @property
    def transaction(self) -> Any:
        if own := self._transaction:
            own.abandon_if_left()
        return super().transaction

    def start_transaction(self) -> Any:
        """fsspec's own only sets a flag."""
        transaction = self.transaction
        was_open = transaction.is_open
        try:
            transaction.start()
            transaction._outer = _signs.outer_blocks()
            self.end_transaction = _Ending.calls(transaction)
        except BaseException:
            if not was_open:
                transaction.abandon()
            raise
        transaction.awaits_block = True
        return transaction

    def __reduce__(self) -> Any:
        self._check_may_leave()
        return super().__reduce__()

    def to_dict(self, **options: Any) -> Any:
        self._check_may_leave()
        return super().to_dict(**options)

    def _check_may_leave(self) -> None:
        if not self._snapshot and self._current_transaction():
            message = "a transaction cannot be sent to another process; use threads, or run it all under `pactfs run`"
            raise errors._of("invalid", message)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """`pactfs://a/b` and `pactfs:///a/b` are both `/a/b`."""
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return "/" + re.sub(r"^(fsspec\+)?pactfs://", "", stringify_path(path)).strip("/")

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        try:
            return _describe(self._files, path, self._files.stat(path, follow_symlinks=False))
        except errors.NotADirectory as error:
            raise errors._of("not_found", str(error)) from None

    # fsspec's own three answer "no" to any error, which would make an outage look like a missing file.
    def exists(self, path: str, **_: Any) -> bool:
        return self._type_of(path) is not None

    def isdir(self, path: str) -> bool:
        return self._type_of(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._type_of(path) == "file"

    def ls(self, path: str, detail: bool = True, *, _view: Files | None = None, **_: Any) -> list[Any]:
        path, files = self._strip_protocol(path), _view or self._files
        try:
            if not detail:
                return [posixpath.join(path, name) for name in files.listdir(path)]
            return [_describe(files, posixpath.join(path, name), it) for name, it in files.scandir(path).items()]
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
        **_: Any,
    ) -> Iterator[tuple[str, Any, Any]]:
        """The tree at one moment. As in `os.walk`, a link to a folder is listed among the folders, and not entered.

        fsspec's own enters links, and leaves out whatever it fails to list. Here a missing `path` is empty, and any
        other error is raised. `on_error` can pass over folders that the user may not read, but never over an outage.
        """
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        view = self._files._consistent()

        def visit(folder: str, depth: int, links: tuple[str, ...]) -> Iterator[tuple[str, Any, Any]]:
            try:
                listing = self.ls(folder, detail=True, _view=view)
            except (errors.NotFound, errors.Denied) as error:
                if callable(on_error):
                    on_error(error)
                elif on_error == "raise" or (on_error is None and isinstance(error, errors.Denied)):
                    raise
                return
            named = {"" if info["name"] == folder else posixpath.basename(info["name"]): info for info in listing}
            folders = {name: info for name, info in named.items() if name and info["type"] == "directory"}
            files = {name: info for name, info in named.items() if name not in folders}
            step = (folder, dict(folders), files) if detail else (folder, list(folders), list(files))
            if topdown:
                yield step
            # The caller may have pruned them.
            for info in [folders[name] for name in step[1] if depth != maxdepth and _enters(folders[name]["name"])]:
                if not info["islink"]:
                    yield from visit(info["name"], depth + 1, links)
                elif follow_links:
                    if (target := view._resolve(info["name"])[0]) in links:
                        raise errors._of("invalid", f"the link {info['name']} leads in a circle")
                    yield from visit(info["name"], depth + 1, (*links, target))
            if not topdown:
                yield step

        yield from visit(self._strip_protocol(path), 1, ())

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """fsspec's own lists folders that cannot match too, and one of those might be closed to the user."""
        patterns = self._strip_protocol(path).split("**")[0].split("/")
        patterns[-1] += "*"

        def may_match(folder: str) -> bool:
            return all(map(fnmatch.fnmatchcase, folder.split("/"), patterns))

        return super().glob(path, maxdepth, _enters=may_match, **options)

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, follow_links: bool = True, **_: Any
    ) -> list[str]:
        """What a call on many files acts on. A recursive copy takes what links lead to, and a pattern never does.

        fsspec's own takes an existing name such as `a[1]` for a pattern, drops missing names from a list, and lets
        `*/` match files.
        """
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        found: set[str] = set()
        for each in map(stringify_path, [path] if isinstance(path, (str, os.PathLike)) else path):
            is_one = self._is_one(each)
            tops = [_named(self, each)] if is_one else self.glob(each, maxdepth)
            depth = maxdepth if is_one or maxdepth is None else maxdepth - 1
            found.update(tops)
            for top in tops if recursive and depth != 0 else []:
                info = self.info(top)
                if info["type"] == "directory" and (follow_links or not info["islink"]):
                    found.update(self.find(top, depth, withdirs=True, follow_links=follow_links))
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

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if create_parents:
            self._files_to_change.mkdir(self._parent(path), parents=True)
        self._files_to_change.mkdir(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok:
            self._files_to_change.mkdir(self._strip_protocol(path), parents=True)
        else:
            self.mkdir(path)

    def rmdir(self, path: str) -> None:
        if self.isfile(path) or self._is_link(path):
            raise errors._of("not_a_directory", f"{path} is not a folder")
        self.rm_file(path)

    def rm_file(self, path: str) -> None:
        self._files_to_change.remove(self._strip_protocol(path))

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        _check_removable(path)
        if recursive and maxdepth is None and self._is_one(path):
            self._files_to_change.remove(_named(self, path), recursive=True)
        else:
            paths = self.expand_path(path, recursive, maxdepth, follow_links=False)
            for each in reversed(_stopping_at(self._is_link, paths)):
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
        sources, targets = _places(self, path1, self, path2, recursive, maxdepth)
        super().copy(sources, targets, on_error=on_error or "raise", **options)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        info = self.info(path1)
        if info["type"] == "directory":
            return self.makedirs(path2, exist_ok=True)
        _check_may_name_file(path2)
        source = self._files._resolve(info["name"])[0] if info["islink"] and info["type"] == "file" else info["name"]
        self.makedirs(self._parent(path2), exist_ok=True)
        self._files_to_change.copy(source, self._strip_protocol(path2), recursive=info["type"] != "file")

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """One name moves to another atomically, whatever it holds. Globs, lists and merged folders move name by name.

        fsspec's own copies and then removes all that `path1` matches by then, whether or not that was copied.
        """
        _check_removable(path1)
        plain = not any(isinstance(path, list) or os.fspath(path).endswith("/") for path in (path1, path2))
        if plain and self._is_one(path1) and maxdepth is None and not self.isdir(path2):
            return self._rename(self._strip_protocol(path1), self._strip_protocol(path2))
        recursive = recursive or (self._is_one(path1) and maxdepth is None)
        places = _places(self, path1, self, path2, recursive, maxdepth, follow_links=False)
        moves = set(zip(*map(self._strip_protocol, places)))
        if len(dict(moves)) < len(moves):
            raise errors._of("invalid", "one name cannot be moved to two")
        self._move_all({source: target for source, target in moves if source != target})

    def _move_all(self, targets: dict[str, str]) -> None:
        def merges(source: str) -> bool:
            return self.isdir(source) and self.isdir(targets[source]) and not self._is_link(source)

        reached = {source: merges(source) for source in _stopping_at(lambda source: not merges(source), targets)}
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
        self.makedirs(self._parent(target), exist_ok=True)
        self._files_to_change.rename(source, target)

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """Only a missing file can be omitted, or returned as an error: callers take either for an absence."""
        found = super().cat(path, recursive, "raise" if on_error == "raise" else "return", **options)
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
            start, end, _step = slice(start, end).indices(files.stat(path).size)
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
        super().get(*_places(self, rpath, _Local(), lpath, recursive, maxdepth), callback=callback, **options)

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
            with open(draft, "xb"):
                if os.path.exists(target):
                    # A rename would replace a file that the user may not write.
                    open(target, "ab").close()
                    shutil.copymode(target, draft)
            _layers.download(self, functools.partial(super().get_file, rpath, draft, *args, **options), draft, target)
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
        sources, targets = _places(_Local(), lpath, self, rpath, recursive, maxdepth)
        if recursive and maxdepth is None and not isinstance(rpath, list):
            for path in set(sources) - set(map(os.path.dirname, sources)):
                if os.path.isdir(path) and os.listdir(path):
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
        if not options.get("autocommit", True) and not self._current_transaction():
            raise errors._of("invalid", "a file takes effect when it closes; to defer that, use `with fs.transaction`")
        if "r" in mode and ("+" not in mode or compression):
            return super().open(path, mode, block_size, cache_options, compression, **options)
        return _io.given_to_program(self._open(path, mode, block_size, compression=compression, **options))

    def _open(
        self, path: str, mode: str = "rb", block_size: int | None = None, compression: str | None = None, **options: Any
    ) -> IO[Any]:
        def layers(raw: _io.Raw) -> IO[Any]:
            beneath = _io.buffered(raw, block_size if isinstance(block_size, int) else -1)
            file: Any = beneath
            if compression:
                file = compr[compression](file, mode=mode[0])
                # It may have been registered after we were imported.
                file = file if isinstance(file, _io.Compressed) else _io.Compressed(file, beneath)
            if "b" in mode:
                return cast(IO[bytes], file)
            return _io.text(file, options.get("encoding"), options.get("errors"), options.get("newline"))

        _check_may_name_file(path)
        files = self._files if "r" in mode and "+" not in mode else self._files_to_change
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


class _Local(LocalFileSystem):
    """For `get` and `put`. Here too, a name that exists is no pattern."""

    def _is_one(self, path: str) -> bool:
        return not glob.has_magic(path) or os.path.lexists(self._strip_protocol(path))

    def _place(self, path: str, _: bool) -> str:
        return str(os.path.realpath(self._strip_protocol(path)))

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> Any:
        if not isinstance(path, str) or not self._is_one(path):
            return super().expand_path(path, recursive, maxdepth, **options)
        name = _named(self, path)
        return sorted({name, *(self.find(name, maxdepth, withdirs=True) if recursive else [])})


def _places(
    origin: Any, path1: Any, destination: Any, path2: Any, recursive: bool, maxdepth: int | None, **options: Any
) -> tuple[list[str], list[str]]:
    """What a copy or a move takes, and where each goes.

    fsspec's rules, but for those by which files replace one another unasked. It flattens a folder that is given in a
    list or as a `Path`, and spills into the target one that has a name like `a[1]`. Its tests demand that a pattern's
    only match be spilled too, so that is refused where it would do harm.
    """
    is_list = not isinstance(path1, (str, os.PathLike))

    def expand(path: str) -> list[str]:
        found: list[str] = origin.expand_path(path, recursive, maxdepth, **options)
        return found if is_list or (recursive and maxdepth is None) else [it for it in found if not origin.isdir(it)]

    if not isinstance(path2, (str, os.PathLike)):
        sources = list(path1) if is_list else expand(stringify_path(path1))
        targets = list(path2)
        for source, target in zip(sources, targets, strict=True):
            if stringify_path(target).endswith("/") and not origin.isdir(source):
                _check_may_name_file(target)
        return _checked(origin, sources, destination, targets, **options)
    folder = destination._strip_protocol(path2)
    into = is_list or stringify_path(path2).endswith("/") or destination.isdir(folder)
    places: dict[str, str] = {}
    for path in map(stringify_path, path1 if is_list else [path1]):
        name, found = origin._strip_protocol(path), expand(path)
        base, spills = posixpath.commonpath(found or [name]), False
        if origin._is_one(path):
            base = base if not into else name if path.endswith("/") and not is_list else posixpath.dirname(name)
        elif found == [base] or (is_list and base in found):
            base = posixpath.dirname(base)
        else:
            spills = base in found and not name.startswith(posixpath.join(base, ""))
        for source in found:
            target = posixpath.join(folder, source[len(base) :].lstrip("/")).rstrip("/") or "/"
            if places.setdefault(target, source) != source:
                raise errors._of("invalid", f"{source} would replace {places[target]} at {target}")
            if spills and destination.isfile(target):
                message = f"{path} matches only {base}, whose content would replace {target}; name the folder instead"
                raise errors._of("invalid", message)
    return _checked(origin, list(places.values()), destination, list(places), **options)


def _checked(
    origin: Any, sources: list[str], destination: Any, targets: list[str], follow_links: bool = True
) -> tuple[list[str], list[str]]:
    """Refuses if one file would replace another of them, however their names are spelled."""
    written: dict[str, tuple[str, str]] = {}
    for source, target in zip(sources, targets) if len(sources) > 1 else ():
        if follow_links and origin.isdir(source):
            continue
        taken, place = origin._place(source, follow_links), destination._place(target, follow_links)
        if origin is destination and written.get(taken, (taken,))[0] != taken:
            raise errors._of("invalid", f"{written[taken][1]} would replace {source} before that is read")
        if written.setdefault(place, (taken, source))[0] != taken:
            raise errors._of("invalid", f"{source} would replace {written[place][1]} at {target}")
    return sources, targets


def _named(fs: Any, path: Any) -> str:
    """A final slash says that it is a folder. fsspec drops it."""
    name: str = fs._strip_protocol(path)
    if stringify_path(path).endswith("/") and fs.isfile(name):
        _check_may_name_file(path)
    return name


def _check_removable(paths: Any) -> None:
    """The coordinator refuses `/results/.` too, but fsspec would first take what is in it, name by name."""
    for path in map(stringify_path, paths if isinstance(paths, list) else [paths]):
        if posixpath.basename(path.rstrip("/")) == ".":
            raise errors._of("invalid", f"{path} ends in a dot; to remove or move a folder, call it by its own name")


def _check_may_name_file(path: Any) -> None:
    if stringify_path(path).endswith("/"):
        raise errors._of("not_a_directory", f"{path} ends with a slash, and so cannot name a file")


def _describe(files: Files, path: str, stat: Stat) -> dict[str, Any]:
    link = stat.target
    if link is not None:
        try:
            stat = files.stat(path)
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
