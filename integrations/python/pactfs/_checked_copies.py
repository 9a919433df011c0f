"""The local copies of a `filecache` with `check_files=True`, each of which is named by its file's version.

fsspec names a copy by its path alone, and remembers its version apart from it. So another thread or process can put
other bytes under a name that is trusted. Here a name only ever has the bytes of one version.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import shutil
import time
import uuid
from collections.abc import Callable
from typing import Any, TypeVar

from fsspec.compression import compr
from fsspec.core import get_compression

from . import errors

Result = TypeVar("Result")

_PREFIX = "pactfs-"
_TRIES_MAX = 20


def current(cache: Any, path: str) -> tuple[dict[str, Any], str]:
    """As a hit of fsspec's `_check_file`: the details and the name of a copy of what `path` has now."""
    name = _name_of(cache, path, cache.fs.ukey(path))
    for storage in cache.storage:
        if os.path.isfile(copy := os.path.join(storage, name)):
            return _details(path, name), copy
    name = _fetch(cache, path)
    return _details(path, name), os.path.join(cache.storage[-1], name)


def forget(cache: Any, path: str) -> None:
    shutil.rmtree(os.path.join(cache.storage[-1], _folder_of(cache, path)), ignore_errors=True)


def despite_evictions(read: Callable[[], Result]) -> Result:
    """Whoever fetches a version removes the others, and so may remove one that `read` is about to open."""
    for _ in range(_TRIES_MAX):
        try:
            return read()
        except FileNotFoundError as error:
            if isinstance(error, errors.Error) or f"{os.sep}{_PREFIX}" not in str(error.filename):
                raise
    raise errors._of("conflict", "others kept replacing the cached copy of this file; give each its own cache_storage")


def _fetch(cache: Any, path: str) -> str:
    # As fsspec asks. It is also how another cache beneath this one comes to be seen, and refused.
    if not cache.fs.exists(path):
        raise errors._of("not_found", f"{path} does not exist")
    folder = os.path.join(cache.storage[-1], _folder_of(cache, path))
    cache._mkcache()
    os.makedirs(folder, exist_ok=True)
    source = cache.fs._at_one_moment() if hasattr(type(cache.fs), "_at_one_moment") else cache.fs
    version, draft = source.ukey(path), f"{folder}.{uuid.uuid4().hex}"
    try:
        if compression := get_compression(path, cache.compression):
            with source.open(path, "rb") as packed, open(draft, "wb") as copy:
                shutil.copyfileobj(compr[compression](packed, mode="rb"), copy)
        else:
            source.get_file(path, draft, **({"callback": cache.callback} if "callback" in vars(cache) else {}))
        # A wrapper cannot hold one moment, and a transaction's other threads may have written meanwhile.
        name = _name_of(cache, path, version if source.ukey(path) == version else uuid.uuid4().hex)
        own = os.path.dirname(os.path.join(cache.storage[-1], name))
        os.makedirs(own, exist_ok=True)
        os.replace(draft, os.path.join(cache.storage[-1], name))
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.remove(draft)
    for older in os.listdir(folder):
        if older != name.split(os.sep)[1]:
            shutil.rmtree(os.path.join(folder, older), ignore_errors=True)
    # For `clear_expired_cache`. Under the file's path, an unchecked cache would find bytes that may never commit.
    cache._metadata.update_file(_folder_of(cache, path), _details(path, name))
    cache.save_cache()
    return name


def _folder_of(cache: Any, path: str) -> str:
    return _PREFIX + hashlib.sha256(repr((path, cache.compression)).encode()).hexdigest()


def _name_of(cache: Any, path: str, version: str) -> str:
    """It ends as fsspec's own would, since a reader may go by the extension."""
    return os.path.join(_folder_of(cache, path), hashlib.sha256(version.encode()).hexdigest(), cache._mapper(path))


def _details(path: str, name: str) -> dict[str, Any]:
    return {"original": path, "fn": name, "blocks": True, "time": time.time(), "uid": name}
