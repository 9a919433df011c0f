"""Deferred errors: a file that is dropped unsaved fails the process's next change, or else its exit.

src/unsaved.rs keeps the list and watches the exit. A forked child of `multiprocessing` skips that, and nobody looks at
the status of a pool's worker. So a child also logs its losses for its parent, which reports those that the child has not.
"""

from __future__ import annotations

import atexit
import contextlib
import json
import os
import sys
import threading

from . import _native, _unlisted, errors

_LOG_NAME = "pactfs-losses"
_MONITOR_NAME = "pactfs"
# The ids that `sys.monitoring` has not set aside for debuggers, profilers and the like.
_SPARE_MONITORS = (4, 3)


class _ChildrensLog:
    """Each line is a child's id and the message of a loss, or `null` once that child has reported all so far."""

    def __init__(self) -> None:
        self._descriptor = _unlisted.create(_LOG_NAME)
        self._file, self._read_bytes = os.fstat(self._descriptor), 0

    def take(self) -> list[str]:
        start, size = self._read_bytes, self._size() or 0
        if size <= start:
            return []
        lines, newline, _ = os.pread(self._descriptor, size - start, start).rpartition(b"\n")
        self._read_bytes = start + len(lines + newline)
        lost: dict[int, list[str]] = {}
        for child, message in map(json.loads, lines.splitlines()):
            lost.setdefault(child, []).append(message) if message else lost.pop(child, None)
        return [message for messages in lost.values() for message in messages]

    def close(self) -> None:
        if self._size() is not None:
            os.close(self._descriptor)

    def _size(self) -> int | None:
        """None if the program has closed the descriptor, as a daemon does."""
        with contextlib.suppress(OSError):
            if os.path.samestat(found := os.fstat(self._descriptor), self._file):
                return found.st_size
        return None


_children = _ChildrensLog()
_watched_process: int | None = None


def note_unsaved(key: int, message: str) -> None:
    global _watched_process
    if _watched_process != os.getpid() and _unlisted.parent():
        import multiprocessing.util

        if multiprocessing.get_start_method(allow_none=True) != "spawn":
            multiprocessing.util.Finalize(None, _fail_if_unsaved, exitpriority=-sys.maxsize)
        _watched_process = os.getpid()
    _native.note_unsaved(key, message)
    _watch_for_quick_exit()


def note_ended(key: int, is_lost: bool) -> None:
    if message := _native.note_ended(key, is_lost):
        _tell_parent(message)
        _watch_for_quick_exit()


def report() -> None:
    """Raises, once, for the files that were lost outside a transaction with nobody told."""
    if lost := _native.take_losses():
        _tell_parent(None)
    if lost := lost + _children.take():
        others = f" (the first of {len(lost)} lost files)" if len(lost) > 1 else ""
        raise errors.FileLost(f"this call changed nothing, because an earlier file is lost: {lost[0]}{others}")


def _tell_parent(message: str | None) -> None:
    for path in _unlisted.of_parent(_LOG_NAME):
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as log:
            log.write(json.dumps([os.getpid(), message]).encode() + b"\n")


@atexit.register
def _inherit_from_children() -> None:
    for message in _children.take():
        _native.note_unsaved(0, message)
        note_ended(0, is_lost=True)


def _fail_if_unsaved() -> None:
    """The last thing that a forked child does before `os._exit`."""
    _inherit_from_children()
    if _native.exit_report():
        # Older Pythons wait for the threads only afterwards, and those may yet close their files.
        threading._shutdown()  # type: ignore[attr-defined]
    _exit_if_unsaved()


def _exit_if_unsaved() -> None:
    if text := _native.exit_report():
        try:
            sys.stdout.flush()
            print(text, end="", file=sys.stderr, flush=True)
        finally:
            os._exit(1)


def _watch_for_quick_exit() -> None:
    """`os._exit` and `os.execv` run no handler, but from Python 3.12 a monitor sees them called."""
    monitoring, quick_exit, replacers = getattr(sys, "monitoring", None), os._exit, (os.execv, os.execve)
    if not monitoring or sys.is_finalizing() or _MONITOR_NAME in map(monitoring.get_tool, _SPARE_MONITORS):
        return

    def on_call(_code: object, _offset: int, function: object, status: object) -> object:
        if function is not quick_exit and function is not replacers[0] and function is not replacers[1]:
            # That place in the code then runs at full speed again.
            return monitoring.DISABLE
        if function is not quick_exit or (isinstance(status, int) and status == 0):
            _inherit_from_children()
            _exit_if_unsaved()
        return None

    for tool in _SPARE_MONITORS:
        with contextlib.suppress(ValueError):
            monitoring.use_tool_id(tool, _MONITOR_NAME)
            monitoring.register_callback(tool, monitoring.events.CALL, on_call)
            monitoring.set_events(tool, monitoring.events.CALL)
            return


def _start_own_log() -> None:
    global _children
    _children.close()
    _children = _ChildrensLog()


os.register_at_fork(after_in_child=_start_own_log)
