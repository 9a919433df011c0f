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
            shares = handle in writer.companions
            has_version = handle.follows_writers or any(map(old.startswith, handle.may_show))
            keeps_up = shares or (handle.mount == writer.mount and has_version)
            handle.has_missed_a_rewrite |= handle.mount != writer.mount and not (writer.appends and new.startswith(old))
            is_beside_live = any(it.is_live for it in self.companions_of(handle))
            handle.owes_a_move |= keeps_up and not handle.writes and (not writer.appends or not new.startswith(old))
            if writer.appends and writer.is_outdated:
                if shares and handle.reads and handle.has_met_writer_in_place and not is_beside_live:
                    handle.may_break_off = True
                    handle.allow_appended(new[len(old) :])
            elif handle in sharing:
                handle.may_show = {new}
                continue
            if keeps_up or is_beside_live or handle.owes_a_move or any(map(new.startswith, handle.may_show)):
                handle.may_show.add(new)
            handle.is_outdated = True
        self.sharing = {} if writer.is_outdated else {writer.mount: sharing}

    def note_open(self, opener: "Handle") -> None:
        self.handles.append(opener)
        self.sharing.setdefault(opener.mount, []).append(opener)
        local, content = [it for it in self.handles if it.mount == opener.mount], self.content()
        writers = [it for it in local if it.writes]
        met = [it for it in local if content in it.may_show or (it.writes and opener.writes)]
        companions = set(met).union(*(it.companions for it in met))
        for handle in companions:
            handle.companions = companions
            handle.has_met_writer_in_place |= any(it.writes and not it.appends for it in local if it in companions)
            if opener.writes:
                handle.may_show.add(content)
        for handle in local if writers else ():
            is_not_older = any(map(content.startswith, handle.may_show)) or any(it.is_outdated for it in writers)
            handle.follows_writers = is_not_older or handle.owes_a_move or (handle.follows_writers and writers != [opener])

    def companions_of(self, handle: "Handle") -> list["Handle"]:
        return [it for it in self.handles if it in handle.companions]

    def covered_by(self, locker: "Handle", is_flock: bool) -> list["Handle"]:
        """They are lockers from now on. One process has all the handles, so an `fcntl` lock covers every reader of its mount."""
        covered = [it for it in self.handles if it is locker or (not is_flock and it.mount == locker.mount and it.reads)]
        for handle in covered:
            handle.is_locker = True
        return covered

    def note_move(self, mover: "Handle") -> None:
        """A lock or a write has brought it up to date, with those of its mount that share its pages."""
        if not mover.is_outdated or self.is_removed():
            return
        for handle in self.companions_of(mover):
            handle.may_show.add(self.content())
            handle.is_outdated = True
        mover.may_show, mover.is_outdated, mover.may_break_off = {self.content()}, False, False
        self.sharing.pop(mover.mount, None)


@dataclass(eq=False)
class Handle:
    """A file that is open on a mount."""

    mount: str
    descriptor: int
    flags: int
    file: File
    may_show: set[bytes]
    # Whether it may have been left with a version of its own. If so a locker's write in place may be refused.
    is_outdated: bool = False
    is_locker: bool = False
    # Those that may share its pages, because they opened the same version, or are writers. It is one of them.
    companions: set["Handle"] = field(default_factory=set)
    # Whether its mount has its version open for writing. It then keeps up with that mount's edits, even with pages of its own.
    follows_writers: bool = False
    # Whether a companion has been a writer in place. Only then may a reader share an appender's pages.
    has_met_writer_in_place: bool = False
    # Whether its own mount has rewritten the file since it was last read. It may then go straight to the newest version.
    owes_a_move: bool = False
    # Whether it may share the version of an appender whose bytes have landed elsewhere. If so its reads may be refused.
    may_break_off: bool = False
    # Whether the file has been rewritten by another mount since it was opened or last locked.
    has_missed_a_rewrite: bool = False

    @property
    def may_be_passed(self) -> bool:
        """A reader gets an error once a writer that shares its pages has gone on to such a rewrite."""
        return self.has_missed_a_rewrite and not self.writes and any(it.writes for it in self.companions)

    @property
    def is_live(self) -> bool:
        """If so it always has the newest version."""
        return self.writes and not self.appends and not self.is_locker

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
        if self.is_live and not self.file.is_removed():
            self.may_show = {self.file.content()}
        if found not in self.may_show:
            nearest = max(self.may_show, key=lambda it: len(os.path.commonprefix([it, found])))
            require_equal(f"descriptor {self.descriptor} shows none of its {len(self.may_show)} versions", found, nearest)
        self.owes_a_move = False
        # It may grow, and never goes back.
        self.may_show = {it for it in self.may_show if it == found or not found.startswith(it) or it == self.file.content()}
