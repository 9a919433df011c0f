"""`pactfs://` for fsspec, and so for pandas, pyarrow, dask and xarray. Installing the package registers it.

`with spec.transaction` has fsspec's meaning: a call that is made while the block is open belongs to it. That is state
on a shared object, which `Transaction.filesystem` does without.
"""

from __future__ import annotations

import asyncio
import atexit
import contextvars
import functools
import hashlib
import multiprocessing.util
import os
import sys
import warnings
import weakref
from typing import Any, NoReturn, cast

from fsspec import AbstractFileSystem
from fsspec.config import apply_config
from fsspec.transaction import Transaction as FsspecTransaction

from . import _callers, _late_work, _native, _open_blocks, _parquet, _wrappers, errors
from ._backend import Backend
from ._client import Transaction, cluster_file, connect
from ._files import Files

# Libraries that are given a URL make instances of their own, as zarr does on its own threads. Those must take part too.
_begun_here: contextvars.ContextVar[tuple[_RealTransaction, ...]] = contextvars.ContextVar("begun_here", default=())
# The failed transactions that this work has seen the end of, and so is no part of.
_outlived: contextvars.ContextVar[tuple[weakref.ref[_Failure], ...]] = contextvars.ContextVar("outlived", default=())
# A forked process of `multiprocessing` never returns into the block. It is treated like a spawned one.
multiprocessing.util.register_after_fork(sys.modules[__name__], lambda _: _begun_here.set(()))


class _Failure:
    """Stands for the last failed transaction of a filesystem."""


class _SureExit:
    """Ctrl-C can be raised as `__exit__` begins, and a transaction that stayed open would swallow all later writes.

    A `with` statement takes its `__exit__` before it enters, and drops it however it ends. That is what is watched.
    """

    def __get__(self, transaction: _RealTransaction | None, _: object = None) -> Any:
        theirs = _RealTransaction._exit_block
        if transaction is None:
            return theirs
        held = functools.partial(theirs, transaction)
        if not transaction.is_open:
            weakref.finalize(held, transaction.abandon).atexit = False
        return held


class _RealTransaction(FsspecTransaction):
    """fsspec's own defers each file and then commits them one by one. Ours covers every operation, and is atomic."""

    is_open = failed = _must_leave = _is_in_block = False
    # A helper may end its transaction in a `finally`, though its start was refused. That must not end the block's.
    _refused_starts = 0
    __exit__ = _SureExit()

    def _exit_block(self, *failure: object) -> None:
        self._is_in_block = False
        super().__exit__(*failure)

    def __enter__(self) -> _RealTransaction:
        self._begin()
        self._is_in_block = True
        return self

    def start(self) -> NoReturn:
        """If an exception skipped the call that ends it, nothing would ever commit the program's later writes."""
        self._refused_starts += self._is_in_block
        raise errors._of("invalid", "only a block can begin a transaction; use `with spec.transaction:`")

    def _begin(self) -> None:
        if self.is_open:
            self.check_attended()
            raise errors._of("invalid", "transactions do not nest")
        self._beginners = _callers.Beginners()
        self._older_threads = _late_work.threads()
        self.identity: str = self.fs._identity
        self.txn: Transaction = self.fs.client.transaction()
        self._must_leave = self.is_open = True
        _open_blocks.add(self, self.identity)
        _begun_here.set((self, *_begun_here.get()))
        super().start()

    def complete(self, commit: bool = True) -> None:
        if self._is_in_block and self._refused_starts:
            self._refused_starts -= 1
            raise errors._of("invalid", "transactions do not nest; the open one ends with its `with` block")
        if not self.is_open:
            if self.failed and not commit:
                # The wrapper of one that was abandoned is cleaning up at last.
                return self.abandon()
            raise errors._of("invalid", "no transaction is open")
        fs, earlier = self.fs, self.fs._failure
        if not commit:
            self._fail()
            return self.txn.abort()
        self._leave()
        try:
            self.txn.commit()
        except BaseException:
            _late_work.mark(self._older_threads, self.identity, fs._label)
            raise
        self.failed, fs._failure = False, earlier

    def check_attended(self) -> None:
        """Ctrl-C can skip the `__exit__` of an `ExitStack` or a wrapper. Then nothing would commit later writes."""
        if self.is_open and self._beginners.have_failed():
            self._is_in_block = False
            self.complete(commit=False)
            message = "an exception left an fsspec transaction open, which is now aborted; this call changed nothing"
            raise errors._of("invalid", message)

    def abandon(self) -> None:
        if self._must_leave:
            self._fail()
        if self.failed:
            self.txn.abort()

    def _fail(self) -> None:
        try:
            # First, since others' changes are refused only while the block is open.
            if self.fs:
                _late_work.mark(self._older_threads, self.identity, self.fs._label)
        finally:
            self._leave()

    def _leave(self) -> None:
        """After an interrupt it can be done again."""
        if self.fs:
            self.fs._failure = _Failure()
            _outlived.set((weakref.ref(self.fs._failure), *(each for each in _outlived.get() if each())))
        self.failed, self.is_open, self._is_in_block = True, False, False
        self._beginners.forget()
        _open_blocks.remove(self)
        _begun_here.set(tuple(each for each in _begun_here.get() if each is not self))
        if self.fs:
            self.fs._transaction = None
            super().complete(False)
        self._must_leave = False


