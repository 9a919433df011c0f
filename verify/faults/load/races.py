"""A program that races two everyday mounts on one file for about a second, and prints what each side saw.

The windows are a millisecond wide, so both sides run in this one process. `checker/mounts.py` judges the result.
Usage: python3 -m load.races RACE SEED NEAR FAR FOLDER, with two mounts' folders and an empty folder in the filesystem.
"""

import contextlib
import errno
import fcntl
import json
import mmap
import os
import random
import re
import struct
import sys
import threading
import time
import zlib
from collections.abc import Callable

import content
from load.syscalls import enter, opened, read_on, write_all
from record import now

RACE_S = 1
WATCHERS = 3
PAINTED_BYTES = 100_000
SHARES_MAPPINGS = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 6)
CREATE = os.O_RDWR | os.O_CREAT | os.O_EXCL


class Race:
    """`near` and `far` are descriptors of the same folder on each mount. The first unexpected error ends the race."""

    def __init__(self, seed):
        self.near = self.far = None
        self.seen, self.errors = [], []
        self._seed, self._draw = seed, random.Random(seed)
        self._deadline = now() + RACE_S

    def grow(self, read=read_on):
        """One mount appends, and commits by `close` or `fsync`. Several threads on the other measure and read."""
        whole = content.grown(self._seed)
        sent = committed = 0

        def extend():
            nonlocal sent, committed
            with opened("file", os.O_WRONLY | os.O_APPEND, self.near) as file:
                sent = min(len(whole), sent + int(2 ** self._draw.uniform(0, 15)))
                write_all(file, whole[committed:sent])
                if self._draw.random() < 0.5:
                    os.fsync(file)
                    committed = sent
                    watch()
            committed = sent
            watch()

        def watch():
            least, crc = committed, None
            if self._draw.random() < 0.6:
                size = os.stat("file", dir_fd=self.far).st_size
            else:
                with opened("file", os.O_RDONLY, self.far) as file:
                    data = read(file)
                size, crc = len(data), zlib.crc32(data)
            self._note(least=least, most=sent, size=size, crc=crc)

        self._put("file", b"", self.near)
        self._repeat(extend, *[watch] * WATCHERS)

    def grow_sent(self):
        self.grow(_read_by_sendfile)

    def grow_mapped(self):
        self.grow(_read_by_mapping)

    def trickle(self):
        """A file grows a few bytes at a time. Its reader keeps it open, copies it by `sendfile`, and asks about it."""
        whole, side = content.grown(self._seed), self._draw.choice([self.near, self.far])
        ask = self._draw.choice([os.fstat, lambda file: os.fchmod(file, 0o644)])
        sent = 100

        def extend():
            nonlocal sent
            sent += 7
            write_all(output, whole[sent - 7 : sent])
            if side != self.far:
                os.fsync(output)

        def watch():
            data = _read_by_sendfile(file)
            self._note(least=100, most=sent, size=len(data), crc=zlib.crc32(data))

        self._put("file", whole[:sent], side)
        with opened("file", os.O_WRONLY | os.O_APPEND, side) as output, opened("file", os.O_RDONLY, self.far) as file:
            watch()
            self._repeat(extend, watch, lambda: ask(file))

    def paint(self):
        """One mount changes a file through a shared mapping, and commits by `msync`. The other reads it at once."""
        draw, size = self._draw, PAINTED_BYTES
        expected = bytearray(size)

        def stroke():
            with opened("file", os.O_RDWR, self.near) as file, mmap.mmap(file, size) as pages:
                for _ in range(draw.randint(1, 3)):
                    start = draw.randrange(size)
                    data = draw.randbytes(draw.randint(1, min(9000, size - start)))
                    expected[start : start + len(data)] = data
                    _store(pages, start, data)
                pages.flush()
                with opened("file", os.O_RDONLY, self.far) as other:
                    data = draw.choice([read_on, _read_by_sendfile, _read_by_mapping])(other)
            self.seen.append(dict(painted=zlib.crc32(expected), read=zlib.crc32(data)))

        self._put("file", bytes(size), self.near)
        if SHARES_MAPPINGS:
            self._repeat(stroke)

    def write_through(self):
        """One mount writes with `O_SYNC` or its like, and does not close. The other reads as soon as that returns."""
        flags, write_flags = self._draw.choice([(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_DSYNC)])
        expected = bytearray()

        def extend():
            data = self._draw.randbytes(self._draw.randint(1, 3000))
            expected.extend(data[: os.pwritev(file, [data], len(expected), write_flags)])
            self._compare(expected)

        with opened("file", CREATE | flags, self.near) as file:
            self._repeat(extend)

    def start_afresh(self):
        """One mount opens a log with `O_TRUNC`. The other then appends to it and closes, and the first appends too."""

        def contend():
            with opened("file", os.O_WRONLY | os.O_APPEND | os.O_TRUNC, self.near) as log:
                with opened("file", os.O_WRONLY | os.O_APPEND, self.far) as other:
                    write_all(other, b"confirmed\n")
                write_all(log, b"last\n")
            self._compare(b"confirmed\nlast\n")

        self._put("file", b"yesterday\n", self.near)
        self._repeat(contend)

    def paint_beside(self):
        """A mapping stays in use while either mount writes elsewhere in its pages. They take turns, and no store is refused."""
        draw, size = self._draw, 3 * 4096 + 100
        expected = bytearray(size)

        def stroke(parity):
            return 16 * draw.randrange(size // 16) + 8 * parity, draw.randbytes(8)

        def take_turns(pages, side):
            _load(pages)
            with opened("file", os.O_WRONLY, side) as other:
                start, data = stroke(1)
                os.pwrite(other, data, start)
                expected[start : start + 8] = data
            start, data = stroke(0)
            _store(pages, start, data)
            pages.flush()
            expected[start : start + 8] = data
            self._compare(expected)

        def keep_mapped():
            file = os.open("file", os.O_RDWR, dir_fd=self.near)
            # A mapping has a descriptor of its own, whose `close` Python does not check.
            with mmap.mmap(file, size) as pages:
                os.close(file)
                while draw.random() < 0.8:
                    take_turns(pages, self.near)
                if draw.random() < 0.3:
                    take_turns(pages, self.far)

        self._put("file", bytes(size), self.near)
        if SHARES_MAPPINGS:
            self._repeat(keep_mapped)

    def take_turns(self) -> None:
        """Both mounts keep one file open to write in place. Each counts in its own part of one page, and reads the other's."""
        sent, saved = [0, 0], [0, 0]

        def count(own: int, file: int) -> None:
            sent[own] += 1
            os.pwrite(file, b"%8d" % sent[own], 8 * own)
            if self._draw.random() < 0.5:
                os.fsync(file)
                saved[own] = sent[own]
            time.sleep(self._draw.choice([0, 0.01, 0.25]))
            least, found = saved[1 - own], read_on(file)
            self._note(least=least, most=sent[1 - own], found=int(found[8 - 8 * own :][:8]))
            self._note(least=sent[own], most=sent[own], found=int(found[8 * own :][:8]))

        self._deadline += 3
        self._put("file", b"%8d%8d" % (0, 0), self.near)
        with opened("file", os.O_RDWR, self.near) as near, opened("file", os.O_RDWR, self.far) as far:
            self._repeat(lambda: count(0, near), lambda: count(1, far))
        for own, found in enumerate([] if self.errors else self._text("file").split()):
            self._note(least=sent[own], most=sent[own], found=int(found))

    def seek_end(self):
        """Two descriptors on one mount take turns at the end of a file, by `O_APPEND`, `lseek` or `RWF_APPEND`."""
        expected = bytearray()

        def take_turns():
            first, second = self._draw.randbytes(7), self._draw.randbytes(5)
            with opened("file", os.O_WRONLY | os.O_APPEND, self.near) as other:
                write_all(other, first)
            if self._draw.random() < 0.5:
                os.lseek(file, 0, os.SEEK_END)
                write_all(file, second)
            else:
                os.pwritev(file, [second], 0, os.RWF_APPEND)
            os.fsync(file)
            expected.extend(first + second)
            self._compare(expected)

        with opened("file", CREATE, self.near) as file:
            os.utime("file", dir_fd=self.near)
            self._repeat(take_turns)

    def count(self):
        """Threads add to a counter under a lock: `flock` or `fcntl` on one mount, or a lock file between both."""
        lock = self._draw.choice([self._flock, self._range_lock, self._lock_file])
        sides = [self.near, self.far if lock == self._lock_file else self.near] * 2
        begun, done = [], []

        def add(side):
            with lock(side) as is_held:
                if is_held:
                    with opened("counter", os.O_RDWR, side) as file:
                        found = int(read_on(file))
                        self._note(lock=lock.__name__, least=len(done), most=len(begun), found=found)
                        begun.append(side)
                        write_all(file, b"%8d" % (found + 1))
                    done.append(side)

        self._put("file", b"", self.near)
        self._put("counter", b"%8d" % 0, self.near)
        self._repeat(*[lambda side=side: add(side) for side in sides])

    def hold_lock(self):
        """Both mounts add to a counter under its own lock, which some hold for seconds so that faults find them so.

        Each opens the file before it has the lock, and so must be brought up to date.
        """
        take, turns = self._draw.choice([_take_flock, _take_range_lock]), []

        def add(side):
            time.sleep(self._draw.uniform(0, 0.02))
            asked = now()
            with opened("counter", os.O_RDWR, side) as file:
                take(file)
                turns.append(turn := dict(asked=asked, got=now(), found=None, saved=False))
                try:
                    turn["found"] = found = int(read_on(file))
                    time.sleep(self._draw.choice([0, 0, 0.05, 2]))
                    write_all(file, b"%8d" % (found + 1))
                finally:
                    turn["left"] = turn["ended"] = now()
                try:
                    os.fsync(file)
                    turn["saved"] = True
                finally:
                    turn["ended"] = now()

        self._put("counter", b"%8d" % 0, self.near)
        self._repeat(lambda: add(self.near), lambda: add(self.far))
        self.seen.append(dict(lock=take.__name__, turns=turns, total=None))
        if not self.errors:
            self.seen[0]["total"] = int(self._text("counter"))

    def lock_beside_reader(self) -> None:
        """A reader with no lock is halfway through a version that the other mount rewrites. Its neighbour locks a later one."""
        number = 0

        def read_slowly(reader: int, head: bytes) -> None:
            try:
                time.sleep(self._draw.choice([0.02, 0.1, 1]))
                self._note_edition("a reader that took no lock", number - 2, head + read_on(reader, len(head)))
            finally:
                os.close(reader)

        def lock(locker: int) -> None:
            _take_flock(locker)
            self._note_edition("a holder of a lock", number, read_on(locker))

        def contend() -> None:
            nonlocal number
            reader = os.open("file", os.O_RDONLY, dir_fd=self.near)
            head = read_on(reader, length=100)
            self._rewrite_under_lock(number := number + 1, _take_flock)
            with opened("file", os.O_RDWR, self.near) as locker:
                self._rewrite_under_lock(number := number + 1, _take_flock)
                self._at_once(None, lambda: read_slowly(reader, head), lambda: lock(locker))

        self._put("file", content.edition(self._seed, 0), self.near)
        self._repeat(contend)

    def lock_covers_process(self) -> None:
        """A process has two descriptors, of one old version or of two. It takes an `fcntl` lock by one, and reads both."""
        number = 0

        def contend() -> None:
            nonlocal number
            with opened("file", os.O_RDONLY, self.near) as other:
                read_on(other)
                if self._draw.random() < 0.5:
                    self._rewrite_under_lock(number := number + 1, _take_range_lock)
                with opened("file", os.O_RDWR, self.near) as locker:
                    self._rewrite_under_lock(number := number + 1, _take_range_lock)
                    fcntl.lockf(locker, fcntl.LOCK_SH)
                    self._note_edition("a holder of a lock", number, read_on(locker))
                    self._note_edition("a holder's other descriptor", number, read_on(other))

        self._put("file", content.edition(self._seed, 0), self.near)
        self._repeat(contend)

    def rotate(self) -> None:
        """Both mounts append lines of several pages to a log, while either renames it."""
        name, written = 0, [0, 0]

        def append(writer: int, log: int) -> None:
            write_all(log, (b"%d %5d " % (writer, written[writer])) * 1250 + b"\n")
            written[writer] += 1
            time.sleep(0.003)

        def rename() -> None:
            nonlocal name
            side = self._draw.choice([self.near, self.far])
            os.rename(f"{name}", f"{name + 1}", src_dir_fd=side, dst_dir_fd=side)
            name += 1

        self._put("0", b"", self.near)
        flags = os.O_WRONLY | os.O_APPEND
        with opened("0", flags, self.near) as near, opened("0", flags, self.far) as far:
            self._repeat(lambda: append(0, near), lambda: append(1, far), rename)
        if not self.errors:
            lines = self._text(f"{name}").splitlines()
            whole = [line[:8].split() for line in lines if line and line == line[:8] * 1250]
            found = [[int(number) for who, number in whole if int(who) == writer] for writer in range(2)]
            self.seen.append(dict(written=written, found=found, torn=len(lines) - len(whole)))

    def rewrite(self):
        """One mount rewrites a file in place, with one write. Readers on the other keep the version that they opened."""
        self.replace(in_place=True)

    def replace(self, in_place=False):
        """One mount renames new versions into place. Several threads on the other read, some of them slowly."""
        committed = 0

        def publish():
            nonlocal committed
            edition = content.edition(self._seed, committed + 1)
            if in_place:
                with opened("file", os.O_WRONLY, self.near) as file:
                    write_all(file, edition)
            else:
                self._put("next", edition, self.near)
                os.rename("next", "file", src_dir_fd=self.near, dst_dir_fd=self.near)
            committed += 1

        def watch():
            least = committed
            with opened("file", os.O_RDONLY, self.far) as file:
                data = read_on(file, length=100)
                time.sleep(self._draw.choice([0, 0, 0, 0.05]))
                data += read_on(file, len(data))
            self._note(least=least, size=len(data), crc=zlib.crc32(data))

        self._put("file", content.edition(self._seed, 0), self.near)
        self._repeat(publish, *[watch] * WATCHERS)

    def remove(self):
        """One mount removes a file that it has open, just as the other links or renames it. Then it writes on."""

        def contend():
            name, kept, rival = f"{len(self.seen)}", f"{len(self.seen)}.kept", self._draw.choice([os.link, os.rename])
            with self._begun(name) as file:
                removed, taken = self._at_once(
                    errno.ENOENT,
                    lambda: os.unlink(name, dir_fd=self.near),
                    lambda: rival(name, kept, src_dir_fd=self.far, dst_dir_fd=self.far),
                )
                saved = self._finish(file)
                own = read_on(file).decode("latin-1") if saved else None
            kept = self._text(kept) if taken else None
            self.seen.append(dict(rival=rival.__name__, removed=removed, taken=taken, saved=saved, own=own, kept=kept))

        self._repeat(contend)

    def usurp(self):
        """One mount replaces a file that the other is writing."""

        def contend():
            name = f"{len(self.seen)}"
            with self._begun(name) as file:
                self._put("next", content.USURPER.encode(), self.far)
                os.rename("next", name, src_dir_fd=self.far, dst_dir_fd=self.far)
                saved = self._finish(file)
            self.seen.append(dict(saved=saved, kept=self._text(name)))

        self._repeat(contend)

    def claim(self):
        """Both mounts take one name, as a lock."""
        ways = [
            lambda name, side: os.close(os.open(name, CREATE, 0o644, dir_fd=side)),
            lambda name, side: os.mkdir(name, dir_fd=side),
            lambda name, side: os.link("file", name, src_dir_fd=side, dst_dir_fd=side),
        ]

        def contend():
            name, way = f"{len(self.seen)}", self._draw.choice(ways)
            won = self._at_once(errno.EEXIST, lambda: way(name, self.near), lambda: way(name, self.far))
            self.seen.append(dict(won=won, listed=[name in os.listdir(side) for side in (self.near, self.far)]))

        self._put("file", b"", self.near)
        self._repeat(contend)

    @contextlib.contextmanager
    def timed(self):
        """Notes an error with the start of the work that it ended: only a long wait excuses one."""
        start = now()
        try:
            yield
        except OSError as error:
            self.errors.append(dict(message=str(error), errno=error.errno, start=start, at=now()))

    def _repeat(self, *works):
        def loop(work):
            while now() < self._deadline and not self.errors:
                with self.timed():
                    work()

        self._together([lambda work=work: loop(work) for work in works])

    def _at_once(self, refusal, *calls):
        """Makes the calls within a few milliseconds of each other. Returns which succeeded."""
        failures = {}

        def attempt(call):
            time.sleep(self._draw.uniform(0, 0.003))
            try:
                call()
            except OSError as error:
                failures[call] = error

        self._together([lambda call=call: attempt(call) for call in calls])
        for error in failures.values():
            if error.errno != refusal:
                raise error
        return [call not in failures for call in calls]

    @staticmethod
    def _together(calls):
        threads = [threading.Thread(target=call) for call in calls]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    @contextlib.contextmanager
    def _begun(self, name):
        """A new file with its first part committed, and its second written."""
        file = os.open(name, CREATE, 0o644, dir_fd=self.near)
        try:
            write_all(file, content.PARTS[0].encode())
            os.fsync(file)
            write_all(file, content.PARTS[1].encode())
            if self._draw.random() < 0.5:
                os.fsync(file)
            yield file
        finally:
            with self._unless_stale():
                os.close(file)

    def _finish(self, file):
        """Writes the last part. Returns whether `fsync` said that all is saved."""
        with self._unless_stale():
            write_all(file, content.PARTS[2].encode())
            os.fsync(file)
            return True
        return False

    @staticmethod
    @contextlib.contextmanager
    def _unless_stale():
        try:
            yield
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise

    @contextlib.contextmanager
    def _flock(self, side):
        with opened("file", os.O_RDWR, side) as file:
            _take_flock(file)
            yield True

    @contextlib.contextmanager
    def _range_lock(self, side):
        with opened("file", os.O_RDWR, side) as file:
            _take_range_lock(file)
            yield True

    @contextlib.contextmanager
    def _lock_file(self, side):
        try:
            self._put("lock", b"", side)
        except FileExistsError:
            yield False
        else:
            yield True
            os.unlink("lock", dir_fd=side)

    def _put(self, name, data, side):
        with opened(name, CREATE, side) as file:
            write_all(file, data)

    def _rewrite_under_lock(self, number: int, take: Callable[[int], None]) -> None:
        with opened("file", os.O_WRONLY, self.far) as file:
            take(file)
            write_all(file, content.edition(self._seed, number))

    def _note_edition(self, who: str, number: int, data: bytes) -> None:
        self._note(who=who, number=number, size=len(data), crc=zlib.crc32(data))

    def _text(self, name):
        with opened(name, os.O_RDONLY, self.far) as file:
            return read_on(file).decode("latin-1")

    def _compare(self, confirmed):
        with opened("file", os.O_RDONLY, self.far) as file:
            data = read_on(file)
        self._note(confirmed=[len(confirmed), zlib.crc32(confirmed)], read=[len(data), zlib.crc32(data)])

    def _note(self, **sighting):
        if sighting not in self.seen[-10:]:
            self.seen.append(sighting)


def _take_flock(file: int) -> None:
    fcntl.flock(file, fcntl.LOCK_EX)


def _take_range_lock(file: int) -> None:
    """The kind that belongs to the open file, since the other kind does not keep threads apart."""
    fcntl.fcntl(file, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0))


