"""The threads, processes and pools' tasks that an fsspec transaction's block has handed work to.

Python passes them no context, so the standard library's calls that hand out work are wrapped here to note who made
them. Outside such a block, and the work that comes of one, the wrappers change nothing.
"""

from __future__ import annotations

import concurrent.futures
import contextlib
import contextvars
import functools
import inspect
import io
import itertools
import multiprocessing.pool
import multiprocessing.process
import os
import re
import tempfile
import threading
from collections.abc import Callable
from typing import Any

# Their workers outlive a block, and serve others. joblib's pool is loky.
_POOLS = re.compile(r"^concurrent\.futures\.|^multiprocessing\.pool$|\bloky\.")

# Each has a file whose name child processes can read, whenever and however they were started.
_open: dict[Watch, io.FileIO] = {}
# The blocks that this work is in or comes of. A thread that runs work in its sender's context, as zarr's and anyio's
# do, thus answers for that work alone, whichever block happened to start it.
_origins: contextvars.ContextVar[tuple[Watch, ...]] = contextvars.ContextVar("origins", default=())
_numbers = itertools.count()


class Watch:
    """One transaction's block. Other processes get copies."""

    def __init__(self, identity: str) -> None:
        self.identity = identity
        self._process, self._ledger, self._number = os.getpid(), _ledger(os.getpid()), next(_numbers)
        self._has_committed = False

    def begin(self) -> None:
        _open[self] = io.FileIO(_unlisted_file(f"pactfs-{self.identity}"), "r+")
        # One that an interrupt has leaked stays empty.
        _open[self].truncate(1)
        _origins.set((*_origins.get(), self))

    def end(self) -> None:
        _origins.set(tuple(each for each in _origins.get() if each is not self))
        if self in _open:
            _open[self].close()
            del _open[self]

    def note_commit(self) -> None:
        self._has_committed = True
        # The commit stands all the same, and other processes then err towards refusing.
        with contextlib.suppress(OSError):
            os.pwrite(self._ledger, b"c", self._number)

    @property
    def has_committed(self) -> bool:
        if self._process != os.getpid() and not self._has_committed:
            with contextlib.suppress(OSError), open(f"/proc/{self._process}/fd/{self._ledger}", "rb", 0) as ledger:
                self._has_committed = os.pread(ledger.fileno(), 1, self._number) == b"c"
        return self._has_committed


def is_open(identity: str) -> bool:
    """Whether a transaction is open in this process, or in the one that started it through `multiprocessing`."""
    if any(each.identity == identity for each in _open.copy()):
        return True
    if parent := multiprocessing.parent_process():
        with contextlib.suppress(OSError), os.scandir(f"/proc/{parent.pid}/fd") as descriptors:
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    if f"pactfs-{identity}" in os.readlink(descriptor) and descriptor.stat().st_size:
                        return True
    return False


def is_stranded(identity: str) -> bool:
    """Whether this work comes of a block that it can no longer join, and that has not committed."""
    watch = next((each for each in reversed(_origins.get()) if each.identity == identity), None)
    return watch is not None and watch not in _open and not watch.has_committed


def _origins_of_new_work() -> tuple[Watch, ...]:
    return tuple(each for each in _origins.get() if not each.has_committed)


def _run(origins: tuple[Watch, ...], function: Callable[..., Any], /, *args: Any, **options: Any) -> Any:
    before = _origins.set(origins)
    try:
        return function(*args, **options)
    finally:
        _origins.reset(before)


def _mark_tasks(theirs: Callable[..., Any]) -> Callable[..., Any]:
    signature = inspect.signature(theirs)

    @functools.wraps(theirs)
    def ours(*args: Any, **options: Any) -> Any:
        if not (origins := _origins_of_new_work()):
            return theirs(*args, **options)
        call = signature.bind(*args, **options)
        for name in "fn", "func", "callback", "error_callback":
            if call.arguments.get(name) is not None:
                call.arguments[name] = functools.partial(_run, origins, call.arguments[name])
        return theirs(*call.args, **call.kwargs)

    return ours


def _mark_workers(theirs: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(theirs)
    def ours(worker: Any, *args: Any, **options: Any) -> Any:
        if not (origins := _origins_of_new_work()) or _serves_a_pool(worker):
            return theirs(worker, *args, **options)
        # The class's `run` is not named here: it is pickled by its function's name, which a decorator can change.
        own = vars(worker).get("run")
        worker.run = functools.partial(_run_worker, origins, worker, own)
        try:
            return theirs(worker, *args, **options)
        finally:
            # A process has its own copy by now.
            if not isinstance(worker, threading.Thread):
                _unmark(worker, own)

    return ours


def _serves_a_pool(worker: Any) -> bool:
    target = getattr(worker, "_target", None)
    code = target if callable(target) else type(worker)
    is_its_user = isinstance(getattr(code, "__self__", None), (multiprocessing.pool.Pool, concurrent.futures.Executor))
    return not is_its_user and bool(_POOLS.search(str(getattr(code, "__module__", ""))))


def _run_worker(origins: tuple[Watch, ...], worker: Any, own: object, *_: object) -> Any:
    """Sentry's tracing takes it for a method's function, and passes the worker again."""
    _unmark(worker, own)
    return _run(origins, worker.run)


def _unmark(worker: Any, own: object) -> None:
    """The mark refers to its worker, which would keep that, and a process's descriptors, until the next collection."""
    if own is None:
        vars(worker).pop("run", None)
    else:
        worker.run = own


@functools.cache
def _ledger(process: int) -> int:
    """A byte for each block of that process, by which others see that it has committed."""
    return _unlisted_file(f"pactfs-commits-{process}")


def _unlisted_file(name: str) -> int:
    # A Python that was built for an old glibc lacks it.
    if hasattr(os, "memfd_create"):
        return os.memfd_create(name)
    descriptor, path = tempfile.mkstemp(prefix=name)
    os.remove(path)
    return descriptor


def _forget() -> None:
    for each in _open.copy():
        each.end()
    # This may be a pool's new worker. Any other process of `multiprocessing` is marked as it starts to run.
    _origins.set(())


os.register_at_fork(after_in_child=_forget)

for _wrap, _owner, _names in (
    (_mark_workers, threading.Thread, "start"),
    (_mark_workers, multiprocessing.process.BaseProcess, "start"),
    (_mark_tasks, concurrent.futures.ThreadPoolExecutor, "submit"),
    (_mark_tasks, concurrent.futures.ProcessPoolExecutor, "submit"),
    (_mark_tasks, concurrent.futures.Future, "add_done_callback"),
    (_mark_tasks, multiprocessing.pool.Pool, "apply_async map map_async starmap starmap_async imap imap_unordered"),
):
    for _name in _names.split():
        setattr(_owner, _name, _wrap(getattr(_owner, _name)))
