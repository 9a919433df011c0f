"""The model is a folder on a local disk, which is given every call that a mount is given.

This adds the one thing in which docs/guides/mount.md differs from a disk: which versions an open file may show.
"""

import errno
import os
import stat
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

T = TypeVar("T")
MODEL = "model"


class Wrong(Exception):
    """A mount has given an answer that the model does not allow."""


def outcome(call: Callable[[], T]) -> T | str:
    """What a call returns, or the name of its error."""
    try:
        return call()
    except OSError as error:
        return errno.errorcode[error.errno or 0]


def require_equal(what: str, found: object, expected: object) -> None:
    if found == expected:
        return
    if isinstance(found, bytes) and isinstance(expected, bytes):
        alike = len(os.path.commonprefix([found, expected]))
        raise Wrong(f"{what}: {len(found)} bytes for {len(expected)}, of which the first {alike} are right")
    raise Wrong(f"{what}: {found!r:.300}, where the model has {expected!r:.300}")


def read_all(descriptor: int) -> bytes:
    return os.pread(descriptor, 1 << 24, 0)


def read_path(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


def describe(found: os.stat_result) -> tuple[object, ...]:
    """What a stat must have in common with the model's."""
    mode = stat.filemode(found.st_mode)
    return (mode,) if stat.S_ISDIR(found.st_mode) else (mode, found.st_size, found.st_nlink)


@dataclass(eq=False)
class File:
    """A file of the model, whatever its names."""

    descriptor: int
    handles: list["Handle"] = field(default_factory=list)
    # For each mount, the handles that opened the newest version. They must share their pages.
    sharing: dict[str, list["Handle"]] = field(default_factory=dict)

    def content(self) -> bytes:
        return read_all(self.descriptor)

    def is_removed(self) -> bool:
        return os.fstat(self.descriptor).st_nlink == 0

    def note_edit(self, writer: "Handle", old: bytes) -> None:
        new = self.content()
        sharing = self.sharing.get(writer.mount, [])
        sharing = sharing if writer in sharing else [writer]
        for handle in self.handles:
            is_local = handle.mount == writer.mount
            handle.has_missed_rival |= not is_local
            # These two pass over `own-overwrite-then-append-fails-readers`.
            handle.has_missed_own |= is_local and handle.has_missed_rival and not writer.appends and not writer.has_missed_rival
            handle.may_break_off |= is_local and handle.has_missed_own and writer.appends and writer.has_missed_own
            if writer.appends and writer.is_outdated:
                if is_local and handle.reads:
                    # Only another length displaces it. Compare those once `append-after-overwrite-fails-readers` is fixed.
                    is_displaced = any(it != old for it in handle.may_show & writer.may_show)
                    handle.may_break_off |= handle.is_outdated and writer.has_missed_rival and is_displaced
                    handle.allow_appended(new[len(old) :])
            elif handle in sharing:
                handle.may_show = {new}
                continue
            if (is_local and old in handle.may_show) or any(map(new.startswith, handle.may_show)):
                handle.may_show.add(new)
            handle.is_outdated = True
        self.sharing = {} if writer.is_outdated else {writer.mount: sharing}

    def covered_by(self, locker: "Handle", is_flock: bool) -> list["Handle"]:
        """They are lockers from now on. One process has all the handles, so an `fcntl` lock covers every reader of its mount."""
        covered = [it for it in self.handles if it is locker or (not is_flock and it.mount == locker.mount and it.reads)]
        for handle in covered:
            handle.is_locker = True
        return covered

    def may_hold_back(self, locker: "Handle") -> bool:
        return locker.is_outdated and any(it.mount == locker.mount and it.is_outdated and it.holds for it in self.handles)

    def note_lock(self, locker: "Handle") -> None:
        if not locker.is_outdated or self.is_removed():
            return
        for handle in self.handles:
            # A lock moves those who share its version, but changes no byte of one who holds that.
            if handle.mount == locker.mount and handle.is_outdated:
                if not handle.holds or any(map(self.content().startswith, handle.may_show)):
                    handle.may_show.add(self.content())
            elif handle.mount == locker.mount:
                handle.is_outdated = True
        locker.may_show, locker.is_outdated, locker.may_break_off = {self.content()}, False, False
        locker.has_missed_own = False
        self.sharing.pop(locker.mount, None)


@dataclass(eq=False)
class Handle:
    """A file that is open on a mount."""

    mount: str
    descriptor: int
    flags: int
    file: File
    may_show: set[bytes]
    # Whether it may have been left with a version of its own. If so a write in place may be refused.
    is_outdated: bool = False
    is_locker: bool = False
    # Whether the other mount has changed the file since it was opened.
    has_missed_rival: bool = False
    # Whether its own mount has then changed it in place, through a descriptor that was opened after that.
    has_missed_own: bool = False
    # Whether it may share the version of an appender whose bytes have landed elsewhere. If so its reads may be refused.
    may_break_off: bool = False

    @property
    def holds(self) -> bool:
        return self.reads and not self.is_locker

    @property
    def appends(self) -> bool:
        return bool(self.flags & os.O_APPEND)

    @property
    def reads(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_WRONLY

    @property
    def writes(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_RDONLY

    def allow_appended(self, data: bytes) -> None:
        """If it shares an outdated appender's version, it now shows that with `data` added. Reading it tells whether it does."""
        found = outcome(lambda: read_all(self.descriptor))
        if isinstance(found, str):
            require_equal("a read beside an outdated appender", (found, self.may_break_off), ("ESTALE", True))
        elif found.endswith(data) and found[: -len(data)] in self.may_show:
            self.may_show.add(found)

    def has_broken_off(self) -> bool:
        """Any other answer than `ESTALE` is judged as usual."""
        found = outcome(lambda: read_all(self.descriptor))
        if isinstance(found, str):
            require_equal(f"a read through {self.descriptor}", found, "ESTALE")
            return True
        self.check(found)
        return False

    def check(self, found: bytes) -> None:
        if found not in self.may_show:
            nearest = max(self.may_show, key=lambda it: len(os.path.commonprefix([it, found])))
            require_equal(f"descriptor {self.descriptor} shows none of its {len(self.may_show)} versions", found, nearest)
        # It may grow, and never goes back.
        self.may_show = {it for it in self.may_show if it == found or not found.startswith(it) or it == self.file.content()}
