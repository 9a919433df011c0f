"""Signs that a file is not whole, though it is being closed or committed.

Python has one `close` for "this is complete" and for "clean up", and libraries call it for both. So we look at the
circumstances. A library that hides its failure from all of these cannot be told from one that has succeeded.
"""

from __future__ import annotations

import asyncio
import contextlib
import ctypes
import functools
import gc
import inspect
import io
import itertools
import operator
import os
import re
import sys
import tarfile
import threading
import weakref
import zipfile
from collections.abc import Callable, Iterator, Sequence
from types import AsyncGeneratorType, CoroutineType, FrameType, GeneratorType, MethodType, TracebackType
from typing import Any

# Between a destructor and us lie a few layers of streams, and a few calls in Python.
_NATIVE_FRAMES_MAX = 128
_LIBC = ctypes.PyDLL(None)
# Of Arrow's C++, as the linker names them: the functions that complete a file, and the streams that hold bytes back.
_COMPLETES = re.compile(
    rb"3csv8WriteCSV|7feather10WriteTable|(ParquetFile|ORCFile|IpcFormat)Writer5Close|17WriteMetaDataFile"
)
_HOLDS_BACK = re.compile(rb"(Compressed|Buffered)OutputStream")
# The function that completes an IPC file or stream has no name in later versions. These are its last writes.
_IPC_MAGIC = b"ARROW1"
_IPC_ENDS = (_IPC_MAGIC, bytes(4))
# A copy of such a file, which may well be a damaged one, does not come in these pieces.
_IPC_FIRST_WRITES = [_IPC_MAGIC, bytes(2)]
# The other writers whose files are unreadable until they have been closed.
_OWES_FOOTER = re.compile(rb"ParquetFileWriter4Open|ORCFileWriter5Write")
_FIRST_WRITES_BEFORE_FOOTER = (b"PAR1", b"PARE", b"ORC")
# How a file begins that gzip, zipfile, bz2 or lzma is writing. The last two may have written nothing yet.
_COMPRESSED = re.compile(rb"\x1f\x8b|PK|BZ|\xfd7|\Z")
_COMPRESSORS = {"gzip.GzipFile", "bz2.BZ2File", "lzma.LZMAFile"}
_IO_LAYERS = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_EXITS = (contextlib.ExitStack.__exit__, contextlib._GeneratorContextManager.__exit__)
_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


class Opener:
    """The code that opens a file, which may have another thread close it."""

    def __init__(self) -> None:
        self._thread = threading.get_ident()
        # The frames themselves would keep the file alive. A pool's own catch the failures of unrelated work.
        ours = (frame for frame in frames() if frame.f_globals.get("__name__") != "concurrent.futures.thread")
        self._frames = {(id(frame), frame.f_code) for frame in ours}
        self._task: weakref.ref[asyncio.Task[Any]] | None = None
        with contextlib.suppress(RuntimeError):
            if task := asyncio.current_task():
                self._task = weakref.ref(task)

    def failures(self) -> list[BaseException]:
        """The exceptions that it is cleaning up after, if it runs on another thread than this."""
        if self._thread == threading.get_ident():
            return []
        found: list[object] = [_uncollected(sys._current_exceptions).get(self._thread)]
        task = self._task and self._task()
        waiting: Any = task and task.get_coro()
        while inspect.iscoroutine(waiting):
            # A coroutine keeps its exception while it waits, as the last thing that it refers to.
            held = gc.get_referents(waiting)
            found.append(held[-2] if isinstance(held[-1], TracebackType) else held[-1])
            waiting = waiting.cr_await
        # Before Python 3.12, a thread's is given as by `sys.exc_info`.
        found = [each[1] if isinstance(each, tuple) and len(each) == 3 else each for each in found]
        return [each for each in found if isinstance(each, BaseException) and self._is_handling(each)]

    def _is_handling(self, failure: BaseException) -> bool:
        caught = failure.__traceback__
        return caught is not None and (id(caught.tb_frame), caught.tb_frame.f_code) in self._frames


