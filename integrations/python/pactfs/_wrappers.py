"""fsspec's filesystems that wrap ours: its caches, and `DirFileSystem`.

A cache is met as it makes its first call on us, which is usually as it is made. `_caches` then takes over its writing.

A wrapper's `transaction` sets a flag on the wrapper and tells us nothing, so a change within it is refused.
"""

from __future__ import annotations

import itertools
import weakref
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, WriteCachedTransaction
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.transaction import Transaction

from . import _callers, _nesting, errors

# A cache is no further up the stack than this from its first call on us, even through other wrappers.
_FRAMES_MAX = 12
_caches: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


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
            # That module is built on `Backend`, which calls this.
            from ._caches import adopt

            adopt(cache)
            _caches[id(cache)] = cache
        elif isinstance(cache, DirFileSystem) and cache.transaction_type is Transaction:
            cache.transaction_type = _nesting.WrappersTransaction


def check_none_has_transaction(filesystem: object) -> None:
    """A cache hands out most of our methods as its own, so their calls cannot be told from those made on us."""
    met = (cache for reference in _caches.valuerefs() if (cache := reference()) is not None)
    # One that we have not met has fsspec's own transaction, which uploads its files before it ends.
    others = () if _callers.call_of(WriteCachedTransaction.complete) else _kept_by_fsspec(CachingFileSystem)
    caches = itertools.chain(met, others)
    above = (cache for cache in caches if cache._intrans and _is_on(cache, filesystem))
    for wrapper in itertools.chain(above, _calling(_callers.frames())):
        if wrapper._intrans:
            raise could_not_undo(type(wrapper).__name__)


def could_not_undo(wrapper: str) -> BaseException:
    return errors._of(
        "invalid",
        f"the transaction of a {wrapper} could not undo this change, so it is not made; "
        "use the transaction of the pactfs filesystem beneath it, as in `with wrapper.fs.transaction`",
    )


def _kept_by_fsspec(kind: Any) -> Iterator[Any]:
    """A cache that was given a ready wrapper has made no call on us, but is among the instances that fsspec reuses."""
    yield from list(kind._cache.values())
    for subclass in kind.__subclasses__():
        yield from _kept_by_fsspec(subclass)


def _is_on(cache: Any, filesystem: object) -> bool:
    """Through any number of wrappers, whatever each calls the filesystem that it holds."""
    beneath = _own(cache).get("fs")
    # In `simplecache`'s transaction an overlay lies between them. One that is further down refuses for itself.
    layers, seen = [beneath, _own(beneath).get("base")] if beneath is not None else [], set()
    while layers:
        layer = layers.pop()
        if layer is filesystem:
            return True
        if _is_wrapper(layer) and id(layer) not in seen:
            seen.add(id(layer))
            layers.extend(_own(layer).values())
    return False


def _is_wrapper(layer: object) -> bool:
    kind = type(layer)
    return issubclass(kind, AbstractFileSystem) and not hasattr(kind, "_files_to_change")


def _calling(frames: Iterable[FrameType]) -> Iterator[Any]:
    for frame in frames:
        if frame.f_globals.get("__package__") == "fsspec.implementations":
            if isinstance(wrapper := frame.f_locals.get("self"), AbstractFileSystem):
                yield wrapper


def _own(cache: Any) -> dict[str, Any]:
    """Its `__dict__` would be that of the filesystem beneath."""
    return dict(object.__getattribute__(cache, "__dict__"))
