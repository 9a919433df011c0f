"""One program's random calls on two mounts. Each step ends with all of its writes committed, so the model is never in doubt."""

import fcntl
import mmap
import os
import random
import stat
import struct
import time
from collections import Counter
from collections.abc import Callable
from typing import TextIO

import edits
from model import MODEL, File, Handle, Wrong, describe, outcome, read_all, read_path, require_equal
from rig import MOUNTS

HANDLES_MAX = 10
FOLDERS = ("", "", "", "d/", "d/", "e/", "d/e/")
NAMES = ("f", "g", "h", "f", "g", "h", "d", "e")
OPENINGS = (os.O_RDONLY, os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND)
# Far longer than any fault.
PATIENCE_SECONDS = 20


def other(mount: str) -> str:
    return MOUNTS[1 - MOUNTS.index(mount)]


def lock(descriptor: int, is_flock: bool, kind: int, waits: bool = False) -> None:
    """An `fcntl` lock is the open file's, since one process stands for several here. It never waits."""
    if is_flock:
        how = {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX, fcntl.F_UNLCK: fcntl.LOCK_UN}[kind]
        fcntl.flock(descriptor, how if waits else how | fcntl.LOCK_NB)
    else:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", kind, os.SEEK_SET, 0, 0, 0))


def xattrs(path: str) -> dict[str, bytes]:
    return {name: os.getxattr(path, name) for name in os.listxattr(path)}


def survey(top: str) -> dict[str, object]:
    found: dict[str, object] = {}
    for entry in os.scandir(top):
        if entry.is_symlink():
            found[entry.name] = os.readlink(entry)
        else:
            found[entry.name] = outcome(lambda: (survey if entry.is_dir() else read_path)(entry.path))  # noqa: B023
        found[entry.name + ":stat"] = describe(entry.stat(follow_symlinks=False))
    return found


