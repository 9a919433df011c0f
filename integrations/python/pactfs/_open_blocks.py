"""Which `with spec.transaction` blocks are open, in this process and in the one that started it.

A URL that a block hands to a thread or a child carries no transaction, so a change by it must be refused. Each block
holds an unlisted file, whose name a child can read in /proc, whenever and however it was started.
"""

from __future__ import annotations

import contextlib
import io
import multiprocessing
import os
import uuid

_open: dict[object, tuple[str, io.FileIO]] = {}


def add(block: object, identity: str) -> None:
    file = io.FileIO(_unlisted_file(f"pactfs-{identity}"), "r+")
    _open[block] = identity, file
    # One that an interrupt has leaked stays empty.
    file.truncate(1)


def remove(block: object) -> None:
    if block in _open:
        _open[block][1].close()
        del _open[block]


def any_here() -> bool:
    return bool(_open)


def any_for(identity: str) -> bool:
    """In this process, or in the one that started it through `multiprocessing`."""
    if any(each == identity for each, _ in _open.copy().values()):
        return True
    if parent := multiprocessing.parent_process():
        with contextlib.suppress(OSError), os.scandir(f"/proc/{parent.pid}/fd") as descriptors:
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    if f"pactfs-{identity}" in os.readlink(descriptor) and descriptor.stat().st_size:
                        return True
    return False


def _unlisted_file(name: str) -> int:
    # A Python that was built for an old glibc lacks it.
    if hasattr(os, "memfd_create"):
        return os.memfd_create(name)
    # Not `tempfile`, whose lock Ctrl-C can leave taken on Python 3.14.
    path = os.path.join(os.environ.get("TMPDIR") or "/tmp", f"{name}-{uuid.uuid4().hex}")
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
    os.remove(path)
    return descriptor


def _forget() -> None:
    for block in _open.copy():
        remove(block)


os.register_at_fork(after_in_child=_forget)