class OuterBlock:
    """A `with` statement that ends a transaction by way of an `ExitStack` or a `contextmanager`.

    Ctrl-C can be raised as their `__exit__` begins, and then ours is never called. But the statement holds that method
    for as long as it runs, so it can be seen to be over.
    """

    def __init__(self, wrapper: Any, generator: weakref.ref[Any] | None) -> None:
        # Neither a `contextmanager` nor its generator is kept, since dropping them ends the transaction too.
        self._stack = wrapper if isinstance(wrapper, contextlib.ExitStack) else None
        self._callbacks = getattr(self._stack, "_exit_callbacks", None)
        self._generator = generator
        self._thread, self._wrapper = threading.get_ident(), id(wrapper)
        exits = [
            weakref.ref(each)
            for each in gc.get_referrers(wrapper)
            if type(each) is MethodType and each.__func__ in _EXITS
        ]
        self._held = [each for each in exits if _only_a_statement_holds(each)]

    def is_over(self) -> bool:
        """Only its own thread can tell."""
        if not self._held or self._thread != threading.get_ident() or any(each() for each in self._held):
            return False
        # `pop_all` hands them to another stack.
        if getattr(self._stack, "_exit_callbacks", None) is not self._callbacks:
            return False
        # A generator that has ended has left its transaction open on purpose.
        if self._generator and not getattr(self._generator(), "gi_frame", None):
            return False
        # Python drops the method as it calls it.
        return not any(it.f_code.co_name == "__exit__" and self._wrapper in _variables(it) for it in frames())


def outer_blocks() -> list[OuterBlock]:
    """Those that are being entered, and will end a transaction that the caller's caller begins."""
    enter_context = contextlib.ExitStack.enter_context.__code__
    found: list[OuterBlock] = []
    for depth, frame in enumerate(frames()):
        if depth == 2 and frame.f_code is enter_context:
            wrapper, generator = frame.f_locals["self"], None
        elif frame.f_code is contextlib._GeneratorContextManager.__enter__.__code__:
            outer = frame.f_back if frame.f_back and frame.f_back.f_code is enter_context else frame
            wrapper, generator = outer.f_locals["self"], weakref.ref(frame.f_locals["self"].gen)
        else:
            continue
        found.append(OuterBlock(wrapper, generator))
        if type(wrapper) in (contextlib.ExitStack, _FilledStack):
            wrapper.__class__ = _FilledStack
            wrapper._transactions = [each for each in wrapper._transactions if each[0]] + [(found, generator)]
    return found


class _FilledStack(contextlib.ExitStack):
    """What a stack becomes when it is given a transaction, since its `with` may be yet to begin."""

    # The outer blocks of each, of which there are none once it has ended.
    _transactions: Sequence[tuple[list[OuterBlock], weakref.ref[Any] | None]] = ()

    def __enter__(self) -> _FilledStack:
        for blocks, generator in self._transactions:
            if blocks:
                blocks.append(OuterBlock(self, generator))
        return self

    def pop_all(self) -> _FilledStack:
        heir = super().pop_all()
        heir._transactions, self._transactions = self._transactions, ()
        return heir


def _only_a_statement_holds(method: weakref.ref[Any]) -> bool:
    """Another stack, an object or a variable may drop it without meaning anything."""
    if any(id(method()) in _variables(frame) for frame in frames()):
        return False
    running = (FrameType, GeneratorType, CoroutineType, AsyncGeneratorType)
    return method() is not None and all(isinstance(each, running) for each in gc.get_referrers(method()))


class Loan:
    """Whether Arrow's C++ has been given a file, and has yet to complete it.

    Python cannot see its writers. Each asks whether the file is closed as it takes it, and none closes it, so the
    file counts as unfinished from then until a write that is known to be a writer's last. Only those of CSV hold
    nothing back, and have no end to write.
    """

    def __init__(self) -> None:
        self.is_unfinished = self.is_lent = self.may_be_left_open = self._may_hold_back = False
        # Unlike `is_unfinished` this is certain, so it holds even against the program's own `close`.
        self.lacks_footer = False
        self._first_writes: list[bytes | None] = []
        self._askers: set[object] = set()

    def note_asked(self, file: Any, asker: FrameType | None) -> None:
        # A text layer asks at every write, and reading the stack is slow. A new holder adds to the count.
        key = (asker and (asker.f_code, asker.f_lasti), sys.getrefcount(file))
        if key in self._askers:
            return
        if any(b"PyOutputStream6closed" in name for name in _arrow_calls()):
            self.is_lent = True
            if not any(library.startswith(b"_csv.") for library, _ in _native_calls()):
                self.is_unfinished = self._may_hold_back = True
            # Not for every file: a text layer loses what it holds if a `write` in Python is interrupted.
            file.write = functools.partial(self._write, weakref.ref(file))
        else:
            self._askers.add(key)

    def note_truncated(self, size: int) -> None:
        if size == 0:
            self.lacks_footer, self._first_writes = False, []

    def _write(self, lent: weakref.ref[Any], data: object) -> Any:
        file: Any = lent()
        mark = data if isinstance(data, bytes) and len(data) <= len(_IPC_MAGIC) else None
        if len(self._first_writes) < len(_IPC_FIRST_WRITES):
            calls = _arrow_calls()
            # The same bytes from the program, or from a stream that it writes to, come of no writer.
            calls = [] if any(map(_HOLDS_BACK.search, calls)) else calls
            self._first_writes.append(mark if calls else None)
            # Through a layer that gathers or changes the bytes, the last write could not be known either.
            owes_footer = mark in _FIRST_WRITES_BEFORE_FOOTER and any(map(_OWES_FOOTER.search, calls))
            self.lacks_footer |= self._first_writes == _IPC_FIRST_WRITES or owes_footer
        elif self.lacks_footer and mark:
            self.lacks_footer = mark != _IPC_MAGIC and not any(map(_COMPLETES.search, _arrow_calls()))
        if self.may_be_left_open and self._may_hold_back and (calls := _arrow_calls()):
            ends_ipc = len(calls) == 1 and mark in _IPC_ENDS
            ends = ends_ipc or (any(map(_COMPLETES.search, calls)) and not any(map(_HOLDS_BACK.search, calls)))
            self.is_unfinished = not ends or in_finalizer()
        return type(file).write(file, data)