class Caller:
    def __init__(self, seed: int, log: TextIO, ask_root: Callable[[str, str], None]) -> None:
        self.dice, self.log, self.ask_root = random.Random(seed), log, ask_root
        self.files: dict[int, File] = {}
        self.handles: list[Handle] = []
        self.counts: Counter[str] = Counter()
        for top in (MODEL, MOUNTS[0]):
            os.mkdir(f"{top}/top")

    def step(self) -> None:
        weights = {
            self.look: 20,
            self.change_name: 12,
            self.rewrite: 8,
            self.copy: 4,
            self.keep_open: 6,
            self.read_open: 14,
            self.write_open: 10,
            self.follow: 2,
        }
        step = self.dice.choices(list(weights), list(weights.values()))[0]
        self.counts[step.__name__] += 1
        step()

    def finish(self) -> None:
        for handle in list(self.handles):
            self.close(handle)
        for mount in MOUNTS:
            require_equal(f"the whole tree on {mount}", survey(f"{mount}/top"), survey(f"{MODEL}/top"))

    def say(self, what: str) -> None:
        print(f"{time.monotonic():.3f} {what}", file=self.log, flush=True)

    def path(self) -> str:
        return "top/" + self.dice.choice(FOLDERS) + self.dice.choice(NAMES)

    def both(self, mount: str, what: str, call: Callable[[str], object]) -> None:
        """Makes a call below the mount and below the model, which must answer alike."""
        self.say(f"{mount}: {what}")
        require_equal(f"{what} on {mount}", outcome(lambda: call(mount)), outcome(lambda: call(MODEL)))

    def look(self) -> None:
        looks: dict[str, Callable[[str], object]] = {
            "read": read_path,
            "stat": lambda it: describe(os.stat(it)),
            "lstat": lambda it: describe(os.lstat(it)),
            "list": lambda it: sorted((entry.name, entry.is_symlink()) for entry in os.scandir(os.path.dirname(it))),
            "readlink": os.readlink,
            "xattrs": xattrs,
            "access": lambda it: (os.access(it, os.R_OK), os.access(it, os.W_OK)),
        }
        name, path = self.dice.choice(["read", "read", *looks]), self.path()
        self.both(self.dice.choice(MOUNTS), f"{name} {path}", lambda top: looks[name](f"{top}/{path}"))

    def change_name(self) -> None:
        dice, path, second = self.dice, self.path(), self.path()
        target, mode = dice.choice(NAMES), dice.choice((0o755, 0o700, 0o750, 0o777))
        key, value = f"user.{dice.randrange(3)}", dice.randbytes(dice.randrange(40))
        changes: dict[str, Callable[[str, str], object]] = {
            "rename": os.rename,
            "link": lambda it, to: os.link(it, to, follow_symlinks=False),
            "unlink": lambda it, _: os.unlink(it),
            "rmdir": lambda it, _: os.rmdir(it),
            "mkdir": lambda it, _: os.mkdir(it) if it[-1] in "de" else None,
            "symlink": lambda it, _: os.symlink(target, it) if it[-1] == "h" else None,
            "chmod": lambda it, _: os.chmod(it, mode),
            "setxattr": lambda it, _: os.setxattr(it, key, value),
            "removexattr": lambda it, _: os.removexattr(it, key),
        }
        name = dice.choice(["mkdir", "rename", "unlink", *changes])
        self.both(dice.choice(MOUNTS), f"{name} {path} {second}", lambda top: changes[name](f"{top}/{path}", f"{top}/{second}"))

    def open(self, mount: str, path: str, flags: int) -> Handle | None:
        if os.path.isdir(f"{MODEL}/{path}"):
            return None
        old = outcome(lambda: read_path(f"{MODEL}/{path}"))
        self.say(f"{mount}: open {path} {flags:#o}")
        found, expected = (outcome(lambda: os.open(f"{top}/{path}", flags, 0o644)) for top in (mount, MODEL))  # noqa: B023
        if isinstance(found, str) or isinstance(expected, str):
            require_equal(f"open {path} on {mount}", found, expected)
            return None
        inode = os.fstat(expected).st_ino
        os.close(expected)
        if inode not in self.files:
            self.files[inode] = File(os.open(f"{MODEL}/{path}", os.O_RDWR))
        file = self.files[inode]
        self.say(f"  descriptor {found} is of file {inode}")
        handle = Handle(mount, found, flags, file, {file.content()})
        file.note_open(handle)
        self.handles.append(handle)
        if flags & os.O_TRUNC and isinstance(old, bytes) and old:
            file.note_edit(handle, old)
        return handle

    def close(self, handle: Handle) -> None:
        self.say(f"close {handle.descriptor}")
        require_equal("close", outcome(lambda: os.close(handle.descriptor)), None)
        self.handles.remove(handle)
        handle.file.handles.remove(handle)
        if not handle.file.handles:
            del self.files[os.fstat(handle.file.descriptor).st_ino]
            os.close(handle.file.descriptor)

    def edit(self, handle: Handle) -> bool:
        """False if the handle's version is outdated and its write was refused for that."""
        file, old = handle.file, handle.file.content()
        may_be_refused = handle.is_outdated and handle.is_locker and not handle.appends
        what, edit = edits.append(self.dice) if handle.appends else edits.in_place(self.dice, len(old), handle.reads)
        if may_be_refused:
            what, edit = "write 0+1", lambda it: os.pwrite(it, b"!", 0)
        self.say(f"{what} through {handle.descriptor}")
        found = outcome(lambda: edit(handle.descriptor))
        if handle.is_outdated and not handle.appends:
            # A write at the end that its descriptor last saw is taken for an append, which must overwrite nothing.
            ends = [f"write {len(it)}+" for it in handle.may_show if len(it) < len(old)]
            if found == "ESTALE" and (may_be_refused or what.startswith(tuple(ends))):
                self.counts["refused as stale"] += 1
                return False
            self.counts["moved on"] += 1
            if not what.startswith("fallocate 0x1 "):
                file.note_move(handle)
        require_equal(what, found, outcome(lambda: edit(file.descriptor)))
        # An allocation within the file changes nothing.
        if not what.startswith(("fallocate 0x0 ", "fallocate 0x1 ")) or file.content() != old:
            file.note_edit(handle, old)
        if handle.reads and self.dice.random() < 0.5:
            handle.check(read_all(handle.descriptor))
        return True

    def edit_some(self, handle: Handle) -> bool:
        return all(self.edit(handle) for _ in range(self.dice.randint(1, 4)))

    def rewrite(self) -> None:
        """Opens a file, writes it, and reads it on the other mount after `fsync` or `close`."""
        dice, mount, path = self.dice, self.dice.choice(MOUNTS), self.path()
        flags = dice.choice(OPENINGS[1:]) | dice.choice((0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL))
        is_synchronous = dice.random() < 0.1
        flags |= dice.choice((0, 0, os.O_TRUNC)) | (os.O_SYNC if is_synchronous else 0)
        if not (handle := self.open(mount, path, flags)):
            return
        self.edit_some(handle)
        self.both(mount, f"stat {path}", lambda top: describe(os.stat(f"{top}/{path}")))
        is_synced = dice.random() < 0.4
        if is_synced:
            require_equal("fsync", outcome(lambda: os.fsync(handle.descriptor)), None)
        else:
            self.close(handle)
        self.both(other(mount), f"read {path}", lambda top: read_path(f"{top}/{path}"))
        if is_synced:
            self.close(handle)

    def copy(self) -> None:
        dice, mount = self.dice, self.dice.choice(MOUNTS)
        if not (source := self.open(mount, self.path(), os.O_RDONLY)):
            return
        if target := self.open(mount, self.path(), dice.choice((os.O_WRONLY, os.O_WRONLY, os.O_RDWR)) | os.O_CREAT):
            if target.file is not source.file:
                start, offset = (dice.choice((0, edits.amount(dice))) for _ in range(2))
                length, old = dice.choice((1 << 20, edits.amount(dice))), target.file.content()
                self.say(f"copy {start}+{length} of {source.descriptor} to {offset} of {target.descriptor}")
                found = outcome(lambda: os.copy_file_range(source.descriptor, target.descriptor, length, start, offset))
                data = source.file.content()[start : start + length]
                require_equal("copy_file_range", found, os.pwrite(target.file.descriptor, data, offset))
                if data:
                    target.file.note_edit(target, old)
            self.close(target)
        self.close(source)

    def keep_open(self) -> None:
        if len(self.handles) >= HANDLES_MAX:
            self.close(self.dice.choice(self.handles))
        self.open(self.dice.choice(MOUNTS), self.path(), self.dice.choice((os.O_RDONLY, *OPENINGS)))

    def read_open(self) -> None:
        if not (readers := [handle for handle in self.handles if handle.reads]):
            return
        handle, how = self.dice.choice(readers), self.dice.choice(("read", "map", "uncached", "lock"))
        self.say(f"{how} through {handle.descriptor}")
        if how == "uncached":
            os.posix_fadvise(handle.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        if how == "lock":
            self.take_lock(handle, is_flock := self.dice.random() < 0.5, fcntl.F_RDLCK)
            lock(handle.descriptor, is_flock, fcntl.F_UNLCK)
        # A writer's node moves on at any moment, and a mapping could then only get `SIGBUS`.
        if handle.may_be_passed:
            self.counts["broken off"] += handle.has_broken_off()
        elif handle.may_break_off and handle.has_broken_off():
            self.counts["broken off"] += 1
        elif how == "map" and (size := os.fstat(handle.descriptor).st_size):
            with mmap.mmap(handle.descriptor, size, prot=mmap.PROT_READ) as mapping:
                handle.check(mapping[:])
        else:
            handle.check(read_all(handle.descriptor))

    def take_lock(self, handle: Handle, is_flock: bool, kind: int) -> None:
        file = handle.file
        covered = file.covered_by(handle, is_flock)
        require_equal("a lock that nobody has", outcome(lambda: lock(handle.descriptor, is_flock, kind, waits=True)), None)
        file.note_move(handle)
        for other in covered if not file.is_removed() else ():
            for companion in file.companions_of(other):
                companion.may_show.add(file.content())
            other.may_show, other.has_missed_a_rewrite = {file.content()}, False
        rivals = [it for it in file.handles if it is not handle and it.writes]
        if rivals and not file.is_removed():
            file.covered_by(rival := self.dice.choice(rivals), is_flock)
            found = outcome(lambda: lock(rival.descriptor, is_flock, fcntl.F_WRLCK))
            require_equal(f"a second lock, through {rival.descriptor}", found, "EAGAIN")

    def write_open(self) -> None:
        if not (writers := [it for it in self.handles if it.writes and not it.file.is_removed()]):
            return
        handle, is_flock, is_locked = self.dice.choice(writers), self.dice.random() < 0.5, self.dice.random() < 0.6
        self.say(f"{'lock and write' if is_locked else 'write and fsync'} through {handle.descriptor}")
        if is_locked:
            self.take_lock(handle, is_flock, fcntl.F_WRLCK)
        has_written = self.edit_some(handle)
        if not is_locked and has_written:
            require_equal("fsync", outcome(lambda: os.fsync(handle.descriptor)), None)
        if is_locked:
            require_equal("unlock", outcome(lambda: lock(handle.descriptor, is_flock, fcntl.F_UNLCK)), None)

    def follow(self) -> None:
        """A reader comes to see another mount's append."""
        mount, path = self.dice.choice(MOUNTS), self.path()
        if not (reader := self.open(mount, path, os.O_RDONLY)):
            return
        if writer := self.open(other(mount), path, os.O_WRONLY | os.O_APPEND):
            reader.check(read_all(reader.descriptor))
            self.edit_some(writer)
            self.close(writer)
            deadline = time.monotonic() + PATIENCE_SECONDS
            must_follow = not any(it.writes and it.mount == mount for it in reader.file.handles)
            while must_follow and (found := read_all(reader.descriptor)) != reader.file.content():
                reader.check(found)
                if time.monotonic() > deadline:
                    raise Wrong(f"descriptor {reader.descriptor} does not follow an append")
                time.sleep(0.005)
        self.close(reader)

    def outsleep(self, is_locked: bool) -> None:
        """A mount is paused with a write uncommitted, until the other has written the file. It must not undo that."""
        sleeper = self.dice.choice(MOUNTS)
        paths = [f"{top}/top/contested" for top in (sleeper, other(sleeper), MODEL)]
        self.say(f"{sleeper}: is paused past its {'lock' if is_locked else 'lease'}")
        self.counts["outsleep"] += 1
        first = os.open(paths[0], os.O_RDWR | os.O_CREAT, 0o644)
        if is_locked:
            fcntl.flock(first, fcntl.LOCK_EX)
        os.write(first, b"sleeper")
        self.ask_root("pause", sleeper)
        for path in paths[1:]:
            with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), "r+b") as file:
                if is_locked:
                    fcntl.flock(file, fcntl.LOCK_EX)
                file.write(b"the other")
        self.ask_root("resume", sleeper)
        outcome(lambda: os.pwrite(first, b"woken", 0))
        if str(outcome(lambda: os.fsync(first))) not in ("ESTALE", "EIO"):
            raise Wrong("a mount has confirmed a write over a version that it never saw")
        outcome(lambda: os.close(first))
        for mount in MOUNTS:
            self.both(mount, "read top/contested", lambda top: read_path(f"{top}/top/contested"))
        self.both(sleeper, "unlink top/contested", lambda top: os.unlink(f"{top}/top/contested"))

    def plant(self) -> None:
        """Changes one byte of a file on a mount alone, as a lost write would."""
        for name in sorted(os.listdir(f"{MODEL}/top")):
            found = os.lstat(f"{MODEL}/top/{name}")
            if stat.S_ISREG(found.st_mode) and found.st_size:
                with open(f"{MOUNTS[0]}/top/{name}", "r+b") as file:
                    byte = os.pread(file.fileno(), 1, found.st_size // 2)[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 1]), found.st_size // 2)
