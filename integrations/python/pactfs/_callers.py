"""What a thread's own call stack shows of why a call is made. Python states these things nowhere else."""

from __future__ import annotations

import contextlib
import dis
import inspect
import io
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

# These instructions call nothing. They only drop references.
_DROPPING = ("POP_TOP", "POP_EXCEPT", "STORE_FAST", "DELETE_FAST", "STORE_DEREF", "DELETE_DEREF")
_DROPPING_GLOBALS = ("STORE_NAME", "DELETE_NAME", "STORE_GLOBAL", "DELETE_GLOBAL")
_CLOSING = ("close", "commit")
_ASYNCHRONOUS = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_RESUMABLE = _ASYNCHRONOUS | inspect.CO_GENERATOR


def frames() -> Iterator[FrameType]:
    """Those outside this package, innermost first."""
    frame: FrameType | None = sys._getframe(1)
    while frame:
        if frame.f_globals.get("__package__") != __package__:
            yield frame
        frame = frame.f_back


def call_of(function: Callable[..., Any]) -> FrameType | None:
    return next((frame for frame in frames() if frame.f_code is function.__code__), None)


def is_within(*packages: str) -> bool:
    return any(str(frame.f_globals.get("__name__")).partition(".")[0] in packages for frame in frames())


def in_finalizer() -> bool:
    """pyarrow's `ParquetWriter`, for one, completes and closes its file when it is dropped halfway."""
    is_only_closing = True
    for frame in frames():
        # A destructor in C or C++ has no frame of its own, though the layers that it closes may have.
        if frame.f_code.co_name == "__del__" or (is_only_closing and _is_dropping(frame)):
            return True
        is_only_closing &= frame.f_code.co_name in _CLOSING
        # The finalizer of `io`'s classes is in C too, and sets this before it calls a subclass's `close`.
        if frame.f_code.co_name == "close" and isinstance(layer := next(iter(_arguments(frame)), None), io.IOBase):
            if getattr(layer, "_finalizing", False):
                return True
        # It is given the dead reference, unless the program itself has called it.
        if frame.f_code is weakref.finalize.__call__.__code__ and _arguments(frame)[-1] is not None:
            return True
    return False


def is_leaving_by_exception() -> bool:
    """Whether the caller is an `__exit__` in C, such as a text layer's, that a `with` statement has given an exception."""
    caller = next((frame for frame in frames() if frame.f_code.co_name not in _CLOSING), None)
    return caller is not None and _instruction(caller) == "WITH_EXCEPT_START"


def leaving_failure(package: str = "") -> BaseException | None:
    """What a calling `__exit__` was given. An `ExitStack` passes on a failure of its clean-up without handling it."""
    exits = (frame for frame in frames() if frame.f_code.co_name == "__exit__")
    given = (each for it in exits if str(it.f_globals.get("__name__")).startswith(package) for each in _arguments(it))
    return next((each for each in given if isinstance(each, BaseException)), None)


class Opener:
    """The thread that opened a file, and the functions that it was in."""

    def __init__(self) -> None:
        self._thread, self._handled = threading.get_ident(), sys.exc_info()[1]
        self._calls = {(id(frame), frame.f_code) for frame in frames()}

    def failure(self) -> BaseException | None:
        """Seen from another thread: a newer exception that one of those functions is handling."""
        if self._thread == threading.get_ident():
            return None
        found: Any = sys._current_exceptions().get(self._thread)
        failure: BaseException | None = found[1] if isinstance(found, tuple) else found
        if failure is None or failure is self._handled or not (trace := failure.__traceback__):
            return None
        return failure if (id(trace.tb_frame), trace.tb_frame.f_code) in self._calls else None


class Beginners:
    """The functions that were running when a transaction began, as far out as its event loop."""

    def __init__(self) -> None:
        self._running: set[FrameType] = set()
        self._managers: dict[int, weakref.ref[Any]] = {}
        self._thread, in_task = threading.get_ident(), False
        for frame in frames():
            if in_task and not frame.f_code.co_flags & _RESUMABLE:
                break
            in_task |= bool(frame.f_code.co_flags & _ASYNCHRONOUS)
            self._running.add(frame)
            if generator := _context_manager_of(frame):
                self._managers[id(frame)] = weakref.ref(generator)

    def _has_ended(self, frame: FrameType) -> bool:
        if manager := self._managers.get(id(frame)):
            return getattr(manager(), "gi_frame", None) is None
        if sys.version_info < (3, 13) and frame.f_code.co_flags & _RESUMABLE:
            # There `clear` would end one that is only suspended.
            is_running = frame in frames() if self._thread == threading.get_ident() else frame.f_back is not None
            following = frame.f_code.co_code[frame.f_lasti + 2 : frame.f_lasti + 3]
            is_suspended = _instruction(frame) == "YIELD_VALUE" or dis.opmap.get("YIELD_FROM", -1) in list(following)
            # Its own thread may have resumed it since the first look.
            return not (is_running or is_suspended or (self._thread != threading.get_ident() and frame.f_back))
        try:
            frame.clear()
        except RuntimeError:
            return False
        return True

    def have_failed(self) -> bool:
        """Whether an exception has ended one of them."""
        for frame in filter(self._has_ended, self._running.copy()):
            # An iterator ends where it last yielded if it is dropped, and a context manager if its block fails.
            is_iterator = frame.f_code.co_flags & inspect.CO_GENERATOR and id(frame) not in self._managers
            dropped = ("YIELD_VALUE", "RESUME") if is_iterator else ()
            if not _instruction(frame).startswith(("RETURN_", *dropped)):
                return True
            self._running.discard(frame)
        return False

    def forget(self) -> None:
        self._running.clear()


def _context_manager_of(frame: FrameType) -> object:
    """Its generator, if `contextlib.contextmanager` is running that."""
    if frame.f_back and frame.f_back.f_code is contextlib._GeneratorContextManager.__enter__.__code__:
        return frame.f_back.f_locals["self"].gen
    return None


def _is_dropping(frame: FrameType) -> bool:
    return _instruction(frame).startswith(_DROPPING + _DROPPING_GLOBALS)


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]


def _arguments(frame: FrameType) -> list[object]:
    names, rest, _, values = inspect.getargvalues(frame)
    more = values.get(rest) if rest else None
    return [*map(values.get, names), *(more if isinstance(more, tuple) else ())]