def failures() -> list[BaseException]:
    """The exceptions that this thread is cleaning up after."""
    found: list[object] = [sys.exc_info()[1]]
    # ExitStack hands an exception on from outside any `except` block.
    for frame in frames():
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
    return any(map(_finalizes, frames())) or any(b"CloseFromDestructor" in name for name in _arrow_calls())


def exited_by_finalizer() -> bool:
    """A `__del__` may call `__exit__` as well as `close`. A generator that leaves its block has decided by itself."""
    return any(map(_finalizes, itertools.takewhile(lambda it: not it.f_code.co_flags & _RESUMABLE, frames())))


def _finalizes(frame: FrameType) -> bool:
    code = frame.f_code
    if code is weakref.finalize.__call__.__code__:
        # Only the collector passes it the reference.
        return frame.f_locals[code.co_varnames[1]] is not None
    if code.co_name == "close" and code.co_argcount and frame.f_globals.get("__package__") != __package__:
        stream = frame.f_locals.get(code.co_varnames[0])
        return isinstance(stream, io.IOBase) and is_being_collected(stream)
    return code.co_name == "__del__"


def is_being_collected(stream: object) -> bool:
    return _is_dropped(stream) or _is_garbage(stream)


def _is_dropped(stream: object) -> bool:
    """`io` closes a stream that is dropped, and so those beneath it, but marks only the outermost."""
    if getattr(stream, "_finalizing", False) is True:
        return True
    return any(_is_dropped(holder) for holder in gc.get_referrers(stream) if isinstance(holder, _IO_LAYERS))


def _is_garbage(stream: object) -> bool:
    """While the collector finalizes a cycle it starts no other collection, and shows none of that cycle's objects."""
    collections = gc.get_stats()[0]["collections"]
    gc.collect(0)
    is_collecting = gc.get_stats()[0]["collections"] == collections
    # Listed and dropped within one step, since another thread cannot finish a tuple while the list holds it.
    # It holds its own iterators too, so it is dropped only if they are run to their end.
    listed = map(id, itertools.chain.from_iterable(map(gc.get_objects, [None])))
    return is_collecting and not _uncollected(functools.partial(operator.countOf, listed, id(stream)))


def called_by_pyarrow() -> bool:
    """It closes the files that it opens itself, once it has completed them."""
    return any(str(frame.f_globals.get("__name__")).startswith("pyarrow.") for frame in frames())


def wrapped(files: list[object]) -> bool:
    """Whether a writer that is still open lies on one of `files`, and so may hold its end. It scans the whole heap."""
    return any(map(_is_open_writer, _holders(files)))


def beneath_a_compressor(file: object, first_bytes: bytes) -> bool:
    """Unlike writers in general, these surely have an end to write. Only their formats cost a scan of the heap."""
    return bool(_COMPRESSED.match(first_bytes)) and any(map(_is_open_compressor, _holders([file])))


def _is_open_compressor(holder: Any) -> bool:
    if issubclass(type(holder), zipfile.ZipFile):
        return holder.fp is not None and bool(holder._didModify)
    # By name, since a Python may have been built without them.
    is_one = any(f"{kind.__module__}.{kind.__name__}" in _COMPRESSORS for kind in type(holder).__mro__)
    return is_one and not holder.closed and holder.writable()


def _holders(files: list[object]) -> list[object]:
    holders = gc.get_referrers(*files) if files else []
    attributes = [holder for holder in holders if type(holder) is dict]
    return holders + (gc.get_referrers(*attributes) if attributes else [])


