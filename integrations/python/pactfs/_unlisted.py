"""Unlisted files, which a child of `multiprocessing` finds by name in /proc, whenever and however it was started."""

from __future__ import annotations

import contextlib
import os
import sys


def create(name: str) -> int:
    # A Python that was built for an old glibc lacks it.
    if hasattr(os, "memfd_create"):
        return os.memfd_create(name)
    # Not `tempfile`, whose lock Ctrl-C can leave taken on Python 3.14.
    path = os.path.join(os.environ.get("TMPDIR") or "/tmp", f"{name}-{os.urandom(16).hex()}")
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
    os.remove(path)
    return descriptor


def parent() -> int | None:
    """The process that started this one through `multiprocessing`, which other programs need not import."""
    module = sys.modules.get("multiprocessing.process")
    return process.pid if module and (process := module.parent_process()) else None


def of_parent(name: str) -> list[str]:
    """The paths of the parent's files of that name."""
    found = []
    if pid := parent():
        with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    if name in os.readlink(descriptor):
                        found.append(descriptor.path)
    return found
