"""Which `with spec.transaction` blocks are open, in this process and in the one that started it.

A URL that a block hands to a thread or a child carries no transaction, so a change by it must be refused. Each block
holds an unlisted file, which a child can see.
"""

from __future__ import annotations

import contextlib
import io
import os

from . import _unlisted

_open: dict[object, tuple[str, io.FileIO]] = {}


def add(block: object, identity: str) -> None:
    file = io.FileIO(_unlisted.create(f"pactfs-{identity}"), "r+")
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
    for path in _unlisted.of_parent(f"pactfs-{identity}"):
        with contextlib.suppress(OSError):
            if os.path.getsize(path):
                return True
    return False


def _forget() -> None:
    for block in _open.copy():
        remove(block)


os.register_at_fork(after_in_child=_forget)