def held_by_c(files: list[object]) -> bool:
    """Whether one of `files` has a reference that no object or running function accounts for, as h5py's is."""

    def unexplained(index: int) -> int:
        holders = gc.get_referrers(files[index])
        # A generator or a coroutine may show its variables even while it runs, and they must count only once.
        kinds = (GeneratorType, "gi_frame"), (CoroutineType, "cr_frame"), (AsyncGeneratorType, "ag_frame")
        shown = [getattr(each, name) for each in holders for kind, name in kinds if type(each) is kind]
        counted.update((id(files[index]), id(each)) for each in holders + shown)
        held = gc.get_referents(*holders)
        # Each that is seen is in `held` as well, and the argument is one more.
        return sys.getrefcount(files[index]) - 2 * sum(each is files[index] for each in held) - 1

    counted: set[tuple[int, int]] = set()
    counts = {id(files[index]): unexplained(index) for index in range(len(files))}
    for frame in _frames_of_all_threads():
        # Reading a function's variables can keep them alive for longer, so no more are read than need be.
        if not any(count > 0 for count in counts.values()):
            break
        for key in _variables(frame):
            if key in counts and (key, id(frame)) not in counted:
                counts[key] -= 1
    return any(count > 0 for count in counts.values())


def _variables(frame: FrameType) -> list[int]:
    """The `id` of what each variable of a running function holds, on any thread."""
    code = frame.f_code
    if not code.co_flags & inspect.CO_OPTIMIZED:
        return []
    if (3, 11) <= sys.version_info < (3, 14):
        # Here `f_locals` can crash if the function ends meanwhile. So this follows `frame->f_frame->localsplus`, anew
        # and within one step for each. Python keeps that valid while we hold `frame`.
        word = ctypes.sizeof(ctypes.c_size_t)
        f_frame = ctypes.POINTER(ctypes.c_size_t).from_address(id(frame) + object.__basicsize__ + word)
        localsplus = 8 + 8 // word
        return [f_frame[localsplus + index] for index in range(code.co_nlocals)]
    values = _uncollected(functools.partial(getattr, frame, "f_locals"))
    names = [name for name in code.co_varnames if name not in code.co_cellvars]
    if sys.version_info < (3, 11):
        # The caller still holds the arguments too.
        names += code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return [id(values.get(name)) for name in names]


def encodings_over(file: object) -> list[str]:
    """Those of the text layers that lie on `file`. It scans the whole heap."""
    return [holder.encoding for holder in gc.get_referrers(file) if isinstance(holder, io.TextIOWrapper)]


def _is_open_writer(holder: object) -> bool:
    kind = type(holder)
    if isinstance(holder, (io.IOBase, tarfile.TarFile)) or (hasattr(kind, "write") and hasattr(kind, "close")):
        return not getattr(holder, "closed", False) and getattr(holder, "is_open", True)
    return False


def _uncollected(ask: Callable[[], Any]) -> Any:
    """For a look at other threads. Before 3.12 a collection can start within it, and let them run.

    That freezes the process if Python has its list of threads locked, and crashes it if a frame ends as it is read.
    """
    if not gc.isenabled():
        return ask()
    try:
        # In one call into C, so that no other thread and no interrupt comes between them.
        return list(map(operator.methodcaller("__call__"), [gc.disable, ask, gc.enable]))[1]
    except BaseException:
        gc.enable()
        raise


def _frames_of_all_threads() -> Iterator[FrameType]:
    """This one's come first, so that the others' are seldom needed."""
    yield from frames()
    for thread, frame in _uncollected(sys._current_frames).items():
        while frame and thread != threading.get_ident():
            yield frame
            frame = _uncollected(functools.partial(getattr, frame, "f_back"))


def frames() -> Iterator[FrameType]:
    frame = sys._getframe().f_back
    while frame:
        yield frame
        frame = frame.f_back


def _arrow_calls() -> list[bytes]:
    """Arrow's C++ functions that are running. They leave no frame in Python's stack, so this reads the machine's."""
    return [name for _, name in _native_calls() if b"5arrow" in name or b"7parquet" in name]


def _native_calls() -> list[tuple[bytes, bytes]]:
    if "pyarrow" not in sys.modules or not hasattr(_LIBC, "backtrace"):
        return []
    addresses = (ctypes.c_void_p * _NATIVE_FRAMES_MAX)()
    count = _LIBC.backtrace(addresses, _NATIVE_FRAMES_MAX)
    return list(map(_function_at, addresses[:count]))


@functools.cache
def _function_at(address: int) -> tuple[bytes, bytes]:
    """The names of its library and of itself, which are the first and third words of a Dl_info."""
    info = (ctypes.c_char_p * 4)()
    _LIBC.dladdr(ctypes.c_void_p(address), info)
    return os.path.basename(info[0] or b""), info[2] or b""
