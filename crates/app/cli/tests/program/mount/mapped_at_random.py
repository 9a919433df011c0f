"""Several processes on each mount store, write and read at random in the same few pages, and check a plain model.

So that there is one right answer, each takes a lock on the file through its own mount. If all share one mount, each locks only
a slot of four bytes, on the local machine. Nobody calls `fstat`, and the bytes are drawn from two letters, so most stores put back
something that another has overwritten, or change nothing. No call may fail.
Usage: mapped_at_random.py CALLS MOUNT...
"""

import ctypes
import fcntl
import mmap
import os
import random
import sys
import tempfile
import traceback

CALLS, MOUNTS = int(sys.argv[1]), sys.argv[2:]
FILES, PROCESSES_EACH, SLOT, PAGE = 2, 3, 4, mmap.PAGESIZE
FIRST_SIZE = 2 * PAGE + SLOT
# The last stands for the end of the file, which grows within its page.
PLACES = [0, SLOT, 2 * SLOT, PAGE - 2, PAGE + 8, 2 * PAGE, None]
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
MS_SYNC = 4


class Mapped:
    """Python's own mappings cannot reach past the end of the file."""

    def __init__(self, path):
        self.path, self.file = path, os.open(path, os.O_RDWR)
        self.start = libc.mmap(None, 3 * PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, self.file, 0)

    def store(self, at, data):
        ctypes.memmove(self.start + at, data, len(data))
        if libc.msync(self.start, 3 * PAGE, MS_SYNC):
            raise OSError(ctypes.get_errno(), "msync")

    def close(self):
        libc.munmap(self.start, 3 * PAGE)
        os.close(self.file)


def call(draw, mapped, model, place):
    """The model is the file's bytes, and then zeros."""
    size = model.find(b"\0")
    at, data = size - SLOT if place is None else place, bytes(draw.choices(b"AB", k=SLOT))
    if place is None and at < FIRST_SIZE or place is None and size < 3 * PAGE - SLOT and draw.random() < 0.3:
        with open(mapped.path, "ab", 0) as file:
            file.write(data)
        model[size : size + SLOT] = data
        at = max(at, FIRST_SIZE)  # The first end is another slot, which we have not locked.
    elif (choice := draw.random()) < 0.45:
        mapped.store(at, data)
        model[at : at + SLOT] = data
    elif choice < 0.65:
        os.pwrite(mapped.file, data, at)
        os.fsync(mapped.file)
        model[at : at + SLOT] = data
    elif choice < 0.85:
        loaded = ctypes.string_at(mapped.start + at, SLOT)
        assert loaded == model[at : at + SLOT], f"{mapped.path} maps {loaded} at {at}, not {model[at : at + SLOT]}"
    with open(mapped.path, "rb", 0) as file:
        read = os.pread(file.fileno(), SLOT, at)
    assert read == model[at : at + SLOT], f"{mapped.path} holds {read} at {at}, not {model[at : at + SLOT]}"


def lock(file: int, slot: int, how: int) -> None:
    if len(set(MOUNTS)) == 1:
        fcntl.lockf(slots, how, 1, slot)
    else:
        fcntl.flock(file, how)


def work(mount):
    draw, mapped = random.Random(), [Mapped(f"{mount}/f{number}") for number in range(FILES)]
    names = [f"{mount}/{os.getpid()}{ending}" for ending in "ab"]
    os.mkdir(names[0])
    for _ in range(CALLS):
        number, slot = draw.randrange(FILES), draw.randrange(len(PLACES))
        lock(mapped[number].file, number * len(PLACES) + slot, fcntl.LOCK_EX)
        call(draw, mapped[number], models[number], PLACES[slot])
        lock(mapped[number].file, number * len(PLACES) + slot, fcntl.LOCK_UN)
        if (choice := draw.random()) < 0.1:
            # A folder's rename stops all that uses a name on its mount.
            os.rename(*names)
            names.reverse()
        elif choice < 0.15:
            mapped[number].close()
            mapped[number] = Mapped(mapped[number].path)
        elif choice < 0.2:
            os.posix_fadvise(mapped[number].file, 0, 0, os.POSIX_FADV_DONTNEED)


slots, models = tempfile.TemporaryFile(), [mmap.mmap(-1, 3 * PAGE) for _ in range(FILES)]
for number, model in enumerate(models):
    model[:FIRST_SIZE] = b"A" * FIRST_SIZE
    with open(f"{MOUNTS[0]}/f{number}", "wb") as file:
        file.write(model[:FIRST_SIZE])
for mount in MOUNTS * PROCESSES_EACH:
    if os.fork() == 0:
        try:
            work(mount)
        except Exception:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
endings = [os.wait()[1] for _ in MOUNTS * PROCESSES_EACH]
assert not any(endings), endings
for number, model in enumerate(models):
    with open(f"{MOUNTS[-1]}/f{number}", "rb") as file:
        assert file.read() == model[:].rstrip(b"\0")