def _read_by_sendfile(file):
    with open(os.memfd_create("copy"), "rb") as copy:
        copied = 0
        while more := os.sendfile(copy.fileno(), file, copied, 1 << 20):
            copied += more
        return read_on(copy.fileno())


def _read_by_mapping(file):
    if not (size := os.fstat(file).st_size):
        return b""
    with mmap.mmap(file, size, mmap.MAP_PRIVATE, mmap.PROT_READ) as pages:
        return _load(pages)


# The kernel touches mappings for us, so that a page which cannot be had gives `EFAULT`, and not `SIGBUS`.


def _load(pages):
    with open(os.memfd_create("copy"), "rb") as copy:
        if os.write(copy.fileno(), pages) < len(pages):
            raise OSError(errno.EFAULT, "a mapped page could not be read")
        return read_on(copy.fileno())


def _store(pages, start, data):
    with open(os.memfd_create("copy"), "rb") as copy, memoryview(pages)[start : start + len(data)] as part:
        write_all(copy.fileno(), data)
        if os.preadv(copy.fileno(), [part], 0) < len(data):
            raise OSError(errno.EFAULT, "a mapped page could not be written")


if __name__ == "__main__":
    name, seed, *mounts, folder = sys.argv[1:]
    race = Race(int(seed))
    with race.timed():
        race.near, race.far = (os.open(f".{folder}", os.O_DIRECTORY, dir_fd=enter(mount)) for mount in mounts)
        getattr(race, name)()
    print(json.dumps({"seen": race.seen, "errors": race.errors}))