@atexit.register
def _warn_if_open() -> None:
    if _open_blocks.any_here():
        warnings.warn("an fsspec transaction was never ended, so nothing since its start is saved", RuntimeWarning)


def _begun_for(identity: str) -> _RealTransaction | None:
    """The transaction that this work began in. Once that has failed, what is left of the work must fail too."""
    begun = (each for each in _begun_here.get() if each.identity == identity)
    return next((each for each in begun if each.is_open or each.failed), None)


class _CachedByCluster(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec caches and pickles an instance by its options as written, which can come to mean another cluster.

    So one more option says what they meant: which file's contents, or which joined transaction.
    """

    def __call__(cls, *args: Any, **options: Any) -> Any:
        _wrappers.restrict_callers()
        filesystem = cls._instance_for(*args, **options)
        if _parquet.is_for_one_read() and not filesystem._files._in_transaction:
            return filesystem._files._consistent().filesystem()
        # On an event loop, each task's context says what it belongs to.
        filesystem._asked_for_by = None if asyncio._get_running_loop() else weakref.ref(_late_work.current())
        return filesystem

    def _instance_for(cls, *args: Any, **options: Any) -> Any:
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
            if cached._failure and not cached._intrans:
                cls._cache.pop(cached._fs_token, None)
                cached = super().__call__(**options)
            # Tasks share their thread's. To join another's transaction unawares would lose this work at its abort.
            return super().__call__(**options | {"skip_instance_cache": True}) if cached._intrans else cached
        # It must take part on every thread, as on pyarrow's. The cached one may be in use for other work.
        if options == begun.fs.storage_options:
            return begun.fs
        made = super().__call__(**options | {"skip_instance_cache": True})
        made._made_within = begun
        return made


class PactFileSystem(Backend, metaclass=_CachedByCluster):
    """The options are those of `pactfs.connect`, and `at`, which names a snapshot to read."""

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
        self._failure: _Failure | None = None
        self._asked_for_by: weakref.ref[object] | None = None
        self._label = object()

    @property
    def _files(self) -> Files:
        return self._snapshot or self._current_transaction() or self.client

    @property
    def _files_for_this_work(self) -> Files:
        """Python does not record who gave a thread its work, so that may belong to another thread's transaction.

        To commit it would break that transaction, and to join would lose a bystander's saved files at an abort.
        """
        files = self._files
        if files is self.client and not self._stands_apart and _open_blocks.any_for(self._identity):
            message = (
                "another thread or task, or the parent process, has an fsspec transaction open, which this may be "
                "meant for; give threads its filesystem, run processes under `pactfs run`, or use join=False to stay "
                "outside"
            )
            raise errors._of("invalid", message)
        if files is self.client and (failure := self._failure) and weakref.ref(failure) not in _outlived.get():
            message = (
                "a transaction of this filesystem has failed on another thread, and this may be left of its work; "
                'for new work, call fsspec.filesystem("pactfs") again'
            )
            raise errors._of("invalid", message)
        if self._is_late_work(files):
            message = (
                "an fsspec transaction failed while this work was under way or queued, so it may be left of that; "
                "submit it again, or use join=False for work that belongs to no transaction"
            )
            raise errors._of("invalid", message)
        return files

    def _is_late_work(self, files: Files) -> bool:
        if files is not self.client:
            # It must not slip into a retry.
            return not _begun_for(self._identity) and _late_work.runs_marked_item(self._label)
        if self._stands_apart:
            return False
        asker = self._asked_for_by and self._asked_for_by()
        return _late_work.is_marked(asker, self._identity) or _late_work.runs_marked_item(self._identity)

    def _current_transaction(self) -> Transaction | None:
        # Either may end at any moment, on another thread.
        own, here = self._transaction, _begun_for(self._identity)
        for each in filter(None, (own, here, self._made_within)):
            each.check_attended()
        if own and own.is_open and not (here and here.failed):
            return cast(Transaction, own.txn)
        if here:
            return here.txn
        return self._made_within.txn if self._made_within and self._made_within.is_open else None

    def _check_may_leave(self) -> None:
        if not self._snapshot and self._current_transaction():
            message = "a transaction cannot be sent to another process; use threads, or run it all under `pactfs run`"
            raise errors._of("invalid", message)
