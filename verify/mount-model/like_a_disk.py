"""Makes the same random calls on a local disk and on mounts, and compares the answers. It has no model, and so no exceptions.

With one mount every answer must equal the disk's at once. With two, writers take turns and sync each write, and every
descriptor that can write in place must come to show the disk's bytes, through calls that do not ask for the size.
Usage: python3 like_a_disk.py SEED SEQUENCES MOUNT [OTHER_MOUNT]
"""

import errno
import fcntl
import mmap
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass

STEPS = 60
APPEND = os.O_WRONLY | os.O_APPEND
OPENINGS = (os.O_RDWR, os.O_WRONLY, APPEND, APPEND, os.O_RDWR | os.O_APPEND)
SIZES = (1, 3, 100, 4095, 4096, 4097, 9000, 140_000)
# A mount needs about 20 ms. This allows for a crowded machine.
PATIENCE_SECONDS = 60


@dataclass
class Open:
    """One descriptor, and the mapping that it may have kept."""

    number: int
    pages: mmap.mmap | None = None

    def map(self, writes: bool) -> None:
        if self.pages is None and (size := os.fstat(self.number).st_size):
            self.pages = mmap.mmap(self.number, size, access=mmap.ACCESS_WRITE if writes else mmap.ACCESS_READ)

    def send(self) -> bytes:
        with tempfile.TemporaryFile() as sink:
            sent = 0
            while count := os.sendfile(sink.fileno(), self.number, sent, 1 << 20):
                sent += count
            return os.pread(sink.fileno(), sent, 0)

    def close(self) -> None:
        if self.pages is not None:
            self.pages.close()
        os.close(self.number)


@dataclass
class Pair:
    flags: int
    mounted: Open
    local: Open


def outcome(call: Callable[[], object]) -> object:
    try:
        return call()
    except OSError as error:
        return errno.errorcode[error.errno or 0]


