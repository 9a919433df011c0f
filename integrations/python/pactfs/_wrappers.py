"""fsspec's filesystems that wrap ours: its caches, and `DirFileSystem`.

A cache has one local file for each path, and would let every writer empty and fill that beneath its readers and other
writers. So a cache over pactfs gets a mapper that gives each writer a draft of its own.

A wrapper's `transaction` sets a flag on the wrapper and tells us nothing, so a change within it is refused.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import uuid
import weakref
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem

from . import _callers, errors

_DRAFT_PREFIX = "pactfs-draft-"
# A cache is no further up the stack than this from its first call on us, even through other wrappers.
_FRAMES_MAX = 12
_caches: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


class _DraftMapper:
    """Stands in for a cache's `cache_mapper`, which names a path's local file."""

    def __init__(self, shared: Any) -> None:
        self.shared = shared

    def __call__(self, path: str) -> str:
        caller = next(_callers.frames())
        if "open_files" in caller.f_locals:
            mode = caller.f_locals["open_files"].mode
        else:
            mode = caller.f_locals.get("mode", "r") if caller.f_code.co_name == "_open" else "r"
        if "r" in mode:
            cache = caller.f_locals.get("self")
            if drafts := [draft for draft in _awaiting_commit(cache) if draft.path == path]:
                return os.path.relpath(str(drafts[-1].fn), _own(cache)["storage"][-1])
            return str(self.shared(path))
        folder, name = os.path.split(self.shared(path))
        return os.path.join(folder, f"{_DRAFT_PREFIX}{uuid.uuid4().hex}-{name}")

    def __eq__(self, other: object) -> bool:
        return bool(self.shared == getattr(other, "shared", other))

    def __hash__(self) -> int:
        return hash(self.shared)


class Protocols:
    """A filesystem's `protocol`. That is all that a cache asks of a filesystem that it is given."""

    def __init__(self, *names: str) -> None:
        self._names = names

    def __get__(self, filesystem: object, _: object = None) -> tuple[str, ...]:
        if filesystem is not None:
            adopt_calling_caches()
        return self._names


def adopt_calling_caches() -> None:
    for cache in _calling(itertools.islice(_callers.frames(), _FRAMES_MAX)):
        if isinstance(cache, CachingFileSystem) and id(cache) not in _caches and "_mapper" in _own(cache):
            if isinstance(cache, WholeFileCacheFileSystem):
                cache._mapper = _DraftMapper(getattr(mapper := cache._mapper, "shared", mapper))
            _caches[id(cache)] = cache


def _awaiting_commit(cache: Any) -> list[Any]:
    """The finished drafts of a cache's own transaction, oldest first. Its readers are given these."""
    if isinstance(cache, SimpleCacheFileSystem) and cache._intrans:
        return [draft for draft in list(cache.transaction.files) if draft.fh.closed]
    return []


def drop_replaced_drafts(cache: Any) -> None:
    """A cache's `info` describes the first draft of a path that its transaction has."""
    drafts = _awaiting_commit(cache)
    newest = {draft.path: draft for draft in drafts}
    for draft in drafts:
        if draft is not newest[draft.path]:
            if "x" in draft.mode:
                newest[draft.path].mode = draft.mode
            # Another thread may have been first.
            with contextlib.suppress(ValueError):
                cache.transaction.files.remove(draft)
                draft.discard()


def shared_copy_of(draft: str) -> str | None:
    """The local file that readers of the same path are given. None if this is no draft."""
    folder, name = os.path.split(draft)
    if not name.startswith(_DRAFT_PREFIX):
        return None
    return os.path.join(folder, name.removeprefix(_DRAFT_PREFIX).partition("-")[2])


def check_none_has_transaction(filesystem: object) -> None:
    """A cache hands out most of our methods as its own, so their calls cannot be told from those made on us."""
    caches = (cache for reference in _caches.valuerefs() if (cache := reference()) is not None)
    above = (cache for cache in caches if _own(cache).get("fs") is filesystem)
    for wrapper in itertools.chain(above, _calling(_callers.frames())):
        if wrapper._intrans:
            raise errors._of(
                "invalid",
                f"the transaction of a {type(wrapper).__name__} could not undo this change, so it is not made; "
                "use the transaction of the pactfs filesystem beneath it, as in `with wrapper.fs.transaction`",
            )


def _calling(frames: Iterable[FrameType]) -> Iterator[Any]:
    for frame in frames:
        if frame.f_globals.get("__package__") == "fsspec.implementations":
            if isinstance(wrapper := frame.f_locals.get("self"), AbstractFileSystem):
                yield wrapper


def _own(cache: Any) -> dict[str, Any]:
    """Its `__dict__` would be that of the filesystem beneath."""
    return dict(object.__getattribute__(cache, "__dict__"))
