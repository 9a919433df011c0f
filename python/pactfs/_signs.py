"""Signs that a file is not whole, though it is being closed or committed.

Python has one `close` for "this is complete" and for "clean up", and libraries call it for both. So we look at the
circumstances. A library that hides its failure from all of these cannot be told from one that has succeeded.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import gc
import inspect
import io
import sys
import tarfile
import threading
import zipfile
from collections.abc import Iterator
from types import FrameType

# Between a destructor and us lie a few layers of streams, and a few calls in Python.
_NATIVE_FRAMES_MAX = 128
_LIBC = ctypes.PyDLL(None)


def failures() -> list[BaseException]:
    """The exceptions that this thread is cleaning up after."""
    found: list[object] = [sys.exc_info()[1]]
    # ExitStack hands an exception on from outside any `except` block.
    for frame in _frames():
        if frame.f_code.co_name in ("__exit__", "__aexit__"):
            names, rest, _, values = inspect.getargvalues(frame)
            given = [*map(values.get, names), *values.get(rest or "", ())]
            # Since Python 3.12 it keeps the latest one there.
            found += [values["exc"]] if frame.f_globals is vars(contextlib) and "exc" in values else given
    # What runs at exit cleans up after the exception that ended the script.
    if threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive():
        found.append(getattr(sys, "last_value", None))
    return [each for each in found if isinstance(each, BaseException)]


def in_finalizer() -> bool:
    """pyarrow's writers, for one, complete their file when they are collected, whatever they were left holding."""
    return any(frame.f_code.co_name == "__del__" for frame in _frames()) or _in_arrow_destructor()


def called_by_pyarrow() -> bool:
    """Its C++ holds files where `wrapped` cannot see, and closes those that it has completed."""
    return any(str(frame.f_globals.get("__name__")).startswith("pyarrow.") for frame in _frames())


def wrapped(files: list[object]) -> bool:
    """Whether a writer that is still open lies on one of `files`, and so may hold its end. It scans the whole heap."""
    holders = gc.get_referrers(*files) if files else []
    attributes = [holder for holder in holders if type(holder) is dict]
    return any(map(_is_open_writer, holders + (gc.get_referrers(*attributes) if attributes else [])))


def encodings_over(file: object) -> list[str]:
    """Those of the text layers that lie on `file`. It scans the whole heap."""
    return [holder.encoding for holder in gc.get_referrers(file) if isinstance(holder, io.TextIOWrapper)]


def _is_open_writer(holder: object) -> bool:
    if isinstance(holder, (io.IOBase, tarfile.TarFile, zipfile.ZipFile)):
        return not getattr(holder, "closed", False)
    return str(type(holder).__module__).startswith("pyarrow.") and getattr(holder, "is_open", False)


def _frames() -> Iterator[FrameType]:
    frame = sys._getframe().f_back
    while frame:
        yield frame
        frame = frame.f_back


def _in_arrow_destructor() -> bool:
    """A C++ destructor leaves no frame in Python's stack, so this reads the machine's."""
    if "pyarrow" not in sys.modules or not hasattr(_LIBC, "backtrace"):
        return False
    addresses = (ctypes.c_void_p * _NATIVE_FRAMES_MAX)()
    count = _LIBC.backtrace(addresses, _NATIVE_FRAMES_MAX)
    return any(b"CloseFromDestructor" in _function_at(address) for address in addresses[:count])


@functools.cache
def _function_at(address: int) -> bytes:
    # A Dl_info, whose third word is the name.
    info = (ctypes.c_char_p * 4)()
    return (_LIBC.dladdr(ctypes.c_void_p(address), info) and info[2]) or b""