class Sequence:
    """The calls on one file."""

    def __init__(self, seed: str, disk: str, mounts: list[str]) -> None:
        self.dice, self.log = random.Random(seed), [f"sequence {seed}"]
        self.local, self.paths = f"{disk}/{seed}", [f"{mount}/{seed}" for mount in mounts]
        self.pairs: list[Pair] = []
        # One idle writer can hide a fault from a whole sequence, so each has only some kinds of descriptor.
        self.openings = [os.O_RDONLY, *self.dice.sample(OPENINGS, self.dice.randint(1, 3))]

    def require(self, found: object, expected: object) -> None:
        if found != expected:
            sizes = [len(it) for it in (found, expected) if isinstance(it, bytes)]
            sys.exit("\n".join([*self.log, f"gave {found!r:.80}, and a disk {expected!r:.80}", f"of {sizes} bytes"]))

    def by_path(self, what: str, call: Callable[[str], object]) -> None:
        path = self.dice.choice(self.paths)
        self.log.append(f"{what} {path}")
        self.require(outcome(lambda: call(path)), outcome(lambda: call(self.local)))

    def by_descriptor(self, what: str, pair: Pair, call: Callable[[Open], object]) -> None:
        self.log.append(f"{what} on {pair.mounted.number}")
        self.require(outcome(lambda: call(pair.mounted)), outcome(lambda: call(pair.local)))

    def open(self, flags: int) -> Pair:
        path = self.dice.choice(self.paths)
        pair = Pair(flags, *(Open(os.open(it, flags | os.O_CREAT, 0o644)) for it in (path, self.local)))
        self.log.append(f"open {path} {flags:#o} as {pair.mounted.number}")
        self.pairs.append(pair)
        return pair

    def close(self, pair: Pair) -> None:
        self.pairs.remove(pair)
        self.by_descriptor("close", pair, Open.close)

    def data(self) -> bytes:
        return bytes([self.dice.randrange(1, 256)]) * self.dice.choice(SIZES)

    def step_alone(self) -> None:
        dice, data = self.dice, self.data()
        if not self.pairs or dice.random() < 0.2:
            self.open(dice.choice(self.openings))
            return
        if dice.random() < 0.2:
            pair = self.open(dice.choice((APPEND, APPEND, os.O_WRONLY, os.O_WRONLY | os.O_TRUNC)))
            self.by_descriptor(f"write {len(data)}", pair, lambda it: os.write(it.number, data))
            self.close(pair)
            return
        pair, source = dice.choice(self.pairs), dice.choice(self.pairs)
        size, writes = os.fstat(pair.local.number).st_size, pair.flags & os.O_ACCMODE == os.O_RDWR
        offset, count = dice.randint(0, size), dice.choice(SIZES)
        mapped = min(size, len(pair.local.pages or b""))

        def copy(it: Open) -> int:
            origin = source.mounted if it is pair.mounted else source.local
            return os.copy_file_range(origin.number, it.number, count, 0, offset)

        def lock(it: Open) -> None:
            fcntl.flock(it.number, fcntl.LOCK_EX)
            fcntl.flock(it.number, fcntl.LOCK_UN)

        def store(it: Open) -> None:
            if it.pages is not None and writes and offset < mapped:
                it.pages[offset] = data[0]

        calls: dict[str, Callable[[Open], object]] = {
            "a read within the size": lambda it: os.pread(it.number, min(count, size - offset), offset),
            "read": lambda it: os.read(it.number, count),
            "sendfile": Open.send,
            "mmap": lambda it: it.map(writes),
            "load": lambda it: it.pages and it.pages[:mapped],
            "store": store,
            "write": lambda it: os.write(it.number, data),
            "pwrite": lambda it: os.pwrite(it.number, data, offset),
            "RWF_APPEND": lambda it: os.pwritev(it.number, [data], 0, os.RWF_APPEND),
            "ftruncate": lambda it: os.ftruncate(it.number, offset),
            "fsync": lambda it: os.fsync(it.number),
            "fstat": lambda it: (os.fstat(it.number).st_size, os.fstat(it.number).st_nlink),
            "seek to the end": lambda it: os.lseek(it.number, 0, os.SEEK_END),
            "flock": lock,
        }
        by_path: dict[str, Callable[[str], object]] = {
            "stat": lambda it: os.stat(it).st_size,
            "truncate": lambda it: os.truncate(it, offset),
            "unlink": os.unlink,
        }
        looks = ["a read within the size", "sendfile", "mmap", "load"]
        name = dice.choice([*calls, *looks, *looks, "write", "write", "copy", "close", "close", *by_path])
        what = f"{name} at {offset}, of {count} or {len(data)} bytes,"
        if name == "close":
            self.close(pair)
        elif name in by_path:
            self.by_path(what, by_path[name])
        elif name != "copy":
            self.by_descriptor(what, pair, calls[name])
        # A disk that shares blocks has rules of its own for a copy within one file.
        elif not os.path.sameopenfile(source.local.number, pair.local.number):
            self.by_descriptor(f"{what} from {source.mounted.number}", pair, copy)

    def step_in_turns(self) -> None:
        dice, data = self.dice, self.data()
        if len(self.pairs) < 3:
            self.open(os.O_RDWR)
        how = dice.choice(("kept", "kept", "kept", "append", "rewrite", "lock", "chmod"))
        if how == "chmod":
            mode = dice.choice((0o600, 0o644))
            self.by_path("chmod", lambda it: os.chmod(it, mode))
            return
        flags = {"append": APPEND, "rewrite": os.O_WRONLY | os.O_TRUNC, "lock": os.O_RDWR}.get(how)
        kept = list(self.pairs)
        pair = dice.choice(kept) if flags is None else self.open(flags)
        if how == "lock":
            self.by_descriptor("flock", pair, lambda it: fcntl.flock(it.number, fcntl.LOCK_EX))
        offset = dice.randint(0, os.fstat(pair.local.number).st_size)
        self.by_descriptor("fstat", pair, lambda it: os.fstat(it.number).st_size)
        # One that has had old pages beside a lock must read before it writes.
        if pair in kept:
            self.await_disks_bytes(pair)
        self.by_descriptor(f"write {len(data)} at {offset}", pair, lambda it: os.pwrite(it.number, data, offset))
        self.by_descriptor("fsync", pair, lambda it: os.fsync(it.number))
        for _ in range(2):
            self.await_disks_bytes(dice.choice(kept))
            if pair not in kept and pair in self.pairs:
                self.close(pair)
        for it in kept if how == "lock" else ():
            self.await_disks_bytes(it)

    def await_disks_bytes(self, pair: Pair) -> None:
        expected, deadline = pair.local.send(), time.monotonic() + PATIENCE_SECONDS
        name, call = self.dice.choice(
            [("sendfile", Open.send), ("a read within the size", lambda it: os.pread(it.number, len(expected), 0))]
        )
        self.log.append(f"{name} on {pair.mounted.number}")
        while (found := outcome(lambda: call(pair.mounted))) != expected and time.monotonic() < deadline:
            time.sleep(0.01)
        self.require(found, expected)

    def run(self) -> None:
        for _ in range(STEPS if len(self.paths) == 1 else STEPS // 4):
            self.step_alone() if len(self.paths) == 1 else self.step_in_turns()
        while self.pairs:
            self.close(self.pairs[0])
        pair = self.open(os.O_RDONLY)
        self.by_descriptor("sendfile", pair, Open.send)
        self.close(pair)
        self.by_path("unlink", os.unlink)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        for number in range(int(sys.argv[2])):
            Sequence(f"{sys.argv[1]}-{number}", folder, sys.argv[3:]).run()
    print("alike")
