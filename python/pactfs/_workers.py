"""The threads and processes that may be working for an fsspec transaction. Python passes them no context."""

from __future__ import annotations

import concurrent.futures.thread as pools
import contextlib
import gc
import multiprocessing
import os
import threading
import weakref

from . import _signs

_open: set[Watch] = set()
# Each thread or task of a pool, and the filesystems whose failed transactions it may have been working for.
_stranded: weakref.WeakKeyDictionary[object, set[str]] = weakref.WeakKeyDictionary()


class Watch:
    """Lasts as long as one transaction's block."""

    def __init__(self, identity: str) -> None:
        self.identity = identity
        self._older = weakref.WeakSet(_all_work())
        # Child processes can read its name, whenever and however they were started.
        self._sign = os.memfd_create(f"pactfs-{identity}")
        _open.add(self)

    def strand(self) -> None:
        """Marks the work that was handed out within the block and has not ended."""
        for work in _all_work():
            if work not in self._older:
                _stranded.setdefault(work, set()).add(self.identity)

    def end(self) -> None:
        if self in _open:
            _open.remove(self)
            os.close(self._sign)


def is_open(identity: str) -> bool:
    """Whether a transaction is open in this process, or in the one that started it through `multiprocessing`."""
    if any(each.identity == identity for each in _open.copy()):
        return True
    if parent := multiprocessing.parent_process():
        with contextlib.suppress(OSError), os.scandir(f"/proc/{parent.pid}/fd") as descriptors:
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor).startswith(f"/memfd:pactfs-{identity}"):
                        return True
    return False


def is_stranded(identity: str) -> bool:
    if not _stranded:
        return False
    tasks = (frame.f_locals["self"] for frame in _signs.frames() if frame.f_code is pools._WorkItem.run.__code__)
    return identity in _stranded.get(next(tasks, threading.current_thread()), ())


def _all_work() -> list[object]:
    """Threads, and the tasks that pools are running or have queued. If there is a pool, it scans the whole heap."""
    # C's threads, as in pyarrow's pools, are listed from whenever they first happen to call us.
    threads = [each for each in threading.enumerate() if not isinstance(each, threading._DummyThread)]
    held = gc.get_referrers(pools._WorkItem) if pools._threads_queues else []
    return [*threads, *(each for each in held if type(each) is pools._WorkItem)]


def _forget() -> None:
    _stranded.clear()
    for each in _open.copy():
        each.end()


os.register_at_fork(after_in_child=_forget)
