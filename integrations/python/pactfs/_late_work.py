"""The work that a failed `with spec.transaction` may have left to other threads, which must not commit by itself.

Python does not record who handed work over. So a failure marks all that could be the block's: each item that waits or
runs in a `ThreadPoolExecutor` or in a `ThreadPool` of `multiprocessing`, and each other thread that was started while
the block was open.
"""

from __future__ import annotations

import gc
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from concurrent.futures import Future
from concurrent.futures import thread as pools
from types import FrameType
from typing import Any

# An idle thread wakes at once. This only bounds the wait, as in a forked child, which has lost its threads.
_WAKING_S_MAX = 10
_marks: weakref.WeakKeyDictionary[Any, set[object]] = weakref.WeakKeyDictionary()
# `multiprocessing` numbers the jobs of all its pools in order. By label: the first number that is not marked, and
# that of the job which held the block, and so cannot have been handed over by it.
_unmarked_jobs: dict[object, tuple[int, int | None]] = {}
_own = threading.local()


class _PoolJob:
    """What a thread of a `ThreadPool` is running."""

    def __init__(self, worker: FrameType) -> None:
        self._worker, self.number = worker, worker.f_locals["job"]

    def has_ended(self) -> bool:
        return bool(self._worker.f_locals.get("job") != self.number)


class _Barrier:
    """An item that keeps a pool's thread until it is lifted."""

    def __init__(self) -> None:
        self.future: Future[None] = Future()
        self.until = time.monotonic() + _WAKING_S_MAX

    def run(self, *_: object) -> None:
        # As `submit` does. Otherwise the pool would count this thread as idle twice, and start too few.
        if pool := sys._getframe(1).f_locals["executor_reference"]():
            pool._idle_semaphore.acquire(blocking=False)
        while time.monotonic() < self.until:
            time.sleep(0.001)


def threads() -> set[threading.Thread]:
    # Not `threading.enumerate`, whose lock Ctrl-C can leave taken on Python 3.14.
    return {thread for table in ("_limbo", "_active") for thread in vars(threading)[table].copy().values()}


def current() -> object:
    """The pool's item that this thread is running, or else the thread."""
    return _own_item() or threading.current_thread()


def mark(older_threads: set[threading.Thread], *labels: object) -> None:
    others = threads() - {threading.current_thread()}
    queues = {thread: queue for thread in others if (queue := pools._threads_queues.get(thread))}
    # A dummy stands for a library's own thread, such as Arrow's, which works for whoever calls that library.
    started = (it for it in others - older_threads - queues.keys() if not isinstance(it, threading._DummyThread))
    for work in [*started, *_items(queues)]:
        _marks.setdefault(work, set()).update(labels)
    if (module := sys.modules.get("multiprocessing.pool")) and any(type(it).__name__ == "DummyProcess" for it in others):
        first, own = next(module.job_counter), _own_item()
        for label in labels:
            _unmarked_jobs[label] = first, own.number if isinstance(own, _PoolJob) and not is_marked(own, label) else None


def is_marked(work: object, label: object) -> bool:
    if isinstance(work, _PoolJob):
        first, holder = _unmarked_jobs.get(label, (0, None))
        return work.number < first and work.number != holder and not work.has_ended()
    has_ended = work is None or (isinstance(work, threading.Thread) and work not in threads())
    return not has_ended and label in _marks.get(work, ())


def runs_marked_item(label: object) -> bool:
    return bool(_marks or _unmarked_jobs) and is_marked(_own_item(), label)


def _own_item() -> object:
    # Not its own, which would make a cycle, and so keep every caller's files from being dropped.
    frame: FrameType | None = sys._getframe(1)
    if type(threading.current_thread()).__name__ != "DummyProcess":
        return _item_in(frame)
    while frame and (frame.f_code.co_name, frame.f_globals.get("__name__")) != ("worker", "multiprocessing.pool"):
        frame = frame.f_back
    # A pool's initializer runs before its first job.
    if not frame or frame.f_locals.get("job") is None:
        return None
    # Others keep only weak references to it.
    if not hasattr(_own, "job") or _own.job.has_ended():
        _own.job = _PoolJob(frame)
    return _own.job


def _items(queues: dict[threading.Thread, Any]) -> Iterator[object]:
    for queue in set(queues.values()):
        # A `SimpleQueue` shows its items in no other way. Before Python 3.13 they are in a list.
        for held in gc.get_referents(queue):
            yield from (it for it in (held[:] if isinstance(held, list) else [held]) if isinstance(it, pools._WorkItem))
    # A thread that looks idle may have been handed an item. Once it runs something, that is the item or the barrier.
    barrier = _Barrier()
    try:
        while queues and time.monotonic() < barrier.until:
            tops = sys._current_frames()
            del tops[threading.get_ident()]
            for thread, queue in list(queues.items()):
                top = tops.get(thread.ident or 0)
                if not top or top.f_code is not pools._worker.__code__:
                    del queues[thread]
                    yield from filter(None, [_item_in(top)])
                elif sys.version_info >= (3, 13):
                    queue.put(barrier)
                else:
                    # These keep an item in the queue until its thread wakes, and may miscount after a barrier.
                    del queues[thread]
                    variables = top.f_locals
                    # The frame keeps this copy of them, which must not keep the pool alive.
                    variables.pop("executor", None)
                    yield from filter(None, [variables.pop("work_item", None)])
            time.sleep(0.001 * bool(queues))
    finally:
        barrier.until = 0


def _item_in(frame: FrameType | None) -> object:
    while frame and frame.f_code is not pools._WorkItem.run.__code__:
        frame = frame.f_back
    return frame.f_locals.get("self") if frame else None
